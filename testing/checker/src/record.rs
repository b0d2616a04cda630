//! What a history is made of.
//!
//! Variants are stored by position, so new ones go last.

use alloy_primitives::{Address, B256, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Sample, Violation};

/// A record and when it happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Unix time on the recorder's machine.
    pub at_ms: u64,
    pub record: Record,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    // Written by clients.
    /// What an input encrypts. One that must be rejected is recorded as zero.
    Input { handle: B256, value: i128 },
    /// A decryption request was sent. `entitled` says that an answer is owed even if the request never
    /// reaches the ledger. The checker's own access list decides for one that does, and for one that
    /// permanent grants allow.
    Asked { request: B256, reader: Address, handles: Vec<B256>, entitled: bool },
    /// The client holds verified plaintext, one value for each handle asked.
    Answered { request: B256, opened: Vec<Opened> },
    /// The client was turned away. That does not excuse a request that was owed an answer.
    Refused { request: B256, reason: String },
    /// The client no longer wants this answer, as when a reorganization dropped the payment it was about.
    /// That excuses no refusal of a reader whose access was final.
    Withdrawn { request: B256 },
    /// What the application's own arithmetic says that a handle holds.
    Expected { handle: B256, value: i128, what: String },
    /// A violation that only the application can see, such as a payment made twice.
    Finding { violation: Violation, text: String },
    /// Answers no longer count. If the faults left too few nodes to accept a handle, or too few to answer a
    /// request, those that still wait are delayed and break no promise.
    Ended { can_accept: bool, can_answer: bool },

    // Written by fronts.
    /// From now on, all that this node sends is recorded, by a clock that is off by at most so much.
    Watching { node: Watched, clock_error_ms: u64 },
    /// (handle, digest) pairs that left an operator, true or not. A list has a name and a digest of its own.
    Votes { operator: u8, votes: Vec<(B256, B256)> },
    /// An operator's signature on a checkpoint left it.
    Endorsement { operator: u8, batch: u64, root: B256 },
    /// Shares left a key node. `finalized` was read from the ledger afterwards, so it is never lower than
    /// what the node knew. `tampered` shares were spoiled by the front and can open nothing.
    Shares { key_node: u8, finalized: u64, tampered: bool, released: Vec<Released> },
    /// A key node signed that a request's handles hold these values, for anyone to see. `values` are those
    /// that it was asked to sign, and `signatures` what it gave.
    Signed { key_node: u8, request: B256, values: Vec<i128>, signatures: Vec<Bytes> },

    // Written by the witness of the ledger.
    /// Comes before any [`Record::Block`].
    Setup(Setup),
    /// The ledger called this block its newest final one.
    Finalized { number: u64, hash: B256 },
    /// Every handle up to this block has had its time to be accepted.
    Drained { through: u64 },
    /// The finalized ledger as it stood after the run, in order.
    Block(FinalBlock),
    /// The call data of a transaction that recorded checkpoints.
    Certificate { calldata: Bytes },
    /// The digests that operators gave for a batch's distinct handles, in order of first emission. They give the
    /// recorded root, or else more operators agreed on them than may lie.
    Manifest { batch: u64, digests: Vec<B256> },

    /// For whoever reads the history: a fault began or ended, a reorganization was forced.
    Note { text: String },

    /// Written by fronts: a key node answered this under a permit. One record serves for all key nodes.
    Direct(DirectRequest),
    /// Written by fronts: a replica of the ledger has called this block final.
    SeenFinal { number: u64 },
    /// Written by a front that was put before a running operator, which may have endorsed blocks up to `head` unseen.
    Joined { operator: u8, head: u64 },
    /// Stands for the end of a file, if that is missing.
    Torn,
    /// Its writer came to the end of its work. A file without one may lack any number of frames.
    Flushed,
    /// Some fronts record only this sample of the votes and shares.
    Sampled(Sample),
    /// Written by clients: what a table's inputs encrypt, by the Keccak hash of their bytes. `None` if they must be
    /// rejected.
    Batch { hash: B256, values: Option<Vec<i128>> },
}

/// One decrypted handle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opened {
    pub value: i128,
    /// Of the ciphertext that the shares were for.
    pub digest: B256,
    /// Whose shares were combined.
    pub key_nodes: Vec<u8>,
}

/// The shares for one request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Released {
    pub request: B256,
    pub way: Way,
    /// The block that the key node said was final, as it answered.
    pub block: u64,
    /// Of the ciphertext behind each of the request's handles. Empty if the reply did not say.
    pub digests: Vec<B256>,
}

/// How a key node was asked, which decides what must allow its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Way {
    /// For a request that the ledger took.
    Ledger,
    /// With a permit, which rests on permanent grants alone.
    Direct,
}

/// A read and its permit, as they were shown to a key node. It may be forged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectRequest {
    pub id: B256,
    pub reader: Address,
    pub handles: Vec<B256>,
    pub is_folded: bool,
    pub session_key: B256,
    pub app: Address,
    pub expires_at: u64,
    pub block_number: u64,
    pub block_hash: B256,
    pub gateways: B256,
    /// On the permit.
    pub signature: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Watched {
    Operator(u8),
    KeyNode(u8),
}

/// The network that the history is about.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    pub chain_id: u64,
    pub executor: Address,
    pub decryption: Address,
    /// An upgraded network has these two as well. They hash and sign under the first ones' addresses.
    pub second_executor: Option<Address>,
    pub second_decryption: Option<Address>,
    pub committees: Address,
    pub checkpoints: Address,
    /// The first ones. Records number later members on from these, in the order in which they were seated.
    pub operators: Vec<Address>,
    pub operator_quorum: u8,
    /// They are numbered before any other later operator, whether or not they get a seat.
    #[serde(default)]
    pub spares: Vec<Address>,
    pub key_nodes: Vec<Address>,
    pub key_threshold: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FinalBlock {
    pub number: u64,
    pub hash: B256,
    pub parent: B256,
    /// Whether the receipts that these logs came from hash to the header's root.
    pub complete: bool,
    pub logs: Vec<Log>,
}

/// A log as the ledger holds it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Log {
    pub address: Address,
    pub topics: Vec<B256>,
    pub data: Bytes,
}
