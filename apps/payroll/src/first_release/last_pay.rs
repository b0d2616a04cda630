//! The runs that stand between an old firm and its move: one that is unfinished, and one that repays advances.
//!
//! Each payment lands once. The contract ties a run to its file and skips whoever it has paid, so sending again is
//! harmless, and only what is final counts as done.

use std::collections::{HashMap, HashSet};

use alloy_primitives::{Address, B256};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use veilpay_chain::{Tag, Tx};
use veilpay_payroll_rules::{
    AMOUNT_LIMBS, ChosenPeriod, EarlierPeriod, Employee, PayFacts, Review, choose_period, review_pay, rivals,
};
use veilpay_protocol::{Handle, Input, MAX_REQUEST_HANDLES};

use super::{
    Employer, FingerprintKey, RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT,
    contract::{PayFile, Payroll, Run, Start},
};
use crate::{
    Cents, Error, Outcome,
    host::contracts_among,
    sheet::{Row, Sheet, SheetError},
};

const WORKERS_PER_QUERY: usize = 2_000;
// An estimate would run a batch a second time, and could not see those that are still on their way.
const BATCH_GAS: u64 = 700_000;
/// The dearest payment takes about 600,000.
const GAS_PER_PAYMENT: u64 = 695_000;

/// A run that has passed the checks. The contract refuses to begin it once another has begun since.
pub struct LastPay {
    run: u32,
    file: PayFile,
    start: Start,
    /// The rows that the run has yet to pay.
    due: Vec<Row<Cents>>,
    period: Option<ChosenPeriod>,
    year: u16,
    earlier: Vec<EarlierPeriod>,
    runs: Vec<(u32, Run)>,
}

impl LastPay {
    /// Whether everyone in the file is paid, so that paying only confirms the run.
    pub fn is_done(&self) -> bool {
        self.due.is_empty()
    }
}

impl Employer {
    /// Fails unless `run` has begun with this file, or can begin for a new `period` and repay an advance.
    pub async fn plan_pay(
        &self,
        run: u32,
        rows: &[Row<Cents>],
        period: Option<&str>,
    ) -> Result<LastPay, Error> {
        self.wait_for_earlier().await?;
        let (firm, mut file) = (&self.firm, self.fingerprint_key().pay_file(run, rows));
        let (runs, year) = (firm.history().await?, firm.view_final(Payroll::yearCall {}).await?);
        let earlier = firm.earlier_periods(&runs, period).await?;
        let chosen = period.map(|typed| choose_period(typed, year, &earlier)).transpose()?;
        let name = chosen.map_or(B256::ZERO, |it| it.name.0);
        let named = firm.view_final(Payroll::periodNamedCall { name }).await?;
        let latest = runs.iter().map(|it| it.0).max().unwrap_or(0);

        let first = match runs.iter().find(|it| it.0 == run).map(|it| &it.1) {
            Some(it) if it.fingerprint != file.fingerprint => return Err(Error::RunOfAnotherFile(run)),
            Some(it) if it.isAbandoned => return Err(Error::RunAbandoned(run)),
            Some(it) if chosen.is_some() && named != it.period(run) => {
                return Err(Error::RunOfAnotherPeriod(run));
            }
            Some(it) => {
                file.size = it.size;
                it.period(run)
            }
            None => {
                runs.iter().try_for_each(|(run, record)| refuse_unfinished(*run, record))?;
                if !self.is_owed_by_any(rows).await? {
                    return Err(Error::NothingToRepay);
                }
                match (chosen, named) {
                    _ if run <= latest => return Err(Error::RunSuperseded { run, latest }),
                    (None, _) => return Err(Error::PeriodUnnamed),
                    (_, 0) => self.refuse_unnamed_rest(rows, &runs, &earlier).await?,
                    _ => return Err(Error::PeriodPaid(named)),
                }
                run
            }
        };
        let workers = Vec::from_iter(rows.iter().map(|row| row.worker));
        let paid = HashSet::<_>::from_iter(self.paid_for(first, &runs, &workers).await?);
        let due = Vec::from_iter(rows.iter().filter(|row| !paid.contains(&row.worker)).cloned());
        let start = Start { checkedRun: latest, period: first, periodName: name, despiteChange: false };
        let period = chosen.or_else(|| earlier.iter().find(|it| it.run == first)?.chosen(year));
        Ok(LastPay { run, file, start, due, period, year, earlier, runs })
    }

