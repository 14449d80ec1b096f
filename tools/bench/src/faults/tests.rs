//! Records of two machines, sent through the recorder, that the check must accept or refuse.

use std::sync::Arc;

use anyhow::Result;
use tokio::net::TcpListener;
use wakedisk_api::ErrorKind;

use super::check::check_record;
use super::operator::{ApiUrls, choose_api_url, choose_live_url};
use super::record::{Call, CallOutcome, Content, DiskEntry, Entry, RecordStream, Recorder, Request};

/// A scripted guest of disk 0.
struct Guest {
    stream: Arc<RecordStream>,
    epoch: u64,
    recorder_address: String,
}

impl Guest {
    async fn append(&self, entry: DiskEntry) {
        self.stream.append_and_wait(Entry::Disk(0, entry)).await;
    }

    async fn start_call(&self, call: Call) -> u64 {
        let id = self.stream.get_time();
        self.append(DiskEntry::CallStart { id, call, epoch: if call == Call::Sleep { self.epoch } else { 0 } }).await;
        id
    }

    async fn report_timeout(&self, id: u64) {
        let outcome = CallOutcome::Failed { message: "Timeout: no response".into(), is_expected: true };
        self.append(DiskEntry::CallEnd { id, outcome }).await;
    }

    async fn wake_disk(&self) {
        self.wake_disk_at(self.stream.get_time()).await;
    }

    async fn wake_disk_at(&self, id: u64) {
        self.append(DiskEntry::CallStart { id, call: Call::ForcedWake, epoch: 0 }).await;
        self.append(DiskEntry::CallEnd { id, outcome: CallOutcome::Succeeded { is_host_unchanged: true } }).await;
        self.append(DiskEntry::Open { epoch: self.epoch, call_id: id, time: self.stream.get_time() }).await;
    }

    /// Returns the id and start time.
    async fn start_request(&self, request: Request) -> (u64, u64) {
        let id = self.stream.get_time();
        self.append(DiskEntry::RequestStart { epoch: self.epoch, id, request }).await;
        (id, self.stream.get_time())
    }

    async fn complete_request(&self, (id, start_time): (u64, u64)) {
        self.append(DiskEntry::RequestEnd { id, start_time, end_time: self.stream.get_time(), is_success: true }).await;
    }

    async fn read_block(&self, content: Content) {
        let (start_time, end_time) = (self.stream.get_time(), self.stream.get_time());
        let runs = vec![(1, content)];
        self.append(DiskEntry::Read { epoch: self.epoch, start_time, end_time, first_block: 0, runs }).await;
    }

    async fn report_error(&self) {
        self.append(DiskEntry::Error { epoch: self.epoch, message: "EIO".into(), has_host_stopped: false }).await;
    }
}

/// Waits until the record has an acknowledgement time of `stream` that follows all earlier batches.
async fn advance_position(stream: &RecordStream) {
    for _ in 0..2 {
        stream.append_and_wait(Entry::Count("step".into())).await;
    }
}

/// Checks a record in which the first guest writes and flushes block 0. `script` continues it, given that content.
async fn check_script(script: impl AsyncFnOnce(Guest, Guest, Content)) -> Result<String> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("record");
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let recorder = Recorder::create(listener, &path)?;
    let run_guests = async |first: Guest, second| {
        first.stream.add_count("read_back_disk");
        first.wake_disk().await;
        let write = first.start_request(Request::Write { first_block: 0, block_count: 1 }).await;
        first.complete_request(write).await;
        first.complete_request(first.start_request(Request::Flush).await).await;
        script(first, second, Content::Written(write.0)).await;
        Ok(())
    };
    let run_streams = RecordStream::run_with(&address, async |stream| {
        let create_guest = |stream, epoch| Guest { stream, epoch, recorder_address: address.clone() };
        let first = create_guest(stream, 1);
        RecordStream::run_with(&address, async |stream| run_guests(first, create_guest(stream, 2)).await).await
    });
    recorder.record_during(run_streams).await??;
    recorder.finish()?;
    check_record(&path).map(|report| report.to_string())
}

