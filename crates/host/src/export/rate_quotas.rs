//! The quotas on IOPS and bandwidth. All awake disks of an account on this host share one limiter.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use wakedisk_api::{ErrorKind, Limits};
use wakedisk_engine::{Account, DiskName, TenantName, find_accounts};

use crate::error::{HostError, HostResult};
use crate::export::limiter::{Limiter, cap_limits};
use crate::export::metered_device::MeteredDevice;

#[derive(Default)]
pub struct RateQuotas(Mutex<BTreeMap<Account, Arc<Limiter>>>);

impl RateQuotas {
    /// The caller then passes every awake disk to [`Self::attach_device`].
    pub fn set_limits(&self, mut limits: BTreeMap<Account, Limits>) {
        limits.retain(|_, limits| *limits != Limits::default());
        let mut limiters = self.0.lock();
        // Removing the limits releases the requests that wait.
        limiters.extract_if(.., |account, _| !limits.contains_key(account)).for_each(|(_, limiter)| {
            limiter.set_limits(Limits::default());
        });
        for (account, limits) in limits {
            limiters.entry(account).or_insert_with(|| Limiter::new(limits).into()).set_limits(limits);
        }
    }

    pub fn attach_device(&self, device: &MeteredDevice) {
        let (limiters, disk) = (self.0.lock(), &device.disk);
        let accounts = find_accounts(&limiters, disk.name(), disk.tenant().map(|tenant| &tenant.name));
        device.limiter.set_parents(accounts.into_iter().map(|(_, limiter)| limiter.clone()).collect());
    }

    /// Refuses `limits` that the disk could never reach. The shared limiters bind it whether or not this is called.
    pub fn check_limits(&self, name: &DiskName, tenant: Option<&TenantName>, limits: Limits) -> HostResult<()> {
        for (account, limiter) in find_accounts(&self.0.lock(), name, tenant) {
            let capped = cap_limits(limits, limiter.get_limits());
            let rates = [("IOPS", limits.iops, capped.iops), ("bytes/s", limits.bandwidth, capped.bandwidth)];
            if let Some((unit, Some(rate), Some(quota))) = rates.into_iter().find(|(_, rate, capped)| rate != capped) {
                let message = format!("the quota of `{account}` is {quota} {unit}, and the request asks for {rate}");
                return Err(HostError::new(ErrorKind::QuotaExceeded, message));
            }
        }
        Ok(())
    }
}
