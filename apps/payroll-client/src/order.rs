//! What a proposal says that it does, for an approver who has no copy of the job.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use veilpay_payroll_rules::{Hex, Rate};

use crate::{
    Error, Job,
    abi::{Contract, Rates},
};

/// A job, or one of its bare calls as a person gives it.
#[derive(Clone, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Order {
    Rates(Percents),
    Year(u16),
    CloseDebt(#[ts(as = "Hex")] Address),
    Payees(#[ts(as = "Vec<Hex>")] [Address; 6]),
    Job(Job),
}

/// Federal tax, state tax, social security and retirement, as they were typed.
#[derive(Clone, Serialize, Deserialize, TS)]
#[ts(type = "string[]")]
pub struct Percents([String; 4]);

impl Percents {
    /// Fails unless a firm can have them.
    pub fn rates(self) -> Result<Rates, Error> {
        let [federal, state, social, retirement] = self.0.map(|it| it.parse());
        Rates::of([federal?, state?, social?, retirement?])
    }
}

impl Rates {
    /// From those for federal tax, state tax, social security and retirement. Fails unless a firm can have them.
    pub fn of(rates: [Rate; 4]) -> Result<Self, Error> {
        if rates.iter().map(|it| u32::from(it.0)).sum::<u32>() > Rate::WHOLE.0.into() {
            return Err(Error::RatesAboveWhole);
        }
        let [federal, state, social, retirement] = rates.map(|it| it.0);
        Ok(Self { federal, state, social, retirement })
    }
}

impl Order {
    /// What it asks for.
    pub fn job(self) -> Result<Job, Error> {
        Ok(match self {
            Self::Rates(percents) => Job::call(Contract::setRatesCall { next: percents.rates()? }),
            Self::Year(next) => Job::call(Contract::startYearCall { next }),
            Self::CloseDebt(account) => Job::call(Contract::closeDebtCall { account }),
            Self::Payees(next) => Job::call(Contract::setPayeesCall { next }),
            Self::Job(job) => job,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_may_take_the_whole_pay_and_no_more() {
        let order =
            |retirement: &str| Order::Rates(Percents(["60", "30", "6.2", retirement].map(Into::into)));
        assert!(order("3.8").job().is_ok());
        assert!(matches!(order("3.81").job(), Err(Error::RatesAboveWhole)));
    }
}
