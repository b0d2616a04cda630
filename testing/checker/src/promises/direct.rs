//! What allows an answer to a request that is not on the ledger: its reader's permit, and a permanent grant
//! on every handle in a block that was final by then.

use std::thread;

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, keccak256};
use sha2::{Digest, Sha256};

use crate::history::Ground;
use crate::signature::{Domain, signer, word};
use crate::{DirectRequest, History};

const PERMIT_TYPE: &str = "ReadPermit(address account,bytes32 sessionKey,address app,uint64 expiresAt,uint64 blockNumber,bytes32 blockHash,bytes32 gateways)";
/// A share leaves some time after its permit was looked at.
const LEAVES_WITHIN_S: u64 = 60;

pub struct DirectRule<'a> {
    history: &'a History,
    /// Requests that were answered, once at least, without their reader's signature.
    forged: B256Set,
}

impl<'a> DirectRule<'a> {
    /// Recovering the signers of a flood's requests takes longer than all other checks, so it uses every core.
    pub fn new(history: &'a History) -> Self {
        let setup = &history.ledger.setup;
        let domain = &Domain::new(setup.chain_id, setup.committees);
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

    /// The block from which this answer was allowed, or why it never was.
    pub fn allowed_from(&self, id: &B256, ground: &Ground) -> Result<u64, String> {
        let Some(DirectRequest { reader, handles, expires_at, .. }) =
            self.history.direct.get(id).and_then(|shown| shown.first())
        else {
            return Err("directly, and no front recorded the permit".into());
        };
        if self.forged.contains(id) {
            return Err(format!("directly, though {reader} did not sign its permit"));
        }
        if ground.last_ms / 1000 > expires_at.saturating_add(LEAVES_WITHIN_S) {
            return Err(format!("directly, under a permit that expired at {expires_at}"));
        }
        let granted = self.history.ledger.access.all_permanent_since(handles, *reader);
        granted.ok_or_else(|| {
            format!("directly, though the finalized ledger does not grant all of it to {reader} for ever")
        })
    }
}

/// Whether the reader signed the permit, and the id is that of this read under it.
fn is_signed(request: &DirectRequest, domain: &Domain) -> bool {
    let DirectRequest {
        id,
        reader,
        handles,
        is_folded,
        session_key,
        app,
        expires_at,
        gateways,
        signature,
        ..
    } = request;
    let permit = domain.hash(&[
        keccak256(PERMIT_TYPE),
        reader.into_word(),
        *session_key,
        app.into_word(),
        word(*expires_at),
        word(request.block_number),
        request.block_hash,
        *gateways,
    ]);
    let start =
        Sha256::new_with_prefix("veilpay/read/v1").chain_update(permit).chain_update([u8::from(*is_folded)]);
    let signer = signature[..].try_into().ok().and_then(|signature| signer(permit, signature));
    handles.iter().fold(start, Sha256::chain_update).finalize()[..] == id[..] && signer == Some(*reader)
}
