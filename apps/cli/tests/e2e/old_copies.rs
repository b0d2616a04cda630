//! A ledger that was taken back with its whole machine is stopped by the other nodes.

use std::{
    fs,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use serde_json::Value;
use veilpay_chain::Tag;
use veilpay_localnet::{NodeId, Options, Plan, Role};

use crate::{
    proxy::Handling,
    status::put_behind_a_proxy,
    support::{
        command::veilpay,
        network::{TestNet, eventually},
    },
};

#[tokio::test(flavor = "multi_thread")]
async fn any_one_node_stops_a_ledger_on_an_old_copy_of_its_folder_even_after_its_own_restart() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let data = net.plan().node(NodeId::LEDGER).data_dir();
    let copy = |from, to| assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
    let old = data.with_file_name("old");
    net.terminate(NodeId::LEDGER).await.unwrap();
    copy(&data, &old);
    net.start(NodeId::LEDGER).unwrap();
    net.wait_ready(NodeId::LEDGER).await.unwrap();

    let height = async |tag| Some(net.rpc().header(tag).await.ok()?.number);
    let head = eventually("it answers", async || height(Tag::Latest).await).await;
    eventually("newer blocks are final", async || height(Tag::Finalized).await.filter(|it| *it > head)).await;
    let witnesses = [NodeId::operator(0), NodeId::key(0), NodeId::gateway(0)];
    for id in witnesses.repeat(2) {
        let read = || fs::read(net.plan().node(id).data_dir().join("certificates")).ok();
        let before = read();
        eventually("it has a newer certificate", async || (read() != before).then_some(())).await;
    }
    net.plan().nodes().for_each(|node| net.kill(node.id));

    for id in witnesses {
        net.wipe(NodeId::LEDGER).unwrap();
        copy(&old, &data);
        [NodeId::LEDGER, id].into_iter().for_each(|id| net.start(id).unwrap());
        for code in [7, 3] {
            let status = eventually("the ledger ends", async || net.exit_status(NodeId::LEDGER)).await;
            assert_eq!(status.code(), Some(code));
            net.start(NodeId::LEDGER).unwrap();
        }
        net.kill(id);
    }

    net.wipe(NodeId::LEDGER).unwrap();
    copy(&old, &data);
    let again = Plan::new(net.plan().dir(), net.plan().options().clone()).unwrap();
    let refusal = again.start().await.err().expect("the network started");
    assert!(format!("{refusal:#}").contains("it is an old copy"), "{refusal:#}");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_stop_a_machine_that_comes_back_after_its_ledger_was_restored_elsewhere() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let (dir, data) = (net.plan().dir(), net.plan().node(NodeId::LEDGER).data_dir());
    veilpay(dir, &format!("ledger backup --from {} --to backup", net.rpc().url())).await.succeeded();
    net.stop().await;
    // The machine's note is in the folder here, and so comes back with it.
    fs::rename(&data, dir.join("old")).unwrap();
    net.plan().nodes().for_each(|node| net.wipe(node.id).unwrap());
    let restore = format!("ledger restore --from backup --data {} --block-ms 1000", data.display());
    veilpay(dir, &restore).await.succeeded();
    let nodes = [NodeId::LEDGER, NodeId::key(0), NodeId::key(1)];
    nodes.iter().for_each(|&id| net.start(id).unwrap());
    for &id in &nodes[1..] {
        let mark = net.plan().node(id).data_dir().join("restore-mark");
        eventually("it serves", async || mark.exists().then_some(())).await;
    }

    net.stop().await;
    fs::remove_dir_all(&data).and_then(|()| fs::rename(dir.join("old"), &data)).unwrap();
    nodes.iter().for_each(|&id| net.start(id).unwrap());
    let status = eventually("the ledger ends", async || net.exit_status(NodeId::LEDGER)).await;
    assert_eq!(status.code(), Some(7));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_has_moved_starts_only_if_its_owner_vouches_for_the_ledger() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let data = net.plan().node(NodeId::LEDGER).data_dir();
    let held = || net.plan().nodes().map(|node| node.data_dir().join("certificates"));
    eventually("a node has a certificate", async || held().find(|file| file.exists())).await;
    net.stop().await;
    fs::write(data.join("blocks.place"), "1").unwrap();
    let start = async || Plan::new(net.plan().dir(), net.plan().options().clone()).unwrap().start().await;
    let refusal = format!("{:#}", start().await.err().expect("the network started"));
    assert!(refusal.contains("it may be an old copy"), "{refusal}");
    fs::write(refusal.split('\'').nth_back(1).unwrap(), "").unwrap();
    start().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_keep_calling_a_ledger_that_has_yet_to_be_upgraded() {
    let calls =
        Arc::new(["ledger_testify", "ledger_exchangeCertificates"].map(|it| (it, AtomicUsize::new(0))));
    let counted = calls.clone();
    let as_released = move |method: &str, _: &Value| {
        let Some((_, count)) = counted.iter().find(|it| it.0 == method) else { return Handling::Forward };
        count.fetch_add(1, SeqCst);
        Handling::Fail(-32601, "unknown method")
    };
    let options = Options { gateways: 1, ..Options::small() };
    let net =
        TestNet::start_with(options, |plan| _ = put_behind_a_proxy(plan, &[Role::Key], as_released)).await;
    // Pauses that double allow fewer within the test's patience.
    let enough = 10 * net.plan().nodes_of(Role::Key).count();
    eventually("they go on", async || calls.iter().all(|it| it.1.load(SeqCst) >= enough).then_some(())).await;
}
