//! Tells a damaged object from a response that was corrupted in transit. The store has no checksum for a range.

/// Ends the reads of an object whose every response is corrupted differently.
const MAX_READ_COUNT: usize = 50;

/// Repeats `read` until its result satisfies `is_intact`, or two results in a row are equal. Returns the last one.
pub(crate) async fn read_until_confirmed<T: PartialEq, F: Future<Output = T>>(
    read: impl Fn() -> F,
    is_intact: impl Fn(&T) -> bool,
) -> T {
    let mut result = read().await;
    for _ in 1..MAX_READ_COUNT {
        if is_intact(&result) {
            break;
        }
        let previous_result = std::mem::replace(&mut result, read().await);
        if previous_result == result {
            break;
        }
    }
    result
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn stops_at_an_intact_or_a_repeated_result() {
        for (results, expected_count) in
            [(&[0][..], 1), (&[1, 2, 0], 3), (&[1, 2, 2], 3), (&[1, 2].repeat(MAX_READ_COUNT), MAX_READ_COUNT)]
        {
            let count = Cell::new(0);
            let read = || std::future::ready(results[count.replace(count.get() + 1)]);
            assert_eq!(read_until_confirmed(read, |result| *result == 0).await, results[expected_count - 1]);
            assert_eq!(count.get(), expected_count);
        }
    }
}