    /// What paying `plan`, which was made from `sheet`, would do, and what may be wrong with that. Sends nothing.
    pub async fn review_pay(&self, sheet: &Sheet<Cents>, plan: &LastPay) -> Result<Review, Error> {
        let members = self.firm.members().await?.into_iter().filter(|it| !it.salary.is_zero());
        let (staff, handles): (Vec<_>, Vec<_>) = members.map(|it| (it.account, Handle(it.salary))).unzip();
        let (opened, treasury) = tokio::try_join!(self.open_salaries(&handles), self.treasury())?;
        let salaries: HashMap<_, _> = staff.iter().copied().zip(opened).collect();
        let refuse = |salary: Option<&Cents>, reason: &str| {
            let rows = plan.due.iter().filter(|row| salaries.get(&row.worker) == salary).cloned();
            SheetError::of_all(&Vec::from_iter(rows), |row| format!("{} {reason}", row.worker))
        };
        refuse(None, "does not work for this firm")?;
        // That is also how a salary counts that the network has rejected.
        refuse(Some(&Cents(0)), "has a salary of $0.00. Pay that worker once the firm has moved")?;

        let rivals = plan.period.map(|it| rivals(&it, plan.year, &plan.earlier)).unwrap_or_default();
        let mut earlier = plan.earlier.clone();
        for period in earlier.iter_mut().filter(|it| rivals.contains(&it.run)) {
            period.paid = self.paid_for(period.run, &plan.runs, &staff).await?;
        }
        let facts = PayFacts {
            period: plan.period,
            year: plan.year,
            treasury,
            staff: staff.iter().map(|&worker| Employee { worker, salary: Some(salaries[&worker]) }).collect(),
            already_paid: self.paid_for(plan.start.period, &plan.runs, &staff).await?,
            earlier,
            contracts: [contracts_among(self.firm.rpc(), &plan.due).await?, vec![self.firm.address()]]
                .concat(),
            includes_salary: true,
            names: Default::default(),
        };
        Ok(review_pay(sheet, &facts))
    }

    /// Pays those who were not paid in this run yet their salary and bonus.
    pub async fn pay(&self, plan: &LastPay) -> Result<Outcome, Error> {
        let most_gas = self.firm.rpc().header(Tag::Latest).await?.most_tx_gas();
        let size = (most_gas.saturating_sub(BATCH_GAS) / GAS_PER_PAYMENT).max(1) as usize;
        self.send_batches(plan.due.chunks(size).map(|rows| self.batch(plan, rows)).collect()).await?;
        let now = plan.due.len();
        Ok(Outcome { now, before: (plan.file.size as usize).saturating_sub(now) })
    }

    /// The runs that paid just this file.
    pub async fn runs_of_file(&self, rows: &[Row<Cents>]) -> Result<Vec<u32>, Error> {
        let (key, runs) = (self.fingerprint_key(), self.firm.history().await?.into_iter());
        Ok(runs
            .filter(|(run, it)| key.pay_file(*run, rows).fingerprint == it.fingerprint)
            .map(|it| it.0)
            .collect())
    }

