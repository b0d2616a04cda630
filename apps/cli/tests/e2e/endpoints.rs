//! What a node takes from a ledger endpoint on trust, and what it sends to others unencrypted.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
};

use serde_json::json;
use tokio::time::timeout;
use veilpay_adversary::warrant_of;
use veilpay_chain::{Rpc, RpcError, Scope, Tag};
use veilpay_localnet::{NodeId, Options};
use veilpay_node::{NodeConfig, Peer, network_file};
use veilpay_protocol::{B256, Class, Network, Operation, abi::Decryption::Read};

use crate::{
    parties::write_committee,
    proxy::{self, Handling},
    support::{
        calculator::Calculator,
        command::veilpay,
        firm::TestFirm,
        network::{PATIENCE, TestNet, eventually},
        shares::{outcome, true_ask},
    },
};

/// The endpoint answers a call at any hash from its head, as one does that has replaced the block which was named.
/// Then each such call comes too late, when the ledger has dropped that block's state.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_takes_no_verdict_from_another_block_than_it_named() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    let worker = firm.people[0].identity.clone();
    // A table's grants come from its final block, and need no verdict.
    let handles = [firm.salary_of(worker.address()).await];
    let request = firm.client.decrypt(&worker, &handles);

    let (is_replaced, checks) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let is_late = Arc::new(AtomicBool::new(false));
    let (replaces, counted, delays) = (is_replaced.clone(), checks.clone(), is_late.clone());
    let endpoint = proxy::start(net.rpc().clone(), move |method, params| {
        if method == "eth_call" && params[1].is_object() && delays.load(SeqCst) {
            return Handling::ForwardAs(json!([params[0], "0x0"]));
        }
        if method != "eth_call" || !replaces.load(SeqCst) {
            return Handling::Forward;
        }
        counted.fetch_add(1, SeqCst);
        Handling::ForwardAs(json!([params[0], "latest"]))
    });
    // A node that starts anew remembers no grant, and has to ask.
    let (node, file) = (NodeId::key(0), net.plan().node(NodeId::key(0)).config_file());
    net.kill(node);
    let ledger = Some(endpoint.await.url().to_string());
    NodeConfig { ledger, ..NodeConfig::read(&file).unwrap() }.write(&file).unwrap();
    net.start(node).unwrap();
    net.wait_ready(node).await.unwrap();

    is_replaced.store(true, SeqCst);
    let ask = true_ask(net.network(), warrant_of(request.call(0))).await;
    let key_node = Peer::new(&net.network().key_nodes[0].url);
    let mut settled = std::pin::pin!(outcome(&key_node, Class::Covered, 0, &ask));
    tokio::select! {
        early = &mut settled => panic!("it took another block's word: {early:?}"),
        () = eventually("it has asked again and again", async || (checks.load(SeqCst) > 60).then_some(())) => {}
    }
    is_replaced.store(false, SeqCst);
    settled.await.unwrap();

    let worker = firm.people[1].identity.clone();
    let handles = [firm.salary_of(worker.address()).await];
    is_late.store(true, SeqCst);
    let ask = true_ask(net.network(), warrant_of(firm.client.decrypt(&worker, &handles).call(0))).await;
    outcome(&key_node, Class::Covered, 0, &ask).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn access_checks_of_any_size_agree_with_plain_calls_and_handles_are_derived_anew() {
    let net = TestNet::start(Options::small()).await;
    let Network { chain_id, contracts, .. } = **net.network();
    let calculator = Calculator::deploy(&net).await;
    let (block, handles) = calculator.run(&[Operation::Constant(5), Operation::Neg(0)]).await.unwrap();
    let request = calculator.client.decrypt(&calculator.owner, &handles).via_ledger().timeout(PATIENCE);
    let id = request.await.unwrap().id;

    for (count, listed, lists) in [(900, 1, 0), (40, 32, 0), (3, 32, 32), (100, 1, 1), (0, 1, 0)] {
        let read = |at: usize| Read {
            reader: calculator.owner.address(),
            handles: vec![if at.is_multiple_of(3) { B256::ZERO } else { handles[0].0 }; listed],
            grants: vec![vec![B256::ZERO; 32]; lists],
        };
        let head = net.rpc().header(Tag::Latest).await.unwrap();
        let answers = net.rpc().may_read(&contracts, (0..count).map(read), &head).await.unwrap().answers;
        assert!(answers.iter().map(|it| it.isAllowed).eq((0..count).map(|at| !at.is_multiple_of(3))));
    }
    let head = net.rpc().header(Tag::Latest).await.unwrap();
    let ids = (0..600).map(|at| if at == 599 { id } else { B256::ZERO });
    let blocks = net.rpc().requested_at(&contracts, ids, &head).await.unwrap();
    assert_eq!(blocks.iter().position(|&block| block != 0), Some(599));

    // On another chain, these operations would have other handles than the endpoint gives.
    let read = |chain_id| net.rpc().final_block(block, contracts, Scope::Derived { chain_id });
    assert_eq!(read(chain_id).await.unwrap().computations().count(), 2);
    assert!(matches!(read(chain_id + 1).await, Err(RpcError::Malformed(_))));
}

