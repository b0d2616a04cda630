//! Holding a pay file against the runs that the ledger already has.

use std::collections::HashSet;

use alloy_primitives::{B256, U256};
use alloy_sol_types::{SolError, SolEvent};
use serde_json::json;
use veilpay_chain::{Revert, RpcError};
use veilpay_payroll_rules::{ChosenPeriod, EarlierPeriod, choose_period};

use super::{Employer, salaries::SalaryCheck};
use crate::{
    Cents, Error, FingerprintKey, Firm, Rejection,
    contract::{self, PayFile, Payroll, Run, Start},
    rejection::{Located, refuse_any},
    sheet::{Problem, Row, SheetError},
};

const RUNS_PER_QUERY: usize = 100;

// Each option is off by default, and no gain of theirs was measured. They are the flags of `veilpay payroll
// pay`: apps/cli/src/payroll/command.rs says for each what it gains, why it is off, when to turn it on, and
// which journal entry has it. Start with journal/bugs/paid-twice.md.
/// What the clerk has said of a new run. Each field answers one doubt, and leaves the others in force.
#[derive(Clone, Debug, Default)]
pub struct PayOptions {
    /// What the run pays for, as the clerk typed it. A run that goes on with a period needs none.
    pub period: Option<String>,
    /// Leaves out whoever was paid for the period, which is that of an abandoned run unless it is named.
    pub rest: bool,
    /// With `rest` and no `period`: the abandoned run whose period is meant.
    pub rest_of: Option<u32>,
    /// The file may have been paid before, for another period.
    pub again: bool,
    /// This is new pay for those whom these abandoned runs paid, and what others were paid since was not their rest.
    pub despite_runs: Vec<u32>,
    /// The period may have begun in another tax year or under other rates. The present ones apply.
    pub despite_change: bool,
}

/// A run that has passed the checks. The contract refuses to begin it once another has begun since.
#[derive(Clone, Debug)]
pub struct PayPlan {
    pub(super) run: u32,
    pub(super) file: PayFile,
    pub(super) start: Start,
    /// The rows that the run has yet to pay.
    pub(super) due: Vec<Row<Cents>>,
    /// How many rows another run of the period has paid.
    pub(super) left_out: usize,
    /// The runs that paid those, and the period's abandoned runs, whose bonuses nobody may have checked.
    pub(super) other_runs: Vec<u32>,
    pub(super) period: Option<ChosenPeriod>,
    pub(super) year: u16,
    pub(super) earlier: Vec<EarlierPeriod>,
    /// Each run that has begun, with its period.
    runs: Vec<(u32, u32)>,
}

impl PayPlan {
    /// Whether everyone in the file is paid, so that paying only confirms the run.
    pub fn is_done(&self) -> bool {
        self.due.is_empty()
    }

    pub(super) fn runs_of(&self, period: u32) -> impl Iterator<Item = u32> {
        self.runs.iter().filter(move |it| it.1 == period).map(|it| it.0)
    }
}

/// Every run with its number, from the one that began last.
type History = [(u32, Run)];

impl Firm {
    pub(super) async fn history(&self) -> Result<Vec<(u32, Run)>, Error> {
        let count = U256::from(RUNS_PER_QUERY);
        let recent = self.view_final(Payroll::recentRunsCall { count }).await?;
        let mut runs: Vec<(u32, Run)> = recent.numbers.into_iter().zip(recent.records).collect();
        let mut seen: HashSet<u32> = runs.iter().map(|(run, _)| *run).collect();
        for pages in 1.. {
            let Some((_, oldest)) = runs.get(pages * RUNS_PER_QUERY - 1) else { break };
            let page = self.view_final(Payroll::runsFromCall { run: oldest.previous, count }).await?;
            let page = page.numbers.into_iter().zip(page.records);
            runs.extend(page.take_while(|(run, record)| record.workersPaid != 0 && seen.insert(*run)));
        }
        Ok(runs)
    }
}

