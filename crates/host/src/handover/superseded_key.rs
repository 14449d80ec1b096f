//! Detects whether a daemon of release 0.3.0 uses its credentials file, which it does not tell its successor.

use std::fs;

use wakedisk_api::trim_setting;

/// Release 0.3.0 has a thread of this name only if it uses the file.
const RELOAD_THREAD_NAME: &str = "credentials";

/// Returns the `AWS_ACCESS_KEY_ID` of the process `pid` if that uses its credentials file instead. Returns `None` if
/// `/proc` does not show it.
pub fn find_superseded_key_id(pid: i32) -> Option<String> {
    let is_reload_thread = |task: &fs::DirEntry| {
        fs::read_to_string(task.path().join("comm")).is_ok_and(|name| name.trim_end() == RELOAD_THREAD_NAME)
    };
    fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten().find(is_reload_thread)?;
    let environment = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let key_id = environment.split(|&byte| byte == 0).find_map(|entry| entry.strip_prefix(b"AWS_ACCESS_KEY_ID="))?;
    Some(trim_setting(&String::from_utf8_lossy(key_id)).to_owned())
}
