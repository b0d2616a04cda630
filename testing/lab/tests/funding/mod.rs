use serde_json::Value;

/// The operations and the reads of all fundings in a report on small firms.
///
/// Timing decides whether a firm's runs are funded together or apart. Each proof reads two values, and takes twelve
/// operations and a constant that the firm's proofs share. One that the next run voids ends after its first read.
pub fn counts(report: &Value, firms: u64, runs: u64) -> (u64, u64) {
    let [operations, reads] = ["operations", "reads"].map(|key| report["funding"][key].as_u64().unwrap());
    let is_possible =
        |proofs| operations == 12 * proofs + firms && (2 * proofs..=proofs + firms * runs).contains(&reads);
    assert!((firms..=firms * runs).any(is_possible), "{}", report["funding"]);
    (operations, reads)
}
