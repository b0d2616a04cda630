//! What the key nodes have said about one request.

use alloy_primitives::Bytes;
use veilpay_protocol::Handle;
use veilpay_protocol::gateway::{AnswerGroup, SealedShares};
use veilpay_protocol::wire::Answer;

/// More than an honest ciphertext, or sealed share, takes for one handle.
const MAX_PART_BYTES: usize = 1024;
/// A reader that comes back this much later, without the answers that it was given, has found them wrong.
const STALE_AFTER_MS: u64 = 2000;

/// A set of key nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Nodes(u64);

impl Nodes {
    pub fn contains(self, node: u8) -> bool {
        self.0.checked_shr(node.into()).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn set(&mut self, node: u8, is_member: bool) {
        let bit = 1u64.checked_shl(node.into()).unwrap_or(0);
        self.0 = if is_member { self.0 | bit } else { self.0 & !bit };
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..(u64::BITS - self.0.leading_zeros()) as u8).filter(move |&node| self.contains(node))
    }
}

impl FromIterator<u8> for Nodes {
    fn from_iter<I: IntoIterator<Item = u8>>(nodes: I) -> Self {
        let mut set = Self::default();
        nodes.into_iter().for_each(|node| set.set(node, true));
        set
    }
}

/// Answers are sealed, so a gateway cannot tell right from wrong. It keeps them all, and the reader judges.
#[derive(Debug, Default)]
pub struct Answers {
    groups: Vec<AnswerGroup>,
    pub answered: Nodes,
    /// Those with the request in their queue or in a call.
    pub asking: Nodes,
    /// Those that say that the block holds no such request, or that they know of no grant.
    pub doubting: Nodes,
    /// Some key node has had the ciphertexts.
    pub is_computed: bool,
    handed_out: Nodes,
    handed_out_ms: u64,
    accused: Nodes,
}

impl Answers {
    /// Keeps an answer, unless its very size is wrong.
    pub fn insert(&mut self, key_node: u8, answer: Answer, handles: &[Handle]) -> bool {
        let Answer { block, ciphertexts, sealed, signature } = answer;
        let is_plausible = ciphertexts.len() == handles.len()
            && ciphertexts.iter().all(|ciphertext| ciphertext.len() <= MAX_PART_BYTES)
            && sealed.len() <= MAX_PART_BYTES * handles.len();
        if is_plausible && !self.answered.contains(key_node) {
            let shares = SealedShares { key_node, block, sealed: sealed.into(), signature };
            let ciphertexts: Vec<Bytes> = ciphertexts.into_iter().map(Bytes::from).collect();
            match self.groups.iter_mut().find(|group| group.ciphertexts == ciphertexts) {
                Some(group) => group.shares.push(shares),
                None => self.groups.push(AnswerGroup { ciphertexts, shares: vec![shares] }),
            }
            self.answered.set(key_node, true);
            self.is_computed = true;
        }
        is_plausible
    }

    /// The answers that the caller lacks, in the order in which to try them: the least reported key nodes first.
    pub fn hand_out(&mut self, have: Nodes, reports: impl Fn(u8) -> u32, now_ms: u64) -> Vec<AnswerGroup> {
        let fresh = self.answered.without(have).without(self.handed_out);
        if !fresh.is_empty() {
            (self.handed_out, self.handed_out_ms) = (self.handed_out.or(fresh), now_ms);
        }
        let rest = |group: &AnswerGroup| {
            let mut shares: Vec<_> =
                group.shares.iter().filter(|shares| !have.contains(shares.key_node)).cloned().collect();
            shares.sort_by_key(|shares| reports(shares.key_node));
            (!shares.is_empty()).then(|| AnswerGroup { ciphertexts: group.ciphertexts.clone(), shares })
        };
        self.groups.iter().filter_map(rest).collect()
    }

    /// A key node that answered wrongly may have been mended, so what a reader has thrown away is fetched anew.
    /// What it has kept is not, or a long outage would have every answer fetched over and over.
    pub fn on_poll(&mut self, have: Nodes, now_ms: u64) {
        self.is_computed |= !have.is_empty();
        if now_ms >= self.handed_out_ms + STALE_AFTER_MS {
            let stale = self.handed_out.without(have);
            self.groups.retain_mut(|group| {
                group.shares.retain(|shares| !stale.contains(shares.key_node));
                !group.shares.is_empty()
            });
            (self.answered, self.handed_out) = (self.answered.without(stale), self.handed_out.without(stale));
        }
    }

    /// Those of `key_nodes` whose answers were handed out, and that have not been accused of them before.
    pub fn accuse(&mut self, key_nodes: Nodes) -> Nodes {
        let accused = Nodes(key_nodes.0 & self.handed_out.0).without(self.accused);
        self.accused = self.accused.or(accused);
        accused
    }
}
