//! What an operation holds while it adds to the accounts of a disk, or removes from them.

use std::sync::Arc;

use parking_lot::Mutex;
use wakedisk_format::{DiskName, DiskState, Head, QuotaAmount, TenantName};
use wakedisk_store::Class;

use super::Quotas;
use super::keeper::{Keeper, Permit};
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};
use crate::protocol::quota::Credit;
use crate::util::request_scope::run_until_request_end;

/// The permits of one operation. If it is dropped before [`Self::finish`], its swap counts as undecided.
pub(crate) struct Admission {
    quotas: Arc<Quotas>,
    name: DiskName,
    permits: Mutex<Vec<Permit>>,
    /// What the latest [`Self::check_growth`] lacked.
    shortfall: Mutex<Option<(Option<TenantName>, QuotaAmount)>>,
}

impl Admission {
    pub fn new(quotas: &Arc<Quotas>, name: &DiskName) -> Arc<Self> {
        let (permits, shortfall) = Default::default();
        Arc::new(Self { quotas: quotas.clone(), name: name.clone(), permits, shortfall })
    }

    /// Returns what each account of the disk lacks for `amount`.
    fn find_shortfalls(&self, tenant: Option<&TenantName>, amount: QuotaAmount) -> Vec<(Arc<Keeper>, QuotaAmount)> {
        let permits = self.permits.lock();
        let compute_shortfall = |keeper: Arc<Keeper>| {
            let shortfall = amount - permits.iter().map(|permit| permit.get_amount(&keeper)).sum();
            (shortfall != QuotaAmount::ZERO).then_some((keeper, shortfall))
        };
        self.quotas.find_keepers(&self.name, tenant).into_iter().filter_map(compute_shortfall).collect()
    }

    /// Lets the operation add `amount` in total. Sends no request unless the disk has a quota.
    pub async fn reserve_amount(&self, tenant: Option<&TenantName>, amount: QuotaAmount) -> Result<()> {
        self.acquire_permits(tenant, amount, false).await
    }

    /// Like [`Self::reserve_amount`] for a new disk of `size` bytes. That cancels an unfinished import of its name, so it
    /// takes that import's share if it needs it.
    pub async fn reserve_disk(&self, tenant: Option<&TenantName>, size: u64) -> Result<()> {
        let (heads, requester, amount) =
            (&self.quotas.services.heads, Class::Control.into(), QuotaAmount::from_disk(size));
        let refusal = match self.reserve_amount(tenant, amount).await {
            Err(error @ EngineError::QuotaExceeded(_)) => error,
            result => return result,
        };
        let replace_import = async {
            let is_import = |head: &Head| head.state == DiskState::Creating && head.reservation.is_none();
            let newest = heads.read_newest_head(requester, &self.name).await?;
            let import = newest.filter(|stored| is_import(&stored.head) && stored.head.get_tenant_name() == tenant);
            // A request that is refused anyway leaves the import running.
            let is_exceeded = self.quotas.find_keepers(&self.name, tenant).iter().any(|keeper| keeper.is_exceeded());
            let mut import = import.filter(|_| !is_exceeded).ok_or(refusal)?;
            self.reserve_amount(tenant, amount - QuotaAmount::from_disk(import.head.size)).await?;
            while is_import(&import.head) {
                import = heads.end_creation(requester, &import).await?;
            }
            self.acquire_permits(tenant, amount, true).await
        };
        run_until_request_end(Box::pin(replace_import)).await?
    }

    async fn acquire_permits(&self, tenant: Option<&TenantName>, amount: QuotaAmount, needs_count: bool) -> Result<()> {
        let mut permits = Vec::new();
        for (keeper, shortfall) in self.find_shortfalls(tenant, amount) {
            permits.push(run_until_request_end(keeper.acquire_permit(shortfall, needs_count)).await??);
        }
        self.permits.lock().extend(permits.into_iter().map(Permit::mark_in_use));
        Ok(())
    }

    /// Precedes an edit that gives `head` the size `size`. [`Self::run_edit`] handles the error.
    pub fn check_growth(&self, head: &Head, size: u64) -> Result<()> {
        let amount = QuotaAmount { disk_count: 0, size: size.saturating_sub(head.size) };
        if self.find_shortfalls(head.get_tenant_name(), amount).is_empty() {
            return Ok(());
        }
        *self.shortfall.lock() = Some((head.get_tenant_name().cloned(), amount));
        Err(EngineError::QuotaExceeded(format!("the growth of disk {} is not reserved", self.name)))
    }

    /// Runs `edit`, and again with the permits that its [`Self::check_growth`] has lacked.
    pub async fn run_edit<T, F: Future<Output = Result<T>>>(&self, edit: impl Fn() -> F) -> Result<T> {
        let result = loop {
            let result = edit().await;
            let shortfall = self.shortfall.lock().take();
            let (Err(EngineError::QuotaExceeded(_)), Some((tenant, amount))) = (&result, shortfall) else {
                break result;
            };
            if let Err(error) = self.reserve_amount(tenant.as_ref(), amount).await {
                break Err(error);
            }
        };
        self.finish(result.as_ref().map(|_| true));
        result
    }

    /// `outcome` says whether the operation has added anything.
    pub fn finish(&self, outcome: Result<bool, &EngineError>) {
        use EngineError::{AlreadyExists, Expired, HeldElsewhere, QuotaExceeded};
        let permits = std::mem::take(&mut *self.permits.lock()).into_iter();
        match outcome {
            Ok(false) | Err(AlreadyExists(_) | HeldElsewhere { .. } | QuotaExceeded(_)) => {
                permits.for_each(Permit::refund);
            }
            Err(Expired) => {}
            // Any other error may follow a swap that has landed. The next count corrects the ledger.
            Ok(true) | Err(_) => permits.for_each(Permit::settle),
        }
    }
}

/// What the swap of a head removes from its accounts. It is prepared before that swap: rule `CreditOnlySameCount`.
pub(crate) struct Release(Vec<(Arc<Keeper>, Credit)>);

impl Release {
    pub fn prepare(quotas: &Quotas, StoredHead { key, head, .. }: &StoredHead, next: &Head) -> Self {
        let get_amount = |head: &Head| match head.state {
            DiskState::Live => QuotaAmount::from_disk(head.size),
            _ => QuotaAmount::ZERO,
        };
        let amount = get_amount(head) - get_amount(next);
        if amount == QuotaAmount::ZERO {
            return Self(Vec::new());
        }
        let prepare_credit = |keeper: Arc<Keeper>| {
            let count_id = keeper.get_known_count_id()?;
            Some((keeper, Credit { count_id, amount }))
        };
        Self(quotas.find_keepers(&key.name, head.get_tenant_name()).into_iter().filter_map(prepare_credit).collect())
    }

    /// The store has accepted this swap, and therefore no other from the same version.
    pub fn apply(self) {
        self.0.into_iter().for_each(|(keeper, credit)| keeper.add_credit(credit));
    }
}
