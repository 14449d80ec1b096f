//! A bounded queue in front of the log's output, so that a blocked or failing output never stops a thread that logs.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Messages are dropped while this many bytes wait for the output.
const MAX_PENDING_BYTES: usize = 8 << 20;

#[derive(Default)]
struct State {
    messages: Vec<Vec<u8>>,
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
                    messages.iter().filter(|message| output.write_all(message).is_err()).count()
                });
                state.pending_bytes -= messages.iter().map(Vec::len).sum::<usize>();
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

    pub fn push_message(&self, message: &[u8]) {
        let mut state = self.state.lock();
        if state.pending_bytes >= MAX_PENDING_BYTES {
            state.dropped_count += 1;
            return;
        }
        state.pending_bytes += message.len();
        state.messages.push(message.to_vec());
        self.changed.notify_all();
    }

    pub fn wait_until_empty(&self, timeout: Duration) {
        self.changed.wait_while_for(&mut self.state.lock(), |state| state.pending_bytes > 0, timeout);
    }
}

impl Write for &LogQueue {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.push_message(message);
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
        queue.push_message(&vec![b'x'; MAX_PENDING_BYTES / 4]);
    }
    io::Read::read_exact(&mut reader, &mut vec![0; MAX_PENDING_BYTES]).unwrap();
    assert_eq!(receiver.recv(), Ok(3));
}
