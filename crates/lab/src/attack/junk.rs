//! Buys as much pad as it can, from many accounts that each look like a small firm waiting for a total.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use veilpay_chain::Tx;
use veilpay_scenario::Pad;

use super::{Attacker, Form, Hostile, schedule};

/// As in `Hostile.sol`. An account sends this many before the next has its turn, so each soon has a request open.
const PER_SUM: usize = 50;
const BASE_GAS: u64 = 300_000;
/// With its addition.
const GAS_PER_OPERATION: u64 = 20_000;

/// In the order of `Hostile.Junk`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Junk {
    Input,
    Mul,
    Constant,
}

impl Junk {
    pub fn new(pad: &Pad) -> Self {
        // All three cost about 5,000 gas, so the pad decides.
        let costs = [(Self::Constant, pad.add_ms), (Self::Mul, pad.mul_ms), (Self::Input, pad.input_ms)];
        costs.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).map_or(Self::Input, |(junk, _)| junk)
    }
}

impl Form for Junk {
    fn describe(&self) -> String {
        let what = match self {
            Self::Input => "empty inputs",
            Self::Mul => "multiplications",
            Self::Constant => "constants",
        };
        format!(
            "{what}, {PER_SUM} from each account in turn, added to its running sum; \
             requests for the sum and its negation go straight to the ledger"
        )
    }

    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()> {
        let (stream, block_ms) = (attacker.attack.stream(), attacker.stage.cast.scenario.ledger.block_ms);
        let batches = schedule::by_block(stream, block_ms).flat_map(|(_, due)| schedule::cut(due, PER_SUM));
        async move {
            for batch in batches {
                attacker.stage.clock().until(stream.at_s + batch.start as f64 / stream.per_s).await;
                let (account, count) = (batch.start / PER_SUM % attacker.accounts.len(), batch.len() as u64);
                let call = Hostile::junkCall { kind: *self as u8, count };
                let tx = Tx::call(attacker.accounts[account].contract, &call);
                attacker.spawn(async move |attacker| {
                    let sums =
                        attacker.emit(account, tx.gas(BASE_GAS + GAS_PER_OPERATION * count), count).await?;
                    attacker.request_on_ledger(account, &sums).await
                });
            }
        }
        .boxed()
    }
}