impl Employer {
    /// Fails if `run` cannot pay this file, or would pay what an earlier run has paid, or may have.
    pub async fn plan_pay(
        &self,
        run: u32,
        rows: &[Row<Cents>],
        options: &PayOptions,
    ) -> Result<PayPlan, Error> {
        self.wait_for_earlier_transactions().await?;
        let (runs, mut file) = (self.firm.history().await?, self.fingerprint_key().pay_file(run, rows));
        let latest = runs.iter().map(|(number, _)| *number).max().unwrap_or(0);
        let typed = options.period.as_deref();
        let (year, earlier) = tokio::try_join!(
            self.firm.view_final(Payroll::yearCall {}),
            self.firm.earlier_periods(&runs, typed)
        )?;
        let chosen = typed.map(|typed| choose_period(typed, year, &earlier)).transpose()?;
        let name = chosen.map_or(B256::ZERO, |period| period.name.0);
        let named = self.period_named(name, options).await?;

        let record = runs.iter().find(|(number, _)| *number == run).map(|(_, record)| record);
        let period = match record {
            Some(record) if record.fingerprint != file.fingerprint => {
                return Err(Error::RunOfAnotherFile(run));
            }
            Some(record) if record.isAbandoned => return Err(Error::RunAbandoned(run)),
            Some(record)
                if (options.period.is_some() || named.is_some()) && named != Some(record.period(run)) =>
            {
                return Err(Error::RunOfAnotherPeriod(run));
            }
            Some(record) if options.rest && record.period(run) == run => {
                return Err(Error::RunOfAnotherPeriod(run));
            }
            Some(record) if is_unasked_rest(&runs, run, record, options) => {
                return Err(Error::RunOfRest(run));
            }
            Some(record) => record.period(run),
            None if run <= latest => return Err(Error::RunSuperseded { run, latest }),
            None if run - latest > contract::MAX_RUN_STEP => {
                return Err(Error::RunTooFarAhead { run, latest });
            }
            None => {
                runs.iter().try_for_each(|(run, record)| refuse_unfinished(*run, record))?;
                named.map_or_else(|| period_to_pay(&runs, run, options), Ok)?
            }
        };
        // `--rest` is doubted first, since the refusals below would speak of a period that may not be meant.
        let refuse_guess = || if named.is_none() { refuse_either_rest(&runs, run, period) } else { Ok(()) };
        if options.rest {
            refuse_guess()?;
        }

        let (mut own, mut paid_for_period, mut other_runs) = (rows.to_vec(), Vec::new(), Vec::new());
        for &(other, ref record) in
            runs.iter().filter(|(other, it)| *other != run && it.period(*other) == period)
        {
            let (paid, others) =
                self.partition(&own, |workers| Payroll::arePaidCall { run: other, workers }).await?;
            paid_for_period.extend(paid.iter().map(|row| paid_in(other, record, row)));
            other_runs.extend((record.isAbandoned || !paid.is_empty()).then_some(other));
            own = others;
        }
        let left_out = paid_for_period.len();
        if record.is_none() {
            self.refuse_paid_file(rows, &runs, period, options).await?;
            if own.is_empty() || !options.rest {
                refuse(paid_for_period, |lines| {
                    let abandoned = abandoned_in(&runs, period).map(|(run, _)| *run);
                    Error::PaidForPeriod { lines, abandoned: abandoned.filter(|_| named.is_none()).collect() }
                })?;
            }
            self.refuse_doubtful_pay(&own, &runs, options).await?;
            let abandoned = abandoned_in(&runs, period);
            for (run, record) in abandoned.filter(|(run, _)| !options.despite_runs.contains(run)) {
                self.refuse_doubtful_rest(&own, *run, record).await?;
            }
            self.refuse_period(run, period, options).await?;
        } else if left_out != 0 && !options.rest {
            return Err(Error::RunOfRest(run));
        }
        refuse_guess()?;

        file.size = own.len() as u32;
        let (_, due) = self.partition(&own, |workers| Payroll::arePaidCall { run, workers }).await?;
        // Another process may be paying this run too, so its record is read after its workers.
        let now = self.firm.view_final(Payroll::runOfCall { run }).await?;
        if now.workersPaid != 0 && now.fingerprint != file.fingerprint {
            return Err(Error::RunOfAnotherFile(run));
        }
        if now.workersPaid != 0 {
            let is_misnamed =
                options.period.is_some() && self.period_named(name, options).await? != Some(period);
            if is_misnamed || now.period(run) != period {
                return Err(Error::RunOfAnotherPeriod(run));
            }
        }
        let start =
            Start { checkedRun: latest, period, periodName: name, despiteChange: options.despite_change };
        let period = chosen.or_else(|| earlier.iter().find(|it| it.run == period)?.chosen(year));
        let runs = runs.iter().map(|(run, record)| (*run, record.period(*run))).collect();
        Ok(PayPlan { run, file, start, due, left_out, other_runs, period, year, earlier, runs })
    }

