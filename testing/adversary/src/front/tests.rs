//! One key node's front, from its stream to the checker's verdict. The replicas and the key node are played here,
//! on a clock that only moves when all wait, so no test takes real time or depends on the machine's load.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alloy_primitives::B256;
use alloy_sol_types::SolEvent;
use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::sleep;
use veilpay_chain::Rpc;
use veilpay_checker::{
    FinalBlock, Gap, History, Log, Record, Recorder, Released, Setup, Verdict, Way, check,
};
use veilpay_localnet::NodeId;
use veilpay_protocol::abi::Executor::GrantedForever;
use veilpay_protocol::stream::{Refused, Shares, Want, WantShares};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Handle, Identity, Network, Request, RequestId};

use super::finality::Reply;
use super::key_node::SharesTap;
use super::share_log::ShareLog;
use super::stream::Tap;
use super::{Guard, Notebook};
use crate::behaviour::Signer;
use crate::conduct::Switch;

const QUICK: Duration = Duration::ZERO;
const SLOW: Duration = Duration::from_secs(3);
const FROZEN: Duration = Duration::from_secs(3600);
/// In place of a replica's heights: it refuses connections.
const GONE: [u64; 2] = [0, 0];
/// No block grants this one's handle.
const UNGRANTED: u64 = 99;

fn identity(number: u8) -> Identity {
    Identity::from_secret(&[number; 32]).unwrap()
}

/// Block n grants handle n to the reader for ever.
fn handle(number: u64) -> Handle {
    Handle(B256::with_last_byte(number as u8))
}

struct Scene {
    dir: TempDir,
    network: Arc<Network>,
    notebook: Notebook,
    tap: SharesTap,
    /// Each replica's finalized height and ceiling.
    heights: Arc<Mutex<[[u64; 2]; 3]>>,
}

