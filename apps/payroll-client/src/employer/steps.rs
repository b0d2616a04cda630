//! Turning a job into the calls that do what is left of it. Nothing here decrypts, or draws on chance.

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::SolCall;
use veilpay_payroll_rules::{Cents, sheet::Row};

use super::{
    Employer,
    batching::{ITEMISED, REGULAR, TERMS, TERMS_AND_PROFILE, WITH_CREDIT},
};
use crate::{
    Error, Host, Job, Names, NewTerms, Payday, PaymentId, Proposal,
    abi::{Contract, Officers, Period, Posting::Payment, Staffing},
    approval::Step,
    bindings::{self, plaintexts},
    firm::in_parallel,
    job::{Inputs, amount},
};

impl Step {
    /// The width of a deposit.
    pub const DEPOSIT_LIMBS: u8 = 6;
    /// The most workers that one step hires without their names.
    pub const HIRES: usize = TERMS.workers;
    /// The most regular payments that one step makes.
    pub const PAYMENTS: usize = REGULAR.workers;

    /// Adds to the treasury, or replaces it.
    pub fn deposit(key: B256, cents: Bytes, is_whole: bool) -> Self {
        Self::of(Contract::depositCall { idempotencyKey: key, cents, isWhole: is_whole }, None)
    }

    /// Hires workers, and raises the version of the terms by one.
    pub fn hire(hires: Vec<Staffing::Terms>) -> Self {
        let gas = TERMS.gas(hires.len());
        Self::of(Contract::hireCall { hires, paidUntil: 0 }, gas)
    }

    /// The same payments, under a hold. The two calls take the same arguments.
    fn held(self) -> Self {
        let calls =
            self.calls.iter().map(|call| [&Contract::payHeldCall::SELECTOR, &call[4..]].concat().into());
        Self { calls: calls.collect(), gas: self.gas }
    }

    /// Makes payments of one kind.
    pub fn pay(period: Period, is_itemised: bool, label: u32, payments: Vec<Payment>) -> Self {
        let gas = if is_itemised { ITEMISED } else { REGULAR }.gas(payments.len());
        Self::of(Contract::payCall { period, isItemised: is_itemised, label, payments }, gas)
    }
}

impl<H: Host> Employer<H> {
    pub(super) async fn steps(&self, job: &Job, on: &Proposal) -> Result<Vec<Step>, Error> {
        match job {
            Job::Name(name) => {
                let names = Names { firm: name.clone(), worker: String::new() };
                let profile =
                    self.profile(self.firm.address(), &names, !self.has_secret().await?, on).await?;
                Ok(vec![Step::of(Contract::setProfilesCall { profiles: vec![profile] }, None)])
            }
            // Only the employer can find that the predecessor has made it.
            Job::Deposit { .. } if !on.evidence.is_empty() => Ok(Vec::new()),
            &Job::Carry { treasury, deficit } => self.carrying_steps(treasury, deficit, on).await,
            Job::Deposit { cents, reference, is_whole } => {
                self.deposit_steps(*cents, reference, *is_whole, on).await
            }
            Job::Withdraw(withdrawal) => self.withdrawal_steps(withdrawal, on).await,
            Job::Hire { rows, .. } => {
                let accounts = self.accounts(rows).await?;
                let (mut new, mut nameless) = (Vec::new(), Vec::new());
                for ((Row { value, .. }, it), account) in
                    rows.iter().zip(self.firm.workers(&accounts).await?).zip(accounts)
                {
                    let named = NewTerms { name: Some(value.name.clone()), ..NewTerms::default() };
                    if !it.worker.isEmployed {
                        new.push((
                            account,
                            NewTerms { salary: Some(value.terms.salary), limit: value.terms.limit, ..named },
                        ));
                    } else if on.keyring.writes_to(account) && !value.name.is_empty() {
                        nameless.push((account, named));
                    }
                }
                let mut steps = self.staff_steps(&new, true, on).await?;
                if !nameless.is_empty() {
                    steps.extend(self.staff_steps(&nameless, false, on).await?);
                }
                Ok(steps)
            }
            Job::SetTerms(rows) => {
                let changes =
                    self.accounts(rows).await?.into_iter().zip(rows.iter().map(|row| row.value.clone()));
                self.staff_steps(&changes.collect::<Vec<_>>(), false, on).await
            }
            Job::Dismiss(workers) => {
                let accounts = Vec::from_iter(BTreeSet::from_iter(self.firm.resolve(workers).await?));
                let mut staying = Vec::new();
                for (it, account) in self.firm.workers(&accounts).await?.into_iter().zip(accounts) {
                    if it.salary.is_zero() {
                        return Err(Error::NotAWorker(account));
                    }
                    staying.extend(it.worker.isEmployed.then_some(account));
                }
                let step = |some: &[Address]| {
                    Step::of(Contract::dismissCall { accounts: some.to_vec() }, TERMS.gas(some.len()))
                };
                Ok(staying.chunks(TERMS.within(on.step_gas)).map(step).collect())
            }
            Job::AdoptToken(backing) => self.adoption_steps(*backing).await,
            Job::Pay(payday) => self.pay_steps(payday, on).await,
            Job::Reverse { worker, payment, note } => self.reversal_steps(*worker, *payment, note, on).await,
            Job::GrantAuditor { auditor, runs } => self.audit_steps(*auditor, runs, &on.evidence).await,
            &Job::GrantEarlierRun { auditor, run } => {
                Ok(Vec::from_iter(self.firm.approval_of_earlier_grant(auditor, run).await?))
            }
            Job::GrantTaxes { authority, year, workers } => {
                self.tax_steps(*authority, *year, workers, &on.evidence).await
            }
            &Job::Officers { employer, approver, reader, .. } => {
                let next = Officers { employer, approver: approver.unwrap_or_default(), reader };
                let consents = [0, 1].map(|it| on.evidence.get(it).cloned().unwrap_or_default());
                let is_done = self.firm.summary().await?.officers == next;
                Ok(if is_done {
                    Vec::new()
                } else {
                    vec![Step::of(Contract::setOfficersCall { next, consents }, None)]
                })
            }
            Job::Call(call) if self.is_done_for_good(call).await? => Ok(Vec::new()),
            Job::Call(call) => Ok(vec![Step { calls: vec![call.clone()], gas: None }]),
        }
    }

