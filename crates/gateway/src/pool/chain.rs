//! From the block that a request needs, its own or its grant's, until that block is final.

use veilpay_protocol::ChainUpdate;
use veilpay_protocol::gateway::STANDBY_STEP_MS;

use super::admission::Class;
use super::{EntryId, Phase, RequestPool, Timer, Way};

impl RequestPool {
    pub fn on_chain(&mut self, update: &ChainUpdate, now_ms: u64) {
        self.stats.on_chain(update);
        match update {
            ChainUpdate::Commit(block) => {
                self.head_timestamp = block.timestamp;
                self.recent.commit(block);
                for request in block.requests() {
                    if let Some(&id) = self.by_request.get(&(request.id, Way::Ledger)) {
                        self.include(id, block.number, now_ms);
                    }
                }
                self.apply_verdicts(now_ms);
            }
            ChainUpdate::Revert(block) => {
                self.recent.revert(block.number);
                for id in self.by_block.remove(&block.number).unwrap_or_default() {
                    if self.entries.get(&id).is_some_and(|entry| entry.block == Some(block.number)) {
                        self.start_over(id, now_ms);
                    }
                }
            }
            ChainUpdate::Finalize(finalized) => {
                self.recent.finalize(finalized.number);
                let later = self.by_block.split_off(&(finalized.number + 1));
                for (block, ids) in std::mem::replace(&mut self.by_block, later) {
                    ids.into_iter().for_each(|id| self.on_final(id, block, now_ms));
                }
            }
        }
    }

    pub(super) fn await_finality(&mut self, id: EntryId, now_ms: u64) {
        let entry = self.entries.get_mut(&id).expect("only an open entry is admitted");
        match entry.block.filter(|&block| block > self.stats.finalized) {
            Some(block) => {
                entry.phase = Phase::NotFinal;
                self.by_block.entry(block).or_default().push(id);
            }
            // A caller that comes after finality has itself given the other gateways their usual time.
            None => {
                let may_wait = entry.standby > 0 && entry.charge.class == Class::Covered;
                let delay_ms = if may_wait { self.congestion.standby_delay_ms(now_ms) } else { 0 };
                return self.stand_by(id, delay_ms, now_ms);
            }
        }
        self.ask_missing(id);
        self.review(id, now_ms);
    }

    pub(super) fn end_standby(&mut self, id: EntryId, now_ms: u64) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.phase == Phase::StandingBy) {
            (entry.phase, entry.asked_ms) = (Phase::Serving, now_ms);
            self.ask_missing(id);
            self.review(id, now_ms);
        }
    }

    fn include(&mut self, id: EntryId, block: u64, now_ms: u64) {
        let entry = self.entries.get_mut(&id).expect("an entry is indexed while it is open");
        entry.block = Some(block);
        match entry.phase {
            Phase::Deferred => self.by_block.entry(block).or_default().push(id),
            _ => self.await_finality(id, now_ms),
        }
    }

    fn on_final(&mut self, id: EntryId, block: u64, now_ms: u64) {
        let Some(entry) = self.entries.get(&id) else { return };
        if entry.phase == Phase::NotFinal && entry.block == Some(block) {
            self.stand_by(id, u64::from(entry.standby) * STANDBY_STEP_MS, now_ms);
        }
    }

    fn stand_by(&mut self, id: EntryId, delay_ms: u64, now_ms: u64) {
        self.entries.get_mut(&id).expect("only an open entry becomes final").phase = Phase::StandingBy;
        match delay_ms {
            0 => self.end_standby(id, now_ms),
            _ => self.timers.entry(now_ms + delay_ms).or_default().push(Timer::StandbyEnds(id)),
        }
    }
}
