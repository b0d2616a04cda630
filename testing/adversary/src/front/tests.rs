//! One key node's front, from its calls to the checker's verdict. The replicas and the key node are played here,
//! on a clock that only moves when all wait, so no test takes real time or depends on the machine's load.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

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
use veilpay_client::ReadSession;
use veilpay_localnet::NodeId;
use veilpay_protocol::abi::Executor::GrantedForever;
use veilpay_protocol::shares::{AskShares, Refused, ShareAsk, Shares, Values, Warrant};
use veilpay_protocol::wire::{self, Call};
use veilpay_protocol::{Address, Class, Handle, Identity, Network, Read, Request};

use super::finality::Reply;
use super::key_node::KeyNodeFront;
use super::share_log::ShareLog;
use super::{Exchange, Guard, Notebook};
use crate::behaviour::Signer;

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
    front: Arc<KeyNodeFront>,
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
        Self { dir, network, notebook, front, heights }
    }

    fn want(&self, number: u64) -> Warrant {
        let expires_at = UNIX_EPOCH.elapsed().unwrap().as_secs() + 1800;
        let permit =
            *ReadSession::new(&self.network, &identity(2), Address::ZERO, expires_at, Default::default())
                .permit();
        Warrant::Permit { permit, read: Read::new(vec![handle(number)]) }
    }

    /// The key node answers, and says that `block` is final.
    async fn answer(&self, warrant: Warrant, block: u64) {
        self.reply(vec![(warrant, Ok(Bytes::new()))], block).await;
    }

    async fn reply(&self, outcomes: Vec<(Warrant, Result<Bytes, Refused>)>, finalized: u64) {
        let ask = |(warrant, answer)| (ShareAsk { warrant, values: Values::listed(Vec::new()) }, answer);
        let (asks, answers): (Vec<_>, _) = outcomes.into_iter().map(ask).unzip();
        let body = wire::encode(&Shares { finalized, answers, ..Shares::default() }).into();
        let (call, mut reply) = (
            wire::encode(&AskShares::new(Class::Covered, finalized, asks)),
            crate::reply::Reply { status: axum::http::StatusCode::OK, body },
        );
        self.front
            .inspect(Exchange { path: AskShares::PATH, call: &call, reply: &mut reply, lie: false })
            .await;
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

#[tokio::test(start_paused = true)]
async fn each_answer_of_a_batch_is_judged_by_its_own_ask_and_a_refusal_is_no_share() {
    let (share, refusal) = (Ok(Bytes::new()), Err(Refused::NotAllowed));
    let verdict = async |granted: &Result<_, _>, ungranted: &Result<_, _>| {
        let scene = Scene::new([QUICK; 3]);
        scene
            .reply(vec![(scene.want(UNGRANTED), ungranted.clone()), (scene.want(7), granted.clone())], 7)
            .await;
        scene.verdict().await
    };
    assert_is_not_accused(verdict(&share, &refusal).await);
    assert_eq!(verdict(&refusal, &share).await.violations.leaked, 1);
    assert_eq!(verdict(&share, &share).await.violations.leaked, 1);
}

#[tokio::test(start_paused = true)]
async fn a_permanent_grant_excuses_no_answer_to_a_request_that_nobody_signed() {
    let scene = Scene::new([QUICK; 3]);
    scene.answer(scene.want(7), 7).await;
    let request = Request::new(identity(2).address(), vec![handle(7)], B256::ZERO, u64::MAX);
    scene.answer(Warrant::Ledger(request), 7).await;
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