    async fn deposit_steps(
        &self,
        cents: Cents,
        reference: &str,
        is_whole: bool,
        on: &Proposal,
    ) -> Result<Vec<Step>, Error> {
        let action = if is_whole { "restart" } else { "deposit" };
        let key = self.key_under(&on.keyring.firm, |it| it.idempotency_key(action, cents, reference)).await?;
        let block = self
            .firm
            .view(Contract::doneAtCall { account: self.firm.address(), idempotencyKey: key })
            .await?;
        if block != 0 {
            return if reference.is_empty() { Err(Error::NeedsReference { block }) } else { Ok(Vec::new()) };
        }
        let value = (cents.within(Step::DEPOSIT_LIMBS)?.0, Step::DEPOSIT_LIMBS);
        let cents = self.seal(on, bindings::deposit(key), [value]).await?.remove(0);
        Ok(vec![Step::deposit(key, cents, is_whole)])
    }

    /// A move deducts a deficit of zero too, or the ledger would show which firms have one.
    async fn carrying_steps(
        &self,
        treasury: Option<Cents>,
        deficit: Cents,
        on: &Proposal,
    ) -> Result<Vec<Step>, Error> {
        let reference = format!("{} less {}", treasury.unwrap_or_default().0, deficit.0);
        let mut calls = Vec::new();
        for (action, amount) in treasury.map(|it| ("opening", it)).into_iter().chain([("deficit", deficit)]) {
            let key =
                self.key_under(&on.keyring.firm, |it| it.idempotency_key(action, amount, &reference)).await?;
            if self
                .firm
                .view(Contract::doneAtCall { account: self.firm.address(), idempotencyKey: key })
                .await?
                != 0
            {
                return Ok(Vec::new());
            }
            let value = (amount.within(Step::DEPOSIT_LIMBS)?.0, Step::DEPOSIT_LIMBS);
            let cents = self.seal(on, bindings::deposit(key), [value]).await?.remove(0);
            calls.push(Bytes::from(match action {
                "opening" => Contract::depositCall { idempotencyKey: key, cents, isWhole: true }.abi_encode(),
                _ => Contract::deductCall { idempotencyKey: key, cents }.abi_encode(),
            }));
        }
        Ok(vec![Step { calls, gas: None }])
    }

