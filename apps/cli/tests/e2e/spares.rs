//! Spares take the seats of the dead, with nobody awake.

use std::fs;

use futures::future::join_all;
use serde_json::{Value, json};
use veilpay_localnet::{NodeId, Options, Role};
use veilpay_node::NodeConfig;
use veilpay_protocol::Operation;

use crate::support::{
    calculator::Calculator,
    command::{Ran, veilpay},
    network::{TestNet, eventually},
};

const SPARE: NodeId = NodeId::operator(4);

async fn start() -> TestNet {
    TestNet::start_with(Options::small(), |plan| _ = plan.add_newcomer(Role::Operator).unwrap()).await
}

async fn run(net: &TestNet, command: &str) -> Ran {
    veilpay(net.plan().dir(), &format!("{command} --network network.toml")).await
}

async fn approve(net: &TestNet, key_node: usize, change: &str) -> Ran {
    run(net, &format!("committee {change} --key {}/identity.key", NodeId::key(key_node))).await
}

fn address(net: &TestNet, id: NodeId) -> String {
    format!("{:#x}", net.identity(id).address())
}

async fn until_the_spares_are(net: &TestNet, expected: &[NodeId]) -> Value {
    let expected = Vec::from_iter(expected.iter().map(|&id| json!(address(net, id))));
    eventually("the spares are as expected", async || {
        let shown = run(net, "committee show --json").await.json();
        shown["spares"].as_array()?.iter().map(|spare| &spare["address"]).eq(&expected).then_some(shown)
    })
    .await
}

async fn compute_and_read(calculator: &Calculator, added: u64) {
    let (_, sum) = calculator.run(&[Operation::Constant(added), Operation::Add(0, 0)]).await.unwrap();
    assert_eq!(calculator.read(&sum).await, [i128::from(added), 2_000]);
}

fn starts_of(net: &TestNet, id: NodeId) -> usize {
    fs::read_to_string(net.plan().node(id).log_file()).unwrap().matches("listening").count()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_ends_a_standstill_without_a_restart_and_the_absent_operator_returns_as_a_spare() {
    let net = start().await;
    let calculator = Calculator::deploy(&net).await;
    compute_and_read(&calculator, 1_000).await;
    net.fund(&[net.identity(SPARE).address()]).await.unwrap();
    net.start(SPARE).unwrap();
    let (spare, founder) = (address(&net, SPARE), address(&net, NodeId::operator(0)));
    approve(&net, 0, &format!("add spare {founder}")).await.failed(3, "has a seat");
    approve(&net, 0, &format!("add spare {spare} {}", net.funder().address())).await.failed(3, "at most 1");
    let admission = format!("add spare {spare}");
    join_all((0..3).map(async |key_node| approve(&net, key_node, &admission).await.succeeded())).await;
    until_the_spares_are(&net, &[SPARE]).await;
    assert!(approve(&net, 3, &admission).await.stdout.contains("already as you ask"));
    let is_ready =
        async || run(&net, "status").await.stdout.contains("spares     1 of 1 ready").then_some(());
    eventually("the key nodes find the spare ready", is_ready).await;
    // That sends SIGHUP, which must not end it.
    net.set_pad(SPARE.index, net.plan().options().pad).unwrap();

    // Two of four are too few, and the spare takes the first of their seats.
    let bystanders = [NodeId::operator(0), NodeId::key(0), NodeId::gateway(0)];
    let starts = bystanders.map(|id| starts_of(&net, id));
    let dead = [2, 3].map(NodeId::operator);
    dead.into_iter().for_each(|id| net.kill(id));
    compute_and_read(&calculator, 7).await;
    assert_eq!(bystanders.map(|id| starts_of(&net, id)), starts);
    let shown = run(&net, "committee show --json").await.json();
    let seat = (2..4).find(|&seat| shown["operators"]["members"][seat]["address"] == json!(spare)).unwrap();
    assert_eq!(shown["operators"]["epoch"], 0);

    // The one that lost its seat waits as a spare, and gets another when one more dies. A checkpoint then needs it.
    let leaver = NodeId::operator(seat);
    until_the_spares_are(&net, &[leaver]).await;
    net.start(leaver).unwrap();
    net.kill(NodeId::operator(1));
    let (_, sum) = calculator.run(&[Operation::Add(0, 1)]).await.unwrap();
    assert_eq!(calculator.read(&sum).await, [3_000]);
    calculator.client.prove(sum[0], crate::support::network::PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_moves_is_followed_by_nodes_that_keep_running() {
    let net = TestNet::start(Options::small()).await;
    let calculator = Calculator::deploy(&net).await;
    compute_and_read(&calculator, 1_000).await;
    let bystanders = [NodeId::operator(0), NodeId::key(0), NodeId::gateway(0)];
    let starts = bystanders.map(|id| starts_of(&net, id));
    for (mover, lost) in [NodeId::operator, NodeId::key].map(|id| (id(2), id(3))) {
        [mover, lost].into_iter().for_each(|id| net.kill(id));
        let (file, listen) = (net.plan().node(mover).config_file(), net.plan().free_address().unwrap());
        let config = NodeConfig::read(&file).unwrap();
        NodeConfig { listen, url: Some(format!("http://{listen}")), ..config }.write(&file).unwrap();
        net.start(mover).unwrap();
    }
    compute_and_read(&calculator, 7).await;
    assert_eq!(bystanders.map(|id| starts_of(&net, id)), starts);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_can_dismiss_a_spare() {
    let net = start().await;
    net.admit_spares(&[SPARE]).await.unwrap();
    let dismissal = format!("remove {}", address(&net, SPARE));
    join_all((0..3).map(async |key_node| approve(&net, key_node, &dismissal).await.succeeded())).await;
    until_the_spares_are(&net, &[]).await;
}
