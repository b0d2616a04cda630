//! Recognizes one of Veilpay's contracts by its code.

use alloy_primitives::{B256, hex};

/// The `artifact` is in hex, with each immutable as its `{name}`.
pub fn matches(artifact: &str, code: &[u8]) -> bool {
    let code = hex::encode(code);
    // Code and the names of immutables take turns.
    let mut pieces = artifact.trim().trim_start_matches("0x").split(['{', '}']).enumerate();
    let rest = pieces.try_fold(code.as_str(), |rest, (at, piece)| match at % 2 {
        0 => rest.strip_prefix(piece),
        _ => rest.get(2 * size_of::<B256>()..),
    });
    rest == Some("")
}
