//! An operator that is struck again while it catches up, with a liar for its first choice of peer.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use veilpay_chain::Tag;
use veilpay_localnet::{NodeId, Options};
use veilpay_node::{Peer, PeerError};
use veilpay_operator::{Stage, Status};
use veilpay_protocol::wire::{AskCiphertexts, AskHandle, AskProofs, AskSettled, AskVotes, HandleState};
use veilpay_scenario::FaultKind::{self, Kill, Lie, Rewind, Wipe};

use crate::scene::{PATIENCE, Scene, Sum, eventually, is_recorded};

const ADDITIONS: u32 = 40;
const VICTIM: NodeId = NodeId::operator(0);
const LIAR: NodeId = NodeId::operator(1);

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_the_quorum_needs_is_killed_wiped_and_rewound_at_every_stage_of_its_return() {
    let faults = [(VICTIM, Kill), (VICTIM, Wipe), (VICTIM, Rewind), (LIAR, Lie)];
    let scene = Scene::start(Options::small(), &faults).await;
    let oldest = scene.user.compute(100, 5).await;
    scene.recorded(oldest).await;
    scene.bed.prepare().await.unwrap();
    let mut old = Vec::new();
    for amount in 1..=3 {
        old.push(scene.user.compute_in_new_app(amount, ADDITIONS).await);
    }
    scene.recorded(old[2].0).await;
    scene.inflict(&[(LIAR, Lie)]).await;

    let mut sums = vec![oldest];
    for (kind, (operand, app)) in [Kill, Wipe, Rewind].into_iter().zip(old) {
        // Only the victim can complete the quorum for this, and only with an operand of a block that it skips.
        scene.inflict(&[(VICTIM, Wipe)]).await;
        let new = scene.user.double(operand, app, ADDITIONS).await;
        scene.heal(&[(VICTIM, Wipe)]).await;
        for stage in [Stage::Syncing, Stage::Backfilling] {
            while !return_until(&scene, stage, operand).await {
                restart(&scene, Wipe).await;
            }
            restart(&scene, kind).await;
        }
        assert!(return_until(&scene, Stage::Complete, operand).await);
        scene.recorded(new).await;
        sums.extend([operand, new]);
    }

    let (victim, handles) = (victim(&scene), sums.iter().map(|sum| sum.handle).collect::<Vec<_>>());
    eventually("it proves everything", async || {
        victim.call(&AskProofs(handles.clone()), PATIENCE).await.unwrap().iter().all(Option::is_some)
    })
    .await;
    scene.user.read_all(&sums, PATIENCE).await.unwrap();
    let verdict = scene.finish(&sums).await;
    assert!(!verdict.dissent.contains_key(&0), "{verdict}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_starts_beyond_unrecorded_blocks_computes_and_records_them() {
    let faults = [(VICTIM, Wipe), (NodeId::operator(1), Kill)];
    let scene = Scene::start(Options::small(), &faults).await;
    scene.inflict(&faults).await;
    let (waiting, app) = scene.user.compute_in_new_app(7, ADDITIONS).await;
    eventually("checkpoints lag by more than an operator reads before it votes", async || {
        scene.net().rpc().header(Tag::Finalized).await.unwrap().number > waiting.block + 40
    })
    .await;
    let new = scene.user.double(waiting, app, ADDITIONS).await;
    assert!(!is_recorded(scene.net(), waiting).await);

    scene.heal(&faults[..1]).await;
    scene.user.read_all(&[waiting, new], PATIENCE).await.unwrap();
    scene.finish(&[waiting, new]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hurried_blocks_are_not_called_settled_and_survive_a_restart_of_every_operator() {
    let down = [(NodeId::operator(1), Wipe), (NodeId::operator(2), Wipe)];
    let last = [(NodeId::operator(3), Wipe)];
    let scene = Scene::start(Options::small(), &[&down[..], &last, &[(VICTIM, Kill)]].concat()).await;
    scene.inflict(&down).await;
    let waiting = scene.user.compute(7, ADDITIONS).await;
    eventually("checkpoints lag by more than an operator reads before it votes", async || {
        scene.net().rpc().header(Tag::Finalized).await.unwrap().number > waiting.block + 40
    })
    .await;

    restart(&scene, Kill).await;
    let victim = victim(&scene);
    eventually("it is complete", async || status(&victim).await.is_ok_and(|it| it.stage == Stage::Complete))
        .await;
    assert!(victim.call(&AskSettled, PATIENCE).await.unwrap() < waiting.block);

    // The quorum needs the victim, whose disk is the only one that is left.
    scene.inflict(&last).await;
    restart(&scene, Kill).await;
    scene.heal(&down).await;
    scene.user.read(waiting).await;
    scene.finish(&[waiting]).await;
}

fn victim(scene: &Scene) -> Peer {
    Peer::new(scene.net().plan().node(VICTIM).direct_url())
}

async fn restart(scene: &Scene, kind: FaultKind) {
    assert_eq!(scene.net().exit_status(VICTIM), None, "it ended by itself");
    scene.inflict(&[(VICTIM, kind)]).await;
    scene.heal(&[(VICTIM, kind)]).await;
}

/// Asks the victim about an old value until it has come to `stage`. Returns whether it was seen there, and not beyond.
async fn return_until(scene: &Scene, stage: Stage, old: Sum) -> bool {
    let (victim, handles) = (victim(scene), vec![old.handle]);
    let watch = async {
        loop {
            assert_eq!(scene.net().exit_status(VICTIM), None, "it ended by itself");
            let votes = victim.call(&AskVotes(handles.clone()), PATIENCE).await.map(|it| it.votes.len());
            let bytes = victim.call(&AskCiphertexts(handles.clone()), PATIENCE).await;
            let state = victim.call(&AskHandle(old.handle), PATIENCE).await.map(|it| it.state);
            assert!(
                !matches!(votes, Ok(0)) && !matches!(bytes.as_deref(), Ok([None])),
                "it disowned a value"
            );
            assert!(!matches!(state, Ok(HandleState::Unknown)), "it disowned a value");

            if let Ok(status) = status(&victim).await {
                let has_answered = votes.is_ok() || bytes.is_ok() || state.is_ok();
                assert!(!has_answered || status.stage > Stage::Syncing, "it answered too soon");
                if status.stage >= stage {
                    return status;
                }
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    let finalized = scene.net().rpc().header(Tag::Finalized).await.unwrap().number;
    let status = timeout(PATIENCE, watch).await.unwrap_or_else(|_| panic!("it never came to {stage:?}"));
    assert!(status.stage == Stage::Syncing || status.head >= finalized, "it is ready at {}", status.head);
    status.stage == stage
}

async fn status(operator: &Peer) -> Result<Status, PeerError> {
    Ok(serde_json::from_slice(&operator.get("/v1/status", PATIENCE).await?).unwrap())
}
