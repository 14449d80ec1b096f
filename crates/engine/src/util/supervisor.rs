//! Runs the engine's background tasks, and stops all of them when one fails.
//!
//! A host that had lost one task could keep sending heartbeats while its disks stall, so that no peer would take them
//! over. Stopping every task makes the failure a crash, which the protocol handles.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::{SetOnce, oneshot};
use tokio_util::sync::CancellationToken;
use wakedisk_store::Environment;

pub(crate) struct Supervisor {
    environment: Arc<dyn Environment>,
    stopped: CancellationToken,
    failure: SetOnce<String>,
}

impl Supervisor {
    pub fn new(environment: Arc<dyn Environment>) -> Arc<Self> {
        Arc::new(Self { environment, stopped: CancellationToken::new(), failure: SetOnce::new() })
    }

    /// Runs `task` until it returns or all tasks are stopped. A panic is a failure.
    pub fn spawn_task(self: &Arc<Self>, name: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        // Boxing keeps the wrappers from holding several copies of a large future.
        let (supervisor, task) = (self.clone(), AssertUnwindSafe(task.boxed()).catch_unwind());
        self.environment.spawn(async move {
            if let Some(Err(_)) = supervisor.stopped.run_until_cancelled(task).await {
                supervisor.report_failure(format!("background task {name:?} panicked"));
            }
        });
    }

    /// Polls `future` in a task of its own, and so in parallel with the caller. Dropping the result cancels it.
    pub async fn run_in_task<T: Send + 'static>(
        self: &Arc<Self>,
        name: &'static str,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (mut sender, receiver) = oneshot::channel();
        self.spawn_task(name, async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                output = future => drop(sender.send(output)),
            }
        });
        // The caller is about to be stopped too.
        let Ok(output) = receiver.await else { return std::future::pending().await };
        output
    }

    /// Like [`Self::spawn_task`], but returning is a failure too.
    pub fn spawn_service(self: &Arc<Self>, name: &'static str, service: impl Future<Output = ()> + Send + 'static) {
        let supervisor = self.clone();
        self.spawn_task(
            name,
            service.map(move |()| supervisor.report_failure(format!("background task {name:?} exited"))),
        );
    }

    pub fn stop_tasks(&self) {
        self.stopped.cancel();
    }

    /// Returns the description of the first failure.
    pub async fn wait_for_failure(&self) -> String {
        self.failure.wait().await.clone()
    }

    fn report_failure(&self, failure: String) {
        tracing::error!(failure, "stopping the engine");
        self.stop_tasks();
        drop(self.failure.set(failure));
    }
}

#[cfg(test)]
mod tests {
    use wakedisk_store::SystemEnvironment;

    use super::*;

    /// Returns a supervisor with one service, and a receiver that fails once that service has been stopped.
    fn start_supervisor() -> (Arc<Supervisor>, oneshot::Receiver<()>) {
        let supervisor = Supervisor::new(Arc::new(SystemEnvironment::new()));
        let (mut sender, receiver) = oneshot::channel();
        supervisor.spawn_service("heartbeat", async move { sender.closed().await });
        (supervisor, receiver)
    }

    #[tokio::test]
    async fn stops_all_tasks_when_a_service_exits() {
        let (supervisor, service) = start_supervisor();
        supervisor.spawn_service("writeback", async {});
        assert_eq!(supervisor.wait_for_failure().await, r#"background task "writeback" exited"#);
        assert!(service.await.is_err());
    }

    #[tokio::test]
    async fn stops_all_tasks_when_a_task_panics() {
        let (supervisor, service) = start_supervisor();
        supervisor.spawn_task("commit", async { panic!("injected panic") });
        assert_eq!(supervisor.wait_for_failure().await, r#"background task "commit" panicked"#);
        assert!(service.await.is_err());
    }

    #[tokio::test]
    async fn reports_no_failure_for_a_finished_task_or_a_shutdown() {
        let (supervisor, service) = start_supervisor();
        let (sender, finished) = oneshot::channel();
        supervisor.spawn_task("commit", async { sender.send(()).unwrap() });
        finished.await.unwrap();
        supervisor.stop_tasks();
        assert!(service.await.is_err());
        assert_eq!(supervisor.wait_for_failure().now_or_never(), None);
    }
}
