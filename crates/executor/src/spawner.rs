//! Starts tasks on the executor that the calling thread has entered, or else on its tokio runtime.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::executor::Executor;

thread_local! {
    static CURRENT_EXECUTOR: Cell<Option<&'static Executor>> = const { Cell::new(None) };
}

/// Restores the executor that was current before.
struct EnterGuard(Option<&'static Executor>);

impl Drop for EnterGuard {
    fn drop(&mut self) {
        CURRENT_EXECUTOR.set(self.0);
    }
}

impl Executor {
    /// Until the result is dropped, the calling thread's new sockets, timers and tasks belong to this executor.
    #[must_use]
    pub fn enter(&'static self) -> impl Sized {
        (self.runtime.enter(), EnterGuard(CURRENT_EXECUTOR.replace(Some(self))))
    }
}

#[derive(Clone)]
pub enum Spawner {
    Executor(&'static Executor),
    Tokio(Handle),
}

impl Spawner {
    /// Must be called within an executor or a tokio runtime.
    pub fn get_current() -> Self {
        CURRENT_EXECUTOR.get().map_or_else(|| Self::Tokio(Handle::current()), Self::Executor)
    }

    /// `task` runs to its end even if the result is dropped. The result is an error if it has panicked.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let task = AssertUnwindSafe(task).catch_unwind().map(|result| drop(result.map(|output| sender.send(output))));
        match *self {
            Self::Executor(executor) => executor.spawn_task(task),
            Self::Tokio(ref runtime) => drop(runtime.spawn(task)),
        }
        receiver
    }
}

/// Calls [`Spawner::spawn_task`] of the current spawner.
pub fn spawn_task<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> oneshot::Receiver<T> {
    Spawner::get_current().spawn_task(task)
}
