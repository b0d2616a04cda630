//! Members join and leave a running network, through `veilpay committee`.

use std::time::{Duration, Instant};
use std::{fs, path::Path, sync::OnceLock};

use alloy_primitives::hex;
use alloy_sol_types::SolCall;
use futures::future::join_all;
use serde_json::{Value, json};
use veilpay_chain::{Rpc, Tag, Tx};
use veilpay_localnet::{Ledger, NodeId, Options, Role};
use veilpay_node::NodeConfig;
use veilpay_protocol::abi::Committees::{cardOfCall, idOfCall, registerCall};
use veilpay_protocol::{B256, Identity, Operation};

use crate::proxy::{self, Handling};
use crate::support::{
    calculator::Calculator,
    command::{Ran, veilpay},
    network::{TestNet, eventually},
};

async fn committee(net: &TestNet, arguments: &str) -> Ran {
    veilpay(net.plan().dir(), &format!("committee {arguments} --network network.toml --json")).await
}

async fn approve(net: &TestNet, key_node: usize, change: &str) -> Ran {
    committee(net, &format!("{change} --key {}/identity.key", NodeId::key(key_node))).await
}

/// Has these key nodes approve, and gives the committees once change `serial` has seated one of them.
async fn enact(net: &TestNet, key_nodes: &[usize], change: &str, serial: u32) -> Value {
    join_all(key_nodes.iter().map(async |&key_node| approve(net, key_node, change).await.succeeded())).await;
    eventually("the change has ended", async || {
        let shown = committee(net, "show").await.json();
        (shown["operators"]["epoch"] == serial || shown["key_nodes"]["epoch"] == serial).then_some(shown)
    })
    .await
}

fn address(net: &TestNet, id: NodeId) -> String {
    format!("{:#x}", net.identity(id).address())
}

