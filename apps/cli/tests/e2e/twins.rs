//! An endpoint that takes a block's hash for its height, and has a twin of the final block there.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use alloy_primitives::hex;
use serde_json::json;
use veilpay_adversary::warrant_of;
use veilpay_localnet::{NodeId, Options};
use veilpay_node::{NodeConfig, Peer};
use veilpay_protocol::shares::Refused;
use veilpay_protocol::{Class, Identity};

use crate::{
    anvil::on_anvil,
    proxy::{self, Handling},
    support::{
        firm::TestFirm,
        network::TestNet,
        shares::{outcome, true_ask},
    },
};

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_that_only_a_twin_of_the_final_block_holds_releases_nothing() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    let (worker, stranger) = (firm.people[0].identity.clone(), Identity::from_secret(&[7; 32]).unwrap());
    let handles = firm.people[0].handles().await;

    // In the twin, the stranger has been granted all that the worker has.
    let ([granted, asking], from_twins) =
        ([worker.address(), stranger.address()].map(hex::encode), Arc::new(AtomicUsize::new(0)));
    let counted = from_twins.clone();
    let endpoint =
        proxy::start(net.rpc().clone(), move |method, params| match (method, params[0]["data"].as_str()) {
            ("web3_clientVersion", _) => Handling::Answer(json!("another-client/1.0")),
            ("eth_call", Some(data)) if params[1].get("blockHash").is_some() && data.contains(&asking) => {
                counted.fetch_add(1, SeqCst);
                Handling::ForwardAs(json!([{ "data": data.replace(&asking, &granted) }, params[1]]))
            }
            _ => Handling::Forward,
        });
    let (node, file) = (NodeId::key(0), net.plan().node(NodeId::key(0)).config_file());
    net.kill(node);
    let ledger = Some(endpoint.await.url().to_string());
    NodeConfig { ledger, ..NodeConfig::read(&file).unwrap() }.write(&file).unwrap();
    net.start(node).unwrap();
    net.wait_ready(node).await.unwrap();

    let key_node = Peer::new(&net.network().key_nodes[0].url);
    let ask = async |reader: &Identity| {
        let ask = true_ask(net.network(), warrant_of(firm.client.decrypt(reader, &handles).call(0))).await;
        outcome(&key_node, Class::Covered, 0, &ask).await.map(drop)
    };
    assert_eq!([ask(&worker).await, ask(&stranger).await], [Ok(()), Err(Refused::NotAllowed)]);
    assert!(from_twins.load(SeqCst) > 0, "no twin was asked");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_that_has_restarted_on_anvil_gets_both_verdicts_on_an_old_grant() {
    on_anvil(Options::small(), &[], async |net| {
        let mut firm = TestFirm::found(&net).await;
        firm.pay_and_check(1).await;
        let worker = firm.people[0].identity.clone();
        let handles = firm.people[0].handles().await;
        net.kill(NodeId::key(0));
        net.start(NodeId::key(0)).unwrap();
        net.wait_ready(NodeId::key(0)).await.unwrap();
        let ask = true_ask(net.network(), warrant_of(firm.client.decrypt(&worker, &handles).call(0))).await;
        outcome(&Peer::new(&net.network().key_nodes[0].url), Class::Covered, 0, &ask).await.unwrap();
    })
    .await;
}