impl Scene {
    /// Three replicas at block 7. Each tells the truth as of a call's arrival, but its reply takes so long.
    fn new(delays: [Duration; 3]) -> Self {
        let heights = Arc::new(Mutex::new([[7, 7]; 3]));
        let replicas = heights.clone();
        let ask = move |index: usize| {
            let reply = match replicas.lock()[index] {
                GONE => Reply::Gone,
                [finalized, ceiling] => Reply::Heights { finalized, ceiling },
            };
            async move {
                sleep(delays[index]).await;
                reply
            }
        };
        let (dir, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
        let recorder = Recorder::create(dir.path(), "front").unwrap();
        let shares = ShareLog::asking(3, ask, recorder.clone());
        let notebook =
            Notebook { shares, ..Notebook::open(recorder, Rpc::new("http://127.0.0.1:1").unwrap(), 0) };
        let signer = Arc::new(OnceLock::from(Signer { network: network.clone(), identity: identity(1) }));
        let Guard::KeyNode(front) = Guard::new(NodeId::key(0), "", signer, &notebook) else { unreachable!() };
        let tap = SharesTap::new(front, Switch::default(), ([127, 0, 0, 1], 1).into());
        Self { dir, network, notebook, tap, heights }
    }

    fn want(&self, number: u64) -> RequestId {
        let request = Request::new(identity(2).address(), vec![handle(number)], B256::ZERO, u64::MAX);
        let (id, signed) = (request.id(&self.network), request.sign(&self.network, &identity(2)));
        let add = vec![Want::direct(signed, number.min(8))];
        self.tap.inward(&mut WantShares { add, cancel: Vec::new() });
        id
    }

    fn want_on_ledger(&self, id: RequestId, block: u64) {
        self.tap.inward(&mut WantShares { add: vec![Want::OnLedger { id, block }], cancel: Vec::new() });
    }

    fn cancel(&self, id: RequestId) {
        self.tap.inward(&mut WantShares { add: Vec::new(), cancel: vec![id] });
    }

    async fn answer(&self, id: RequestId, block: u64) {
        let answer = Answer::sign(&self.network, &identity(1), id, block, Vec::new(), Bytes::new());
        self.tap.outward(Shares { answers: vec![(id, answer)], ..Shares::default() }).await;
    }

    async fn verdict(&self) -> Verdict {
        self.notebook.shares.flush().await;
        let recorder = &self.notebook.recorder;
        recorder.record(Record::Setup(Setup { key_nodes: vec![identity(1).address()], ..Setup::default() }));
        for number in 1..=9 {
            let (reader, handles) = (identity(2).address(), vec![handle(number).0]);
            let grant = GrantedForever { reader, app: reader, grantor: Default::default(), handles };
            let log = grant.encode_log_data();
            let logs = vec![Log { topics: log.topics().to_vec(), data: log.data, ..Log::default() }];
            let (hash, parent) = (handle(number).0, handle(number - 1).0);
            // The witness sees finality too late to vouch for any share.
            recorder.record_at(u64::MAX, Record::Finalized { number, hash });
            recorder.record(Record::Block(FinalBlock { number, hash, parent, complete: true, logs }));
        }
        recorder.record(Record::Ended { can_accept: true, can_answer: true });
        recorder.flush().unwrap();
        check(&History::load(self.dir.path()).unwrap())
    }
}

/// Whether a stamp is late is judged by the real clock, which these tests do not control.
#[track_caller]
fn assert_is_not_accused(verdict: Verdict) {
    assert!(verdict.is_clean_but_for(&[Gap::LateStamp]) && verdict.checked.shares > 0, "{verdict}");
}

/// The want is cancelled, the stream goes on, and then the answer comes.
async fn answered_after_cancelling(number: u64, pause: Duration) -> Verdict {
    let scene = Scene::new([QUICK; 3]);
    let id = scene.want(number);
    scene.cancel(id);
    for other in [1, 2] {
        sleep(pause / 2).await;
        scene.want(other);
    }
    scene.answer(id, 7).await;
    scene.verdict().await
}

#[tokio::test(start_paused = true)]
async fn a_late_answer_to_a_cancelled_direct_want_is_a_leak_only_without_a_grant() {
    let late = Duration::from_secs(86_400);
    let (soon, ungranted, granted) = tokio::join!(
        answered_after_cancelling(7, QUICK),
        answered_after_cancelling(UNGRANTED, late),
        answered_after_cancelling(7, late),
    );
    assert_is_not_accused(soon);
    assert_eq!(ungranted.violations.leaked, 1, "{ungranted}");
    assert_is_not_accused(granted);
}

#[tokio::test(start_paused = true)]
async fn a_direct_want_excuses_one_outcome_and_no_answer_to_a_bare_id() {
    for (direct_wants, leaked) in [(1, 1), (2, 0)] {
        let scene = Scene::new([QUICK; 3]);
        let id = (0..direct_wants).map(|_| scene.want(7)).last().unwrap();
        scene.tap.outward(Shares { refused: vec![(id, Refused::Shed)], ..Shares::default() }).await;
        scene.want_on_ledger(id, 6);
        scene.answer(id, 7).await;
        assert_eq!(scene.verdict().await.violations.leaked, leaked);
    }
    let scene = Scene::new([QUICK; 3]);
    let id = scene.want(7);
    scene.cancel(id);
    scene.want_on_ledger(id, 7);
    scene.answer(id, 7).await;
    assert_eq!(scene.verdict().await.violations.leaked, 1);
}

/// A share for block 7 leaves, the replicas move to `heights`, and a share for block 8 leaves.
async fn answered_for_block_eight(delays: [Duration; 3], heights: [[u64; 2]; 3]) -> Verdict {
    let scene = Scene::new(delays);
    scene.answer(scene.want(7), 7).await;
    sleep(SLOW / 2).await;
    *scene.heights.lock() = heights;
    scene.answer(scene.want(8), 8).await;
    scene.verdict().await
}

async fn assert_is_judged_fairly(delays: [Duration; 3], heights: [[u64; 2]; 3]) {
    let (quick, early, slow) = tokio::join!(
        answered_for_block_eight([QUICK; 3], heights),
        answered_for_block_eight(delays, [[7, 7]; 3]),
        answered_for_block_eight(delays, heights),
    );
    assert_is_not_accused(quick);
    assert_eq!(early.violations.leaked, 1, "{early}");
    assert_is_not_accused(slow);
}

#[tokio::test(start_paused = true)]
async fn a_block_that_only_a_slow_leader_calls_final_is_no_leak() {
    assert_is_judged_fairly([SLOW, QUICK, QUICK], [[8, 8], [7, 8], [7, 8]]).await;
}

#[tokio::test(start_paused = true)]
async fn a_block_that_a_slow_majority_calls_final_is_no_leak() {
    assert_is_judged_fairly([SLOW, SLOW, QUICK], [[8, 8], [8, 8], [7, 7]]).await;
}

#[tokio::test(start_paused = true)]
async fn a_share_between_logging_and_commit_is_a_leak_once_the_slow_replica_has_replied() {
    for delays in [[QUICK; 3], [SLOW, QUICK, QUICK], [SLOW, SLOW, QUICK]] {
        let verdict = answered_for_block_eight(delays, [[7, 8]; 3]).await;
        assert_eq!(verdict.violations.leaked, 1, "{delays:?}: {verdict}");
    }
}

/// The replicas pass through `heights`, with a share for block 7 at each step, and then one for block 8 leaves.
async fn leaked_after(heights: &[[[u64; 2]; 3]]) -> u64 {
    let scene = Scene::new([QUICK; 3]);
    for &heights in heights {
        *scene.heights.lock() = heights;
        scene.answer(scene.want(7), 7).await;
        sleep(SLOW).await;
    }
    scene.answer(scene.want(8), 8).await;
    scene.verdict().await.violations.leaked
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_stays_away_is_credited_with_nothing_that_was_logged_after_it_went() {
    let (logged, unlogged) = ([GONE, [7, 8], [7, 8]], [GONE, [7, 7], [7, 7]]);
    assert_eq!(leaked_after(&[logged]).await, 0);
    assert_eq!(leaked_after(&[unlogged, logged]).await, 1);
    assert_eq!(leaked_after(&[unlogged, [[7, 7]; 3], logged]).await, 0, "it came back in between");
    assert_eq!(leaked_after(&[unlogged, [GONE, GONE, [7, 7]]]).await, 1);
    assert_eq!(leaked_after(&[unlogged, [GONE, GONE, [7, 8]]]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_share_that_leaves_while_two_replicas_are_away_is_judged_when_one_returns() {
    for (returned, leaked) in [([7, 7], 1), ([7, 8], 0)] {
        let scene = Scene::new([QUICK; 3]);
        *scene.heights.lock() = [GONE, GONE, [7, 7]];
        scene.answer(scene.want(8), 8).await;
        sleep(SLOW).await;
        scene.heights.lock()[0] = returned;
        sleep(SLOW).await;
        *scene.heights.lock() = [[8, 8]; 3];
        assert_eq!(scene.verdict().await.violations.leaked, leaked, "{returned:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_share_that_no_majority_ever_stamps_is_recorded_and_not_clean() {
    let scene = Scene::new([FROZEN, FROZEN, QUICK]);
    let released = vec![Released { request: B256::ZERO, way: Way::Ledger, block: 8, digests: Vec::new() }];
    scene.notebook.shares.push(0, 0, false, released);
    assert_eq!(scene.verdict().await.violations.leaked, 1, "what needs no stamp is still judged");

    let scene = Scene::new([FROZEN, FROZEN, QUICK]);
    scene.answer(scene.want(8), 8).await;
    let verdict = scene.verdict().await;
    assert_eq!((verdict.violations.total(), &verdict.not_checked), (0, &[(Gap::LateStamp, 1)].into()));
}

/// A share for block 8 leaves 700 ms before any replica has logged what makes it final.
async fn answered_early(delays: [Duration; 3]) -> Verdict {
    let scene = Scene::new(delays);
    scene.answer(scene.want(7), 7).await;
    sleep(Duration::from_millis(50)).await;
    scene.answer(scene.want(8), 8).await;
    sleep(Duration::from_millis(700)).await;
    *scene.heights.lock() = [[8, 8]; 3];
    scene.verdict().await
}

#[tokio::test(start_paused = true)]
async fn a_slow_replica_does_not_hide_an_early_share() {
    for delay in [QUICK, Duration::from_millis(900), FROZEN] {
        let verdict = answered_early([QUICK, QUICK, delay]).await;
        assert_eq!(verdict.violations.leaked, 1, "{delay:?}: {verdict}");
    }
}
