//! Anyone may ask for a public handle, with a key that has no account.

use std::{cell::Cell, sync::Arc, time::Duration};

use alloy_primitives::{B256, U256, hex};
use alloy_sol_types::{SolConstructor, sol};
use futures::{StreamExt, future::join_all, stream};
use serde_json::json;
use veilpay_chain::{Sender, Tag, Tx};
use veilpay_client::{AppCode, Client, Waiting};
use veilpay_localnet::{Localnet, NodeId, Options, Registrar};
use veilpay_node::{Peer, http};
use veilpay_protocol::gateway::{DecryptCall, Problem, ProblemKind};
use veilpay_protocol::shares::{Refused, Warrant};
use veilpay_protocol::{
    Address, Class, Handle, Identity, KeyNodeInfo, Operation, Request, Via, abi::Decryption,
};

use crate::key_nodes::BLOCKS_TO_FORGET;
use crate::support::network::{PATIENCE, TestNet, eventually};
use crate::support::{
    calculator::Calculator,
    shares::{outcome, true_ask},
};

sol!(Tally, "../../contracts/artifacts/Tally.abi.json");

/// Creates a tally of three, and closes it. That publishes its sum, as every advance publishes its check.
async fn publish(net: &Localnet, client: &Client) -> (Address, Handle) {
    let members = [(); 3].map(|()| Arc::new(Identity::generate(&mut rand::thread_rng())));
    let members_: Vec<_> = members.iter().map(|member| member.address()).collect();
    net.fund(&members_).await.unwrap();
    let code = AppCode::new(hex::decode(include_str!("../../../../contracts/artifacts/Tally.bin")).unwrap());
    let contracts = &net.network().contracts;
    let arguments =
        Tally::constructorCall { decryption: contracts.decryption, members_, deadline_: u64::MAX };
    let (tally, create) = code.create(contracts, net.funder().address(), arguments.abi_encode(), B256::ZERO);
    net.funder().send(create).await.unwrap().included().await.unwrap();
    for member in members {
        let input = client.encrypt(1, 4, tally, member.address()).await.unwrap().bytes;
        let contribute = Tx::call(tally, &Tally::contributeCall { input });
        Sender::new(net.watcher(), member).send(contribute).await.unwrap().included().await.unwrap();
    }
    net.funder().send(Tx::call(tally, &Tally::closeCall {})).await.unwrap().finalized().await.unwrap();
    (tally, Handle(net.rpc().call(tally, &Tally::sealedTotalCall {}, Tag::Latest).await.unwrap()))
}

/// Brings so many requests to the only gateway, each from a new key, and hangs up at the first line of each reply.
async fn ask_as_strangers(
    net: &Localnet,
    count: usize,
    handles: &[Handle],
    lists: impl Fn() -> Vec<Vec<Handle>>,
) {
    let (network, http) = (net.network(), http::client());
    let ask = async |_| {
        let reader = Identity::generate(&mut rand::thread_rng());
        let request = Request::new(reader.address(), handles.to_vec(), reader.sealing_key(), u64::MAX);
        let signed = Request { grants: lists(), via: Via::Ledger, ..request }.sign(network, &reader);
        let call =
            http.post(format!("{}/v1/decrypt", network.gateways[0].url)).json(&DecryptCall::from(signed));
        drop(tokio::time::timeout(Duration::from_secs(5), call.send()).await);
    };
    stream::iter(0..count).map(ask).buffer_unordered(100).count().await;
}

