//! The parsers of the keys that a listing returns.

use wakedisk_format::keys::*;
use wakedisk_format::{BackupKey, GcBatchKey, PurgeNotice};

use crate::AcceptedKinds;

/// A parser may accept only the exact key that wakedisk writes, or GC could delete another application's object.
pub fn check_key(input: &[u8]) -> AcceptedKinds {
    let key = &*String::from_utf8_lossy(input);
    let canonical_keys = [
        ("head", parse_head_key(key).as_ref().map(format_head_key)),
        ("pack", parse_pack_key(key).map(format_pack_key)),
        ("pin", parse_pin_key(key).map(format_pin_key)),
        (
            "backup",
            BackupKey::parse(key).map(|parsed| {
                if key.ends_with(".exists") { parsed.format_marker_key() } else { parsed.format_record_key() }
            }),
        ),
        ("live", IndexKind::Live.parse_entry_key(key).map(|parsed| IndexKind::Live.format_entry_key(&parsed))),
        ("holder", HolderEntry::parse_key(key).as_ref().map(HolderEntry::format_key)),
        ("holder batch", HolderBatchKey::parse(key).as_ref().map(HolderBatchKey::format)),
        ("label", LabelEntry::parse_key(key).as_ref().map(LabelEntry::format_key)),
        ("gc batch", GcBatchKey::parse(key).as_ref().map(GcBatchKey::format)),
        ("purge notice", PurgeNotice::parse_key(key).map(PurgeNotice::format_key)),
        ("log marker", parse_log_marker_key(key).map(format_log_marker_key)),
    ];
    let mut kinds = AcceptedKinds::new();
    for (kind, canonical_key) in canonical_keys {
        if let Some(canonical_key) = canonical_key {
            assert_eq!(key, canonical_key, "kind={kind}");
            kinds.insert(kind.into());
        }
    }
    if let Some(slot) = parse_slot_key(key) {
        assert!(key.ends_with(&format!("/{slot:016x}")) && key.split('/').count() == 4, "key={key:?}");
        kinds.insert("slot".into());
    }
    kinds
}
