//! A task-local value that every task of a [`Process`](crate::Process) inherits from the task that spawned it.

use std::any::Any;
use std::sync::Arc;

pub type TaskContext = Arc<dyn Any + Send + Sync>;

tokio::task_local! {
    static CURRENT_CONTEXT: Option<TaskContext>;
}

pub fn get_current() -> Option<TaskContext> {
    CURRENT_CONTEXT.try_with(Clone::clone).ok().flatten()
}

pub fn attach_to<F: Future>(context: Option<TaskContext>, task: F) -> impl Future<Output = F::Output> {
    CURRENT_CONTEXT.scope(context, task)
}
