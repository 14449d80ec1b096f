//! Child processes that never outlive this one.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process, set_parent_process_death_signal, waitid,
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// A thread in an uninterruptible wait keeps the stop of its process from being reported.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_LINE_COUNT: usize = 20;

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the spawning *thread* exits, so one permanent thread spawns all children.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<SpawnRequest>();
    thread::spawn(move || {
        for (mut command, reply) in receiver {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// The resources that a process has used.
#[derive(Debug, Clone, Copy, Default)]
pub struct ResourceUsage {
    /// User plus system time of all threads.
    pub cpu_time: Duration,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

impl ResourceUsage {
    /// Reads the usage of the running process `pid` from procfs.
    pub fn read(pid: u32) -> Result<Self> {
        let process = procfs::process::Process::new(pid.try_into()?)?;
        let (stat, status) = (process.stat()?, process.status()?);
        Ok(Self {
            cpu_time: Duration::from_secs_f64((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64),
            resident_bytes: status.vmrss.unwrap_or(0) << 10,
            peak_resident_bytes: status.vmhwm.unwrap_or(0) << 10,
        })
    }
}

/// A child process. It is killed when this value is dropped or this process exits, even by SIGKILL.
pub struct Process {
    name: String,
    log_path: PathBuf,
    child: Mutex<Child>,
}

impl Process {
    /// Starts `command` with its output appended to `log_path`. `name` identifies it in error messages.
    pub fn spawn(name: &str, mut command: Command, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        // A separate process group keeps a terminal's SIGINT from stopping the store before its hosts.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let parent_pid = getpid();
        // SAFETY: the closure only makes system calls, which are async-signal-safe, and does not allocate.
        unsafe {
            command.pre_exec(move || {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                if getppid() == Some(parent_pid) { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
            });
        }
        let program = command.get_program().display().to_string();
        let (reply, response) = mpsc::channel();
        SPAWNER.send((command, reply)).expect("the spawner thread never exits");
        let child = response.recv()?.with_context(|| format!("cannot run {program} for {name}"))?;
        Ok(Self { name: name.to_owned(), log_path: log_path.to_owned(), child: Mutex::new(child) })
    }

    pub fn pid(&self) -> u32 {
        self.child.lock().id()
    }

    /// Returns `None` while the process runs or is paused.
    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        self.child.lock().try_wait().ok().flatten()
    }

    /// Returns `None` once the process has exited.
    pub fn get_usage(&self) -> Option<ResourceUsage> {
        self.get_exit_status().is_none().then(|| ResourceUsage::read(self.pid()).ok()).flatten()
    }

    /// Returns the last lines of the process's output.
    pub fn read_log_tail(&self) -> String {
        let log = fs::read(&self.log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&self) {
        let mut child = self.child.lock();
        let _ = child.kill();
        let _ = child.wait();
    }

    /// Sends SIGSTOP, and waits until all threads have stopped. The others run until one has received the signal.
    pub fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let (pid, start) = (Pid::from_child(&self.child.lock()), Instant::now());
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
        while matches!(waitid(WaitId::Pid(pid), options), Ok(None)) && start.elapsed() < STOP_TIMEOUT {
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Sends SIGTERM and waits up to `timeout` for the exit.
    pub async fn terminate(&self, timeout: Duration) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.wait_for_exit(timeout).await
    }

    pub async fn wait_for_exit(&self, timeout: Duration) -> Result<ExitStatus> {
        let start = Instant::now();
        while start.elapsed() < timeout {
            if let Some(status) = self.get_exit_status() {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("{} did not exit within {timeout:?}; its log ends with:\n{}", self.name, self.read_log_tail())
    }

    /// Polls `is_ready` until it returns true. Fails if the process exits first.
    pub async fn wait_until_ready<F: Future<Output = bool>>(&self, is_ready: impl Fn() -> F) -> Result<()> {
        let start = Instant::now();
        while start.elapsed() < READY_TIMEOUT {
            if tokio::time::timeout(Duration::from_secs(5), is_ready()).await == Ok(true) {
                return Ok(());
            }
            if let Some(status) = self.get_exit_status() {
                bail!("{} failed to start ({status}); its log ends with:\n{}", self.name, self.read_log_tail());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("{} was not ready within {READY_TIMEOUT:?}; its log ends with:\n{}", self.name, self.read_log_tail())
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        // The lock prevents the child from being reaped, and its pid reused, between the check and the signal.
        let mut child = self.child.lock();
        if let Some(status) = child.try_wait()? {
            bail!("{} has already exited ({status}); its log ends with:\n{}", self.name, self.read_log_tail());
        }
        Ok(kill_process(Pid::from_child(&child), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spawn_shell(script: &str, directory: &Path) -> Process {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        Process::spawn("shell", command, &directory.join("log")).unwrap()
    }

    #[tokio::test]
    async fn outlives_the_spawning_thread_but_not_its_handle() {
        let directory = tempfile::tempdir().unwrap();
        let process = thread::scope(|scope| scope.spawn(|| spawn_shell("exec sleep 600", directory.path())).join());
        let process = process.unwrap();
        assert!(process.wait_for_exit(Duration::from_millis(200)).await.is_err());
        let pid = process.pid();
        assert!(process.get_usage().unwrap().resident_bytes > 0);
        drop(process);
        assert!(ResourceUsage::read(pid).is_err());
    }

    #[tokio::test]
    async fn reports_the_log_of_a_process_that_fails_to_start() {
        let directory = tempfile::tempdir().unwrap();
        let process = spawn_shell("echo missing bucket >&2; exit 3", directory.path());
        let error = process.wait_until_ready(|| async { false }).await.unwrap_err().to_string();
        assert!(error.contains("missing bucket") && error.contains("exit status: 3"), "{error}");
    }
}
