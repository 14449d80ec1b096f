//! A stand-in for guests: verifiable payloads, recorded traces, client histories and their checker.
//!
//! A [`Recorder`] opens a [`Session`] each time a disk is opened. Sessions write self-identifying blocks and record
//! every request with its outcome. [`check_history`] then holds the record against the promises.

mod checker;
mod history;
mod initial_content;
mod payload;
mod range_set;
mod recorded_block;
mod session;
mod trace;

pub use checker::{CheckReport, Violation, ViolationKind, check_history};
pub use history::{Event, EventKind, History, Outcome, SessionHistory};
pub use initial_content::InitialContent;
pub use payload::{BlockContent, Compressibility, Payload, mix_bits};
pub use range_set::RangeSet;
pub use recorded_block::Substitution;
pub use session::{ReadRun, Recorder, Session};
pub use trace::{
    BUILT_IN_TRACES, BuiltInTrace, RecordingDevice, ReplayReport, RequestKind, Trace, TraceRequest, TraceRole,
    TraceSummary, fill_disk, replay_trace,
};
