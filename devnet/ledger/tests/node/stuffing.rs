//! Transactions that are made to take as much of the producer as they can.

use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, Bytes, TxKind, U64, U256, bytes};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use veilpay_ledger::{BLOCK_GAS, MAX_TRANSACTION_GAS};

use crate::harness::*;

/// Each is the code of a creation, and would take from two seconds to a minute with all the gas that is allowed.
const BURNERS: [Bytes; 5] = [
    // A loop of MULMOD on the largest numbers.
    bytes!("5b60011960021960031909505f56"),
    // Hashes a megabyte, over and over.
    bytes!("5b621000005f20505f56"),
    // Multiplies a curve point by a large number, over and over.
    bytes!("60015f5260026020525f196040525b5f5f60605f60075afa50600e56"),
    // One call of BLAKE2F, with 900 million rounds.
    bytes!("6335a4e90060e01b5f525f5f60d55f60095afa"),
    // Logs 64 MiB.
    bytes!("5b620100005fa0631bbc00005a115f57"),
];

fn create(input: Bytes, nonce: u64) -> TxEip1559 {
    TxEip1559 { to: TxKind::Create, input, gas_limit: MAX_TRANSACTION_GAS, ..count(nonce) }
}

#[tokio::test]
async fn a_transaction_that_takes_too_long_or_logs_too_much_is_in_no_block_and_its_sender_is_told() {
    let site = Site::new();
    let (_ledger, client) = site.start(50).await;
    for burner in BURNERS {
        let estimate = client.error("eth_estimateGas", json!([{"data": burner}])).await;
        assert!(estimate["message"].as_str().unwrap().contains("exceeds"), "{estimate}");
        let raw = Wallet(0).sign(create(burner, 0));
        client.send(raw.clone()).await;
        let resend = async || client.try_call::<Value>("eth_sendRawTransaction", json!([raw])).await.err();
        assert!(eventually("a refusal", resend).await["message"].as_str().unwrap().contains("exceeds"));
    }
    client.included(client.send(Wallet(0).count(0)).await).await;
}

#[tokio::test]
async fn a_queue_of_transactions_that_would_burn_all_of_every_block_costs_others_no_block() {
    let site = Site::new();
    let (_ledger, client) = site.start(300).await;
    // Together they ask for all of every block.
    let burners = (1..=(BLOCK_GAS / MAX_TRANSACTION_GAS) as u8).map(Wallet);
    for (nonce, wallet) in (0..).zip(burners.clone()) {
        let transfer =
            TxEip1559 { to: wallet.address().into(), value: U256::from(1u64 << 50), ..count(nonce) };
        client.included(client.send(Wallet(0).sign(transfer)).await).await;
    }
    let first_nonce = burners.len() as u64;
    for nonce in 0..40 {
        for wallet in burners.clone() {
            client.send(wallet.sign(create(bytes!("fe"), nonce))).await;
        }
    }
    for nonce in first_nonce..first_nonce + 5 {
        let hash = client.send(Wallet(0).sign(TxEip1559 { gas_limit: 231_000_000, ..count(nonce) })).await;
        let head = client.height("latest").await;
        assert!(
            client.included(hash).await.block_number.unwrap() <= head + 1 + u64::from(nonce == first_nonce)
        );
    }
    assert!(client.nonce(Wallet(1), "latest").await + client.nonce(Wallet(2), "latest").await > 0);
}

/// Each of its transactions runs for longer than a block lasts, as it would at any interval on a busy machine.
#[tokio::test]
async fn one_sender_whose_bids_run_past_the_tick_leaves_others_their_turns() {
    let site = Site::new();
    let (_ledger, client) = site.start(300).await;
    let bid = |nonce| TxEip1559 { max_priority_fee_per_gas: 7, ..create(BURNERS[2].clone(), nonce) };
    // The first has no room for the second, which has to bid. The rest follow it.
    for nonce in 1..20 {
        client.send(Wallet(1).sign(bid(nonce))).await;
    }
    client.included(client.send(Wallet(1).sign(create(bytes!("fe"), 0))).await).await;

    let hash = client.send(Wallet(0).count(0)).await;
    let head = client.height("latest").await;
    let waited = client.included(hash).await.block_number.unwrap().saturating_sub(head);
    assert!(waited <= 6, "it waited for {waited} blocks");
}

