//! The operations of a load: generated writes, recorded writes or reads.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use az::StrictAs;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use wakedisk_block::{BLOCK_BYTES, BlockError};
use wakedisk_workload::{Compressibility, Session, Substitution, TraceRequest, TraceRole};

use crate::guest::Guest;
use crate::jobs::NamedTrace;
use crate::load::LoadArgs;

/// A prime above any number of offsets, so that multiplying by it permutes them.
const SCATTER_MULTIPLIER: u128 = 18_446_744_073_709_551_557;

/// The writes between two flushes of a trace.
type RecordedCommit = Arc<[TraceRequest]>;

/// Yields one disk's operations in order.
pub type OperationSource = Box<dyn FnMut() -> Operation + Send>;

/// Every operation except `Read` ends with a flush.
pub enum Operation {
    Read { block_index: u64 },
    EmptyFlush,
    Generated(Vec<Range<u64>>, Compressibility),
    Recorded(RecordedCommit, Arc<Substitution>),
}

impl Operation {
    pub async fn send_requests(&self, session: &Session) -> Result<(), BlockError> {
        match self {
            Self::Read { block_index } => return session.read(*block_index, 1).await.map(drop),
            Self::EmptyFlush => {}
            Self::Generated(ranges, ratio) => {
                try_join_all(
                    ranges.iter().map(|blocks| session.write(blocks.start, blocks.end - blocks.start, *ratio)),
                )
                .await?;
            }
            Self::Recorded(writes, substitution) => {
                try_join_all(
                    writes.iter().map(|write| session.write_recorded(write.first_block, &write.data, substitution)),
                )
                .await?;
            }
        }
        session.flush().await
    }
}

/// Returns a source for each of `guests`.
pub fn create_sources(args: &LoadArgs, guests: &[Guest]) -> Result<Vec<OperationSource>> {
    let Some(names) = &args.real_blocks else {
        return guests.iter().map(|guest| create_generated_source(args.clone(), guest)).collect();
    };
    let mut commits_by_trace = Vec::new();
    for NamedTrace { label, trace } in NamedTrace::load_all(names, TraceRole::RealJob)? {
        let commits: Arc<[RecordedCommit]> = trace.group_writes_by_flush().into_iter().map(Arc::from).collect();
        let has_data = commits.iter().flat_map(|writes| writes.iter()).all(|write| !write.data.is_empty());
        ensure!(has_data && !commits.is_empty(), "trace {label} has no block contents: record it with --with-data");
        let size = trace.get_required_size();
        ensure!(
            guests.iter().all(|guest| guest.session.device().size() >= size),
            "trace {label} needs disks of {size} bytes"
        );
        commits_by_trace.push(commits);
    }
    Ok(commits_by_trace.into_iter().cycle().take(guests.len()).map(create_recorded_source).collect())
}

fn create_generated_source(args: LoadArgs, guest: &Guest) -> Result<OperationSource> {
    let offset_count = args.working_set.min(guest.session.device().size()) / args.write_size;
    ensure!(offset_count > 0, "{} is smaller than --write-size {}", guest.disk.name, args.write_size);
    let (popularity, mut random) = (Zipf::new(offset_count as f64, args.block_skew)?, SmallRng::from_os_rng());
    let block_count = args.write_size / BLOCK_BYTES;
    let stride = if args.scatter { guest.session.device().size() / BLOCK_BYTES / offset_count } else { block_count };
    Ok(Box::new(move || {
        if random.random_bool(args.empty_fraction) {
            return Operation::EmptyFlush;
        }
        let offset_index =
            (random.sample(popularity).strict_as::<u128>() * SCATTER_MULTIPLIER) % u128::from(offset_count);
        let first_block = offset_index.strict_as::<u64>() * stride;
        let blocks = first_block..first_block + block_count;
        Operation::Generated(vec![blocks], args.compressibility)
    }))
}

/// Cycles through `commits` from a random index, with a new substitution for each cycle.
fn create_recorded_source(commits: Arc<[RecordedCommit]>) -> OperationSource {
    let create_substitution = || Arc::new(Substitution::new(rand::random()));
    let (mut index, mut substitution) = (rand::random_range(0..commits.len()), create_substitution());
    Box::new(move || {
        index = (index + 1) % commits.len();
        if index == 0 {
            substitution = create_substitution();
        }
        Operation::Recorded(commits[index].clone(), substitution.clone())
    })
}
