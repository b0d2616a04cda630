//! Addresses that differ by a slip of the hand.

use std::collections::HashMap;

use alloy_primitives::Address;

/// As in `Typos.sol`.
const MAX_WRONG_DIGITS: usize = 2;
/// Of three parts of this size, two wrong digits leave one as it was.
const PART_BYTES: usize = 7;

/// Whether `typed` is `key`, or `key` mistyped.
pub fn means(typed: Address, key: Address) -> bool {
    let digits = (typed ^ key).into_iter().flat_map(|byte| [byte >> 4, byte & 0xf]);
    digits.filter(|&it| it != 0).count() <= MAX_WRONG_DIGITS
}

/// Each address that is another of these mistyped, with that one. Real keys share no part, so three that do are made up.
pub(crate) fn near_misses<'a>(addresses: impl Iterator<Item = &'a Address>) -> HashMap<Address, Address> {
    let mut parts = Vec::from_iter(
        addresses.flat_map(|it| it.chunks(PART_BYTES).enumerate().map(move |part| (part, it))),
    );
    parts.sort_unstable();
    parts.dedup();
    let pairs = parts.chunk_by(|one, next| one.0 == next.0).filter_map(|alike| match *alike {
        [(_, &one), (_, &other)] if means(one, other) => Some([(one, other), (other, one)]),
        _ => None,
    });
    pairs.flatten().collect()
}
