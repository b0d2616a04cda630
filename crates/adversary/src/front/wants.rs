//! What a stream has asked of a key node. An answer names only its request's id, and the record needs the rest.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::map::HashMap;
use lru::LruCache;
use parking_lot::Mutex;
use veilpay_protocol::stream::{Want, WantShares};
use veilpay_protocol::{Approval, Network, RequestId, SignedRequest};

/// An answer may cross its cancellation, so a cancelled want is kept for at least this long.
const CLOSED_KEPT: Duration = Duration::from_secs(30);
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
}

pub struct Wants {
    open: HashMap<RequestId, Wanted>,
    /// The younger generation comes first.
    closed: [HashMap<RequestId, Wanted>; 2],
    aged_at: Instant,
}

impl Wants {
    pub fn new() -> Self {
        Self { open: HashMap::default(), closed: Default::default(), aged_at: Instant::now() }
    }

    pub fn note(&mut self, wants: &WantShares, network: &Network, requests: &SignedRequests) {
        if self.aged_at.elapsed() > CLOSED_KEPT {
            self.closed[1] = std::mem::take(&mut self.closed[0]);
            self.aged_at = Instant::now();
        }
        wants.cancel.iter().for_each(|&id| self.close(id));
        for want in &wants.add {
            let (id, wanted) = match *want {
                Want::Direct { ref signed, .. } => {
                    let (id, signed) = requests.share(network, signed);
                    (id, Wanted { direct: Some(signed), on_ledger: None })
                }
                Want::OnLedger { id, block } => (
                    id,
                    Wanted { direct: self.find(id).and_then(|it| it.direct.clone()), on_ledger: Some(block) },
                ),
            };
            self.open.insert(id, wanted);
        }
    }

    /// The signed request that an answer naming `block` is for, unless it is for one on the ledger. After a change of
    /// way, the answer to the earlier want may still come.
    pub fn direct(&self, id: RequestId, block: u64) -> Option<Arc<SignedRequest>> {
        self.find(id).filter(|wanted| wanted.on_ledger != Some(block))?.direct.clone()
    }

    /// The subscriber may have repeated the want meanwhile, so even one that has its outcome is kept for a while.
    pub fn close(&mut self, id: RequestId) {
        self.closed[0].extend(self.open.remove_entry(&id));
    }

    fn find(&self, id: RequestId) -> Option<&Wanted> {
        [&self.open].into_iter().chain(&self.closed).find_map(|wants| wants.get(&id))
    }
}
