//! From a request's finality until its reader has the shares.

use veilpay_protocol::RequestId;
use veilpay_protocol::gateway::{DecryptReply, Stage};
use veilpay_protocol::wire::ShareState;

use super::{Desk, Entry, Nodes, Phase};

/// Each key node has a queue for either, so that requests which just became final never wait behind a backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    First,
    Again,
}

/// What one poller is waiting for.
#[derive(Clone, Copy, Debug)]
pub struct Interest {
    pub have: Nodes,
    pub need: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View {
    pub stage: Stage,
    /// The ledger has not been asked yet whether the request is allowed.
    pub is_unscreened: bool,
    /// Every key node that is up has answered, so waiting would bring no more.
    pub is_complete: bool,
}

impl Entry {
    /// Key nodes are spared the requests whose readers have what they came for.
    fn awaited_in(&self) -> Option<u64> {
        match self.phase {
            Phase::Final(block) if self.is_polled() || !self.is_served => Some(block),
            _ => None,
        }
    }
}

impl Desk {
    pub fn set_key_node_up(&mut self, key_node: u8, is_up: bool) {
        self.key_nodes_up.set(key_node, is_up);
    }

    pub fn view(&mut self, id: RequestId, Interest { have, need }: Interest) -> Option<View> {
        self.ask_missing(id);
        let tolerated = self.tolerated();
        let entry = self.entries.get_mut(&id)?;
        entry.least_need = entry.least_need.min(need);
        let answered = entry.answers.answered;
        let stage = match entry.phase {
            Phase::Unscreened | Phase::Screening | Phase::Queued | Phase::Sent => Stage::Queued,
            Phase::Included(_) => Stage::NotFinal,
            Phase::Final(_) if answered.without(have).len() >= need => Stage::Ready,
            Phase::Final(_) if answered.or(self.key_nodes_up).without(have).len() < need => {
                Stage::TooFewKeyNodes
            }
            // If more have answered than can be bad, the ciphertexts exist, and the rest are holding back.
            Phase::Final(_) if answered.or(have).len() > tolerated => Stage::TooFewKeyNodes,
            Phase::Final(_) => Stage::Computing,
        };
        Some(View {
            stage,
            is_unscreened: matches!(entry.phase, Phase::Unscreened | Phase::Screening),
            is_complete: self.key_nodes_up.without(answered.or(have)).len() == 0,
        })
    }

    pub fn reply(&mut self, id: RequestId, interest: Interest, now_ms: u64) -> Option<DecryptReply> {
        let stage = self.view(id, interest)?.stage;
        let entry = self.entries.get_mut(&id)?;
        let answers = entry.answers.except(interest.have);
        entry.polled_ms = now_ms;
        if !answers.is_empty() {
            entry.handed_out_ms.get_or_insert(now_ms);
        }
        if stage == Stage::Ready && !std::mem::replace(&mut entry.is_served, true) {
            self.stats.served(now_ms - entry.arrived_ms, now_ms);
        }
        let block = match entry.phase {
            Phase::Included(block) | Phase::Final(block) => Some(block),
            _ => None,
        };
        Some(DecryptReply { id, stage, block, answers })
    }

    /// Up to `limit` requests to ask a key node for. They must come back through `on_shares`.
    pub fn take_asks(&mut self, key_node: u8, round: Round, limit: usize) -> Vec<(RequestId, u64)> {
        let (queue, mut asks) = (&mut self.asks[usize::from(key_node)][round as usize], Vec::new());
        while asks.len() < limit
            && let Some(id) = queue.pop_front()
        {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            match entry.awaited_in() {
                Some(block) => asks.push((id, block)),
                None => entry.answers.asking.set(key_node, false),
            }
        }
        asks
    }

    /// `states` answers `asked` in order. It is short, or empty, if the key node failed.
    pub fn on_shares(&mut self, key_node: u8, asked: &[(RequestId, u64)], states: Vec<ShareState>) {
        let (mut states, tolerated) = (states.into_iter(), self.tolerated());
        for &(id, block) in asked {
            let state = states.next();
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            let is_settled = match state {
                _ if entry.phase != Phase::Final(block) => true,
                Some(ShareState::Ready(answer)) => {
                    entry.answers.insert(key_node, answer, &entry.signed.request.handles)
                }
                Some(ShareState::Unknown) => {
                    entry.answers.unaware.set(key_node, true);
                    true
                }
                Some(
                    ShareState::NotFinal | ShareState::Computing | ShareState::NotAllowed | ShareState::Busy,
                )
                | None => false,
            };
            if !is_settled {
                self.asks[usize::from(key_node)][Round::Again as usize].push_back(id);
                self.signals.ask[Round::Again as usize].set(key_node, true);
                continue;
            }
            entry.answers.asking.set(key_node, false);
            if entry.answers.answered.len() >= entry.least_need {
                entry.wake();
            }
            // An honest key node is among them, so the block came from a screening that a reorganization overtook.
            if entry.answers.unaware.len() > tolerated {
                entry.answers.forget();
                self.screen_again(id, Phase::Final(block));
            }
        }
    }

    pub(super) fn ask_missing(&mut self, id: RequestId) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.awaited_in().is_some()) else {
            return;
        };
        let answers = &mut entry.answers;
        for key_node in self.key_nodes.without(answers.answered.or(answers.asking).or(answers.unaware)).iter()
        {
            answers.asking.set(key_node, true);
            self.asks[usize::from(key_node)][Round::First as usize].push_back(id);
            self.signals.ask[Round::First as usize].set(key_node, true);
        }
    }

    /// How many key nodes may be bad.
    fn tolerated(&self) -> usize {
        self.key_nodes.len() - self.threshold
    }
}
