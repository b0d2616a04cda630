//! A key node's machines, and its ends of streams.

use rand::Rng;
use veilpay_keynode::{Bounds, Checker, Judge, Tally};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{Network, SignedVotes};

use crate::{ledger::Ledger, state::view::View, stream::End};

pub struct SimKeyNode {
    pub view: View,
    pub checker: Checker,
    pub judge: Judge,
    pub tally: Tally,
    /// On which operators send their lists.
    pub operators: Vec<Option<End<WantResults, SignedVotes>>>,
    /// It answers probes, and nothing else.
    pub withholds: bool,
    pub bounds: Bounds,
    /// Until then it hears of no block, and goes on answering.
    pub frozen_until_ms: u64,
    pub released: u64,
}

impl SimKeyNode {
    /// Some key nodes have hardly any memory, since reaching a bound must cost only time.
    pub fn new(network: &Network, ledger: &Ledger, rng: &mut impl Rng) -> Self {
        let tiny = Bounds { digests: 8, grants: 8, ..Bounds::default() };
        Self::start(network, ledger, if rng.gen_bool(0.3) { tiny } else { Bounds::default() })
    }

    pub fn start(network: &Network, ledger: &Ledger, bounds: Bounds) -> Self {
        let finalized = &ledger.chain[ledger.finalized];
        Self {
            view: View::new(finalized.id()),
            checker: Checker::default(),
            judge: Judge::new(bounds, finalized.id(), finalized.timestamp),
            tally: Tally::new(network, bounds),
            operators: network.operators.iter().map(|_| None).collect(),
            withholds: false,
            bounds,
            frozen_until_ms: 0,
            released: 0,
        }
    }
}
