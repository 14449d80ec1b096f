//! Real SQLite on the kernel's ext4, over NBD through nbdfuse and a loop device.

mod privileged {
    use std::fs;
    use std::path::{Path, PathBuf};
    use std::process::Command;

    use wakedisk_dev_cluster::Process;

    use crate::fixture::*;

    test_on_both_stores!(committed_rows_survive_the_loss_of_the_host);

    /// A rollback journal needs `EXTRA`, which also syncs the journal's deletion, for a commit to be durable.
    const DATABASES: [(&str, &str); 2] = [("wal", "FULL"), ("delete", "EXTRA")];
    const MINIMUM_COMMIT_COUNT: u64 = 30;

    /// An NBD export as a file.
    struct ExportFile {
        path: PathBuf,
        _process: Process,
    }

    impl ExportFile {
        async fn open(uri: &str, directory: &Path) -> Self {
            let path = directory.join("fuse/disk");
            fs::create_dir_all(directory.join("fuse")).unwrap();
            let mut command = Command::new("nbdfuse");
            command.args(["-C", "1"]).arg(&path).arg(uri);
            let process = Process::spawn("nbdfuse", command, &directory.join("nbdfuse.log")).unwrap();
            process.wait_until_ready(|| async { path.exists() }).await.unwrap();
            Self { path, _process: process }
        }

        fn mount_filesystem(&self, directory: &Path) -> Mount {
            Mount::create(&[&"--types=ext4", &"--options=loop", &self.path], directory)
        }
    }

    impl Drop for ExportFile {
        fn drop(&mut self) {
            run_command(Command::new("umount").arg("--lazy").arg(self.path.parent().unwrap()));
        }
    }

    /// Starts a process that prints the id of each row after committing it.
    fn start_writer(directory: &Path, journal_mode: &str, synchronous: &str) -> Process {
        let mut script = format!(
            "PRAGMA journal_mode={journal_mode}; PRAGMA synchronous={synchronous};\n\
             CREATE TABLE rows (id INTEGER PRIMARY KEY, data BLOB, digest BLOB UNIQUE);\n"
        );
        for id in 1..=100_000 {
            script += &format!(
                "WITH new AS MATERIALIZED (SELECT randomblob(3000) AS data) \
                 INSERT INTO rows SELECT {id}, data, sha3(data) FROM new;\n.print {id}\n"
            );
        }
        fs::write(directory.join(format!("{journal_mode}.sql")), script).unwrap();
        let mut command = Command::new("sqlite3");
        command.current_dir(directory).args([
            "-bail",
            &format!("mount/{journal_mode}.db"),
            &format!(".read {journal_mode}.sql"),
        ]);
        Process::spawn("sqlite3", command, &directory.join(format!("{journal_mode}.log"))).unwrap()
    }

    fn get_commit_count(writer: &Process) -> u64 {
        writer.read_log_tail().lines().filter_map(|line| line.parse().ok()).max().unwrap_or(0)
    }

    async fn committed_rows_survive_the_loss_of_the_host(store_kind: StoreKind) {
        let fixture = Fixture::start(store_kind, 2).await;
        fixture.get_host(0).client().create_disk("disk", 1 << 30).await.unwrap();
        let directory = fixture.cluster.directory().join("first-guest");
        let export = ExportFile::open(&fixture.wake_disk("disk", 0, false).await.uri, &directory).await;
        read_stdout(Command::new("mkfs.ext4").arg("-q").arg(&export.path));
        let mount = export.mount_filesystem(&directory.join("mount"));
        let writers = DATABASES.map(|(journal_mode, synchronous)| start_writer(&directory, journal_mode, synchronous));
        for writer in &writers {
            writer.wait_until_ready(|| async { get_commit_count(writer) >= MINIMUM_COMMIT_COUNT }).await.unwrap();
        }

        fixture.get_host(0).destroy().unwrap();
        for writer in &writers {
            assert!(!writer.wait_for_exit(TIMEOUT).await.unwrap().success(), "{}", writer.read_log_tail());
        }
        drop((mount, export));

        let directory = fixture.cluster.directory().join("second-guest");
        let export = ExportFile::open(&fixture.wake_disk("disk", 1, true).await.uri, &directory).await;
        let mount = export.mount_filesystem(&directory.join("mount"));
        for ((journal_mode, _), writer) in DATABASES.iter().zip(&writers) {
            let commit_count = get_commit_count(writer);
            let query = format!(
                "PRAGMA integrity_check; SELECT count(*) FROM rows WHERE id <= {commit_count} AND digest = sha3(data)"
            );
            let output =
                read_stdout(Command::new("sqlite3").arg(directory.join(format!("mount/{journal_mode}.db"))).arg(query));
            assert_eq!(output, format!("ok\n{commit_count}\n"), "journal_mode={journal_mode}");
        }
        drop(mount);
        read_stdout(Command::new("e2fsck").args(["-f", "-n"]).arg(&export.path));
    }
}
