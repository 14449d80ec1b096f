//! Commits records to two of three log stores, and to the main bucket if that fails. See `journal/zonal-log.md`.

pub(super) mod committer;
pub(super) mod group;
pub(super) mod membership;
pub(super) mod state;
pub(super) mod sweep;
