//! `tenant`.

use wakedisk_api::{AdoptKeyStoreRequest, AdoptionReport, Client, RewrapReport, Tenant, TenantCreation, TenantPage};

use super::{Action, ClientCommand};
use crate::output::{format_table, format_timestamp};

#[derive(clap::Subcommand)]
pub enum TenantCommand {
    /// Create a tenant with a new key
    Create(ClientCommand<CreateArgs>),
    /// List the tenants
    List(ClientCommand<ListArgs>),
    /// Give a tenant a new key for new writes. Rewrites no data, and pauses no guest
    Rotate(ClientCommand<RotateArgs>),
    /// Wrap all tenants' keys with the host's first master key
    Rewrap(ClientCommand<RewrapArgs>),
    /// Put a tenant's disks to sleep, and make its data unreadable until it is enabled
    Disable(ClientCommand<DisableArgs>),
    /// Make a disabled tenant's data readable again
    Enable(ClientCommand<EnableArgs>),
    /// Erase a disabled tenant's keys, which makes all its data unreadable irreversibly
    Destroy(ClientCommand<DestroyArgs>),
    /// Make the host's key store this cluster's, after a move of either bucket
    Adopt(ClientCommand<AdoptArgs>),
}

impl TenantCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create(command) => command.run().await,
            Self::List(command) => command.run().await,
            Self::Rotate(command) => command.run().await,
            Self::Rewrap(command) => command.run().await,
            Self::Disable(command) => command.run().await,
            Self::Enable(command) => command.run().await,
            Self::Destroy(command) => command.run().await,
            Self::Adopt(command) => command.run().await,
        }
    }
}

#[derive(clap::Args)]
pub struct CreateArgs {
    /// 1 to 128 letters, digits, '.', '_' and '-', starting with a letter or digit. It can never be used again
    name: String,
    /// Let other tenants fork its disks, such as base images. It can then be neither disabled nor destroyed
    #[arg(long)]
    shared: bool,
}

impl Action for CreateArgs {
    type Output = TenantCreation;

    async fn execute(&self, client: &Client) -> anyhow::Result<TenantCreation> {
        Ok(client.create_tenant(&self.name, self.shared).await?)
    }

    fn format_output(&self, TenantCreation { tenant, already_existed }: &TenantCreation) -> String {
        match already_existed {
            true => format!("tenant {} already exists, and is {}", tenant.name, tenant.state),
            false => format!("created tenant {} with id {}", tenant.name, tenant.id),
        }
    }
}

#[derive(clap::Args)]
pub struct ListArgs {}

impl Action for ListArgs {
    type Output = TenantPage;

    async fn execute(&self, client: &Client) -> anyhow::Result<TenantPage> {
        Ok(client.list_tenants().await?)
    }

    fn format_output(&self, page: &TenantPage) -> String {
        let rows = page.tenants.iter().map(|tenant| {
            [
                tenant.name.clone(),
                tenant.id.clone(),
                format!("{}{}", tenant.state, if tenant.shared { " (shared)" } else { "" }),
                tenant.key_version.to_string(),
                tenant.master_key_id.clone().unwrap_or("-".into()),
                format_timestamp(tenant.created_at),
                tenant.disabled_at.map_or("-".into(), format_timestamp),
            ]
        });
        let format_problem = |name| {
            format!("{name} has a missing, outdated or unreadable record: restore tenants/{name} in the key store\n")
        };
        format_table(["NAME", "ID", "STATE", "KEY", "MASTER KEY", "CREATED", "DISABLED"], rows)
            + &page.unreadable_names.iter().map(format_problem).collect::<String>()
    }
}

#[derive(clap::Args)]
pub struct RotateArgs {
    /// Name of the tenant
    name: String,
}

impl Action for RotateArgs {
    type Output = Tenant;

    async fn execute(&self, client: &Client) -> anyhow::Result<Tenant> {
        Ok(client.rotate_tenant_key(&self.name).await?)
    }

    fn format_output(&self, tenant: &Tenant) -> String {
        format!("new writes of tenant {} use key {}", tenant.name, tenant.key_version)
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "First give every host the new master key on the first line, and the previous one on the second. \
                        If it fails, run it again."
)]
pub struct RewrapArgs {}

impl Action for RewrapArgs {
    type Output = RewrapReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<RewrapReport> {
        Ok(client.rewrap_tenants().await?)
    }

    fn format_output(&self, RewrapReport { master_key_id, rewrapped_count }: &RewrapReport) -> String {
        format!("rewrapped {rewrapped_count} tenants; hosts now need only the master key with id {master_key_id}")
    }
}

#[derive(clap::Args)]
pub struct DisableArgs {
    /// Name of the tenant
    name: String,
}

impl Action for DisableArgs {
    type Output = Tenant;

    async fn execute(&self, client: &Client) -> anyhow::Result<Tenant> {
        Ok(client.disable_tenant(&self.name).await?)
    }

    fn format_output(&self, Tenant { name, id, state, destroyable_at, .. }: &Tenant) -> String {
        let format_hint =
            |time| format!("; from {}, `wakedisk tenant destroy {name} --id {id}` erases it", format_timestamp(time));
        format!("tenant {name} is {state}{}", destroyable_at.map(format_hint).unwrap_or_default())
    }
}

#[derive(clap::Args)]
pub struct EnableArgs {
    /// Name of the tenant
    name: String,
}

impl Action for EnableArgs {
    type Output = Tenant;

    async fn execute(&self, client: &Client) -> anyhow::Result<Tenant> {
        Ok(client.enable_tenant(&self.name).await?)
    }

    fn format_output(&self, tenant: &Tenant) -> String {
        format!("tenant {} is {}", tenant.name, tenant.state)
    }
}

#[derive(clap::Args)]
#[command(after_help = "The tenant must have been disabled for the host's --tenant-destroy-delay, 7 days by default.")]
pub struct DestroyArgs {
    /// Name of the tenant
    name: String,
    /// Its id, from `tenant disable` or `tenant list`, so that a mistyped name destroys nothing
    #[arg(long)]
    id: String,
}

impl Action for DestroyArgs {
    type Output = Tenant;

    async fn execute(&self, client: &Client) -> anyhow::Result<Tenant> {
        Ok(client.destroy_tenant(&self.name, &self.id).await?)
    }

    fn format_output(&self, tenant: &Tenant) -> String {
        format!("tenant {} is {}; `wakedisk delete --purge` frees the space of its disks", tenant.name, tenant.state)
    }
}

#[derive(clap::Args)]
#[command(after_help = "First give every host this key store. Delete a previous copy only after this has succeeded.")]
pub struct AdoptArgs {
    /// The --store of the cluster that owns the key store, if that has moved here or is retired
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    from: Option<String>,
}

impl Action for AdoptArgs {
    type Output = AdoptionReport;

    async fn execute(&self, client: &Client) -> anyhow::Result<AdoptionReport> {
        Ok(client.adopt_key_store(&AdoptKeyStoreRequest { from: self.from.clone() }).await?)
    }

    fn format_output(&self, AdoptionReport { key_store, store }: &AdoptionReport) -> String {
        format!("the key store is {key_store}, and only the cluster in {store} can change it")
    }
}
