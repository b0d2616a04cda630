//! Hands the requests that must go on the ledger to the [`Relayer`](relayer::Relayer), and takes them back.
//!
//! Callers who skip different key nodes have an entry each. Their request is paid for once.

use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::{Block, RequestId};

use super::{Action, Basis, Batch, Entry, Phase, RequestPool, Route, Serial, Way};
use crate::relayer;

impl RequestPool {
    /// What the gateway's account holds, and what a unit of gas costs. Returns whether best effort has run short of
    /// money since the last time.
    pub fn on_funds(&mut self, balance_wei: u128, gas_price_wei: u128) -> bool {
        self.relayer.on_funds(balance_wei, gas_price_wei, self.polled_ms)
    }

    /// A batch's block has been applied, or the batch has failed. Its requests that the block did not allow start
    /// over, since a `Denied` event settles nothing: the grant may have come later in the same block.
    pub fn on_landed(&mut self, batch: Batch, now_ms: u64) {
        self.still_sent(batch).into_iter().for_each(|serial| self.start_over(serial, 0, now_ms));
    }

    pub fn on_not_sent(&mut self, batch: Batch) {
        let problem = Problem::new(ProblemKind::Unavailable, "this gateway cannot write to the ledger");
        self.still_sent(batch).into_iter().for_each(|serial| self.refuse(serial, problem.clone()));
    }

    pub(super) fn relay(&mut self, serial: Serial) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is relayed");
        let (id, is_first_call) =
            (entry.call.way.request_id().expect("it is a request"), entry.call.hedge == 0);
        entry.phase = Phase::Relaying;
        self.expiries[1].insert((entry.expiry().0, serial));
        let is_alone = self.relayed(id).next().is_none();
        self.relayed.insert((id, serial));
        if is_alone {
            self.hand_over(serial);
        } else if is_first_call {
            self.hurry_relaying(id);
        }
    }

    /// A reader has asked this gateway first, so no other may be about to send its request.
    pub(super) fn hurry_relaying(&mut self, id: RequestId) {
        Vec::from_iter(self.relayed(id)).into_iter().for_each(|serial| self.relayer.stop_watching(serial));
    }

    pub(super) fn stop_relaying(&mut self, entry: &Entry, serial: Serial) {
        let id = entry.call.way.request_id().expect("it is a request");
        self.relayed.remove(&(id, serial));
        if self.relayer.phase(serial).is_some() {
            let next = self.relayed(id).next();
            next.into_iter().for_each(|next| self.hand_over(next));
            self.relayer.leave(serial, self.polled_ms);
        }
    }

    /// Moves on the requests that a new block holds, whoever sent them.
    pub(super) fn on_requests(&mut self, block: &Block, now_ms: u64) {
        let held = |id| self.relayed(id).find(|&serial| self.relayer.phase(serial).is_some());
        let included: Vec<_> = block.requests().map(|it| (it.id, held(it.id))).collect();
        self.relayer.on_block(&included);
        for (id, _) in included {
            for serial in Vec::from_iter(self.relayed(id)) {
                self.relayed.remove(&(id, serial));
                let entry = self.entries.get_mut(&serial).expect("a relayed entry is open");
                entry.route = Some(Route { basis: Basis::Ledger(Some(block.number)), ..entry.route() });
                self.expiries[1].remove(&(entry.expiry().0, serial));
                self.review_within(serial, 0, now_ms);
                self.on_allowed(serial, now_ms);
            }
        }
    }

    pub(super) fn poll_relayer(&mut self, now_ms: u64) {
        let (batch, unpaid) = self.relayer.poll(now_ms);
        for serial in unpaid {
            let reason = "this gateway's account holds too little for requests without a quota";
            self.refuse(serial, Problem::new(ProblemKind::Unavailable, reason));
        }
        self.actions.extend(batch.map(Action::Submit));
    }

    fn relayed(&self, id: RequestId) -> impl Iterator<Item = Serial> {
        self.relayed.range((id, 0)..=(id, Serial::MAX)).map(|&(_, serial)| serial)
    }

    fn hand_over(&mut self, serial: Serial) {
        let entry = &self.entries[&serial];
        let (Way::Ledger(id, signed), Route { class, flow, .. }) = (entry.call.way.clone(), entry.route())
        else {
            unreachable!("only a request is relayed")
        };
        let phase = if entry.call.hedge > 0 { relayer::Phase::Watching } else { relayer::Phase::Queued };
        self.relayer.add(serial, relayer::Entry { id, signed, class, flow, phase });
    }

    /// The entries that were waiting for this batch, which has ended.
    fn still_sent(&mut self, batch: Batch) -> Vec<Serial> {
        let ended = self.relayer.on_ended(batch);
        let was_sent =
            |&id: &RequestId| self.relayed(id).any(|it| self.relayer.phase(it) == Some(relayer::Phase::Sent));
        ended.into_iter().filter(was_sent).flat_map(|id| self.relayed(id)).collect()
    }
}
