//! Real SQLite on the kernel's ext4 and a loop device, on a file and over NBD through nbdfuse.

mod privileged {
    use std::fs;
    use std::path::{Path, PathBuf};
    use std::process::Command;

    use wakedisk_api::{Protocol, WakeRequest};
    use wakedisk_dev_cluster::Process;

    use crate::fixture::*;

    test_on_both_stores!(
        committed_rows_survive_the_loss_of_the_host,
        file_keeps_every_commit_through_upgrades_restarts_and_kills
    );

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
    }

    impl Drop for ExportFile {
        fn drop(&mut self) {
            run_command(Command::new("umount").arg("--lazy").arg(self.path.parent().unwrap()));
        }
    }

    fn mount_filesystem(path: &Path, directory: &Path) -> Mount {
        Mount::create(&[&"--types=ext4", &"--options=loop", &path], &directory.join("mount"))
    }

    /// A process that prints the id of each row after committing it.
    struct Writer {
        /// The file name of the database, without its extension.
        name: String,
        process: Process,
    }

    impl Writer {
        /// Starts one for each of `DATABASES`, on the filesystem of `mount_filesystem`.
        fn start_all(directory: &Path, round: usize) -> [Self; 2] {
            DATABASES.map(|(journal_mode, synchronous)| {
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
                let name = format!("{journal_mode}-{round}");
                fs::write(directory.join(format!("{name}.sql")), script).unwrap();
                let mut command = Command::new("sqlite3");
                command.current_dir(directory).args([
                    "-bail",
                    &format!("mount/{name}.db"),
                    &format!(".read {name}.sql"),
                ]);
                Self {
                    process: Process::spawn("sqlite3", command, &directory.join(format!("{name}.log"))).unwrap(),
                    name,
                }
            })
        }

        fn get_commit_count(&self) -> u64 {
            self.process.read_log_tail().lines().filter_map(|line| line.parse().ok()).max().unwrap_or(0)
        }

        fn verify_commits(&self, directory: &Path) {
            let commit_count = self.get_commit_count();
            let query = format!(
                "PRAGMA integrity_check; SELECT count(*) FROM rows WHERE id <= {commit_count} AND digest = sha3(data)"
            );
            let path = directory.join(format!("mount/{}.db", self.name));
            assert_eq!(
                read_stdout(Command::new("sqlite3").arg(path).arg(query)),
                format!("ok\n{commit_count}\n"),
                "{}",
                self.name
            );
        }
    }

    /// Fails if a writer exits before it has made `count` more commits.
    async fn wait_for_commits(writers: &[Writer], count: u64) {
        let expected_counts: Vec<_> = writers.iter().map(|writer| writer.get_commit_count() + count).collect();
        for (writer, expected) in writers.iter().zip(expected_counts) {
            writer.process.wait_until_ready(|| async { writer.get_commit_count() >= expected }).await.unwrap();
        }
    }

    async fn wait_for_failures(writers: &[Writer]) {
        for Writer { process, .. } in writers {
            assert!(!process.wait_for_exit(TIMEOUT).await.unwrap().success(), "{}", process.read_log_tail());
        }
    }

    fn verify_filesystem(path: &Path, directory: &Path, writers: &[Writer]) {
        let mount = mount_filesystem(path, directory);
        writers.iter().for_each(|writer| writer.verify_commits(directory));
        drop(mount);
        read_stdout(Command::new("e2fsck").args(["-f", "-n"]).arg(path));
    }

    async fn committed_rows_survive_the_loss_of_the_host(store_kind: StoreKind) {
        let fixture = Fixture::start(store_kind, 2).await;
        fixture.get_host(0).client().create_disk("disk", 1 << 30).await.unwrap();
        let directory = fixture.cluster.directory().join("first-guest");
        let export = ExportFile::open(&fixture.wake_disk("disk", 0, false).await.uri, &directory).await;
        read_stdout(Command::new("mkfs.ext4").arg("-q").arg(&export.path));
        let mount = mount_filesystem(&export.path, &directory);
        let writers = Writer::start_all(&directory, 0);
        wait_for_commits(&writers, MINIMUM_COMMIT_COUNT).await;

        fixture.get_host(0).destroy().unwrap();
        wait_for_failures(&writers).await;
        drop((mount, export));

        let directory = fixture.cluster.directory().join("second-guest");
        let export = ExportFile::open(&fixture.wake_disk("disk", 1, true).await.uri, &directory).await;
        verify_filesystem(&export.path, &directory, &writers);
    }

    async fn file_keeps_every_commit_through_upgrades_restarts_and_kills(store_kind: StoreKind) {
        const ROUND_COUNT: usize = 3;
        let fixture = Fixture::start(store_kind, 2).await;
        fixture.get_host(0).client().create_disk("disk", 1 << 30).await.unwrap();
        let request =
            WakeRequest { protocol: Protocol::File, write_cache: true, force: true, ..WakeRequest::default() };
        let wake_file = async |round: usize| {
            fixture.get_host(round % 2).client().wake_disk("disk", &request).await.unwrap().file_path.unwrap()
        };
        let (directory, mut path, mut all_writers) = (fixture.cluster.directory(), wake_file(0).await, Vec::new());
        read_stdout(Command::new("mkfs.ext4").arg("-q").arg(&path));
        for round in 0..ROUND_COUNT {
            let (host, mount) = (fixture.get_host(round % 2), mount_filesystem(&path, directory));
            let writers = Writer::start_all(directory, round);
            wait_for_commits(&writers, 5).await;
            host.upgrade().await.unwrap();
            wait_for_commits(&writers, 5).await;
            assert!(host.terminate().await.unwrap().success());
            // The second and third of these kill the daemon.
            for _ in 0..3 {
                host.restart().await.unwrap();
                wait_for_commits(&writers, 5).await;
            }

            host.destroy().unwrap();
            wait_for_failures(&writers).await;
            drop(mount);
            all_writers.extend(writers);
            path = wake_file(round + 1).await;
            verify_filesystem(&path, directory, &all_writers);
            host.restart().await.unwrap();
        }
    }
}