async fn join(net: &TestNet, newcomer: NodeId) {
    net.fund(&[net.identity(newcomer).address()]).await.unwrap();
    net.start(newcomer).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn members_come_and_go_while_a_client_that_never_reconnects_computes_and_reads() {
    let net = TestNet::start_with(Options::small(), |plan| {
        [Role::Operator, Role::Key, Role::Key]
            .into_iter()
            .for_each(|role| _ = plan.add_newcomer(role).unwrap());
    })
    .await;
    let calculator = Calculator::deploy(&net).await;
    let (_, first) = calculator.run(&[Operation::Constant(1_000)]).await.unwrap();
    let (operator, key) = (|at| address(&net, NodeId::operator(at)), |at| address(&net, NodeId::key(at)));

    let changes = async {
        // A key node is lost for good, after it has registered junk.
        net.kill(NodeId::key(3));
        let junk = registerCall { dealingKey: B256::repeat_byte(0xff), url: "\n not a URL".into() };
        let lost = veilpay_chain::Sender::new(net.watcher(), net.identity(NodeId::key(3)).clone().into());
        lost.send(Tx::call(net.network().contracts.committees, &junk))
            .await
            .unwrap()
            .finalized()
            .await
            .unwrap();
        approve(&net, 0, "refresh").await.failed(3, "has registered no dealing key");
        enact(&net, &[0, 1, 2], "refresh --yes", 1).await;

        let replace = format!("replace {}={}", key(3), key(4));
        approve(&net, 4, &replace).await.failed(4, "is not a key node");
        approve(&net, 0, &format!("replace {}={}", key(3), operator(0))).await.failed(3, "two seats");
        approve(&net, 0, &format!("remove {} {}", operator(0), operator(1)))
            .await
            .failed(3, "3 operators must stay");
        for _ in 0..2 {
            assert_eq!(approve(&net, 0, &replace).await.json()["approvals"], 1);
        }
        join_all([1, 2].map(async |at| approve(&net, at, &replace).await.succeeded())).await;
        assert_eq!(committee(&net, "show").await.json()["change"]["not_registered"][0], key(4));
        approve(&net, 0, "refresh").await.failed(3, "cancels change 2");
        join(&net, NodeId::key(4)).await;
        enact(&net, &[], "", 2).await;
        assert_eq!(approve(&net, 0, &replace).await.json()["state"], "done");

        tokio::join!(join(&net, NodeId::operator(4)), join(&net, NodeId::key(5)));
        enact(&net, &[0, 1, 2, 4], &format!("replace {}={}", operator(1), operator(4)), 3).await;
        let grown = enact(&net, &[0, 1, 4], &format!("add keynode {}", key(5)), 4).await;
        assert_eq!(grown["key_nodes"]["threshold"], 4);
        enact(&net, &[0, 1, 4, 5], &format!("remove {} {}", key(0), key(1)), 5).await;
    };
    let work = async {
        for value in 0.. {
            let (_, handles) = calculator.run(&[Operation::Constant(value)]).await.unwrap();
            assert_eq!(calculator.read(&[first[0], handles[0]]).await, [1_000, value.into()]);
        }
    };
    tokio::select! { () = Box::pin(changes) => {}, () = work => {} }

    for retired in [NodeId::operator(1), NodeId::key(0), NodeId::key(1)] {
        assert_eq!(eventually("it has ended", async || net.exit_status(retired)).await.code(), Some(3));
    }
    // Every newcomer is now needed, and none has a data folder.
    net.kill(NodeId::operator(0));
    let needed = [[2, 3, 4].map(NodeId::operator), [2, 4, 5].map(NodeId::key)].concat();
    needed.into_iter().for_each(|id| net.wipe(id).and_then(|()| net.start(id)).unwrap());
    assert_eq!(calculator.read(&first).await, [1_000]);
    let status = eventually("status finds the new members", async || {
        let status = veilpay(net.plan().dir(), "status --network network.toml --json").await;
        (status.code == 0).then(|| status.json())
    });
    assert_eq!(status.await["key_nodes"]["ready"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistyped_leaver_and_a_newcomer_for_the_wrong_committee_are_named() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let contract = net.network().contracts.committees;
    let [operator, key_node] = [(); 2].map(|()| Identity::generate(&mut rand::thread_rng()));
    let [new_operator, new_key_node] = [operator.address(), key_node.address()];
    approve(&net, 0, &format!("remove {new_operator}")).await.failed(3, "has never had a seat");

    net.fund(&[new_operator, new_key_node]).await.unwrap();
    let register = async |(identity, key): (Identity, B256)| {
        let card = registerCall { dealingKey: key, url: net.plan().node(NodeId::key(3)).url.clone() };
        let sender = veilpay_chain::Sender::new(net.watcher(), identity.into());
        sender.send(Tx::call(contract, &card)).await.unwrap().finalized().await.unwrap();
    };
    let dealing_key = veilpay_localnet::deployment::first_dealing_key(&key_node);
    join_all([(operator, B256::ZERO), (key_node, dealing_key)].map(register)).await;
    approve(&net, 0, &format!("add operator {new_key_node}")).await.failed(3, "registered as a key node");
    let add = format!("add keynode {new_operator}");
    approve(&net, 0, &add).await.failed(3, "registered as an operator");
    join_all([0, 1, 2].map(async |at| approve(&net, at, &format!("{add} --yes")).await.succeeded())).await;
    assert_eq!(committee(&net, "show").await.json()["change"]["not_registered"], json!([new_operator]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_outwaits_a_ledger_that_lacks_a_block_and_names_a_newcomer_that_nobody_reaches() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let newcomer = Identity::generate(&mut rand::thread_rng());
    let add = format!("add operator {}", newcomer.address());
    net.fund(&[newcomer.address()]).await.unwrap();
    let url = net.plan().node(NodeId::operator(0)).url.replace("http", "https");
    let card = Tx::call(net.network().contracts.committees, &registerCall { dealingKey: B256::ZERO, url });
    let sender = veilpay_chain::Sender::new(net.watcher(), newcomer.into());
    sender.send(card).await.unwrap().finalized().await.unwrap();
    approve(&net, 0, &add).await.failed(3, "does not answer at");

    let (first_call, dropped) = (OnceLock::new(), OnceLock::new());
    let endpoint = proxy::start(net.rpc().clone(), move |_, params| {
        let asks_for_an_id = params[0]["data"].to_string().contains(&hex::encode(idOfCall::SELECTOR));
        if params[0] == "finalized" && first_call.get_or_init(Instant::now).elapsed().as_secs() < 1 {
            Handling::Answer(Value::Null)
        } else if asks_for_an_id && *dropped.get_or_init(|| params[1].clone()) == params[1] {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_secs(1)));
            Handling::Answer(Value::Null)
        } else {
            Handling::Forward
        }
    });
    let approval = approve(&net, 0, &format!("refresh --ledger {}", endpoint.await.url())).await;
    assert_eq!(approval.json()["approvals"], 1);
}

fn delete_dealing_keys(node_dir: &Path) {
    let is_keys = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with("dealing-keys");
    fs::remove_dir_all(fs::read_dir(node_dir).unwrap().flatten().find(is_keys).unwrap().path()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_is_found_at_its_registered_url_and_a_lost_dealing_key_comes_back_from_its_backup_or_a_refresh()
 {
    let (options, newcomer) = (Options { gateways: 1, ..Options::small() }, NodeId::key(4));
    let net = TestNet::start_with(options, |plan| _ = plan.add_newcomer(Role::Key).unwrap()).await;
    let (calculator, node) = (Calculator::deploy(&net).await, net.plan().node(newcomer));
    let (_, handles) = calculator.run(&[Operation::Constant(7)]).await.unwrap();
    let file = veilpay_protocol::Network { urls: Default::default(), ..(**net.network()).clone() };
    veilpay_node::network_file::write(&net.network_file(), &file).unwrap();
    fs::create_dir(node.dir.join("backup")).unwrap();
    let config =
        NodeConfig { backup: Some("backup".into()), ..NodeConfig::read(&node.config_file()).unwrap() };
    config.write(&node.config_file()).unwrap();
    net.replace(&[(NodeId::key(3), newcomer)]).await.unwrap();

    let contract = net.network().contracts.committees;
    let registered = async || {
        let call = cardOfCall { account: node.identity.address() };
        net.rpc().call(contract, &call, Tag::Finalized).await.unwrap().dealingKey
    };
    let next_key = async |last| {
        eventually("it has a new key", async || Some(registered().await).filter(|&it| it != last)).await
    };
    let in_use = net.rpc().sitting(net.network(), Tag::Finalized).await.unwrap().0.key_nodes[3].sealing_key;
    assert_ne!(in_use, veilpay_localnet::deployment::first_dealing_key(&node.identity));
    let spare = next_key(in_use).await;

    net.wipe(newcomer).unwrap();
    delete_dealing_keys(&node.dir);
    net.start(newcomer).unwrap();
    net.wait_ready(newcomer).await.unwrap();

    let own_copy = format!("dealing-keys-{}-{contract}/{in_use}.key", node.identity.address());
    eventually("it has its own copy again", async || node.dir.join(&own_copy).exists().then_some(())).await;
    net.wipe(newcomer).unwrap();
    delete_dealing_keys(&node.dir);
    delete_dealing_keys(&node.dir.join("backup"));
    net.start(newcomer).unwrap();
    next_key(spare).await;
    assert!(fs::read_to_string(node.log_file()).unwrap().contains("it has no share"));
    net.replace(&[]).await.unwrap();
    net.kill(NodeId::key(0));
    assert_eq!(calculator.read(&handles).await, [7]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_outlasts_reorganizations_of_its_steps_and_the_key_a_restore_to_before_it() {
    let options =
        Options { ledger: Ledger::Bundled { nodes: 1, control: true }, gateways: 1, ..Options::small() };
    let net = TestNet::start_with(options, |plan| _ = plan.add_newcomer(Role::Key).unwrap()).await;
    let (calculator, data) = (Calculator::deploy(&net).await, net.plan().node(NodeId::LEDGER).data_dir());
    let (_, handles) = calculator.run(&[Operation::Constant(7)]).await.unwrap();
    assert_eq!(calculator.read(&handles).await, [7]);
    net.terminate(NodeId::LEDGER).await.unwrap();
    let backup = data.with_file_name("backup");
    assert!(std::process::Command::new("cp").arg("-r").args([&data, &backup]).status().unwrap().success());
    net.start(NodeId::LEDGER).unwrap();
    net.wait_ready(NodeId::LEDGER).await.unwrap();

    // Each transaction is dropped once, a few blocks after it landed, when the nodes have seen it.
    let reorganize = async {
        let (control, mut dropped) = (Rpc::new(net.plan().control_url().unwrap()).unwrap(), Vec::new());
        loop {
            let block = eventually("there is a new transaction", async || {
                let head = net.rpc().header(Tag::Latest).await.ok()?;
                let block = net.rpc().ancestor(&head, head.number - 3).await.ok()?;
                block.transactions.iter().any(|hash| !dropped.contains(hash)).then_some(block)
            });
            let block = block.await;
            dropped.extend(block.transactions);
            _ = control.request_optional::<Value>("ledger_reorg", json!([6, "drop", 0])).await.unwrap();
        }
    };
    let pair = [(NodeId::key(3), NodeId::key(4))];
    tokio::select! { replaced = net.replace(&pair) => replaced.unwrap(), () = reorganize => {} }
    net.kill(NodeId::key(0));
    assert_eq!(calculator.read(&handles).await, [7]);

    let nodes: Vec<_> = net.plan().nodes().map(|node| node.id).collect();
    nodes.iter().for_each(|&id| net.wipe(id).unwrap());
    // Without its witness, the copy starts as it is, and no restore leaves a mark.
    fs::remove_dir_all(net.plan().witness_dir()).unwrap();
    fs::remove_file(backup.join("blocks.witnessed")).unwrap();
    fs::rename(backup, data).unwrap();
    nodes.iter().filter(|&&id| id != NodeId::key(0)).for_each(|&id| net.start(id).unwrap());
    net.wait_ready(NodeId::gateway(0)).await.unwrap();
    let client = veilpay_client::Client::connect(net.network().clone()).await.unwrap();
    let opened = client.decrypt(&calculator.owner, &handles).timeout(crate::support::network::PATIENCE).await;
    assert_eq!(opened.unwrap().values[0].value, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_says_done_of_a_change_that_was_not_made_or_is_being_undone() {
    let add = |plan: &mut veilpay_localnet::Plan| {
        (0..2).for_each(|_| _ = plan.add_newcomer(Role::Operator).unwrap())
    };
    let net = TestNet::start_with(Options { gateways: 1, ..Options::small() }, add).await;
    for seat in [3, 4] {
        net.replace(&[(NodeId::operator(seat), NodeId::operator(seat + 1))]).await.unwrap();
    }
    let [left, sits] = [4, 5].map(|seat| address(&net, NodeId::operator(seat)));
    for repeat in [format!("replace {left}={sits}"), format!("remove {left}")] {
        assert_eq!(approve(&net, 0, &repeat).await.json()["state"], "done");
    }

    // It never registers, so the change stays under way.
    let (old, new) = (address(&net, NodeId::key(3)), Identity::generate(&mut rand::thread_rng()).address());
    approve(&net, 0, &format!("replace {new}={old}")).await.failed(3, "comes before the `=`");
    approve(&net, 0, &format!("add keynode {old} --threshold 4")).await.failed(3, "a threshold of 3");

    let replace = format!("replace {old}={new}");
    join_all([0, 1, 2].map(async |at| approve(&net, at, &replace).await.succeeded())).await;
    for undoing in
        [&format!("remove {new}"), &format!("replace {new}={old}"), &format!("add keynode {old}"), "withdraw"]
    {
        approve(&net, 0, &format!("{undoing} --yes")).await.failed(4, "3 is under way");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_whose_backups_fail_go_on_answering_and_get_no_share_for_a_spent_key() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(7)]).await.unwrap();
    let (contract, nodes) =
        (net.network().contracts.committees, [0, 1].map(|at| net.plan().node(NodeId::key(at))));
    let registered = async |at: usize| {
        let call = cardOfCall { account: nodes[at].identity.address() };
        let key = net.rpc().call(contract, &call, Tag::Finalized).await.unwrap().dealingKey;
        veilpay_cipher::DealingKey::is_usable(&key).then_some(key)
    };
    for (at, node) in nodes.iter().enumerate() {
        let config =
            NodeConfig { backup: Some("backup".into()), ..NodeConfig::read(&node.config_file()).unwrap() };
        config.write(&node.config_file()).unwrap();
        net.kill(node.id);
        net.start(node.id).unwrap();
        eventually("it takes its key back", async || registered(at).await.is_none().then_some(())).await;
    }
    approve(&net, 2, "refresh --yes").await.failed(4, "could not end");
    let status = veilpay(net.plan().dir(), "status --network network.toml").await.stdout;
    assert_eq!(status.matches("cannot keep its dealing keys").count(), 2, "{status}");

    // Begun all the same, it can be begun again once the disks are back.
    let refresh = veilpay_localnet::changes::same_roster(net.network(), Role::Key);
    join_all([1, 2, 3].map(async |at| {
        let sender = veilpay_chain::Sender::new(net.watcher(), net.identity(NodeId::key(at)).clone().into());
        veilpay_localnet::changes::approve(&sender, net.network(), &refresh).await.unwrap();
    }))
    .await;
    let is_stuck = async || committee(&net, "show").await.json()["change"]["not_dealt"].get(3).map(drop);
    eventually("the ceremony has begun", is_stuck).await;
    nodes.iter().for_each(|node| fs::create_dir(node.dir.join("backup")).unwrap());
    let fresh =
        join_all([0, 1].map(async |at| eventually("a fresh key", async || registered(at).await).await)).await;

    // Opening a pipe waits for a writer, as on a disk that hangs.
    for (node, key) in nodes.iter().zip(fresh) {
        let (pipe, keys) =
            (node.dir.join("pipe"), format!("dealing-keys-{}-{contract}", node.identity.address()));
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        fs::rename(pipe, node.dir.join(format!("backup/{keys}/{key}.key"))).unwrap();
    }
    enact(&net, &[1, 2, 3], "refresh", 2).await;
    assert_eq!(calculator.read(&handles).await, [7]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_is_called_where_it_last_said_unless_the_file_overrides_that() {
    let (options, newcomer) = (Options { gateways: 1, ..Options::small() }, NodeId::key(4));
    let net = TestNet::start_with(options, |plan| _ = plan.add_newcomer(Role::Key).unwrap()).await;
    let mut file = veilpay_protocol::Network::clone(net.network());
    file.urls.insert(file.key_nodes[0].address, "https://nearer.example".into());
    let read = veilpay_protocol::Network::from_toml(&file.to_toml()).unwrap();
    assert_eq!(read.key_nodes[0].url, "https://nearer.example");

    net.replace(&[(NodeId::key(3), newcomer)]).await.unwrap();
    let (node, contract) = (net.plan().node(newcomer), net.network().contracts.committees);
    let card = async || {
        net.rpc().call(contract, &cardOfCall { account: node.identity.address() }, Tag::Head).await.unwrap()
    };
    // As its twin on another machine would.
    let moved = registerCall { dealingKey: card().await.dealingKey, url: format!("{}/\x1b[2J", node.url) };
    let twin = veilpay_chain::Sender::new(net.watcher(), node.identity.clone().into());
    twin.send(Tx::call(contract, &moved)).await.unwrap().finalized().await.unwrap();
    for _ in 0..2 {
        net.replace(&[]).await.unwrap();
    }
    assert_eq!(card().await.url, moved.url);
    let status = veilpay(net.plan().dir(), "status --network network.toml").await.stdout;
    assert!(!status.contains("[2J"), "{status}");
    file.urls.clear();
    veilpay_node::network_file::write(&net.network_file(), &file).unwrap();
    let status = veilpay(net.plan().dir(), "status --network network.toml").await.stdout;
    assert!(status.contains("[2J") && !status.contains('\x1b'), "{status}");

    NodeConfig { url: None, ..NodeConfig::read(&node.config_file()).unwrap() }
        .write(&node.config_file())
        .unwrap();
    net.kill(newcomer);
    net.start(newcomer).unwrap();
    net.wait_ready(newcomer).await.unwrap();
}
