//! Tenants and their keys. `docs/internals/encryption.md` describes the rules.

mod admin;
mod adoption;
mod binding;
mod catalog;
mod disk_keys;
mod entry;
mod info;
mod key_store;
mod main_objects;
mod markers;
mod provider;
mod rewrap;

pub use self::admin::TenantAdmin;
pub use self::adoption::AdoptionReport;
pub(crate) use self::binding::BoundStores;
pub use self::catalog::TenantPage;
pub use self::disk_keys::DiskKeys;
pub(crate) use self::disk_keys::{DecodedFrame, ExportedKeys};
pub use self::info::TenantInfo;
pub use self::key_store::KeyStoreAccess;
pub use self::provider::KeyProvider;
pub use self::rewrap::RewrapReport;
