//! Commands tell the truth about a ledger that rations its calls, or whose newest blocks are not final yet.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use alloy_primitives::{Address, U256};
use tokio::time::Instant;
use veilpay_chain::{Sender, Tag, Tx, Watcher};
use veilpay_localnet::{Options, deployment::top_up};
use veilpay_node::{identity_file, network_file};
use veilpay_protocol::{Identity, Network};

use crate::proxy::{self, Handling};
use crate::support::{command::veilpay, network::TestNet};

async fn assert_status_passes(net: &TestNet, file: &str, admits: impl Fn() -> bool + Send + Sync + 'static) {
    let limiting = proxy::start(net.rpc().clone(), move |_, _| match admits() {
        true => Handling::Forward,
        false => Handling::Fail(-32005, "limit exceeded"),
    });
    let network = Network { ledger: limiting.await.url().to_string(), ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join(file), &network).unwrap();
    let said = veilpay(net.plan().dir(), &format!("status --network {file} --json")).await.json();
    assert_eq!(said["replicas"][0]["state"], "ready", "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_allows_five_calls_a_second_or_fails_the_first_calls_passes_for_working() {
    let net = TestNet::start(Options::small()).await;
    let bucket = Mutex::new((5.0_f64, Instant::now()));
    let five_a_second = move || {
        let (tokens, filled_at) = &mut *bucket.lock().unwrap();
        *tokens =
            (*tokens + 5.0 * std::mem::replace(filled_at, Instant::now()).elapsed().as_secs_f64()).min(5.0);
        (*tokens >= 1.0).then(|| *tokens -= 1.0).is_some()
    };
    let calls = AtomicU64::new(0);
    tokio::join!(
        assert_status_passes(&net, "rationed.toml", five_a_second),
        assert_status_passes(&net, "failing.toml", move || calls.fetch_add(1, SeqCst) >= 4),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_that_has_just_spent_its_gas_is_funded_again() {
    let net = TestNet::start(Options::small()).await;
    let watcher = Watcher::start(net.rpc().clone()).await.unwrap();
    let funder =
        Sender::new(&watcher, identity_file::read(&net.plan().dir().join("funder.key")).unwrap().into());
    let spender = Sender::new(&watcher, Arc::new(Identity::from_secret(&[7; 32]).unwrap()));
    let (accounts, ether) = ([spender.address()], U256::from(10u64.pow(18)));

    top_up(&funder, &accounts, ether).await.unwrap();
    let spent = spender.send(Tx::transfer(Address::repeat_byte(9), ether / U256::from(2))).await.unwrap();
    spent.included().await.unwrap();
    top_up(&funder, &accounts, ether).await.unwrap();
    assert_eq!(net.rpc().balance(accounts[0], Tag::Head).await.unwrap(), ether);

    // No transfer from itself can raise an account's balance.
    assert!(top_up(&spender, &accounts, ether + U256::ONE).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn up_says_why_it_cannot_start_on_a_ledger_that_refuses_all_receipts() {
    let net =
        TestNet::start(Options { operators: 1, operator_quorum: 1, gateways: 1, ..Options::small() }).await;
    let broken = proxy::start(net.rpc().clone(), |method, _| match method.ends_with("Receipts") {
        true => Handling::Fail(-32603, "the store is broken"),
        false => Handling::Forward,
    });
    let up = format!("up --foreground --dir other --funder funder.key --ledger {}", broken.await.url());
    let ran = veilpay(net.plan().dir(), &up).await;
    assert!(ran.code != 0 && ran.stderr.lines().last().unwrap().contains("the store is broken"), "{ran:?}");
}
