//! A ledger that was taken back with its whole machine is stopped by the other nodes.

use std::{fs, process::Command};

use veilpay_chain::Tag;
use veilpay_localnet::{NodeId, Options, Plan};

use crate::support::network::{TestNet, eventually};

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
