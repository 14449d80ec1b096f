//! A QEMU process that runs one scenario of `image/` on a disk.

use std::ffi::OsStr;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::{Duration, Instant};

use tempfile::{NamedTempFile, TempDir};
use wakedisk_api::Attachment;
use wakedisk_dev_cluster::Process;

pub const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const BOOT_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/guest/boot");
const PACK_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guest/pack-programs.sh");
/// Bounds a wait for something that must happen, under emulation on a loaded machine.
const TIMEOUT: Duration = Duration::from_secs(300);
/// A host scenario can boot several guests of its own, under two levels of emulation.
const HOST_SCENARIO_TIMEOUT: Duration = Duration::from_secs(570);
const MONITOR_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq)]
pub enum Transport {
    /// QEMU's NBD client behind a virtio-blk device.
    QemuNbd,
    /// Like `QemuNbd`, with a temporary qcow2 overlay, and the write-zeroes limit that the guest driver looks for.
    QemuOverlay,
    VhostUserBlk,
    /// The guest kernel's NBD client, whose TCP connection is relayed to the export's socket.
    KernelNbd,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kernel {
    Linux6_1,
    /// Has KVM, and can resend FUSE requests. `prepare-kvm.sh` unpacks it.
    Linux6_12,
}

pub struct Machine {
    process: Process,
    console: NamedTempFile,
    /// Has QEMU's monitor socket and the firmware's log.
    directory: TempDir,
}

impl Machine {
    /// The disk options are those of docs/guests.md.
    pub fn boot(attachment: &Attachment, transport: Transport, kernel_arguments: &str) -> Self {
        Self::boot_with_reconnection(attachment, transport, kernel_arguments, 600)
    }

    /// With a `reconnection_delay` of 0, QEMU never reconnects.
    pub fn boot_with_reconnection(
        attachment: &Attachment,
        transport: Transport,
        kernel_arguments: &str,
        reconnection_delay: u32,
    ) -> Self {
        let (socket, name) = (attachment.socket_path.display(), &attachment.disk);
        let kernel_arguments = &*format!("DIAGNOSTICS_DELAY={} {kernel_arguments}", TIMEOUT.as_secs() - 30);
        let mut command = Command::new(BOOT_SCRIPT);
        match transport {
            Transport::QemuNbd => command
                .args([kernel_arguments, "-blockdev"])
                .arg(format!(
                    "nbd,node-name=disk,server.type=unix,server.path={socket},export={name},\
                     reconnect-delay={reconnection_delay},discard=unmap"
                ))
                .args(["-device", "virtio-blk-pci,drive=disk"]),
            Transport::QemuOverlay => command
                .args([kernel_arguments, "-drive"])
                .arg(format!("if=none,id=disk,format=raw,snapshot=on,file={}", attachment.uri))
                .args(["-device", "virtio-blk-pci,drive=disk,max-write-zeroes-sectors=4085320"]),
            Transport::VhostUserBlk => command
                .args([kernel_arguments, "-object", "memory-backend-memfd,id=memory,size=512M,share=on"])
                .args(["-machine", "memory-backend=memory", "-chardev"])
                .arg(format!("socket,id=disk,path={socket},reconnect={}", reconnection_delay.min(1)))
                .args(["-device", "vhost-user-blk-pci,chardev=disk"]),
            Transport::KernelNbd => command
                .args([&format!("{kernel_arguments} NBD_EXPORT={name}"), "-netdev"])
                .arg(format!("user,id=net,restrict=on,guestfwd=tcp:10.0.2.100:10809-cmd:socat - UNIX-CONNECT:{socket}"))
                .args(["-device", "virtio-net-pci,netdev=net,romfile="]),
        };
        Self::spawn(command)
    }

