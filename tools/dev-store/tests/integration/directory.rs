//! Objects that are kept on disk with `--dir`.

use wakedisk_dev_store::{DevStore, DevStoreArgs};
use wakedisk_store::Backend;

use crate::{create_backend, create_object, read_object};

#[test]
fn objects_survive_a_restart_and_a_directory_has_one_store() {
    let directory = tempfile::tempdir().unwrap();
    let args = DevStoreArgs { directory: Some(directory.path().to_owned()), ..DevStoreArgs::for_tests() };
    // Dropping a runtime ends all of its store's tasks.
    let create_runtime = || tokio::runtime::Runtime::new().unwrap();
    let expected_etag = create_runtime().block_on(async {
        let store = DevStore::start(&args).await.unwrap();
        let error = DevStore::start(&args).await.err().unwrap();
        assert!(format!("{error:#}").contains("another dev-store"), "{error:#}");
        let backend = create_backend(&store, "first");
        let etag = create_object(&backend, "a", "body").await.unwrap();
        create_object(&backend, "a", "rejected").await.unwrap_err();
        create_object(&backend, "a/b", "deleted").await.unwrap();
        backend.delete(&["a/b".to_owned()]).await.unwrap();
        etag
    });
    create_runtime().block_on(async {
        let store = DevStore::start(&args).await.unwrap();
        let object = create_backend(&store, "first").get("a", None).await.unwrap();
        assert_eq!((&object.bytes[..], object.etag), (&b"body"[..], expected_etag));
        let counters = store.create_control_client().get_counters().await.unwrap();
        assert_eq!((counters.object_count, counters.stored_bytes), (1, 4));
    });
}

#[tokio::test]
async fn base_directory_provides_initial_objects_and_never_changes() {
    let directory = tempfile::tempdir().unwrap();
    let path = Some(directory.path().to_owned());
    let original =
        DevStore::start(&DevStoreArgs { directory: path.clone(), ..DevStoreArgs::for_tests() }).await.unwrap();
    for key in ["deleted", "replaced"] {
        create_object(&create_backend(&original, "first"), key, "old").await.unwrap();
    }
    let args = DevStoreArgs { base_directory: path, ..DevStoreArgs::for_tests() };
    for _ in 0..2 {
        let store = DevStore::start(&args).await.unwrap();
        let backend = create_backend(&store, "first");
        assert_eq!(read_object(&backend, "deleted").await.unwrap(), "old");
        assert_eq!(backend.get("replaced", Some(1..9)).await.unwrap().bytes, "ld");
        backend.delete(&["deleted".to_owned()]).await.unwrap();
        backend.put("replaced", vec!["new".into()], wakedisk_store::PutCondition::None).await.unwrap();
        assert_eq!(read_object(&backend, "deleted").await, None);
        assert_eq!(read_object(&backend, "replaced").await.unwrap(), "new");
    }
}
