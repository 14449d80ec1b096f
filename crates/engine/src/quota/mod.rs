//! Limits on the number and the total size of the disks of an [`Account`]. `docs/internals/quotas.md` has the protocol.

mod admission;
mod count;
mod keeper;
mod ledger_store;
mod round;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use wakedisk_format::{Account, DiskName, QuotaAmount, TenantName};
use wakedisk_store::{Environment, Store};

pub(crate) use self::admission::{Admission, Release};
use self::keeper::Keeper;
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
        Arc::new(Self { services: Arc::new(services), keepers: RwLock::default() })
    }

    /// Replaces all limits. They bind every later operation of this host, whoever requests it.
    pub fn set_limits(&self, limits: BTreeMap<Account, QuotaAmount>) {
        let mut keepers = self.keepers.write();
        keepers.retain(|account, _| limits.contains_key(account));
        for (account, limit) in limits {
            let create_keeper = |account: &Account| Keeper::new(self.services.clone(), account.clone());
            keepers.entry(account).or_insert_with_key(create_keeper).set_limit(limit);
        }
    }

    /// Spares the other hosts the wait for this process's grants to expire.
    pub(crate) async fn return_grants(&self) {
        let keepers = Vec::from_iter(self.keepers.read().values().cloned());
        futures::future::join_all(keepers.iter().map(|keeper| keeper.return_grant())).await;
    }

    fn find_keepers(&self, name: &DiskName, tenant: Option<&TenantName>) -> Vec<Arc<Keeper>> {
        find_accounts(&self.keepers.read(), name, tenant).into_iter().map(|(_, keeper)| keeper.clone()).collect()
    }

    pub(crate) fn has_limit(&self, name: &DiskName, tenant: Option<&TenantName>) -> bool {
        !self.find_keepers(name, tenant).is_empty()
    }
}
