//! `create`, `wake`, `sleep`, `list`, `label` and `limit`.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use wakedisk_api::{
    ApiError, Attachment, Client, CreateRequest, Creation, Disk, DiskPage, DiskState, ErrorKind, ForkRequest, IoTotals,
    LabelUpdate, Labels, Limits, ListQuery, Protocol, SleepQuery, WakeRequest, format_size, parse_bandwidth,
    parse_iops, parse_label, parse_size,
};

use super::Action;
use crate::output::{format_fields, format_table, format_timestamp};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("wake_options").multiple(true).requires("wake").args(["on", "if_content_version", "protocol", "write_cache", "mappable", "user", "iops", "bandwidth"]))]
pub struct CreateArgs {
    /// 1 to 128 letters, digits, '.', '_' and '-', starting with a letter or digit
    name: String,
    /// Size in binary units, such as 30G or 1.5T
    #[arg(long, value_parser = parse_size, allow_hyphen_values = true, required_unless_present = "from")]
    size: Option<u64>,
    /// Start with the content and size of this snapshot, or of this disk as it is now, and share its data
    #[arg(long, value_name = "DISK[@SNAPSHOT]", conflicts_with = "size")]
    from: Option<String>,
    /// Give the disk this label. May be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// Encrypt the disk with this tenant's key [default: that of the --from disk unless it is shared, or none]
    #[arg(long)]
    tenant: Option<String>,
    /// Also succeed if an earlier command has created this disk, and it has been used since
    #[arg(long)]
    if_not_exists: bool,
    /// With --from: also wake the fork, in the same request
    #[arg(long, requires = "from", conflicts_with = "size")]
    wake: bool,
    #[command(flatten)]
    wake_flags: WakeFlags,
}

impl CreateArgs {
    async fn create_disk(&self, client: &Client) -> Result<Creation, ApiError> {
        let (labels, tenant) = (self.labels.iter().cloned().collect(), self.tenant.clone());
        let Some(source) = &self.from else {
            let size = self.size.expect("clap requires --size or --from");
            return client.create_disk_with(&self.name, &CreateRequest { size, labels, tenant }).await;
        };
        let (disk, snapshot) = source.split_once('@').map_or((&**source, None), |(disk, name)| (disk, Some(name)));
        let wake = self.wake.then(|| self.wake_flags.to_request());
        client.fork_disk(disk, snapshot, &ForkRequest { name: self.name.clone(), labels, tenant, wake }).await
    }

    /// Returns whether an existing disk may have other content than this command would have given it.
    async fn may_have_other_content(&self, client: &Client, creation: &Creation) -> Result<bool, ApiError> {
        let Creation { disk, attachment, .. } = creation;
        // The first wake may be that of this command, or of the one that it repeats, which has had no guest.
        if attachment.as_ref().map_or(disk.epoch > 0, |attachment| attachment.epoch > 1) {
            return Ok(true);
        } else if attachment.is_some() {
            let totals = client.get_disk_status(&disk.name).await?.export.and_then(|export| export.attachment_io);
            return Ok(totals.is_none_or(|totals| totals.is_partial || totals.read_count + totals.write_count > 0));
        }
        // An imported disk has data without a wake.
        Ok(self.from.is_none() && (disk.parent.is_some() || client.get_disk_usage(&disk.name).await?.stored_bytes > 0))
    }
}

impl Action for CreateArgs {
    type Output = Creation;

    async fn execute(&self, client: &Client) -> anyhow::Result<Creation> {
        let creation = self.create_disk(client).await?;
        if creation.already_existed && !self.if_not_exists && self.may_have_other_content(client, &creation).await? {
            let state = if creation.attachment.is_some() { " (it is awake now)" } else { "" };
            let message =
                format!("disk {} already exists and has been used{state}: --if-not-exists accepts its data", self.name);
            return Err(ApiError::new(ErrorKind::AlreadyExists, message).into());
        }
        Ok(creation)
    }

