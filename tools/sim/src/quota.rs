//! The quota of a seed. No change of a head exceeds it, and all that is free can be used once the faults have stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use parking_lot::Mutex;
use tokio::time::sleep;
use wakedisk_api::Quota;
use wakedisk_engine::{Engine, EngineError};
use wakedisk_format::keys::{IndexKind, TenantIndex, parse_head_key};
use wakedisk_format::{Account, DiskKey, DiskState, Head, QuotaAmount, Reservation};

use crate::Random;
use crate::audit::inspect_store;
use crate::faults::CopyDamage;
use crate::layout::Layout;
use crate::scenario::{Scenario, has_tenants};
use crate::tenants::VOLATILE_TENANT;
use crate::world::World;

/// One seed in this many has a quota.
const SEED_INTERVAL: u64 = 4;

pub struct AccountQuota {
    account: Account,
    limit: QuotaAmount,
    iops: Option<NonZeroU64>,
    heads: Mutex<BTreeMap<DiskKey, Head>>,
    /// The heads that the account's index has had.
    indexed_keys: Mutex<BTreeSet<DiskKey>>,
}

impl AccountQuota {
    /// The limits admit the first disks, and at most one further disk.
    pub fn generate(seed: u64, random: &Random, scenario: &Scenario, layout: &Layout) -> Option<Self> {
        if !(seed + 1).is_multiple_of(SEED_INTERVAL) {
            return None;
        }
        let account = match has_tenants(seed) && random.draw_bool(0.5) {
            true => Account::Tenant(VOLATILE_TENANT.parse().expect("the name is valid")),
            false => Account::Prefix("disk-".to_owned()),
        };
        let disk_count = scenario.disk_count as u64 + random.draw(0..2);
        let size = (disk_count - 1) * layout.get_initial_size()
            + random.choose(&[layout.get_initial_size(), layout.get_grown_size(), 1 << 40]);
        let (limit, iops) = (QuotaAmount { disk_count, size }, NonZeroU64::new(random.choose(&[0, 0, 400])));
        tracing::info!(%account, ?limit, iops, "the seed has a quota");
        Some(Self { account, limit, iops, heads: Mutex::default(), indexed_keys: Mutex::default() })
    }

    pub fn get_limits(&self) -> BTreeMap<Account, Quota> {
        let QuotaAmount { disk_count, size } = self.limit;
        let quota = Quota { disks: Some(disk_count), size: Some(size), iops: self.iops, bandwidth: None };
        [(self.account.clone(), quota)].into()
    }

    /// An undelete's reservation that is not linked is no disk, and becomes one only through a request that has a permit.
    fn count_usage(&self) -> QuotaAmount {
        let (heads, mut usage) = (self.heads.lock(), QuotaAmount::ZERO);
        for (key, head) in heads.iter().filter(|(key, head)| self.account.contains(&key.name, head.get_tenant_name())) {
            let is_linked = |source| heads.get(source).is_some_and(|source| source.destination.as_ref() == Some(key));
            match (head.state, &head.reservation) {
                (DiskState::Creating, Some(Reservation::Fork)) => {}
                // An import takes no data before it has its entry, and only the request with its permit writes that.
                (DiskState::Creating, None) if !self.indexed_keys.lock().contains(key) => {}
                (DiskState::Creating, Some(Reservation::Undelete { source })) if !is_linked(source) => {}
                (DiskState::Creating | DiskState::Live, _) => usage += QuotaAmount::from_disk(head.size),
                _ => {}
            }
        }
        usage
    }

    /// Checks the usage after `bytes` were stored at `key`.
    pub fn check_object(&self, key: &str, bytes: &bytes::Bytes) -> anyhow::Result<()> {
        let indexed_key = match &self.account {
            Account::Prefix(_) => IndexKind::Live.parse_entry_key(key),
            Account::Tenant(name) => TenantIndex(name).parse_entry_key(key),
        };
        match (indexed_key, parse_head_key(key)) {
            (Some(disk_key), _) => _ = self.indexed_keys.lock().insert(disk_key),
            (_, Some(disk_key)) => _ = self.heads.lock().insert(disk_key, Head::decode(key, bytes)?),
            (None, None) => return Ok(()),
        }
        let usage = self.count_usage();
        ensure!(usage.is_within(self.limit), "the usage {usage:?} of {} exceeds {:?}", self.account, self.limit);
        Ok(())
    }
}

/// Fills the quota on disks in a copy of the bucket, whose ledger may have grants of crashed hosts.
pub async fn check_free_quota(world: &Arc<World>) {
    let Some(quota) = &world.quota else { return };
    let limit = QuotaAmount { size: u64::MAX, ..quota.limit };
    let (account, usage) = (quota.account.clone(), quota.count_usage());
    let free_count = (limit - usage).disk_count;
    let fill_quota = async move |engine: Arc<Engine>| {
        engine.quotas.set_limits([(account.clone(), limit)].into());
        let tenant = if let Account::Tenant(name) = &account { Some(name) } else { None };
        let begin_import = async |index: u64| {
            let name = format!("disk-filler-{index}").parse().expect("the name is valid");
            engine.begin_tenant_import(&name, 512, tenant).await.map(drop)
        };
        for index in 0..free_count {
            while let Err(error) = begin_import(index).await {
                ensure!(matches!(error, EngineError::QuotaExceeded(_)), error);
                sleep(Duration::from_secs(10)).await;
            }
        }
        let result = begin_import(free_count).await;
        ensure!(matches!(result, Err(EngineError::QuotaExceeded(_))), "an import beyond it returned {result:?}");
        anyhow::Ok(())
    };
    if let Err(error) = inspect_store(world, world.store.copy(), CopyDamage::None, fill_quota).await {
        world.recorder.record_failure(format!("the quota of {}: {error}", quota.account));
    }
}
