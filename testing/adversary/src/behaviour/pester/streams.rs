//! A pesterer's streams. Each stays within the rules, since one that is closed costs its peer nothing more.

use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::sleep;
use veilpay_node::Peer;
use veilpay_protocol::stream::{Results, WantResults};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{B256, Class};

use super::{Calls, PAUSE_AFTER_FAILURE};
use crate::intruder::{RigAsks, ShareStream};

/// Spends all credit as soon as it comes, on old requests or on forbidden ones. Cancelling takes no credit, so each
/// message also cancels as much as it may.
pub async fn want_shares(
    key_node: Peer,
    class: Class,
    slot: usize,
    mut calls: watch::Receiver<Calls>,
    asks: RigAsks,
) {
    let wants = |calls: &Calls| {
        if slot.is_multiple_of(2) { &calls.old_requests } else { &calls.forbidden_reads }.clone()
    };
    let mut pester = async || -> Option<()> {
        let mut stream = ShareStream::open(&key_node, class, &asks).await?;
        loop {
            if stream.recv().await?.credit > 0 {
                let wants = wants(&*calls.wait_for(|calls| !wants(calls).is_empty()).await.ok()?);
                let any = || wants.choose(&mut rand::thread_rng()).cloned();
                stream.send(vec![B256::ZERO; MAX_ASK], any).await?;
            }
        }
    };
    loop {
        pester().await;
        sleep(PAUSE_AFTER_FAILURE).await;
    }
}

/// Wants the same votes and ciphertexts again as soon as it has them.
pub async fn want_results(operator: Peer, class: Class, mut calls: watch::Receiver<Calls>) {
    let mut pester = async || -> Option<()> {
        let (outbox, mut inbox) = operator.subscribe::<WantResults>(class).await.ok()?;
        loop {
            let wants = calls.wait_for(|calls| !calls.results.fetch.is_empty()).await.ok()?.results.clone();
            outbox.send(wants).await.then_some(())?;
            while let Results::Votes(_) = inbox.recv().await? {}
        }
    };
    loop {
        pester().await;
        sleep(PAUSE_AFTER_FAILURE).await;
    }
}
