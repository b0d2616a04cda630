//! The two ways that a request can go, and what the gateways that were not asked first do on each.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{Router, body::Body, routing::any};
use futures::{StreamExt, future::join_all, stream};
use veilpay_chain::Tag;
use veilpay_cipher::{MAX_BOUND, testing::ReaderWork};
use veilpay_client::Client;
use veilpay_localnet::Options;
use veilpay_node::http;
use veilpay_payroll_client::{Host, Opening};
use veilpay_protocol::gateway::{DECRYPT_PATH, DecryptCall};
use veilpay_protocol::{Operation, RequestId, abi::Decryption};

use crate::support::{
    calculator::Calculator,
    firm::{TestFirm, host},
    network::{PATIENCE, TestNet, eventually},
};

async fn transactions_by_gateway(net: &TestNet) -> Vec<u64> {
    let nonce = async |address| net.rpc().nonce(address, Tag::Pending).await.unwrap();
    join_all(net.network().gateways.iter().map(|gateway| nonce(gateway.address))).await
}

/// Zero if no block holds it.
async fn block_of(net: &TestNet, id: RequestId) -> u64 {
    let call = Decryption::requestedAtCall { id };
    net.rpc().call(net.network().contracts.decryption, &call, Tag::Latest).await.unwrap()
}

/// Gives the URL.
async fn serve(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payslip_costs_no_gas_and_both_ways_get_past_two_bad_gateways() {
    let net = TestNet::start(Options { gateways: 3, ..Options::small() }).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    // The verdict on the pay's inputs and the funding's proof were public requests, which go on the ledger.
    let before = transactions_by_gateway(&net).await;
    assert_eq!(before.iter().sum::<u64>(), 2);
    for person in &firm.people {
        person.payslip().await.unwrap();
    }
    assert_eq!(transactions_by_gateway(&net).await, before);

    let worker = &firm.people[0].identity;
    let (salary, cents) = ([firm.salary_of(worker.address()).await], i128::from(firm.people[0].salary.0));

    let line = r#"{"read":0,"stage":"not_final","block":1,"answers":[]}"#.to_owned() + "\n";
    let acknowledgement =
        async || Body::from_stream(stream::iter([Ok::<_, Infallible>(line)]).chain(stream::pending()));
    let mut network = (**net.network()).clone();
    network.gateways[0].url = serve(Router::new().fallback(any(std::future::pending::<()>))).await;
    network.gateways[1].url = serve(Router::new().fallback(any(acknowledgement))).await;
    let client = Client::connect(network).await.unwrap();
    for is_via_ledger in [false, true] {
        // A client's requests take turns, so these three meet the gateways in every order.
        let client = client.separate();
        let read = async |_| {
            let request = client.decrypt(worker, &salary).timeout(PATIENCE);
            let opened = if is_via_ledger { request.via_ledger() } else { request }.await.unwrap();
            (opened.values[0].value, block_of(&net, opened.id).await != 0)
        };
        assert_eq!(join_all((0..3).map(read)).await, [(cents, is_via_ledger); 3]);
    }
}

/// So the time that `veilpay payslip` takes says nothing about the pay.
#[tokio::test(flavor = "multi_thread")]
async fn a_payslip_is_searched_for_as_far_as_its_bounds_allow() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    let thread = Arc::new(rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap());
    let client = firm.client.clone().verifying_on(thread.clone());
    let reach = || thread.install(ReaderWork::take).reach;

    for person in &firm.people {
        let handles = person.handles().await;
        client.decrypt(&person.identity, &handles).expecting(MAX_BOUND).timeout(PATIENCE).await.unwrap();
        let whole_bounds = reach();
        let (reader, list) = (person.identity.address(), Vec::from_iter(handles.iter().map(|it| it.0)));
        host(&client, &person.identity).open(reader, &list, Opening::Values).await.unwrap();
        assert!(whole_bounds > 0);
        assert_eq!(reach(), whole_bounds);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_that_stand_by_do_not_submit_what_the_first_has_sent() {
    let net = TestNet::start(Options { gateways: 3, block_ms: 1000, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(5)]).await.unwrap();
    let url = |gateway: usize| net.network().gateways[gateway].url.clone();

    let head = async || net.rpc().header(Tag::Latest).await.unwrap().number;
    let has_reached = async |gateway: usize, block: u64| {
        let status = http::client().get(url(gateway) + "/v1/status").send().await.unwrap();
        status.json::<serde_json::Value>().await.unwrap()["head"].as_u64() >= Some(block)
    };

    // They wait for one block. If one is made meanwhile, it either has the request or rightly ends their wait.
    eventually("all three gateways have a request that is in no block", async || {
        let (before, sent_before) = (head().await + 1, transactions_by_gateway(&net).await);
        while !(has_reached(1, before).await && has_reached(2, before).await) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let request = calculator.client.decrypt(&calculator.owner, &handles);
        // A reply begins with the request's first review, a quarter of a second after it came.
        let call = async |gateway: usize| {
            let call = DecryptCall { hedge: gateway as u8, ..request.request().clone().into() };
            http::client().post(url(gateway) + DECRYPT_PATH).json(&call).send().await.unwrap()
        };
        let first = call(0).await;
        while transactions_by_gateway(&net).await[0] == sent_before[0] {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (second, third) = tokio::join!(call(1), call(2));
        let is_telling = head().await == before;
        for reply in [first, second, third] {
            assert!(reply.text().await.unwrap().contains(r#""stage":"ready""#));
        }
        // Every try is judged. Only a block that was made meanwhile and lacks the request excuses a duplicate.
        let was_missed = !is_telling && block_of(&net, request.id()).await > before + 1;
        let sent = transactions_by_gateway(&net).await;
        assert!((1..3).all(|at| sent[at] - sent_before[at] <= u64::from(was_missed)), "{sent:?}");
        is_telling.then_some(())
    })
    .await;
}
