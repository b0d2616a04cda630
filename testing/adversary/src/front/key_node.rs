//! What a front does with a key node's answers: records what the node released, then lies if it should.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use veilpay_checker::{DirectRequest, Record, Released, Way, now_ms};
use veilpay_protocol::permit::{Permit, SignedPermit};
use veilpay_protocol::shares::{AskShares, Claim, ShareAsk, Shares, Warrant};
use veilpay_protocol::{Digest, Fold, Network, Read, RequestId, Signature};

use super::seen::Seen;
use super::{Exchange, Notebook};
use crate::behaviour::Signer;
use crate::behaviour::lie_key_node::{self, Forger};
use crate::id_of;

pub struct KeyNodeFront {
    index: u8,
    signer: Arc<OnceLock<Signer>>,
    notebook: Notebook,
    forger: Forger,
    /// What has left, and whether it was replaced by a lie. An earlier record of the same is the graver one.
    seen: Mutex<Seen<(Released, bool)>>,
}

impl KeyNodeFront {
    pub fn new(index: u8, signer: Arc<OnceLock<Signer>>, notebook: Notebook) -> Self {
        Self { index, signer, forger: Forger::new(notebook.ledger.clone()), notebook, seen: Mutex::default() }
    }

    pub async fn inspect(&self, mut exchange: Exchange<'_>) {
        // Nothing can be signed before the contracts are deployed.
        let Some(signer) = self.signer.get() else { return };
        if let Some((batch, mut shares)) = exchange.open::<AskShares>() {
            self.record(&signer.network, &batch, &shares, exchange.lie);
            if exchange.lie {
                self.forger.spoil(signer, &batch, &mut shares).await;
                exchange.replace::<AskShares>(&shares);
            }
        } else if let Some((Claim { request, plaintexts, .. }, Ok(signatures))) = exchange.open() {
            self.notebook.recorder.record(Record::Signed {
                key_node: self.index,
                request: request.id(&signer.network),
                values: plaintexts.clone(),
                signatures: signatures.into_iter().map(|Signature(bytes)| bytes.into()).collect(),
            });
            if exchange.lie {
                exchange.replace::<Claim>(&Ok(lie_key_node::claim(signer, &request.handles, &plaintexts)));
            }
        }
    }

    fn record(&self, network: &Network, batch: &AskShares, shares: &Shares, tampered: bool) {
        let at_ms = now_ms();
        let answered = batch.asks.iter().zip(&shares.answers).filter(|(_, answer)| answer.is_ok());
        let released = answered.filter_map(|(ask, _)| self.release(network, ask, shares.finalized));
        let released: Vec<_> =
            released.filter(|it| self.seen.lock().is_new((it.clone(), tampered))).collect();
        if !released.is_empty() {
            self.notebook.shares.push(at_ms, self.index, tampered, released);
        }
    }

    /// `None` unless it is in the sample.
    fn release(&self, network: &Network, ask: &ShareAsk, block: u64) -> Option<Released> {
        let request = Some(id_of(&ask.warrant, network)).filter(|id| self.notebook.recorder.keeps(id))?;
        let way = match &ask.warrant {
            Warrant::Ledger(_) => Way::Ledger,
            Warrant::Permit { permit, read } => {
                self.record_permit(request, permit, read);
                Way::Direct
            }
        };
        let digests = ask.values.digests().into_iter().map(|Digest(digest)| digest).collect();
        Some(Released { request, way, block, digests })
    }

    fn record_permit(&self, id: RequestId, &SignedPermit { permit, signature }: &SignedPermit, read: &Read) {
        let Permit { account, session_key, app, expires_at, block_number, block_hash, gateways } = permit;
        if self.notebook.direct_requests.lock().is_new((id, signature)) {
            self.notebook.recorder.record(Record::Direct(DirectRequest {
                id,
                reader: account,
                handles: read.handles.iter().map(|handle| handle.0).collect(),
                is_folded: read.fold == Fold::High,
                session_key,
                app,
                expires_at,
                block_number,
                block_hash,
                gateways,
                signature: signature.0.into(),
            }));
        }
    }
}
