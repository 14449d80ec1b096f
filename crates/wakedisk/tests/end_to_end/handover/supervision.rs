//! The first process of a container, which waits for its successors after `wakedisk upgrade`.

mod privileged {
    use std::fs;

    use wakedisk_dev_cluster::Process;

    use super::super::*;
    use crate::restart::{HostCommand, wait_until_resumed};

    /// An upgraded host below an init that exits with the first process.
    struct Container {
        fixture: Fixture,
        unshare_process: Process,
        first_pid: Pid,
        inherited_pids: Vec<Pid>,
        successor_pid: Pid,
        /// Owns the directory of the log.
        _host_command: HostCommand,
    }

    fn list_children(pid: Pid) -> Vec<Pid> {
        let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        let read_children = |task: fs::DirEntry| fs::read_to_string(task.path().join("children")).unwrap_or_default();
        let text: String = tasks.flatten().map(read_children).collect();
        text.split_whitespace().map(|word| Pid::from_raw(word.parse().unwrap()).unwrap()).collect()
    }

    impl Container {
        /// The shell script `entrypoint` must end with `exec "$@"`.
        async fn start(entrypoint: &str, unshare_arguments: &[&str]) -> Self {
            let fixture = Fixture::start(StoreKind::DevStore, 1).await;
            let host_command = HostCommand::read(&fixture.get_host(0).get_process());
            fixture.get_host(0).terminate().await.unwrap();
            let init = ["sh", "-c", r#""$@"; exit"#, "sh", "sh", "-c", entrypoint, "sh"];
            let wrapper = [&["unshare", "--pid", "--kill-child"], unshare_arguments, &init].concat();
            let unshare_process = host_command.start_with_wrapper(&wrapper).await;
            let unshare_pid = Pid::from_raw(unshare_process.pid().try_into().unwrap()).unwrap();
            let first_pid = list_children(list_children(unshare_pid)[0])[0];
            let inherited_pids = list_children(first_pid);
            read_stdout(&mut build_upgrade_command(&fixture));
            let is_waiting = async || unshare_process.read_log_tail().contains("waiting for the new");
            wait_until("the first process's retirement", is_waiting).await;
            let successor_pid = list_children(first_pid).into_iter().find(|pid| !inherited_pids.contains(pid)).unwrap();
            Self { fixture, unshare_process, first_pid, inherited_pids, successor_pid, _host_command: host_command }
        }

        /// Waits for `text` in what the successor has logged since the first process began to wait.
        async fn wait_for_log(&self, text: &str) {
            let has_logged = async || {
                let log = self.unshare_process.read_log_tail();
                assert!(self.unshare_process.get_exit_status().is_none(), "{log}");
                log.rsplit("waiting for the new").next().unwrap().contains(text)
            };
            wait_until(text, has_logged).await;
        }

        async fn assert_exit_code(&self, expected: i32) {
            let exit_status = self.unshare_process.wait_for_exit(TIMEOUT).await.unwrap();
            assert_eq!(exit_status.code(), Some(expected), "{}", self.unshare_process.read_log_tail());
        }

        async fn assert_graceful_stop(&self, attachment: &wakedisk_api::Attachment) {
            self.assert_exit_code(0).await;
            self.fixture.get_host(0).restart().await.unwrap();
            wait_until_resumed(&self.fixture, attachment).await;
            assert_eq!(connect_client(attachment).await.read(0, DATA.len()).await.unwrap(), DATA);
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn sigterm_reaches_the_successor_although_proc_is_that_of_another_namespace() {
        let container = Container::start(r#"exec "$@""#, &[]).await;
        let (attachment, _client) = write_unflushed(&container.fixture, Protocol::Nbd).await;
        kill_process(container.first_pid, Signal::TERM).unwrap();
        container.assert_graceful_stop(&attachment).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn inherited_children_are_neither_signalled_nor_awaited() {
        let container = Container::start(r#"sleep 600 & sleep 600 & exec "$@""#, &["--mount-proc"]).await;
        let [killed_pid, running_pid] = container.inherited_pids[..] else { panic!("expected two inherited children") };
        kill_process(container.first_pid, Signal::HUP).unwrap();
        let count_reloads = || container.unshare_process.read_log_tail().matches("API tokens and TLS files").count();
        wait_until("the reload of both processes", async || count_reloads() == 2).await;
        kill_process(killed_pid, Signal::KILL).unwrap();
        wait_until("the reaping of a child", async || !list_children(container.first_pid).contains(&killed_pid)).await;
        assert!(list_children(container.first_pid).contains(&running_pid));
        kill_process(container.successor_pid, Signal::KILL).unwrap();
        container.assert_exit_code(1).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn crash_of_a_successor_fails_the_container_although_its_predecessor_exits_later() {
        let container = Container::start(r#"exec "$@""#, &["--mount-proc"]).await;
        let control = container.fixture.get_store_control();
        // A log cannot be retired without the seal of its lane 0.
        let fault = Fault::new(FaultKind::Disconnect).with_request_kind(RequestKind::Put).with_key_containing("/00/");
        control.add_fault(&fault).await.unwrap();
        read_stdout(&mut build_upgrade_command(&container.fixture));
        let list_successors = || list_children(container.first_pid);
        let second_pid = list_successors().into_iter().find(|pid| *pid != container.successor_pid).unwrap();
        kill_process(second_pid, Signal::KILL).unwrap();
        wait_until("the reaping of the second successor", async || !list_successors().contains(&second_pid)).await;
        assert_eq!(list_successors(), [container.successor_pid]);
        control.clear_faults().await.unwrap();
        container.assert_exit_code(1).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn sigint_aborts_a_stop_only_if_one_process_receives_two() {
        let check_stop = async |process_indexes: [usize; 2]| {
            let container = Container::start(r#"exec "$@""#, &["--mount-proc"]).await;
            let (attachment, _client) = write_unflushed(&container.fixture, Protocol::Nbd).await;
            let pids = process_indexes.map(|index| [container.first_pid, container.successor_pid][index]);
            container.fixture.get_store_process().pause().unwrap();
            kill_process(pids[0], Signal::INT).unwrap();
            container.wait_for_log("shutting down").await;
            kill_process(pids[1], Signal::INT).unwrap();
            if pids[0] == pids[1] {
                return container.assert_exit_code(1).await;
            }
            container.wait_for_log("still shutting down").await;
            container.fixture.get_store_process().resume().unwrap();
            container.assert_graceful_stop(&attachment).await;
        };
        futures::future::join_all([[0, 1], [1, 0], [0, 0], [1, 1]].map(check_stop)).await;
    }
}
