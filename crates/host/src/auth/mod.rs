//! Who may call the API, and with which restrictions.

pub mod restrictions;
pub mod tls;
pub mod tokens;
