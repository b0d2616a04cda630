//! Callers' long polls: when each ends, and with what.

use std::cmp::Ordering;
use std::sync::Arc;

use veilpay_protocol::gateway::{
    DecryptCall, DecryptReply, MAX_WAIT_MS, Problem, ProblemKind, Report, Stage,
};
use veilpay_protocol::{Network, RequestError, RequestId, SignedRequest, Via};

use super::admission::Class;
use super::{Action, Entry, EntryId, Nodes, Phase, RequestPool, Way};

/// How long a reply with just enough answers waits for a spare one, which saves the reader a round trip when one
/// of the others is wrong. It waits longer if it has enough only by counting a suspect.
const LINGER_MS: u64 = 20;
const SUSPECT_LINGER_MS: u64 = 150;
/// Even a caller that will not wait is told of a refusal, if the ledger answers within this.
const SCREENING_WAIT_MS: u64 = 1000;
/// A call is still screened for this long after its poll has ended, or a slow ledger would let none through.
const SCREENING_OVERTIME_MS: u64 = 30_000;
/// A request that has just become final passes through stages too brief to be worth a reply.
const STAGE_SETTLING_MS: u64 = 300;
/// Every answer has each poll looked at. Beyond this the oldest poll ends, so that nobody is kept out.
const MAX_POLLS_PER_REQUEST: usize = 32;
const MAX_STANDBY: u8 = 8;

pub type PollId = u64;

/// A [`DecryptCall`] whose signature has been checked.
#[derive(Debug)]
pub struct Call(Poll);

#[derive(Debug)]
pub(super) struct Poll {
    pub id: RequestId,
    pub signed: Arc<SignedRequest>,
    pub is_forced: bool,
    pub standby: u8,
    pub have: Nodes,
    pub seen: Option<Stage>,
    need: usize,
    wait_ms: u64,
    started_ms: u64,
    deadline_ms: u64,
    has_ended: bool,
    /// None while it is being screened.
    pub entry: Option<EntryId>,
}

impl Call {
    /// This is the costly part of a call, so it is done outside the pool.
    pub fn check(network: &Network, call: DecryptCall) -> Result<Self, Problem> {
        let signed = SignedRequest { request: call.request, signature: call.signature };
        let id = signed.verify(network).map_err(|error| match error {
            RequestError::Handles(_) | RequestError::Grants => Problem::new(ProblemKind::Malformed, error),
            RequestError::Forged => Problem::new(ProblemKind::Forged, error),
        })?;
        let have: Nodes = call.have.into_iter().collect();
        Ok(Self(Poll {
            id,
            is_forced: signed.request.via == Via::Ledger,
            signed: Arc::new(signed),
            standby: call.standby.min(MAX_STANDBY),
            have,
            seen: call.seen,
            need: call.need.unwrap_or(network.key_threshold.saturating_sub(have.len())).max(1),
            wait_ms: call.wait_ms.min(MAX_WAIT_MS),
            started_ms: 0,
            deadline_ms: 0,
            has_ended: false,
            entry: None,
        }))
    }
}

impl RequestPool {
    /// Starts a long poll. It gets one [`Action::Reply`], unless its caller hangs up first.
    pub fn call(&mut self, Call(mut poll): Call, now_ms: u64) -> PollId {
        let id = self.fresh_id();
        (poll.started_ms, poll.deadline_ms) = (now_ms, now_ms + poll.wait_ms.max(SCREENING_WAIT_MS));
        self.deadlines.insert((poll.deadline_ms, id));
        self.polls.insert(id, poll);
        self.arrive(id, now_ms);
        id
    }

    /// The caller has gone, most likely because another gateway has served it.
    pub fn hang_up(&mut self, poll: PollId, now_ms: u64) {
        if let Some(entry) = self.remove_poll(poll).and_then(|poll| self.entries.get_mut(&poll.entry?)) {
            (entry.is_done, entry.polled_ms) = (true, now_ms);
        }
    }

    /// A reader says that these key nodes signed wrong answers. It cannot be checked, so it only decides which
    /// answers others try first. Each request has one say, and none that free accounts could make.
    pub fn report(&mut self, report: &Report) {
        let accused: Nodes = report.key_nodes.iter().copied().collect();
        for way in [Way::Direct, Way::Ledger] {
            let entry = self.by_request.get(&(report.id, way)).and_then(|id| self.entries.get_mut(id));
            if let Some(entry) = entry.filter(|entry| entry.charge.class != Class::BestEffort) {
                let accused = entry.answers.accuse(accused);
                accused.iter().for_each(|key_node| self.key_nodes[usize::from(key_node)].reports += 1);
            }
        }
    }

    pub(super) fn join(&mut self, poll_id: PollId, id: EntryId, now_ms: u64) {
        let (Some(poll), Some(entry)) = (self.polls.get_mut(&poll_id), self.entries.get_mut(&id)) else {
            return;
        };
        poll.entry = Some(id);
        entry.polls.push(poll_id);
        entry.answers.on_poll(poll.have, now_ms);
        entry.standby = entry.standby.min(poll.standby);
        let (deadline_ms, is_first) = (poll.started_ms + poll.wait_ms, entry.standby == 0);
        let oldest = (entry.polls.len() > MAX_POLLS_PER_REQUEST).then(|| entry.polls[0]);
        match entry.phase {
            Phase::Watching { .. } if is_first => self.queue_for_ledger(id),
            Phase::StandingBy if is_first => self.end_standby(id, now_ms),
            _ => self.ask_missing(id),
        }
        self.end_by(poll_id, deadline_ms, now_ms);
        oldest.into_iter().for_each(|oldest| self.reply(oldest, now_ms));
        self.review(id, now_ms);
    }

