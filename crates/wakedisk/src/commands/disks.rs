//! `create`, `wake`, `sleep`, `list`, `status` and `limit`.

use std::num::NonZeroU64;

use wakedisk_api::{
    Attachment, Client, Creation, Disk, DiskPage, DiskStatus, Limits, ListQuery, Protocol, WakeRequest, format_size,
    parse_bandwidth, parse_iops, parse_size,
};

use super::Action;
use super::lifecycle::SnapshotPath;
use crate::output::{format_fields, format_table, format_timestamp};

#[derive(clap::Args)]
pub struct CreateArgs {
    /// 1 to 128 letters, digits, '.', '_' and '-', starting with a letter or digit
    name: String,
    /// Size in binary units, such as 30G or 1.5T
    #[arg(long, value_parser = parse_size, allow_hyphen_values = true, required_unless_present = "from")]
    size: Option<u64>,
    /// Start with the content and size of this snapshot, and share its data
    #[arg(long, value_name = "DISK@SNAPSHOT", conflicts_with = "size")]
    from: Option<SnapshotPath>,
}

impl Action for CreateArgs {
    type Output = Creation;

    async fn execute(&self, client: &Client) -> anyhow::Result<Creation> {
        Ok(match &self.from {
            Some(path) => client.create_fork(&self.name, &path.disk, &path.snapshot).await?,
            None => client.create_disk(&self.name, self.size.expect("clap requires --size or --from")).await?,
        })
    }

    fn format_output(&self, Creation { disk, already_existed }: &Creation) -> String {
        let description = format!("{} ({})", disk.name, format_size(disk.size));
        if *already_existed {
            format!("{description} already exists and is unchanged")
        } else {
            format!("created {description}")
        }
    }
}

#[derive(clap::Args)]
struct LimitFlags {
    /// Maximum requests per second
    #[arg(long, value_name = "COUNT", value_parser = parse_iops)]
    iops: Option<NonZeroU64>,
    /// Maximum bytes read and written per second, such as 200M
    #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth)]
    bandwidth: Option<NonZeroU64>,
}

impl LimitFlags {
    fn to_limits(&self) -> Limits {
        Limits { iops: self.iops, bandwidth: self.bandwidth }
    }
}

fn format_limits(limits: &Limits) -> String {
    let iops = limits.iops.map_or("unlimited".into(), |iops| iops.to_string());
    let bandwidth = limits.bandwidth.map_or("unlimited".into(), |rate| format!("{}/s", format_size(rate.get())));
    format!("IOPS {iops}, bandwidth {bandwidth}")
}

#[derive(clap::Args)]
pub struct WakeArgs {
    /// Name of the disk
    name: String,
    /// Take the disk from the host that holds it, even if that host does not answer
    #[arg(long)]
    force: bool,
    /// Name of a host, or `auto` for a healthy, lightly loaded one [default: the host at --api]
    #[arg(long, value_name = "HOST|auto")]
    on: Option<String>,
    /// Refuse unless the content is exactly that for which `sleep --json` returned this `content_version`
    #[arg(long, value_name = "VERSION")]
    if_content_version: Option<String>,
    /// Protocol of the export
    #[arg(long, value_enum, default_value_t)]
    protocol: Protocol,
    /// Also let this user of the host open the socket or device, by name or id
    #[arg(long)]
    user: Option<String>,
    #[command(flatten)]
    limits: LimitFlags,
}

impl Action for WakeArgs {
    type Output = Attachment;

    async fn execute(&self, client: &Client) -> anyhow::Result<Attachment> {
        let limits = self.limits.to_limits();
        let request = WakeRequest {
            force: self.force,
            on: self.on.clone(),
            protocol: self.protocol,
            user: self.user.clone(),
            limits,
            if_content_version: self.if_content_version.clone(),
        };
        Ok(client.wake_disk(&self.name, &request).await?)
    }