    async fn period_named(&self, name: B256, options: &PayOptions) -> Result<Option<u32>, Error> {
        if let Some(run) = options.rest_of {
            let record = self.firm.view_final(Payroll::runOfCall { run }).await?;
            return if record.isAbandoned { Ok(Some(record.period(run))) } else { Err(Error::NoRest) };
        }
        if name.is_zero() {
            return Ok(None);
        }
        Ok(Some(self.firm.view_final(Payroll::periodNamedCall { name }).await?).filter(|&run| run != 0))
    }

    /// The contract checks the same when the run begins, but cannot tell a forgotten name from a rest.
    async fn refuse_period(&self, run: u32, period: u32, options: &PayOptions) -> Result<(), Error> {
        let is_said = options.period.is_some() || options.rest;
        if !is_said && self.firm.view_final(Payroll::namesPeriodsCall {}).await? {
            return Err(Error::PeriodUnnamed);
        }
        if period != run && !options.despite_change {
            if period <= self.firm.view_final(Payroll::lastRunOfOldYearCall {}).await? {
                return Err(Error::PeriodBeforeChange { period, change: "a new tax year was started" });
            }
            if period <= self.firm.view_final(Payroll::lastRunAtOldRatesCall {}).await? {
                return Err(Error::PeriodBeforeChange { period, change: "the rates were set anew" });
            }
        }
        Ok(())
    }

    /// A year cannot be taken back, and what its abandoned runs left unpaid could then never be booked in it.
    ///
    /// Gives the latest run that was checked, so that the contract can refuse if another has begun since.
    pub(super) async fn refuse_unpaid_rests(&self, despite_runs: &[u32]) -> Result<u32, Error> {
        let runs = self.firm.history().await?;
        let old = self.firm.view_final(Payroll::lastRunOfOldYearCall {}).await?;
        let abandoned = runs.iter().filter(|(run, it)| it.isAbandoned && *run > old);
        for &(run, ref record) in abandoned.filter(|(run, _)| !despite_runs.contains(run)) {
            let unpaid = still_unpaid(&runs, run, record);
            if unpaid != 0 {
                return Err(Error::RestUnpaid { run, unpaid });
            }
            // The count may be made up by others, and anyone who was ever hired may have been in the file.
            let members = self.firm.members().await?.into_iter();
            let mut left: Vec<_> = members.map(|it| Row { line: 0, worker: it.account, value: () }).collect();
            for &(other, _) in runs.iter().filter(|(other, it)| it.period(*other) == record.period(run)) {
                (_, left) =
                    self.partition(&left, |workers| Payroll::arePaidCall { run: other, workers }).await?;
            }
            if let Some(&Row { worker, .. }) = left.first() {
                return Err(Error::RestInDoubt { run, count: left.len(), worker });
            }
        }
        match runs.iter().max_by_key(|(run, _)| *run) {
            // The contract refuses this too, but not if the run is abandoned in the meantime.
            Some(&(run, ref record)) if record.is_unfinished() => {
                Err(Error::Refused(Revert { data: Payroll::RunUnfinished { run }.abi_encode().into() }))
            }
            latest => Ok(latest.map_or(0, |(run, _)| *run)),
        }
    }

    /// A firm without bonuses has the same file every month, so whether that is meant is for a person to say.
    async fn refuse_paid_file(
        &self,
        rows: &[Row<Cents>],
        runs: &History,
        period: u32,
        options: &PayOptions,
    ) -> Result<(), Error> {
        let key = self.fingerprint_key();
        let is_of_file = |(run, it): &(u32, Run)| it.fingerprint == key.pay_file(*run, rows).fingerprint;
        // Within one period the contract lets no file pay anybody twice.
        if options.again || runs.iter().any(|it| it.1.period(it.0) == period && is_of_file(it)) {
            return Ok(());
        }
        if let Some((run, record)) = runs.iter().find(|run| is_of_file(run)) {
            return Err(Error::FileOfRun { run: *run, paid: record.workersPaid, size: record.size });
        }
        // Another key's fingerprint says nothing, so any run of just these workers may have had this file.
        for &(run, ref record) in runs.iter().filter(|(run, it)| it.period(*run) != period) {
            let is_latest = run == runs[0].0;
            if key.made(run, record.fingerprint) || !(is_latest || record.size as usize == rows.len()) {
                continue;
            }
            let (paid, _) = self.partition(rows, |workers| Payroll::arePaidCall { run, workers }).await?;
            if is_latest || paid.len() == record.workersPaid as usize {
                refuse(paid.iter().map(|row| paid_in(run, record, row)).collect(), Error::UnknownFile)?;
            }
        }
        Ok(())
    }

