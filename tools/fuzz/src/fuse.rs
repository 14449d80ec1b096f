//! The requests to a FUSE file.

use std::sync::Arc;

use crate::AcceptedKinds;
use crate::strict_device::StrictDevice;

/// `input` is one request, as the server reads it from `/dev/fuse`.
#[tokio::main(flavor = "current_thread")]
pub async fn check_request(input: &[u8]) -> AcceptedKinds {
    let device = Arc::new(StrictDevice::new(1));
    wakedisk_fuse::execute_request(device.clone(), input).await;
    device.get_accepted_kinds()
}