/// 240 accounts run `their_code`, and tip `their_tip`. The employer's fee and tip come from `bid`.
async fn assert_a_crowd_cannot_hold_up_a_pay_run(
    their_code: Bytes,
    their_tip: u128,
    bid: impl AsyncFn(&Client) -> (u128, u128),
) {
    /// So much that a round of the crowd's turns takes 14 blocks or more.
    const PAY_RUN_GAS: u64 = 120_700_000 * (BLOCK_GAS / 2_000_000_000);
    const BURNS_EACH: u64 = 3;
    let site = Site::new();
    let (_ledger, client) = site.start(300).await;
    // All of them together get under a thousandth of an ether.
    let (accounts, burn_gas) = ((10..250).map(Wallet), PAY_RUN_GAS - 1_000_000);
    let (value, mut last) = (U256::from(BURNS_EACH * burn_gas * 2_000), None);
    for (nonce, account) in (0..).zip(accounts.clone()) {
        let transfer = TxEip1559 { to: account.address().into(), value, ..count(nonce) };
        last = Some(client.send(Wallet(1).sign(transfer)).await);
    }
    client.included(last.unwrap()).await;
    for nonce in 0..BURNS_EACH {
        for account in accounts.clone() {
            let burn = TxEip1559 { gas_limit: burn_gas, ..create(their_code.clone(), nonce) };
            let burn = account.sign(TxEip1559 { max_priority_fee_per_gas: their_tip, ..burn });
            client.try_call::<Value>("eth_sendRawTransaction", json!([burn])).await.ok();
        }
    }

    let (max_fee_per_gas, max_priority_fee_per_gas) = bid(&client).await;
    let pay = TxEip1559 { gas_limit: PAY_RUN_GAS, max_fee_per_gas, max_priority_fee_per_gas, ..count(0) };
    let hash = client.send(Wallet(0).sign(pay)).await;
    let head = client.height("latest").await;
    let waited = client.included(hash).await.block_number.unwrap().saturating_sub(head);
    assert!(waited <= 6, "the pay run waited for {waited} blocks");
}

#[tokio::test]
async fn one_sender_that_splits_its_money_among_many_accounts_cannot_hold_up_a_pay_run() {
    // The employer offers a million times their price.
    assert_a_crowd_cannot_hold_up_a_pay_run(bytes!("fe"), 0, async |_| (2_000_000_000, 1_000_000_000)).await;
}

async fn suggested(client: &Client) -> (u128, u128) {
    let ask = async || client.call::<U64>("eth_maxPriorityFeePerGas", json!([])).await.to::<u128>();
    let tip = eventually("a suggestion", async || Some(ask().await).filter(|tip| *tip > 0)).await;
    (2_000 + tip, tip)
}

#[tokio::test]
async fn the_tip_that_the_ledger_suggests_gets_a_pay_run_past_a_crowd_that_tips() {
    assert_a_crowd_cannot_hold_up_a_pay_run(bytes!("fe"), 500, suggested).await;
}

#[tokio::test]
#[should_panic(expected = "the pay run waited for")] // Known issue: bought-producer
async fn a_crowd_that_outbids_a_pay_run_cannot_hold_it_up() {
    assert_a_crowd_cannot_hold_up_a_pay_run(bytes!("fe"), 500, async |_| (2_000, 499)).await;
}

/// Many wallets take their tip from there.
#[tokio::test]
async fn the_fee_history_gives_that_tip_too() {
    let from_history = async |client: &Client| {
        let ask = async || {
            let history: Value = client.call("eth_feeHistory", json!([4, "latest", [50]])).await;
            serde_json::from_value::<U64>(history["reward"][0][0].clone()).unwrap().to::<u128>()
        };
        let tip = eventually("a suggestion", async || Some(ask().await).filter(|tip| *tip > 0)).await;
        (2_000 + tip, tip)
    };
    assert_a_crowd_cannot_hold_up_a_pay_run(bytes!("fe"), 0, from_history).await;
}

/// Its transactions are stopped, so the blocks look almost empty.
#[tokio::test]
async fn the_tip_that_the_ledger_suggests_gets_a_pay_run_past_a_crowd_that_takes_time_and_no_gas() {
    for their_tip in [0, 500] {
        assert_a_crowd_cannot_hold_up_a_pay_run(BURNERS[2].clone(), their_tip, suggested).await;
    }
}

