//! One file for each way to misbehave.

pub mod cut;
pub mod direct_probe;
pub mod equivocate;
pub mod freeze;
pub mod lie_gateway;
pub mod lie_key_node;
pub mod lie_operator;
pub mod muzzle;
pub mod pester;
pub mod prowl;
pub mod slow;
pub mod spam;
pub mod stall;
pub mod withhold;

use std::sync::Arc;

use veilpay_protocol::{Identity, Network};

/// What it takes to sign in a node's name.
#[derive(Clone)]
pub struct Signer {
    pub network: Arc<Network>,
    pub identity: Identity,
}
