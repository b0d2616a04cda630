use serde_json::Value;

/// The operations and the reads of all fundings in a report on small firms, whose runs took so many `batches` in all.
///
/// Each batch takes three operations for its verdict. Timing decides whether a firm's runs are funded together or apart.
/// A proof in a batch takes four, and a later one six, with its own verdict. A witness that came with a batch and was not
/// used takes one. A proof in a batch reads its check unless the batch is dropped. A later one first reads the treasury
/// and the count of lost payments, and may end after either if the next run voids it.
pub fn counts(report: &Value, firms: u64, runs: u64, batches: u64) -> (u64, u64) {
    let [operations, reads] = ["operations", "reads"].map(|key| report["funding"][key].as_u64().unwrap());
    let all = firms * runs;
    let is_possible = |in_batch: u64, later: u64| {
        let unused = operations.checked_sub(3 * batches + 4 * in_batch + 6 * later);
        in_batch + later >= firms
            && unused.is_some_and(|unused| in_batch + unused <= all)
            && (in_batch + 3 * later..=in_batch + 3 * later + 2 * all).contains(&reads)
    };
    assert!((0..=all).any(|one| (0..=all).any(|other| is_possible(one, other))), "{}", report["funding"]);
    (operations, reads)
}