    async fn batch(&self, plan: &LastPay, rows: &[Row<Cents>]) -> Result<Tx, Error> {
        let (client, app, sender) = (&self.firm.client, self.firm.address(), self.identity.address());
        let encrypt = async |row: &Row<Cents>| {
            Ok::<_, Error>(
                client.encrypt(row.value.within(AMOUNT_LIMBS)?.0, AMOUNT_LIMBS, app, sender).await?.bytes,
            )
        };
        let bonuses = try_join_all(rows.iter().map(encrypt)).await?;
        // An input that the operators reject counts as zero, so each is judged here first.
        let inputs = bonuses.iter().map(|it| Input { app, sender, limbs: AMOUNT_LIMBS, bytes: it.0.clone() });
        client.check_inputs(Vec::from_iter(inputs)).await?;
        let (file, start, workers) =
            (plan.file.clone(), plan.start.clone(), rows.iter().map(|it| it.worker).collect());
        let call = Payroll::payFromFileCall { run: plan.run, file, start, workers, bonuses };
        Ok(Tx::call(app, &call).gas(BATCH_GAS + GAS_PER_PAYMENT * rows.len() as u64).known_widths())
    }

    async fn is_owed_by_any(&self, rows: &[Row<Cents>]) -> Result<bool, Error> {
        for rows in rows.chunks(RECORDS_PER_QUERY) {
            let calls = Vec::from_iter(rows.iter().map(|row| Payroll::workerOfCall { account: row.worker }));
            let records = self.firm.rpc().call_each(self.firm.address(), &calls, Tag::Finalized).await?;
            if records.iter().any(|it| it.employed && it.advances != 0) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If the latest period has no name and an abandoned run, nothing says that this file is not for the same days.
    async fn refuse_unnamed_rest(
        &self,
        rows: &[Row<Cents>],
        runs: &[(u32, Run)],
        earlier: &[EarlierPeriod],
    ) -> Result<(), Error> {
        let Some(period) = runs.first().map(|(run, it)| it.period(*run)) else { return Ok(()) };
        let is_open = runs.iter().any(|(run, it)| it.isAbandoned && it.period(*run) == period);
        if !is_open || earlier.iter().any(|it| it.run == period && it.name.is_some()) {
            return Ok(());
        }
        let paid = self.paid_for(period, runs, &Vec::from_iter(rows.iter().map(|row| row.worker))).await?;
        let doubted = Vec::from_iter(rows.iter().filter(|row| paid.contains(&row.worker)).cloned());
        let reason = "was paid in a period that was abandoned and has no name. Pay that worker once the firm has moved";
        Ok(SheetError::of_all(&doubted, |row| format!("{} {reason}", row.worker))?)
    }

    /// Those of `workers` whom any run of a period has paid.
    async fn paid_for(
        &self,
        period: u32,
        runs: &[(u32, Run)],
        workers: &[Address],
    ) -> Result<Vec<Address>, Error> {
        let mut paid = Vec::new();
        for &(run, _) in runs.iter().filter(|(run, it)| it.period(*run) == period) {
            for some in workers.chunks(WORKERS_PER_QUERY) {
                let answers =
                    self.firm.view_final(Payroll::arePaidCall { run, workers: some.to_vec() }).await?;
                paid.extend(some.iter().zip(answers).filter(|it| it.1).map(|it| *it.0));
            }
        }
        Ok(paid)
    }

    async fn open_salaries(&self, handles: &[Handle]) -> Result<Vec<Cents>, Error> {
        let read =
            |some| self.firm.client.decrypt(&self.identity, some).timeout(self.firm.timeout).into_future();
        let reads = stream::iter(Vec::from_iter(handles.chunks(MAX_REQUEST_HANDLES).map(read)));
        let opened: Vec<_> = reads.buffered(REQUESTS_IN_FLIGHT).try_collect().await?;
        Ok(opened.into_iter().flat_map(|it| it.values).map(|it| Cents(it.value as u64)).collect())
    }

    fn fingerprint_key(&self) -> FingerprintKey {
        FingerprintKey::new(&self.identity, self.firm.client.network().chain_id, self.firm.address())
    }
}

pub(super) fn refuse_unfinished(run: u32, record: &Run) -> Result<(), Error> {
    match record.is_unfinished() {
        true => Err(Error::RunUnfinished { run, paid: record.workersPaid, size: record.size }),
        false => Ok(()),
    }
}
