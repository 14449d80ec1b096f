//! Encrypted sections, the objects of the key store, and the master key file.
//!
//! The first byte selects the kind. Except for the file, the second removes bytes from a genuine section, and the rest
//! is XORed onto it. Its length and checksum are then corrected, as whoever can write the bucket could.

use std::sync::Arc;

use crc_fast::CrcAlgorithm;
use wakedisk_format::*;
use wakedisk_host::parse_master_keys;

use crate::AcceptedKinds;
use crate::objects::{LOCATION_CONTEXT, RECORD_CONTEXT};

const HEADER_SIZE: usize = 10;
const CHECKSUM_SIZE: usize = 8;

fn create_key() -> Arc<SecretKey> {
    SecretKey::new(&[1; KEY_SIZE])
}

fn create_cipher() -> SectionCipher {
    SectionCipher::new(create_key(), 2)
}

fn mutate_section(context: &[u8], genuine: &[u8], input: &[u8]) -> Vec<u8> {
    let (removed_count, mask) = input.split_first().unwrap_or((&0, &[]));
    let mut section = genuine[..genuine.len() - CHECKSUM_SIZE].to_vec();
    section.resize(section.len().saturating_sub((*removed_count).into()).max(HEADER_SIZE).max(mask.len()), 0);
    section.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    let length = u32::try_from(section.len() - HEADER_SIZE).unwrap();
    section[6..HEADER_SIZE].copy_from_slice(&length.to_le_bytes());
    section.extend(crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &[context, &section].concat()).to_le_bytes());
    section
}

fn check_frame(input: &[u8]) -> bool {
    let pack = PackId { disk_id: 0.into(), position: PackPosition { epoch: 0, sequence: 0 } };
    let create_builder = || PackBuilder::new(pack, Codec::Lz4, 0).with_cipher(Some(create_cipher()));
    let (mut builder, key, data) = (create_builder(), create_key(), [7; BLOCK_SIZE]);
    let location = builder.append_frame(&data);
    let section = mutate_section(&LOCATION_CONTEXT, builder.get_entry(location), input);
    let (is_genuine, decoded) = (section == builder.get_entry(location), decode_frame(location, &section, Some(&key)));
    assert_eq!(decoded.ok(), is_genuine.then(|| data.to_vec().into()));
    assert_eq!(create_builder().copy_frame(location, &section, Some(&key)).is_ok(), is_genuine);
    assert!(get_section_key_id(&section).is_none() || decode_pack_entry(location, &section).is_err());
    is_genuine
}

/// The record is compressed against its parent, so it names a dictionary.
fn check_record(input: &[u8]) -> bool {
    let [parent_id, id] = [0, 1].map(|generation| RecordId { disk_id: 0.into(), epoch: 0, generation });
    let block = Vec::from_iter(
        (0..BLOCK_SIZE).map(|index| crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &index.to_le_bytes()).to_le_bytes()[0]),
    );
    let (record, mut window) =
        (Record { blocks: vec![(1, block.into())], ..Record::default() }, RecordWindow::default());
    let (mut decoder, key) = (RecordDecoder::default(), create_key());
    window.add_record(parent_id, &record);
    let dictionary = window.add_record(id, &record);

    let genuine = record.encode_with_dictionary(id, Codec::Zstd, &dictionary, Some(&create_cipher()));
    assert_eq!(Record::get_dependency_count(&genuine), 1);
    decoder.decode_record(parent_id, &record.encode(parent_id, Codec::None)).unwrap();
    let section = mutate_section(&RECORD_CONTEXT, &genuine, input);
    assert_eq!(decoder.decode_record_with_key(id, &section, Some(&key)).ok(), (section == genuine).then_some(record));
    section == genuine
}

fn check_tenant_record(input: &[u8]) -> bool {
    let (name, data_key) = ("acme".parse().unwrap(), SecretKey::new(&[3; KEY_SIZE]));
    let mut genuine = TenantRecord {
        nonce: 4,
        id: data_key.id(),
        state: TenantState::Disabled,
        is_shared: false,
        created_at: 5,
        disabled_at: Some(6),
        source_id: Some(KeyId(7)),
        active_key_index: 0,
        wrapped_keys: Vec::new(),
        revision: None,
        rewrap_id: None,
    };
    genuine.wrap_keys(&name, &[data_key], &create_cipher());
    let key = format_tenant_key(&name);
    let section = mutate_section(key.as_bytes(), &encode_object(&key, &genuine), input);
    let Ok(record) = decode_object::<TenantRecord>(&key, &section) else { return false };
    assert_eq!(decode_object(&key, &encode_object(&key, &record)).as_ref(), Ok(&record));
    let Ok(keys) = record.unwrap_keys(&name, &create_key()) else { return false };
    assert_eq!((record.is_shared, keys[record.active_key_index as usize].id()), (false, genuine.id));
    true
}

fn check_object<T: StoredObject + PartialEq + std::fmt::Debug>(key: &str, genuine: &T, input: &[u8]) -> bool {
    let section = mutate_section(key.as_bytes(), &encode_object(key, genuine), input);
    let Ok(object) = decode_object::<T>(key, &section) else { return false };
    assert_eq!(decode_object(key, &encode_object(key, &object)), Ok(object));
    true
}

fn check_master_key_record(input: &[u8]) -> bool {
    let record =
        MasterKeyRecord { nonce: 1, store_id: 4, key_id: KeyId(2), previous_key_ids: vec![KeyId(3)], rewrap_id: None };
    let addresses = StoreAddresses { key_store_url: "s3://keys".to_owned(), ..StoreAddresses::default() };
    let (url, destination) = (addresses.key_store_url.clone(), Some(addresses.clone()));
    check_object(
        KEY_STORE_BINDING_KEY,
        &KeyStoreBinding { store_id: 4, url, destination, ..Default::default() },
        input,
    );
    let owner = KeyStoreOwner { nonce: 1, cluster_id: 5.into(), addresses };
    check_object(KEY_STORE_OWNER_KEY, &owner, input);
    let marker = TenantMarker { nonce: 1, id: Some(KeyId(2)), key_id: Some(KeyId(3)), ..Default::default() };
    check_object("tenants/acme", &marker, input);
    check_object(MASTER_KEY_RECORD_KEY, &record, input)
}

fn check_master_key_file(input: &[u8]) -> bool {
    let digit_count = input.iter().filter(|byte| byte.is_ascii_hexdigit()).count();
    parse_master_keys(input).inspect(|keys| assert_eq!(keys.len() * 2 * KEY_SIZE, digit_count)).is_ok()
}

pub fn check_input(input: &[u8]) -> AcceptedKinds {
    let Some((selector, input)) = input.split_first() else { return AcceptedKinds::new() };
    let (kind, is_accepted) = match selector % 5 {
        0 => ("frame", check_frame(input)),
        1 => ("record", check_record(input)),
        2 => ("tenant record", check_tenant_record(input)),
        3 => ("master key record", check_master_key_record(input)),
        _ => ("master key file", check_master_key_file(input)),
    };
    AcceptedKinds::from_iter(is_accepted.then(|| kind.to_owned()))
}
