//! Commits records to three log stores, and to the main bucket if that fails. See `journal/zonal-log.md`.

mod destination;
mod group;
mod membership;
mod quorum;
pub(super) mod state;