    /// Ends the entry's polls that have what they wait for.
    pub(super) fn review(&mut self, id: EntryId, now_ms: u64) {
        let Some(entry) = self.entries.get(&id) else { return };
        let delay_ms = |poll: &Poll| match self.stage(entry, poll, now_ms) {
            Stage::Ready => Some(self.linger_ms(entry, poll, now_ms)),
            stage if poll.seen.is_none_or(|seen| seen == stage) => None,
            Stage::Computing | Stage::TooFewKeyNodes => Some(STAGE_SETTLING_MS),
            Stage::Queued | Stage::NotFinal => Some(0),
        };
        let ends: Vec<_> =
            entry.polls.iter().filter_map(|&poll| Some((poll, delay_ms(&self.polls[&poll])?))).collect();
        ends.into_iter().for_each(|(poll, delay_ms)| self.end_by(poll, now_ms + delay_ms, now_ms));
    }

    pub(super) fn end_due_polls(&mut self, now_ms: u64) {
        while let Some(&(_, poll)) = self.deadlines.first().filter(|&&(at_ms, _)| at_ms <= now_ms) {
            self.reply(poll, now_ms);
        }
    }

    pub(super) fn refuse_poll(&mut self, poll: PollId, problem: Problem) {
        if self.remove_poll(poll).is_some_and(|poll| !poll.has_ended) {
            self.stats.refused(problem.error);
            self.actions.push(Action::Reply(poll, Err(problem)));
        }
    }

    fn stage(&self, entry: &Entry, poll: &Poll, now_ms: u64) -> Stage {
        let answered = entry.answers.answered;
        match entry.phase {
            _ if answered.without(poll.have).len() >= poll.need => Stage::Ready,
            Phase::Deferred | Phase::Watching { .. } | Phase::Queued | Phase::Sent => Stage::Queued,
            Phase::NotFinal | Phase::StandingBy => Stage::NotFinal,
            // If more have answered than can be bad, the ciphertexts exist, and the rest are holding back.
            Phase::Serving if answered.or(poll.have).len() > self.tolerated() => Stage::TooFewKeyNodes,
            Phase::Serving if answered.or(self.responsive(now_ms)).without(poll.have).len() < poll.need => {
                Stage::TooFewKeyNodes
            }
            Phase::Serving => Stage::Computing,
        }
    }

    fn linger_ms(&self, entry: &Entry, poll: &Poll, now_ms: u64) -> u64 {
        let (answered, left_out) = (entry.answers.answered, poll.have.or(self.suspects()));
        let may_get_more = !self.responsive(now_ms).without(left_out.or(answered)).is_empty();
        match answered.without(left_out).len().cmp(&poll.need) {
            Ordering::Less if may_get_more && entry.charge.class == Class::Awaited => SUSPECT_LINGER_MS,
            // A wrong answer triples a reader's work, and in a backlog the next right one is seconds away.
            Ordering::Less if may_get_more => SUSPECT_LINGER_MS.max((now_ms - entry.asked_ms) / 8),
            Ordering::Equal if may_get_more => LINGER_MS,
            _ => 0,
        }
    }

    fn end_by(&mut self, id: PollId, deadline_ms: u64, now_ms: u64) {
        if deadline_ms <= now_ms {
            self.reply(id, now_ms);
        } else if let Some(poll) = self.polls.get_mut(&id).filter(|poll| deadline_ms < poll.deadline_ms) {
            self.deadlines.remove(&(poll.deadline_ms, id));
            self.deadlines.insert((deadline_ms, id));
            poll.deadline_ms = deadline_ms;
        }
    }

    fn reply(&mut self, poll_id: PollId, now_ms: u64) {
        let Some(mut poll) = self.remove_poll(poll_id).filter(|poll| !poll.has_ended) else { return };
        let mut reply = DecryptReply { id: poll.id, stage: Stage::Queued, block: None, answers: Vec::new() };
        if let Some(id) = poll.entry.filter(|id| self.entries.contains_key(id)) {
            reply.stage = self.stage(&self.entries[&id], &poll, now_ms);
            let entry = self.entries.get_mut(&id).expect("it was there a moment ago");
            let reports = |key_node: u8| self.key_nodes[usize::from(key_node)].reports;
            (reply.block, reply.answers) = (entry.block, entry.answers.hand_out(poll.have, reports, now_ms));
            (entry.is_done, entry.polled_ms) = (reply.stage == Stage::Ready, now_ms);
            if entry.is_done && !std::mem::replace(&mut entry.is_served, true) {
                self.stats.served(now_ms - entry.opened_ms, now_ms);
                // Any other request may have waited for the operators.
                if entry.block.is_none() && entry.charge.class == Class::Covered {
                    self.congestion.record(now_ms - entry.asked_ms, now_ms);
                }
            }
        } else {
            (poll.has_ended, poll.deadline_ms) = (true, now_ms + SCREENING_OVERTIME_MS);
            self.deadlines.insert((poll.deadline_ms, poll_id));
            self.polls.insert(poll_id, poll);
        }
        self.actions.push(Action::Reply(poll_id, Ok(reply)));
    }

    fn remove_poll(&mut self, id: PollId) -> Option<Poll> {
        let poll = self.polls.remove(&id)?;
        self.deadlines.remove(&(poll.deadline_ms, id));
        if let Some(entry) = poll.entry.and_then(|entry| self.entries.get_mut(&entry)) {
            entry.polls.retain(|&other| other != id);
        }
        Some(poll)
    }
}
