//! Hands the requests that must go on the ledger to the [`Relayer`](relayer::Relayer), and takes them back.

use veilpay_protocol::Block;
use veilpay_protocol::gateway::{Problem, ProblemKind};

use super::{Action, Basis, Batch, Phase, RequestPool, Route, Serial};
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

    pub(super) fn relay(&mut self, serial: Serial, Route { class, flow, .. }: Route) {
        let entry = self.entries.get_mut(&serial).expect("only an open entry is relayed");
        entry.phase = Phase::Relaying;
        let phase = if entry.hedge > 0 { relayer::Phase::Watching } else { relayer::Phase::Queued };
        self.relayer
            .add(serial, relayer::Entry { id: entry.id, signed: entry.signed.clone(), class, flow, phase });
    }

    /// Moves on the requests that a new block holds, whoever sent them.
    pub(super) fn on_requests(&mut self, block: &Block, now_ms: u64) {
        let included: Vec<_> =
            block.requests().map(|it| (it.id, self.serials.get(&it.id).copied())).collect();
        self.relayer.on_block(&included);
        for serial in included.into_iter().filter_map(|(_, serial)| serial) {
            let entry = self.entries.get_mut(&serial).expect("a serial names an entry");
            if let Some(route) = entry.route.as_mut().filter(|route| route.basis == Basis::Ledger(None)) {
                route.basis = Basis::Ledger(Some(block.number));
                self.expiries.remove(&(entry.signed.request.expiry, serial));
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

    /// The entries that were waiting for this batch, which has ended.
    fn still_sent(&mut self, batch: Batch) -> Vec<Serial> {
        let open = self.relayer.on_ended(batch).into_iter().filter_map(|id| self.serials.get(&id).copied());
        open.filter(|&serial| self.relayer.phase(serial) == Some(relayer::Phase::Sent)).collect()
    }
}
