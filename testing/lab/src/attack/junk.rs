//! Buys as much pad as it can, from many accounts that each look like a small firm waiting for a total.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use veilpay_chain::Tx;
use veilpay_scenario::Pad;

use super::{Attacker, Form, Hostile, schedule};

/// As in `Hostile.sol`.
const PER_SUM: usize = 50;
/// Few enough for a ledger that limits the time of one transaction.
const MOST_SUMS_IN_A_TURN: usize = 10;
const BASE_GAS: u64 = 300_000;
/// With its addition.
const GAS_PER_OPERATION: u64 = 60_000;
const GAS_PER_INPUT_BYTE: u64 = 16;

pub struct Junk {
    kind: Kind,
    input_bytes: u16,
}

/// In the order of `Hostile.Junk`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Input,
    Mul,
    Constant,
}

impl Junk {
    pub fn new(pad: &Pad, input_bytes: u16) -> Self {
        // All three cost about the same gas, so the pad decides.
        let costs = [(Kind::Constant, pad.add_ms), (Kind::Mul, pad.mul_ms), (Kind::Input, pad.input_ms)];
        let kind = costs.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).map_or(Kind::Input, |(kind, _)| kind);
        Self { kind, input_bytes }
    }
}

impl Form for Junk {
    fn describe(&self) -> String {
        let what = match self.kind {
            Kind::Input if self.input_bytes == 0 => "empty inputs",
            Kind::Input => &format!("inputs of {} random bytes", self.input_bytes),
            Kind::Mul => "multiplications",
            Kind::Constant => "constants",
        };
        format!(
            "{what}, from each account in turn, added to its running sum; each operation is a program of its own \
             and is marked; after every {PER_SUM} the sum and its negation are granted for ever, and requested both \
             on the ledger and at the gateways"
        )
    }

    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()> {
        let (stream, block_ms) = (attacker.attack.stream(), attacker.ctx.population.scenario.ledger.block_ms);
        // Short turns give every account an open request. With few accounts, they would only cost round trips.
        let sums_in_a_block =
            stream.per_s * block_ms as f64 / 1e3 / (PER_SUM * attacker.accounts.len()) as f64;
        let turn = PER_SUM * (sums_in_a_block as usize).clamp(1, MOST_SUMS_IN_A_TURN);
        let batches = schedule::by_block(stream, block_ms).flat_map(move |(_, due)| schedule::cut(due, turn));
        async move {
            for batch in batches {
                attacker.ctx.clock().until(stream.at_s + batch.start as f64 / stream.per_s).await;
                let (account, count) = (batch.start / turn % attacker.accounts.len(), batch.len() as u64);
                let call = Hostile::junkCall { kind: self.kind as u8, count, inputBytes: self.input_bytes };
                let gas =
                    BASE_GAS + (GAS_PER_OPERATION + GAS_PER_INPUT_BYTE * u64::from(self.input_bytes)) * count;
                let tx = Tx::call(attacker.accounts[account].contract, &call);
                attacker.spawn(async move |attacker| {
                    let sums = attacker.emit(account, tx.gas(gas), count).await?;
                    attacker.request_on_ledger(account, &sums, &[]).await
                });
            }
        }
        .boxed()
    }
}
