//! Payslips from before the gateway's start.

use veilpay_protocol::{Block, Class};

use super::{Basis, RequestPool};

impl RequestPool {
    /// Takes final blocks from before the start, the newest first. Returns whether it has room for older ones.
    pub fn recall(&mut self, block: &Block) -> bool {
        self.fetcher.roots.learn(block);
        self.index.recall_payslips(block)
    }

    /// Gives their class to the payslips that were admitted before their blocks were recalled. It looks at every request.
    pub fn reclass_recalled(&mut self, now_ms: u64) {
        let marks = self.index.marks();
        let mistaken = self.entries.iter().filter(|(_, entry)| {
            entry.route.is_some_and(|it| it.class == Class::Covered && matches!(it.basis, Basis::OldGrant(_)))
                && entry.answers.len() < self.threshold
                && marks.await_reads_of(&entry.signed.request.handles)
        });
        let mut mistaken: Vec<_> = mistaken.map(|(&serial, _)| serial).collect();
        mistaken.sort_unstable();
        mistaken.into_iter().for_each(|serial| self.start_over(serial, 0, now_ms));
    }
}
