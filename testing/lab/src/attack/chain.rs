//! Grows chains that no number of slots can shorten, and keeps asking for their far ends.

use std::sync::Arc;

use anyhow::Result;
use futures::{FutureExt, future::BoxFuture, future::try_join_all};
use parking_lot::Mutex;
use veilpay_chain::Tx;
use veilpay_protocol::MAX_REQUEST_HANDLES;

use super::{Attacker, Form, Hostile, attacker::List, schedule};

const REQUESTED_LINKS: usize = 100;
/// Few enough for a ledger that limits the time of one transaction.
const LINKS_IN_A_TRANSACTION: usize = 2000;
/// Up to 256. The ledger, and all who follow it, pay far more for a program than for an operation.
const LINKS_PER_PROGRAM: u16 = 1;
const BASE_GAS: u64 = 300_000;
const GAS_PER_LINK: u64 = 25_000;
const GAS_PER_GRANT: u64 = 5_000;

pub struct Chain;

impl Form for Chain {
    fn describe(&self) -> String {
        format!(
            "multiplications by one, {LINKS_PER_PROGRAM} in each program and all marked; in every block, each \
             chain's last {REQUESTED_LINKS} links are granted for ever, and requested both on the ledger and \
             at the gateways"
        )
    }

    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()> {
        let blocks =
            schedule::by_block(attacker.attack.stream(), attacker.ctx.population.scenario.ledger.block_ms);
        let ends: Vec<Arc<Mutex<Vec<List>>>> = attacker.accounts.iter().map(|_| Arc::default()).collect();
        async move {
            for (due_s, links) in blocks {
                attacker.ctx.clock().until(due_s).await;
                for (account, end) in ends.iter().enumerate() {
                    let links = schedule::share(&links, account, ends.len());
                    attacker.spawn(|attacker| extend(attacker, account, links, end.clone()));
                }
            }
        }
        .boxed()
    }
}

/// `end` holds the lists that grant the last links of the account's chain.
async fn extend(
    attacker: Arc<Attacker>,
    account: usize,
    links: usize,
    end: Arc<Mutex<Vec<List>>>,
) -> Result<()> {
    let parts = schedule::cut(0..links, LINKS_IN_A_TRANSACTION).map(|part| {
        let shown = REQUESTED_LINKS.saturating_sub(links - part.end).min(part.len());
        let call =
            Hostile::extendCall { links: part.len() as u64, shown: shown as u64, size: LINKS_PER_PROGRAM };
        let gas = BASE_GAS + GAS_PER_LINK * call.links + GAS_PER_GRANT * call.shown;
        attacker.emit(account, Tx::call(attacker.accounts[account].contract, &call).gas(gas), call.links)
    });
    let fresh = try_join_all(parts).await?;
    let lists = {
        let mut end = end.lock();
        // No list is empty, so this many always reach back far enough.
        end.extend(fresh.into_iter().flatten());
        let stale = end.len().saturating_sub(REQUESTED_LINKS);
        end.drain(..stale);
        end.clone()
    };
    let last = lists.concat();
    let parts = last[last.len().saturating_sub(REQUESTED_LINKS)..].chunks(MAX_REQUEST_HANDLES);
    attacker.request_on_ledger(account, &parts.map(List::from).collect::<Vec<_>>(), &lists).await
}
