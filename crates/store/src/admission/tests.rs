use futures::FutureExt;

use super::*;

const UNLIMITED_COUNT: usize = 500;

/// Returns the permits, up to `UNLIMITED_COUNT`, that `class` gets for `key` without waiting or a delay.
fn acquire_all(admission: &Arc<Admission>, class: Class, key: &str) -> Vec<WindowPermit> {
    let has_room = || {
        let state = &mut *admission.0.lock();
        admission.admit_waiters(state);
        state.check_room(state.classify_key(key), class) == Some(Duration::ZERO)
    };
    let acquire_permit = || has_room().then(|| admission.enter_or_enqueue(class, 0, key, false).ok().unwrap());
    std::iter::from_fn(acquire_permit).take(UNLIMITED_COUNT).collect()
}

/// Records 200 responses for as many directories, of which one in `period` is a 503.
fn record_responses(admission: &Arc<Admission>, period: usize) {
    (1..=200).for_each(|index| admission.record_response(&format!("{index}/key"), index % period == 0));
}

#[tokio::test(start_paused = true)]
async fn only_a_run_of_refusals_limits_requests_and_only_while_it_lasts() {
    let admission = Arc::<Admission>::default();
    record_responses(&admission, 20);
    for class in [Class::Control, Class::DemandRead, Class::Prefetch] {
        assert_eq!(acquire_all(&admission, class, "key").len(), UNLIMITED_COUNT, "class={class:?}");
    }
    assert!(!admission.is_throttled("key"));
    record_responses(&admission, 2);
    assert!(admission.is_throttled("key"));
    let mut running = acquire_all(&admission, Class::Control, "key");
    assert_eq!(running.len(), 4);
    for requester in [Requester::LOG_METADATA, Class::Commit.into(), Class::Heartbeat.into()] {
        assert!(admission.enter_window(requester, "key", false).now_or_never().unwrap().is_none());
    }

    // The backlog is admitted in doubling rounds, and other classes are not limited meanwhile.
    let mut waiters =
        Vec::from_iter((0..120).map(|_| admission.enter_or_enqueue(Class::Control, 0, "key", false).err().unwrap()));
    tokio::time::advance(WINDOW_RETENTION).await;
    assert_eq!(acquire_all(&admission, Class::DemandRead, "key").len(), UNLIMITED_COUNT);
    for expected_count in [8, 16, 32, 64] {
        drop(running);
        running = Vec::from_iter(waiters.iter_mut().filter_map(|waiter| waiter.try_recv().ok()));
        assert_eq!(running.len(), expected_count);
    }
    drop(running);
    assert_eq!(acquire_all(&admission, Class::Control, "key").len(), UNLIMITED_COUNT);
    assert!(!admission.is_throttled("key"));
}

#[tokio::test(start_paused = true)]
async fn waiting_recovery_leaves_one_delayed_control_request_in_flight_and_retries_go_first() {
    let admission = Arc::<Admission>::default();
    record_responses(&admission, 2);
    let mut running = acquire_all(&admission, Class::Recovery, "key");
    let enter_window = |class: Class, is_retry| Box::pin(admission.enter_window(class.into(), "key", is_retry));
    let [mut first_attempt, mut retry] = [false, true].map(|is_retry| enter_window(Class::Recovery, is_retry));
    let [mut delayed, mut waiting] = [(); 2].map(|()| enter_window(Class::Control, false));
    for request in [&mut first_attempt, &mut retry, &mut delayed, &mut waiting] {
        assert!(request.now_or_never().is_none());
    }
    tokio::time::advance(PREEMPTED_DELAY).await;
    let _control_permit = delayed.now_or_never().unwrap();
    assert!((&mut waiting).now_or_never().is_none() && admission.has_waiters(Class::Recovery));

    running.pop();
    let _recovery_permit = retry.now_or_never().unwrap();
    assert!((&mut first_attempt).now_or_never().is_none());
    running.clear();
    assert!(!admission.has_waiters(Class::Recovery) && waiting.now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn waiting_checkpoints_are_promoted_when_they_become_urgent() {
    let admission = Arc::<Admission>::default();
    record_responses(&admission, 2);
    let _running = acquire_all(&admission, Class::Checkpoint, "key");
    let mut waiter = Box::pin(admission.enter_window(Class::Checkpoint.into(), "key", false));
    assert!((&mut waiter).now_or_never().is_none());
    admission.set_checkpoints_urgent(true);
    assert!(waiter.now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn forgets_the_directories_of_old_refusals() {
    let admission = Arc::<Admission>::default();
    for index in 0..10_000 {
        tokio::time::advance(REFUSAL_RETENTION / 100).await;
        admission.record_response(&format!("{index}/key"), true);
    }
    assert!(admission.0.lock().refusals.len() < 500);
}
