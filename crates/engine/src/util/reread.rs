//! Tells a damaged object from a response that was corrupted in transit. The store has no checksum for a range.

/// Ends the reads of an object whose every response is corrupted differently.
const MAX_READ_COUNT: usize = 50;

/// A small entry has so few bits that two corrupted responses are often equal.
const CONFIRMING_READ_COUNT: usize = 4;

/// Repeats `read` until its result satisfies `is_intact`, or `CONFIRMING_READ_COUNT` results in a row are equal. Returns the last one.
pub(crate) async fn read_until_confirmed<T: PartialEq, F: Future<Output = T>>(
    read: impl Fn() -> F,
    is_intact: impl Fn(&T) -> bool,
) -> T {
    let (mut result, mut equal_count) = (read().await, 1);
    for _ in 1..MAX_READ_COUNT {
        if is_intact(&result) {
            break;
        }
        let previous_result = std::mem::replace(&mut result, read().await);
        equal_count = if previous_result == result { equal_count + 1 } else { 1 };
        if equal_count == CONFIRMING_READ_COUNT {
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
        for (results, expected_count) in [
            (&[0][..], 1),
            (&[1, 2, 0], 3),
            (&[1, 2, 2, 2, 0], 5),
            (&[1, 2, 2, 2, 2], 5),
            (&[1, 2].repeat(MAX_READ_COUNT), MAX_READ_COUNT),
        ] {
            let count = Cell::new(0);
            let read = || std::future::ready(results[count.replace(count.get() + 1)]);
            assert_eq!(read_until_confirmed(read, |result| *result == 0).await, results[expected_count - 1]);
            assert_eq!(count.get(), expected_count);
        }
    }
}
