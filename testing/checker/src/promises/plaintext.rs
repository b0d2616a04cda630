//! Decrypted results equal a plaintext run of the finalized operations.

use alloy_primitives::{B256, Bytes, I256, keccak256};

use crate::history::Signed;
use crate::signature::{Domain, signer};
use crate::{Gap, History, Setup, Verdict, Violation};

pub fn check(history: &History, verdict: &mut Verdict) {
    let ledger = &history.ledger;
    let values = ledger.evaluate(&history.inputs, &history.batches);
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

    // Values for a request that nobody knows are a leak, whatever they are.
    for Signed { key_node, request, values, signatures, .. } in &history.signed {
        let Some(handles) = history.handles_of(request) else { continue };
        if handles.len() != values.len() {
            let (asked, signed) = (handles.len(), values.len());
            verdict.found(Violation::Wrong, || {
                format!("key node {key_node} signed {signed} values for request {request}, which has {asked}")
            });
        }
        let says = |((&handle, &value), signature): ((_, _), &Bytes)| {
            is_signed(&ledger.setup, *key_node, handle, value, signature)
        };
        if signatures.len() != values.len() || !handles.iter().zip(values).zip(signatures).all(says) {
            verdict.found(Violation::Wrong, || {
                format!(
                    "key node {key_node} signed something other than the values claimed for request {request}"
                )
            });
        }
        for (handle, signed) in handles.iter().zip(values) {
            match reference(handle) {
                Some(None) => unknown += 1,
                Some(Some(value)) if value == *signed => {}
                Some(Some(value)) => verdict.found(Violation::Wrong, || {
                    format!("key node {key_node} signed that {handle} is {signed}, but it is {value}")
                }),
                None => verdict.found(Violation::Wrong, || {
                    format!("key node {key_node} signed that {handle} is {signed}, but it was never made")
                }),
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
    verdict.skipped(unknown, Gap::UnknownValue);
}

fn is_signed(setup: &Setup, key_node: u8, handle: B256, value: i128, signature: &[u8]) -> bool {
    let message = [
        keccak256("Plaintext(bytes32 handle,int256 value)"),
        handle,
        I256::unchecked_from(value).into_raw().into(),
    ];
    let hash = Domain::new(setup.chain_id, setup.decryption).hash(&message);
    let signer = signature.try_into().ok().and_then(|signature| signer(hash, signature));
    signer.is_some() && signer.as_ref() == setup.key_nodes.get(usize::from(key_node))
}
