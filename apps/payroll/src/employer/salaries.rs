//! Finding the salaries that the network rejected, before they are paid as zero and afterwards.
//!
//! Whoever set a salary may not have stayed to see it rejected, and whoever paid it may not have looked. So every
//! salary is verified for every run. A worker's record names the block that set its salary, and each payment the
//! block that set the one it paid.

use std::collections::{BTreeMap, HashMap, hash_map::Entry};

use alloy_primitives::{Address, B256, Log};
use alloy_sol_types::SolEvent;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use veilpay_chain::{RpcError, Tag, until_found};
use veilpay_protocol::MAX_REQUEST_HANDLES;

use super::{
    Employer,
    terms::{RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT},
};
use crate::{
    Cents, Error, Firm, Rejection,
    contract::{
        Payroll::{self, Hired, Paid, SalaryChanged},
        events,
    },
    error::is_lost,
    rejection::Located,
    sheet::Row,
};

#[derive(Clone, Copy)]
struct Salary {
    handle: B256,
    set_at: u64,
    was_paid: bool,
}

#[derive(Deserialize)]
struct Receipt {
    logs: Vec<Log>,
}

/// Verifies each salary only once.
pub(super) struct SalaryCheck<'a> {
    employer: &'a Employer,
    blocks: HashMap<u64, Vec<Located>>,
    is_rejected: HashMap<B256, bool>,
}

impl<'a> SalaryCheck<'a> {
    pub(super) fn new(employer: &'a Employer) -> Self {
        Self { employer, blocks: HashMap::new(), is_rejected: HashMap::new() }
    }

    /// Those that these workers have now. A pay of $0 would use up the worker's place in a run.
    pub(super) async fn rejected<T>(&mut self, due: &[Row<T>]) -> Result<Vec<Rejection>, Error> {
        let records = self.employer.all_records(due).await?;
        let salaries = records.iter().zip(due).map(|(it, row)| {
            let (set_at, paid_at) = (it.salarySetAt, it.paidAt);
            ((row.worker, set_at, paid_at), Salary { handle: it.salary, set_at, was_paid: paid_at > set_at })
        });
        let mut found = Vec::new();
        for (worker, set_at, mut paid_at) in self.those_rejected(salaries.collect()).await? {
            found.push(Rejection::Salary(worker));
            // The salary must be named even if the runs that paid it cannot be.
            while paid_at >= set_at {
                let zeros = self.paid_as_zero_in(paid_at, |paid| paid.worker == worker).await;
                let zeros = zeros.unwrap_or_default();
                found.extend(zeros.iter().map(|&(_, rejection)| rejection));
                paid_at = zeros.iter().map(|(it, _)| it.previousPaidAt).find(|&at| at < paid_at).unwrap_or(0);
            }
        }
        Ok(found)
    }

    /// Those that the final batches of these runs paid, whatever the salaries are by now, and those that
    /// can no longer be checked.
    pub(super) async fn paid_as_zero(&mut self, runs: &[u32]) -> Result<Vec<Rejection>, Error> {
        let mut found = Vec::new();
        for &run in runs {
            for (block, _) in self.employer.batches_of_run(run).await? {
                let zeros = self.paid_as_zero_in(block, |paid| paid.run == run).await?;
                found.extend(zeros.into_iter().map(|(_, rejection)| rejection));
            }
        }
        Ok(found)
    }

    async fn paid_as_zero_in(
        &mut self,
        block: u64,
        is_wanted: impl Fn(&Paid) -> bool,
    ) -> Result<Vec<(Paid, Rejection)>, Error> {
        let firm = &self.employer.firm;
        let logs = self.logs_in(block).await?.iter().enumerate();
        let payments = logs
            .flat_map(|(index, it)| events::<Paid>(firm.address(), [&it.log]).map(move |paid| (index, paid)));
        let payments: Vec<_> = payments.filter(|(_, paid)| is_wanted(paid)).collect();
        let calls: Vec<_> =
            payments.iter().map(|(_, it)| Payroll::workerOfCall { account: it.worker }).collect();
        let mut records = Vec::new();
        for calls in calls.chunks(RECORDS_PER_QUERY) {
            records.extend(firm.rpc().call_each(firm.address(), calls, Tag::Finalized).await?);
        }

        let (mut salaries, mut found) = (Vec::new(), Vec::new());
        for ((index, paid), record) in payments.into_iter().zip(records) {
            let (set_at, was_paid) = (paid.salarySetAt, paid.previousPaidAt > paid.salarySetAt);
            let handle = if set_at == block {
                self.last_salary(paid.worker, set_at, index).await
            } else if set_at == record.salarySetAt {
                Ok(record.salary)
            } else {
                self.last_salary(paid.worker, set_at, usize::MAX).await
            };
            match handle {
                Err(Error::Ledger(error)) if is_lost(&error) => {
                    let Paid { worker, run, .. } = paid;
                    found.push((paid, Rejection::UncheckedSalary { worker, run }));
                }
                handle => salaries.push((paid, Salary { handle: handle?, set_at, was_paid })),
            }
        }
        for paid in self.those_rejected(salaries).await? {
            let Paid { worker, run, .. } = paid;
            found.push((paid, Rejection::PaidSalary { worker, run }));
        }
        Ok(found)
    }

