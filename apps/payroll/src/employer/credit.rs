//! Keeping what a worker may owe within what a pay leaves.
//!
//! A debt is at most the limit that it was drawn under, and a pay repays only the share of that which it is proved
//! to cover. So no change of terms may leave a limit above its net salary, and a new salary or higher rates come with
//! new proofs. Those are sent first, so a change that is cut off suspends no repayment. Each change names the terms
//! that it was checked against, and the contract refuses it if another change has come first.

use alloy_primitives::{Address, B256, Bytes, U256};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use veilpay_chain::Tag;
use veilpay_protocol::{Handle, MAX_REQUEST_HANDLES};

use super::{
    Employer,
    terms::{RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT, WORKERS_PER_REQUEST},
};
use crate::{
    Cents, Error, Firm, Micros, Rate,
    contract::{AMOUNT_LIMBS, Member, Payroll, Rates, WorkerRecord},
    cover::{Claim, Term},
    sheet::{Row, SheetError, Terms},
};

const MEMBERS_PER_QUERY: usize = 1_000;
/// Each is for ten workers, so up to 200 proofs are in the ledger's pool.
const RENEWALS_IN_FLIGHT: usize = 10;

impl Firm {
    /// Everyone who was ever hired.
    pub(super) async fn members(&self) -> Result<Vec<Member>, Error> {
        let mut found = Vec::new();
        for first in (0..).step_by(MEMBERS_PER_QUERY) {
            let call =
                Payroll::membersCall { first: U256::from(first), count: U256::from(MEMBERS_PER_QUERY) };
            let page = self.view_final(call).await?;
            found.extend(page.iter().cloned());
            if page.len() < MEMBERS_PER_QUERY {
                break;
            }
        }
        Ok(found)
    }
}

impl Employer {
    /// Changes a salary. If the worker owes advances, gives the share of them that each pay will repay.
    pub async fn set_salary(&self, account: Address, salary: Cents) -> Result<Option<Rate>, Error> {
        let width = (salary.within(AMOUNT_LIMBS)?.0, AMOUNT_LIMBS);
        let input = self.firm.encrypt_each(&[width], self.identity.address()).await?.remove(0);
        let version = self.terms_version().await?;
        let (record, rates) = self.present_terms(account).await?;
        // The present limit too, since a draw may settle before the salary lands.
        let limits = limits_of(&record);
        let cents_of = self.open_each(limits.clone()).await?;
        refuse_uncovered([(account, salary, cents_of(record.limit))], &rates)?;
        let claim = |handle| Claim {
            worker: account,
            salary: Term { handle: input.handle.0, cents: salary },
            new_salary: input.bytes.clone(),
            limit: Term { handle, cents: cents_of(handle) },
            net_rate: rates.net(),
        };
        self.prove(&limits.into_iter().map(claim).collect::<Vec<_>>()).await?;
        let share = (record.advances != 0).then(|| claim(record.drawnUnder).share());
        self.transact(Payroll::setSalaryCall { checkedVersion: version, account, salary: input.bytes })
            .await?;
        Ok(share)
    }

    /// Changes a worker's credit limit.
    pub async fn set_limit(&self, account: Address, limit: Cents) -> Result<(), Error> {
        let input = self.encrypt(limit, AMOUNT_LIMBS).await?;
        let version = self.terms_version().await?;
        let (record, rates) = self.present_terms(account).await?;
        let salary = self.open_each(vec![record.salary]).await?(record.salary);
        refuse_uncovered([(account, salary, limit)], &rates)?;
        self.transact(Payroll::setLimitCall { checkedVersion: version, account, limit: input }).await
    }

    /// Higher withholding lowers every net salary, so all limits are checked against it first, and proved. That
    /// includes those that were never used, since their workers may draw before the change lands.
    pub async fn set_rates(&self, rates: Rates) -> Result<(), Error> {
        let version = self.terms_version().await?;
        // The contract would refuse too, but only after the proofs had taken the quota that the run needs.
        self.refuse_unfinished_run().await?;
        let mut staff = self.staff_with_credit().await?;
        if rates.net() < self.final_rates().await?.net() {
            let requests: Vec<_> =
                staff.chunks(WORKERS_PER_REQUEST).map(|some| self.terms_of(some)).collect();
            let terms: Vec<_> = stream::iter(requests).buffered(REQUESTS_IN_FLIGHT).try_concat().await?;
            refuse_uncovered(terms, &rates)?;
        } else {
            // No cover shrinks, but a debt may lack one, or be repaid faster now.
            staff.retain(|(_, record)| record.advances != 0);
        }
        self.renew_covers(&staff, rates.net()).await?;
        self.transact(Payroll::setRatesCall { checkedVersion: version, rates_: rates }).await
    }

