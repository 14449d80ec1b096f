include!(concat!(env!("OUT_DIR"), "/transmission_lock.rs"));

#[test]
fn admits_one_replacement_and_only_after_the_broken_connection_has_drained() {
    crate::check_schedules(|| {
        let connect = || std::os::unix::net::UnixStream::pair().map(|(socket, peer)| (Arc::new(socket), peer)).unwrap();
        let (lock, (broken, peer), replacements) = (TransmissionLock::default(), connect(), [connect(), connect()]);
        // A close would take effect only after any other process has stopped inspecting the descriptor.
        peer.shutdown(std::net::Shutdown::Both).unwrap();
        let draining = shuttle_parking_lot_impl::Mutex::new(shuttle::future::block_on(lock.acquire(&broken)));
        let guards = crate::run_threads(3, async |index| {
            let Some((socket, _)) = replacements.get(index) else {
                *draining.lock() = None;
                return None;
            };
            let guard = lock.acquire(socket).await;
            assert!(draining.lock().is_none());
            guard
        });
        assert_eq!(guards.iter().flatten().count(), 1);
    });
}
