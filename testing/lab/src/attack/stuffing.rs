//! Fills blocks with transactions that take as much of the ledger's time as it lets them, and then all of their gas.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{U64, U256};
use anyhow::Result;
use futures::{FutureExt, future::BoxFuture};
use serde::Deserialize;
use serde_json::json;
use veilpay_chain::{SendError, Tag, Tx};

use super::{Attacker, Form, Hostile};

const TRANSFER_GAS: u64 = 21_000;
const FEWEST_ROUNDS: u64 = 1000;
/// Of the most that the ledger let a call compute. A transaction that overran would be dropped, and burn nothing.
const SAFE_PERCENT: u64 = 60;

pub struct Stuffing {
    gas: u64,
    rounds: u64,
}

impl Stuffing {
    /// No call tells the most gas that one transaction may have, so this tries. The transfers use next to none.
    pub async fn prepare(attacker: &Attacker) -> Result<Self> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Block {
            gas_limit: U64,
        }

        let sender = &attacker.accounts[0].sender;
        let block: Block = sender.rpc().request("eth_getBlockByNumber", json!([Tag::Latest, false])).await?;
        let (mut allowed, mut refused) = (TRANSFER_GAS, block.gas_limit.to::<u64>().saturating_add(1));
        let mut last_taken = None;
        while refused - allowed > 1 {
            let gas = allowed.midpoint(refused);
            match sender.send(Tx::transfer(sender.address(), U256::ZERO).gas(gas).probe()).await {
                Ok(pending) => (allowed, last_taken) = (gas, Some(pending)),
                Err(SendError::Abandoned(_) | SendError::InsufficientFunds { .. }) => refused = gas,
                Err(error) => return Err(error.into()),
            }
        }
        if let Some(pending) = last_taken {
            pending.included().await?;
        }
        Ok(Self { gas: allowed, rounds: most_rounds(attacker).await * SAFE_PERCENT / 100 })
    }
}

/// The longest computation that the ledger runs in a call. On one that sets no limit, a block's time will do.
async fn most_rounds(attacker: &Attacker) -> u64 {
    let (account, block) =
        (&attacker.accounts[0], Duration::from_millis(attacker.ctx.population.scenario.ledger.block_ms));
    let mut rounds = FEWEST_ROUNDS;
    loop {
        let (more, began) = (rounds * 5 / 4, Instant::now());
        let call = Hostile::computeCall { rounds: U256::from(more) };
        if account.sender.rpc().call(account.contract, &call, Tag::Latest).await.is_err()
            || began.elapsed() > block
        {
            return rounds;
        }
        rounds = more;
    }
}

impl Form for Stuffing {
    fn describe(&self) -> String {
        format!(
            "transactions that each hash for {SAFE_PERCENT}% of the time that the ledger allows ({} rounds), and \
             then burn the rest of {} gas on an invalid instruction",
            self.rounds, self.gas
        )
    }

    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()> {
        async move {
            for (due_s, account) in
                attacker.attack.stream().due_times_s().zip((0..attacker.accounts.len()).cycle())
            {
                attacker.ctx.clock().until(due_s).await;
                let tx = Tx::call(
                    attacker.accounts[account].contract,
                    &Hostile::burnCall { rounds: U256::from(self.rounds) },
                )
                .gas(self.gas);
                attacker.spawn(async move |attacker| {
                    attacker.send(account, tx, 1).await;
                    Ok(())
                });
            }
        }
        .boxed()
    }
}
