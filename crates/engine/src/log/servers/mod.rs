//! Commits records to log servers, and to the main bucket if that fails. See `journal/log-server-commits.md`.

mod destination;
mod group;
mod membership;
mod pool;
mod selection;
mod sender;
mod space;
mod state;

pub use self::pool::LogServerInfo;
pub(crate) use self::pool::ServerPool;
pub(crate) use self::pool::SpaceLimit;
pub(super) use self::sender::ServerLog;
