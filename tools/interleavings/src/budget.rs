include!(concat!(env!("OUT_DIR"), "/budget.rs"));

#[test]
fn admits_one_of_the_connections_that_compete_for_the_last_shared_byte() {
    crate::check_schedules(|| {
        let mut other = MemoryBudget::default();
        other.set_usage(GUARANTEED_BYTES + SHARED_LIMIT - 1);
        let admitted = crate::run_threads(3, async |_| {
            let mut budget = MemoryBudget::default();
            budget.try_admit(GUARANTEED_BYTES, 1 << 20).then_some(budget)
        });
        assert_eq!(admitted.iter().flatten().count(), 1);
        drop((admitted, other));
        assert_eq!(SHARED_USAGE.load(Ordering::Relaxed), 0);
    });
}
