include!(concat!(env!("OUT_DIR"), "/progress.rs"));

#[test]
fn acknowledges_a_generation_only_after_all_its_ancestors() {
    crate::check_schedules(|| {
        let (progress, landed_count) = (Progress::new(1, 0), shuttle_parking_lot_impl::Mutex::new(0));
        crate::run_threads(4, async |index| {
            if index == 0 {
                progress.wait_until_durable(3).await;
                assert_eq!(*landed_count.lock(), 3);
            } else {
                *landed_count.lock() += 1;
                progress.record_landed(1, index as u64);
            }
        });
    });
}

#[test]
fn never_acknowledges_a_record_of_an_earlier_epoch() {
    crate::check_schedules(|| {
        let progress = Progress::new(1, 0);
        crate::run_threads(4, async |index| match index {
            0 => progress.wait_until_durable(1).await,
            1 => progress.wait_for_epoch_after(1).await,
            2 => progress.record_landed(1, 2),
            _ => {
                progress.begin_epoch(2, 0);
                progress.record_landed(2, 1);
            }
        });
        assert_eq!(progress.get_durable_generation(), 1);
    });
}
