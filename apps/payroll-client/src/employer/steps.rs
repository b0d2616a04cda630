//! Turning a job into the calls that do what is left of it. A second approver makes them again, so they draw on no chance.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::SolCall;
use veilpay_payroll_rules::{
    Cents,
    sheet::{NewLink, Row},
};

use super::{
    Employer,
    batching::{LINK_GAS, TERMS, TERMS_AND_PROFILE, WITH_CREDIT},
    links::setting,
};
use crate::{
    Error, Host, Job, Names, NewTerms, PayPeriod, PaymentId, Proposal,
    abi::{Contract, Officers, Payment, Staffing},
    approval::Step,
    bindings::{self, plaintexts},
    firm::in_parallel,
    job::amount,
};

impl Step {
    /// The width of a deposit.
    pub const DEPOSIT_LIMBS: u8 = 6;
    /// The most workers that one step hires without their names.
    pub const HIRES: usize = TERMS.workers;

    /// Adds to the treasury, or replaces it.
    pub fn deposit(key: B256, cents: Bytes, is_whole: bool) -> Self {
        Self::of(Contract::depositCall { idempotencyKey: key, cents, isWhole: is_whole }, None)
    }

    /// Hires workers, and raises the version of the terms by one.
    pub fn hire(hires: Vec<Staffing::Terms>) -> Self {
        let gas = TERMS.gas(hires.len());
        Self::of(Contract::hireCall { hires, paidUntil: 0 }, gas)
    }
}

impl<H: Host> Employer<H> {
    pub(super) async fn steps(&self, job: &Job, on: &Proposal) -> Result<Vec<Step>, Error> {
        match job {
            Job::Name(name) => {
                let names = Names::of_firm(name.clone());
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
                        new.push((account, value.terms_and_profile()));
                    } else if on.keyring.writes_to(account) && !value.name.is_empty() {
                        nameless.push((account, named));
                    }
                }
                let links = rows.iter().filter_map(|it| Some((it.worker, it.value.link?))).collect();
                let mut steps = self.staff_steps(&new, Some(&links), on).await?;
                if !nameless.is_empty() {
                    steps.extend(self.staff_steps(&nameless, None, on).await?);
                }
                Ok(steps)
            }
            Job::SetTerms(rows) => {
                let changes =
                    self.accounts(rows).await?.into_iter().zip(rows.iter().map(|row| row.value.clone()));
                self.staff_steps(&changes.collect::<Vec<_>>(), None, on).await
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
            Job::Roster(_) => {
                let mut steps = Vec::new();
                for part in job.parts() {
                    steps.extend(Box::pin(self.steps(&part, on)).await?);
                }
                Ok(steps)
            }
            Job::NewLinks(rows) => self.link_steps(rows, on).await,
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

    /// Only a hire has `links`, for those of its workers who have no address.
    async fn staff_steps(
        &self,
        changes: &[(Address, NewTerms)],
        links: Option<&BTreeMap<Address, NewLink>>,
        on: &Proposal,
    ) -> Result<Vec<Step>, Error> {
        let is_hire = links.is_some();
        let accounts: Vec<_> = changes.iter().map(|(account, _)| *account).collect();
        let stored = self.firm.view_list(&accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        let sealed = in_parallel(changes.iter().zip(stored).map(async |(&(account, ref new), stored)| {
            let values: Result<Vec<_>, _> =
                [new.salary, new.limit].into_iter().flatten().map(amount).collect();
            let mut inputs = self.seal(on, bindings::terms(account), values?).await?.into_iter();
            let [salary, limit] =
                [new.salary, new.limit].map(|it| it.and_then(|_| inputs.next()).unwrap_or_default());
            let mut profile = None;
            let old = on.keyring.workers.get(&account).map(|(_, it)| it.clone()).unwrap_or_default();
            let names = old.clone().after(on.firm_name.clone(), new);
            if new.name.is_some() || new.touches_profile() && names != old {
                profile = Some(self.profile(account, &names, stored.secret[0].is_zero(), on).await?);
            }
            Ok((Staffing::Terms { account, salary, limit }, profile))
        }));
        let sealed = sealed.await?;
        let dated = changes.iter().filter_map(|(account, new)| Some((*account, new.dated?.from)));
        // Only a day before 1970 is out of range, since one that is far ahead waits.
        let days =
            BTreeMap::from_iter(dated.map(|(account, from)| (account, PayPeriod::day(from).unwrap_or(0))));
        let ended = if is_hire { BTreeSet::new() } else { self.credit_to_end(changes).await? };

        let batching = if sealed.iter().any(|(_, profile)| profile.is_some()) {
            TERMS_AND_PROFILE.plus(if links.is_some_and(|it| !it.is_empty()) { LINK_GAS } else { 0 })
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
            let (accounts, days): (Vec<_>, Vec<_>) =
                batch.iter().filter_map(|(it, _)| Some((it.account, *days.get(&it.account)?))).unzip();
            step.calls.extend(
                (!days.is_empty())
                    .then(|| Contract::dateSalariesCall { accounts, firstDays: days }.abi_encode().into()),
            );
            let link = |account| Some((account, *links?.get(&account)?));
            let links = Vec::from_iter(batch.iter().filter_map(|it| link(it.0.account)));
            step.calls.extend((!links.is_empty()).then(|| setting(links.into_iter())));
            let accounts =
                Vec::from_iter(batch.iter().map(|it| it.0.account).filter(|it| ended.contains(it)));
            step.calls.extend(
                (!accounts.is_empty()).then(|| Contract::endCreditCall { accounts }.abi_encode().into()),
            );
            step
        };
        Ok(sealed.chunks(batching.within(on.step_gas)).map(step).collect())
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
        let note = on.keyring.of_worker(account).present.seal(on.seed, &note)?;
        let payment = Payment { note, ..self.firm.resubmitted(account, id).await?.0 };
        Ok(vec![Step::of(Contract::reverseCall { index: id.index, payment }, None)])
    }

    pub(super) async fn seal(
        &self,
        on: &Proposal,
        sender: Address,
        values: impl IntoIterator<Item = (u64, u8)>,
    ) -> Result<Vec<Bytes>, Error> {
        let values = Vec::from_iter(plaintexts(on.seed, sender, values));
        Ok(if values.is_empty() {
            Vec::new()
        } else {
            self.firm.host.encrypt(self.firm.address(), values).await?
        })
    }
}
