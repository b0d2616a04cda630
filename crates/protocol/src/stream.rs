//! The streams on which a node waits for another: a WebSocket for each [`Class`], with postcard messages.
//!
//! A subscriber says once what it wants, and its peer pushes that whenever it exists. Nothing is repeated unless the
//! stream breaks, so traffic grows with arrivals and never with the backlog. A stream's end cancels all that it asked.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Class, Handle, MAX_REQUEST_HANDLES, RequestId, SignedRequest, SignedVotes,
    bounded::at_most,
    checkpoint::ProvedValue,
    wire::{Answer, MAX_ASK},
};

/// A larger message ends its stream.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most ciphertexts that one message may fetch, so that their bytes fit in another.
pub const MAX_FETCH: usize = 1024;
/// The most handles that a key node may want of an operator on its covered stream. See [`Class::part_of`].
pub const MAX_WANTED_HANDLES: u64 = 1 << 20;
/// The credit that a request on the ledger takes. Its id does not show what it costs.
const ON_LEDGER_CREDIT: u64 = 16;

/// What a subscriber sends.
pub trait Subscription: Serialize + DeserializeOwned + Send + 'static {
    /// A stream's path is this, a slash, and the name of its class.
    const PATH: &'static str;
    /// What the other end sends.
    type Push: Serialize + DeserializeOwned + Send + 'static;

    /// Where the stream of this class is opened.
    fn path(class: Class) -> String {
        format!("{}/{}", Self::PATH, class.name())
    }
}

impl Subscription for WantShares {
    const PATH: &'static str = "/v1/shares";
    type Push = Shares;
}

impl Subscription for WantResults {
    const PATH: &'static str = "/v1/results";
    type Push = Results;
}

/// From a gateway, or anyone else, to a key node. `cancel` is applied first. A gateway cancels a payslip even if it has
/// been answered, since until then it counts as demand at operators that have not voted.
///
/// Each want takes its [`credit`](Want::credit). A subscriber starts with none, and may add a want whenever it has
/// some left. One that adds a want when it has none loses its stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantShares {
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub cancel: Vec<RequestId>,
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub add: Vec<Want>,
}

/// A request, and the block that its subscriber says allows it. That says where to look, and is not believed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// The reader has permanent grants on all its handles by `block`.
    Direct { signed: Arc<SignedRequest>, block: u64, delivery: Delivery },
    /// The request is in `block`.
    OnLedger { id: RequestId, block: u64 },
    /// The [shared request](crate::Request::is_shared) for this public handle is in `block`. The ledger's state can show
    /// that, so however old the request is, its block need not be read.
    Shared { handle: Handle, block: u64 },
}

/// What a gateway brings with a direct request, and what it needs back. None of it decides what is released.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The request's values, in order, or none. The key node fetches by itself whichever does not hold.
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    pub values: Vec<ProvedValue>,
    /// The answer should [leave out](Answer::omit_ciphertexts) the ciphertexts, which the gateway gets elsewhere.
    pub omits_ciphertexts: bool,
}

impl Want {
    /// A direct request that comes with nothing, and gets a whole answer.
    pub fn direct(signed: impl Into<Arc<SignedRequest>>, block: u64) -> Self {
        Self::Direct { signed: signed.into(), block, delivery: Delivery::default() }
    }

    /// The credit that it takes.
    pub fn credit(&self) -> u64 {
        match self {
            Self::Direct { signed, .. } => signed.request.cost(),
            Self::OnLedger { .. } | Self::Shared { .. } => ON_LEDGER_CREDIT,
        }
    }
}

/// From a key node. Each want ends with one answer or one refusal, unless it is cancelled first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// More credit. A busy key node gives it slowly, so that a backlog waits at the gateways.
    pub credit: u64,
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub answers: Vec<(RequestId, Answer)>,
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub refused: Vec<(RequestId, Refused)>,
}

/// Neither is a verdict: the same request may be wanted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refused {
    /// It is forged or expired, the named block does not allow it, or the block that did was reverted.
    NotAllowed,
    /// The key node dropped it to make room.
    Shed,
}

/// From a key node, or anyone else, to an operator. `cancel` is applied first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantResults {
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub cancel: Vec<Handle>,
    /// Wanted only for the sake of other key nodes, which may lack the vote and be too few to make a demand.
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub stand_by: Vec<Handle>,
    /// Each gets one vote, as soon as the operator has computed it. What enough key nodes want is computed first, unless
    /// they all only stand by.
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub add: Vec<Handle>,
    /// Unless it is empty, this gets one [`Results::Ciphertexts`] at once.
    #[serde(deserialize_with = "at_most::<MAX_FETCH, _, _>")]
    pub fetch: Vec<Handle>,
}

/// From an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Results {
    /// Votes that were wanted. A key node also gets, unasked, a list of all new results that its class may read.
    Votes(SignedVotes),
    /// Those of the fetched handles that it has.
    Ciphertexts(#[serde(deserialize_with = "at_most::<MAX_FETCH, _, _>")] Vec<(Handle, Bytes)>),
}
