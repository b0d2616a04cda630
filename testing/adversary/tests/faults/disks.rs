//! Disks that are lost, old or full.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::time::sleep;
use veilpay_chain::Tag;
use veilpay_checker::Gap;
use veilpay_localnet::{Ledger, NodeId, Options, Role};
use veilpay_scenario::FaultKind::{Cut, Kill, Pause, Rewind, Wipe};

use crate::scene::{A_WHILE, Scene, Sum, each, eventually, full};

const REFUSED: i32 = 3;
const HALTED: i32 = 7;

#[tokio::test(flavor = "multi_thread")]
async fn all_thirteen_key_nodes_rebuild_their_shares_after_losing_their_disks() {
    let faults = each(NodeId::key, 0..13, Wipe);
    let scene = Scene::start(full(), &faults).await;
    let sum = scene.user.compute(100, 5).await;
    scene.inflict(&faults).await;
    scene.heal(&faults).await;
    scene.user.read(sum).await;
    for (node, _) in faults {
        scene.net().wait_ready(node).await.unwrap();
    }
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_or_rewound_operator_adopts_what_is_accepted_and_evaluates_none_of_it() {
    let (node, other) = (NodeId::operator(0), (NodeId::operator(1), Kill));
    let scene = Scene::start(Options::small(), &[(node, Wipe), (node, Rewind), other]).await;
    scene.bed.prepare().await.unwrap();
    let old = scene.user.compute(100, 199).await;
    scene.recorded(old).await;

    for kind in [Wipe, Rewind] {
        scene.inflict(&[(node, kind)]).await;
        scene.heal(&[(node, kind)]).await;
        scene.net().wait_ready(node).await.unwrap();
        let status = async || scene.get::<veilpay_operator::Status>(node, "/v1/status").await;
        eventually("it has caught up", async || status().await.recorded_through >= old.block).await;
        let status = status().await;
        assert_eq!((status.adopted, status.evaluated), (200, 0), "after {kind:?}");
    }

    // Now its vote is needed.
    scene.inflict(&[other]).await;
    let new = scene.user.compute(200, 5).await;
    tokio::join!(scene.user.read(old), scene.user.read(new));
    scene.finish(&[new]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_that_all_lost_their_disks_compute_again_what_none_can_adopt() {
    let faults = each(NodeId::operator, 0..4, Wipe);
    let scene = Scene::start(Options::small(), &faults).await;
    let old = scene.user.compute(100, 5).await;
    scene.recorded(old).await;
    scene.inflict(&faults).await;
    scene.heal(&faults).await;
    let new = scene.user.compute(200, 5).await;
    tokio::join!(scene.user.read(old), scene.user.read(new));
    scene.finish(&[new]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_with_replicas_loses_its_leaders_disk_and_no_finalized_block() {
    let faults = [Wipe, Rewind].map(|kind| (NodeId::LEDGER, kind));
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: false }, ..Options::small() };
    let scene = Scene::start(options, &faults).await;
    scene.bed.prepare().await.unwrap();
    let mut sums = Vec::new();
    for fault in faults {
        sums.push(scene.user.compute(100, 5).await);
        scene.inflict(&[fault]).await;
        scene.heal(&[fault]).await;
        scene.user.read(sums[sums.len() - 1]).await;
    }
    scene.finish(&sums).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn values_are_computed_and_read_while_the_ledgers_leader_is_dead_frozen_or_cut_off() {
    let faults = [Kill, Pause, Cut].map(|kind| (NodeId::LEDGER, kind));
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: false }, ..Options::small() };
    let scene = Scene::start(options, &faults).await;
    let mut sums = Vec::new();
    for fault in faults {
        scene.inflict(&[fault]).await;
        sums.push(scene.user.compute(100, 5).await);
        scene.user.read(sums[sums.len() - 1]).await;
        scene.heal(&[fault]).await;
        for replica in scene.net().plan().nodes_of(Role::Ledger) {
            scene.net().wait_ready(replica.id).await.unwrap();
        }
    }
    scene.finish(&sums).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_rewrites_finalized_blocks_makes_every_node_halt_with_an_alarm() {
    // Without replicas, a ledger that is given an empty disk makes other blocks at the same heights, if its
    // witness is lost too.
    let fault = (NodeId::LEDGER, Wipe);
    let scene = Scene::start(Options::small(), &[fault]).await;
    scene.bed.prepare().await.unwrap();
    scene.user.read(scene.user.compute(100, 5).await).await;
    scene.inflict(&[fault]).await;
    fs::remove_dir_all(scene.net().plan().witness_dir()).unwrap();
    scene.heal(&[fault]).await;

    for node in scene.net().plan().nodes().filter(|node| node.id.role != Role::Ledger) {
        eventually(&format!("{} halts", node.id), async || scene.net().exit_status(node.id).is_some()).await;
        assert_eq!(scene.net().exit_status(node.id).unwrap().code(), Some(HALTED), "{}", node.id);
        let log = fs::read_to_string(node.log_file()).unwrap();
        assert!(log.contains("alarm") && log.contains("final"), "{log}");
    }
    assert!(scene.audit().await.0.violations.lost > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_on_another_machine_costs_a_lone_ledger_only_time() {
    let (fault, kill) = ((NodeId::LEDGER, Rewind), (NodeId::LEDGER, Kill));
    let scene = Scene::start(Options::small(), &[fault, kill]).await;
    let (net, data) = (scene.net(), scene.net().plan().node(NodeId::LEDGER).data_dir());
    let newest = data.with_file_name("newest");
    scene.bed.prepare().await.unwrap();
    let before = compute_and_read(&scene).await;
    scene.inflict(&[kill]).await;
    fs::rename(&data, &newest).and_then(|()| fs::create_dir(&data)).unwrap();
    scene.inflict(&[fault]).await;
    scene.heal(&[fault, kill]).await;
    eventually("the ledger ends", async || net.exit_status(NodeId::LEDGER).is_some()).await;
    assert_eq!(net.exit_status(NodeId::LEDGER).unwrap().code(), Some(REFUSED));

    fs::remove_dir_all(&data).and_then(|()| fs::rename(newest, &data)).unwrap();
    net.start(NodeId::LEDGER).unwrap();
    net.wait_ready(NodeId::LEDGER).await.unwrap();
    let after = scene.user.compute(200, 5).await;
    tokio::join!(scene.user.read(before), scene.user.read(after), scene.recorded(after));
    let (verdict, _) = scene.audit().await;
    assert!(verdict.is_clean_but_for(&[Gap::LateStamp]) && verdict.checked.plaintexts > 0, "{verdict}");
}

/// Returns once the sum's block is final.
async fn compute_and_read(scene: &Scene) -> Sum {
    let sum = scene.user.compute(100, 5).await;
    scene.user.read(sum).await;
    sum
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_ledger_that_is_given_an_old_disk_is_refused_and_halts_no_other_node() {
    let fault = (NodeId::LEDGER, Rewind);
    let scene = Scene::start(Options::small(), &[fault]).await;
    let net = scene.net();
    scene.bed.prepare().await.unwrap();
    compute_and_read(&scene).await;
    scene.inflict(&[fault]).await;
    scene.heal(&[fault]).await;

    eventually("the ledger halts", async || net.exit_status(NodeId::LEDGER).is_some()).await;
    let log = fs::read_to_string(net.plan().node(NodeId::LEDGER).log_file()).unwrap();
    assert!(log.contains("it is an old copy"), "{log}");
    assert_eq!(net.exit_status(NodeId::LEDGER).unwrap().code(), Some(REFUSED));
    for node in net.plan().nodes().filter(|node| node.id.role != Role::Ledger) {
        assert_eq!(net.exit_status(node.id), None, "{}", node.id);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_disk_is_full_loses_nothing_and_recovers_once_there_is_room() {
    // A file size limit of zero makes every write fail, as a full disk does, and takes no privilege. The
    // wrapper turns off the signal that would otherwise kill the node before it saw the error.
    let dir = tempfile::tempdir().unwrap();
    let (wrapper, real) = (dir.path().join("veilpay"), Options::default().binary);
    fs::write(&wrapper, format!("#!/bin/sh\ntrap '' XFSZ\nexec '{}' \"$@\"\n", real.display())).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    let scene = Scene::start(Options { binary: wrapper, ..Options::small() }, &[]).await;
    let net = scene.net();
    let fill = |node| {
        let pid = Pid::from_raw(net.pid(node).unwrap().cast_signed());
        prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    };
    let make_room = async |node| {
        // It may stop with an error or carry on, but a crash would mean that it never saw the error.
        assert!(
            net.exit_status(node).is_none_or(|status| status.code() == Some(1)),
            "{node}: {:?}",
            net.exit_status(node)
        );
        net.kill(node);
        net.start(node).unwrap();
        net.wait_ready(node).await.unwrap();
    };

    let nodes = [NodeId::operator(0), NodeId::key(0), NodeId::gateway(0)];
    nodes.into_iter().for_each(fill);
    let first = scene.user.compute(100, 50).await;
    scene.user.read(first).await;
    for node in nodes {
        make_room(node).await;
    }

    fill(NodeId::LEDGER);
    sleep(A_WHILE / 4).await;
    let finalized = async || net.rpc().header(Tag::Finalized).await.ok().map(|header| header.number);
    let stuck_at = finalized().await;
    sleep(A_WHILE / 4).await;
    assert!(finalized().await <= stuck_at, "a block that is on no disk became final");
    make_room(NodeId::LEDGER).await;

    // The nodes that were full are now needed for every quorum.
    [NodeId::operator(1), NodeId::key(1), NodeId::gateway(1)].into_iter().for_each(|node| net.kill(node));
    let second = scene.user.compute(200, 5).await;
    tokio::join!(scene.user.read(first), scene.user.read(second));
    scene.finish(&[first, second]).await;
}
