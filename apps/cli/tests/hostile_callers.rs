//! What one caller, with no standing at all, can do to a real gateway and to its other readers.
//!
//! Only on Linux is a second loopback address at hand.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "e2e/support/mod.rs"]
mod support;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use serde_json::json;
use tokio::{task::JoinSet, time::sleep};
use veilpay_chain::Tag;
use veilpay_client::Error as ClientError;
use veilpay_localnet::{NodeId, Options};
use veilpay_node::{NodeConfig, http};
use veilpay_protocol::{Handle, Identity, MAX_REQUEST_HANDLES, Operation, Request, SignedRequest};

use support::{
    calculator::Calculator,
    firm::TestFirm,
    network::{TestNet, eventually},
};

const STRANGER: [u8; 4] = [127, 0, 0, 2];

async fn one_gateway() -> TestNet {
    TestNet::start(Options { gateways: 1, ..Options::small() }).await
}

fn url(net: &TestNet, path: &str) -> String {
    format!("{}{path}", net.network().gateways[0].url)
}

fn body_of(signed: &SignedRequest) -> String {
    json!({ "ask": { "ledger": signed } }).to_string()
}

/// As many of the widest values as one request may name, which only the calculator's owner may read.
async fn wide_values(calculator: &Calculator) -> Vec<Handle> {
    let constants = (0..MAX_REQUEST_HANDLES as u64).map(|index| Operation::Constant(u64::MAX - index));
    calculator.run(&constants.collect::<Vec<_>>()).await.unwrap().1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_with_many_accounts_cannot_keep_a_reader_out_of_screening() {
    let net = one_gateway().await;
    let calculator = Calculator::deploy(&net).await;
    let handles = wide_values(&calculator).await;
    calculator.read(&handles).await;

    // Each account has one request, which is denied, and which is a little smaller than the reader's.
    let (mut stranger, made) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..10 {
        let client = http::builder().local_address(Some(STRANGER.into())).http2_prior_knowledge();
        let client = client.build().unwrap();
        for _ in 0..300 {
            let account = Identity::generate(&mut rand::thread_rng());
            let request = Request::new(account.address(), handles[1..].to_vec(), [1; 32].into(), u64::MAX);
            let body = body_of(&request.sign(net.network(), &account));
            let (call, made) = (client.post(url(&net, "/v1/decrypt")).body(body), made.clone());
            stranger.spawn(async move {
                for _ in 0..1_000 {
                    if let Ok(reply) = call.try_clone().unwrap().send().await {
                        _ = reply.bytes().await;
                    }
                    made.fetch_add(1, Ordering::Relaxed);
                    sleep(Duration::from_millis(200)).await;
                }
            });
        }
    }
    eventually("the stranger is under way", async || (made.load(Ordering::Relaxed) > 3_000).then_some(()))
        .await;

    let read = calculator.client.decrypt(&calculator.owner, &handles).await;
    assert!(read.is_ok(), "{:?}, beside {made:?} calls of the stranger", read.err());
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_wait_for_screening_are_charged_to_their_caller_and_keep_out_no_neighbour() {
    const ROOM_BYTES: usize = 16 << 20;
    let (net, gateway) = (one_gateway().await, NodeId::gateway(0));
    let file = net.plan().node(gateway).config_file();
    let mut config = NodeConfig::read(&file).unwrap();
    config.limits.buffered_bytes = Some(ROOM_BYTES);
    config.write(&file).unwrap();
    net.kill(gateway);
    net.start(gateway).unwrap();
    net.wait_ready(gateway).await.unwrap();
    net.pause(NodeId::LEDGER).unwrap();

    let (client, handles) =
        (http::builder().http2_prior_knowledge().build().unwrap(), vec![Handle([1; 32].into()); 32]);
    let (mut open, mut bytes) = (Vec::new(), 0);
    loop {
        let calls = (0..8).map(|_| {
            let account = Identity::generate(&mut rand::thread_rng());
            let request = Request::new(account.address(), handles.clone(), [1; 32].into(), u64::MAX);
            let body = body_of(
                &Request { grants: vec![handles.clone(); 32], ..request }.sign(net.network(), &account),
            );
            bytes += body.len();
            client.post(url(&net, "/v1/decrypt")).body(body).send()
        });
        let replies = futures::future::join_all(calls).await;
        let is_full = replies.iter().any(|reply| !reply.as_ref().is_ok_and(|it| it.status() == 200));
        open.extend(replies);
        assert!(bytes < 2 * ROOM_BYTES, "{} requests of {bytes} bytes are open", open.len());
        if is_full {
            break;
        }
    }
    assert!(bytes > ROOM_BYTES / 4, "it refused after {bytes} bytes: {:?}", open.last());

    // A reader behind the same proxy.
    let reader = Identity::generate(&mut rand::thread_rng());
    let request = Request::new(reader.address(), handles[..1].to_vec(), [1; 32].into(), u64::MAX);
    let call =
        http::client().post(url(&net, "/v1/decrypt")).body(body_of(&request.sign(net.network(), &reader)));
    assert_eq!(call.send().await.unwrap().status(), 200);
}

/// A firm whose payslips were granted long enough ago that the client must ask where.
async fn paid_firm(net: &TestNet) -> TestFirm {
    let mut firm = TestFirm::found(net).await;
    firm.pay_and_check(1).await;
    let head = async || net.rpc().header(Tag::Latest).await.unwrap().number;
    let paid_at = head().await;
    eventually("the pay is old", async || (head().await > paid_at + 20).then_some(())).await;
    search_for_a_net_pay(&firm).await.unwrap();
    firm
}

/// It is one amount of a list, which the client has to find.
async fn search_for_a_net_pay(firm: &TestFirm) -> Result<(), ClientError> {
    let person = &firm.people[0];
    firm.client.decrypt(&person.identity, &[person.net_pay().await]).await.map(drop)
}

/// The read may be late, but the ledger allows it.
async fn assert_pay_is_not_denied(firm: &TestFirm) {
    if let Ok(read) = tokio::time::timeout(Duration::from_secs(15), search_for_a_net_pay(firm)).await {
        assert!(!matches!(read, Err(ClientError::Denied)), "{read:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_is_not_denied_its_pay_while_a_stranger_looks_up_handles() {
    let net = one_gateway().await;
    let firm = paid_firm(&net).await;

    let client = http::builder().local_address(Some(STRANGER.into())).build().unwrap();
    let look_up = client.get(url(&net, &format!("/v1/handles/{}", Handle([1; 32].into()))));
    let (mut stranger, made) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..16 {
        let (look_up, made) = (look_up.try_clone().unwrap(), made.clone());
        stranger.spawn(async move {
            for _ in 0..30_000 {
                _ = look_up.try_clone().unwrap().send().await;
                made.fetch_add(1, Ordering::Relaxed);
                sleep(Duration::from_millis(2)).await;
            }
        });
    }
    eventually("the stranger is under way", async || (made.load(Ordering::Relaxed) > 3_000).then_some(()))
        .await;

    for _ in 0..5 {
        assert_pay_is_not_denied(&firm).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_is_not_denied_its_pay_while_its_gateway_cannot_reach_the_operators() {
    let net = one_gateway().await;
    let firm = paid_firm(&net).await;

    (0..net.network().operators.len()).for_each(|index| net.pause(NodeId::operator(index)).unwrap());
    assert_pay_is_not_denied(&firm).await;
}
