//! `GET /v1/handles/{handle}`: what the operators say of a handle, and its proof once there is one.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Bytes;
use futures::stream::{self, FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use veilpay_chain::Tag;
use veilpay_cipher::LIMB_BYTES;
use veilpay_fair::TokenBucket;
use veilpay_node::{KeyedSemaphore, Peer};
use veilpay_protocol::checkpoint::InclusionProof;
use veilpay_protocol::gateway::{HandleStage, HandleStatus, OperatorView, Problem};
use veilpay_protocol::wire::{AskCiphertexts, AskHandle, AskProofs, HandleReport, HandleState};
use veilpay_protocol::{Digest, Handle, INPUT_BOUND};

use crate::Gateway;
use crate::pool::rate_limited;

/// Each look-up is a call to every operator.
const LOOK_UPS_PER_S: u64 = 200;
/// A look-up waits this long for its turn, and is then refused.
const TURN_TIMEOUT_MS: u64 = 500;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the remaining operators are given once a quorum agrees.
const LINGER: Duration = Duration::from_millis(50);

pub struct Handles {
    gateway: Arc<Gateway>,
    look_ups: Mutex<TokenBucket>,
    addresses: KeyedSemaphore<IpAddr>,
}

/// What one operator says that it computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Outcome {
    digest: Digest,
    rejected: bool,
}

impl Handles {
    pub fn new(gateway: Arc<Gateway>) -> Self {
        let look_ups = Mutex::new(TokenBucket::new(LOOK_UPS_PER_S, 5 * LOOK_UPS_PER_S));
        Self { gateway, look_ups, addresses: KeyedSemaphore::new(1) }
    }

    /// Addresses take turns at the rate of look-ups, and one that is alone may use all of it.
    pub async fn turn(&self, caller: IpAddr) -> Result<(), Problem> {
        let turn = async {
            let _place = self.addresses.acquire(veilpay_node::caller_at(caller)).await;
            let mut look_ups = self.look_ups.lock().await;
            while let Err(wait_ms) = look_ups.take(1, self.gateway.now_ms()) {
                sleep(Duration::from_millis(wait_ms)).await;
            }
        };
        let waited = timeout(Duration::from_millis(TURN_TIMEOUT_MS), turn).await;
        waited.map_err(|_| rate_limited("too many handles are being looked up", TURN_TIMEOUT_MS))
    }

    pub async fn status(&self, handle: Handle) -> HandleStatus {
        let reports = self.survey(handle).await;
        let (quorum, finalized) =
            (self.gateway.ctx.network.operators.threshold, self.gateway.status().finalized);
        let mut status = judge(handle, &reports, quorum, finalized);
        if status.stage == HandleStage::Unknown {
            // This gateway may have lost the ledger too. If it cannot be asked, any block may be final by now.
            let asked = timeout(CALL_TIMEOUT, self.gateway.rpc.header(Tag::Finalized)).await;
            let newest = asked.ok().and_then(Result::ok).map_or(u64::MAX, |header| header.number);
            status = judge(handle, &reports, quorum, newest.max(finalized));
        }
        let Some(digest) = status.digest else { return status };
        let holders: Vec<&Peer> = (self.gateway.operators.iter().zip(states_of(&reports)))
            .filter(|(_, state)| state.and_then(outcome).is_some_and(|outcome| outcome.digest == digest))
            .map(|(peer, _)| peer)
            .collect();
        // A checkpoint speaks for itself, however few operators are up.
        let proof = first(&holders, |peer| self.recorded_proof(peer, handle, digest)).await;
        let mut status = conclude(status, proof, quorum);
        if status.stage >= HandleStage::Agreed {
            status.ciphertext = first(&holders, |peer| ciphertext(peer, handle, digest)).await;
        }
        status
    }

