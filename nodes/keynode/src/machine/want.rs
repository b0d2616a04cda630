//! The slow checks of a want, which need neither the ledger nor the machine.

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::stream::Want;
use veilpay_protocol::{
    Approval, B256, BatchId, Handle, Identity, Network, Request, RequestId, SignedRequest, Via,
};
use veilpay_reads::GrantKeys;

/// A few seconds of reads, within which the other gateways bring the same request.
const REMEMBERED_SIGNATURES: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

/// One signed request can come both ways. They are kept apart, since different things allow them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadPath {
    Ledger,
    Direct,
}

#[derive(Clone, Debug)]
pub struct CheckedWant {
    pub(super) id: RequestId,
    /// Where its subscriber says to look.
    pub(super) block: u64,
    pub(super) credit: u64,
    pub(super) basis: Basis,
    pub(super) offers: Vec<Offer>,
    pub(super) omits_ciphertexts: bool,
}

/// A value that came with a want. It is accepted if the ledger has recorded `root` for `batch`.
#[derive(Clone, Debug)]
pub struct Offer {
    pub handle: Handle,
    pub ciphertext: Bytes,
    pub batch: BatchId,
    pub root: B256,
}

impl Offer {
    fn new(handle: Handle, value: ProvedValue) -> Option<Self> {
        Some(Self { handle, root: value.root(handle)?, batch: value.batch, ciphertext: value.ciphertext })
    }
}

/// What could allow a want.
#[derive(Clone, Debug)]
pub enum Basis {
    /// Its reader signed it, and did not ask for it to be put on the ledger.
    Grants(Arc<SignedRequest>, GrantKeys),
    Ledger,
    /// It is on the ledger, and the request that all share for a public handle.
    Shared(Arc<SignedRequest>),
    Nothing,
}

impl CheckedWant {
    pub fn on_ledger(id: RequestId, block: u64) -> Self {
        Self {
            id,
            block,
            credit: Want::OnLedger { id, block }.credit(),
            basis: Basis::Ledger,
            offers: Vec::new(),
            omits_ciphertexts: false,
        }
    }

    /// About what it takes in memory.
    pub fn size_bytes(&self) -> usize {
        let handles = match &self.basis {
            Basis::Grants(signed, _) | Basis::Shared(signed) => {
                signed.request.handles.len() + signed.request.grants.iter().map(Vec::len).sum::<usize>()
            }
            Basis::Ledger | Basis::Nothing => 0,
        };
        let offers = self.offers.iter().map(|offer| size_of::<Offer>() + offer.ciphertext.len());
        size_of::<Self>() + handles * size_of::<Handle>() + offers.sum::<usize>()
    }

    pub(super) fn key(&self) -> (RequestId, ReadPath) {
        let is_on_ledger = matches!(self.basis, Basis::Ledger | Basis::Shared(_));
        (self.id, if is_on_ledger { ReadPath::Ledger } else { ReadPath::Direct })
    }

    /// Unix seconds. A request that the ledger took in time is owed its answer for good.
    pub(super) fn expiry(&self) -> u64 {
        if let Basis::Grants(signed, _) = &self.basis { signed.request.expiry } else { u64::MAX }
    }
}

/// Any number of threads may share it.
pub struct WantChecker {
    network: Arc<Network>,
    anyone: Identity,
    verified: Mutex<LruCache<(RequestId, Approval), ()>>,
}

impl WantChecker {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            network,
            anyone: Identity::anyone(),
            verified: Mutex::new(LruCache::new(REMEMBERED_SIGNATURES)),
        }
    }

    pub fn check(&self, want: Want) -> CheckedWant {
        let credit = want.credit();
        let (signed, block, delivery) = match want {
            Want::OnLedger { id, block } => return CheckedWant::on_ledger(id, block),
            Want::Shared { handle, block } => {
                let signed = Request::public(vec![handle]).sign(&self.network, &self.anyone);
                let id = signed.request.id(&self.network);
                return CheckedWant {
                    basis: Basis::Shared(signed.into()),
                    ..CheckedWant::on_ledger(id, block)
                };
            }
            Want::Direct { signed, block, delivery } => (signed, block, delivery),
        };
        let id = signed.request.id(&self.network);
        let values = signed.request.handles.iter().zip(delivery.values);
        let offers = values.filter_map(|(&handle, value)| Offer::new(handle, value)).collect();
        let basis = if signed.request.via == Via::Any && self.is_signed(id, &signed) {
            let keys = GrantKeys::of(&signed.request);
            Basis::Grants(signed, keys)
        } else {
            Basis::Nothing
        };
        CheckedWant { id, block, credit, basis, offers, omits_ciphertexts: delivery.omits_ciphertexts }
    }

    fn is_signed(&self, id: RequestId, signed: &SignedRequest) -> bool {
        if self.verified.lock().contains(&(id, signed.signature)) {
            return true;
        }
        let is_signed = signed.verify_as(id, &self.network).is_ok();
        if is_signed {
            self.verified.lock().put((id, signed.signature), ());
        }
        is_signed
    }
}
