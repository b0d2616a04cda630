//! A replica that is damaged, or has another chain, is named and keeps nothing from working.

use std::{fs, os::unix::fs::FileExt};

use veilpay_chain::{Rpc, Tag};
use veilpay_localnet::{Ledger, NodeId, Options, ProcessGroup};

use crate::support::{
    command::{command, veilpay},
    network::{TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_damaged_or_was_restored_alone_is_named_and_clients_leave_the_latter() {
    let ledger = Ledger::Bundled { nodes: 3, control: false };
    let net = TestNet::start(Options { ledger, gateways: 1, ..Options::small() }).await;
    let (dir, first) = (net.plan().dir(), net.plan().node(NodeId::LEDGER));
    let is_named = async |state: &str| {
        let ran = veilpay(dir, "status --network network.toml --json").await;
        (ran.code == 0 && ran.json()["replicas"][0]["state"] == state).then_some(())
    };
    veilpay(dir, &format!("ledger backup --from {} --to backup", first.url)).await.succeeded();
    net.terminate(first.id).await;
    let log = fs::File::options().write(true).open(first.data_dir().join("blocks.log")).unwrap();
    log.write_all_at(&[0x55; 8], 60).unwrap();
    net.start(first.id).unwrap();
    net.wait_ready(first.id).await.unwrap();
    eventually("the damage is named", async || is_named("damaged").await).await;

    net.kill(first.id);
    veilpay(dir, "ledger restore --from backup --data alone --block-ms 200").await.succeeded();
    let genesis = format!("--chain-id {} --fund {}", net.network().chain_id, net.funder().address());
    let mut alone = command(
        dir,
        &format!("ledger --data alone --witness-beside trial --listen {} {genesis}", first.listen),
    );
    let group = ProcessGroup::new().unwrap();
    let _alone = group.spawn(&mut alone, &dir.join("alone.log")).unwrap();
    eventually("the other chain is named", async || is_named("other_chain").await).await;
    let rpc = Rpc::new(net.network().ledger.replacen(',', "#first,", 1)).unwrap();
    assert!(rpc.nonce(net.funder().address(), Tag::Latest).await.unwrap() < u32::MAX.into());
}
