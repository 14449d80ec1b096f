//! The traces embedded in the binary. `traces/record.sh` records them.

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum TraceRole {
    /// A flush-bound job on a guest whose page cache is warm.
    Job,
    /// A cold start that may be used to tune prefetching.
    Tuning,
    /// A cold start that is only used to report results.
    HeldOut,
    /// The data of the file system that all the others were recorded on.
    Image,
}

pub struct BuiltInTrace {
    pub name: &'static str,
    pub role: TraceRole,
    pub description: &'static str,
    pub(super) data: &'static [u8],
}

impl BuiltInTrace {
    pub fn find(name: &str) -> Option<&'static Self> {
        BUILT_IN_TRACES.iter().find(|trace| trace.name == name)
    }
}

macro_rules! embed_traces {
    ($($name:literal, $role:ident, $description:literal;)*) => {
        &[$(BuiltInTrace {
            name: $name,
            role: TraceRole::$role,
            description: $description,
            data: include_bytes!(concat!("../../../../traces/", $name, ".trace")),
        }),*]
    };
}

pub const BUILT_IN_TRACES: &[BuiltInTrace] = embed_traces! {
    "sqlite-wal", Job, "SQLite commits in WAL mode";
    "image", Image, "The file system on which the others were recorded";
};
