//! Splits slices by total size.

/// Splits `items` into consecutive batches. Each has one item, or a total `get_size` of at most `max_size`.
pub(crate) fn split_batches<T>(mut items: &[T], max_size: u64, get_size: impl Fn(&T) -> u64) -> Vec<&[T]> {
    let mut batches = Vec::new();
    while !items.is_empty() {
        let mut size = 0;
        let is_within_limit = |item: &&T| {
            size += get_size(item);
            size <= max_size
        };
        let item_count = items.iter().take_while(is_within_limit).count();
        batches.extend(items.split_off(..item_count.max(1)));
    }
    batches
}
