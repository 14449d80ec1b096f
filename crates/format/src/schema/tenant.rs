//! The messages of a key store.

use super::{Wire, convert_field, require_field};
use crate::{
    FormatError, KeyId, KeyStoreBinding, KeyStoreOwner, MasterKeyRecord, StoreAddresses, TenantMarker, TenantRecord,
    TenantState,
};

define_message!(MasterKeyRecord => MasterKeyMessage {
    #[prost(fixed64, tag = "1")] nonce: u64,
    #[prost(fixed64, tag = "2")] key_id: u64,
    #[prost(fixed64, repeated, tag = "3")] previous_key_ids: Vec<u64>,
    #[prost(fixed64, tag = "190")] store_id: u64,
    #[prost(fixed64, optional, tag = "4")] rewrap_id: Option<u64>,
});

define_message!(StoreAddresses => StoreAddressesMessage {
    #[prost(string, tag = "1")] store_url: String,
    #[prost(string, tag = "2")] store_endpoint: String,
    #[prost(string, tag = "3")] key_store_url: String,
    #[prost(string, tag = "4")] key_store_endpoint: String,
});

define_message!(KeyStoreOwner => KeyStoreOwnerMessage {
    #[prost(fixed64, tag = "1")] nonce: u64,
    #[prost(bytes = "vec", tag = "2")] cluster_id: Vec<u8>,
    #[prost(message, optional, tag = "3")] addresses: Option<StoreAddressesMessage>,
});

define_message!(TenantMarker => TenantMarkerMessage {
    #[prost(fixed64, tag = "1")] nonce: u64,
    #[prost(bool, tag = "2")] is_pending: bool,
    #[prost(fixed64, optional, tag = "3")] id: Option<u64>,
    #[prost(uint32, tag = "4")] key_index: u32,
    #[prost(fixed64, optional, tag = "5")] key_id: Option<u64>,
    #[prost(uint64, tag = "6")] revision: u64,
    #[prost(uint64, optional, tag = "7")] disabled_at: Option<u64>,
    #[prost(bool, tag = "8")] is_destroyed: bool,
    #[prost(uint64, optional, tag = "9")] ended_disabled_at: Option<u64>,
    #[prost(bool, tag = "10")] is_migrated: bool,
});

define_message!(KeyStoreBinding => KeyStoreBindingMessage {
    #[prost(fixed64, tag = "1")] store_id: u64,
    #[prost(string, tag = "2")] url: String,
    #[prost(fixed64, tag = "3")] nonce: u64,
    #[prost(message, optional, tag = "4")] addresses: Option<StoreAddressesMessage>,
    #[prost(message, optional, tag = "5")] destination: Option<StoreAddressesMessage>,
    #[prost(bool, tag = "6")] is_destination_complete: bool,
    #[prost(fixed64, optional, tag = "7")] rewrap_id: Option<u64>,
});

define_message!(TenantRecord => TenantMessage {
    #[prost(fixed64, tag = "1")] nonce: u64,
    #[prost(fixed64, tag = "2")] id: u64,
    #[prost(uint32, tag = "3")] state: u32,
    #[prost(bool, tag = "4")] is_shared: bool,
    #[prost(uint64, tag = "5")] created_at: u64,
    #[prost(uint64, optional, tag = "6")] disabled_at: Option<u64>,
    #[prost(fixed64, optional, tag = "7")] source_id: Option<u64>,
    #[prost(uint32, tag = "8")] active_key_index: u32,
    #[prost(bytes = "vec", tag = "9")] wrapped_keys: Vec<u8>,
    #[prost(uint64, optional, tag = "10")] revision: Option<u64>,
    #[prost(fixed64, optional, tag = "11")] rewrap_id: Option<u64>,
});

impl Wire<u8> for u8 {
    fn to_wire(&self) -> u8 {
        *self
    }

    fn from_wire(wire: u8) -> Result<Self, FormatError> {
        Ok(wire)
    }
}

impl Wire<u64> for KeyId {
    fn to_wire(&self) -> u64 {
        self.0
    }

    fn from_wire(wire: u64) -> Result<Self, FormatError> {
        Ok(Self(wire))
    }
}

impl Wire<u32> for TenantState {
    fn to_wire(&self) -> u32 {
        match self {
            Self::Enabled => 1,
            Self::Disabled => 2,
            Self::Destroyed => 3,
        }
    }

    fn from_wire(wire: u32) -> Result<Self, FormatError> {
        let state = [Self::Enabled, Self::Disabled, Self::Destroyed].into_iter().find(|state| state.to_wire() == wire);
        state.ok_or_else(|| FormatError::from_cause(format!("unknown value {wire}")))
    }
}