    /// Whoever was last paid by an abandoned run may be in this file only because its rest was meant.
    async fn refuse_doubtful_pay(
        &self,
        rows: &[Row<Cents>],
        runs: &History,
        options: &PayOptions,
    ) -> Result<(), Error> {
        let abandoned: Vec<_> =
            runs.iter().filter(|(run, it)| it.isAbandoned && !options.despite_runs.contains(run)).collect();
        if abandoned.is_empty() {
            return Ok(());
        }
        let records = self.all_records(rows).await?;
        let (mut problems, mut doubted) = (Vec::new(), Vec::new());
        for &(run, ref record) in abandoned {
            let not_since =
                rows.iter().zip(&records).filter(|(_, worker)| worker.paidAt <= record.paidAt.into());
            let not_since: Vec<_> = not_since.map(|(row, _)| row.clone()).collect();
            let (paid, _) =
                self.partition(&not_since, |workers| Payroll::arePaidCall { run, workers }).await?;
            doubted.extend(paid.first().map(|_| run));
            problems.extend(paid.iter().map(|row| paid_in(run, record, row)));
        }
        refuse(problems, |lines| Error::PaidInAbandonedRun { lines, abandoned: doubted })
    }

    /// Whoever an abandoned run left unpaid may since have been paid that very money, under another period's name.
    async fn refuse_doubtful_rest(&self, rows: &[Row<Cents>], run: u32, record: &Run) -> Result<(), Error> {
        let records = self.all_records(rows).await?;
        let since = rows.iter().zip(records).filter(|(_, worker)| worker.paidAt > record.paidAt.into());
        let since: Vec<_> = since.map(|(row, _)| row.clone()).collect();
        SheetError::of_all(&since, |row| {
            format!("{} was paid after run {run}, for another period", row.worker)
        })
        .map_err(|lines| Error::PaidSince { lines, run })
    }

    /// Ends an unfinished run for good, so that another can begin. Gives the run as it was left.
    ///
    /// Fails with the amounts that the network rejected in it, if any, although the run is then abandoned.
    pub async fn abandon(&self, run: u32) -> Result<Run, Error> {
        let record = || self.firm.view_final(Payroll::runOfCall { run });
        let is_done = || async { Ok(record().await?.isAbandoned) };
        self.transact_unless(is_done, Payroll::abandonRunCall { run }).await?;
        let rejections = async {
            let salaries = SalaryCheck::new(self).paid_as_zero(&[run]).await?;
            Ok([self.rejections_of_run(run).await?, salaries].concat())
        };
        refuse_any(rejections.await.map_err(Error::after_change)?)?;
        record().await.map_err(Error::after_change)
    }

    /// The bonuses that were rejected in the final batches of a run.
    pub(super) async fn rejections_of_run(&self, run: u32) -> Result<Vec<Rejection>, Error> {
        let mut found = Vec::new();
        for (_, batches) in self.batches_of_run(run).await? {
            for batch in &batches {
                found.extend(self.firm.rejections_of(batch).await?);
            }
        }
        Ok(found)
    }

    /// The final batches of a run, block by block. Each names the block of the one before, so that nothing is
    /// searched, which a stranger's logs could make too dear.
    pub(super) async fn batches_of_run(&self, run: u32) -> Result<Vec<(u64, Vec<Located>)>, Error> {
        let topics = json!([Payroll::BatchPaid::SIGNATURE_HASH, B256::from(U256::from(run))]);
        let mut block = self.firm.view_final(Payroll::runOfCall { run }).await?.paidAt;
        let mut found = Vec::new();
        while block != 0 {
            let batches = self.firm.locate_in(block.into(), topics.clone()).await?;
            let events =
                contract::events::<Payroll::BatchPaid>(self.firm.address(), batches.iter().map(|it| &it.log));
            let earlier = events.map(|batch| batch.previousPaidAt).find(|&earlier| earlier < block);
            found.push((block.into(), batches));
            block = earlier.ok_or(RpcError::Missing)?;
        }
        Ok(found)
    }

    pub(super) async fn refuse_unfinished_run(&self) -> Result<(), Error> {
        let run = self.firm.view_final(Payroll::latestRunCall {}).await?;
        refuse_unfinished(run, &self.firm.view_final(Payroll::runOfCall { run }).await?)
    }

