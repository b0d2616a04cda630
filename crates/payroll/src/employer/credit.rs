//! Keeping what a worker may owe within what a pay leaves.
//!
//! The contract cannot compare a debt with a pay. But a debt is at most the limit that it was drawn under, and the
//! employer can read limits and salaries. So no change of terms may leave a limit above its net salary, and a debt
//! that was drawn under a higher limit is spread over several pays. Each change names the terms that it was
//! checked against, and the contract refuses it if another change has come first.

use alloy_primitives::{Address, B256, U256};
use futures::{StreamExt, TryStreamExt, stream};
use veilpay_chain::Tag;
use veilpay_protocol::Handle;

use super::{
    Employer,
    terms::{RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT, WORKERS_PER_REQUEST},
};
use crate::{
    Cents, Error, Micros, Rate,
    contract::{AMOUNT_LIMBS, Payroll, Rates, WorkerRecord},
    sheet::{Row, SheetError, Terms},
};

const MEMBERS_PER_QUERY: usize = 1_000;
/// The share of a debt that a pay repays is public, so it is rounded down to a whole percent.
const SHARE_STEP: u16 = 100;

impl Employer {
    /// Changes a salary. If the worker owes advances, gives the share of them that each pay will repay.
    pub async fn set_salary(&self, account: Address, salary: Cents) -> Result<Option<Rate>, Error> {
        let input = self.encrypt(salary, AMOUNT_LIMBS).await?;
        let version = self.terms_version().await?;
        let (record, rates) = self.present_terms(account).await?;
        let has_debt = record.advances != 0;
        let debt_bound = if has_debt { record.drawnUnder } else { record.limit };
        let [limit, most_owed] = self.open_terms([record.limit, debt_bound]).await?;
        refuse_uncovered([(account, salary, limit)], &rates)?;
        let share = share_covered(rates.net_of(salary), most_owed);
        let call =
            Payroll::setSalaryCall { checkedVersion: version, account, salary: input, sharePerPay: share.0 };
        self.transact(call).await?;
        Ok(has_debt.then_some(share))
    }

    pub async fn set_limit(&self, account: Address, limit: Cents) -> Result<(), Error> {
        let input = self.encrypt(limit, AMOUNT_LIMBS).await?;
        let version = self.terms_version().await?;
        let (record, rates) = self.present_terms(account).await?;
        let [salary] = self.open_terms([record.salary]).await?;
        refuse_uncovered([(account, salary, limit)], &rates)?;
        self.transact(Payroll::setLimitCall { checkedVersion: version, account, limit: input }).await
    }

    /// Higher withholding lowers every net salary, so all limits are checked against it first.
    pub async fn set_rates(&self, rates: Rates) -> Result<(), Error> {
        let version = self.terms_version().await?;
        if rates.net() < self.final_rates().await?.net() {
            let borrowers = self.staff_with_credit().await?;
            let requests: Vec<_> =
                borrowers.chunks(WORKERS_PER_REQUEST).map(|some| self.terms_of(some)).collect();
            let terms: Vec<_> = stream::iter(requests).buffered(REQUESTS_IN_FLIGHT).try_concat().await?;
            refuse_uncovered(terms, &rates)?;
        }
        self.transact(Payroll::setRatesCall { checkedVersion: version, rates_: rates }).await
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
        for first in (0..).step_by(MEMBERS_PER_QUERY) {
            let call =
                Payroll::membersCall { first: U256::from(first), count: U256::from(MEMBERS_PER_QUERY) };
            let page = self.firm.view_final(call).await?;
            for members in page.chunks(RECORDS_PER_QUERY) {
                let accounts = members.iter().map(|member| member.account);
                let calls: Vec<_> =
                    accounts.clone().map(|account| Payroll::workerOfCall { account }).collect();
                let records = self.firm.rpc().call_each(self.firm.address(), &calls, Tag::Finalized).await?;
                found.extend(accounts.zip(records).filter(|(_, it)| it.employed && !it.limit.is_zero()));
            }
            if page.len() < MEMBERS_PER_QUERY {
                break;
            }
        }
        Ok(found)
    }

    async fn terms_of(
        &self,
        workers: &[(Address, WorkerRecord)],
    ) -> Result<Vec<(Address, Cents, Cents)>, Error> {
        let cents_of =
            self.open_each(workers.iter().flat_map(|(_, it)| [it.salary, it.limit]).collect()).await?;
        Ok(workers.iter().map(|(account, it)| (*account, cents_of(it.salary), cents_of(it.limit))).collect())
    }

    async fn open_terms<const N: usize>(&self, terms: [B256; N]) -> Result<[Cents; N], Error> {
        Ok(terms.map(self.open_each(terms.to_vec()).await?))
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

fn share_covered(net: Micros, most_owed: Cents) -> Rate {
    // Micro-dollars are cents times basis points.
    let share = net.0.checked_div(most_owed.0.into()).unwrap_or(i128::MAX).min(Rate::WHOLE.0.into()) as u16;
    Rate(share - share % SHARE_STEP)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_instalment_never_exceeds_the_pay_and_is_whole_if_it_can_be(net in 0..1i128 << 34, owed in 0..1u64 << 21) {
            let share = share_covered(Micros(net), Cents(owed));
            prop_assert!(i128::from(owed) * i128::from(share.0) <= net);
            prop_assert_eq!(share == Rate::WHOLE, Micros::from(Cents(owed)) <= Micros(net));
        }
    }
}
