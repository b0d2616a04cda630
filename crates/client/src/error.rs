use std::fmt;

use veilpay_chain::{RpcError, VerifyError};
use veilpay_protocol::{Address, Handle, RequestError};

/// Why a call gave no result. A delay is never a verdict: asking again may succeed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Error {
    /// The ledger itself says so, and not just a gateway.
    #[error("the access list does not let this account read these handles")]
    Denied,
    #[error(
        "the gateways take the permit or the request to have expired; check this machine's clock and ask again"
    )]
    Expired,
    #[error(transparent)]
    Malformed(#[from] RequestError),
    #[error("the request is not in a block yet; is the ledger making blocks?")]
    NotIncluded,
    #[error(
        "time ran out while the ledger was searched for this account's grants; name them, or wait longer"
    )]
    StillSearching,
    #[error("the request's block is not final yet; ask again shortly")]
    NotFinal,
    #[error(
        "the ledger's endpoint has not heard yet that block {0} is final; ask again later, or use another"
    )]
    LateFinality(u64),
    #[error("the operators are still computing; ask again later")]
    Computing,
    #[error("too few key nodes are answering; ask again once they are back")]
    TooFewKeyNodes,
    #[error("the gateways are limiting this account's requests; ask less often")]
    RateLimited,
    #[error("no gateway gives a usable answer")]
    NoGateway,
    #[error("the handle's checkpoint is not recorded in a final block yet; ask again later")]
    NotRecorded,
    #[error("the key nodes have not generated the network's key yet")]
    NoKey,
    #[error(transparent)]
    UnverifiedNetwork(VerifyError),
    #[error("{0} was not created from the expected code by this network's app registry")]
    UnverifiedApp(Address),
    #[error("{app} does not hold {handle}, which belongs to another contract")]
    ForeignHandle { app: Address, handle: Handle },
    #[error("this sum's limbs are too large to normalize; start the sum anew")]
    CarriesTooLarge,
    #[error("carries need every limb of the sum; decrypt it with `unfolded`")]
    Folded,
    #[error("the value is below zero, or does not fit 64 bits")]
    Negative,
    #[error("the ledger now has another network key, so inputs made with this client would count as zero")]
    KeyChanged,
    #[error("input {index} would count as zero: it was made for another sender, contract, width or network")]
    BadInput { index: usize },
    #[error(
        "this contract is of the first release, and takes a public value only from founding key nodes, too many of whom have left"
    )]
    FoundersLeft,
    #[error(transparent)]
    Ledger(#[from] RpcError),
    #[error(transparent)]
    Cipher(#[from] veilpay_cipher::Error),
}

impl Error {
    /// Whether the ledger may have dropped the block that was asked about.
    pub fn may_lack_the_block(&self) -> bool {
        matches!(self, Self::Ledger(error) if error.may_lack_the_block())
    }

    /// Whether time ran out while the network was still at work, or out of reach.
    pub fn is_delay(&self) -> bool {
        use Error::*;
        match self {
            NotIncluded | NotFinal | Computing | TooFewKeyNodes | RateLimited | NoGateway | NotRecorded
            | NoKey | StillSearching | LateFinality(_) => true,
            Ledger(error) => error.is_transient(),
            UnverifiedNetwork(error) => !error.is_mismatch(),
            Denied
            | Expired
            | Malformed(_)
            | UnverifiedApp(_)
            | ForeignHandle { .. }
            | CarriesTooLarge
            | Folded
            | Negative
            | FoundersLeft
            | Cipher(_) => false,
            KeyChanged | BadInput { .. } => false,
        }
    }
}

impl From<VerifyError> for Error {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::Ledger(error) => Self::Ledger(error),
            other => Self::UnverifiedNetwork(other),
        }
    }
}

/// What a decryption is waiting for. This is the gateways' word, and no result rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// A block that holds the request.
    Inclusion,
    /// The block that allows it to be final.
    Finality,
    /// A quorum of operators to agree on its ciphertexts.
    Computation,
    /// A threshold of key nodes to answer.
    KeyNodes,
    /// A gateway that has told it to come back later.
    RateLimit,
    /// Any gateway to reply.
    Gateway,
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Inclusion => "waiting for the request to get into a block",
            Self::Finality => "waiting for the block to become final",
            Self::Computation => "waiting for the operators to compute and agree",
            Self::KeyNodes => "waiting for more key nodes to answer",
            Self::RateLimit => "waiting out a rate limit",
            Self::Gateway => "waiting for a gateway that answers",
        })
    }
}

impl From<Waiting> for Error {
    fn from(waiting: Waiting) -> Self {
        match waiting {
            Waiting::Inclusion => Self::NotIncluded,
            Waiting::Finality => Self::NotFinal,
            Waiting::Computation => Self::Computing,
            Waiting::KeyNodes => Self::TooFewKeyNodes,
            Waiting::RateLimit => Self::RateLimited,
            Waiting::Gateway => Self::NoGateway,
        }
    }
}
