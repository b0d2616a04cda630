//! Puts the roll's findings on the ledger, where a threshold of them give a seat to a spare.
//!
//! Marks cost gas, so none is sent unless a spare is ready.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::join_all;
use metrics::gauge;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use veilpay_chain::{Rpc, Sender, Tag, Tx, Watcher};
use veilpay_node::Peer;
use veilpay_protocol::Address;
use veilpay_protocol::abi::Spares::{Marks, markCall};
use veilpay_protocol::wire::SPARE_PATH;

use super::calling::{MAX_REPLY_BYTES, ROUND, RollCall, TICK};
use super::machine::Findings;

/// `Spares.MARK_LIFETIME`
const LIFETIME_S: u64 = 120;
const INCLUSION_TIMEOUT: Duration = Duration::from_secs(LIFETIME_S / 2);
/// Whoever happens to mark last also pays for the swaps.
const SWAPPING_GAS: u64 = 1_500_000;

/// What a key node has of one spare.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spare {
    pub address: Address,
    /// It could take a seat.
    pub ready: bool,
}

impl RollCall {
    /// The seats that it would give to spares.
    pub fn marked(&self) -> Vec<u32> {
        let found = self.roll.lock().findings(0, self.now_ms());
        seats_in(found.absent | found.lying)
    }

    /// In the order in which they get seats.
    pub fn spares(&self) -> Vec<Spare> {
        let (sitting, ready) = (self.ctx.sitting(), self.ready.lock());
        sitting
            .spares
            .iter()
            .map(|it| Spare { address: it.address, ready: ready.contains(&it.address) })
            .collect()
    }

    pub(super) async fn keep_marking(&self, rpc: &Rpc) -> Infallible {
        let probe = async {
            loop {
                let found = self.ready_spares().await;
                gauge!("veilpay_keynode_spares_ready").set(found.len() as f64);
                *self.ready.lock() = found;
                sleep(ROUND).await;
            }
        };
        let mark = async {
            // An earlier run of this node may have left some.
            let (mut may_have_marks, mut last_problem) = (true, None);
            loop {
                let ready = self.ready.lock().clone();
                let problem =
                    self.mark(rpc, &ready, &mut may_have_marks).await.err().map(|it| format!("{it:#}"));
                if problem.is_some() && problem != last_problem {
                    tracing::warn!(problem, "cannot mark the operators' seats; trying again");
                }
                last_problem = problem;
                sleep(TICK).await;
            }
        };
        tokio::select! { never = probe => never, never = mark => never }
    }

    async fn ready_spares(&self) -> Vec<Address> {
        let sitting = self.ctx.sitting();
        gauge!("veilpay_keynode_spares").set(sitting.spares.len() as f64);
        let probes = sitting.spares.iter().map(async |spare| {
            let peer = Peer::operator(&sitting, spare).with_max_reply_bytes(MAX_REPLY_BYTES);
            peer.get(SPARE_PATH, ROUND).await.ok().map(|_| spare.address)
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// The seats' holders, and what is found of them. `spares` gives the order of its bits.
    fn findings(&self, spares: &[Address], ready: &[Address]) -> (Vec<Address>, Findings) {
        let ready = spares.iter().enumerate().map(|(at, it)| u64::from(ready.contains(it)) << at).sum();
        let holders = self.holders.lock();
        let found = self.roll.lock().findings(ready, self.now_ms());
        let marked = found.absent | found.lying;
        (holders.clone(), if marked == 0 || ready == 0 { Findings::default() } else { found })
    }

    async fn mark(&self, rpc: &Rpc, ready: &[Address], may_have_marks: &mut bool) -> Result<()> {
        let (sitting, nothing) = (self.ctx.sitting(), Findings::default());
        if (self.findings(ready, ready).1 == nothing && !*may_have_marks) || sitting.spares.is_empty() {
            return Ok(());
        }
        let head = rpc.header(Tag::Latest).await?;
        let Some(lineup) = rpc.lineup(&sitting, head.tag()).await? else { return Ok(()) };
        let (holders, found) = self.findings(&lineup.spares, ready);
        let own = sitting.key_node_index(self.ctx.identity.address()).and_then(|seat| lineup.marks.get(seat));
        // The seats differ while a swap waits for finality.
        let Some(own) = own.filter(|_| holders == lineup.operators.members) else { return Ok(()) };
        let sent = Findings { absent: own.absent, lying: own.lying, ready: own.ready };
        *may_have_marks = sent != nothing || found != nothing;
        if sent == found && (found == nothing || own.expiresAt > head.timestamp + LIFETIME_S / 2) {
            return Ok(());
        }
        let Findings { absent, lying, ready } = found;
        let marks = Marks { lineup: lineup.id, absent, lying, ready, expiresAt: head.timestamp + LIFETIME_S };
        let (contract, call) = (sitting.contracts.committees, markCall { marks });
        // A sender follows the chain for itself, so it is kept no longer than it is needed.
        let send = async {
            let sender = Sender::new(&Watcher::start(rpc.clone()).await?, self.ctx.identity.clone());
            let pending =
                sender.send(Tx::call(contract, &call).spare_gas(SWAPPING_GAS).known_widths()).await?;
            tracing::info!(absent = ?seats_in(absent), lying = ?seats_in(lying), "marking operators' seats");
            anyhow::Ok(pending.included().await.map(drop)?)
        };
        let sent = timeout(INCLUSION_TIMEOUT, send).await.context("its transaction is in no block yet")?;
        // Those after the threshold are too late.
        let is_too_late = rpc.lineup(&sitting, Tag::Head).await?.is_some_and(|it| it.id != lineup.id);
        if is_too_late { Ok(()) } else { sent }
    }
}

fn seats_in(bits: u64) -> Vec<u32> {
    (0..u64::BITS).filter(|seat| bits >> seat & 1 == 1).collect()
}
