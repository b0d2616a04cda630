//! Cuts an attack's schedule into blocks. One transaction for each operation would attack the ledger instead.

use std::ops::Range;

use veilpay_scenario::Stream;

/// For each block's worth of the stream: when it begins, and which of the stream's events it holds.
pub fn by_block(stream: Stream, block_ms: u64) -> impl Iterator<Item = (f64, Range<usize>)> + Send {
    let block_s = block_ms as f64 / 1e3;
    let before =
        move |block: usize| Stream { for_s: stream.for_s.min(block as f64 * block_s), ..stream }.count();
    let blocks = Stream { per_s: 1.0 / block_s, ..stream }.count();
    (0..blocks).map(move |block| {
        let end = if block + 1 == blocks { stream.count() } else { before(block + 1) };
        (stream.at_s + block as f64 * block_s, before(block)..end)
    })
}

/// Cuts `events` at every multiple of `size`.
pub fn cut(events: Range<usize>, size: usize) -> impl Iterator<Item = Range<usize>> + Send {
    let parts = (events.start / size..events.end.div_ceil(size))
        .map(move |part| events.start.max(part * size)..events.end.min((part + 1) * size));
    parts.filter(|part| !part.is_empty())
}

/// How many of `events` fall to `account`, when `accounts` take turns.
pub fn share(events: &Range<usize>, account: usize, accounts: usize) -> usize {
    let before = |end: usize| (end + accounts - 1 - account) / accounts;
    before(events.end) - before(events.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_event_falls_into_one_block_and_to_one_account() {
        for (for_s, per_s, block_ms) in
            [(75.0, 20_000.0, 1000), (2.5, 0.7, 200), (0.1, 30.0, 300), (3.0, 0.0, 7)]
        {
            let stream = Stream { at_s: 1.0, for_s, per_s };
            let blocks: Vec<_> = by_block(stream, block_ms).map(|(_, events)| events).collect();
            assert!(
                blocks.iter().cloned().flat_map(|events| cut(events, 50)).flatten().eq(0..stream.count())
            );
            let shares = blocks.iter().flat_map(|events| (0..3).map(|account| share(events, account, 3)));
            assert_eq!(shares.sum::<usize>(), stream.count());
        }
    }
}
