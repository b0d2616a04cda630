//! A crowd of statements waits at the gateways, and its key nodes fail just before it can be served.

use alloy_primitives::hex;
use alloy_sol_types::SolValue;
use futures::future::try_join_all;
use veilpay_chain::{Tx, deploy};
use veilpay_checker::Record;
use veilpay_localnet::{NodeId, Options};
use veilpay_protocol::Address;
use veilpay_scenario::FaultKind::{Kill, Lie, Pause, Stall, Wipe, Withhold};

use crate::direct::{WORKBENCH, grantForeverCall, storeCall};
use crate::scene::{PATIENCE, Scene, Sum, User, each, eventually};

const STATEMENTS: usize = 600;
const KEY_NODES: usize = 13;
const THRESHOLD: usize = 9;

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_of_statements_opens_whatever_becomes_of_the_key_nodes_that_were_asked() {
    let (liar, outage) = ([(NodeId::operator(0), Lie)], [(NodeId::operator(1), Kill)]);
    let rounds = [
        [each(NodeId::key, 0..4, Lie), each(NodeId::gateway, [0], Lie)].concat(),
        [each(NodeId::key, [1, 4, 7, 10], Withhold), each(NodeId::gateway, [1], Stall)].concat(),
        [each(NodeId::key, 5..7, Pause), each(NodeId::key, 7..9, Wipe)].concat(),
    ];
    let options = Options { key_nodes: KEY_NODES, key_threshold: THRESHOLD, ..Options::small() };
    let scene = Scene::start(options, &[&liar[..], &outage, &rounds.concat()].concat()).await;
    let (user, decryption) = (&scene.user, scene.net().network().contracts.decryption);
    let code = [hex::decode(WORKBENCH).unwrap(), decryption.abi_encode()].concat();
    let (contract, mut all) = (deploy(&user.sender, code).await.unwrap(), Vec::new());
    scene.inflict(&liar).await;

    for faults in rounds {
        eventually("no earlier request is left", async || wants(&scene).await == 0).await;
        scene.inflict(&outage).await;
        let first = all.len() as u16;
        let sums =
            [store_and_grant(user, contract, first).await, store_and_grant(user, contract, first + 1).await];
        let read = |_| {
            let handles = sums.map(|sum| sum.handle);
            let decrypt =
                user.client.separate().decrypt(&user.identity, &handles).grants(handles.map(|it| vec![it]));
            user.record_read(decrypt.timeout(PATIENCE), &sums)
        };
        let strike = async {
            eventually("both gateways have them all", async || wants(&scene).await >= 2 * STATEMENTS).await;
            scene.inflict(&faults).await;
            scene.heal(&outage).await;
        };
        tokio::join!(try_join_all((0..STATEMENTS).map(read)), strike).0.unwrap();
        scene.heal(&faults).await;
        for &(node, _) in &faults {
            scene.net().wait_ready(node).await.unwrap();
        }
        all.extend(sums);
    }
    eprintln!("{}", scene.finish(&all).await);
}

async fn store_and_grant(user: &User, contract: Address, pick: u16) -> Sum {
    let (auditor, value) = (user.identity.address(), 1000 + pick);
    let input = user.client.encrypt(value.into(), 4, contract, auditor).await.unwrap();
    user.recorder.record(Record::Input { handle: input.handle.0, value: value.into() });
    let stored =
        user.sender.send(Tx::call(contract, &storeCall { inputs: vec![input.bytes] })).await.unwrap();
    let block = stored.included().await.unwrap().block.number;
    let granted = user.sender.send(Tx::call(contract, &grantForeverCall { auditor, pick })).await.unwrap();
    granted.finalized().await.unwrap();
    Sum { handle: input.handle, value: value.into(), block }
}

/// The reads that are open at both gateways together.
async fn wants(scene: &Scene) -> usize {
    let mut count = 0;
    for index in 0..2 {
        let status: serde_json::Value = scene.get(NodeId::gateway(index), "/v1/status").await;
        count += status["open_requests"].as_u64().unwrap() as usize;
    }
    count
}
