//! What a front does with a key node's answers: records what the node released, then lies if it should.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use veilpay_checker::{DirectRequest, Record, Released, Way, now_ms};
use veilpay_protocol::stream::{Refused, Shares, WantShares};
use veilpay_protocol::wire::{Answer, Claim};
use veilpay_protocol::{Digest, Fold, Handle, Request, RequestId, Signature, SignedRequest, Via};

use super::seen::Seen;
use super::stream::{Passed, Tap};
use super::wants::Wants;
use super::{Exchange, Notebook};
use crate::behaviour::Signer;
use crate::behaviour::lie_key_node::{self, Asked, Requests};
use crate::conduct::Switch;

pub struct KeyNodeFront {
    index: u8,
    signer: Arc<OnceLock<Signer>>,
    notebook: Notebook,
    requests: Requests,
    /// Answers, by their requests and signatures, with their ways and whether they were replaced by lies.
    seen: Mutex<Seen<(RequestId, Signature, Way, bool)>>,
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
        if let Some((Claim { request, block, values, .. }, Ok(signatures))) = exchange.open() {
            self.notebook.recorder.record(Record::Signed {
                key_node: self.index,
                request,
                values: values.clone(),
                signatures: signatures.into_iter().map(|Signature(bytes)| bytes.into()).collect(),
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

    /// `direct` is the signed request that was answered, unless that is on the ledger.
    fn release(
        &self,
        id: RequestId,
        answer: &Answer,
        direct: Option<&SignedRequest>,
        tampered: bool,
    ) -> Option<Released> {
        self.notebook.recorder.keeps(&id).then_some(())?;
        direct.inspect(|signed| self.record_request(id, signed));
        let way = if direct.is_some() { Way::Direct } else { Way::Ledger };
        self.seen.lock().is_new((id, answer.signature, way, tampered)).then_some(())?;
        let digests = answer.digests().into_iter().map(|Digest(digest)| digest).collect();
        Some(Released { request: id, way, block: answer.block, digests })
    }

    async fn lie(
        &self,
        signer: &Signer,
        id: RequestId,
        truth: &Answer,
        direct: Option<&SignedRequest>,
    ) -> Result<Answer, Refused> {
        if let Some(&SignedRequest { request: Request { public_key, ref handles, fold, .. }, .. }) = direct {
            return lie_key_node::answer(signer, self.index, id, Asked { public_key, handles, fold }, truth);
        }
        let request = self.requests.find(signer, id, truth.block).await.ok_or(Refused::Shed)?;
        let handles: Vec<_> = request.handles.into_iter().map(Handle).collect();
        let asked = Asked {
            public_key: request.publicKey,
            handles: &handles,
            fold: Fold::from_flag(request.isFolded),
        };
        lie_key_node::answer(signer, self.index, id, asked, truth)
    }
}

/// One subscriber's stream of wants and answers.
pub struct SharesTap {
    front: Arc<KeyNodeFront>,
    switch: Switch,
    caller: SocketAddr,
    wants: Mutex<Wants>,
}

impl SharesTap {
    pub fn new(front: Arc<KeyNodeFront>, switch: Switch, caller: SocketAddr) -> Self {
        Self { front, switch, caller, wants: Mutex::default() }
    }
}

impl Tap<WantShares> for SharesTap {
    fn inward(&self, wants: &mut WantShares) -> Option<Shares> {
        // Nothing can be signed before the contracts are deployed.
        let network = &self.front.signer.get()?.network;
        let (mut known, notebook) = (self.wants.lock(), &self.front.notebook);
        wants.cancel.iter().filter(|id| !notebook.recorder.keeps(id)).for_each(|id| known.forget(id));
        known.note(wants, network, &notebook.signed_requests);
        None
    }

    async fn outward(&self, mut push: Shares) -> Passed<Shares> {
        let (front, conduct, at_ms) = (&*self.front, self.switch.get(), now_ms());
        let directs: Vec<_> = {
            let mut wants = self.wants.lock();
            let directs = push.answers.iter().map(|(id, answer)| wants.direct(*id, answer.block)).collect();
            let ids = push.answers.iter().map(|(id, _)| id).chain(push.refused.iter().map(|(id, _)| id));
            ids.for_each(|&id| wants.conclude(id));
            directs
        };
        if conduct.withhold {
            return match push.credit {
                0 => Passed::Nothing,
                credit => Passed::Replaced(Shares { credit, ..Shares::default() }),
            };
        }
        let liar = front.signer.get().filter(|_| conduct.lies_to(self.caller, "shares"));
        let released = push.answers.iter().zip(&directs);
        let released: Vec<_> = released
            .filter_map(|((id, answer), direct)| {
                front.release(*id, answer, direct.as_deref(), liar.is_some())
            })
            .collect();
        if !released.is_empty() {
            front.notebook.shares.push(at_ms, front.index, liar.is_some(), released);
        }
        let Some(signer) = liar else { return Passed::Unchanged };
        for ((id, truth), direct) in std::mem::take(&mut push.answers).into_iter().zip(directs) {
            match front.lie(signer, id, &truth, direct.as_deref()).await {
                Ok(lie) => push.answers.push((id, lie)),
                Err(refused) => push.refused.push((id, refused)),
            }
        }
        Passed::Replaced(push)
    }
}
