//! A key node's machine, and its ends of streams.

use std::collections::HashMap;
use std::sync::Arc;

use rand::Rng;
use veilpay_keynode::{Bounds, Caller, KeyNode, SubscriberId, WantChecker};
use veilpay_protocol::{
    Network, PerClass, RequestId,
    stream::{Results, Shares, WantResults, WantShares},
};

use crate::{ledger::Ledger, state::view::View, stream::End};

pub struct SimKeyNode {
    pub view: View,
    pub machine: KeyNode,
    pub subscribers: Vec<Subscriber>,
    pub operators: PerClass<Vec<Option<End<WantResults, Results>>>>,
    /// It gives credit as usual, and keeps its answers.
    pub withholds: bool,
    pub checker: WantChecker,
    pub bounds: Bounds,
    /// Until then it hears of no block, and goes on answering.
    pub frozen_until_ms: u64,
}

/// A key node's end of a stream of wants.
pub struct Subscriber {
    /// The credit of the first push, and what the subscriber has left.
    pub window: Option<i64>,
    pub credit: i64,
    pub id: SubscriberId,
    pub caller: Caller,
    pub end: End<Shares, WantShares>,
    pub asked: HashMap<RequestId, Ways>,
}

/// How a stream has asked for a request. A forged one has not been asked for directly.
#[derive(Clone, Copy, Default)]
pub struct Ways {
    pub on_ledger: bool,
    pub direct: bool,
}

impl SimKeyNode {
    /// Some key nodes have hardly any memory, since reaching a bound must cost only time.
    pub fn new(network: &Network, index: usize, ledger: &Ledger, rng: &mut impl Rng) -> Self {
        let tiny = Bounds {
            waiting_handles: 24,
            answered_handles: 24,
            ciphertexts: 8,
            digests: 8,
            grants: 8,
            ..Bounds::default()
        };
        let bounds = if rng.gen_bool(0.3) { tiny } else { Bounds { ciphertexts: 1024, ..Bounds::default() } };
        Self {
            view: View::new(ledger.tips().finalized),
            machine: KeyNode::new(network, index, bounds, ledger.tips().finalized, 0),
            subscribers: Vec::new(),
            operators: PerClass::new(|_| network.operators.iter().map(|_| None).collect()),
            withholds: false,
            checker: WantChecker::new(Arc::new(network.clone())),
            bounds,
            frozen_until_ms: 0,
        }
    }
}
