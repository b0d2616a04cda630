//! A node that comes back goes on without reading the ledger's past.

use std::{
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde_json::{Value, json};
use tokio::time::sleep;
use veilpay_chain::Tag;
use veilpay_localnet::{NodeId, Options, Role};
use veilpay_node::Peer;
use veilpay_protocol::{
    Operation,
    wire::{AskHandle, AskProofs, HandleState},
};

use crate::{
    proxy::Handling,
    status::put_behind_a_proxy,
    support::{
        calculator::Calculator,
        network::{PATIENCE, TestNet, eventually},
    },
};

const RETURNING: NodeId = NodeId::operator(0);

/// The numbers and hashes of the blocks whose receipts the nodes' endpoint no longer gives.
#[derive(Clone, Default)]
struct Pruned(Arc<Mutex<Vec<Value>>>);

impl Pruned {
    async fn start(&self, options: Options) -> TestNet {
        let pruned = self.0.clone();
        let decide = move |method: &str, params: &Value| match method.ends_with("Receipts")
            && pruned.lock().unwrap().contains(&params[0])
        {
            true => Handling::Fail(4444, "pruned history unavailable"),
            false => Handling::Forward,
        };
        let roles = [Role::Operator, Role::Key, Role::Gateway];
        TestNet::start_with(options, |plan| _ = put_behind_a_proxy(plan, &roles, decide)).await
    }

    async fn add(&self, net: &TestNet, block: u64) {
        let hash = net.rpc().final_header(block).await.unwrap().hash;
        self.0.lock().unwrap().extend([json!(format!("{block:#x}")), json!(hash)]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_pack_whose_block_is_pruned_is_repaired_from_peers_with_its_rejected_inputs() {
    let pruned = Pruned::default();
    let net = pruned.start(Options::small()).await;
    let calculator = Calculator::deploy(&net).await;
    let operations = [Operation::Constant(5), Operation::Constant(0), calculator.input(4, Vec::new())];
    let (block, handles) = calculator.run(&operations).await.unwrap();
    let operators = Peer::operators(net.network());
    for operator in &operators {
        let proof = async || operator.call(&AskProofs(handles.clone()), PATIENCE).await.ok()?.pop()?;
        eventually("it is packed", proof).await;
    }
    eventually("a restart would not read its block", async || {
        let status: Value =
            serde_json::from_slice(&operators[0].get("/v1/status", PATIENCE).await.ok()?).ok()?;
        (status["recorded_through"].as_u64()? >= block).then_some(())
    })
    .await;
    net.terminate(RETURNING).await;
    pruned.add(&net, block).await;
    fs::remove_dir_all(net.plan().node(RETURNING).data_dir().join("values/segments")).unwrap();
    net.start(RETURNING).unwrap();

    for (handle, is_rejected) in handles.into_iter().zip([false, false, true]) {
        let ask = async || operators[0].call(&AskHandle(handle), Duration::from_secs(5)).await.ok();
        let state = eventually("it has the value again", ask).await.state;
        assert!(
            matches!(state, HandleState::Computed { rejected, .. } if rejected == is_rejected),
            "{state:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_were_paused_for_long_serve_new_work_without_reading_what_they_missed() {
    let pruned = Pruned::default();
    let options = Options { block_ms: 25, key_nodes: 1, key_threshold: 1, gateways: 1, ..Options::small() };
    let net = pruned.start(options).await;
    let calculator = Calculator::deploy(&net).await;
    let finalized = async || net.rpc().header(Tag::Finalized).await.unwrap().number;
    let paused = [RETURNING, NodeId::key(0), NodeId::gateway(0)];
    paused.into_iter().for_each(|node| net.pause(node).unwrap());
    let left_at = finalized().await;
    sleep(Duration::from_secs(11)).await;
    eventually("many blocks have passed", async || (finalized().await > left_at + 700).then_some(())).await;
    pruned.add(&net, left_at + 100).await;
    paused.into_iter().for_each(|node| net.resume(node).unwrap());
    net.kill(NodeId::operator(1));

    let (_, handles) = calculator.run(&[Operation::Constant(7)]).await.unwrap();
    assert_eq!(calculator.read(&handles).await, [7]);
}
