include!(concat!(env!("OUT_DIR"), "/in_flight.rs"));

#[test]
fn serves_every_waiter_when_a_claim_is_abandoned_or_overtaken() {
    crate::check_schedules(|| {
        let pack = wakedisk_format::PackId { disk_id: 1.into(), position: Default::default() };
        let location = Location { pack, offset: 0, length: 1 };
        let in_flight = Arc::new(InFlight::default());
        let sources = [Source::Prefetch(Arc::new(Notify::new())), Source::Background, Source::Demand, Source::Demand];
        crate::run_threads(sources.len(), async |index| {
            loop {
                let (slots, claimed) = in_flight.claim_entries(&[location], &sources[index], index == 3);
                let range = (!claimed.is_empty()).then(|| in_flight.guard_range(claimed));
                shuttle::thread::yield_now();
                if index == 0 {
                    return;
                }
                if range.is_some() {
                    drop(slots[0].set(Some(Ok(EntryData::Decoded(Bytes::new())))));
                }
                if slots[0].wait().await.is_some() {
                    return;
                }
            }
        });
        assert!(!in_flight.contains(location));
    });
}