    /// Proves what these workers' salaries cover at `net_rate`, wherever that is more than is known.
    async fn renew_covers(&self, staff: &[(Address, WorkerRecord)], net_rate: u16) -> Result<(), Error> {
        let renew = async |staff: &[(Address, WorkerRecord)]| {
            let pairs: Vec<_> = staff
                .iter()
                .flat_map(|(worker, it)| {
                    limits_of(it).into_iter().map(move |limit| (*worker, it.salary, limit))
                })
                .collect();
            let calls: Vec<_> = pairs
                .iter()
                .map(|&(_, salary, limit)| Payroll::shareCoveredCall { salary, limit, netRate: net_rate })
                .collect();
            let known = self.firm.rpc().call_each(self.firm.address(), &calls, Tag::Finalized).await?;
            let short: Vec<_> = pairs
                .into_iter()
                .zip(known)
                .filter(|(_, known)| *known < U256::from(Rate::WHOLE.0))
                .collect();
            let cents_of = self.open_each(short.iter().flat_map(|(it, _)| [it.1, it.2]).collect()).await?;
            let claims = short.into_iter().filter_map(|((worker, salary, limit), known)| {
                let [salary, limit] = [salary, limit].map(|handle| Term { handle, cents: cents_of(handle) });
                let claim = Claim { worker, salary, new_salary: Bytes::new(), limit, net_rate };
                (U256::from(claim.share().0) > known).then_some(claim)
            });
            self.prove(&claims.collect::<Vec<_>>()).await
        };
        // A worker has a salary and up to two limits, and each chunk's are opened in one request.
        let chunks: Vec<_> = staff.chunks(MAX_REQUEST_HANDLES / 3).map(renew).collect();
        stream::iter(chunks).buffer_unordered(RENEWALS_IN_FLIGHT).try_collect().await
    }

    async fn prove(&self, claims: &[Claim]) -> Result<(), Error> {
        let confirmations =
            try_join_all(claims.iter().map(|claim| self.firm.prove(&self.sender, claim))).await?;
        try_join_all(confirmations.iter().flatten().map(|it| self.finalized(it))).await.map(drop)
    }

    /// Gives the rates that the limits fit.
    pub(super) async fn refuse_uncovered_hires(&self, rows: &[Row<Terms>]) -> Result<Rates, Error> {
        let rates = self.final_rates().await?;
        let reason = |row: &Row<Terms>| excess(row.value.salary, row.value.limit?, &rates);
        let uncovered: Vec<_> = rows.iter().filter(|row| reason(row).is_some()).cloned().collect();
        SheetError::of_all(&uncovered, |row| reason(row).unwrap_or_default())?;
        Ok(rates)
    }

    /// To be read before the terms. Final reads never go back, so the terms are then of this version, or the
    /// contract refuses it.
    async fn terms_version(&self) -> Result<U256, Error> {
        self.wait_for_earlier_transactions().await?;
        self.firm.view_final(Payroll::termsVersionCall {}).await
    }

    async fn present_terms(&self, account: Address) -> Result<(WorkerRecord, Rates), Error> {
        let record = self.firm.view_final(Payroll::workerOfCall { account }).await?;
        if !record.employed {
            return Err(Error::NotEmployed(account));
        }
        Ok((record, self.final_rates().await?))
    }

    async fn final_rates(&self) -> Result<Rates, Error> {
        let Payroll::ratesReturn { federal, state, social, retirement } =
            self.firm.view_final(Payroll::ratesCall {}).await?;
        Ok(Rates { federal, state, social, retirement })
    }

    async fn staff_with_credit(&self) -> Result<Vec<(Address, WorkerRecord)>, Error> {
        let mut found = Vec::new();
        let members: Vec<_> = self.firm.members().await?.iter().map(|member| member.account).collect();
        for accounts in members.chunks(RECORDS_PER_QUERY) {
            let calls: Vec<_> = accounts.iter().map(|&account| Payroll::workerOfCall { account }).collect();
            let records = self.firm.rpc().call_each(self.firm.address(), &calls, Tag::Finalized).await?;
            let staff = accounts.iter().copied().zip(records);
            found.extend(staff.filter(|(_, it)| it.employed && !it.limit.is_zero()));
        }
        Ok(found)
    }

    pub(super) async fn terms_of(
        &self,
        workers: &[(Address, WorkerRecord)],
    ) -> Result<Vec<(Address, Cents, Cents)>, Error> {
        let cents_of =
            self.open_each(workers.iter().flat_map(|(_, it)| [it.salary, it.limit]).collect()).await?;
        Ok(workers.iter().map(|(account, it)| (*account, cents_of(it.salary), cents_of(it.limit))).collect())
    }

    /// Opens salaries and limits, and gives the way to look one up. One that is unset is zero.
    pub(super) async fn open_each(&self, terms: Vec<B256>) -> Result<impl Fn(B256) -> Cents + use<>, Error> {
        let mut handles: Vec<_> = terms.into_iter().filter(|term| !term.is_zero()).map(Handle).collect();
        handles.sort_unstable();
        handles.dedup();
        let mut opened = Vec::new();
        if !handles.is_empty() {
            opened =
                self.firm.client.decrypt(&self.identity, &handles).timeout(self.firm.timeout).await?.values;
        }
        Ok(move |term| {
            Cents(handles.binary_search(&Handle(term)).map_or(0, |index| opened[index].value as u64))
        })
    }
}

/// `terms` are workers, each with a salary and a limit.
fn refuse_uncovered(
    terms: impl IntoIterator<Item = (Address, Cents, Cents)>,
    rates: &Rates,
) -> Result<(), Error> {
    let reason = |(worker, salary, limit)| Some(format!("{worker}: {}", excess(salary, limit, rates)?));
    let reasons: Vec<_> = terms.into_iter().filter_map(reason).collect();
    if reasons.is_empty() { Ok(()) } else { Err(Error::LimitAbovePay(reasons)) }
}

fn excess(salary: Cents, limit: Cents, rates: &Rates) -> Option<String> {
    let net = rates.net_of(salary);
    (Micros::from(limit) > net)
        .then(|| format!("the limit {limit} is more than the {net} that the salary leaves after withholding"))
}

/// The limits that bound a worker's present debt and its next.
fn limits_of(record: &WorkerRecord) -> Vec<B256> {
    let mut limits = vec![record.limit, if record.advances == 0 { record.limit } else { record.drawnUnder }];
    limits.dedup();
    limits.retain(|limit| !limit.is_zero());
    limits
}
