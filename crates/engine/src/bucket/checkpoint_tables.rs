//! Writes, reads and deletes the checkpoint tables of a log, which lie beside its slots in the main bucket.

use bytes::Bytes;
use wakedisk_format::{CheckpointTable, LogDescriptor, LogId, LogState, decode_object, encode_object, keys};
use wakedisk_store::{Class, Environment, Requester};

use super::Precondition;
use super::descriptors::DescriptorStore;
use super::slots::SlotStore;
use crate::error::{EngineError, Result};
use crate::util::reread::read_until_confirmed;

impl SlotStore {
    pub async fn write_table(
        &self,
        environment: &(dyn Environment + 'static),
        log_id: LogId,
        number: u64,
        table: CheckpointTable,
    ) {
        let key = keys::format_checkpoint_table_key(log_id, number);
        let (body, key) = environment.run_blocking(move || (encode_object(&key, &table), key)).await;
        // Until it is published, the log cannot be truncated, so it does not queue behind other checkpoints.
        self.get_store().put_immutable(Requester::LOG_METADATA, &key, body).await;
    }

    /// Returns the table that `descriptor` names, or an empty one. Sends `copy_count` identical requests.
    pub async fn read_table(
        &self,
        class: Class,
        log_id: LogId,
        descriptor: &LogDescriptor,
        copy_count: usize,
    ) -> Result<CheckpointTable> {
        let Some(number) = descriptor.checkpoint_table else { return Ok(CheckpointTable::default()) };
        let key = keys::format_checkpoint_table_key(log_id, number);
        let read = || async {
            self.get_store().get_hedged(class.into(), &key, None, copy_count).await.map(|object| object.bytes)
        };
        let is_intact = |bytes: &Option<Bytes>| {
            bytes.as_ref().is_none_or(|bytes| decode_object::<CheckpointTable>(&key, bytes).is_ok())
        };
        let bytes =
            read_until_confirmed(read, is_intact).await.ok_or_else(|| EngineError::from_missing_object(&key))?;
        decode_object(&key, &bytes).map_err(|error| EngineError::from_format_error(&key, error))
    }

    /// Returns the highest number of a table of `log_id`.
    pub async fn find_newest_table(&self, class: Class, log_id: LogId) -> Option<u64> {
        let prefix = keys::format_checkpoint_tables_prefix(log_id);
        let tables = self.get_store().list_all(class.into(), &prefix, None).await;
        tables.iter().filter_map(|table| u64::from_str_radix(table.key.strip_prefix(&prefix)?, 16).ok()).max()
    }

    /// Like [`Self::read_table`], for a log whose host or recoverer may delete the table meanwhile.
    pub async fn read_current_table(
        &self,
        descriptors: &DescriptorStore,
        class: Class,
        log_id: LogId,
    ) -> Result<CheckpointTable> {
        let mut failure = None;
        loop {
            let descriptor = descriptors.read_descriptor(class, log_id).await?.descriptor;
            if matches!(&descriptor.state, LogState::Recovered(outcome) if outcome.damaged_disks.is_empty()) {
                return Ok(CheckpointTable::default());
            } else if let Some((_, error)) = failure.take_if(|(number, _)| *number == descriptor.checkpoint_table) {
                return Err(error);
            }
            match self.read_table(class, log_id, &descriptor, 1).await {
                Ok(table) => return Ok(table),
                Err(error) => failure = Some((descriptor.checkpoint_table, error)),
            }
        }
    }

    pub async fn delete_table(&self, log_id: LogId, number: u64, precondition: Precondition) {
        let table_keys = [keys::format_checkpoint_table_key(log_id, number)];
        self.deleter.delete_keys(Class::Gc.into(), &table_keys, &[precondition]).await;
    }

    pub async fn delete_all_tables(&self, class: Class, log_id: LogId, preconditions: &[Precondition]) {
        let tables =
            self.get_store().list_all(class.into(), &keys::format_checkpoint_tables_prefix(log_id), None).await;
        let table_keys = Vec::from_iter(tables.into_iter().map(|table| table.key));
        self.deleter.delete_keys(class.into(), &table_keys, preconditions).await;
    }
}
