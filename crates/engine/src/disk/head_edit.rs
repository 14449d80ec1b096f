//! The type of a change to a head.

use wakedisk_format::Head;

use crate::error::Result;

/// Changes a head, or refuses to. A swap can land and still report a conflict, so an edit must leave a head that
/// already has it unchanged.
pub(crate) trait HeadEdit: Fn(&mut Head) -> Result<()> + Send + Sync + 'static {}

impl<T: Fn(&mut Head) -> Result<()> + Send + Sync + 'static> HeadEdit for T {}
