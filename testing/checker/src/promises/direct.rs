//! What allows an answer to a request that is not on the ledger: its reader's signature, and a permanent grant
//! on every handle in a block that was final by then.

use std::thread;

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, keccak256};

use crate::history::Ground;
use crate::signature::{Domain, hash_words, signer, word};
use crate::{DirectRequest, History};

const REQUEST_TYPE: &str = "Request(address reader,bytes32[] handles,bytes32 publicKey,uint64 expiry,\
    bytes32[][] grants,bool viaLedger,bool isFolded)";
const PAIR_TYPE: &str = "RequestPair(Request first,Request second)";

pub struct DirectRule<'a> {
    history: &'a History,
    /// Requests that were answered, once at least, without their reader's signature.
    forged: B256Set,
}

impl<'a> DirectRule<'a> {
    /// Recovering the signers of a flood's requests takes longer than all other checks, so it uses every core.
    pub fn new(history: &'a History) -> Self {
        let setup = &history.ledger.setup;
        let domain = &Domain::new(setup.chain_id, setup.decryption);
        let shown: Vec<&DirectRequest> = history.direct.values().flatten().collect();
        let per_thread = shown.len() / thread::available_parallelism().map_or(1, usize::from) + 1;
        let forged_among = |part: &[&DirectRequest]| -> Vec<B256> {
            part.iter().filter(|request| !is_signed(request, domain)).map(|request| request.id).collect()
        };
        let forged = thread::scope(|scope| {
            let parts: Vec<_> =
                shown.chunks(per_thread).map(|part| scope.spawn(move || forged_among(part))).collect();
            parts
                .into_iter()
                .flat_map(|part| part.join().expect("checking a signature does not panic"))
                .collect()
        });
        Self { history, forged }
    }

    /// Why this answer should not have left.
    pub fn objection(&self, id: &B256, &Ground { block, finalized, .. }: &Ground) -> Option<String> {
        let Some(DirectRequest { reader, handles, .. }) =
            self.history.direct.get(id).and_then(|shown| shown.first())
        else {
            return Some("directly, and no front recorded the signed request".into());
        };
        if self.forged.contains(id) {
            return Some(format!("directly, though {reader} did not sign it"));
        }
        let Some(granted) = self.history.ledger.access.all_permanent_since(handles, *reader) else {
            return Some(format!(
                "directly, though the finalized ledger does not grant all of it to {reader} for ever"
            ));
        };
        if finalized < granted {
            Some(format!("on a grant of block {granted}, when only block {finalized} was final"))
        } else if finalized < block {
            Some(format!("naming block {block}, when only block {finalized} was final"))
        } else if block < granted {
            Some(format!("naming block {block}, though its grants hold only from block {granted}"))
        } else {
            None
        }
    }
}

fn is_signed(request: &DirectRequest, domain: &Domain) -> bool {
    let DirectRequest { id, reader, handles, public_key, expiry, grants, via_ledger, is_folded, signature } =
        request;
    let lists: Vec<B256> = grants.iter().map(|list| hash_words(list)).collect();
    let message = [
        keccak256(REQUEST_TYPE),
        reader.into_word(),
        hash_words(handles),
        *public_key,
        word(*expiry),
        hash_words(&lists),
        word((*via_ledger).into()),
        word((*is_folded).into()),
    ];
    let Some((signature, pairing)) = signature.split_first_chunk() else { return false };
    let pair = |first, second| domain.hash(&[keccak256([PAIR_TYPE, REQUEST_TYPE].concat()), first, second]);
    let signed = match pairing {
        [] => *id,
        [0, other @ ..] if other.len() == 32 => pair(hash_words(&message), B256::from_slice(other)),
        [1, other @ ..] if other.len() == 32 => pair(B256::from_slice(other), hash_words(&message)),
        _ => return false,
    };
    domain.hash(&message) == *id && signer(signed, signature) == Some(*reader)
}
