//! A key node holds one share of the decryption key. It releases a decryption share only for a request that a
//! finalized block allows, and only of a ciphertext whose acceptance it has checked itself.
//!
//! - [`Requests`] and a [`CiphertextFetcher`] for each class make every such decision, and [`KeyNode`] is all of them
//!   together. They have no sockets, clock or secrets: events in, [`Action`]s out.
//! - [`Sealer`] holds the secrets, and does the arithmetic that the decisions call for.
//! - [`keygen`] decides each step of key generation.
//! - [`run`] is the shell that does their IO.

mod ceremony;
mod machine;
mod sealer;
mod shell;

pub use ceremony::founding_key;
pub use machine::{
    AccessCheck, Action, Attendance, Bounds, Caller, CheckedVotes, CheckedWant, CiphertextFetcher, Evidence,
    Fetched, Job, KeyNode, Load, NoCredit, Orders, Requests, Roll, RootQuery, Sample, Stats, SubscriberId,
    Ticket, Useful, WantChecker,
};
pub use sealer::Sealer;
pub use shell::{Status, run};
