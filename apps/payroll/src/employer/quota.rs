//! Saying beforehand whether the firm's quota covers a file.

use veilpay_client::{Shortfall, Work};

use super::Employer;
use crate::{
    Error, PayPlan,
    contract::{PAYMENT, Payroll, TERM},
    sheet::{Row, Terms},
};

impl Employer {
    /// What the quota would lack if those of these workers who are not employed were hired now.
    pub async fn shortfall_of_hiring(&self, rows: &[Row<Terms>]) -> Result<Option<Shortfall>, Error> {
        self.wait_for_earlier_transactions().await?;
        let (_, new) = self.partition(rows, |accounts| Payroll::areEmployedCall { accounts }).await?;
        self.shortfall(TERM * new.iter().map(|row| 1 + usize::from(row.value.limit.is_some())).sum()).await
    }

    /// What the quota would lack if this run were paid now.
    pub async fn shortfall_of_paying(&self, plan: &PayPlan) -> Result<Option<Shortfall>, Error> {
        self.shortfall(PAYMENT * plan.due.len()).await
    }

    async fn shortfall(&self, work: Work) -> Result<Option<Shortfall>, Error> {
        Ok(self.firm.client.quotas().shortfall(self.firm.address(), work).await?)
    }
}
