//! A bounded queue in front of the log's output, so that a blocked or failing output never stops a thread that logs.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Messages are dropped while this many bytes wait for the output.
const MAX_PENDING_BYTES: usize = 8 << 20;
/// Only audit lines are added beyond [`MAX_PENDING_BYTES`]. From this size on, no further audited request starts.
const FULL_AUDIT_BYTES: usize = 12 << 20;
/// Leaves room for a line of each request that is running then.
const MAX_AUDIT_BYTES: usize = 48 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);

struct Message {
    bytes: Vec<u8>,
    is_audit_line: bool,
}

impl Message {
    /// Repeats an audit line until `output` takes it, unless that has no reader.
    fn write_to(&self, output: &mut impl Write) -> io::Result<()> {
        loop {
            match output.write_all(&self.bytes) {
                Err(error) if self.is_audit_line && error.kind() != io::ErrorKind::BrokenPipe => {
                    thread::sleep(RETRY_DELAY);
                }
                result => return result,
            }
        }
    }
}

#[derive(Default)]
struct State {
    messages: Vec<Message>,
    /// Includes the messages that the writer thread has taken and not yet written.
    pending_bytes: usize,
    dropped_count: u64,
}

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

impl LogQueue {
    /// Starts the thread that writes to `output`. Once `output` works again after a loss, that thread calls
    /// `report_loss` with the number of dropped messages.
    pub fn start(mut output: impl Write + Send + 'static, report_loss: impl Fn(u64) + Send + 'static) -> Arc<Self> {
        let result = Arc::new(Self::default());
        let queue = result.clone();
        thread::spawn(move || {
            let mut state = queue.state.lock();
            loop {
                queue.changed.wait_while(&mut state, |state| state.messages.is_empty());
                let messages = mem::take(&mut state.messages);
                let failure_count = MutexGuard::unlocked(&mut state, || {
                    messages.iter().filter(|message| message.write_to(&mut output).is_err()).count()
                });
                state.pending_bytes -= messages.iter().map(|message| message.bytes.len()).sum::<usize>();
                state.dropped_count += failure_count as u64;
                if failure_count == 0 && state.dropped_count > 0 && state.pending_bytes < MAX_PENDING_BYTES / 2 {
                    let dropped_count = mem::take(&mut state.dropped_count);
                    MutexGuard::unlocked(&mut state, || report_loss(dropped_count));
                }
                queue.changed.notify_all();
            }
        });
        result
    }

    pub fn push_message(&self, message: &[u8], is_audit_line: bool) {
        let mut state = self.state.lock();
        if state.pending_bytes >= if is_audit_line { MAX_AUDIT_BYTES } else { MAX_PENDING_BYTES } {
            state.dropped_count += 1;
            return;
        }
        state.pending_bytes += message.len();
        state.messages.push(Message { bytes: message.to_vec(), is_audit_line });
        self.changed.notify_all();
    }

    pub fn is_audit_log_full(&self) -> bool {
        self.state.lock().pending_bytes >= FULL_AUDIT_BYTES
    }

    pub fn wait_until_empty(&self, timeout: Duration) {
        self.changed.wait_while_for(&mut self.state.lock(), |state| state.pending_bytes > 0, timeout);
    }
}

/// Makes each write one message.
pub struct QueueWriter<'a> {
    pub queue: &'a LogQueue,
    pub is_audit_line: bool,
}

impl Write for QueueWriter<'_> {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.queue.push_message(message, self.is_audit_line);
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn counts_the_messages_dropped_while_the_output_is_blocked() {
    let (mut reader, writer) = io::pipe().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    let queue = LogQueue::start(writer, move |dropped_count| sender.send(dropped_count).unwrap());
    for _ in 0..7 {
        queue.push_message(&vec![b'x'; MAX_PENDING_BYTES / 4], false);
    }
    io::Read::read_exact(&mut reader, &mut vec![0; MAX_PENDING_BYTES]).unwrap();
    assert_eq!(receiver.recv(), Ok(3));
}

#[test]
fn repeats_only_audit_lines_while_the_output_fails() {
    struct FailingOutput(u32, std::sync::mpsc::Sender<Vec<u8>>);
    impl Write for FailingOutput {
        fn write(&mut self, message: &[u8]) -> io::Result<usize> {
            if let Some(failure_count) = self.0.checked_sub(1) {
                self.0 = failure_count;
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.1.send(message.to_vec()).unwrap();
            Ok(message.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let (sender, receiver) = std::sync::mpsc::channel();
    let queue = LogQueue::start(FailingOutput(2, sender), drop);
    for (message, is_audit_line) in [("dropped", false), ("audit", true), ("last", false)] {
        queue.push_message(message.as_bytes(), is_audit_line);
    }
    assert_eq!(receiver.recv().unwrap(), b"audit");
    assert_eq!(receiver.recv().unwrap(), b"last");
}
