//! Which key nodes are asked for a request, and what their replies lead to.

use std::cmp::Reverse;

use veilpay_protocol::wire::ShareState;

use super::admission::Class;
use super::key_node::{Asked, Lane, Priority, Round};
use super::{Action, Ask, Entry, EntryId, Nodes, Phase, RequestPool, Timer, Way};

/// A key node that knows of no grant is most likely a block behind.
const NOT_ALLOWED_PAUSE_MS: u64 = 200;
const BUSY_PAUSE_MS: u64 = 1000;
/// How long key nodes may lag before their doubts have a direct request screened again.
const LAG_MS: u64 = 3000;

impl Entry {
    /// The lane in which to ask, if key nodes are to be asked at all.
    fn lane(&self, round_if_final: Round) -> Option<Lane> {
        let is_direct = self.way == Way::Direct;
        let round = match self.phase {
            Phase::Serving => round_if_final,
            Phase::NotFinal if is_direct => Round::Early,
            _ => return None,
        };
        let priority = match self.charge.class {
            Class::Awaited => Priority::Awaited,
            Class::Covered if self.standby == 0 => Priority::Covered,
            Class::Covered => Priority::Standby,
            Class::BestEffort => Priority::BestEffort,
        };
        self.is_wanted().then_some(Lane { priority, round, is_direct })
    }
}

impl RequestPool {
    pub fn set_key_node_up(&mut self, key_node: u8, is_up: bool) {
        self.key_nodes[usize::from(key_node)].is_up = is_up;
    }

    /// `states` answers the call's requests in order. It is `None` if the call failed.
    pub fn on_shares(&mut self, ask: Ask, states: Option<Vec<ShareState>>, now_ms: u64) {
        let Ask { key_node, lane, asked, .. } = ask;
        let states = states.filter(|states| states.len() == asked.len());
        self.key_nodes[usize::from(key_node)].on_reply(lane, states.is_none(), now_ms);
        let mut states = states.into_iter().flatten();
        for Asked { entry, .. } in asked {
            self.on_state(key_node, entry, lane.round, states.next(), now_ms);
        }
    }

    fn on_state(&mut self, key_node: u8, id: EntryId, round: Round, state: Option<ShareState>, now_ms: u64) {
        let (key_nodes, tolerated) = (self.key_nodes.len(), self.tolerated());
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let (answers, is_final) = (&mut entry.answers, entry.phase == Phase::Serving);
        let is_doubt = matches!(state, Some(ShareState::Unknown | ShareState::NotAllowed));
        answers.doubting.set(key_node, is_doubt && is_final);
        // An honest key node is among them, so a reorganization has overtaken the screening.
        if answers.doubting.len() > tolerated
            && (entry.way == Way::Ledger || now_ms >= entry.opened_ms + LAG_MS)
        {
            return self.start_over(id, now_ms);
        }
        // While the operators compute, it is enough to keep asking so many key nodes that one must be honest.
        let is_scout = (usize::from(key_node) + usize::from(entry.id[0])) % key_nodes <= tolerated;
        match state {
            Some(ShareState::Ready(answer)) => {
                let was_computed = answers.is_computed;
                if !answers.insert(key_node, answer, &entry.signed.request.handles) {
                    return self.ask_later(key_node, id, now_ms + BUSY_PAUSE_MS);
                }
                answers.asking.set(key_node, false);
                if !was_computed {
                    self.ask_missing(id);
                }
                self.review(id, now_ms);
            }
            Some(ShareState::NotFinal | ShareState::Computing) => match round {
                Round::Early if is_final => self.ask(key_node, id, Round::First),
                Round::First | Round::Again if is_scout || answers.is_computed => {
                    self.ask(key_node, id, Round::Again)
                }
                _ => answers.asking.set(key_node, false),
            },
            Some(ShareState::NotAllowed) => self.ask_later(key_node, id, now_ms + NOT_ALLOWED_PAUSE_MS),
            Some(ShareState::Unknown | ShareState::Busy) => {
                self.ask_later(key_node, id, now_ms + BUSY_PAUSE_MS)
            }
            // Back at the full rate, so that a backlog clears as fast as the key node can once it is back.
            None => self.ask(key_node, id, Round::First),
        }
    }

    pub(super) fn ask_missing(&mut self, id: EntryId) {
        let Some(Entry { answers, .. }) = self.entries.get(&id) else { return };
        let all: Nodes = (0..self.key_nodes.len() as u8).collect();
        for key_node in all.without(answers.answered.or(answers.asking)).iter() {
            self.ask(key_node, id, Round::First);
        }
    }

    pub(super) fn ask_again(&mut self, key_node: u8, id: EntryId) {
        self.ask(key_node, id, Round::Again);
    }

    fn ask_later(&mut self, key_node: u8, entry: EntryId, at_ms: u64) {
        self.timers.entry(at_ms).or_default().push(Timer::AskAgain { key_node, entry });
    }

    fn ask(&mut self, key_node: u8, id: EntryId, round_if_final: Round) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let is_had = |poll| self.polls[poll].have.contains(key_node);
        let lane =
            entry.lane(round_if_final).filter(|_| entry.polls.is_empty() || !entry.polls.iter().all(is_had));
        entry.answers.asking.set(key_node, lane.is_some());
        if let Some(lane) = lane {
            self.key_nodes[usize::from(key_node)].push(lane, id, entry.charge);
        }
    }

    pub(super) fn tick_asks(&mut self, now_ms: u64) {
        for (key_node, node) in (0..).zip(&mut self.key_nodes) {
            let pick = |id| {
                let entry = self.entries.get_mut(&id)?;
                let Entry { id: request, signed, block, .. } = &*entry;
                let asked = entry.is_wanted().then(|| Asked {
                    entry: id,
                    id: *request,
                    signed: signed.clone(),
                    block: *block,
                });
                entry.answers.asking.set(key_node, asked.is_some());
                asked
            };
            self.actions.extend(node.calls(key_node, now_ms, pick).into_iter().map(Action::Ask));
        }
    }

    /// The key nodes from which an answer can be expected soon.
    pub(super) fn responsive(&self, now_ms: u64) -> Nodes {
        (0..)
            .zip(&self.key_nodes)
            .filter(|(_, node)| node.is_responsive(now_ms))
            .map(|(index, _)| index)
            .collect()
    }

    /// The most reported key nodes, and no more than can be bad.
    pub(super) fn suspects(&self) -> Nodes {
        let mut reported: Vec<_> = (0..).zip(&self.key_nodes).filter(|(_, node)| node.reports > 0).collect();
        reported.sort_by_key(|(_, node)| Reverse(node.reports));
        reported.into_iter().take(self.tolerated()).map(|(index, _)| index).collect()
    }
}
