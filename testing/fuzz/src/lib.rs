//! Fuzz targets for the decoders that read what strangers send. A case's first byte picks its target.
//!
//! No decoder may panic. What carries a proof must be refused unless it is one of the vectors, byte for byte, and what
//! decodes must come out the same when it is encoded and decoded again.

mod cipher;
mod protocol;
mod sheet;

use serde_json::Value;

struct Target {
    /// Whether the bytes were accepted.
    run: fn(&[u8]) -> bool,
    /// Cases that are.
    seeds: fn() -> Vec<Vec<u8>>,
}

const TARGETS: [Target; 12] = [
    cipher::INPUT,
    cipher::DEALING,
    cipher::SHARE,
    cipher::POINTS,
    protocol::MESSAGE,
    protocol::PROGRAM,
    protocol::JSON,
    protocol::FRAMES,
    sheet::SHEET,
    sheet::WORKBOOK,
    cipher::BATCH,
    protocol::TABLE,
];

/// Plays one case, and says whether it was accepted.
pub fn run(case: &[u8]) -> bool {
    case.split_first().is_some_and(|(&which, bytes)| (TARGETS[usize::from(which) % TARGETS.len()].run)(bytes))
}

/// Cases that are accepted, for the fuzzer to start from.
pub fn seeds() -> Vec<Vec<u8>> {
    let cases =
        |(target, which): (&Target, u8)| (target.seeds)().into_iter().map(move |it| prefixed(which, &it));
    TARGETS.iter().zip(0..).flat_map(cases).collect()
}

fn prefixed(first: u8, rest: &[u8]) -> Vec<u8> {
    [&[first], rest].concat()
}

fn bytes(hex: &Value) -> Vec<u8> {
    hex.as_str().and_then(|text| alloy_primitives::hex::decode(text).ok()).expect("the vector is hex")
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).expect("the vectors are JSON")
}
