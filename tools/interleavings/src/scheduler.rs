include!(concat!(env!("OUT_DIR"), "/scheduler.rs"));

#[test]
fn neither_loses_nor_duplicates_a_permit_when_waiters_are_cancelled() {
    crate::check_schedules(|| {
        let (scheduler, class, holder) = (Scheduler::new(|| usize::MAX), Class::Heartbeat, Mutex::new(None));
        // One permit remains.
        let initial_count = class.get_concurrency_limit(usize::MAX) - 1;
        scheduler.queues[class as usize].lock().running_count = initial_count;
        crate::run_threads(3, async |index| {
            let acquire_permit =
                || scheduler.acquire_permit(Requester { class, owner: index as u128 % 2 }, Direction::Read, "key");
            drop(crate::run_with_timeout(Duration::ZERO, acquire_permit()).await);
            let _permit = acquire_permit().await;
            assert_eq!(holder.lock().replace(index), None);
            assert_eq!(holder.lock().take(), Some(index));
        });
        assert_eq!(scheduler.queues[class as usize].lock().running_count, initial_count);
    });
}
