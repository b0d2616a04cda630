use std::sync::Arc;

use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U256, bytes};
use futures::future::try_join_all;
use serde_json::json;
use veilpay_chain::{Pending, SendError, Sender, Status, Tag, Tx, Watcher};
use veilpay_ledger::Fate;
use veilpay_protocol::Identity;

use crate::harness::{Bench, GAS, Notes, deploy_echo, eventually, note};

const NO_MORE_BLOCKS_MS: u64 = 3_600_000;

/// A ledger on which the echo contract is too deep to be reorganized away.
pub async fn bench_with_echo() -> (Bench, Sender, Address) {
    let bench = Bench::start().await;
    let sender = bench.sender().await;
    let echo = deploy_echo(&sender).await;
    Notes::follow(&bench.rpc, echo).final_through(bench.head().await).await;
    (bench, sender, echo)
}

pub async fn send_notes(
    sender: &Sender,
    echo: Address,
    numbers: impl IntoIterator<Item = u8>,
) -> Vec<Pending> {
    let mut sent = Vec::new();
    for number in numbers {
        sent.push(sender.send(note(echo, number)).await.unwrap());
    }
    sent
}

pub async fn final_notes(bench: &Bench, echo: Address, sent: &[Pending]) -> Vec<u8> {
    eventually(try_join_all(sent.iter().map(Pending::finalized))).await.unwrap();
    // Through the present head, so that a second landing would show.
    Notes::follow(&bench.rpc, echo).final_through(bench.head().await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_transaction_lands_once_and_in_order_through_every_kind_of_reorganization() {
    let (bench, sender, echo) = bench_with_echo().await;
    let mut sent = Vec::new();
    for (round, fate) in (0..).zip([Fate::Replay, Fate::Shuffle, Fate::Drop, Fate::Drop]) {
        sent.extend(send_notes(&sender, echo, round * 5..round * 5 + 5).await);
        eventually(sent.last().unwrap().included()).await.unwrap();
        bench.ledger.reorg(40, fate, 1).await.unwrap();
    }
    assert_eq!(final_notes(&bench, echo, &sent).await, Vec::from_iter(0..20));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_sent_once_outlives_a_replay_but_not_a_drop_and_holds_up_nothing() {
    let (bench, sender, echo) = bench_with_echo().await;
    let replayed = sender.send(note(echo, 1).once()).await.unwrap();
    eventually(replayed.included()).await.unwrap();
    bench.ledger.reorg(40, Fate::Replay, 1).await.unwrap();
    eventually(replayed.finalized()).await.unwrap();

    let dropped = sender.send(note(echo, 2).once()).await.unwrap();
    eventually(dropped.included()).await.unwrap();
    bench.ledger.reorg(40, Fate::Drop, 1).await.unwrap();
    assert!(matches!(eventually(dropped.finalized()).await, Err(SendError::Dropped)));

    let later = send_notes(&sender, echo, [3]).await;
    assert_eq!(final_notes(&bench, echo, &later).await, [1, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_forgot_its_mempool_is_sent_everything_again() {
    let (bench, sender, echo) = bench_with_echo().await;
    let bench = bench.restart(NO_MORE_BLOCKS_MS).await;
    let sent = send_notes(&sender, echo, 0..5).await;
    assert!(sent.iter().all(|pending| pending.status() == Status::Waiting));

    let bench = bench.restart(50).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [0, 1, 2, 3, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lost_transactions_of_an_earlier_process_hold_up_nothing() {
    let (bench, earlier, echo) = bench_with_echo().await;
    let bench = bench.restart(NO_MORE_BLOCKS_MS).await;
    drop((send_notes(&earlier, echo, 0..3).await, earlier));
    let sent = send_notes(&bench.sender().await, echo, [3]).await;

    let bench = bench.restart(50).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_whose_nonce_another_process_took_lands_under_a_new_one() {
    let (bench, ours, echo) = bench_with_echo().await;
    let direct = veilpay_chain::Rpc::new(bench.ledger.url()).unwrap();
    let theirs = Sender::new(&Watcher::start(direct).await.unwrap(), bench.identity.clone());

    bench.cut();
    let unheard = send_notes(&ours, echo, [1]).await;
    eventually(send_notes(&theirs, echo, [2]).await[0].included()).await.unwrap();
    bench.heal();
    assert_eq!(final_notes(&bench, echo, &unheard).await, [2, 1]);

    let behind = send_notes(&theirs, echo, [3]).await;
    assert_eq!(final_notes(&bench, echo, &behind).await, [2, 1, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_comes_with_its_reason_whether_found_before_or_after_sending() {
    let (_bench, sender, echo) = bench_with_echo().await;
    let failing = Tx::raw(echo, [1, 2, 3, 4]);
    let before = sender.send(failing.clone()).await.err().unwrap();
    let after = eventually(sender.send(failing.gas(GAS)).await.unwrap().included()).await.unwrap_err();
    for error in [before, after] {
        assert!(matches!(error, SendError::Reverted(revert) if revert.data[..] == [1, 2, 3, 4]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_transaction_uses_no_nonce() {
    let bench = Bench::start().await;
    let watcher = Watcher::start(bench.rpc.clone()).await.unwrap();
    let pauper = Sender::new(&watcher, Arc::new(Identity::generate(&mut rand::thread_rng())));
    let gift = Tx::transfer(Address::repeat_byte(5), U256::from(1)).gas(GAS);
    assert!(matches!(pauper.send(gift.clone()).await, Err(SendError::InsufficientFunds { .. })));

    let funding =
        bench.sender().await.send(Tx::transfer(pauper.address(), U256::from(u64::MAX))).await.unwrap();
    eventually(funding.included()).await.unwrap();
    assert_eq!(eventually(pauper.send(gift).await.unwrap().included()).await.unwrap().nonce, 0);
    assert_eq!(bench.rpc.balance(Address::repeat_byte(5), Tag::Latest).await.unwrap(), U256::from(1));
}

/// Each of the crowd takes more than a block's time, and would have its turn before the pay run.
#[tokio::test(flavor = "multi_thread")]
async fn a_sender_follows_the_suggested_tip_past_a_crowd_that_outbids_it_and_takes_all_the_time() {
    /// Multiplies a curve point, over and over.
    const ENDLESS: Bytes = bytes!("60015f5260026020525f196040525b5f5f60605f60075afa50600e56");
    let (bench, sender, echo) = bench_with_echo().await;
    let crowd: Vec<_> = (2..=250).map(|n| Identity::from_secret(&B256::repeat_byte(n).0).unwrap()).collect();
    let mut funded = Vec::new();
    for account in &crowd {
        funded.push(sender.send(Tx::transfer(account.address(), U256::from(1u64 << 40))).await.unwrap());
    }
    eventually(try_join_all(funded.iter().map(Pending::included))).await.unwrap();
    for account in &crowd {
        let tx = TxEip1559 {
            chain_id: 31_337,
            gas_limit: 100_000_000,
            max_fee_per_gas: 2_000,
            max_priority_fee_per_gas: 500,
            to: TxKind::Create,
            input: ENDLESS,
            ..TxEip1559::default()
        };
        let signature = Signature::from_raw(&account.sign(tx.signature_hash()).0[..]).unwrap();
        let raw = Bytes::from(tx.into_signed(signature).encoded_2718());
        bench.rpc.request::<B256>("eth_sendRawTransaction", json!([raw])).await.unwrap();
    }

    let pay_run = sender.send(note(echo, 1).gas(231_000_000)).await.unwrap();
    let sent_at = bench.head().await;
    eventually(pay_run.included()).await.unwrap();
    let waited = bench.head().await - sent_at;
    assert!(waited < 64, "the pay run waited for {waited} blocks");
}
