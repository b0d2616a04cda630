//! What the machine and its shell say to each other.

use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use veilpay_protocol::abi::Decryption::Read;
use veilpay_protocol::stream::MAX_WANTED_HANDLES;
use veilpay_protocol::{
    BatchId, BlockId, Class, Handle, MAX_REQUEST_HANDLES, RequestId, Requested, SignedRequest,
};
use veilpay_reads::Flow;

use super::Evidence;
#[cfg(doc)]
use super::{CiphertextFetcher, Requests};

/// Limits on memory and work, and the `[keynode]` table of `node.toml`. Reaching one costs time, never an answer.
///
/// The first three are for covered reads. The other classes each have their [part](Class::part_of) on top.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bounds {
    /// Handles named by requests whose answers have not left. A request counts as two more than it names.
    pub waiting_handles: u64,
    /// Handles named by the answers that are kept for other gateways, and for readers who come back.
    pub answered_handles: u64,
    /// Accepted ciphertexts, kept for further requests.
    pub ciphertexts: usize,
    /// Accepted digests, kept until their checkpoints can be expected. Each takes about 90 bytes.
    pub digests: u64,
    /// Permanent grants and marks of new blocks, kept to save asking the ledger.
    pub grants: u64,
    /// What each gateway may bring of best-effort reads, and what all other callers together may bring of each class.
    pub best_effort_limbs_per_s: u64,
    /// How many the node may use. Without it, the shell gives it all of its machine's.
    pub cores: Option<NonZeroU16>,
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            waiting_handles: MAX_WANTED_HANDLES,
            answered_handles: 1 << 16,
            ciphertexts: 1 << 16,
            digests: 7 << 18,
            grants: 1 << 20,
            best_effort_limbs_per_s: 1_500,
            cores: None,
        }
    }
}

impl Bounds {
    /// What a class has of a bound. It is enough for one request, if the whole is.
    pub(super) fn part(class: Class, whole: u64) -> u64 {
        class.part_of(whole).max(whole.min(MAX_REQUEST_HANDLES as u64))
    }

    /// Scales a rate that is given for up to four cores. So a peer gets the same part of a larger node.
    pub(crate) fn for_cores(&self, for_four: u64) -> u64 {
        for_four * self.cores.map_or(4, |cores| cores.get().max(4).into()) / 4
    }
}

/// Who asks for an answer. It decides whose budget is used, and never what is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    Gateway(usize),
    /// Everyone else shares one small budget.
    Other,
}

/// Names one stream of wants. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubscriberId(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the subscriber added a request when it had no credit")]
pub struct NoCredit;

/// What the shell should do. Each but `Keep` must come back, even if it fails.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Reply to [`Requests::on_access`].
    CheckAccess(AccessCheck),
    /// Reply to [`Requests::on_roots`].
    AskRoots(RootQuery),
    /// Read this final block, for [`Requests::on_loaded`].
    Load(Load),
    /// Reply to [`CiphertextFetcher::on_proofs`], with the roots that the ledger has for the proofs' batches.
    AskProofs {
        operator: usize,
        class: Class,
        handles: Vec<Handle>,
    },
    /// Seal an answer, for [`Requests::on_sealed`] and for nobody else: its request may not be final.
    Seal(Job),
    Keep(Evidence),
}

/// What a pool has for its fetcher. These may arrive late, but must arrive in order.
#[derive(Debug)]
pub struct Orders(pub(super) Vec<Order>);

#[derive(Clone, Copy, Debug)]
pub(super) enum Order {
    /// Look for the handle's ciphertext, in this flow's turn.
    Want(Handle, Flow),
    /// Takes back one want of a handle that is still wanted otherwise.
    Leave(Handle, Flow),
    /// Takes back all wants of it.
    Forget(Handle),
    /// Keep it wanted at every operator that has not voted, until as many of `StandDown`.
    StandBy(Handle),
    StandDown(Handle),
}

/// What a fetcher has for its pool.
#[derive(Debug)]
pub struct Fetched {
    /// Each is its handle's accepted one.
    pub(super) ciphertexts: Vec<(Handle, Bytes)>,
    pub(super) are_operators_behind: bool,
}

/// Batches whose recorded roots are needed, and the wants that wait for them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RootQuery {
    pub batches: BTreeSet<BatchId>,
    pub(super) wants: Vec<RequestId>,
    pub(super) subscriber: SubscriberId,
}

/// A final block to read again, and whose budget pays for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    pub block: u64,
    pub class: Class,
    pub(super) caller: Caller,
}

/// Requests to hold against the access list at a final block. Hand it back with its reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccessCheck {
    pub block: BlockId,
    /// Those of the stream that it is for.
    pub caller: Caller,
    pub class: Class,
    /// A shared request comes with the block that is said to hold it.
    pub(super) requests: Vec<(RequestId, Arc<SignedRequest>, Option<u64>)>,
    pub(super) subscriber: SubscriberId,
    /// The stream's own check was under way, so this one is its budget's.
    pub(super) is_spare: bool,
}

impl AccessCheck {
    pub fn requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.requests.iter().map(|(_, signed, _)| &**signed)
    }

    /// The place of each shared request, its id, and the block that `Decryption.requestedAt` must name for it.
    pub fn shared(&self) -> impl Iterator<Item = (usize, RequestId, u64)> {
        self.requests.iter().enumerate().filter_map(|(at, &(id, _, block))| Some((at, id, block?)))
    }

    /// What to ask `Decryption.mayRead`.
    pub fn reads(&self) -> Vec<Read> {
        self.requests().map(SignedRequest::to_read).collect()
    }
}

/// A request, with the accepted ciphertext of each of its handles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    pub ticket: Ticket,
    pub request: Arc<Requested>,
    /// The block that allows it, which the answer names.
    pub block: u64,
    pub ciphertexts: Vec<Bytes>,
}

/// Ties an answer to the admission that it was made for. After a reorganization, a request may be back in
/// another block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub class: Class,
    pub(super) serial: u64,
    pub(super) cost: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub head: u64,
    pub finalized: u64,
    pub waiting_requests: usize,
    pub waiting_handles: usize,
    pub held_answers: usize,
    pub held_votes: usize,
    pub doubtful_votes: usize,
    /// Doubtful votes on handles that nobody wanted when they came.
    pub unasked_votes: usize,
    /// The rest count from the start. This is every request that anyone has sent, repeats included.
    pub asked: u64,
    pub sealed: u64,
    /// Answers given out, repeats included.
    pub released: u64,
    pub shed: u64,
    /// Final blocks that were read again.
    pub loaded: u64,
    /// Values that came with a request, and with a path that held.
    pub proved: u64,
    /// Each operator's votes against an accepted digest.
    pub wrong_votes: Vec<u64>,
}
