//! Asks for the largest answers that there are, about more handles than any cache holds, and pays no gas.
//! Each handle of a request is granted in another list, so that the request is as long and as costly to check as any.

use std::sync::Arc;

use anyhow::Result;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use rand::Rng;
use rayon::prelude::*;
use veilpay_chain::Tx;
use veilpay_protocol::{MAX_LIMBS, MAX_REQUEST_HANDLES};

use super::{
    Attacker, Form, Hostile,
    attacker::{List, granted},
    schedule,
};
use crate::prover::{Destination, Prover, bytes_of};

const HANDLES: usize = 75_000;
/// The sums of 32 inputs, two at a time. That takes few proofs, and no ciphertext is a trivial one.
const HANDLES_IN_A_TRANSACTION: usize = 1024;
const STOCKED_AT_ONCE: usize = 256;
const BASE_GAS: u64 = 300_000;
const GAS_PER_INPUT: u64 = 300_000;
const GAS_PER_HANDLE: u64 = 60_000;

pub struct Reader {
    /// By account.
    lists: Vec<Vec<List>>,
}

impl Reader {
    pub async fn prepare(attacker: &Attacker, prover: &Prover) -> Result<Self> {
        let accounts = attacker.accounts.len();
        // A short attack would never come round to the rest.
        let wanted = HANDLES.min(attacker.attack.stream().count().saturating_mul(MAX_REQUEST_HANDLES));
        let each = wanted.div_ceil(accounts).max(1).next_multiple_of(MAX_REQUEST_HANDLES);
        let stocks = stream::iter(0..accounts).map(|account| stock(attacker, prover, account, each));
        Ok(Self { lists: stocks.buffered(STOCKED_AT_ONCE).try_collect().await? })
    }
}

async fn stock(attacker: &Attacker, prover: &Prover, account: usize, count: usize) -> Result<Vec<List>> {
    let (mut rng, account) = (attacker.rng(&format!("stock/{account}")), &attacker.accounts[account]);
    let to = Destination { app: account.contract, sender: account.sender.address() };
    let mut lists = Vec::new();
    for part in schedule::cut(0..count, HANDLES_IN_A_TRANSACTION) {
        let values: Vec<u64> = (0..=(part.len() - 1).isqrt()).map(|_| rng.r#gen()).collect();
        let prove = move |prover: &Prover| {
            values.into_par_iter().map(|value| prover.prove(to, value, MAX_LIMBS)).collect()
        };
        let call = Hostile::stockCall { inputs: bytes_of(prover.run(prove).await), count: part.len() as u64 };
        let gas = BASE_GAS + GAS_PER_INPUT * call.inputs.len() as u64 + GAS_PER_HANDLE * call.count;
        let pending = account.sender.send(Tx::call(to.app, &call).gas(gas)).await?;
        lists.extend(granted(&*pending.included().await?));
    }
    Ok(lists)
}

impl Form for Reader {
    fn describe(&self) -> String {
        let count: usize = self.lists.iter().flatten().map(Vec::len).sum();
        format!(
            "{MAX_REQUEST_HANDLES} of {count} handles of {MAX_LIMBS} limbs in rotation, marked and granted for ever, \
             read directly; each handle is in another list, and the request shows them all; a request stays open until it is served or meets a rate limit"
        )
    }

    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()> {
        async move {
            for (number, due_s) in attacker.attack.stream().due_times_s().enumerate() {
                attacker.ctx.clock().until(due_s).await;
                let (turn, account) = (number / self.lists.len(), number % self.lists.len());
                let (own, first) = (&self.lists[account], turn * MAX_REQUEST_HANDLES);
                let pick = |at: usize| {
                    (own[at % own.len()][at / own.len() % MAX_REQUEST_HANDLES], own[at % own.len()].clone())
                };
                let (handles, grants): (Vec<_>, Vec<_>) =
                    (first..first + MAX_REQUEST_HANDLES).map(pick).unzip();
                attacker.spawn(async move |attacker| {
                    attacker.request_through_gateway(account, &handles, &grants).await;
                    Ok(())
                });
            }
        }
        .boxed()
    }
}
