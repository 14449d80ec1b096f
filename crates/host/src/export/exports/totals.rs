//! The one report of an attachment's requests, from which they are billed.

use wakedisk_api::IoTotals;
use wakedisk_engine::AttachmentId;

use super::Exports;
use crate::export::Export;

impl Exports {
    /// Logs the `totals` of an attachment of `disk` that no process serves again, unless this process has logged them.
    pub fn report_totals(&self, disk: &str, attachment: AttachmentId, totals: IoTotals) {
        let log_totals = || {
            let IoTotals { read_count, read_bytes, write_count, written_bytes, flush_count, is_partial } = totals;
            tracing::info!(
                %disk, %attachment, read_count, read_bytes, write_count, written_bytes, flush_count, is_partial,
                "attachment has ended"
            );
            Ok::<_, std::convert::Infallible>(totals)
        };
        _ = self.final_totals.get_or_insert_with(&(disk.to_owned(), attachment), log_totals);
    }

    pub fn report_export_totals(&self, export: &Export) {
        self.report_totals(export.disk().name().as_str(), export.disk().attachment_id(), export.device.get_totals());
    }

    /// Returns the totals of `attachment`, if it is one of `disk` and this process has recently reported them.
    pub fn find_final_totals(&self, disk: &str, attachment: Option<AttachmentId>) -> Option<IoTotals> {
        self.final_totals.get(&(disk.to_owned(), attachment?))
    }
}
