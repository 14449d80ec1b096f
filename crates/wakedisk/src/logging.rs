//! Logs go to standard error, so that standard output holds only results.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::IsTerminal;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;
use wakedisk_host::{AUDIT_TARGET, IS_AUDIT_LOG_FULL};

use crate::log_queue::{LogQueue, QueueWriter};

/// How long an exit waits for a blocked standard error.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

static QUEUE: LazyLock<Arc<LogQueue>> = LazyLock::new(|| {
    LogQueue::start(std::io::stderr(), |dropped_count| {
        tracing::warn!(dropped_count, "dropped log messages while standard error was blocked or failing");
    })
});

struct QueueWriters;

impl MakeWriter<'_> for QueueWriters {
    type Writer = QueueWriter<'static>;

    fn make_writer(&self) -> Self::Writer {
        QueueWriter { queue: &QUEUE, is_audit_line: false }
    }

    fn make_writer_for(&self, metadata: &tracing::Metadata<'_>) -> Self::Writer {
        QueueWriter { queue: &QUEUE, is_audit_line: metadata.target() == AUDIT_TARGET }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logging (RUST_LOG selects the level)")]
pub struct LoggingArgs {
    /// Format of the log on standard error
    #[arg(long, env = "WAKEDISK_LOG_FORMAT", value_name = "FORMAT", default_value = "text", global = true)]
    log_format: LogFormat,
}

pub fn initialize_logging(args: &LoggingArgs) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    // Only a directive that names the audit can turn it off.
    let filter = match filter.to_string().contains(AUDIT_TARGET) {
        true => filter,
        false => filter.add_directive(format!("{AUDIT_TARGET}=info").parse().expect("the directive is valid")),
    };
    IS_AUDIT_LOG_FULL.get_or_init(|| || QUEUE.is_audit_log_full());
    // A first message may find no thread available for the queue.
    LazyLock::force(&QUEUE);
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(QueueWriters);
    match args.log_format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}

/// Writes `text` and a newline to standard error, in order with the log. Unlike `eprintln!`, never blocks or panics.
pub fn print_message(text: &str) {
    QUEUE.push_message(format!("{text}\n").as_bytes(), false);
}

pub fn flush_log() {
    QUEUE.wait_until_empty(FLUSH_TIMEOUT);
}

/// Makes a panic in any task or thread end the process. A host that had lost one task could keep sending heartbeats
/// while its disks stall, so that no peer would take them over.
pub fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        wakedisk_host::remove_current_guest_journal();
        // The panicking thread may hold a lock that logging needs.
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(2 * FLUSH_TIMEOUT);
            std::process::abort();
        });
        let backtrace = Some(Backtrace::capture()).filter(|backtrace| backtrace.status() == BacktraceStatus::Captured);
        if tracing::enabled!(tracing::Level::ERROR) {
            tracing::error!(backtrace = backtrace.map(tracing::field::display), "{panic}");
        } else {
            print_message(&panic.to_string());
        }
        flush_log();
        std::process::abort();
    }));
}

#[tokio::test]
async fn panic_in_a_task_is_logged_and_aborts_the_process() {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    const CHILD_VARIABLE: &str = "IS_PANIC_TEST_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        initialize_logging(&LoggingArgs { log_format: LogFormat::Text });
        abort_on_panic();
        tokio::spawn(async { panic!("injected failure") }).await.unwrap_err();
        return;
    }
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    command.arg("panic_in_a_task").env(CHILD_VARIABLE, "1").env("RUST_BACKTRACE", "0");
    let output = command.output().unwrap();
    assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("injected failure"), "{output:?}");
}
