//! Running a firm of the first release.
//!
//! Two things make each payment land exactly once. The contract ties a run to its file, skips whoever was already
//! paid in it and pays nobody twice for a period, so sending again is harmless. And only what is final counts as
//! done, so nobody is left out on the word of a block that a reorganization then replaces.

mod credit;
mod moving;
mod periods;
mod quota;
mod readers;
mod review;
mod runs;
mod salaries;
mod terms;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::{SolCall, SolError, SolEvent};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use serde::Serialize;
use veilpay_chain::{Pending, Receipt, Revert, SendError, Sender, Tag, Tx};
use veilpay_protocol::Identity;

pub use self::runs::{PayOptions, PayPlan};
use self::salaries::SalaryCheck;
use crate::{
    Cents, Error, Firm, Micros, Rejection, Totals, When,
    contract::{self, AMOUNT_LIMBS, DEFAULT_BATCH, FUNDING_LIMBS, Hire, MAX_BATCH, Payroll, Rates},
    idempotency::Intent,
    outcome::{refusing_for_good, unless_done, within},
    rejection::refuse_any,
    sheet::{Row, SheetError, Terms},
};

/// Enough to prove one batch while others wait for a block, and few enough not to crowd the ledger's pool.
const BATCHES_IN_FLIGHT: usize = 4;
const WORKERS_PER_QUERY: usize = 2_000;

/// The employer of a firm of the first release.
#[derive(Clone)]
pub struct Employer {
    firm: Firm,
    pub(crate) identity: Arc<Identity>,
    sender: Sender,
    pub(crate) batch_size: usize,
}

/// Reported each time that a batch enters a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The workers whose batches are in a block.
    pub included: usize,
    /// Leaves out the workers who were done before.
    pub total: usize,
}

