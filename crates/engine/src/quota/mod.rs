//! Limits on the number and the total size of the disks of an [`Account`]. `docs/internals/quotas.md` has the protocol.

mod admission;
mod count;
mod keeper;
mod ledger_store;
mod reset;
mod round;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{Account, DiskName, QuotaAmount, TenantName};
use wakedisk_store::{Environment, Store};

pub(crate) use self::admission::{Admission, Release};
use self::keeper::Keeper;
use self::reset::{reset_ledgers, reset_other_ledgers};
use crate::bucket::{FormatGate, HeadIndex, HeadStore};
use crate::util::supervisor::Supervisor;

pub(crate) struct QuotaServices {
    pub environment: Arc<dyn Environment>,
    pub supervisor: Arc<Supervisor>,
    pub store: Arc<Store>,
    pub gate: Arc<FormatGate>,
    pub heads: Arc<HeadStore>,
    pub index: Arc<HeadIndex>,
}

pub struct Quotas {
    services: Arc<QuotaServices>,
    keepers: RwLock<BTreeMap<Account, Arc<Keeper>>>,
    /// [`Self::set_limits`] has been called.
    has_limits: AtomicBool,
}

/// Returns the values of the accounts that contain the disk `name` of `tenant`.
pub fn find_accounts<'a, T>(
    accounts: &'a BTreeMap<Account, T>,
    name: &DiskName,
    tenant: Option<&TenantName>,
) -> Vec<(&'a Account, &'a T)> {
    if accounts.is_empty() {
        return Vec::new();
    }
    let prefixes = (1..=name.as_str().len()).map(|length| Account::Prefix(name.as_str()[..length].to_owned()));
    let candidates = prefixes.chain(tenant.cloned().map(Account::Tenant));
    let candidates = candidates.filter(|account| account.contains(name, tenant));
    candidates.filter_map(|account| accounts.get_key_value(&account)).collect()
}

impl Quotas {
    pub(crate) fn new(services: QuotaServices) -> Arc<Self> {
        Arc::new(Self { services: Arc::new(services), keepers: RwLock::default(), has_limits: false.into() })
    }

    /// Replaces all limits. They bind every later operation of this host, whoever requests it. The first call precedes all
    /// operations.
    pub fn set_limits(&self, limits: BTreeMap<Account, QuotaAmount>) {
        let (mut keepers, services, is_reset) = (self.keepers.write(), self.services.clone(), CancellationToken::new());
        let removed = keepers.extract_if(.., |account, _| !limits.contains_key(account));
        let mut changed_keys = Vec::from_iter(removed.map(|(account, _)| account.format_ledger_key()));
        for (account, limit) in limits {
            let create_keeper = |account: &Account| {
                changed_keys.push(account.format_ledger_key());
                Keeper::new(services.clone(), account.clone(), is_reset.clone())
            };
            keepers.entry(account).or_insert_with_key(create_keeper).set_limit(limit);
        }
        let is_start = !self.has_limits.swap(true, Relaxed);
        self.services.supervisor.spawn_task("quota reset", async move {
            if is_start {
                is_reset.cancel();
                reset_other_ledgers(&services, changed_keys.into_iter().collect()).await;
            } else {
                reset_ledgers(&services, changed_keys).await;
                is_reset.cancel();
            }
        });
    }

    /// Spares the other hosts the wait for this process's grants to expire, and resets the ledgers that it has not kept.
    pub(crate) async fn shut_down(&self) {
        if self.has_limits.load(Relaxed) {
            let keepers = self.keepers.read().clone();
            let reset = reset_other_ledgers(&self.services, keepers.keys().map(Account::format_ledger_key).collect());
            futures::join!(reset, futures::future::join_all(keepers.values().map(|keeper| keeper.return_grant())));
        }
    }

    fn find_keepers(&self, name: &DiskName, tenant: Option<&TenantName>) -> Vec<Arc<Keeper>> {
        find_accounts(&self.keepers.read(), name, tenant).into_iter().map(|(_, keeper)| keeper.clone()).collect()
    }

    pub(crate) fn has_limit(&self, name: &DiskName, tenant: Option<&TenantName>) -> bool {
        !self.find_keepers(name, tenant).is_empty()
    }
}
