//! An operator whose data folder is not what this network left there.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use alloy_sol_types::sol;
use tokio::time::{sleep, timeout};
use veilpay_chain::Tx;
use veilpay_checker::Recorder;
use veilpay_localnet::{Ledger, Localnet, NodeId, Options, Pad, PadMode, Plan, Registrar};
use veilpay_node::Peer;
use veilpay_operator::{Stage, Status};
use veilpay_protocol::wire::{AskEndorsements, AskVotes};
use veilpay_protocol::{Address, BatchId, Tier};

use crate::scene::{PATIENCE, User, eventually, is_recorded};

pub const OPERATOR: NodeId = NodeId::operator(0);

sol! {
    function run(bytes code, bytes operands, bytes[] inputs, bool isSponsored);
}

fn operator(net: &Localnet) -> Peer {
    Peer::new(net.plan().node(OPERATOR).direct_url())
}

pub async fn status(net: &Localnet) -> Option<Status> {
    serde_json::from_slice(&operator(net).get("/v1/status", Duration::from_secs(5)).await.ok()?).ok()
}

/// Sends 24 MB of inputs, and returns their final blocks.
pub async fn send_large_programs(net: &Localnet, user: &User) -> Vec<u64> {
    let mut sent = Vec::new();
    for program in 0..60 {
        let input = |serial| [[0, 1, program, serial].as_slice(), &[0; 18]].concat();
        let code = [1].into_iter().chain((0..=255).flat_map(input)).collect();
        let inputs = vec![vec![0; 1536].into(); 256];
        let call = runCall { code, operands: Default::default(), inputs, isSponsored: false };
        let tx = Tx::call(net.network().contracts.executor, &call).gas(30_000_000);
        sent.push(user.sender.send(tx).await.unwrap());
    }
    let mut blocks = Vec::new();
    for pending in &sent {
        blocks.push(pending.finalized().await.unwrap().block.number);
    }
    blocks.dedup();
    blocks
}

