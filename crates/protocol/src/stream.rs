//! The stream on which a node waits for an operator's votes: a WebSocket for each [`Class`], with postcard messages.
//!
//! A subscriber says once what it wants, and the operator pushes that whenever it exists. Nothing is repeated unless the
//! stream breaks, so traffic grows with arrivals and never with the backlog. A stream's end cancels all that it asked.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Class, Handle, SignedVotes, bounded::at_most, wire::MAX_ASK};

/// A larger message ends its stream.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most handles that a gateway may want of an operator on its covered stream. See [`Class::part_of`].
pub const MAX_WANTED_HANDLES: u64 = 1 << 20;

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

/// A key node also gets, unasked, the votes on marked values, on its stream of awaited reads.
impl Subscription for WantResults {
    const PATH: &'static str = "/v1/results";
    type Push = SignedVotes;
}

/// From a gateway, or anyone else, to an operator. `cancel` is applied first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantResults {
    /// Lists, by their [names](crate::list_name).
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub cancel: Vec<Handle>,
    /// Each list has the handles of one read, and gets [one vote](crate::Vote::on_list) as soon as the operator has
    /// computed them all. What a gateway wants is computed first.
    #[serde(deserialize_with = "at_most::<MAX_ASK, _, _>")]
    pub add: Vec<Vec<Handle>>,
}
