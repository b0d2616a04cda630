//! Drives the real follower, scheduler, checkpoint turns, catch-up, subscriptions, key node, gateway and hedge on a
//! virtual clock.
//!
//! A seed fixes everything: the committee, the liars, the graphs, the reorganizations, each message's delay,
//! loss or repetition, and each crash. A run is a storm followed by a calm. Safety is asserted throughout, and
//! by the end of the calm everything finalized must be recorded and answered. A failure is a panic.
//!
//! Ciphertexts are plain integers and answers are not sealed: the cipher has tests of its own.

mod access;
mod adopter;
mod bad_gateway;
mod blocks;
mod catch_up;
mod counts;
mod crowd;
mod endpoint;
mod gateway;
mod invariants;
mod key_node;
mod ledger;
mod load;
mod lull;
mod operator;
mod quotas;
mod readers;
mod roll_call;
mod session;
mod state;
mod straggler;
mod stream;
mod succession;
mod tables;
mod view;
mod votes;
mod world;

pub use counts::{Counted, Counts};
pub use roll_call::run_roll_call;
pub use straggler::{
    Mishap, served_payslips_ahead_of_a_new_one, wait_of_a_new_payslip_ms, work_ahead_of_a_straggler,
};
pub use succession::run_with_changes;
pub use tables::run_with_tables;
pub use world::run;