#[tokio::test]
async fn a_transaction_that_wins_by_its_tip_and_is_stopped_fails_and_pays_for_all_its_gas() {
    const TIP_WEI: u64 = 7;
    let site = Site::new();
    let (_ledger, client) = site.start(50).await;
    let balance =
        async || client.call::<U256>("eth_getBalance", json!([Wallet(0).address(), "latest"])).await;
    // The call asks BLAKE2F for 900 million rounds, and sends it money.
    let rounds = [&[0x35, 0xa4, 0xe9, 0][..], &[0; 209]].concat().into();
    let call = TxEip1559 { to: Address::with_last_byte(9).into(), value: U256::ONE, ..create(rounds, 0) };
    let stopped = [create(BURNERS[2].clone(), 0), create(BURNERS[4].clone(), 0), call];
    for (nonce, tx) in (0..).step_by(2).zip(stopped) {
        let before = balance().await;
        // The one before it leaves it no room in that block, or an idle producer would give it a turn at once.
        let bid = |tx| Wallet(0).sign(TxEip1559 { max_priority_fee_per_gas: TIP_WEI.into(), ..tx });
        let hash = client.send(bid(TxEip1559 { nonce: nonce + 1, ..tx })).await;
        let first = client.included(client.send(bid(create(bytes!("fe"), nonce))).await).await;
        let receipt = client.included(hash).await;
        assert_eq!((receipt.status(), receipt.gas_used), (false, MAX_TRANSACTION_GAS));
        assert_eq!(
            before - balance().await,
            U256::from((first.gas_used + receipt.gas_used) * (1_000 + TIP_WEI))
        );
        assert_eq!(client.nonce(Wallet(0), "latest").await, nonce + 2);
    }
}

#[tokio::test]
async fn a_transaction_that_wins_by_its_tip_does_not_fail_because_the_machine_keeps_it_waiting() {
    let (site, addr) = (Site::new(), free_addr());
    let (process, client) = (site.spawn("ledger", addr, &[]), Client::new(addr));
    client.ready().await;
    // The curve's loop, until it has used 3 million gas. As above, it has to wait for the next block and bid.
    let work = create(bytes!("60015f5260026020525f196040525b5f5f60605f60075afa50633b6d03405a11600e57"), 1);
    let hash = client.send(Wallet(0).sign(TxEip1559 { max_priority_fee_per_gas: 1, ..work })).await;
    client.send(Wallet(0).sign(create(bytes!("fe"), 0))).await;
    let starve = async {
        loop {
            for (signal, lasts_ms) in [(Signal::CONT, 25), (Signal::STOP, 600)] {
                kill_process(Pid::from_child(&process.0), signal).unwrap();
                tokio::time::sleep(Duration::from_millis(lasts_ms)).await;
            }
        }
    };
    tokio::select! {
        receipt = client.included(hash) => assert!(receipt.status()),
        () = starve => {}
    }
}

#[tokio::test]
async fn a_transaction_that_is_slow_for_its_gas_still_runs() {
    let site = Site::new();
    let (_ledger, client) = site.start(50).await;
    // The curve's loop again, with gas for 500 rounds.
    let tx = TxEip1559 { gas_limit: 3_000_000, ..create(BURNERS[2].clone(), 0) };
    assert_eq!(client.included(client.send(Wallet(0).sign(tx)).await).await.gas_used, 3_000_000);
}

#[tokio::test]
async fn a_precompile_that_is_given_more_gas_than_it_may_use_costs_what_it_does_on_ethereum() {
    let site = Site::new();
    let (_ledger, client) = site.start(20).await;
    let call = |precompile, nonce| {
        let to = Address::with_last_byte(precompile).into();
        Wallet(0).sign(TxEip1559 { to, gas_limit: 50_000_000, ..count(nonce) })
    };
    assert_eq!(client.included(client.send(call(1, 0)).await).await.gas_used, 21_000 + 3_000);
    // BLAKE2F fails on empty input, and a failure takes all the gas.
    assert_eq!(client.included(client.send(call(9, 1)).await).await.gas_used, 50_000_000);
    // Returns the gas that a call of ECRECOVER with all the gas took, and the instructions around it.
    let data = bytes!("5a5f5f5f5f60015afa505a90035f5260205ff3");
    let spent: Bytes = client.call("eth_call", json!([{"data": data}])).await;
    assert_eq!(U64::from_be_slice(&spent[24..]).to::<u64>(), 3_000 + 100 + 17);
}
