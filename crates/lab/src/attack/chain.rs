//! Grows chains that no number of slots can shorten, and keeps asking for their far ends.

use std::sync::Arc;

use anyhow::Result;
use futures::{FutureExt, future::BoxFuture, future::try_join_all};
use parking_lot::Mutex;
use veilpay_chain::Tx;
use veilpay_protocol::Handle;

use super::{Attacker, Form, Hostile, schedule};

const REQUESTED_LINKS: usize = 100;
/// About 100 million gas, so that a block always has room for one.
const LINKS_IN_A_TRANSACTION: usize = 20_000;
const BASE_GAS: u64 = 300_000;
const GAS_PER_LINK: u64 = 8_000;
const GAS_PER_GRANT: u64 = 40_000;

pub struct Chain;

impl Form for Chain {
    fn describe(&self) -> String {
        format!(
            "multiplications by one; in every block, requests for each chain's last {REQUESTED_LINKS} links \
             go straight to the ledger"
        )
    }

    fn play(self: Arc<Self>, attacker: Arc<Attacker>) -> BoxFuture<'static, ()> {
        let blocks =
            schedule::by_block(attacker.attack.stream(), attacker.stage.cast.scenario.ledger.block_ms);
        let ends: Vec<Arc<Mutex<Vec<Handle>>>> = attacker.accounts.iter().map(|_| Arc::default()).collect();
        async move {
            for (due_s, links) in blocks {
                attacker.stage.clock().until(due_s).await;
                for (account, end) in ends.iter().enumerate() {
                    let links = schedule::share(&links, account, ends.len());
                    attacker.spawn(|attacker| extend(attacker, account, links, end.clone()));
                }
            }
        }
        .boxed()
    }
}

/// `end` holds the last links of the account's chain.
async fn extend(
    attacker: Arc<Attacker>,
    account: usize,
    links: usize,
    end: Arc<Mutex<Vec<Handle>>>,
) -> Result<()> {
    let parts = schedule::cut(0..links, LINKS_IN_A_TRANSACTION).map(|part| {
        let shown = REQUESTED_LINKS.saturating_sub(links - part.end).min(part.len());
        let call = Hostile::extendCall { links: part.len() as u64, shown: shown as u64 };
        let gas = BASE_GAS + GAS_PER_LINK * call.links + GAS_PER_GRANT * call.shown;
        attacker.emit(account, Tx::call(attacker.accounts[account].contract, &call).gas(gas), call.links)
    });
    let fresh = try_join_all(parts).await?;
    let last = {
        let mut end = end.lock();
        end.extend(fresh.into_iter().flatten());
        *end = end[end.len().saturating_sub(REQUESTED_LINKS)..].to_vec();
        end.clone()
    };
    attacker.request_on_ledger(account, &last).await
}
