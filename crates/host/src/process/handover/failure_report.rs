//! Passes the cause of a successor's failure to `wakedisk upgrade`. The predecessor knows only that its child has exited.

use std::path::{Path, PathBuf};

fn get_report_path(socket_directory: &Path) -> PathBuf {
    socket_directory.join("wakedisk.upgrade-failure")
}

/// The log has `error` too, so a failure to write the report is ignored.
pub fn write_failure_report(socket_directory: &Path, error: &anyhow::Error) {
    drop(std::fs::write(get_report_path(socket_directory), format!("{error:#}")));
}

/// Removes the report, and returns its text.
pub fn take_failure_report(socket_directory: &Path) -> Option<String> {
    let path = get_report_path(socket_directory);
    let text = std::fs::read_to_string(&path).ok()?;
    std::fs::remove_file(path).ok().map(|()| text)
}