    /// Runs a scenario that starts its own wakedisk hosts, and checks that it passes. `programs` are further
    /// arguments of `pack-programs.sh`.
    pub async fn run_host_scenario(kernel_arguments: &str, programs: &[&OsStr], kernel: Kernel) {
        let archive = NamedTempFile::new().unwrap();
        let mut pack = Command::new(PACK_SCRIPT);
        assert!(
            pack.arg(archive.path()).arg(env!("CARGO_BIN_EXE_wakedisk")).args(programs).status().unwrap().success()
        );
        let mut command = Command::new(BOOT_SCRIPT);
        let delay = HOST_SCENARIO_TIMEOUT.as_secs() - 60;
        let modules = if kernel == Kernel::Linux6_12 { "kvm-modules" } else { "modules" };
        command.args([
            &format!("{kernel_arguments} MODULES={modules} HOST_PROGRAMS=1 DIAGNOSTICS_DELAY={delay}"),
            "-m",
            "3G",
            "-cpu",
            "max",
            "-drive",
        ]);
        command.arg(format!("if=virtio,format=raw,file={}", archive.path().display()));
        if kernel == Kernel::Linux6_12 {
            let [kernel, initramfs] =
                ["vmlinuz", "initramfs.cpio"].map(|name| format!("{REPOSITORY}/target/guest/kvm/{name}"));
            // With two processors, QEMU 7.2 can crash a kernel that patches its own code, as KVM does for each new VM.
            command.args(["-kernel", &kernel, "-initrd", &initramfs, "-smp", "1"]);
        }
        let machine = Self::spawn(command);
        if let Err(error) = machine.process.wait_for_exit(HOST_SCENARIO_TIMEOUT).await {
            panic!("{error:#}:\n{}\n{}", machine.read_console(), machine.stop_and_describe());
        }
        // The output of a failed scenario can include that of an inner guest that passed.
        let console = machine.read_console();
        println!("{console}");
        assert_eq!(console.lines().rfind(|line| line.starts_with("scenario ")), Some("scenario passed"));
    }

    fn spawn(mut command: Command) -> Self {
        let (console, directory) = (NamedTempFile::new().unwrap(), TempDir::new().unwrap());
        let path = directory.path().display();
        command.args(["-monitor", &format!("unix:{path}/monitor,server=on,wait=off")]);
        command.args(["-debugcon", &format!("file:{path}/firmware"), "-global", "isa-debugcon.iobase=0x402"]);
        Self { process: Process::spawn("guest", command, console.path()).unwrap(), console, directory }
    }

    /// Ends QEMU, and returns the firmware's log, the registers and the state of the disk's queues.
    pub fn stop_and_describe(&self) -> String {
        let mut output = std::fs::read(self.directory.path().join("firmware")).unwrap_or_default();
        let mut commands = "info status\ninfo registers -a\ninfo chardev\n".to_owned();
        let device = "/machine/peripheral-anon/device[0]/virtio-backend";
        commands += &format!("info virtio-status {device}\n");
        for index in 0..2 {
            commands += &format!("info virtio-vhost-queue-status {device} {index}\n");
            commands += &format!("info virtio-queue-status {device} {index}\n");
        }
        let result = UnixStream::connect(self.directory.path().join("monitor")).and_then(|mut monitor| {
            monitor.set_read_timeout(Some(MONITOR_TIMEOUT))?;
            monitor.write_all(format!("{commands}quit\n").as_bytes())?;
            monitor.read_to_end(&mut output)
        });
        // The monitor echoes each command with escape sequences.
        let text = String::from_utf8_lossy(&output);
        let lines: Vec<_> = text.lines().filter(|line| !line.contains('\x1b')).collect();
        format!("{}\nreading QEMU's monitor: {result:?}", lines.join("\n"))
    }

    pub fn kill(&self) {
        self.process.kill();
    }

    pub fn read_console(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(self.console.path()).unwrap()).into_owned()
    }

    /// Returns the number of commits that the guest has reported as durable.
    pub fn get_commit_count(&self) -> u64 {
        let parse_line = |line: &str| line.split_once("committed ")?.1.split_once('.')?.0.parse().ok();
        self.read_console().lines().filter_map(parse_line).max().unwrap_or(0)
    }

    pub async fn wait_for_commit(&self, commit_number: u64) {
        self.wait_for_line(&format!("committed {commit_number}.")).await;
    }

    pub async fn wait_for_line(&self, expected: &str) {
        let start = Instant::now();
        loop {
            let (exit_status, console) = (self.process.get_exit_status(), self.read_console());
            if console.contains(expected) {
                return;
            }
            assert!(exit_status.is_none(), "the guest exited without printing {expected:?}:\n{console}");
            if start.elapsed() >= TIMEOUT {
                panic!(
                    "the guest did not print {expected:?} within {TIMEOUT:?}:\n{console}\n{}",
                    self.stop_and_describe()
                );
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}
