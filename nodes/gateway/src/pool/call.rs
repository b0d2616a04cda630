//! One read, as a caller asks for it.

use std::sync::Arc;

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::permit::SignedPermit;
use veilpay_protocol::shares::Warrant;
use veilpay_protocol::{Address, B256, Digest, Handle, Network, Read, RequestId, SignedRequest, wire};
use veilpay_reads::{GrantKeys, NodeSet, Question};

/// Names a read together with the key nodes that it skips. Callers who ask for just the same share it.
pub type ReadKey = B256;

/// A well-formed read. Hashing it is slow, so that is done before the pool is entered.
#[derive(Clone, Debug)]
pub struct Call {
    pub key: ReadKey,
    pub(super) way: Way,
    pub(super) skip: NodeSet,
    pub(super) hedge: u8,
}

#[derive(Clone, Debug)]
pub(super) enum Way {
    Direct(Arc<Direct>),
    Ledger(RequestId, Arc<SignedRequest>),
}

#[derive(Debug)]
pub(super) struct Direct {
    pub permit: SignedPermit,
    pub read: Read,
    pub grant_keys: GrantKeys,
}

impl Call {
    /// The permit's signature and ticket must be right.
    pub fn direct(
        network: &Network,
        permit: SignedPermit,
        read: Read,
        skip: &[u8],
        hedge: u8,
    ) -> Result<Self, Problem> {
        read.check_sizes().map_err(malformed)?;
        let (name, grant_keys) =
            (Digest::of(&wire::encode(&(&permit, &read))).0, GrantKeys::of(&permit.permit, &read));
        Self::new(network, name, Way::Direct(Arc::new(Direct { permit, read, grant_keys })), skip, hedge)
    }

    /// The request's signature must be right.
    pub fn on_ledger(
        network: &Network,
        signed: SignedRequest,
        skip: &[u8],
        hedge: u8,
    ) -> Result<Self, Problem> {
        signed.check_sizes().map_err(malformed)?;
        let id = signed.request.id(network);
        Self::new(network, id, Way::Ledger(id, Arc::new(signed)), skip, hedge)
    }

    /// A caller can name any number, so this one must not matter much.
    pub fn bounded_hedge(network: &Network, hedge: u8) -> u8 {
        hedge.min(network.gateways.len().saturating_sub(1) as u8)
    }

    fn new(network: &Network, name: B256, way: Way, skip: &[u8], hedge: u8) -> Result<Self, Problem> {
        let seats = network.key_nodes.len();
        let skip = skip.iter().map(|&seat| usize::from(seat)).filter(|&seat| seat < seats);
        let skip = skip.fold(NodeSet::default(), NodeSet::with);
        if skip.len() == seats {
            return Err(malformed("the call skips every key node"));
        }
        let mut key = name;
        skip.iter().for_each(|seat| key[seat / 8] ^= 1 << (seat % 8));
        Ok(Self { key, way, skip, hedge: Self::bounded_hedge(network, hedge) })
    }
}

impl Way {
    /// The account whose grants count.
    pub fn reader(&self) -> Address {
        match self {
            Self::Direct(direct) => direct.permit.permit.account,
            Self::Ledger(_, signed) => signed.request.reader,
        }
    }

    pub fn handles(&self) -> &[Handle] {
        match self {
            Self::Direct(direct) => &direct.read.handles,
            Self::Ledger(_, signed) => &signed.request.handles,
        }
    }

    /// In limbs.
    pub fn cost(&self) -> u64 {
        match self {
            Self::Direct(direct) => direct.read.cost(),
            Self::Ledger(_, signed) => signed.request.cost(),
        }
    }

    /// `None` for a direct read.
    pub fn request_id(&self) -> Option<RequestId> {
        if let Self::Ledger(id, _) = self { Some(*id) } else { None }
    }

    pub fn question(&self) -> Question {
        match self {
            Self::Direct(direct) => Question::direct(&direct.permit.permit, &direct.read),
            Self::Ledger(id, signed) => Question::on_ledger(*id, &signed.request),
        }
    }

    pub fn warrant(&self) -> Warrant {
        match self {
            Self::Direct(direct) => Warrant::Permit { permit: direct.permit, read: direct.read.clone() },
            Self::Ledger(_, signed) => Warrant::Ledger(signed.request.clone()),
        }
    }
}

fn malformed(reason: impl ToString) -> Problem {
    Problem::new(ProblemKind::Malformed, reason)
}