/// `docs/operating.md` says to deploy a new network and move to it before too many seats are lost.
#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_moves_to_a_new_network_with_its_old_folder_refuses_it_or_catches_up() {
    let dir = tempfile::tempdir().unwrap();
    let recorder = Recorder::create(&dir.path().join("history"), "test").unwrap();
    let options = Options { key_nodes: 1, key_threshold: 1, gateways: 1, ..Options::small() };
    let old_options = Options { operators: 1, operator_quorum: 1, ..options.clone() };
    let old = Plan::new(dir.path().join("old"), old_options).unwrap().start().await.unwrap();
    let old_sum = User::join(&old, recorder.clone()).await.compute(100, 5).await;

    let ledger =
        Ledger::External { url: old.plan().direct_ledger_url(), funder: old.plan().funder().clone() };
    let new =
        Plan::new(dir.path().join("new"), Options { ledger, ..options }).unwrap().start().await.unwrap();
    new.wipe(OPERATOR).unwrap();
    let new_sum = User::join(&new, recorder).await.compute(200, 5).await;
    eventually("the others have recorded it", async || is_recorded(&new, new_sum).await).await;

    // The party serves the old network until now, and then changes only the network file.
    let has_passed = async || status(&old).await.is_some_and(|it| it.recorded_through > new_sum.block);
    eventually("the old operator has passed that block", has_passed).await;
    old.terminate(OPERATOR).await;
    fs::rename(old.plan().node(OPERATOR).data_dir(), new.plan().node(OPERATOR).data_dir()).unwrap();
    new.start(OPERATOR).unwrap();

    let has_refused = || new.exit_status(OPERATOR).is_some();
    let is_complete = async || status(&new).await.is_some_and(|it| it.stage == Stage::Complete);
    eventually("it stops, or has all the past", async || has_refused() || is_complete().await).await;
    sleep(Duration::from_secs(2)).await;
    if has_refused() {
        assert_eq!(new.exit_status(OPERATOR).unwrap().code(), Some(3));
        return;
    }
    let votes = operator(&new).call(&AskVotes(vec![new_sum.handle]), PATIENCE).await.unwrap().votes;
    let old_batch = AskEndorsements(vec![BatchId::new(old_sum.block, Tier::Covered)]);
    let signed = operator(&new).call(&old_batch, PATIENCE).await.unwrap();
    let false_roots = signed.iter().filter(|it| it.endorser(new.network()) == Some(OPERATOR.index)).count();
    assert_eq!(
        (votes.len(), false_roots),
        (1, 0),
        "votes on a recorded value of this network, and roots of the other that it signed for this one"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_has_lost_its_name_is_refused_by_another_network_and_still_serves_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options {
        operators: 1,
        operator_quorum: 1,
        key_nodes: 1,
        key_threshold: 1,
        gateways: 1,
        ..Options::small()
    };
    let own = Plan::new(dir.path().join("own"), options.clone()).unwrap().start().await.unwrap();
    let ledger =
        Ledger::External { url: own.plan().direct_ledger_url(), funder: own.plan().funder().clone() };
    let other =
        Plan::new(dir.path().join("other"), Options { ledger, ..options }).unwrap().start().await.unwrap();
    let [home, abroad] = [&own, &other].map(|net| net.plan().node(OPERATOR).data_dir());
    own.terminate(OPERATOR).await;
    other.wipe(OPERATOR).unwrap();
    fs::remove_file(home.join("network")).unwrap();

    fs::rename(&home, &abroad).unwrap();
    other.start(OPERATOR).unwrap();
    eventually("it is refused", async || other.exit_status(OPERATOR).is_some()).await;
    assert_eq!(other.exit_status(OPERATOR).unwrap().code(), Some(3));

    fs::rename(&abroad, &home).unwrap();
    own.start(OPERATOR).unwrap();
    let is_complete = async || {
        assert_eq!(own.exit_status(OPERATOR), None, "its own network refuses the folder too");
        status(&own).await.is_some_and(|it| it.stage == Stage::Complete)
    };
    eventually("it serves its own network", is_complete).await;
    assert!(home.join("network").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_with_a_page_of_zeros_in_its_store_refuses_it_or_gets_back_what_it_lost() {
    let dir = tempfile::tempdir().unwrap();
    let recorder = Recorder::create(&dir.path().join("history"), "test").unwrap();
    let options = Options {
        key_nodes: 1,
        key_threshold: 1,
        gateways: 1,
        registrar: Registrar::Account(Address::repeat_byte(1)),
        pad: Pad { mode: PadMode::Wait, slots: 2, add_ms: 0.0, mul_ms: 0.0, input_ms: 50.0 },
        ..Options::small()
    };
    let net = Plan::new(dir.path().join("net"), options).unwrap().start().await.unwrap();
    let user = User::join(&net, recorder).await;
    let sum = user.compute(100, 5).await;
    user.read(sum).await;
    let pass = async |block| {
        let has_passed = async || status(&net).await.is_some_and(|it| it.recorded_through > block);
        eventually("the operator has passed a block", has_passed).await;
    };
    pass(sum.block + 40).await;

    // 24 MB of programs that wait on disk. So the store flushes its tables, while its few rows are only in the journal.
    pass(send_large_programs(&net, &user).await.pop().unwrap() + 10).await;
    (0..4).for_each(|operator| net.set_pad(operator, Options::default().pad).unwrap());
    net.terminate(OPERATOR).await;

    let journal = net.plan().node(OPERATOR).data_dir().join("store/0.jnl");
    fs::OpenOptions::new().write(true).open(journal).unwrap().write_all_at(&[0; 4096], 0).unwrap();
    net.start(OPERATOR).unwrap();

    let mut reply = None;
    let has_refused_or_recovered = async {
        while net.exit_status(OPERATOR).is_none() && reply != Some(1) {
            sleep(Duration::from_millis(200)).await;
            let votes = operator(&net).call(&AskVotes(vec![sum.handle]), PATIENCE).await;
            reply = votes.ok().map(|it| it.votes.len());
            assert_ne!(reply, Some(0), "it disowned a value that its peers hold");
        }
    };
    _ = timeout(PATIENCE, has_refused_or_recovered).await;
    let stage = status(&net).await.map(|it| it.stage);
    assert_eq!(reply, Some(1), "at stage {stage:?}, it lacks a value that its peers hold");
}