async fn has_had_a_claim(key_node: &KeyNodeInfo) -> bool {
    let metrics = http::client().get(format!("{}/metrics", key_node.url)).send().await.unwrap();
    metrics.error_for_status().unwrap().text().await.unwrap().contains(r#"calls="claims""#)
}

async fn refusal_of_claim(net: &Localnet, handle: Handle, value: &str) -> ProblemKind {
    let url = format!("{}/v1/claims", net.network().gateways[0].url);
    let call = http::client().post(url).json(&json!({ "handles": [handle], "values": [value] }));
    call.send().await.unwrap().json::<Problem>().await.unwrap().error
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_who_has_left_keeps_nobody_from_a_public_handle() {
    let net =
        TestNet::start(Options { gateways: 1, registrar: Registrar::OnRequest, ..Options::small() }).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let ((tally, sum), (_, without_quota)) = (publish(&net, &client).await, publish(&net, &client).await);
    client.quotas().request(tally).await.unwrap();

    ask_as_strangers(&net, 6_000, &[sum, without_quota], Vec::new).await;

    // Several times the ten seconds in which a handle's whole allowance comes back.
    let opened = client.decrypt_public(&[sum]).timeout(Duration::from_secs(60)).await;
    assert_eq!(opened.unwrap().decrypted.values[0].value, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn false_claims_from_a_readers_own_address_do_not_keep_its_true_one_out() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let (_, sum) = publish(&net, &client).await;
    let false_claim = async || assert_eq!(refusal_of_claim(&net, sum, "6").await, ProblemKind::WrongClaim);
    stream::iter(0..64).for_each_concurrent(32, |_| false_claim()).await;
    for key_node in &net.network().key_nodes {
        assert!(!has_had_a_claim(key_node).await, "a key node heard of one");
    }

    let stranger = stream::repeat(()).for_each_concurrent(32, |()| false_claim());
    let reader = async {
        for _ in 0..17 {
            let limited = |waiting| assert_ne!(waiting, Waiting::RateLimit);
            client.decrypt_public(&[sum]).timeout(PATIENCE).on_progress(limited).await.unwrap();
        }
    };
    tokio::select! { () = reader => {}, () = stranger => unreachable!() }
    assert!(join_all(net.network().key_nodes.iter().map(has_had_a_claim)).await.contains(&true));
}

/// Only on Linux is there a second loopback address for the stranger.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_claim_does_not_wait_behind_all_that_a_stranger_makes_of_old_values() {
    const VALUES: usize = 300;
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let published = stream::iter(0..=VALUES).map(|_| publish(&net, &client)).buffer_unordered(VALUES);
    let mut old: Vec<_> = published.map(|(_, sum)| sum).collect().await;
    let own = old.pop().unwrap();
    a_claim_passes_a_strangers(&net, own, &old, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tenants_take_turns_at_claims_also_behind_one_address() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let ((_, own), (_, other)) = (publish(&net, &client).await, publish(&net, &client).await);
    a_claim_passes_a_strangers(&net, own, &[other; 600], 1).await;
}

/// The stranger keeps a claim open for each of `old`. The reader is at 127.0.0.1.
async fn a_claim_passes_a_strangers(net: &Localnet, own: Handle, old: &[Handle], strangers_host: u8) {
    veilpay_node::process::raise_open_file_limit();
    let url = format!("{}/v1/claims", net.network().gateways[0].url);
    let http = [1, strangers_host]
        .map(|host| http::builder().local_address(Some([127, 0, 0, host].into())).build().unwrap());
    let is_signed = async |caller: usize, handle: Handle| {
        let claim = json!({ "handles": [handle], "values": ["3"] });
        http[caller].post(&url).json(&claim).send().await.is_ok_and(|reply| reply.status().is_success())
    };

    let ended = Cell::new(0);
    let stranger = join_all(old.iter().map(async |&handle| {
        loop {
            is_signed(1, handle).await;
            ended.set(ended.get() + 1);
        }
    }));
    let reader = async {
        eventually("the stranger is under way", async || (ended.get() > 2 * old.len()).then_some(())).await;
        // In one queue, each of the stranger's claims would end while the reader's waits, at every try.
        eventually("a claim passes a third of the stranger's", async || {
            let before = ended.get();
            (is_signed(0, own).await && ended.get() - before < 2 * old.len() / 3).then_some(())
        })
        .await;
    };
    tokio::select! { () = reader => {}, _ = stranger => unreachable!() }
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_cannot_spend_the_gas_that_a_firms_public_value_needs() {
    let net =
        TestNet::start(Options { gateways: 1, registrar: Registrar::OnRequest, ..Options::small() }).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let ((tally, own), (_, junk)) = (publish(&net, &client).await, publish(&net, &client).await);
    client.quotas().request(tally).await.unwrap();
    net.kill(NodeId::gateway(0));
    let gateway = Sender::new(net.watcher(), net.identity(NodeId::gateway(0)).clone().into());
    let balance = async || net.rpc().balance(gateway.address(), Tag::Latest).await.unwrap();
    let left_wei = U256::from(10_000_000 * net.rpc().header(Tag::Latest).await.unwrap().base_fee_per_gas);
    let the_rest = Tx::transfer(net.funder().address(), balance().await - left_wei).gas(21_000);
    gateway.send(the_rest).await.unwrap().finalized().await.unwrap();
    net.start(NodeId::gateway(0)).unwrap();
    client.decrypt_public(&[junk]).timeout(PATIENCE).await.unwrap();

    let url = format!("{}/v1/claims", net.network().gateways[0].url);
    let ask = async |count| {
        let claim = json!({ "handles": vec![junk; count], "values": vec!["6"; count] });
        drop(http::client().post(&url).json(&claim).send().await);
    };
    let firm = async {
        let log = net.plan().node(NodeId::gateway(0)).log_file();
        let has_warned = async || std::fs::read_to_string(&log).unwrap().contains("top it up").then_some(());
        eventually("the strangers have run short", has_warned).await;
        client.decrypt_public(&[own]).timeout(PATIENCE).await.unwrap();
    };
    let strangers = async {
        join_all((2..=32).map(ask)).await;
        std::future::pending().await
    };
    tokio::select! { () = firm => {}, () = strangers => unreachable!() }
    let spent_wei = left_wei - balance().await;
    assert!(spent_wei <= left_wei / U256::from(10), "strangers had {spent_wei} of {left_wei} wei spent");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_does_not_tell_whether_it_has_guessed_a_private_value() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let (_, handles) = Calculator::deploy(&net).await.run(&[Operation::Constant(5)]).await.unwrap();
    for guess in ["5", "6"] {
        assert_eq!(refusal_of_claim(&net, handles[0], guess).await, ProblemKind::Denied);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_that_has_restarted_answers_an_old_shared_request_only_if_the_ledger_took_it() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let (_, private) = Calculator::deploy(&net).await.run(&[Operation::Constant(5)]).await.unwrap();
    let ((_, sum), (_, unasked)) = (publish(&net, &client).await, publish(&net, &client).await);
    let id = client.decrypt_public(&[sum]).timeout(PATIENCE).await.unwrap().decrypted.id;
    let (decryption, call) = (net.network().contracts.decryption, Decryption::requestedAtCall { id });
    let block = net.rpc().call(decryption, &call, Tag::Finalized).await.unwrap();
    let finalized = async || net.rpc().header(Tag::Finalized).await.unwrap().number;
    eventually("the request is old", async || (finalized().await > block + BLOCKS_TO_FORGET).then_some(()))
        .await;
    net.kill(NodeId::key(0));
    net.start(NodeId::key(0)).unwrap();
    let peer = Peer::new(&net.network().key_nodes[0].url);

    let ask = async |handle, block| {
        let ask = true_ask(net.network(), Warrant::Ledger(Request::public(vec![handle]))).await;
        outcome(&peer, Class::Covered, block, &ask).await
    };
    for (handle, block) in [(unasked, 0), (unasked, block), (private[0], block)] {
        assert_eq!(ask(handle, block).await, Err(Refused::NotAllowed), "{handle} in block {block}");
    }
    assert!(ask(sum, block).await.unwrap().key.is_of(net.network(), 0));
    client.decrypt_public(&[sum]).timeout(PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_does_not_pay_to_put_a_strangers_junk_on_the_ledger() {
    const REQUESTS: usize = 200;
    /// What a gateway reckons for one handle, and a batch of its own.
    const PLAIN_REQUEST_GAS: u64 = 120_000;
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let client = Client::connect(net.network().clone()).await.unwrap();
    let (_, sum) = publish(&net, &client).await;
    let balance = async || net.rpc().balance(net.network().gateways[0].address, Tag::Latest).await.unwrap();
    let log = net.plan().node(NodeId::LEDGER).data_dir().join("blocks.log");
    let (before_wei, before_bytes) = (balance().await, log.metadata().unwrap().len());

    // Each list names the handle, so it looks as if it could help. None was ever granted.
    let junk = || (1..32).map(|_| Handle(rand::random::<[u8; 32]>().into())).chain([sum]).collect();
    ask_as_strangers(&net, REQUESTS, &[sum], || (0..32).map(|_| junk()).collect()).await;
    client.decrypt_public(&[sum]).timeout(PATIENCE).await.unwrap();

    let base_fee_wei = net.rpc().header(Tag::Latest).await.unwrap().base_fee_per_gas;
    let gas = (before_wei - balance().await).to::<u64>() / base_fee_wei;
    let bytes = log.metadata().unwrap().len() - before_bytes;
    assert!(
        gas <= REQUESTS as u64 * PLAIN_REQUEST_GAS,
        "it paid {gas} gas, and the log grew by {bytes} bytes"
    );
}
