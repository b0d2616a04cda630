//! An operator whose disk has damaged one of its saved values.

use std::{fs, path::Path, path::PathBuf, time::Duration};

use alloy_primitives::Bytes;
use alloy_sol_types::sol;
use tokio::time::sleep;
use veilpay_chain::Tx;
use veilpay_localnet::{NodeId, Options};
use veilpay_node::Peer;
use veilpay_operator::{Stage, Status};
use veilpay_protocol::{
    Class, Operation,
    stream::WantResults,
    wire::{AskCiphertexts, MAX_ASK},
};

use crate::support::{
    calculator::{Calculator, Step},
    command::{BINARY, build_library, command},
    network::{PATIENCE, TestNet, eventually},
};

const OPERATOR: NodeId = NodeId::operator(0);
/// Of 256 operations each: enough for several packs.
const PROGRAMS: u64 = 640;

sol! {
    interface Executor {
        function run(bytes code, bytes operands, bytes[] inputs, bool isSponsored);
    }
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_cannot_read_its_store_does_not_report_success() {
    let net = TestNet::start(Options { operators: 1, operator_quorum: 1, ..Options::small() }).await;
    let (calculator, network) = (Calculator::deploy(&net).await, net.network());
    let op = Step::of(&Operation::Constant(0)).op;
    for program in 0..PROGRAMS {
        let steps =
            (program * 256..(program + 1) * 256).flat_map(|n| [op].into_iter().chain(n.to_be_bytes()));
        let code: Bytes = [1].into_iter().chain(steps).collect();
        let run = Executor::runCall { code, operands: Bytes::new(), inputs: Vec::new(), isSponsored: true };
        let sent =
            calculator.sender.send(Tx::call(network.contracts.executor, &run).gas(5_000_000)).await.unwrap();
        // No one pack then holds them all.
        if program == PROGRAMS / 2 {
            sent.included().await.unwrap();
        }
    }
    let (_, last) = calculator.run(&[Operation::Constant(7)]).await.unwrap();
    assert_eq!(calculator.read(&last).await, [7]);
    let data = net.plan().node(OPERATOR).data_dir();
    let is_of_values = |file: &PathBuf| {
        file.parent().unwrap().ends_with("segments") && fs::metadata(file).is_ok_and(|it| it.len() > 4 << 20)
    };
    let file =
        eventually("values are flushed", async || files_under(&data).into_iter().find(is_of_values)).await;
    sleep(Duration::from_secs(8)).await;
    // They go only after a sync, and what the operator finds there it need not compute again.
    let has_no_copies = async || files_under(&data.join("values/loose")).is_empty().then_some(());
    eventually("their loose copies are deleted", has_no_copies).await;
    net.terminate(OPERATOR).await.unwrap();

    let mut bytes = fs::read(&file).unwrap();
    bytes[1 << 20..][..4096].fill(0);
    fs::write(&file, bytes).unwrap();
    net.start(OPERATOR).unwrap();
    net.wait_ready(OPERATOR).await.unwrap();

    // Anyone may want votes.
    let (stranger, app) = (Peer::new(net.plan().node(OPERATOR).direct_url()), calculator.owner.address());
    let handle =
        |n| Operation::Constant(n).handle(network.chain_id, network.contracts.executor, app).unwrap();
    for first in (0..PROGRAMS * 256).step_by(1024) {
        let Ok((outbox, mut inbox)) = stranger.subscribe::<WantResults>(Class::Covered).await else { break };
        let add = (first..first + 1024).map(|n| vec![handle(n)]).collect();
        outbox.send(WantResults { add, ..WantResults::default() }).await;
        _ = tokio::time::timeout(Duration::from_secs(2), inbox.recv()).await;
    }
    // It has no peer, so it computes that pack again from the ledger, and none of the later ones.
    let has_computed_all = async || {
        assert_eq!(net.exit_status(OPERATOR), None, "it ended by itself");
        let status = stranger.get("/v1/status", PATIENCE).await.ok()?;
        let status: Status = serde_json::from_slice(&status).unwrap();
        let has_given_up =
            fs::read_to_string(net.plan().node(OPERATOR).log_file()).ok()?.contains("discarding");
        (has_given_up && status.stage == Stage::Complete && status.evaluated > 0).then_some(status.evaluated)
    };
    let evaluated = eventually("it has its values back", has_computed_all).await;
    assert!(evaluated < PROGRAMS * 256, "it computed all {evaluated} again");
    let sample: Vec<_> = (0..PROGRAMS * 256).step_by(8).map(handle).collect();
    for handles in sample.chunks(MAX_ASK) {
        let values = stranger.call(&AskCiphertexts(handles.to_vec()), PATIENCE).await.unwrap();
        assert_eq!(values.iter().flatten().count(), handles.len());
    }
    assert_eq!(calculator.read(&last).await, [7]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_cannot_open_its_store_stays_and_resumes_when_it_can() {
    let net = TestNet::start(Options::small()).await;
    let node = net.plan().node(OPERATOR);
    // Unlike a lack of permission, a folder in the place of this file stops the superuser too.
    let obstacle = node.data_dir().join("store.damaged");
    let failures = || fs::read_to_string(node.log_file()).unwrap().matches("starting again").count();
    net.terminate(OPERATOR).await.unwrap();
    fs::create_dir(&obstacle).unwrap();

    net.start(OPERATOR).unwrap();
    eventually("it has failed twice", async || {
        assert_eq!(net.exit_status(OPERATOR), None, "it ended by itself");
        (failures() >= 2).then_some(())
    })
    .await;
    fs::remove_dir(&obstacle).unwrap();
    net.wait_ready(OPERATOR).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_whose_program_was_replaced_still_starts_again() {
    let net = TestNet::start(Options::small()).await;
    let node = net.plan().node(OPERATOR);
    net.terminate(OPERATOR).await.unwrap();
    fs::create_dir(node.data_dir().join("store.damaged")).unwrap();

    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (program, log) = (dir.path().join("veilpay"), dir.path().join("log"));
    fs::hard_link(BINARY, &program).unwrap();
    let mut operator = tokio::process::Command::new(&program);
    operator.arg("operator").current_dir(&node.dir).stderr(fs::File::create(&log).unwrap());
    let mut operator = operator.kill_on_drop(true).spawn().unwrap();
    fs::remove_file(program).unwrap();
    eventually("it has failed twice", async || {
        assert_eq!(operator.try_wait().unwrap(), None, "it ended by itself");
        (fs::read_to_string(&log).unwrap().matches("starting again").count() >= 2).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_is_told_to_stop_just_as_it_starts_again_stops() {
    let net = TestNet::start(Options::small()).await;
    let node = net.plan().node(OPERATOR);
    net.terminate(OPERATOR).await.unwrap();
    fs::create_dir(node.data_dir().join("store.damaged")).unwrap();
    net.start(OPERATOR).unwrap();
    let has_failed = async || fs::read_to_string(node.log_file()).unwrap().find("starting again");
    eventually("it has failed", has_failed).await;

    // It wakes to find the signal, after longer than its pause.
    net.pause(OPERATOR).unwrap();
    sleep(Duration::from_secs(6)).await;
    assert!(net.terminate(OPERATOR).await.is_some(), "it went on, and had to be killed");
}

/// `cause` is done to the data folder of an operator that is down, and must make it restart itself.
async fn assert_stops_if_told_at_the_instant_of_restarting(cause: impl FnOnce(&Path)) {
    let (net, dir) = (TestNet::start(Options::small()).await, tempfile::tempdir().unwrap());
    let node = net.plan().node(OPERATOR);
    net.terminate(OPERATOR).await.unwrap();
    cause(&node.data_dir());

    let mut operator = command(&node.dir, "operator");
    operator.env("LD_PRELOAD", build_library("tests/e2e/stop_at_restart.c", dir.path()));
    let mut operator = tokio::process::Command::from(operator);
    let ended = tokio::time::timeout(PATIENCE, operator.kill_on_drop(true).output()).await;
    let ended = ended.expect("it forgot the signal").unwrap();
    assert!(ended.status.success(), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signal_to_stop_outlasts_the_restart_after_an_error() {
    assert_stops_if_told_at_the_instant_of_restarting(|data| {
        fs::create_dir(data.join("store.damaged")).unwrap()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signal_to_stop_outlasts_the_restart_on_finding_damage() {
    assert_stops_if_told_at_the_instant_of_restarting(|data| {
        fs::write(data.join("store/version"), "junk").unwrap()
    })
    .await;
}