    /// A ledger may have lost an old block, and that must not stop every payday from then on. So a salary that was
    /// paid before is opened if its input cannot be read, and counts as rejected if it is zero.
    async fn those_rejected<T>(&mut self, salaries: Vec<(T, Salary)>) -> Result<Vec<T>, Error> {
        let mut blocks = BTreeMap::<u64, Vec<Salary>>::new();
        for (_, salary) in salaries.iter().filter(|(_, it)| !self.is_rejected.contains_key(&it.handle)) {
            blocks.entry(salary.set_at).or_default().push(*salary);
        }
        let firm = &self.employer.firm;
        let verdicts =
            stream::iter(blocks).map(|(block, salaries)| async move { judge(firm, block, &salaries).await });
        let verdicts: HashMap<_, _> = verdicts.buffer_unordered(REQUESTS_IN_FLIGHT).try_concat().await?;
        self.is_rejected.extend(verdicts);
        let handles = salaries.iter().map(|(_, it)| it.handle);
        let unread: Vec<_> = handles.filter(|it| !self.is_rejected.contains_key(it)).collect();
        for handles in unread.chunks(MAX_REQUEST_HANDLES) {
            let cents_of = self.employer.open_each(handles.to_vec()).await?;
            self.is_rejected.extend(handles.iter().map(|&it| (it, cents_of(it) == Cents(0))));
        }
        let rejected = salaries.into_iter().filter(|(_, it)| self.is_rejected.get(&it.handle) == Some(&true));
        Ok(rejected.map(|(whose, _)| whose).collect())
    }

    /// A worker's last salary in a block, among the logs that come `before` an index.
    async fn last_salary(&mut self, worker: Address, block: u64, before: usize) -> Result<B256, Error> {
        let logs = self.logs_in(block).await?.iter().take(before).rev();
        let mut sets = logs.filter_map(|it| salary_set(&it.log));
        Ok(sets.find(|&(whose, _)| whose == worker).ok_or(RpcError::Missing)?.1)
    }

    async fn logs_in(&mut self, block: u64) -> Result<&[Located], Error> {
        let kinds = [Hired::SIGNATURE_HASH, SalaryChanged::SIGNATURE_HASH, Paid::SIGNATURE_HASH];
        Ok(match self.blocks.entry(block) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(self.employer.firm.locate_in(block, json!([kinds])).await?),
        })
    }
}

/// Whether each of these salaries is rejected. A handle stands for its input, so whatever names it is right on any
/// fork, and the block's hash is not needed. On other chains, finding that takes hundreds of headers.
async fn judge(firm: &Firm, block: u64, salaries: &[Salary]) -> Result<HashMap<B256, bool>, RpcError> {
    let (height, kinds) = (format!("{block:#x}"), [Hired::SIGNATURE_HASH, SalaryChanged::SIGNATURE_HASH]);
    let filter =
        json!({ "address": firm.address(), "fromBlock": height, "toBlock": height, "topics": [kinds] });
    let read_sets = || async {
        let sets: Vec<Located> = firm.rpc().request("eth_getLogs", json!([filter])).await?;
        let named: Vec<_> = sets.iter().filter_map(|it| Some(salary_set(&it.log)?.1)).collect();
        salaries.iter().all(|it| named.contains(&it.handle)).then_some(sets).ok_or(RpcError::Missing)
    };
    let sets = unless_lost(until_found(read_sets).await)?;
    let is_wanted = |word: &[u8]| salaries.iter().any(|it| it.handle == *word);
    let sets = sets.iter().filter(|it| salary_set(&it.log).is_some_and(|(_, handle)| is_wanted(&handle.0)));
    let mut transactions: Vec<_> = sets.map(|it| it.transaction_hash).collect();
    transactions.dedup();

    let mut verdicts = HashMap::new();
    for hash in transactions {
        let read_inputs = || async {
            let Receipt { mut logs } = firm.rpc().request("eth_getTransactionReceipt", json!([hash])).await?;
            // Each input has a log of its own, so this leaves out the limits and the other workers' salaries.
            logs.retain(|log| log.data.data.chunks(32).any(is_wanted));
            if logs.is_empty() { Err(RpcError::Missing) } else { Ok(logs) }
        };
        let logs = unless_lost(until_found(read_inputs).await)?;
        verdicts.extend(firm.client.judge_inputs(&logs).await.iter().map(|it| (it.handle.0, it.is_rejected)));
    }
    if salaries.iter().all(|it| it.was_paid || verdicts.contains_key(&it.handle)) {
        Ok(verdicts)
    } else {
        Err(RpcError::Missing)
    }
}

fn unless_lost<T>(read: Result<Vec<T>, RpcError>) -> Result<Vec<T>, RpcError> {
    read.or_else(|error| if is_lost(&error) { Ok(Vec::new()) } else { Err(error) })
}

fn salary_set(log: &Log) -> Option<(Address, B256)> {
    let hired = Hired::decode_log_data(log).map(|it| (it.worker, it.salary));
    hired.or_else(|_| SalaryChanged::decode_log_data(log).map(|it| (it.worker, it.salary))).ok()
}
