include!(concat!(env!("OUT_DIR"), "/durability.rs"));

#[test]
fn acknowledges_a_generation_only_after_all_its_ancestors() {
    crate::check_schedules(|| {
        let (durability, durable_count) = (DurabilityTracker::new(1, 0), shuttle_parking_lot_impl::Mutex::new(0));
        crate::run_threads(4, async |index| {
            if index == 0 {
                durability.wait_until_durable(3).await;
                assert_eq!(*durable_count.lock(), 3);
            } else {
                *durable_count.lock() += 1;
                durability.record_durable(1, index as u64);
            }
        });
    });
}

#[test]
fn never_acknowledges_a_record_of_an_earlier_epoch() {
    crate::check_schedules(|| {
        let durability = DurabilityTracker::new(1, 0);
        crate::run_threads(4, async |index| match index {
            0 => durability.wait_until_durable(1).await,
            1 => durability.wait_for_epoch_after(1).await,
            2 => durability.record_durable(1, 2),
            _ => {
                durability.begin_epoch(2, 0);
                durability.record_durable(2, 1);
            }
        });
        assert_eq!(durability.get_durable_generation(), 1);
    });
}
