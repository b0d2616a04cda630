//! A key node holds one share of the decryption key. It releases a decryption share only for a read that a
//! finalized block allows, and only of a ciphertext whose acceptance it has checked itself.
//!
//! It keeps no request. A gateway sends it a batch of reads, and it answers or refuses each at once.
//!
//! - [`Checker`], [`Judge`] and [`Tally`] make every such decision. They have no sockets, clock or secrets.
//! - [`Sealer`] holds the secrets, and does the arithmetic that the decisions call for.
//! - [`Roll`] decides which operators should lose their seats.
//! - [`run`] is the shell that does their IO, and takes the node's part in its committee.

mod ceremony;
mod machine;
mod roll;
mod sealer;
mod shell;

pub use ceremony::founding_key;
pub use machine::{
    Bounds, CheckedBatch, CheckedVotes, Checker, Evidence, Findings, Job, Judge, LookUp, Tally,
};
pub use roll::{Attendance, Findings as RollFindings, Reply, Roll, Sample, Spare};
pub use sealer::Sealer;
pub use shell::{Stats, Status, run};
