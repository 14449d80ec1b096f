//! A timer that is accurate to about 0.1 ms. Tokio's timer expires 1 ms late on average.

use std::collections::BTreeMap;
use std::sync::Once;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

static SLEEPERS: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>> = Mutex::new(BTreeMap::new());
static EARLIEST_DEADLINE_CHANGED: Condvar = Condvar::new();
static TIMER_THREAD: Once = Once::new();

/// Never returns before `deadline`.
pub(crate) async fn sleep_until(deadline: Instant) {
    if deadline <= Instant::now() {
        return;
    }
    TIMER_THREAD.call_once(|| drop(std::thread::spawn(wake_sleepers)));
    let (sender, receiver) = oneshot::channel();
    {
        let mut sleepers = SLEEPERS.lock();
        if sleepers.first_key_value().is_none_or(|(earliest, _)| deadline < *earliest) {
            EARLIEST_DEADLINE_CHANGED.notify_one();
        }
        sleepers.entry(deadline).or_default().push(sender);
    }
    // The timer thread drops the sender at the deadline.
    let _ = receiver.await;
}

fn wake_sleepers() {
    let mut sleepers = SLEEPERS.lock();
    loop {
        match sleepers.first_entry() {
            None => EARLIEST_DEADLINE_CHANGED.wait(&mut sleepers),
            Some(entry) if *entry.key() > Instant::now() => {
                let deadline = *entry.key();
                EARLIEST_DEADLINE_CHANGED.wait_until(&mut sleepers, deadline);
            }
            Some(entry) => {
                let senders = entry.remove();
                MutexGuard::unlocked(&mut sleepers, || drop(senders));
            }
        }
    }
}
