//! What was final stays final.

use crate::{Gap, History, Verdict, Violation};

pub fn check(history: &History, verdict: &mut Verdict) {
    let hashes = &history.ledger.hashes;
    let first = hashes.keys().next().copied().unwrap_or(0);
    let mut highest = 0;
    for &(_, number, seen) in &history.finalized {
        if number < highest {
            verdict
                .found(Violation::Lost, || format!("the finalized height fell from {highest} to {number}"));
        }
        highest = number;
        match hashes.get(&number) {
            Some(&hash) if hash != seen => {
                verdict.found(Violation::Lost, || {
                    format!("block {number} was final as {seen}, and is now {hash}")
                });
            }
            None if number >= first => {
                verdict.found(Violation::Lost, || format!("block {number} was final, and is gone"));
            }
            _ => {}
        }
    }
    if history.finalized.is_empty() {
        verdict.skipped(hashes.len(), Gap::UnwatchedFinality);
    }
}
