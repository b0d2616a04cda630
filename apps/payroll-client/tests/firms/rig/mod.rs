//! The real contracts in one process, with plaintext in place of the cipher and the nodes.

mod chain;
mod desk;
mod earlier_calls;
mod first_release;
mod party;
mod plain;
mod released;

pub use self::{
    chain::Code,
    desk::{Desk, RATES, Setup, dollars, month, payday, rows},
    party::{Party, World},
};
