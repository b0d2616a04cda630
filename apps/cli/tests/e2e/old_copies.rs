//! A ledger that was taken back, or given up for a restore, is stopped by its witness.

use std::{fs, process::Command};

use veilpay_chain::Tag;
use veilpay_localnet::{NodeId, Options, Plan, Role};
use veilpay_protocol::Operation;

use crate::{
    parties::write_committee,
    support::{
        calculator::Calculator,
        command::veilpay,
        network::{TestNet, eventually},
    },
};

async fn assert_ends_with(net: &TestNet, code: i32) {
    let status = eventually("the ledger ends", async || net.exit_status(NodeId::LEDGER)).await;
    assert_eq!(status.code(), Some(code));
}

async fn until_new_blocks_are_final(net: &TestNet) {
    let height = async |tag| Some(net.rpc().header(tag).await.ok()?.number);
    let head = eventually("it answers", async || height(Tag::Latest).await).await;
    eventually("newer blocks are final", async || height(Tag::Finalized).await.filter(|it| *it > head)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_become_final_without_any_key_node_and_an_old_folder_is_refused_without_any_other_node() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let data = net.plan().node(NodeId::LEDGER).data_dir();
    let copy = |from, to| assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
    let old = data.with_file_name("old");
    net.terminate(NodeId::LEDGER).await.unwrap();
    copy(&data, &old);
    net.plan().nodes_of(Role::Key).for_each(|node| net.kill(node.id));
    net.start(NodeId::LEDGER).unwrap();
    until_new_blocks_are_final(&net).await;
    net.plan().nodes().for_each(|node| net.kill(node.id));

    net.wipe(NodeId::LEDGER).unwrap();
    copy(&old, &data);
    for _ in 0..2 {
        net.start(NodeId::LEDGER).unwrap();
        assert_ends_with(&net, 3).await;
    }
    let again = Plan::new(net.plan().dir(), net.plan().options().clone()).unwrap();
    let refusal = again.start().await.err().expect("the network started");
    assert!(format!("{refusal:#}").contains("it is an old copy"), "{refusal:#}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_was_restored_elsewhere_halts_if_it_runs_and_is_refused_when_it_comes_back() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let (dir, data) = (net.plan().dir(), net.plan().node(NodeId::LEDGER).data_dir());
    veilpay(dir, &format!("ledger backup --from {} --to backup", net.rpc().url())).await.succeeded();
    let restore = "ledger restore --from backup --data restored --block-ms 1000 --witness-beside witness";
    veilpay(dir, restore).await.succeeded();
    assert_ends_with(&net, 7).await;
    net.stop().await;
    net.start(NodeId::LEDGER).unwrap();
    assert_ends_with(&net, 3).await;

    fs::remove_dir_all(&data).and_then(|()| fs::rename(dir.join("restored"), &data)).unwrap();
    net.start(NodeId::LEDGER).unwrap();
    until_new_blocks_are_final(&net).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_has_lost_its_witness_starts_only_on_its_owners_word() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    net.stop().await;
    fs::remove_dir_all(net.plan().witness_dir()).unwrap();
    let start = async || Plan::new(net.plan().dir(), net.plan().options().clone()).unwrap().start().await;
    let refusal = format!("{:#}", start().await.err().expect("the network started"));
    assert!(refusal.contains("delete blocks.witnessed"), "{refusal}");
    fs::remove_file(net.plan().node(NodeId::LEDGER).data_dir().join("blocks.witnessed")).unwrap();
    start().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_opens_while_the_witness_is_silent_however_deep_it_lies_and_status_says_why() {
    let net = TestNet::start(Options { gateways: 1, block_ms: 50, ..Options::small() }).await;
    let (dir, calculator) = (net.plan().dir(), Calculator::deploy(&net).await);
    let status = || veilpay(dir, "status --network network.toml --wait 1");
    let file = fs::read_dir(net.plan().witness_dir()).unwrap().next().unwrap().unwrap().path();
    let file = fs::File::open(file).unwrap();
    file.lock().unwrap();

    let (block, handles) = calculator.run(&[Operation::Constant(42)]).await.unwrap();
    let read = calculator.read(&handles);
    let go_on = async {
        let head = async || net.rpc().header(Tag::Latest).await.ok().filter(|it| it.number > block + 200);
        eventually("blocks go on", head).await;
        // These must take in all that is held back at once.
        for id in [NodeId::operator(0), NodeId::key(0), NodeId::gateway(0)] {
            net.kill(id);
            net.start(id).unwrap();
        }
        [NodeId::operator(1), NodeId::key(1)].into_iter().for_each(|id| net.kill(id));
        let ran = status().await;
        assert!(
            ran.stdout.contains("witnesses  0 of 1 ready") && ran.stdout.contains("wait for them"),
            "{ran:?}"
        );
        ran.failed(6, "too few witnesses");
    };
    tokio::select! {
        opened = read => panic!("{opened:?} opened before its block was final"),
        () = go_on => {}
    }
    file.unlock().unwrap();
    assert_eq!(calculator.read(&handles).await, [42]);
    assert!(
        status().await.stdout.contains("witnesses  1 of 1 ready, 1 needed; on the ledger's own machine\n")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_network_is_deployed_on_a_ledger_elsewhere_whose_witness_is_beside_it() {
    let net = TestNet::start(Options { gateways: 1, block_ms: 50, ..Options::small() }).await;
    write_committee(&net);
    // This address leads to the same port, and is not one of loopback.
    let url = format!("http://0.0.0.0:{}", net.plan().node(NodeId::LEDGER).listen.port());
    let deploy = format!("deploy --committee committee.toml --out new.toml --key funder.key --ledger {url}");
    veilpay(net.plan().dir(), &deploy).await.failed(3, "witnesses are on its own machine");
}
