//! Fills blocks with transactions that do nothing but use up gas.

use std::sync::Arc;

use alloy_primitives::{U64, U256};
use anyhow::Result;
use futures::{FutureExt, future::BoxFuture};
use serde::Deserialize;
use serde_json::json;
use veilpay_chain::{SendError, Tag, Tx};

use super::{Attacker, Form, Hostile};

const TRANSFER_GAS: u64 = 21_000;

pub struct Stuffing {
    gas: u64,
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
        Ok(Self { gas: allowed })
    }
}

impl Form for Stuffing {
    fn describe(&self) -> String {
        format!("transactions that each burn {} gas on an invalid instruction", self.gas)
    }

    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()> {
        async move {
            for (due_s, account) in
                attacker.attack.stream().due_times_s().zip((0..attacker.accounts.len()).cycle())
            {
                attacker.stage.clock().until(due_s).await;
                let tx = Tx::call(attacker.accounts[account].contract, &Hostile::burnCall {}).gas(self.gas);
                attacker.spawn(async move |attacker| {
                    attacker.send(account, tx, 1).await;
                    Ok(())
                });
            }
        }
        .boxed()
    }
}
