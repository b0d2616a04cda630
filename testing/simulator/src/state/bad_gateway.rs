//! What the bad gateway has heard of, asked for and got.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use veilpay_protocol::shares::Warrant;
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{Class, Digest, Handle, RequestId, SignedVotes, Vote, VoteProof};

use crate::stream::End;

#[derive(Default)]
pub struct BadGateway {
    /// Every read that anyone has made, and whether its signer is the reader that it names.
    pub heard: BTreeMap<RequestId, (Warrant, bool)>,
    /// It asks for nothing more.
    pub has_given_up: bool,
    /// The classes in which it asks.
    pub classes: Vec<Class>,
    /// By operator.
    pub streams: BTreeMap<usize, Stream>,
    /// By what was voted, and then by seat.
    pub votes: HashMap<(Handle, Digest), BTreeMap<usize, VoteProof>>,
    /// When to ask each key node for each read again.
    pub next_ms: BTreeMap<(usize, RequestId), u64>,
    pub answered: BTreeSet<(usize, RequestId)>,
}

pub struct Stream {
    pub end: End<WantResults, SignedVotes>,
    pub class: Class,
    pub told: BTreeSet<RequestId>,
}

impl BadGateway {
    pub fn new() -> Self {
        Self { classes: Class::ALL.into(), ..Self::default() }
    }

    pub fn votes_for(&self, Vote { handle, digest }: Vote) -> Vec<VoteProof> {
        self.votes.get(&(handle, digest)).into_iter().flat_map(BTreeMap::values).cloned().collect()
    }
}
