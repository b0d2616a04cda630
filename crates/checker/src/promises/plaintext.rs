//! Decrypted results equal a plaintext run of the finalized operations.

use crate::{History, Verdict, Violation};

pub fn check(history: &History, verdict: &mut Verdict) {
    let ledger = &history.ledger;
    let values = ledger.evaluate(&history.inputs);
    let reference = |handle| ledger.positions.get(handle).map(|&position| values[position as usize]);
    let mut unknown = 0;

    for (_, id, opened) in &history.answers {
        let handles = history.asked.get(id).map_or(&[][..], |ask| &ask.handles);
        if handles.len() != opened.len() {
            let (asked, got) = (handles.len(), opened.len());
            verdict
                .found(Violation::Wrong, || format!("request {id} asked for {asked} values and got {got}"));
        }
        for (handle, got) in handles.iter().zip(opened.iter().map(|opened| opened.value)) {
            match reference(handle) {
                Some(None) => unknown += 1,
                Some(Some(value)) if value == got => verdict.checked.plaintexts += 1,
                Some(Some(value)) => verdict.found(Violation::Wrong, || {
                    format!("{handle} opened as {got}, but the reference run gives {value}")
                }),
                None => verdict.found(Violation::Wrong, || {
                    format!("{handle} opened as {got}, but the finalized ledger never made it")
                }),
            }
        }
    }

    for (key_node, id, values) in &history.signed {
        for (handle, signed) in history.handles_of(id).unwrap_or_default().iter().zip(values) {
            if let Some(Some(value)) = reference(handle)
                && value != *signed
            {
                let text =
                    || format!("key node {key_node} signed that {handle} is {signed}, but it is {value}");
                verdict.found(Violation::Wrong, text);
            }
        }
    }

    // A handle of an abandoned fork is expected to be missing, and was caught above if anyone opened it.
    for (handle, expected, what) in &history.expected {
        match reference(handle) {
            Some(Some(value)) if value != *expected => verdict.found(Violation::Wrong, || {
                format!("{what} should be {expected}, but the ledger's operations make {handle} {value}")
            }),
            Some(None) => unknown += 1,
            _ => {}
        }
    }
    verdict.skipped(unknown, "values depend on inputs whose plaintext nobody recorded");
}