    /// The runs that were paid from a file with just these workers and bonuses.
    pub async fn runs_of_file(&self, rows: &[Row<Cents>]) -> Result<Vec<u32>, Error> {
        let (key, runs) = (self.fingerprint_key(), self.firm.history().await?);
        Ok(runs
            .iter()
            .filter(|(run, it)| key.pay_file(*run, rows).fingerprint == it.fingerprint)
            .map(|it| it.0)
            .collect())
    }

    fn fingerprint_key(&self) -> FingerprintKey {
        FingerprintKey::new(&self.identity, self.firm.client.network().chain_id, self.firm.address())
    }
}

fn abandoned_in(runs: &History, period: u32) -> impl Iterator<Item = &(u32, Run)> {
    runs.iter().filter(move |(run, it)| it.isAbandoned && it.period(*run) == period)
}

/// How many of those whom an abandoned run left unpaid are not made up for by the later runs of its period.
fn still_unpaid(runs: &History, run: u32, record: &Run) -> u32 {
    let rests = runs.iter().filter(|(other, it)| *other > run && it.period(*other) == record.period(run));
    record.unpaid().saturating_sub(rests.map(|(_, it)| it.workersPaid).sum())
}

/// The period of a new run that names none that exists.
fn period_to_pay(runs: &History, run: u32, options: &PayOptions) -> Result<u32, Error> {
    if !options.rest {
        return Ok(open_period(runs, run, options).unwrap_or(run));
    }
    // A name that no run has had cannot mean the period of an earlier one.
    let abandoned = runs.iter().find(|(_, it)| it.isAbandoned && options.period.is_none());
    abandoned.map(|(run, record)| record.period(*run)).ok_or(Error::NoRest)
}

/// A file may be cut, or corrected, or the same every month, so it does not show which of two rests is meant.
/// Nor does the ledger show that one of them is paid, since it does not say who was in an abandoned run's file.
fn refuse_either_rest(runs: &History, run: u32, period: u32) -> Result<(), Error> {
    let abandoned = runs.iter().filter(|(other, it)| *other < run && it.isAbandoned);
    let (own, rivals): (Vec<_>, Vec<_>) = abandoned.partition(|(other, it)| it.period(*other) == period);
    let Some(&(other, _)) = rivals.first().copied().filter(|_| period != run) else { return Ok(()) };
    let abandoned: Vec<_> = own.iter().map(|(run, _)| *run).collect();
    Err(match abandoned.first() {
        Some(&run) => Error::RestOfEither { run, other, abandoned },
        None => Error::RunOfAnotherPeriod(run),
    })
}

/// The period that `run` stays in if it names none: that of the run before, if an abandoned run has left it open.
/// Naming any of its abandoned runs says that this is new pay.
fn open_period(runs: &History, run: u32, options: &PayOptions) -> Option<u32> {
    let (before, record) = runs.iter().find(|(other, _)| *other < run)?;
    let period = record.period(*before);
    let abandoned: Vec<_> = abandoned_in(runs, period).map(|it| it.0).filter(|other| *other < run).collect();
    let is_open = !abandoned.is_empty() && !abandoned.iter().any(|it| options.despite_runs.contains(it));
    (is_open && options.period.is_none()).then_some(period)
}

/// Whether `run` pays for an earlier period, which these options would not have chosen had they begun it.
fn is_unasked_rest(runs: &History, run: u32, record: &Run, options: &PayOptions) -> bool {
    let (period, is_said) = (record.period(run), options.period.is_some() || options.rest);
    !is_said && period != run && open_period(runs, run, options) != Some(period)
}

pub(super) fn refuse_unfinished(run: u32, record: &Run) -> Result<(), Error> {
    match record.is_unfinished() {
        true => Err(Error::RunUnfinished { run, paid: record.workersPaid, size: record.size }),
        false => Ok(()),
    }
}

fn paid_in(run: u32, record: &Run, row: &Row<Cents>) -> Problem {
    let state = if record.isAbandoned { ", which was abandoned" } else { "" };
    Problem { line: row.line, reason: format!("{} was paid in run {run}{state}", row.worker) }
}

fn refuse(mut problems: Vec<Problem>, error: impl FnOnce(SheetError) -> Error) -> Result<(), Error> {
    problems.sort_by_key(|problem| problem.line);
    if problems.is_empty() { Ok(()) } else { Err(error(SheetError(problems))) }
}
