//! Object store access: conditional operations and request scheduling.

mod backend;
mod environment;

pub use backend::{Backend, ETag, ListPage, ListedObject, MAX_KEYS_PER_REQUEST, Object, PutCondition, StoreError};
pub use environment::Environment;
