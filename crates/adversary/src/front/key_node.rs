//! What a front does with a key node's replies: records what the node released, then lies if it should.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use veilpay_checker::{Record, Released, now_ms};
use veilpay_protocol::wire::{AskShares, Claim, ShareState};
use veilpay_protocol::{B256, Digest, RequestId};

use super::seen::Seen;
use super::{Exchange, Notebook};
use crate::behaviour::Signer;
use crate::behaviour::lie_key_node::{self, Requests};

pub struct KeyNodeFront {
    index: u8,
    signer: Arc<OnceLock<Signer>>,
    notebook: Notebook,
    requests: Requests,
    seen: Mutex<Seen<(RequestId, Vec<B256>, bool)>>,
}

impl KeyNodeFront {
    pub fn new(index: u8, signer: Arc<OnceLock<Signer>>, notebook: Notebook) -> Self {
        Self {
            index,
            signer,
            requests: Requests::new(notebook.ledger.clone()),
            notebook,
            seen: Mutex::default(),
        }
    }

    pub async fn inspect(&self, mut exchange: Exchange<'_>) {
        let liar = self.signer.get().filter(|_| exchange.lie);
        if let Some((call, mut states)) = exchange.open::<AskShares>() {
            self.record(&call, &states, liar.is_some()).await;
            let Some(signer) = liar else { return };
            for (&(id, block), state) in call.requests.iter().zip(&mut states) {
                if let ShareState::Ready(truth) = state {
                    *state = match self.requests.find(signer, id, block).await {
                        Some(request) => lie_key_node::answer(signer, self.index, &request, truth),
                        None => ShareState::Computing,
                    };
                }
            }
            exchange.replace::<AskShares>(&states);
        } else if let Some((Claim { request, block, values, .. }, Ok(_))) = exchange.open() {
            self.notebook.recorder.record(Record::Signed {
                key_node: self.index,
                request,
                values: values.clone(),
            });
            let Some(signer) = liar else { return };
            let request = self.requests.find(signer, request, block).await;
            let signatures = request.map(|request| lie_key_node::claim(signer, &request, &values));
            exchange.replace::<Claim>(&Ok(signatures.unwrap_or_default()));
        }
    }

    async fn record(&self, call: &AskShares, states: &[ShareState], tampered: bool) {
        let at_ms = now_ms();
        let fresh = |(&(request, _), state): (&(RequestId, u64), &ShareState)| {
            let ShareState::Ready(answer) = state else { return None };
            let digests: Vec<_> = answer.ciphertexts.iter().map(|bytes| Digest::of(bytes).0).collect();
            self.seen
                .lock()
                .is_new((request, digests.clone(), tampered))
                .then_some(Released { request, digests })
        };
        let released: Vec<_> = call.requests.iter().zip(states).filter_map(fresh).collect();
        if !released.is_empty() {
            self.notebook.shares.push(at_ms, self.index, tampered, released).await;
        }
    }
}
