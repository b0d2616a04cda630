//! A sender believes blocks and nothing else, whatever an endpoint says or leaves unsaid.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{B256, Bytes, U64, U256, hex, keccak256};
use serde_json::{Value, json};
use veilpay_chain::{SendError, Sender, Tag, Tx, Watcher};
use veilpay_ledger::Fate;
use veilpay_protocol::Identity;

use crate::harness::{Bench, GAS, eventually, note};
use crate::proxy::{self, Handling};
use crate::sending::{bench_with_echo, final_notes, send_notes};

const SEND: &str = "eth_sendRawTransaction";

async fn sender_behind(
    bench: &Bench,
    decide: impl Fn(&str, &Value) -> Handling + Send + Sync + 'static,
) -> Sender {
    let rpc = proxy::start(bench.rpc.clone(), decide).await;
    Sender::new(&Watcher::start(rpc).await.unwrap(), bench.identity.clone())
}

/// Loses the first `lost` transactions, and counts them as pending all the same, as ethrex does.
async fn skipping_gaps(bench: &Bench, lost: u64) -> impl Fn(&str, &Value) -> Handling + Clone + use<> {
    let first = bench.rpc.nonce(bench.identity.address(), Tag::Latest).await.unwrap();
    let sent = Arc::new(AtomicU64::new(0));
    move |method, params| match method {
        SEND if sent.fetch_add(1, SeqCst) < lost => Handling::Answer(json!(B256::ZERO)),
        "eth_getTransactionCount" if params[1] == "pending" => {
            Handling::Answer(json!(U64::from(first + sent.load(SeqCst).min(lost + 1))))
        }
        _ => Handling::Forward,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_was_taken_lands_once_whatever_error_came_back() {
    const ERRORS: [(i64, &str); 5] = [
        (-32603, "the block producer cannot be reached"),
        // What a load balancer passes on when it has tried again, and its first try had got through.
        (-32000, "nonce too low"),
        (-32000, "replacement transaction underpriced"),
        (-32003, "Insufficient funds for gas * price + value"),
        (-32602, "words that nobody has seen before"),
    ];
    let (bench, _, echo) = bench_with_echo().await;
    let errors = AtomicUsize::new(0);
    let sender = sender_behind(&bench, move |method, _| {
        let error = (method == SEND).then(|| ERRORS[errors.fetch_add(1, SeqCst) % ERRORS.len()]);
        error.map_or(Handling::Forward, |(code, message)| Handling::ForwardThenFail(code, message))
    })
    .await;
    let sent = send_notes(&sender, echo, 0..5).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [0, 1, 2, 3, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pending_nonce_that_skips_gaps_does_not_hide_lost_transactions() {
    let (bench, _, echo) = bench_with_echo().await;
    let sender = sender_behind(&bench, skipping_gaps(&bench, 2).await).await;
    let sent = send_notes(&sender, echo, 0..3).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_does_not_make_an_account_that_stands_still_seem_to_move() {
    let (bench, _, echo) = bench_with_echo().await;
    let (losing, asked) = (skipping_gaps(&bench, 1).await, AtomicUsize::new(0));
    let sender = sender_behind(&bench, move |method, params| match method {
        "eth_getTransactionCount" if params[1] == "latest" && asked.fetch_add(1, SeqCst) % 2 == 0 => {
            Handling::Answer(json!("0x0"))
        }
        _ => losing(method, params),
    })
    .await;
    let sent = send_notes(&sender, echo, [1]).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_that_knows_of_no_funds_gets_no_transaction_cancelled() {
    let (bench, _, echo) = bench_with_echo().await;
    let (echo_digits, offers) = (hex::encode(echo), AtomicUsize::new(0));
    let sender = sender_behind(&bench, move |method, params| match method {
        SEND if params.to_string().contains(&echo_digits) && offers.fetch_add(1, SeqCst) < 10 => {
            Handling::Fail(-32003, "Insufficient funds for gas * price + value")
        }
        _ => Handling::Forward,
    })
    .await;
    let sent = send_notes(&sender, echo, [1]).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_does_not_end_the_wait_for_an_earlier_process() {
    let (bench, earlier, echo) = bench_with_echo().await;
    let sent = eventually(send_notes(&earlier, echo, [1]).await[0].included()).await.unwrap().nonce;
    let sender = sender_behind(&bench, move |method, params| match method {
        "eth_getTransactionCount" if params[1].is_string() => Handling::Answer(json!(U64::from(sent))),
        _ => Handling::Forward,
    })
    .await;
    assert_eq!(eventually(sender.wait_for_earlier()).await.unwrap(), sent + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_does_not_make_an_old_transaction_pass_for_an_equal_new_one() {
    let (bench, earlier, echo) = bench_with_echo().await;
    let old = eventually(send_notes(&earlier, echo, [1]).await[0].finalized()).await.unwrap();
    let (has_started, has_sent) = (AtomicBool::new(false), AtomicBool::new(false));
    // The watcher starts where the stale backend stopped, and is still catching up when the transaction is sent.
    let sender = sender_behind(&bench, move |method, params| match method {
        "eth_getBlockByNumber" if params[0] == "finalized" && !has_started.swap(true, SeqCst) => {
            Handling::ForwardAs(json!([U64::from(old.block.number - 1), false]))
        }
        "eth_getTransactionCount" if params[1].is_string() => Handling::Answer(json!(U64::from(old.nonce))),
        "ledger_getFinalizedHash" if !has_sent.load(SeqCst) => Handling::Answer(Value::Null),
        _ => {
            has_sent.fetch_or(method == SEND, SeqCst);
            Handling::Forward
        }
    })
    .await;
    let sent = send_notes(&sender, echo, [1]).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_transaction_does_not_pass_for_a_new_one_that_was_signed_on_a_stale_backends_word_alone() {
    let (bench, earlier, echo) = bench_with_echo().await;
    let old = eventually(send_notes(&earlier, echo, [1]).await[0].finalized()).await.unwrap();
    let (stopped_at, has_sent) = (json!([U64::from(old.block.number - 1), false]), AtomicBool::new(false));
    let sender = sender_behind(&bench, move |method, params| match method {
        _ if has_sent.fetch_or(method == SEND, SeqCst) => Handling::Forward,
        "eth_getBlockByNumber" if params[0] == "finalized" || params[0] == "latest" => {
            Handling::ForwardAs(stopped_at.clone())
        }
        "eth_getTransactionCount" => Handling::Answer(json!(U64::from(old.nonce))),
        _ => Handling::Forward,
    })
    .await;
    let sent = send_notes(&sender, echo, [1]).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorganization_does_not_end_the_wait_for_what_this_process_will_send_again() {
    let (bench, _, echo) = bench_with_echo().await;
    let sends = AtomicUsize::new(0);
    let sender = sender_behind(&bench, move |method, _| match method {
        SEND if (1..20).contains(&sends.fetch_add(1, SeqCst)) => Handling::Answer(json!(B256::ZERO)),
        _ => Handling::Forward,
    })
    .await;
    let sent = eventually(send_notes(&sender, echo, [1]).await[0].included()).await.unwrap().nonce;
    let (next, _) =
        tokio::join!(eventually(sender.wait_for_earlier()), bench.ledger.reorg(40, Fate::Drop, 1));
    assert_eq!(next.unwrap(), sent + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_does_not_make_an_account_seem_poor() {
    let (bench, _, echo) = bench_with_echo().await;
    let sender = sender_behind(&bench, |method, params| match method {
        "eth_getBalance" if params[1] == "latest" => Handling::Answer(json!("0x0")),
        _ => Handling::Forward,
    })
    .await;
    let sent = send_notes(&sender, echo, [1]).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backends_revert_is_no_refusal_when_the_head_cannot_be_asked() {
    let bench = Bench::start().await;
    let sender = sender_behind(&bench, |method, params| match method {
        "eth_estimateGas" if params[1].is_null() => Handling::ForwardThenFail(3, "execution reverted"),
        "eth_estimateGas" => Handling::ForwardThenFail(-32603, "internal error"),
        _ => Handling::Forward,
    })
    .await;
    let error = sender.send(Tx::transfer(sender.address(), U256::ZERO)).await.err().unwrap();
    assert!(matches!(error, SendError::NotSent(_)), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_does_not_hide_why_a_transaction_reverted() {
    let (bench, _, echo) = bench_with_echo().await;
    let calls = AtomicUsize::new(0);
    let sender = sender_behind(&bench, move |method, params| match method {
        "eth_call" if params[1] == "latest" => Handling::Answer(json!("0x")),
        "eth_call" if calls.fetch_add(1, SeqCst) == 0 => Handling::ForwardThenFail(-32001, "unknown block"),
        _ => Handling::Forward,
    })
    .await;
    let sent = sender.send(Tx::raw(echo, [1, 2, 3, 4]).gas(GAS)).await.unwrap();
    let error = eventually(sent.finalized()).await.unwrap_err();
    assert!(matches!(&error, SendError::Reverted(revert) if revert.data[..] == [1, 2, 3, 4]), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reverts_reason_is_read_from_a_final_block_when_the_state_of_its_own_is_gone() {
    let (bench, _, echo) = bench_with_echo().await;
    let (is_gone, asked) = (AtomicBool::new(true), Arc::new(OnceLock::new()));
    let ask = asked.clone();
    let sender = sender_behind(&bench, move |method, params| match method {
        "eth_call" if is_gone.swap(false, SeqCst) => Handling::ForwardThenFail(-32002, "missing trie node"),
        "eth_call" => {
            ask.get_or_init(|| params[1]["blockHash"].as_str().unwrap().parse::<B256>().unwrap());
            Handling::Forward
        }
        _ => Handling::Forward,
    })
    .await;
    let sent = sender.send(Tx::raw(echo, [1, 2, 3, 4]).gas(GAS)).await.unwrap();
    eventually(sent.finalized()).await.unwrap_err();
    let height = async |tag| sender.rpc().header(tag).await.unwrap().number;
    assert!(height(Tag::Hash(*asked.wait())).await <= height(Tag::Finalized).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_version_that_lands_after_its_fee_was_raised_counts_once() {
    let (bench, _, echo) = bench_with_echo().await;
    let first = Arc::new(OnceLock::<Value>::new());
    let held = first.clone();
    let sender = sender_behind(&bench, move |method, params| match method {
        "eth_maxPriorityFeePerGas" if held.get().is_some() => Handling::Answer(json!("0x100")),
        SEND if held.get_or_init(|| params.clone()) == params => Handling::Answer(json!(B256::ZERO)),
        SEND => Handling::ForwardAs(held.get().unwrap().clone()),
        _ => Handling::Forward,
    })
    .await;
    let sent = send_notes(&sender, echo, [1]).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1]);
    let first: Bytes = serde_json::from_value(first.get().unwrap()[0].clone()).unwrap();
    assert_eq!(sent[0].finalized().await.unwrap().transaction, keccak256(first));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_no_ledger_would_take_is_refused_and_holds_up_nothing() {
    let (bench, sender, echo) = bench_with_echo().await;
    let invalid = sender.send(note(echo, 1).gas(1)).await;
    let later = send_notes(&sender, echo, [2]).await;
    let refusal = eventually(async { invalid?.finalized().await }).await.unwrap_err();
    assert!(refusal.to_string().contains("intrinsic gas too low"), "{refusal}");
    assert_eq!(final_notes(&bench, echo, &later).await, [2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_land_on_a_ledger_that_really_wants_a_high_tip_below_the_cap() {
    const TIP_WEI: u64 = 30_000_000_000;
    let (bench, _, echo) = bench_with_echo().await;
    let tip_of = |params: &Value| {
        let raw: Bytes = serde_json::from_value(params[0].clone()).unwrap();
        TxEnvelope::decode_2718(&mut &raw[..]).unwrap().max_priority_fee_per_gas().unwrap()
    };
    let sender = sender_behind(&bench, move |method, params| match method {
        "eth_maxPriorityFeePerGas" => Handling::Answer(json!(U64::from(TIP_WEI))),
        SEND if tip_of(params) < TIP_WEI.into() => Handling::Answer(json!(B256::ZERO)),
        _ => Handling::Forward,
    })
    .await;
    let sent = send_notes(&sender, echo, 1..=3).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1, 2, 3]);
}

/// A stranger can lift the bundled ledger's suggestion this far for next to nothing.
#[tokio::test(flavor = "multi_thread")]
async fn an_account_that_cannot_afford_the_suggested_tip_sends_without_it() {
    let (bench, rich, echo) = bench_with_echo().await;
    let poor = Arc::new(Identity::generate(&mut rand::thread_rng()));
    let funding = rich.send(Tx::transfer(poor.address(), U256::from(1u64 << 40))).await.unwrap();
    eventually(funding.included()).await.unwrap();
    let rpc = proxy::start(bench.rpc.clone(), |method, _| match method {
        "eth_maxPriorityFeePerGas" => Handling::Answer(json!(U64::from(1_000_000_000))),
        _ => Handling::Forward,
    });
    let sender = Sender::new(&Watcher::start(rpc.await).await.unwrap(), poor);
    let sent = send_notes(&sender, echo, 1..=3).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1, 2, 3]);
}

/// It has `has_wei`, and is told that it has enough for any tip, as it is until its earlier transactions have run.
async fn overdrawn_sender(bench: &Bench, rich: &Sender, has_wei: u64) -> Sender {
    let poor = Arc::new(Identity::generate(&mut rand::thread_rng()));
    let funding = rich.send(Tx::transfer(poor.address(), U256::from(has_wei))).await.unwrap();
    eventually(funding.finalized()).await.unwrap();
    let rpc = proxy::start(bench.rpc.clone(), |method, _| match method {
        "eth_maxPriorityFeePerGas" => Handling::Answer(json!(U64::from(1_000_000_000))),
        "eth_getBalance" => Handling::Answer(json!(U64::MAX)),
        _ => Handling::Forward,
    });
    Sender::new(&Watcher::start(rpc.await).await.unwrap(), poor)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_that_can_afford_the_tip_only_once_sends_the_rest_without_it() {
    let (bench, rich, echo) = bench_with_echo().await;
    let sender = overdrawn_sender(&bench, &rich, GAS * 1_001_000_000).await;
    let sent = send_notes(&sender, echo, 1..=3).await;
    assert_eq!(final_notes(&bench, echo, &sent).await, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tip_that_the_account_cannot_afford_holds_up_no_cancellation() {
    let (bench, rich, echo) = bench_with_echo().await;
    let sender = overdrawn_sender(&bench, &rich, 1 << 30).await;
    let sent = sender.send(note(echo, 1).gas(10_000_000)).await.unwrap();
    let error = eventually(sent.finalized()).await.unwrap_err();
    assert!(matches!(error, SendError::Refused(_)) && error.to_string().contains("funds"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tip_that_the_account_cannot_afford_leaves_no_gap_unfilled() {
    let (bench, rich, echo) = bench_with_echo().await;
    let sender = overdrawn_sender(&bench, &rich, 1 << 40).await;
    let sent = sender.send(note(echo, 1).nonce(1)).await.unwrap();
    assert_eq!(final_notes(&bench, echo, &[sent]).await, [1]);
}
