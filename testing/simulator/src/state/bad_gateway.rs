//! What the bad gateway has heard of, asked for and got.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use veilpay_protocol::stream::{Shares, WantShares};
use veilpay_protocol::{B256, Class, RequestId, SignedRequest};

use crate::stream::End;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    OnLedger,
    Direct,
}

pub struct BadGateway {
    /// Every request that anyone has signed, and whether the signer is the reader that it names.
    pub signed: BTreeMap<RequestId, (SignedRequest, bool)>,
    /// It cancels all that it wants, and keeps its streams.
    pub has_given_up: bool,
    /// The classes of which it opens streams.
    pub classes: Vec<Class>,
    /// The ids of those, by their one-time keys.
    pub ids: HashMap<B256, RequestId>,
    /// Every request on any fork, and where it was seen last.
    pub placed: BTreeMap<RequestId, u64>,
    /// By key node. Each way has its own stream, so that an answer shows which way it came.
    pub streams: Vec<BTreeMap<Way, Stream>>,
    pub answered: BTreeSet<(usize, RequestId, Way)>,
}

pub struct Stream {
    pub end: End<WantShares, Shares>,
    pub credit: i64,
    /// When to ask for each request again. That is never, while it is wanted.
    pub next_ms: BTreeMap<RequestId, u64>,
    pub is_from_storm: bool,
}

impl BadGateway {
    pub fn new(key_nodes: usize) -> Self {
        let (signed, ids, placed, answered) = Default::default();
        let streams = (0..key_nodes).map(|_| BTreeMap::new()).collect();
        Self { signed, has_given_up: false, classes: Class::ALL.into(), ids, placed, streams, answered }
    }

    pub fn id_if_genuine(&self, signed: &SignedRequest) -> Option<RequestId> {
        let id = self.ids[&signed.request.public_key];
        let (original, is_genuine) = &self.signed[&id];
        (*is_genuine && original == signed).then_some(id)
    }

    pub fn has_every_answer(&self, id: RequestId, way: Way) -> bool {
        (0..self.streams.len()).all(|key_node| self.answered.contains(&(key_node, id, way)))
    }
}