    fn format_output(&self, Creation { disk, already_existed, attachment }: &Creation) -> String {
        let description = format!("{} ({})", disk.name, format_size(disk.size));
        let outcome = match already_existed {
            true => format!("{description} already exists and is unchanged"),
            false => format!("created {description}"),
        };
        match attachment {
            Some(attachment) => format!("{outcome}\n{}", format_attachment(attachment)),
            None => outcome,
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

pub fn format_limits(limits: &Limits) -> String {
    let iops = limits.iops.map_or("unlimited".into(), |iops| iops.to_string());
    let bandwidth = limits.bandwidth.map_or("unlimited".into(), |rate| format!("{}/s", format_size(rate.get())));
    format!("IOPS {iops}, bandwidth {bandwidth}")
}

#[derive(clap::Args)]
struct WakeFlags {
    /// Name of a host, or `auto` for a healthy, lightly loaded one [default: the host at --api]
    #[arg(long, value_name = "HOST|auto")]
    on: Option<String>,
    /// Refuse unless the content is exactly that for which `sleep` or `snapshot` returned this `content_version`
    #[arg(long, value_name = "VERSION")]
    if_content_version: Option<String>,
    /// Protocol of the export
    #[arg(long, value_enum, default_value_t)]
    protocol: Protocol,
    /// With `--protocol file`: the VMM sends flushes, so a write need not be durable before the next fsync
    #[arg(long)]
    write_cache: bool,
    /// With `--protocol file`: the disk holds a memory snapshot, which the VMM maps and overwrites. Implies --write-cache
    #[arg(long)]
    mappable: bool,
    /// Let this user of the host open the socket or file, by name or id
    #[arg(long)]
    user: Option<String>,
    #[command(flatten)]
    limits: LimitFlags,
}

impl WakeFlags {
    fn to_request(&self) -> WakeRequest {
        let limits = self.limits.to_limits();
        WakeRequest {
            force: false,
            discard_unflushed: false,
            on: self.on.clone(),
            protocol: self.protocol,
            write_cache: self.write_cache,
            mappable: self.mappable,
            user: self.user.clone(),
            limits,
            if_content_version: self.if_content_version.clone(),
        }
    }
}

fn format_attachment(attachment: &Attachment) -> String {
    format_fields([
        ("disk", attachment.disk.clone()),
        ("host", attachment.host.clone()),
        ("attachment", attachment.id.clone()),
        ("epoch", attachment.epoch.to_string()),
        ("generation", attachment.generation.to_string()),
        (if attachment.file_path.is_some() { "file" } else { "socket" }, attachment.socket_path.display().to_string()),
        ("uri", attachment.uri.clone()),
    ])
}

#[derive(clap::Args)]
pub struct WakeArgs {
    /// Name of the disk
    name: String,
    /// Take the disk from the host that holds it, even if that host does not answer
    #[arg(long)]
    force: bool,
    /// If the holder was taken over and does not answer, end its guest instead of failing
    #[arg(long)]
    discard_unflushed: bool,
    #[command(flatten)]
    flags: WakeFlags,
}

impl Action for WakeArgs {
    type Output = Attachment;

    async fn execute(&self, client: &Client) -> anyhow::Result<Attachment> {
        let request =
            WakeRequest { force: self.force, discard_unflushed: self.discard_unflushed, ..self.flags.to_request() };
        Ok(client.wake_disk(&self.name, &request).await?)
    }

    fn format_output(&self, attachment: &Attachment) -> String {
        format_attachment(attachment)
    }
}

#[derive(clap::Args)]
pub struct SleepArgs {
    /// Name of the disk
    name: String,
    /// End only the attachment with this id, which its wake printed. A disk that was woken again since stays awake
    #[arg(long, value_name = "ID")]
    attachment: Option<String>,
    /// If the holder was taken over and cannot re-attach the disk, accept its last flush instead of failing. If the
    /// file is open, make its requests fail
    #[arg(long)]
    discard_unflushed: bool,
}

impl Action for SleepArgs {
    type Output = Disk;

    async fn execute(&self, client: &Client) -> anyhow::Result<Disk> {
        let (attachment, discard_unflushed) = (self.attachment.clone(), self.discard_unflushed);
        let query = SleepQuery { attachment, discard_unflushed, ..SleepQuery::default() };
        Ok(client.sleep_attachment(&self.name, &query).await?)
    }

    fn format_output(&self, disk: &Disk) -> String {
        let format_totals = |IoTotals { read_count, read_bytes, write_count, written_bytes, flush_count, .. }| {
            let (read_size, written_size) = (format_size(read_bytes), format_size(written_bytes));
            format!(
                "; reads: {read_count} ({read_size}), writes: {write_count} ({written_size}), flushes: {flush_count}"
            )
        };
        let totals = disk.attachment_io.map(format_totals).unwrap_or_default();
        format!("{} is {} at generation {}{totals}", disk.name, disk.state, disk.generation)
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
    /// Only the disks that this host holds or has suspended, and the sleeping ones that were taken over from it
    #[arg(long)]
    host: Option<String>,
    /// Only the disks in this state
    #[arg(long, value_enum, ignore_case = true)]
    state: Option<DiskState>,
    /// Only the disks whose names start with this text
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// Only the disks with this label. May be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
}

impl Action for ListArgs {
    type Output = DiskPage;

    async fn execute(&self, client: &Client) -> anyhow::Result<DiskPage> {
        let query = ListQuery {
            after: self.after.clone(),
            limit: self.limit,
            host: self.host.clone(),
            state: self.state,
            prefix: self.prefix.clone(),
            labels: self.labels.clone(),
        };
        if self.limit.is_none() && self.after.is_none() {
            return Ok(client.merge_disk_pages(query).await?);
        }
        Ok(client.list_disks(&query).await?)
    }

    fn format_output(&self, page: &DiskPage) -> String {
        let rows = page.disks.iter().map(|disk| {
            [
                disk.name.clone(),
                format_size(disk.size),
                format!("{}{}", disk.state, if disk.may_lack_writes { " (interrupted)" } else { "" }),
                disk.host.clone().unwrap_or("-".into()),
                disk.epoch.to_string(),
                format_timestamp(disk.created_at),
                format_labels(&disk.labels),
            ]
        });
        let table = format_table(["NAME", "SIZE", "STATE", "HOST", "EPOCH", "CREATED", "LABELS"], rows)
            + &format_damaged_names(&page.damaged_names);
        match &page.next_after {
            Some(name) => format!("{table}next page: --after {name}"),
            None => table,
        }
    }
}

pub fn format_damaged_names(names: &BTreeSet<String>) -> String {
    let format_line =
        |name| format!("{name} has a damaged head: restore it, or `wakedisk delete {name} --purge --damaged`\n");
    names.iter().map(format_line).collect()
}

pub fn format_labels(labels: &Labels) -> String {
    labels.iter().map(|(key, value)| format!("{key}={value}")).collect::<Vec<_>>().join(",")
}

#[derive(clap::Args)]
pub struct LabelArgs {
    /// Name of the disk
    name: String,
    /// Labels to set. The others stay
    #[arg(value_name = "KEY=VALUE", value_parser = parse_label, required_unless_present = "removed_keys")]
    labels: Vec<(String, String)>,
    /// Remove the label with this key. May be repeated
    #[arg(long = "remove", value_name = "KEY")]
    removed_keys: Vec<String>,
}

impl Action for LabelArgs {
    type Output = Disk;

    async fn execute(&self, client: &Client) -> anyhow::Result<Disk> {
        let removals = self.removed_keys.iter().map(|key| (key.clone(), None));
        let labels = removals.chain(self.labels.iter().cloned().map(|(key, value)| (key, Some(value)))).collect();
        Ok(client.update_labels(&self.name, &LabelUpdate { labels }).await?)
    }

    fn format_output(&self, disk: &Disk) -> String {
        format!(
            "{}: {}",
            disk.name,
            if disk.labels.is_empty() { "no labels".into() } else { format_labels(&disk.labels) }
        )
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
