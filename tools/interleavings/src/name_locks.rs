include!(concat!(env!("OUT_DIR"), "/name_locks.rs"));

#[test]
fn excludes_holders_of_one_name_while_unused_locks_are_pruned() {
    crate::check_schedules(|| {
        let (locks, holder) = (NameLocks::default(), Mutex::new(None));
        crate::run_threads(3, async |index| {
            drop(locks.lock_name(&format!("other-{index}").parse().unwrap()).await);
            let _guard = locks.lock_name(&"shared".parse().unwrap()).await;
            assert_eq!(holder.lock().replace(index), None);
            assert_eq!(holder.lock().take(), Some(index));
        });
    });
}
