//! A client can tell what it is waiting for. `quorums` has the waits for operators and for key nodes.

use std::time::Duration;

use futures::future::join_all;
use veilpay_client::{Error, Waiting};
use veilpay_localnet::{NodeId, Options};
use veilpay_protocol::Operation;

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_asks_too_often_is_told_so_and_served_later() {
    let net = TestNet::start_with(Options { gateways: 1, ..Options::small() }, |plan| {
        plan.node_mut(NodeId::gateway(0)).settings.insert("reader_handles_per_s".into(), 1.into());
    })
    .await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(5)]).await.unwrap();

    eventually("a request is rate-limited", async || {
        let ask = |_| calculator.client.decrypt(&calculator.owner, &handles).timeout(Duration::from_secs(3));
        let outcomes = join_all((0..100).map(ask).map(IntoFuture::into_future)).await;
        outcomes.iter().any(|outcome| matches!(outcome, Err(Error::RateLimited))).then_some(())
    })
    .await;

    // The allowance is that reader's own, and another is not even told to wait.
    let other = Calculator::deploy(&net).await;
    let (_, others) = other.run(&[Operation::Constant(6)]).await.unwrap();
    let asked = other.client.decrypt(&other.owner, &others).timeout(PATIENCE);
    let opened = asked.on_progress(|waiting| assert_ne!(waiting, Waiting::RateLimit)).await.unwrap();
    assert_eq!(opened.values[0].value, 6);
    assert_eq!(calculator.read(&handles).await, [5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_gives_up_within_six_blocks_is_told_that_its_request_is_not_final() {
    let net = TestNet::start(Options { block_ms: 1000, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(5)]).await.unwrap();

    eventually("a request is in a block, but not final", async || {
        let asked = calculator.client.decrypt(&calculator.owner, &handles).timeout(Duration::from_secs(4));
        matches!(asked.await, Err(Error::NotFinal)).then_some(())
    })
    .await;
}