fn assert_problem(result: Result<String>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

fn get_count(report: &str, name: &str) -> u64 {
    report.lines().find_map(|line| line.trim().strip_prefix(name)).unwrap().trim().parse().unwrap()
}

#[tokio::test]
async fn accepts_a_flush_that_overlaps_a_takeover_and_an_error_after_it() {
    let result = check_script(async |first, second, content| {
        let flush = first.start_request(Request::EmptyFlush).await;
        second.wake_disk().await;
        second.read_block(content).await;
        first.complete_request(flush).await;
        first.report_error().await;
    });
    assert_eq!(get_count(&result.await.unwrap(), "error_after_old_call_count"), 0);
}

#[tokio::test]
async fn counts_an_error_that_only_an_unfinished_call_from_before_the_wake_explains() {
    let result = check_script(async |first, second, _| {
        first.append(DiskEntry::CallStart { id: first.stream.get_time(), call: Call::Sleep, epoch: 1 }).await;
        second.wake_disk().await;
        second.report_error().await;
    });
    assert_eq!(get_count(&result.await.unwrap(), "error_after_old_call_count"), 1);
}

#[tokio::test]
async fn refuses_a_flush_that_succeeds_after_a_takeover_on_another_machine() {
    let result = check_script(async |first, second, _| {
        second.wake_disk().await;
        first.complete_request(first.start_request(Request::EmptyFlush).await).await;
    });
    assert_problem(result.await, "ZombieFlush");
}

#[tokio::test]
async fn refuses_a_read_that_succeeds_after_a_takeover_on_another_machine() {
    let result = check_script(async |first, second, content| {
        second.wake_disk().await;
        first.start_request(Request::EmptyFlush).await;
        first.read_block(content).await;
    });
    assert_problem(result.await, "ZombieRead");
}

#[tokio::test]
async fn refuses_a_lost_flush() {
    let result = check_script(async |_, second, _| {
        second.wake_disk().await;
        second.read_block(Content::Zeroes).await;
    });
    assert_problem(result.await, "LostFlush");
}

#[tokio::test]
async fn refuses_an_unflushed_write_that_survives_a_kill() {
    let result = check_script(async |first, second, _| {
        let write = first.start_request(Request::Write { first_block: 0, block_count: 1 }).await;
        first.complete_request(write).await;
        let time = first.stream.get_time();
        first.append(DiskEntry::Kill { epoch: 1, time }).await;
        first.append(DiskEntry::Reconnect { epoch: 1, start_time: time, end_time: first.stream.get_time() }).await;
        second.wake_disk().await;
        second.read_block(Content::Written(write.0)).await;
    });
    assert_problem(result.await, "MixedGeneration");
}

#[tokio::test]
async fn accepts_a_generation_between_two_writes_only_during_an_upgrade() {
    for (has_started, has_ended) in [(false, false), (true, false), (true, true)] {
        let result = check_script(async |first, second, _| {
            if has_started {
                first.stream.add_count("fault_upgrade");
                first.stream.append_and_wait(Entry::UpgradeStart { time: first.stream.get_time() }).await;
            }
            if has_ended {
                first.stream.append(Entry::UpgradeEnd { time: first.stream.get_time() });
            }
            let mut write_numbers = Vec::new();
            for _ in 0..2 {
                let write = first.start_request(Request::Write { first_block: 0, block_count: 1 }).await;
                first.complete_request(write).await;
                write_numbers.push(write.0);
            }
            second.wake_disk().await;
            second.read_block(Content::Written(write_numbers[0])).await;
        });
        match has_started && !has_ended {
            true => drop(result.await.unwrap()),
            false => assert_problem(result.await, "MixedGeneration"),
        }
    }
}

#[tokio::test]
async fn refuses_an_error_before_any_takeover() {
    let result = check_script(async |first, second, _| {
        first.report_error().await;
        second.wake_disk().await;
    });
    assert_problem(result.await, "no stop or takeover explains: EIO");
}

#[tokio::test]
async fn timed_out_call_explains_no_error_or_ended_suspension_of_a_later_session() {
    for (is_later, is_suspension) in [(false, false), (false, true), (true, false), (true, true)] {
        let result = check_script(async |first, second, _| {
            let id = first.start_call(Call::Sleep).await;
            if is_later {
                first.report_timeout(id).await;
            }
            second.wake_disk().await;
            if !is_later {
                first.report_timeout(id).await;
            }
            second.complete_request(second.start_request(Request::EmptyFlush).await).await;
            match is_suspension {
                true => second.append(DiskEntry::EndedSuspension { epoch: 2 }).await,
                false => second.report_error().await,
            }
        });
        match (is_later, is_suspension) {
            (false, _) => drop(result.await.unwrap()),
            (true, false) => assert_problem(result.await, "no stop or takeover explains"),
            (true, true) => assert_problem(result.await, "no forced wake or sleep ended the suspension"),
        }
    }
}

#[tokio::test]
async fn successful_call_explains_no_ended_suspension_after_a_later_flush() {
    let result = check_script(async |first, second, _| {
        let id = first.start_call(Call::Sleep).await;
        second.wake_disk().await;
        first.append(DiskEntry::CallEnd { id, outcome: CallOutcome::Succeeded { is_host_unchanged: true } }).await;
        second.complete_request(second.start_request(Request::EmptyFlush).await).await;
        second.append(DiskEntry::EndedSuspension { epoch: 2 }).await;
    });
    assert_problem(result.await, "no forced wake or sleep ended the suspension");
}

#[tokio::test]
async fn unfinished_call_explains_no_error_after_its_deadline() {
    for delay_seconds in [0, 100] {
        let result = check_script(async |_, second, _| {
            let run_lost_machine = async |stream| {
                let guest = Guest { stream, epoch: 0, recorder_address: second.recorder_address.clone() };
                Ok(guest.start_call(Call::ForcedWake).await)
            };
            RecordStream::run_with(&second.recorder_address, run_lost_machine).await.unwrap();
            second.wake_disk_at(second.stream.get_time() + delay_seconds * 1_000_000_000).await;
            second.report_error().await;
        });
        match delay_seconds {
            0 => drop(result.await.unwrap()),
            _ => assert_problem(result.await, "no stop or takeover explains"),
        }
    }
}

#[tokio::test]
async fn timed_out_sleep_explains_no_generation_of_a_later_killed_session() {
    let result = check_script(async |first, second, _| {
        first.report_timeout(first.start_call(Call::Sleep).await).await;
        let (writer, reader) = (Guest { epoch: 2, ..first }, Guest { epoch: 3, ..second });
        writer.wake_disk().await;
        let write = writer.start_request(Request::Write { first_block: 0, block_count: 1 }).await;
        writer.complete_request(write).await;
        writer.append(DiskEntry::Kill { epoch: 2, time: writer.stream.get_time() }).await;
        reader.wake_disk().await;
        reader.read_block(Content::Written(write.0)).await;
    });
    assert_problem(result.await, "MixedGeneration");
}

#[tokio::test]
async fn exemptions_of_the_previous_release_end_with_the_rollout() {
    for is_finished in [false, true] {
        let result = check_script(async |first, second, content| {
            first.stream.add_count("previous_release_wake");
            first.report_timeout(first.start_call(Call::Sleep).await).await;
            if is_finished {
                first.stream.append_and_wait(Entry::Count("finished_rollout".into())).await;
            }
            second.wake_disk().await;
            second.report_error().await;
            let (third, fourth) = (Guest { epoch: 3, ..first }, Guest { epoch: 4, ..second });
            third.wake_disk().await;
            fourth.wake_disk().await;
            advance_position(&third.stream).await;
            third.read_block(content).await;
        });
        match is_finished {
            true => assert_problem(result.await, "explains: EIO\ndisk 0: ZombieRead"),
            false => drop(result.await.unwrap()),
        }
    }
}

#[tokio::test]
async fn operators_leave_out_a_dead_machine_but_no_silent_host() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // A bound socket that does not listen refuses connections, and reserves its port.
    let dead_socket = tokio::net::TcpSocket::new_v4().unwrap();
    dead_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let [silent_url, dead_url] =
        [listener.local_addr(), dead_socket.local_addr()].map(|address| format!("http://{}", address.unwrap()));
    let api_urls = ApiUrls::default();
    api_urls.lock().extend([(silent_url.clone(), false), (dead_url.clone(), false)]);
    for preferred_url in [Some(dead_url.clone()), Some(silent_url.clone()), None] {
        assert_eq!(choose_live_url(&api_urls, preferred_url).await, Some(silent_url.clone()));
    }
    assert!(api_urls.lock()[&dead_url]);
}

#[tokio::test]
async fn operators_repeat_a_failed_request_on_the_same_host_after_the_faults() {
    let listeners = [TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
    let [listed_url, failed_url] =
        listeners.each_ref().map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let api_urls = ApiUrls::default();
    api_urls.lock().insert(listed_url.clone(), false);
    assert_eq!(choose_api_url(&api_urls, true, None).await, Some(listed_url));
    for kind in [ErrorKind::Timeout, ErrorKind::Store, ErrorKind::Conflict, ErrorKind::HostUnavailable] {
        let expected = (kind != ErrorKind::HostUnavailable).then(|| failed_url.clone());
        assert_eq!(choose_api_url(&api_urls, true, Some((failed_url.clone(), kind))).await, expected, "kind={kind:?}");
    }
}

#[tokio::test]
async fn refuses_a_changed_snapshot() {
    let result = check_script(async |first, second, _| {
        first.append(DiskEntry::SnapshotCreation { name: "s".into(), digest: 1 }).await;
        second.append(DiskEntry::SnapshotRead { name: "s".into(), digest: 2 }).await;
    });
    assert_problem(result.await, "snapshot s is missing or has another content");
}