    async fn survey(&self, handle: Handle) -> Vec<Option<HandleReport>> {
        let (operators, call) = (&self.gateway.operators, AskHandle(handle));
        let mut replies: FuturesUnordered<_> = (0..operators.len())
            .map(async |index| (index, operators[index].call(&call, CALL_TIMEOUT).await.ok()))
            .collect();
        let (mut reports, mut deadline) = (vec![None; operators.len()], Instant::now() + CALL_TIMEOUT);
        while let Ok(Some((index, report))) = timeout_at(deadline, replies.next()).await {
            reports[index] = report;
            let leader = leading(&states_of(&reports));
            if leader.is_some_and(|(votes, _)| votes >= self.gateway.ctx.network.operators.threshold) {
                deadline = deadline.min(Instant::now() + LINGER);
            }
        }
        reports
    }

    async fn recorded_proof(
        &self,
        operator: &Peer,
        handle: Handle,
        digest: Digest,
    ) -> Option<InclusionProof> {
        let proof = operator.call(&AskProofs(vec![handle]), CALL_TIMEOUT).await.ok()?.pop()??;
        let checkpoints = self.gateway.ctx.network.contracts.checkpoints;
        let root = self.gateway.rpc.root_of(checkpoints, proof.batch, Tag::Finalized).await.ok()?;
        (proof.digest == digest && proof.root(handle) == root).then_some(proof)
    }
}

async fn ciphertext(operator: &Peer, handle: Handle, digest: Digest) -> Option<Bytes> {
    let bytes = operator.call(&AskCiphertexts(vec![handle]), CALL_TIMEOUT).await.ok()?.pop()??;
    (Digest::of(&bytes) == digest).then(|| bytes.into())
}