/// How many of a file's workers were hired or paid by this call, and how many had been before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Outcome {
    /// Those whom this call hired or paid.
    pub now: usize,
    /// Those for whom there was nothing to do.
    pub before: usize,
    /// Those whom another run had paid for the same period.
    #[serde(skip_serializing_if = "is_zero")]
    pub left_out: usize,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl Employer {
    /// Fails unless `identity` is the firm's employer.
    pub fn new(firm: Firm, identity: Arc<Identity>) -> Result<Self, Error> {
        if identity.address() != firm.employer() {
            return Err(Error::NotEmployer { account: identity.address(), employer: firm.employer() });
        }
        Ok(Self { sender: firm.sender(identity.clone()), firm, identity, batch_size: DEFAULT_BATCH })
    }

    /// Sets the workers in one transaction, up to [`MAX_BATCH`] on a ledger that allows so much gas.
    pub fn with_batch_size(self, workers: usize) -> Self {
        Self { batch_size: workers.clamp(1, MAX_BATCH), ..self }
    }

    /// The firm that it runs.
    pub fn firm(&self) -> &Firm {
        &self.firm
    }

    /// Deposits an amount once for each `reference`. With an empty one, an equal amount is refused.
    pub async fn fund(&self, deposit: Cents, reference: &str) -> Result<When, Error> {
        let intent = Intent { action: "deposit", amount: deposit, reference };
        self.change_treasury(intent, |key, cents| Payroll::fundCall { idempotencyKey: key, cents }).await
    }

    /// Hires those who never worked for the firm. The others must work for it, on the terms that their rows give.
    pub async fn hire(
        &self,
        rows: &[Row<Terms>],
        report: impl Fn(Progress) + Sync,
    ) -> Result<Outcome, Error> {
        self.wait_for_earlier_transactions().await?;
        self.hire_up_to(rows, &vec![0; rows.len()], report).await
    }

    /// Like [`hire`](Self::hire), and takes back those who are dismissed when this begins.
    pub async fn rehire(
        &self,
        rows: &[Row<Terms>],
        report: impl Fn(Progress) + Sync,
    ) -> Result<Outcome, Error> {
        self.wait_for_earlier_transactions().await?;
        let records = self.all_records(rows).await?;
        let up_to: Vec<_> = records.iter().map(|it| if it.employed { 0 } else { it.salarySetAt }).collect();
        let outcome = self.hire_up_to(rows, &up_to, report).await?;
        if outcome.now == 0 {
            self.void_held_up_transactions().await?;
        }
        if outcome.before > 0 {
            let employed = self.partition(rows, |accounts| Payroll::areEmployedCall { accounts }).await;
            let (_, gone) = employed.map_err(Error::after_change)?;
            if let Some(row) = gone.first() {
                let refusal = Payroll::WasDismissed { account: row.worker };
                return Err(Error::Refused(Revert { data: refusal.abi_encode().into() }));
            }
        }
        Ok(outcome)
    }

    /// A dismissed worker is taken back only if its salary was last set by the block that `rehire_up_to` has for its row.
    async fn hire_up_to(
        &self,
        rows: &[Row<Terms>],
        rehire_up_to: &[u64],
        report: impl Fn(Progress) + Sync,
    ) -> Result<Outcome, Error> {
        let latest = rehire_up_to.iter().copied().max().unwrap_or(0);
        let look = async || {
            let new = self.newcomers(rows, rehire_up_to).await?;
            Ok::<_, Error>((self.refuse_uncovered_hires(&new).await?, new))
        };
        let ((mut rates, mut new), mut has_sent) = (look().await?, false);
        loop {
            let batches =
                new.chunks(self.batch_size).map(|rows| (rows.len(), self.hire_tx(&rates, latest, rows)));
            let refusal = match self.send_batches::<Payroll::Hired>(batches.collect(), &report).await {
                Ok((now, rejections)) => {
                    refuse_any(rejections)?;
                    return Ok(Outcome { now, before: rows.len() - now, left_out: 0 });
                }
                Err(error) if error.is_already_employed() => error,
                Err(error) if has_sent && error.is_failed_read() => return Err(error.after_change()),
                Err(error) => return Err(error),
            };
            // Another process may be hiring from the same file. If so, what it has done need not be done here.
            self.wait_for_earlier_transactions().await.map_err(Error::after_change)?;
            match look().await {
                Ok((now, rest)) if rest.len() < new.len() => (rates, new, has_sent) = (now, rest, true),
                Err(error) if error.is_failed_read() => return Err(error.after_change()),
                _ => return Err(refusal),
            }
        }
    }

    /// Pays a new period without a name or a review, for tests. Real pay takes [`plan_pay`](Self::plan_pay),
    /// [`review_pay`](Self::review_pay) and [`pay_as_planned`](Self::pay_as_planned).
    pub async fn pay(
        &self,
        run: u32,
        rows: &[Row<Cents>],
        report: impl Fn(Progress) + Sync,
    ) -> Result<Outcome, Error> {
        let options = PayOptions { again: true, ..PayOptions::default() };
        self.pay_as_planned(&self.plan_pay(run, rows, &options).await?, report).await
    }

    /// Pays those who were not paid in this run yet their salary and bonus.
    pub async fn pay_as_planned(
        &self,
        plan: &PayPlan,
        report: impl Fn(Progress) + Sync,
    ) -> Result<Outcome, Error> {
        let (_, strangers) =
            self.partition(&plan.due, |accounts| Payroll::areEmployedCall { accounts }).await?;
        SheetError::of_all(&strangers, |row| format!("{} does not work for this firm", row.worker))?;
        let mut salaries = SalaryCheck::new(self);
        refuse_any(salaries.rejected(&plan.due).await?)?;
        // Whoever sent the earlier batches may not have stayed to see their bonuses rejected.
        let (runs, mut rejections) = ([&plan.other_runs[..], &[plan.run]].concat(), Vec::new());
        for &run in &runs {
            rejections.extend(self.rejections_of_run(run).await?);
        }

        let batches = plan.due.chunks(self.batch_size).map(|rows| (rows.len(), self.pay_tx(plan, rows)));
        let (now, own) = self.send_batches::<Payroll::Paid>(batches.collect(), report).await?;
        rejections.extend(own);
        if now != plan.due.len() {
            // Another process has paid the others meanwhile.
            let mut all = self.rejections_of_run(plan.run).await.map_err(Error::after_change)?;
            all.retain(|it| !rejections.contains(it));
            rejections.extend(all);
        }
        let zeros = salaries.paid_as_zero(&runs).await;
        rejections.extend(if plan.due.is_empty() { zeros? } else { zeros.map_err(Error::after_change)? });
        refuse_any(rejections)?;
        Ok(Outcome { now, before: plan.file.size as usize - now, left_out: plan.left_out })
    }

    /// Opens the totals of a run, by default the latest.
    pub async fn totals(&self, run: Option<u32>) -> Result<Totals, Error> {
        self.firm.totals(&self.identity, run).await
    }

    /// Opens the treasury as it stands, with every deposit and payment that is in a block.
    pub async fn treasury(&self) -> Result<Micros, Error> {
        self.firm.treasury(&self.identity).await
    }

    /// Ends a worker's pay and credit.
    pub async fn dismiss(&self, account: Address) -> Result<(), Error> {
        let is_done = || async {
            let worker = self.firm.view_final(Payroll::workerOfCall { account }).await?;
            Ok(!worker.employed && !worker.salary.is_zero())
        };
        let dismiss = || self.transact_unless(is_done, Payroll::dismissCall { account });
        if dismiss().await? == When::Before {
            self.void_held_up_transactions().await?;
            dismiss().await?;
        }
        Ok(())
    }

    /// Fails while an abandoned run of the old year may have left somebody unpaid, unless it is among `despite_runs`.
    pub async fn start_year(&self, year: u16, despite_runs: &[u32]) -> Result<(), Error> {
        let is_done = || async { Ok(self.firm.view_final(Payroll::yearCall {}).await? == year) };
        let start = async {
            let checked = self.refuse_unpaid_rests(despite_runs).await?;
            self.transact(Payroll::startYearCall { year_: year, checkedRun: checked }).await
        };
        unless_done(&self.sender, self.firm.timeout, is_done, start).await.map(drop)
    }

    /// Replaces the treasury, and with it the bound that it has gathered, by a fresh statement of it.
    pub async fn restart_treasury(&self, holding: Cents, reference: &str) -> Result<When, Error> {
        let intent = Intent { action: "restart", amount: holding, reference };
        self.change_treasury(intent, |key, cents| Payroll::restartTreasuryCall { idempotencyKey: key, cents })
            .await
    }

    /// Withdraws all that an auditor or a tax authority was granted, and says whether there was anything.
    ///
    /// It is sent even if there is nothing, since it also voids a grant that is held up on its way to the ledger.
    pub async fn revoke(&self, reader: Address) -> Result<bool, Error> {
        self.wait_for_earlier_transactions().await?;
        let had_access = self.firm.discloses_to(reader).await?;
        loop {
            self.transact(Payroll::revokeAccessCall { reader }).await?;
            if !self.firm.discloses_to(reader).await.map_err(Error::after_change)? {
                return Ok(had_access);
            }
        }
    }

    async fn change_treasury<C: SolCall>(
        &self,
        intent: Intent<'_>,
        call: impl FnOnce(B256, Bytes) -> C,
    ) -> Result<When, Error> {
        let cents = self.encrypt(intent.amount, FUNDING_LIMBS).await?;
        let key = self.firm.idempotency_key(&self.identity, intent);
        let is_done = || self.firm.is_done(self.identity.address(), key);
        let when = self.transact_unless(is_done, call(key, cents)).await?;
        if when == When::Before {
            refuse_any(self.firm.rejections_of_deposit(key).await?)?;
            self.firm.refuse_without_reference(intent, self.identity.address(), key).await?;
        }
        Ok(when)
    }

    pub(crate) async fn transact_unless<F: Future<Output = Result<bool, Error>>>(
        &self,
        is_done: impl Fn() -> F,
        call: impl SolCall,
    ) -> Result<When, Error> {
        unless_done(&self.sender, self.firm.timeout, is_done, self.transact(call)).await.map(When::of)
    }

    /// An interrupted process may have left transactions on their way.
    async fn wait_for_earlier_transactions(&self) -> Result<(), Error> {
        within(self.firm.timeout, self.sender.wait_for_earlier()).await.map(drop)
    }

    /// For a command that finds nothing to do, although its opposite may be held up on the way to the ledger. This
    /// uses up the nonces that such a command can have signed, so it has then landed or never will.
    async fn void_held_up_transactions(&self) -> Result<(), Error> {
        let fill =
            |_| async { self.sender.send(Tx::filler(self.identity.address())).await?.finalized().await };
        within(self.firm.timeout, try_join_all((0..BATCHES_IN_FLIGHT).map(fill))).await.map(drop)
    }

    pub(crate) async fn finalized(&self, pending: &Pending) -> Result<Arc<Receipt>, Error> {
        within(self.firm.timeout, pending.finalized()).await
    }

    /// The rows of whose workers the finalized state answers `question` with yes, and those with no.
    async fn partition<T: Clone, C: SolCall<Return = Vec<bool>>>(
        &self,
        rows: &[Row<T>],
        question: impl Fn(Vec<Address>) -> C,
    ) -> Result<(Vec<Row<T>>, Vec<Row<T>>), Error> {
        let (mut yes, mut no) = (Vec::new(), Vec::new());
        for rows in rows.chunks(WORKERS_PER_QUERY) {
            let call = question(rows.iter().map(|row| row.worker).collect());
            let answers = self.firm.rpc().call(self.firm.address(), &call, Tag::Finalized).await?;
            for (row, is_yes) in rows.iter().zip(answers) {
                if is_yes { &mut yes } else { &mut no }.push(row.clone());
            }
        }
        Ok((yes, no))
    }

    async fn hire_tx(&self, rates: &Rates, rehire_up_to: u64, rows: &[Row<Terms>]) -> Result<Tx, Error> {
        let amounts: Vec<_> =
            rows.iter().flat_map(|row| [Some(row.value.salary), row.value.limit]).flatten().collect();
        let mut inputs =
            self.firm.encrypt(&amounts, AMOUNT_LIMBS, self.identity.address()).await?.into_iter();
        let mut next = || inputs.next().expect("there is one input for each amount");
        let hires = rows.iter().map(|row| Hire {
            worker: row.worker,
            salary: next(),
            limit: row.value.limit.map(|_| next()).unwrap_or_default(),
        });
        Ok(contract::rehire(self.firm.address(), rates.net(), rehire_up_to, hires.collect()))
    }

    async fn pay_tx(&self, plan: &PayPlan, rows: &[Row<Cents>]) -> Result<Tx, Error> {
        let (workers, amounts): (Vec<_>, Vec<_>) = rows.iter().map(|row| (row.worker, row.value)).unzip();
        let bonuses = self.firm.encrypt(&amounts, AMOUNT_LIMBS, self.identity.address()).await?;
        let (file, start, payments) =
            (plan.file.clone(), plan.start.clone(), workers.into_iter().zip(bonuses));
        Ok(contract::pay_from_file(self.firm.address(), plan.run, file, start, payments))
    }

    /// Sends each batch, given with its number of workers, and once all are final counts the events `E`
    /// and lists what the network rejected.
    pub(crate) async fn send_batches<E: SolEvent>(
        &self,
        batches: Vec<(usize, impl Future<Output = Result<Tx, Error>>)>,
        report: impl Fn(Progress) + Sync,
    ) -> Result<(usize, Vec<Rejection>), Error> {
        let has_several = batches.len() > 1;
        let total = batches.iter().map(|(workers, _)| workers).sum();
        let (included, report) = (&AtomicUsize::new(0), &report);
        let mut sends = Vec::new();
        for (workers, tx) in batches {
            sends.push(async move {
                let pending = self.include(tx.await?).await?;
                report(Progress {
                    included: included.fetch_add(workers, Ordering::Relaxed) + workers,
                    total,
                });
                Ok::<_, Error>(pending)
            });
        }
        let finals = stream::iter(sends).buffered(BATCHES_IN_FLIGHT).map_ok(|pending| async move {
            let receipt = self.finalized(&pending).await?;
            let count = contract::events::<E>(self.firm.address(), &receipt.logs).count();
            Ok::<_, Error>((count, self.firm.rejections(&receipt.logs).await))
        });
        // Waiting for finality must not slow the sending, so any number of batches may do it at once.
        let (counts, rejections): (Vec<usize>, Vec<_>) =
            match finals.try_buffer_unordered(usize::MAX).try_collect().await {
                Err(error) if has_several => return Err(self.stop(error).await),
                all => all?,
            };
        Ok((counts.into_iter().sum(), rejections.concat()))
    }

    /// One batch has failed, and others may be on their way. Nothing may land after a refusal was reported.
    async fn stop(&self, error: Error) -> Error {
        if matches!(error, Error::Unknown(_) | Error::Send(SendError::Halted(_))) {
            return error;
        }
        match self.wait_for_earlier_transactions().await {
            Ok(()) if error.is_failed_read() => Error::Unknown(format!("{error}; some workers may be done")),
            Ok(()) => Error::Stopped(Box::new(error)),
            Err(_) => Error::Unknown(format!("{error}, and other batches are still on their way")),
        }
    }

    async fn send(&self, tx: Tx) -> Result<Pending, Error> {
        let send = || self.sender.send(tx.clone()).err_into();
        refusing_for_good(self.firm.timeout, send, || self.sender.simulate(&tx, Tag::Finalized).err_into())
            .await
    }

    pub(crate) async fn include(&self, tx: Tx) -> Result<Pending, Error> {
        let pending = self.send(tx).await?;
        within(self.firm.timeout, pending.included()).await?;
        Ok(pending)
    }

    /// The gas is estimated, so a refusal comes before anything is sent.
    pub(crate) async fn transact(&self, call: impl SolCall) -> Result<(), Error> {
        let tx = Tx::call(self.firm.address(), &call).spare_gas(contract::SPARE_GAS);
        let receipt = self.finalized(&self.send(tx).await?).await?;
        refuse_any(self.firm.rejections(&receipt.logs).await)
    }

    async fn encrypt(&self, cents: Cents, limbs: u8) -> Result<Bytes, Error> {
        Ok(self.firm.encrypt(&[cents], limbs, self.identity.address()).await?.remove(0))
    }
}
