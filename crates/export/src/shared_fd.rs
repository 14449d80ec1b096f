//! Serialization of values that own file descriptors, for another process on this machine.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

thread_local! {
    /// The descriptors of the value that this thread is encoding or decoding.
    static DESCRIPTORS: RefCell<Vec<SharedFd>> = const { RefCell::new(Vec::new()) };
}

/// A shared descriptor of any kind. Its serialized form is an index into the list that [`encode_value`] returns.
#[derive(Debug, Clone)]
pub struct SharedFd(pub Arc<File>);

impl SharedFd {
    pub fn new(descriptor: impl Into<OwnedFd>) -> Self {
        Self(Arc::new(descriptor.into().into()))
    }

    /// Makes `file`, which was received without `MSG_CMSG_CLOEXEC`, close when this process executes a program.
    pub fn set_close_on_exec(file: File) -> File {
        // The call fails only for a descriptor that is not open.
        let _ = rustix::io::fcntl_setfd(&file, rustix::io::FdFlags::CLOEXEC);
        file
    }

    pub fn duplicate<T: From<OwnedFd>>(&self) -> io::Result<T> {
        Ok(OwnedFd::from(self.0.try_clone()?).into())
    }
}

impl Serialize for SharedFd {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        DESCRIPTORS.with_borrow_mut(|descriptors| descriptors.push(self.clone()));
        (DESCRIPTORS.with_borrow(Vec::len) - 1).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SharedFd {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let index = usize::deserialize(deserializer)?;
        let descriptor = DESCRIPTORS.with_borrow(|descriptors| descriptors.get(index).cloned());
        descriptor.ok_or_else(|| D::Error::custom(format!("descriptor {index} was not received")))
    }
}

/// Encodes `value` as CBOR with field names, so that a later release can add fields.
pub fn encode_value(value: &impl Serialize) -> io::Result<(Vec<u8>, Vec<SharedFd>)> {
    let mut bytes = Vec::new();
    let (result, descriptors) = (ciborium::into_writer(value, &mut bytes), DESCRIPTORS.take());
    result.map(|()| (bytes, descriptors)).map_err(io::Error::other)
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8], descriptors: Vec<SharedFd>) -> io::Result<T> {
    DESCRIPTORS.set(descriptors);
    let result = ciborium::from_reader(bytes);
    DESCRIPTORS.take();
    result.map_err(io::Error::other)
}
