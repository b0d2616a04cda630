//! The payments that were taken back, which a register leaves out.

use std::collections::BTreeMap;

use alloy_primitives::{Address, U256};
use alloy_sol_types::SolEvent;

use super::Employer;
use crate::{
    Error, Host, PayPeriod, RegisterLine,
    abi::{Contract, Views::Standing},
    firm::{events, in_parallel},
};

impl<H: Host> Employer<H> {
    /// A line for each payment for this period that was reversed, as it was made. They count in no total.
    pub async fn reversed_payments(&self, period: &PayPeriod) -> Result<Vec<RegisterLine>, Error> {
        let mut payments = Vec::new();
        for (run, record) in self.firm.runs().await? {
            if PayPeriod::of(&record).is_same(period) {
                payments.extend(self.reversed_in(run, record.year).await?);
            }
        }
        if payments.is_empty() {
            return Ok(Vec::new());
        }
        let staff = BTreeMap::from_iter(self.staff().await?.into_iter().map(|it| (it.worker, it)));
        self.lines_of(payments.into_iter().map(|(account, it)| (staff[&account].clone(), it)).collect()).await
    }

    /// Oldest first.
    async fn reversed_in(&self, run: u32, year: u16) -> Result<Vec<(Address, Standing)>, Error> {
        let firm = &self.firm;
        let topics = vec![Some(Contract::Reversed::SIGNATURE_HASH), Some(U256::from(run).into())];
        let blocks = firm.blocks_of(run).await?.into_iter().rev();
        let logs =
            in_parallel(blocks.map(async |it| Ok(firm.host.logs(it, firm.address(), topics.clone()).await?)))
                .await?;
        let reversals = Vec::from_iter(events::<Contract::Reversed>(
            firm.address(),
            logs.iter().flatten().map(|it| &it.log),
        ));
        let years = reversals.iter().map(|it| Contract::entriesOfCall { account: it.account, year });
        let payments = reversals.iter().zip(firm.view_each(years).await?).map(|(it, year)| {
            let entry = year.entries[usize::from(it.index)].clone();
            (it.account, Standing { daysPaid: 0, entry, index: it.index })
        });
        Ok(payments.collect())
    }
}
