//! Advances that a dismissed worker still owes.

use std::fmt;

use alloy_primitives::Address;
use serde::Serialize;
use veilpay_protocol::Handle;

use super::{Employer, contract::Payroll, firm::open_own};
use crate::{Error, Micros};

/// What a dismissed worker owes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Debt {
    /// The worker's address.
    pub worker: Address,
    /// All that was drawn. The dismissal handed back any instalments.
    pub owed: Micros,
    /// As it stands now, with the debt charged to it.
    pub treasury: Micros,
}

impl Employer {
    /// Whether the worker is dismissed and has advances that were not repaid in full. That much is public.
    pub async fn is_owed_by(&self, worker: Address) -> Result<bool, Error> {
        Ok(self.debt_handle(worker).await?.is_some())
    }

    /// Opens what a dismissed worker owes.
    pub async fn debt(&self, worker: Address) -> Result<Debt, Error> {
        let owed = open_own(self.firm().timeout, || async {
            let owed = self.debt_handle(worker).await?.ok_or(Error::NoDebt(worker))?;
            self.firm().decrypt(&self.identity, [owed]).await
        });
        // The treasury refuses anyone but the employer at once.
        let (treasury, [owed]) = tokio::try_join!(self.treasury(), owed)?;
        Ok(Debt { worker, owed: Micros(owed), treasury })
    }

    /// Ends a debt that was written off or handed back.
    pub async fn close_debt(&self, account: Address) -> Result<(), Error> {
        let is_done = || async {
            let record = self.firm().view_final(Payroll::workerOfCall { account }).await?;
            Ok(!record.employed && !record.salary.is_zero() && record.advances == 0)
        };
        self.transact_unless(is_done, Payroll::closeDebtCall { account }).await
    }

    async fn debt_handle(&self, account: Address) -> Result<Option<Handle>, Error> {
        let record = self.firm().view(Payroll::workerOfCall { account }).await?;
        Ok((!record.employed && record.advances != 0).then_some(Handle(record.owed)))
    }
}

impl fmt::Display for Debt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { worker, owed, treasury } = self;
        write!(f, "{worker} owes {owed}. With that charged to it, the treasury is {treasury}.")
    }
}
