//! One short of either threshold, the full network waits and gives nothing away.

use std::time::Duration;

use futures::future::join_all;
use veilpay_chain::{Tag, Tx};
use veilpay_cipher::{Combiner, SealingKey, Subject};
use veilpay_client::Error;
use veilpay_localnet::{Localnet, NodeId};
use veilpay_node::Peer;
use veilpay_protocol::{
    BatchId, Fold, Handle, Operation, Request, RequestId, Tier,
    abi::{Checkpoints, Decryption},
    wire::{AskShares, ShareState},
};

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet, eventually, full_size},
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
    let_blocks_pass(&net).await;

    assert_eq!(request.ask(&net, 13).await, vec![ShareState::Computing; 13]);
    let root_of = Checkpoints::rootOfCall { batch: BatchId::new(block, Tier::Covered).0 };
    let root = net.rpc().call(net.network().contracts.checkpoints, &root_of, Tag::Latest).await.unwrap();
    assert!(root.is_zero(), "a checkpoint was recorded on 13 signatures");

    net.start(NodeId::operator(13)).unwrap();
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

async fn let_blocks_pass(net: &Localnet) {
    let head = async || net.rpc().header(Tag::Latest).await.unwrap().number;
    let last = head().await + BLOCKS_OF_TEMPTATION;
    eventually("blocks have passed", async || (head().await >= last).then_some(())).await;
}

/// A request that goes to the ledger and the key nodes with no gateway or client library between.
struct DirectRequest {
    id: RequestId,
    block: u64,
    handle: Handle,
    key: SealingKey,
}

impl DirectRequest {
    async fn submit(calculator: &Calculator, handle: Handle) -> Self {
        let (network, key) = (calculator.client.network(), SealingKey::generate(&mut rand::thread_rng()));
        let (reader, public_key) = (calculator.owner.address(), key.public_key().into());
        let request = Request::new(reader, vec![handle], public_key, u64::MAX);
        let id = request.id(network);
        let submit =
            Decryption::submitCall { requests: vec![request.sign(network, &calculator.owner).to_abi()] };
        let pending = calculator.sender.send(Tx::call(network.contracts.decryption, &submit)).await.unwrap();
        Self { id, block: pending.finalized().await.unwrap().block.number, handle, key }
    }

    /// What the first `count` key nodes say, once they have seen the request become final.
    async fn ask(&self, net: &Localnet, count: usize) -> Vec<ShareState> {
        let call = &AskShares { requests: vec![(self.id, self.block)], wait_ms: 1000 };
        let peers: Vec<_> =
            net.network().key_nodes[..count].iter().map(|node| Peer::new(&node.url)).collect();
        let states = peers.iter().map(|peer| {
            eventually("a key node knows the request", async || {
                peer.call(call, PATIENCE).await.ok()?.pop().filter(|state| *state != ShareState::NotFinal)
            })
        });
        join_all(states).await
    }

    /// Gathers `count` valid shares, and combines them as if that were the threshold.
    async fn opens_to_secret(&self, net: &Localnet, calculator: &Calculator, count: usize) -> bool {
        let answers: Vec<_> = eventually("the key nodes answer", async || {
            let ready = |state| if let ShareState::Ready(answer) = state { Some(answer) } else { None };
            self.ask(net, count).await.into_iter().map(ready).collect()
        })
        .await;
        let subjects =
            [Subject::new(self.handle.0.0, &answers[0].ciphertexts[0], Fold::High.limbs_of(self.handle))
                .unwrap()];
        let shares: Vec<_> = (0..)
            .zip(&answers)
            .map(|(index, answer)| self.key.open_answer(&self.id, index, &answer.sealed).unwrap())
            .collect();
        let combiner = Combiner::new(calculator.client.public_keys(), count).unwrap();
        let plaintext = combiner.combine(&self.id, &subjects, &shares).unwrap().remove(0);
        plaintext.decode(self.handle.bound()).is_ok_and(|value| value == SECRET.into())
    }
}
