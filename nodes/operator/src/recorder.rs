//! Gathers endorsements and submits checkpoints when [`Recording`](veilpay_scheduler::Recording) says so.

use std::{convert::Infallible, time::Duration};

use futures::future::{join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{MissedTickBehavior, interval, sleep};
use veilpay_chain::{MAX_TX_GAS, SendError, Sender, Tag, Tx, Watcher};
use veilpay_node::whole_file;
use veilpay_protocol::{Network, abi::Checkpoints, checkpoint::Endorsement, wire::AskEndorsements};

use crate::{Operator, succession};

const POLL: Duration = Duration::from_millis(100);
/// After a call to a peer that had nothing useful to give.
const BACK_OFF: Duration = Duration::from_millis(200);
/// Then a call is made again beside the first.
const PATIENCE: Duration = Duration::from_secs(8);
const CHECKPOINTS_PER_TRANSACTION: u64 = 32;
/// Further ones would only queue behind these, and each is sent again and again while the ledger does not take it.
const MAX_UNINCLUDED_TRANSACTIONS: u64 = 8;
const GAS_PER_CHECKPOINT: u64 = 100_000;
const GAS_PER_SIGNATURE: u64 = 20_000;

pub async fn run(operator: &Operator) -> Infallible {
    // Each peer has its own loop, so that a silent one holds up nobody.
    let gathering = join_all((0..operator.peers.len()).map(|peer| gather(operator, peer)));
    join(gathering, transact(operator)).await.1
}

async fn gather(operator: &Operator, peer: usize) -> Infallible {
    let (mut calls, mut polls) = (FuturesUnordered::new(), interval(POLL));
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = polls.tick() => {
                let batches = operator.recording.lock().next_call(peer);
                calls.extend(batches.map(|batches| ask(operator, peer, AskEndorsements(batches))));
            }
            Some(()) = calls.next() => {}
        }
    }
}

async fn ask(operator: &Operator, peer: usize, call: AskEndorsements) {
    let given = operator.peers[peer].call_without_deadline(&call, PATIENCE).await.unwrap_or_default();
    let sitting = operator.ctx.sitting();
    let is_signed = |endorsement: &Endorsement| endorsement.endorser(&sitting) == Some(peer);
    let signed = given.into_iter().take(call.0.len()).take_while(is_signed);
    let useful = signed.filter(|&endorsement| operator.recording.lock().endorsed(peer, endorsement));
    if useful.count() == 0 {
        sleep(BACK_OFF).await;
    }
    operator.recording.lock().end_call(peer, &call.0);
}

/// All of the operator's transactions have one sender, which keeps its nonces.
async fn transact(operator: &Operator) -> Infallible {
    let watcher = loop {
        match Watcher::start(operator.rpc.clone()).await {
            Ok(watcher) => break watcher,
            Err(_) => sleep(BACK_OFF).await,
        }
    };
    let sender = Sender::new(&watcher, operator.ctx.identity.clone());
    join(succession::run(operator, &sender), submit(operator, &sender)).await.1
}

async fn submit(operator: &Operator, sender: &Sender) -> Infallible {
    let mut network = operator.ctx.network.clone();
    let (gas_each, most) = gas_and_count(network.operators.threshold);
    let (mut unincluded, mut last_nonce) = (0_u64, 0);
    loop {
        sleep(POLL).await;
        keep_evidence(operator, &network);
        // The two processes have one account, and would take each other's nonces.
        if operator.status.lock().is_standby {
            continue;
        }
        // It goes by the nonce, since a ledger that refuses one block's receipts must not end all checkpoints.
        if unincluded >= MAX_UNINCLUDED_TRANSACTIONS {
            let nonce = operator.rpc.nonce(sender.address(), Tag::Latest).await.unwrap_or(last_nonce);
            unincluded = unincluded.saturating_sub(nonce.saturating_sub(last_nonce));
            last_nonce = nonce;
            sleep(BACK_OFF).await;
            continue;
        }
        let former = std::mem::replace(&mut network, operator.ctx.sitting());
        for seat in former.reseated(&network) {
            operator.recording.lock().reseat(seat);
            operator.status.lock().disagreements.remove(&seat);
        }
        let checkpoints = operator.recording.lock().take_submissions(&network, most);
        let mut call = Checkpoints::recordCall { checkpoints };
        while let count @ 1.. = call.checkpoints.len() {
            let record = Tx::call(network.contracts.checkpoints, &call).gas(gas_each * count as u64);
            let Err(error) = sender.send(record).await.map(|_| unincluded += 1) else { break };
            tracing::warn!(%error, count, "cannot submit checkpoints; will try again");
            // It may be able to afford the older half. The others come due again.
            let is_short = matches!(error, SendError::InsufficientFunds { .. });
            call.checkpoints.truncate(if is_short { count / 2 } else { 0 });
        }
    }
}

/// The gas for one checkpoint, and how many go into a transaction.
fn gas_and_count(quorum: usize) -> (u64, usize) {
    let gas = GAS_PER_CHECKPOINT + GAS_PER_SIGNATURE * quorum as u64;
    (gas, CHECKPOINTS_PER_TRANSACTION.min(MAX_TX_GAS / gas) as usize)
}

/// One signed wrong checkpoint is enough to convict, so only each operator's first is written down.
fn keep_evidence(operator: &Operator, network: &Network) {
    let evidence = operator.recording.lock().take_evidence();
    for (liar, endorsement) in evidence {
        let count =
            *operator.status.lock().disagreements.entry(liar).and_modify(|count| *count += 1).or_insert(1);
        if count == 1 {
            // By address, since another may have that seat later.
            let address = network.operators[liar].address;
            let path = operator.ctx.data_dir.join(format!("evidence-operator-{address}.json"));
            tracing::warn!(liar, batch = %endorsement.batch, evidence = %path.display(), "a wrong checkpoint was signed");
            let json = serde_json::json!(endorsement).to_string();
            if let Err(error) = whole_file::replace(&path, whole_file::PUBLIC, json.as_bytes()) {
                tracing::warn!(%error, "cannot keep the evidence");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_of_checkpoints_fits_ethereums_cap_with_any_quorum() {
        for quorum in 1..=64 {
            let (gas, count) = gas_and_count(quorum);
            assert!((1..=MAX_TX_GAS).contains(&(gas * count as u64)), "a quorum of {quorum}");
        }
    }
}
