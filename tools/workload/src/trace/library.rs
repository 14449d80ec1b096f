//! The traces embedded in the binary. `traces/record.sh` records them.

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum TraceRole {
    /// A flush-bound job on a guest whose page cache is warm.
    Job,
    /// A job with the contents of its written blocks, on a file system that holds only this project's files.
    RealJob,
    /// A cold start that may be used to tune prefetching.
    Tuning,
    /// A cold start that is only used to report results.
    HeldOut,
    /// The data of the file system that the jobs and cold starts were recorded on.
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

    pub fn list_names(role: TraceRole) -> impl Iterator<Item = &'static str> {
        BUILT_IN_TRACES.iter().filter(move |trace| trace.role == role).map(|trace| trace.name)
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
    "git", Job, "15 edits, each added and committed, then a sync";
    "git-fsync", Job, "the same with core.fsync=all";
    "sqlite-wal", Job, "100 commits in WAL mode with synchronous=FULL";
    "sqlite-rollback", Job, "50 commits with a rollback journal";
    "dpkg", Job, "dpkg installs two packages";
    "pip", Job, "pip installs flask, requests and rich, then a sync";
    "real-sqlite-wal", RealJob, "100 commits in WAL mode, with block contents";
    "real-sqlite-rollback", RealJob, "50 commits with a rollback journal, with block contents";
    "real-git-fsync", RealJob, "15 edits and commits with core.fsync=all, with block contents";
    "real-dpkg", RealJob, "dpkg installs two packages, with block contents";
    "python-import", Tuning, "Python imports pandas";
    "python-solve", Tuning, "SciPy minimizes a function";
    "node-check", Tuning, "git status, then tsc on a TypeScript project";
    "python-plot", HeldOut, "matplotlib draws a chart";
    "git-test", HeldOut, "git status, then pytest";
    "node-build", HeldOut, "webpack builds a TypeScript project";
    "native-build", HeldOut, "git status, then clang++ builds a program";
    "image", Image, "Debian 12 with compilers and three projects on 8 GiB of ext4";
};
