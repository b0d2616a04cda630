//! A key node whose answers are well signed, properly sealed, well formed and wrong.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use alloy_primitives::{Log, U64};
use alloy_sol_types::SolEvent;
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::json;
use veilpay_chain::Rpc;
use veilpay_cipher::{LIMB_BYTES, Share, testing::seal_answer};
use veilpay_protocol::abi::Decryption::Requested;
use veilpay_protocol::stream::Refused;
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{B256, Fold, Handle, RequestId, Signature, plaintext_hash};

use super::{Signer, lie_operator};

const KEPT_BLOCKS: usize = 64;
const POINT_BYTES: usize = LIMB_BYTES / 2;

/// What a liar must know of a request.
pub struct Asked<'a> {
    pub public_key: B256,
    pub handles: &'a [Handle],
    pub fold: Fold,
}

/// Replaces a true answer. Most lies are wrong shares. Some also
/// swap the ciphertext, or turn the request down.
pub fn answer(
    signer: &Signer,
    key_node: u8,
    id: RequestId,
    asked: Asked<'_>,
    truth: &Answer,
) -> Result<Answer, Refused> {
    let denial = if id[1].is_multiple_of(2) { Refused::NotAllowed } else { Refused::Shed };
    let forged: Vec<_> = asked.handles.iter().map(|it| lie_operator::forgery(it.limbs()).0.clone()).collect();
    let lie = match id[0] % 8 {
        0 => return Err(denial),
        1 => Answer { ciphertexts: forged.clone(), omitted: Vec::new(), ..truth.clone() },
        _ => truth.clone(),
    };
    let share =
        wrong_share(key_node, &asked, if lie.omitted.is_empty() { &lie.ciphertexts } else { &forged });
    let sealed = seal_answer(&id.0, &share, &asked.public_key.0, &mut rand::thread_rng()).or(Err(denial))?;
    Ok(Answer { sealed: sealed.into(), ..lie }.signed(&signer.network, &signer.identity, id))
}

/// A point for each limb that is left after folding, two commitments and a response. Borrowing the ciphertexts' own points makes every
/// field decode, so that only checking the proof can expose it.
fn wrong_share(key_node: u8, asked: &Asked<'_>, ciphertexts: &[Bytes]) -> Share {
    let left = |&handle: &Handle| usize::from(handle.limbs() + 1 - asked.fold.limbs_of(handle));
    let count = asked.handles.iter().map(left).sum::<usize>() + 2;
    let points = ciphertexts.iter().flat_map(|bytes| bytes.chunks(POINT_BYTES)).cycle().take(count);
    let response = B256::right_padding_from(&[1]);
    Share { key_node, bytes: points.flatten().copied().chain(response).collect() }
}

/// Signatures on other values than those claimed.
pub fn claim(signer: &Signer, request: &Requested, values: &[i128]) -> Vec<Signature> {
    let hash = |(&handle, value): (&B256, &i128)| {
        plaintext_hash(&signer.network, Default::default(), Handle(handle), value ^ 1)
    };
    request.handles.iter().zip(values).map(hash).map(|hash| signer.identity.sign(hash)).collect()
}

/// Sealing a lie takes the reader's one-time key, and a want of a request on the ledger does not show it.
pub struct Requests {
    ledger: Rpc,
    blocks: Mutex<BTreeMap<u64, Arc<HashMap<RequestId, Requested>>>>,
}

impl Requests {
    pub fn new(ledger: Rpc) -> Self {
        Self { ledger, blocks: Mutex::default() }
    }

    /// The request must be one that the node has answered, so that its block is final.
    pub async fn find(&self, signer: &Signer, id: RequestId, block: u64) -> Option<Requested> {
        if let Some(request) = self.blocks.lock().get(&block).and_then(|requests| requests.get(&id)) {
            return Some(request.clone());
        }
        let filter = json!([{
            "address": signer.network.contracts.decryption,
            "topics": [Requested::SIGNATURE_HASH],
            "fromBlock": U64::from(block),
            "toBlock": U64::from(block),
        }]);
        let logs: Vec<Log> = self.ledger.request("eth_getLogs", filter).await.ok()?;
        let requests = logs.iter().filter_map(|log| Requested::decode_log_data(&log.data).ok());
        let requests: Arc<HashMap<_, _>> = Arc::new(requests.map(|request| (request.id, request)).collect());
        let mut blocks = self.blocks.lock();
        if blocks.len() >= KEPT_BLOCKS {
            blocks.pop_first();
        }
        blocks.insert(block, requests.clone());
        requests.get(&id).cloned()
    }
}
