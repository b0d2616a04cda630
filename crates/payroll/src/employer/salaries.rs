//! Finding the salaries that the network rejected, before they are paid as zero and afterwards.
//!
//! Whoever set a salary may not have stayed to see it rejected, and may have set it between a run's check and its
//! batch. A worker's record names the block that set its salary, and each payment the block that set the one it paid.

use std::collections::{HashMap, hash_map::Entry};

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;
use serde_json::json;
use veilpay_chain::RpcError;

use super::Employer;
use crate::{
    Error, Rejection,
    contract::{
        Payroll::{Hired, Paid, SalaryChanged},
        events,
    },
    rejection::Located,
    sheet::Row,
};

/// Reads each block, and verifies each transaction, only once.
pub(super) struct SalaryCheck<'a> {
    employer: &'a Employer,
    run_ends: Vec<u64>,
    blocks: HashMap<u64, Vec<Located>>,
    transactions: HashMap<B256, Vec<Rejection>>,
}

impl<'a> SalaryCheck<'a> {
    pub(super) async fn new(employer: &'a Employer) -> Result<Self, Error> {
        let run_ends = employer.history().await?.iter().map(|(_, run)| run.paidAt.into()).collect();
        Ok(Self { employer, run_ends, blocks: HashMap::new(), transactions: HashMap::new() })
    }

    /// Those that these workers have now. A pay of $0 would use up the worker's place in a run.
    pub(super) async fn rejected<T>(&mut self, due: &[Row<T>]) -> Result<Vec<Rejection>, Error> {
        let mut found = Vec::new();
        for (&Row { worker, .. }, record) in due.iter().zip(self.employer.all_records(due).await?) {
            let (set_at, paid_at) = (record.salarySetAt, record.paidAt);
            if !self.was_checked(set_at, paid_at) && self.is_rejected(worker, set_at, usize::MAX).await? {
                found.push(Rejection::Salary(worker));
                if paid_at >= set_at {
                    found.extend(self.paid_as_zero_in(paid_at, |paid| paid.worker == worker).await?);
                }
            }
        }
        Ok(found)
    }

    /// Those that the final batches of these runs paid, whatever the salaries are by now.
    pub(super) async fn paid_as_zero(&mut self, runs: &[u32]) -> Result<Vec<Rejection>, Error> {
        let mut found = Vec::new();
        for &run in runs {
            for (block, _) in self.employer.batches_of_run(run).await? {
                found.extend(self.paid_as_zero_in(block, |paid| paid.run == run).await?);
            }
        }
        Ok(found)
    }

    async fn paid_as_zero_in(
        &mut self,
        block: u64,
        is_wanted: impl Fn(&Paid) -> bool,
    ) -> Result<Vec<Rejection>, Error> {
        let firm = self.employer.firm.address();
        let logs = self.logs_in(block).await?.iter().enumerate();
        let payments =
            logs.flat_map(|(index, it)| events::<Paid>(firm, [&it.log]).map(move |paid| (index, paid)));
        let payments: Vec<_> = payments.filter(|(_, paid)| is_wanted(paid)).collect();
        let mut found = Vec::new();
        for (index, Paid { run, worker, previousPaidAt: paid_at, salarySetAt: set_at, .. }) in payments {
            let before = if set_at == block { index } else { usize::MAX };
            if !self.was_checked(set_at, paid_at) && self.is_rejected(worker, set_at, before).await? {
                found.push(Rejection::PaidSalary { worker, run });
            }
        }
        Ok(found)
    }

    /// A run is checked once the one before it has ended. So the check for this pay has seen this salary.
    fn was_checked(&self, set_at: u64, paid_at: u64) -> bool {
        self.run_ends.iter().any(|end| (set_at..paid_at).contains(end))
    }

    /// Of a worker's last salary in a block, among the logs that come `before` an index.
    async fn is_rejected(&mut self, worker: Address, block: u64, before: usize) -> Result<bool, Error> {
        let sets_it = |it: &&Located| {
            it.log.topics()[0] != Paid::SIGNATURE_HASH && it.log.topics()[1] == worker.into_word()
        };
        let logs = self.logs_in(block).await?.iter().take(before);
        let set = logs.rev().find(sets_it).ok_or(RpcError::Missing)?.clone();
        let rejections = match self.transactions.entry(set.transaction_hash) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(self.employer.firm.rejections_of(&set).await?),
        };
        Ok(rejections.contains(&Rejection::Salary(worker)))
    }

    async fn logs_in(&mut self, block: u64) -> Result<&[Located], Error> {
        let kinds = [Hired::SIGNATURE_HASH, SalaryChanged::SIGNATURE_HASH, Paid::SIGNATURE_HASH];
        Ok(match self.blocks.entry(block) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(self.employer.firm.locate_in(block, json!([kinds])).await?),
        })
    }
}
