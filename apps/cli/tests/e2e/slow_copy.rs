//! A restarted operator that the quorum needs, whose first choice of peer gives right bytes slowly.

use std::time::{Duration, Instant};

use alloy_primitives::Bytes;
use alloy_sol_types::sol;
use axum::Router;
use tokio::time::sleep;
use veilpay_chain::{Tag, Tx};
use veilpay_localnet::{NodeId, Options};
use veilpay_node::{CancellationToken, Peer, Refusal, RouterExt, Server};
use veilpay_protocol::{
    BatchId, Operation, Tier,
    wire::{AskCiphertexts, AskManifest, Call},
};

use crate::support::{
    calculator::{Calculator, Step, runCall},
    network::{PATIENCE, TestNet, eventually},
};

const VICTIM: NodeId = NodeId::operator(0);
const LIAR: NodeId = NodeId::operator(1);
/// Of 256 operations each.
const PROGRAMS: u64 = 128;

sol! {
    interface Executor {
        function run(bytes code, bytes operands, bytes[] inputs, bool isSponsored);
    }
}

/// Passes one kind of call on to an honest operator, and replies after `delay`.
fn relay<C: Call>(honest: &Peer, delay: Duration) -> Router {
    let honest = honest.clone();
    Router::new().answer(move |call: C| {
        let honest = honest.clone();
        async move {
            let (reply, ()) = tokio::join!(honest.call(&call, PATIENCE), sleep(delay));
            reply.map_err(Refusal::unavailable)
        }
    })
}

/// Fills a block with constants, and makes the calculator's next value the last of them. Gives that block.
async fn large_block(net: &TestNet, calculator: &Calculator, round: u64) -> Option<u64> {
    let head = async || net.rpc().header(Tag::Latest).await.unwrap().number;
    let before = head().await;
    while head().await == before {
        sleep(Duration::from_millis(5)).await;
    }
    let (op, mut sent) = (Step::of(&Operation::Constant(0)).op, Vec::new());
    for program in round * PROGRAMS..(round + 1) * PROGRAMS {
        let steps =
            (program * 256..(program + 1) * 256).flat_map(|n| [op].into_iter().chain(n.to_be_bytes()));
        let code: Bytes = [1].into_iter().chain(steps).collect();
        let run = Executor::runCall { code, operands: Bytes::new(), inputs: Vec::new(), isSponsored: true };
        let tx = Tx::call(net.network().contracts.executor, &run).gas(5_000_000);
        sent.push(calculator.sender.send(tx).await.unwrap());
    }
    let last = runCall { steps: vec![Step::of(&Operation::Constant(round + 7))] };
    let last = calculator.sender.send(Tx::call(calculator.address, &last).gas(5_000_000)).await.unwrap();
    let (first, last) = (sent.remove(0).included().await.unwrap(), last.included().await.unwrap());
    (first.block.number == last.block.number).then_some(last.block.number)
}

/// How long after the victim's start a new value can be read, which builds on a block that has just been recorded.
async fn wait_for_new_value(delay: Duration) -> Duration {
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let url = format!("http://{}", server.address());
    let options = Options { block_ms: 1000, ..Options::small() };
    let net =
        TestNet::start_with(options, |plan| _ = plan.node_mut(VICTIM).peer_urls.insert(LIAR, url)).await;
    let honest = Peer::new(net.plan().node(NodeId::operator(2)).direct_url());
    let liar = relay::<AskManifest>(&honest, delay).merge(relay::<AskCiphertexts>(&honest, delay));
    tokio::spawn(server.run(liar, CancellationToken::new()));
    let calculator = Calculator::deploy(&net).await;

    net.kill(VICTIM);
    let mut round = 0;
    let block = loop {
        match large_block(&net, &calculator, round).await {
            Some(block) => break block,
            None => round += 1,
        }
        assert!(round < 8, "the ledger never took it all in one block");
    };
    let batch = BatchId::new(block, Tier::Covered);
    eventually("the block is recorded", async || {
        let root = net.rpc().root_of(net.network().contracts.checkpoints, batch, Tag::Latest).await.unwrap();
        (!root.is_zero()).then_some(())
    })
    .await;

    // The record is then behind the head, and not yet final.
    sleep(Duration::from_millis(2500)).await;

    // From here on the liar's seat only relays, so the quorum needs the victim.
    net.kill(LIAR);
    let started = Instant::now();
    net.start(VICTIM).unwrap();
    let (_, new) = calculator.run(&[Operation::Neg(round as usize)]).await.unwrap();
    assert_eq!(calculator.read(&new).await, [-i128::from(round + 7)]);
    started.elapsed()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_copies_slowly_holds_a_restarted_operator_little_longer_than_a_silent_one() {
    let (silent, slow) =
        tokio::join!(wait_for_new_value(PATIENCE), wait_for_new_value(Duration::from_millis(2500)));
    eprintln!("{slow:?} with a slow peer, {silent:?} with a silent one");
    assert!(slow < silent + Duration::from_secs(12), "the slow peer set the pace");
}
