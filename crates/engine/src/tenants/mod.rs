//! Tenants and their keys. `docs/internals/encryption.md` describes the rules.

mod admin;
mod binding;
mod disk_keys;
mod key_store;
mod provider;

pub use self::admin::{RewrapReport, TenantAdmin, TenantInfo, TenantPage};
pub use self::disk_keys::DiskKeys;
pub(crate) use self::disk_keys::{DecodedFrame, ExportedKeys};
pub(crate) use self::key_store::KeyStore;
pub use self::key_store::KeyStoreAccess;
pub use self::provider::KeyProvider;