/// Each refusal comes before any connection. `0.0.0.0` is no loopback address, and yet would reach only this machine.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_starts_that_would_trust_the_deployers_endpoint_with_shares_or_expose_a_secret() {
    let net = TestNet::start(Options::small()).await;
    let (dir, far) = (net.plan().dir(), format!("0.0.0.0:{}", net.plan().free_address().unwrap().port()));
    let refuses = async |line: &str, reason| {
        timeout(PATIENCE, veilpay(dir, line)).await.unwrap().failed(3, reason);
    };
    let configure = |node, change: &dyn Fn(&mut NodeConfig)| {
        let node = net.plan().node(node);
        // Its port is taken, so a node that is not refused ends all the same.
        let mut config =
            NodeConfig { data: "other".into(), ..NodeConfig::read(&node.config_file()).unwrap() };
        change(&mut config);
        config.write(&node.dir.join("other.toml")).unwrap();
    };
    configure(NodeId::key(0), &|config| config.ledger = None);
    refuses("keynode --config key-00/other.toml", "a ledger endpoint of its own").await;
    configure(NodeId::key(0), &|config| config.ledger = Some(format!("http://me:secret@{far}")));
    refuses("keynode --config key-00/other.toml", "password would cross the network").await;
    configure(NodeId::key(0), &|config| config.ledger = Some(format!("https://{far},http://{far}")));
    refuses("keynode --config key-00/other.toml", "release shares would cross the network").await;
    assert!(Rpc::new(format!("https://me:secret@{far}")).is_ok());

    let mut network = Network::clone(net.network());
    network.key_nodes[1].url = format!("http://{far}");
    network_file::write(&dir.join("plain.toml"), &network).unwrap();
    for (role, node) in
        [("operator", NodeId::operator(0)), ("keynode", NodeId::key(0)), ("gateway", NodeId::gateway(0))]
    {
        configure(node, &|config| config.network = "../plain.toml".into());
        refuses(&format!("{role} --config {node}/other.toml"), "credentials would cross the network").await;
    }
    write_committee(&net);
    let committee = fs::read_to_string(dir.join("committee.toml")).unwrap();
    let committee = committee.replace(&network.operators[0].url, &format!("http://{far}"));
    fs::write(dir.join("committee.toml"), committee).unwrap();
    let deploy = format!("deploy --committee committee.toml --ledger {} --key funder.key", network.ledger);
    refuses(&format!("{deploy} --out new.toml"), "credentials would cross the network").await;

    let replicas = format!("--replicas https://{far},http://{far},https://{far} --seat 0");
    let ledger =
        format!("ledger --data other --listen {} {replicas}", net.plan().node(NodeId::LEDGER).listen);
    refuses(&format!("{ledger} --secret-file funder.key"), "secret would cross the network").await;
    refuses(&format!("worker --nats nats://{far} --token-file funder.key"), "login would cross the network")
        .await;
    refuses(&format!("worker --nats me:secret@{far}"), "login would cross the network").await;
}
