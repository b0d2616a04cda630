//! One short of either threshold, the full network waits and gives nothing away.

use std::time::Duration;

use futures::future::join_all;
use veilpay_chain::{Tag, Tx};
use veilpay_cipher::{Combiner, SessionKey};
use veilpay_client::Error;
use veilpay_keynode::{Stats, Status};
use veilpay_localnet::{Localnet, NodeId, Options};
use veilpay_node::Peer;
use veilpay_protocol::{
    BatchId, Class, Handle, Network, Operation, Request, Tier,
    abi::Decryption,
    shares::{Acceptance, Refused, ShareAsk, Values, Warrant},
};

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet, eventually, full_size},
    shares::{Answer, open, outcome, true_ask},
};

const SECRET: u64 = 271_828;
/// How long the network is given to do what it must not: twice what a record needs to become final.
const BLOCKS_OF_TEMPTATION: u64 = 14;

#[tokio::test(flavor = "multi_thread")]
async fn thirteen_votes_accept_nothing_and_the_fourteenth_does() {
    let net = TestNet::start(full_size()).await;
    let calculator = Calculator::deploy(&net).await;
    (13..20).for_each(|index| net.kill(NodeId::operator(index)));

    let (block, handles) = calculator.run(&[calculator.encrypt(SECRET, 4).await]).await.unwrap();
    let request = DirectRequest::submit(&calculator, handles[0]).await;
    eventually("13 operators agree", async || {
        calculator.client.handle_status(handles[0]).await.ok().filter(|status| status.votes == 13)
    })
    .await;
    keep_failing(&calculator, handles[0], |error| matches!(error, Error::Computing)).await;
    let mut lenient = Network::clone(net.network());
    lenient.operators.threshold = 13;
    let thirteen = true_ask(&lenient, request.warrant.clone()).await;
    let Acceptance::Votes(votes) = &thirteen.values.evidence else { unreachable!() };
    let one_twice = Acceptance::Votes([&votes[..], &votes[..1]].concat());
    let_blocks_pass(&net, BLOCKS_OF_TEMPTATION).await;
    for evidence in [thirteen.values.evidence.clone(), one_twice, Acceptance::Listed] {
        let ask = ShareAsk { values: Values { evidence, ..thirteen.values.clone() }, ..thirteen.clone() };
        assert_eq!(request.ask(&net, &ask, 13).await, vec![Err(Refused::NotAccepted); 13]);
    }
    assert!(stats(&net, 13).await.iter().all(|stats| stats.released == 0));

    let batch = BatchId::new(block, Tier::Covered);
    let root = net.rpc().root_of(net.network().contracts.checkpoints, batch, Tag::Latest).await.unwrap();
    assert!(root.is_zero(), "a checkpoint was recorded on 13 signatures");

    net.start(NodeId::operator(13)).unwrap();
    assert!(request.opens_to_secret(&net, &calculator, 13).await);
    assert_eq!(calculator.read(&handles).await, [SECRET.into()]);
    calculator.client.prove(handles[0], PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn eight_shares_open_nothing_and_the_ninth_does() {
    let net = TestNet::start(full_size()).await;
    let calculator = Calculator::deploy(&net).await;
    (8..13).for_each(|index| net.kill(NodeId::key(index)));

    let (_, handles) =
        calculator.run(&[calculator.encrypt(SECRET, 4).await, Operation::Neg(0)]).await.unwrap();
    keep_failing(&calculator, handles[1], |error| matches!(error, Error::TooFewKeyNodes)).await;

    // Not only does the client refuse: a reader that combines the eight itself gets nothing either.
    let request = DirectRequest::submit(&calculator, handles[0]).await;
    assert!(!request.opens_to_secret(&net, &calculator, 8).await);

    net.start(NodeId::key(8)).unwrap();
    net.wait_ready(NodeId::key(8)).await.unwrap();
    assert!(request.opens_to_secret(&net, &calculator, 9).await);
    assert_eq!(calculator.read(&handles[1..]).await, [-i128::from(SECRET)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_five_key_nodes_down_a_backlog_causes_no_further_asks_and_is_all_answered_when_one_returns() {
    const BACKLOG: u64 = 200;
    const BLOCKS_OF_WAITING: u64 = 40;
    let options = Options { key_nodes: 13, key_threshold: 9, gateways: 3, block_ms: 500, ..Options::small() };
    let net = TestNet::start(options).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[calculator.encrypt(SECRET, 4).await]).await.unwrap();
    (8..13).for_each(|index| net.kill(NodeId::key(index)));

    let at_most_once_by_each_gateway = async |count| {
        let all = stats(&net, count).await;
        assert!(all.iter().all(|stats| stats.asked <= 3 * BACKLOG), "{all:?}");
    };
    let outage = async {
        for gateway in Peer::gateways(net.network()) {
            eventually("every gateway has every request", async || {
                let status = gateway.get("/v1/status", PATIENCE).await.unwrap();
                let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
                (status["open_requests"].as_u64() >= Some(BACKLOG)).then_some(())
            })
            .await;
        }
        let_blocks_pass(&net, BLOCKS_OF_WAITING).await;
        at_most_once_by_each_gateway(8).await;
        net.start(NodeId::key(8)).unwrap();
    };
    let (values, ()) = tokio::join!(join_all((0..BACKLOG).map(|_| calculator.read(&handles))), outage);
    assert!(values.iter().all(|values| *values == [SECRET.into()]));
    at_most_once_by_each_gateway(9).await;
}

/// Of the first `count` key nodes.
async fn stats(net: &Localnet, count: usize) -> Vec<Stats> {
    let of = async |url| {
        let status = Peer::new(url).get("/v1/status", PATIENCE).await.unwrap();
        serde_json::from_slice::<Status>(&status).unwrap().stats
    };
    join_all(net.network().key_nodes[..count].iter().map(|node| of(&node.url))).await
}

/// Asks, with ever more patience, until the client names the right reason. It must never get a value.
async fn keep_failing(calculator: &Calculator, handle: Handle, is_the_reason: fn(&Error) -> bool) {
    let mut timeout = Duration::from_secs(8);
    eventually("the client names the reason", async || {
        let error =
            calculator.client.decrypt(&calculator.owner, &[handle]).timeout(timeout).await.unwrap_err();
        assert!(error.is_delay(), "{error}");
        timeout *= 2;
        is_the_reason(&error).then_some(())
    })
    .await;
}

async fn let_blocks_pass(net: &Localnet, count: u64) {
    let head = async || net.rpc().header(Tag::Latest).await.unwrap().number;
    let last = head().await + count;
    eventually("blocks have passed", async || (head().await >= last).then_some(())).await;
}

/// A request that goes to the ledger and the key nodes with no gateway or client library between.
struct DirectRequest {
    warrant: Warrant,
    block: u64,
    handle: Handle,
    key: SessionKey,
}

impl DirectRequest {
    async fn submit(calculator: &Calculator, handle: Handle) -> Self {
        let (network, key) = (calculator.client.network(), SessionKey::generate(&mut rand::thread_rng()));
        let (reader, public_key) = (calculator.owner.address(), key.public_key().into());
        let request = Request::new(reader, vec![handle], public_key, u64::MAX);
        let warrant = Warrant::Ledger(request.clone());
        let submit =
            Decryption::submitCall { requests: vec![request.sign(network, &calculator.owner).to_abi()] };
        let pending = calculator.sender.send(Tx::call(network.contracts.decryption, &submit)).await.unwrap();
        Self { warrant, block: pending.finalized().await.unwrap().block.number, handle, key }
    }

    /// Of the first `count` key nodes.
    async fn ask(&self, net: &Localnet, ask: &ShareAsk, count: usize) -> Vec<Result<Answer, Refused>> {
        let key_nodes = Peer::key_nodes(net.network());
        join_all(key_nodes[..count].iter().map(|peer| outcome(peer, Class::Covered, self.block, ask))).await
    }

    /// Gathers `count` valid shares, and combines them as if that were the threshold.
    async fn opens_to_secret(&self, net: &Localnet, calculator: &Calculator, count: usize) -> bool {
        let ask = true_ask(net.network(), self.warrant.clone()).await;
        let answers: Vec<_> = self.ask(net, &ask, count).await.into_iter().map(Result::unwrap).collect();
        let combiner = Combiner::new(calculator.client.public_keys(), count).unwrap();
        let plaintext = open(net.network(), &combiner, &self.key, &ask, &answers).unwrap().remove(0);
        plaintext.decode(self.handle.bound()).is_ok_and(|value| value == SECRET.into())
    }
}