/// The first that any of the operators gives. A third are asked at once, so silent ones seldom cost a time-out.
async fn first<'a, T, F: Future<Output = Option<T>>>(
    operators: &[&'a Peer],
    ask: impl Fn(&'a Peer) -> F,
) -> Option<T> {
    let asks: Vec<F> = operators.iter().map(|&peer| ask(peer)).collect();
    let mut replies = stream::iter(asks).buffer_unordered(operators.len() / 3 + 2);
    while let Some(reply) = replies.next().await {
        if reply.is_some() {
            return reply;
        }
    }
    None
}

fn states_of(reports: &[Option<HandleReport>]) -> Vec<Option<HandleState>> {
    reports.iter().map(|report| report.map(|report| report.state)).collect()
}

fn outcome(state: HandleState) -> Option<Outcome> {
    match state {
        HandleState::Computed { digest, rejected, .. } => Some(Outcome { digest, rejected }),
        _ => None,
    }
}

/// The commonest outcome, after the number of operators that have it.
fn leading(states: &[Option<HandleState>]) -> Option<(usize, Outcome)> {
    let mut votes = HashMap::new();
    for outcome in states.iter().flatten().copied().filter_map(outcome) {
        *votes.entry(outcome).or_default() += 1;
    }
    votes.into_iter().map(|(outcome, votes)| (votes, outcome)).max()
}

fn stage_and_block(state: HandleState) -> (HandleStage, Option<u64>) {
    match state {
        HandleState::Unknown => (HandleStage::Unknown, None),
        HandleState::Undetermined => (HandleStage::Undetermined, None),
        HandleState::Waiting { block } => (HandleStage::Waiting, Some(block)),
        HandleState::Queued { block } => (HandleStage::Queued, Some(block)),
        HandleState::Running { block } => (HandleStage::Running, Some(block)),
        HandleState::Computed { block, .. } => (HandleStage::Computed, Some(block)),
    }
}

/// Believes each operator only as far as its own finalized block.
fn judge(handle: Handle, reports: &[Option<HandleReport>], quorum: usize, finalized: u64) -> HandleStatus {
    let believed = |report: HandleReport| match report.state {
        HandleState::Unknown if report.finalized < finalized => HandleState::Undetermined,
        state => state,
    };
    let states: Vec<_> = reports.iter().map(|report| report.map(believed)).collect();
    let mut status = summarize(handle, &states, quorum, finalized);
    let holds_it_final = |report: &&HandleReport| {
        matches!(report.state, HandleState::Computed { block, digest, .. }
            if block <= report.finalized && Some(digest) == status.digest)
    };
    if reports.iter().flatten().filter(holds_it_final).count() <= reports.len() - quorum {
        status.stage = status.stage.min(HandleStage::Agreed);
    }
    status
}

/// From the stage `computed` on, `rejected` must hold. So unless an honest operator is among the votes, it is taken from
/// the checkpoint, and without one the handle has not reached that stage.
fn conclude(mut status: HandleStatus, proof: Option<InclusionProof>, quorum: usize) -> HandleStatus {
    let may_be_bad = status.operators.len() - quorum;
    match &proof {
        Some(proof) => {
            (status.stage, status.block) = (HandleStage::Recorded, Some(proof.batch.block()));
            let zero = || Digest::of(&vec![0; usize::from(status.handle.limbs()) * LIMB_BYTES]);
            status.rejected |=
                status.votes <= may_be_bad && status.handle.bound() == INPUT_BOUND && proof.digest == zero();
        }
        None if status.stage == HandleStage::Computed && status.votes <= may_be_bad => {
            let is_known =
                status.operators.iter().flatten().filter(|it| it.stage >= HandleStage::Running).count()
                    > may_be_bad;
            status.stage = if is_known { HandleStage::Running } else { HandleStage::Undetermined };
        }
        None => {}
    }
    HandleStatus { proof, ..status }
}

/// Goes by the median operator, whom no minority can move outside what honest ones say.
fn summarize(handle: Handle, states: &[Option<HandleState>], quorum: usize, finalized: u64) -> HandleStatus {
    let mut seen: Vec<_> = states.iter().flatten().copied().map(stage_and_block).collect();
    seen.sort_unstable();
    // Among few replies the median may be a liar's, and whoever is told "unknown" may send a payment again.
    let disowning = seen.iter().filter(|(stage, _)| *stage == HandleStage::Unknown).count();
    let is_credible =
        |&(stage, _): &(HandleStage, _)| stage != HandleStage::Unknown || disowning > states.len() - quorum;
    let median = seen.get(seen.len() / 2).copied().filter(is_credible);
    let (stage, block) = median.unwrap_or((HandleStage::Undetermined, None));
    let (votes, leader) = leading(states).filter(|_| stage > HandleStage::Undetermined).unzip();
    let is_agreed = votes >= Some(quorum);
    let view = |state: HandleState| OperatorView {
        stage: stage_and_block(state).0,
        digest: outcome(state).map(|outcome| outcome.digest),
    };
    HandleStatus {
        handle,
        stage: match block {
            Some(block) if is_agreed && block <= finalized => HandleStage::Accepted,
            _ if is_agreed => HandleStage::Agreed,
            _ => stage,
        },
        block,
        digest: leader.map(|leader| leader.digest),
        votes: votes.unwrap_or(0),
        rejected: votes > Some(states.len() - quorum) && leader.is_some_and(|leader| leader.rejected),
        ciphertext: None,
        proof: None,
        operators: states.iter().map(|state| state.map(view)).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary(honest: usize, state: HandleState, finalized: u64) -> HandleStatus {
        let lie = HandleState::Computed { block: 1, digest: Digest::of(b"lie"), rejected: true };
        let mut states = vec![Some(lie); 6];
        states.extend(vec![Some(state); honest]);
        states.resize(20, None);
        summarize(Handle(Default::default()), &states, 14, finalized)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_who_takes_the_whole_rate_of_look_ups_keeps_no_other_address_from_one() {
        let (gateway, _folder) = crate::tests::idle_gateway();
        let (handles, served) = (Handles::new(gateway), std::cell::Cell::new(0));
        let stranger = futures::future::join_all((0..200).map(async |_| {
            loop {
                let is_served = handles.turn([10, 0, 0, 1].into()).await.is_ok();
                served.set(served.get() + u64::from(is_served));
                sleep(Duration::from_millis(1)).await;
            }
        }));
        // Addresses are hashed at random, so one of these may share the stranger's turns.
        let others = futures::future::join_all([2, 3].map(async |host| {
            let mut refused = 0;
            for _ in 0..10 {
                sleep(Duration::from_millis(301)).await;
                let before = served.get();
                let turn = handles.turn([10, 0, 0, host].into()).await;
                refused += u32::from(turn.is_err() || served.get() > before + 2);
            }
            refused
        }));
        let start = Instant::now();
        tokio::select! {
            biased;
            _ = stranger => {}
            refused = others => assert!(refused.contains(&0), "{refused:?} of ten were refused or passed over"),
        }
        // It takes three seconds, or up to eight if an address does share the stranger's turns.
        let allowed = 5 * LOOK_UPS_PER_S + LOOK_UPS_PER_S * start.elapsed().as_millis() as u64 / 1_000;
        assert!(served.get().abs_diff(allowed) < LOOK_UPS_PER_S, "{served:?} of {allowed} were served");
    }

    #[test]
    fn a_handle_is_accepted_only_with_a_quorum_and_finality() {
        let computed = HandleState::Computed { block: 5, digest: Digest::of(b"truth"), rejected: false };
        assert_eq!(summary(13, computed, 5).stage, HandleStage::Computed);
        assert_eq!(summary(14, computed, 4).stage, HandleStage::Agreed);
        assert_eq!(summary(14, computed, 5).stage, HandleStage::Accepted);
    }

    #[test]
    fn a_handle_is_unknown_only_if_an_honest_operator_says_so() {
        for (disowning, stage) in
            [(0, HandleStage::Undetermined), (6, HandleStage::Undetermined), (7, HandleStage::Unknown)]
        {
            let mut states = vec![Some(HandleState::Unknown); disowning];
            states.resize(20, None);
            assert_eq!(summarize(Handle(Default::default()), &states, 14, 5).stage, stage);
        }
        let undetermined = summary(14, HandleState::Undetermined, 5);
        assert_eq!((undetermined.stage, undetermined.digest), (HandleStage::Undetermined, None));
    }

    /// What a gateway whose finalized block is 9 makes of twenty operators, of which so many are level with it.
    fn stage_with_some_cut_off(state: HandleState, level: usize) -> HandleStage {
        let report = |at| Some(HandleReport { state, finalized: if at < level { 9 } else { 4 } });
        judge(Handle(Default::default()), &Vec::from_iter((0..20).map(report)), 14, 9).stage
    }

    #[test]
    fn operators_that_have_lost_the_ledger_make_no_handle_accepted() {
        let computed = HandleState::Computed { block: 5, digest: Digest::of(b"dropped"), rejected: false };
        assert_eq!(stage_with_some_cut_off(computed, 6), HandleStage::Agreed);
        assert_eq!(stage_with_some_cut_off(computed, 7), HandleStage::Accepted);
    }

    #[test]
    fn operators_that_have_lost_the_ledger_make_no_handle_unknown() {
        assert_eq!(stage_with_some_cut_off(HandleState::Unknown, 6), HandleStage::Undetermined);
        assert_eq!(stage_with_some_cut_off(HandleState::Unknown, 14), HandleStage::Unknown);
    }

    #[test]
    fn a_rejected_input_is_never_shown_as_a_good_one_however_few_operators_answer() {
        let (mut input, digest) = (Handle(Default::default()), Digest::of(&[0; 4 * LIMB_BYTES]));
        (input.0[25], input.0[31]) = (4, 255);
        let batch = veilpay_protocol::BatchId::new(5, veilpay_protocol::Tier::Covered);
        for answering in 1..=20 {
            let mut states =
                vec![Some(HandleState::Computed { block: 5, digest, rejected: true }); answering];
            states.resize(20, None);
            let shown = |proof| conclude(summarize(input, &states, 14, 5), proof, 14);
            let recorded = shown(Some(InclusionProof { batch, digest, path: Default::default() }));
            assert!(recorded.rejected && recorded.stage == HandleStage::Recorded, "with {answering}");
            assert!(
                shown(None).rejected || shown(None).stage == HandleStage::Undetermined,
                "with {answering}"
            );
        }
    }

    #[test]
    fn six_liars_neither_invent_a_handle_nor_reject_an_input() {
        let unknown = summary(14, HandleState::Unknown, 5);
        assert_eq!((unknown.stage, unknown.digest), (HandleStage::Unknown, None));
        assert!(!summary(14, HandleState::Queued { block: 5 }, 5).rejected);
    }
}
