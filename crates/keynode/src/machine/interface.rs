//! What the machine and its shell say to each other.

use serde::{Deserialize, Serialize};
use veilpay_protocol::{Handle, RequestId};

#[cfg(doc)]
use super::KeyNode;
use super::{AccessCheck, Evidence, Fetch, Job};

/// Limits on memory and work, and the `[keynode]` table of `node.toml`. Reaching one costs time, never an answer.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bounds {
    /// Handles named by requests that have no answer yet.
    pub waiting_handles: usize,
    /// Handles named by the answers that are kept.
    pub answered_handles: usize,
    /// Accepted ciphertexts, and the work done on each, kept for further requests.
    pub ciphertexts: usize,
    /// Each operator's newest votes, kept for requests that are yet to be seen and as evidence.
    pub votes_per_operator: usize,
    /// Permanent grants, kept to save asking the ledger.
    pub grants: usize,
    /// The work done for grantors without a quota. It is done however busy the node is, and no more however idle.
    pub best_effort_limbs_per_s: u64,
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            waiting_handles: 1 << 18,
            answered_handles: 1 << 16,
            ciphertexts: 1 << 16,
            votes_per_operator: 1 << 13,
            grants: 1 << 18,
            best_effort_limbs_per_s: 4_000,
        }
    }
}

/// Who asks for an answer. It decides whose allowance is used, and never what is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Gateway(usize),
    /// Everyone else shares one small allowance.
    Other,
}

/// What the shell should do. Only `Prepare` must be answered: any call that fails is made again in time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Reply to [`KeyNode::on_pulled_votes`].
    AskVotes {
        operator: usize,
        handles: Vec<Handle>,
    },
    /// Reply to [`KeyNode::on_proofs`], with the roots that the ledger has for the proofs' batches.
    AskProofs {
        operator: usize,
        handles: Vec<Handle>,
    },
    /// Reply to [`KeyNode::on_ciphertexts`].
    Fetch(Fetch),
    /// Tell every operator that readers wait for these handles.
    Demand(Vec<Handle>),
    /// Reply to [`KeyNode::on_access`].
    CheckAccess(AccessCheck),
    /// Whoever waits for one of these requests should ask again. So should everyone when a block becomes final
    /// or is read again.
    Wake(Vec<RequestId>),
    /// Read this finalized block, for [`KeyNode::on_reloaded`].
    Reload {
        block: u64,
    },
    /// Seal an answer, for [`KeyNode::on_prepared`] and for nobody else: its request may not be final.
    Prepare(Job),
    Keep(Evidence),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub head: u64,
    pub finalized: u64,
    pub waiting_requests: usize,
    pub waiting_handles: usize,
    pub held_answers: usize,
    pub held_votes: usize,
    /// Answers made since the start.
    pub prepared: u64,
    /// Requests shed since the start.
    pub shed: u64,
    /// Blocks read again since the start.
    pub reloaded: u64,
    /// Each operator's votes against an accepted digest since the start.
    pub wrong_votes: Vec<u64>,
}
