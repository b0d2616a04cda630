//! The real contracts in one process, with plaintext in place of the cipher and the nodes.

mod chain;
mod desk;
mod party;
mod plain;
mod released;

pub use self::{
    chain::Code,
    desk::{Desk, Setup, dollars, month, payday, rows},
    party::{Party, World},
};
