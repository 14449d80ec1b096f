//! The failure of the log servers of one zone, in a new cluster.

use anyhow::{Result, ensure};
use wakedisk_dev_cluster::{Cluster, LogServer};

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum LogServerFault {
    /// SIGSTOP, so that requests get no response. SIGCONT ends it
    Stop,
    /// SIGKILL, so that connections are reset. A restart ends it
    Kill,
    /// SIGKILL and the loss of the journal. A restart ends it
    Destroy,
}

fn list_servers<'a>(cluster: &'a Cluster, zone: &str) -> Result<Vec<&'a LogServer>> {
    let servers: Vec<_> = cluster.log_servers().iter().filter(|server| server.zone() == zone).collect();
    ensure!(!servers.is_empty(), "the cluster has no log server in {zone}: pass --log-servers");
    Ok(servers)
}

impl LogServerFault {
    pub fn inject(self, cluster: &Cluster, zone: &str) -> Result<()> {
        for server in list_servers(cluster, zone)? {
            match self {
                Self::Stop => server.get_process().pause()?,
                Self::Kill => server.get_process().kill(),
                Self::Destroy => server.destroy()?,
            }
        }
        Ok(())
    }

    pub async fn remove(self, cluster: &Cluster, zone: &str) -> Result<()> {
        for server in list_servers(cluster, zone)? {
            match self {
                Self::Stop => server.get_process().resume()?,
                Self::Kill | Self::Destroy => server.restart().await?,
            }
        }
        Ok(())
    }
}
