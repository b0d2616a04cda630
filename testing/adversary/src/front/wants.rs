//! What a stream has asked of a key node. An answer names only its request's id, and the record needs the rest.

use std::num::NonZeroUsize;
use std::sync::Arc;

use alloy_primitives::map::HashMap;
use lru::LruCache;
use parking_lot::Mutex;
use veilpay_protocol::stream::{Want, WantShares};
use veilpay_protocol::{Approval, Network, Request, RequestId, SignedRequest};

const SHARED_REQUESTS: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

/// Every key node is shown the same signed requests. The fronts of one process hash and hold each of them once.
pub struct SignedRequests(Mutex<LruCache<Approval, (RequestId, Arc<SignedRequest>)>>);

impl Default for SignedRequests {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(SHARED_REQUESTS)))
    }
}

impl SignedRequests {
    fn share(&self, network: &Network, signed: &SignedRequest) -> (RequestId, Arc<SignedRequest>) {
        let known = self.0.lock().get(&signed.signature).cloned();
        known.filter(|(_, known)| **known == *signed).unwrap_or_else(|| {
            let shared = (signed.request.id(network), Arc::new(signed.clone()));
            self.0.lock().put(signed.signature, shared.clone());
            shared
        })
    }
}

#[derive(Default)]
struct Wanted {
    direct: Option<Arc<SignedRequest>>,
    /// The block that was named, if the latest want was for a request on the ledger.
    on_ledger: Option<u64>,
    /// How many wants of this request have had neither an answer nor a refusal.
    open: u32,
}

/// A want is kept until it has its outcome, or its stream ends. Repeating it does not forget it, and nor does
/// cancelling one whose answer would be recorded: the node may have queued that already, and can take any time to push it.
#[derive(Default)]
pub struct Wants(HashMap<RequestId, Wanted>);

impl Wants {
    /// Most cancelled wants never have an outcome, and a payday has millions.
    pub fn forget(&mut self, id: &RequestId) {
        self.0.remove(id);
    }

    pub fn note(&mut self, wants: &WantShares, network: &Network, requests: &SignedRequests) {
        for want in &wants.add {
            let (id, direct, on_ledger) = match *want {
                Want::Direct { ref signed, .. } => {
                    let (id, signed) = requests.share(network, signed);
                    (id, Some(signed), None)
                }
                Want::OnLedger { id, block } => (id, None, Some(block)),
                Want::Shared { handle, block } => {
                    (Request::public(vec![handle]).id(network), None, Some(block))
                }
            };
            let wanted = self.0.entry(id).or_default();
            *wanted = Wanted { direct: direct.or(wanted.direct.take()), on_ledger, open: wanted.open + 1 };
        }
    }

    /// The signed request that an answer naming `block` is for, unless it is for one on the ledger. After a change of
    /// way, the answer to the earlier want may still come.
    pub fn direct(&self, id: RequestId, block: u64) -> Option<Arc<SignedRequest>> {
        self.0.get(&id).filter(|wanted| wanted.on_ledger != Some(block))?.direct.clone()
    }

    /// One want of this request has had its outcome.
    pub fn conclude(&mut self, id: RequestId) {
        match self.0.get_mut(&id) {
            Some(wanted) if wanted.open > 1 => wanted.open -= 1,
            _ => _ = self.0.remove(&id),
        }
    }
}
