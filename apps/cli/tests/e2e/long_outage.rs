//! An operator that returns when the quorum has been down for longer than it would go back by itself.

use std::fs;

use serde_json::{Value, json};
use veilpay_chain::{Scope, Tag};
use veilpay_localnet::{NodeId, Options, Pad, PadMode};
use veilpay_node::Peer;
use veilpay_operator::Status;
use veilpay_protocol::{Operation, wire::AskSettled};

use crate::{
    anvil::on_anvil,
    support::{
        calculator::Calculator,
        network::{PATIENCE, TestNet, eventually},
    },
};

const VICTIM: NodeId = NodeId::operator(0);
/// With too few peers, an operator hurries no more blocks than this, unless the ledger bears out an older claim.
const MAX_BEHIND_BLOCKS: u64 = 1800;

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_one_peer_answers_hurries_from_the_first_block_that_lacks_its_checkpoint() {
    // Anvil can make many blocks at once.
    on_anvil(Options::small(), &["--prune-history", "64"], return_after_a_long_outage).await;
}

async fn return_after_a_long_outage(net: TestNet) {
    let calculator = Calculator::deploy(&net).await;
    let [victim, peer] = [VICTIM, NodeId::operator(3)].map(|id| Peer::new(net.plan().node(id).direct_url()));
    let finalized = async || net.rpc().header(Tag::Finalized).await.unwrap().number;
    (0..3).for_each(|index| net.kill(NodeId::operator(index)));
    let (_, waiting) = calculator.run(&[Operation::Constant(7)]).await.unwrap();

    // The ledger holds a request for it, and no key node is left to repeat that.
    let (mut read, mut unrecorded) = (0, None);
    let is_requested = eventually("the request is final", async || {
        while read < finalized().await {
            read += 1;
            let block = net.rpc().final_block(read, net.network().contracts, Scope::All).await.unwrap();
            unrecorded = unrecorded.or(block.computations().next().map(|_| read));
            if block.requests().next().is_some() {
                return Some(());
            }
        }
        None
    });
    let request = calculator.client.decrypt(&calculator.owner, &waiting).via_ledger().timeout(PATIENCE);
    tokio::select! {
        () = is_requested => (),
        read = request.into_future() => panic!("it ended without a quorum: {:?}", read.err()),
    }
    (0..4).for_each(|index| net.kill(NodeId::key(index)));
    let settled = unrecorded.unwrap() - 1;
    let claim = async || peer.call(&AskSettled, PATIENCE).await.ok().filter(|&claim| claim == settled);
    eventually("the peer has settled all before", claim).await;
    while finalized().await <= read + MAX_BEHIND_BLOCKS {
        net.rpc().request_optional::<Value>("anvil_mine", json!([20])).await.unwrap();
    }

    // The work takes so long that it is seen while it waits.
    let add_ms = 60_000.0;
    net.set_pad(VICTIM.index, Pad { mode: PadMode::Wait, add_ms, ..net.plan().options().pad }).unwrap();
    net.wipe(VICTIM).unwrap();
    net.start(VICTIM).unwrap();
    net.wait_ready(VICTIM).await.unwrap();
    let log = fs::read_to_string(net.plan().node(VICTIM).log_file()).unwrap();
    assert!(log.contains(&format!(r#""settled":{settled},"#)), "it did not go by its peer's claim:\n{log}");

    // A block that is not hurried is computed too, but without its marks and requests.
    eventually("it knows that someone waits", async || {
        let status: Status = serde_json::from_slice(&victim.get("/v1/status", PATIENCE).await.ok()?).unwrap();
        assert!(status.evaluated == 0, "the work was done, and was never seen as awaited");
        (status.awaited_backlog_s > 0.0).then_some(())
    })
    .await;
}
