include!(concat!(env!("OUT_DIR"), "/memory.rs"));

#[test]
fn wakes_every_writer_when_memory_is_released() {
    crate::check_schedules(|| {
        let budget = Arc::new(MemoryBudget::new(4096));
        crate::run_threads(3, async |_| {
            let account = MemoryAccount::new(budget.clone());
            drop(account.admit_write(8192).await.charge_buffer(vec![0; 8192]));
        });
        assert_eq!(budget.get_used_bytes(), 0);
    });
}

#[test]
fn wakes_the_writes_of_one_disk_after_partial_releases_and_cancellations() {
    crate::check_schedules(|| {
        let budget = Arc::new(MemoryBudget::new(4096));
        let [account, other_account] = [(); 2].map(|()| MemoryAccount::new(budget.clone()));
        // Neither release alone admits the disk, and the share never exceeds its initial size.
        let _retained_buffer = account.charge_buffer(vec![0; 1024]);
        let buffers = [&account, &other_account].map(|owner| Mutex::new(Some(owner.charge_buffer(vec![0; 2048]))));
        crate::run_threads(4, async |index| match buffers.get(index) {
            Some(buffer) => drop(buffer.lock().take()),
            None => {
                drop(crate::run_with_timeout(Default::default(), account.admit_write(1)).await);
                drop(account.admit_write(1).await);
            }
        });
        assert!(account.has_capacity() && budget.waiters.lock().is_empty());
        assert_eq!(budget.get_wait_counts().0, 0);
    });
}

#[test]
fn returns_the_pool_after_completed_and_cancelled_reservations() {
    crate::check_schedules(|| {
        let budget = Arc::new(MemoryBudget::new(1 << 20));
        let reserve_pool = || budget.reserve(MemoryPool::DecodedRecords, budget.get_pool_size());
        crate::run_threads(3, async |_| {
            drop(crate::run_with_timeout(Default::default(), reserve_pool()).await);
            let _reservation = reserve_pool().await;
            assert_eq!(budget.get_reserved_bytes(), budget.get_pool_size());
        });
        assert_eq!(budget.get_reserved_bytes(), 0);
    });
}