    async fn staff_steps(
        &self,
        changes: &[(Address, NewTerms)],
        is_hire: bool,
        on: &Proposal,
    ) -> Result<Vec<Step>, Error> {
        let accounts: Vec<_> = changes.iter().map(|(account, _)| *account).collect();
        let stored = self.firm.view_list(&accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        let sealed = in_parallel(changes.iter().zip(stored).map(async |(&(account, ref new), stored)| {
            let values: Result<Vec<_>, _> =
                [new.salary, new.limit].into_iter().flatten().map(amount).collect();
            let mut inputs = self.seal(on, bindings::terms(account), values?).await?.into_iter();
            let [salary, limit] =
                [new.salary, new.limit].map(|it| it.and_then(|_| inputs.next()).unwrap_or_default());
            let mut profile = None;
            if let Some(worker) = new.name.clone() {
                let names = Names { firm: on.firm_name.clone(), worker };
                profile = Some(self.profile(account, &names, stored.secret[0].is_zero(), on).await?);
            }
            Ok((Staffing::Terms { account, salary, limit }, profile))
        }));
        let sealed = sealed.await?;
        let ended = if is_hire { BTreeSet::new() } else { self.credit_to_end(changes).await? };

        let batching = if sealed.iter().any(|(_, profile)| profile.is_some()) {
            TERMS_AND_PROFILE
        } else if !is_hire && changes.iter().any(|(_, new)| new.limit.is_some()) {
            WITH_CREDIT
        } else {
            TERMS
        };
        let step = |batch: &[(Staffing::Terms, Option<Staffing::NewProfile>)]| {
            let terms = batch.iter().map(|(terms, _)| terms.clone()).collect();
            let mut step = match is_hire {
                true => Step { gas: batching.gas(batch.len()), ..Step::hire(terms) },
                false => Step::of(Contract::setTermsCall { changes: terms }, batching.gas(batch.len())),
            };
            let profiles: Vec<_> = batch.iter().filter_map(|(_, profile)| profile.clone()).collect();
            step.calls.extend(
                (!profiles.is_empty()).then(|| Contract::setProfilesCall { profiles }.abi_encode().into()),
            );
            let accounts =
                Vec::from_iter(batch.iter().map(|it| it.0.account).filter(|it| ended.contains(it)));
            step.calls.extend(
                (!accounts.is_empty()).then(|| Contract::endCreditCall { accounts }.abi_encode().into()),
            );
            step
        };
        Ok(sealed.chunks(batching.within(on.step_gas)).map(step).collect())
    }

    async fn pay_steps(&self, payday: &Payday, on: &Proposal) -> Result<Vec<Step>, Error> {
        let (period, accounts) = (payday.period.encode()?, self.accounts(&payday.rows).await?);
        let rows =
            payday.rows.iter().zip(self.firm.standings(&payday.period, &accounts).await?).zip(accounts);
        let due = rows.filter(|((_, standing), _)| standing.daysPaid == 0);
        let (pays, accounts): (Vec<_>, Vec<_>) = due.map(|((row, _), account)| (&row.value, account)).unzip();
        let has_credit = self.firm.workers(&accounts).await?.iter().any(|it| !it.worker.limit.is_zero());
        // If anybody has a note, everybody gets one, so that the ledger does not show who.
        let has_notes = payday.rows.iter().any(|row| !row.value.note.is_empty());

        let due = pays.into_iter().zip(self.signed_hints(&accounts).await?).zip(accounts);
        let payments = in_parallel(due.map(async |((pay, sums), account)| {
            let inputs = self.seal(on, bindings::pay(&period, account), pay.amounts.inputs()?).await?;
            let note = has_notes
                .then(|| on.keyring.of_worker(account).present.seal(on.seed, &pay.note))
                .transpose()?;
            Ok(Payment { account, inputs, sums, note: note.unwrap_or_default() })
        }));
        let (regular, itemised): (Vec<_>, Vec<_>) =
            payments.await?.into_iter().partition(|it| it.inputs.len() == 1);

        let mut steps = Vec::new();
        let of_regular = if has_credit { WITH_CREDIT } else { REGULAR };
        for (payments, is_itemised, batching) in [(regular, false, of_regular), (itemised, true, ITEMISED)] {
            let step =
                |batch: &[Payment]| Step::pay(period.clone(), is_itemised, payday.label, batch.to_vec());
            let sized = |batch: &[Payment]| {
                let check = (is_itemised && has_credit).then(|| self.cover_check(&period, batch));
                let step = if payday.is_held { step(batch).held() } else { step(batch) };
                Step { calls: check.into_iter().chain(step.calls).collect(), gas: batching.gas(batch.len()) }
            };
            steps.extend(payments.chunks(batching.within(on.step_gas)).map(sized));
        }
        Ok(steps)
    }

    async fn reversal_steps(
        &self,
        worker: Address,
        id: PaymentId,
        note: &str,
        on: &Proposal,
    ) -> Result<Vec<Step>, Error> {
        let (account, year) = (self.firm.resolve(&[worker]).await?[0], self.firm.run(id.run).await?.year);
        let found = self.firm.payments_in(account, year).await?.into_iter().find(|(it, _)| *it == id);
        if let (_, true) = found.ok_or(Error::NoPayment(worker))? {
            return Ok(Vec::new());
        }
        let payment = Payment {
            account,
            inputs: self.firm.inputs_of(account, id.run, id.index).await?,
            sums: self.signed_hints(&[account]).await?.remove(0),
            note: on.keyring.of_worker(account).present.seal(on.seed, &note)?,
        };
        Ok(vec![Step::of(Contract::reverseCall { index: id.index, payment }, None)])
    }

    pub(super) async fn seal(
        &self,
        on: &Proposal,
        sender: Address,
        values: impl IntoIterator<Item = (u64, u8)>,
    ) -> Result<Vec<Bytes>, Error> {
        Ok(self.firm.host.encrypt(self.firm.address(), plaintexts(on.seed, sender, values).collect()).await?)
    }
}
