use futures::FutureExt;

use super::*;

#[test]
fn reservation_asks_for_compression_at_once_and_lowers_the_share_in_steps() {
    let budget = Arc::new(MemoryBudget::new(128 << 20));
    let accounts = [(); 8].map(|()| MemoryAccount::new(budget.clone()));
    let _buffers = accounts.each_ref().map(|account| account.charge_buffer(Vec::with_capacity(10 << 20)));
    (0..100).for_each(|_| budget.advance_displacement());
    let reservation = budget.charge(64 << 20);
    assert_eq!((budget.get_bytes_to_compress(), budget.get_excess_bytes()), (40 << 20, 0));
    assert!(accounts[0].has_capacity());
    (0..63).for_each(|_| budget.advance_displacement());
    assert_eq!((budget.get_excess_bytes(), accounts[0].has_capacity()), (32 << 20, false));
    drop(reservation);
    assert!(accounts[0].has_capacity());
}

#[test]
fn large_write_is_not_starved_by_many_disks_at_their_share() {
    const WRITE_SIZE: usize = 16 << 10;
    let budget = Arc::new(MemoryBudget::new(64 << 20));
    let accounts = Vec::from_iter((0..500).map(|_| MemoryAccount::new(budget.clone())));
    let mut buffers = std::collections::VecDeque::new();
    let write_to_all = |buffers: &mut std::collections::VecDeque<_>| {
        let charges = accounts.iter().filter_map(|account| account.try_admit_write(WRITE_SIZE as u64));
        buffers.extend(charges.map(|mut charge| charge.charge_buffer(Vec::with_capacity(WRITE_SIZE))));
    };
    (0..10).for_each(|_| write_to_all(&mut buffers));
    assert!(budget.get_used_bytes() > 60 << 20, "the reserve is not in use");
    let large_account = MemoryAccount::new(budget.clone());
    let mut write = Box::pin(large_account.admit_write(8 << 20));
    for _ in 0..1000 {
        buffers.drain(..16);
        let charge = (&mut write).now_or_never();
        assert!(budget.get_used_bytes() < 63 << 20, "{} bytes are used", budget.get_used_bytes());
        if charge.is_some() {
            return;
        }
        write_to_all(&mut buffers);
    }
    panic!("the write still waits");
}

#[test]
fn cancelled_large_write_returns_its_bytes_and_its_turn() {
    let budget = Arc::new(MemoryBudget::new(64 << 20));
    let [holder, first, second] = [(); 3].map(|()| MemoryAccount::new(budget.clone()));
    let buffer = holder.charge_buffer(Vec::with_capacity(40 << 20));
    let [mut cancelled, mut oversized] =
        [(&first, 32 << 20), (&second, 100 << 20)].map(|(account, size)| Box::pin(account.admit_write(size)));
    assert!((&mut cancelled).now_or_never().is_none() && (&mut oversized).now_or_never().is_none());
    assert_eq!(budget.get_used_bytes(), 60 << 20);
    drop((cancelled, buffer));
    drop(oversized.now_or_never().expect("a write above the limit runs alone"));
    assert_eq!((budget.get_used_bytes(), budget.large_write_bytes.load(SeqCst)), (0, 0));
}
