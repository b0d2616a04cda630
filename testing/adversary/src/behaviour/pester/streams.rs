//! What a pesterer keeps open at key nodes and operators. Each stays within the rules, since one that is refused costs
//! its peer nothing more.

use tokio::sync::watch;
use tokio::time::sleep;
use veilpay_node::Peer;
use veilpay_protocol::Class;
use veilpay_protocol::shares::AskShares;
use veilpay_protocol::stream::WantResults;

use super::{Calls, PAUSE_AFTER_FAILURE, RENEWAL};
use crate::intruder::RigAsks;

/// Sends one full batch after another, of old requests, invented ones or forbidden reads.
pub async fn ask_shares(
    key_node: Peer,
    class: Class,
    slot: usize,
    calls: watch::Receiver<Calls>,
    asks: RigAsks,
) {
    loop {
        let batch = {
            let calls = calls.borrow();
            [&calls.old_requests, &calls.invented_requests, &calls.forbidden_reads]
                [slot / Class::ALL.len() % 3]
                .clone()
        };
        let batch = AskShares { class, ..batch.unwrap_or_else(|| AskShares::new(class, 0, [])) };
        match key_node.call(&batch, RENEWAL).await {
            Ok(_) if !batch.asks.is_empty() => asks.add(batch.asks.len()),
            _ => sleep(PAUSE_AFTER_FAILURE).await,
        }
    }
}

/// Wants the same votes again as soon as it has some.
pub async fn want_results(operator: Peer, class: Class, mut calls: watch::Receiver<Calls>) {
    let mut pester = async || -> Option<()> {
        let (outbox, mut inbox) = operator.subscribe::<WantResults>(class).await.ok()?;
        loop {
            let wants = calls.wait_for(|calls| !calls.results.add.is_empty()).await.ok()?.results.clone();
            outbox.send(wants).await.then_some(())?;
            inbox.recv().await?;
        }
    };
    loop {
        pester().await;
        sleep(PAUSE_AFTER_FAILURE).await;
    }
}
