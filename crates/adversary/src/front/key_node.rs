//! What a front does with a key node's replies: records what the node released, then lies if it should.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use veilpay_checker::{DirectRequest, Record, Released, Way, now_ms};
use veilpay_protocol::wire::{AskDirect, AskShares, Claim, ShareState};
use veilpay_protocol::{Digest, Fold, Handle, Request, RequestId, SignedRequest, Via};

use super::seen::Seen;
use super::{Exchange, Notebook};
use crate::behaviour::Signer;
use crate::behaviour::lie_key_node::{self, Requests};

pub struct KeyNodeFront {
    index: u8,
    signer: Arc<OnceLock<Signer>>,
    notebook: Notebook,
    requests: Requests,
    seen: Mutex<Seen<(Released, bool)>>,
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
            let ids = call.requests.iter().map(|&(id, _)| id);
            self.record(Way::Ledger, ids.zip(&states), liar.is_some()).await;
            let Some(signer) = liar else { return };
            for (&(id, block), state) in call.requests.iter().zip(&mut states) {
                if let ShareState::Ready(truth) = state {
                    *state = match self.requests.find(signer, id, block).await {
                        Some(request) => lie_key_node::answer(
                            signer,
                            self.index,
                            id,
                            lie_key_node::Asked {
                                public_key: request.publicKey,
                                handles: &request.handles.into_iter().map(Handle).collect::<Vec<_>>(),
                                fold: Fold::from_flag(request.isFolded),
                            },
                            truth,
                            ShareState::Unknown,
                        ),
                        None => ShareState::Computing,
                    };
                }
            }
            exchange.replace::<AskShares>(&states);
        } else if let Some((call, mut states)) = exchange.open::<AskDirect>() {
            // A node cannot answer before the contracts are deployed.
            let Some(signer) = self.signer.get() else { return };
            let is_answered = |&at: &usize| matches!(states[at], ShareState::Ready(_));
            let answered = (0..states.len().min(call.requests.len())).filter(is_answered);
            let answered: Vec<_> =
                answered.map(|at| (at, call.requests[at].request.id(&signer.network))).collect();
            answered.iter().for_each(|&(at, id)| self.record_request(id, &call.requests[at]));
            self.record(Way::Direct, answered.iter().map(|&(at, id)| (id, &states[at])), exchange.lie).await;
            if !exchange.lie {
                return;
            }
            for (at, id) in answered {
                let ShareState::Ready(truth) = &states[at] else { continue };
                let denial = if id[1] % 2 == 0 { ShareState::NotAllowed } else { ShareState::Busy };
                let Request { public_key, ref handles, fold, .. } = call.requests[at].request;
                let asked = lie_key_node::Asked { public_key, handles, fold };
                states[at] = lie_key_node::answer(signer, self.index, id, asked, truth, denial);
            }
            exchange.replace::<AskDirect>(&states);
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

    fn record_request(&self, id: RequestId, SignedRequest { request, signature, .. }: &SignedRequest) {
        if self.notebook.direct_requests.lock().is_new((id, *signature)) {
            self.notebook.recorder.record(Record::Direct(DirectRequest {
                id,
                reader: request.reader,
                handles: request.handles.iter().map(|handle| handle.0).collect(),
                public_key: request.public_key,
                expiry: request.expiry,
                grants: request
                    .grants
                    .iter()
                    .map(|list| list.iter().map(|handle| handle.0).collect())
                    .collect(),
                via_ledger: request.via == Via::Ledger,
                is_folded: request.fold == Fold::High,
                signature: signature.to_bytes(),
            }));
        }
    }

    async fn record(&self, way: Way, states: impl Iterator<Item = (RequestId, &ShareState)>, tampered: bool) {
        let at_ms = now_ms();
        let fresh = |(request, state): (RequestId, &ShareState)| {
            let ShareState::Ready(answer) = state else { return None };
            let digests = answer.ciphertexts.iter().map(|bytes| Digest::of(bytes).0).collect();
            let released = Released { request, way, block: answer.block, digests };
            self.seen.lock().is_new((released.clone(), tampered)).then_some(released)
        };
        let released: Vec<_> = states.filter_map(fresh).collect();
        if !released.is_empty() {
            self.notebook.shares.push(at_ms, self.index, tampered, released).await;
        }
    }
}