    fn format_output(&self, attachment: &Attachment) -> String {
        format_fields([
            ("disk", attachment.disk.clone()),
            ("host", attachment.host.clone()),
            ("epoch", attachment.epoch.to_string()),
            ("generation", attachment.generation.to_string()),
            (
                if attachment.device_path.is_some() { "device" } else { "socket" },
                attachment.socket_path.display().to_string(),
            ),
            ("uri", attachment.uri.clone()),
        ])
    }
}

#[derive(clap::Args)]
pub struct SleepArgs {
    /// Name of the disk
    name: String,
}

impl Action for SleepArgs {
    type Output = Disk;

    async fn execute(&self, client: &Client) -> anyhow::Result<Disk> {
        Ok(client.sleep_disk(&self.name).await?)
    }

    fn format_output(&self, disk: &Disk) -> String {
        format!("{} is {} at generation {}", disk.name, disk.state, disk.generation)
    }
}

#[derive(clap::Args)]
pub struct ListArgs {
    /// Print one page of at most COUNT disks (up to 1000) instead of all
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Print the one page that follows this disk
    #[arg(long, value_name = "NAME")]
    after: Option<String>,
}

impl Action for ListArgs {
    type Output = DiskPage;

    async fn execute(&self, client: &Client) -> anyhow::Result<DiskPage> {
        if self.limit.is_none() && self.after.is_none() {
            return Ok(DiskPage { disks: client.list_all_disks().await?, next_after: None });
        }
        Ok(client.list_disks(&ListQuery { after: self.after.clone(), limit: self.limit }).await?)
    }

    fn format_output(&self, page: &DiskPage) -> String {
        let rows = page.disks.iter().map(|disk| {
            [
                disk.name.clone(),
                format_size(disk.size),
                disk.state.to_string(),
                disk.host.clone().unwrap_or("-".into()),
                disk.epoch.to_string(),
                format_timestamp(disk.created_at),
            ]
        });
        let table = format_table(["NAME", "SIZE", "STATE", "HOST", "EPOCH", "CREATED"], rows);
        match &page.next_after {
            Some(name) => format!("{table}next page: --after {name}"),
            None => table,
        }
    }
}

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Name of the disk
    name: String,
}

impl Action for StatusArgs {
    type Output = DiskStatus;

    async fn execute(&self, client: &Client) -> anyhow::Result<DiskStatus> {
        Ok(client.get_disk_status(&self.name).await?)
    }

    fn format_output(&self, status: &DiskStatus) -> String {
        let disk = &status.disk;
        let mut fields = vec![
            ("name", disk.name.clone()),
            ("id", disk.id.clone()),
            ("size", format_size(disk.size)),
            ("created", format_timestamp(disk.created_at)),
            ("state", disk.state.to_string()),
        ];
        fields.extend(disk.host.clone().map(|host| ("host", host)));
        fields.extend([("epoch", disk.epoch.to_string()), ("generation", disk.generation.to_string())]);
        if let Some(export) = &status.export {
            fields.extend([
                ("durable generation", export.durable_generation.to_string()),
                ("checkpoint generation", export.checkpoint_generation.to_string()),
                ("dirty", format_size(export.dirty_bytes)),
                ("limits", format_limits(&export.limits)),
                ("uri", export.uri.clone()),
            ]);
        }
        fields.extend(status.stall_reason.clone().map(|reason| ("stalled", reason)));
        fields.extend(status.failure.clone().map(|failure| ("failed", failure)));
        fields.extend(status.cache_error.clone().map(|error| ("cache", error)));
        format_fields(fields)
    }
}

#[derive(clap::Args)]
#[command(after_help = "A limit that is not given is removed. Limits last until the disk sleeps.")]
pub struct LimitArgs {
    /// Name of the disk
    name: String,
    #[command(flatten)]
    limits: LimitFlags,
}

impl Action for LimitArgs {
    type Output = Limits;

    async fn execute(&self, client: &Client) -> anyhow::Result<Limits> {
        Ok(client.set_limits(&self.name, self.limits.to_limits()).await?)
    }

    fn format_output(&self, limits: &Limits) -> String {
        format!("{}: {}", self.name, format_limits(limits))
    }
}
