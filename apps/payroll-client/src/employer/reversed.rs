//! The payments that were taken back, which a register leaves out.

use std::collections::BTreeMap;

use alloy_primitives::{Address, U256};

use super::Employer;
use crate::{
    Error, Host, PayPeriod, PaymentId, RegisterLine,
    abi::{Contract, Standing},
    firm::{events, in_parallel},
};

impl<H: Host> Employer<H> {
    /// A line for each payment for this period that was reversed, as it was made. They count in no total.
    pub async fn reversed_payments(&self, period: &PayPeriod) -> Result<Vec<RegisterLine>, Error> {
        let mut payments = Vec::new();
        for (run, record) in self.firm.runs().await? {
            if PayPeriod::of(&record).is_same(period) {
                payments.extend(self.reversed_in(run).await?);
            }
        }
        if payments.is_empty() {
            return Ok(Vec::new());
        }
        let staff = BTreeMap::from_iter(self.staff().await?.into_iter().map(|it| (it.worker, it)));
        self.lines_of(payments.into_iter().map(|(account, it)| (staff[&account].clone(), it)).collect()).await
    }

    /// Oldest first.
    async fn reversed_in(&self, run: u32) -> Result<Vec<(Address, Standing)>, Error> {
        let (firm, address) = (&self.firm, self.firm.address());
        // Only a reversal lowers the run's count of payments.
        let (mut blocks, mut before) = (Vec::new(), 0);
        for (block, counts) in firm.bookings_of(run).await?.into_iter().rev() {
            let falls = counts.into_iter().filter(|&count| count < std::mem::replace(&mut before, count));
            blocks.extend((falls.count() != 0).then_some(block));
        }
        let topics = vec![None, Some(U256::from(run).into())];
        let logs = blocks.into_iter().map(async |it| Ok(firm.host.logs(it, address, topics.clone()).await?));
        let logs = Vec::from_iter(in_parallel(logs).await?.into_iter().flatten().map(|it| it.log));
        let earlier = events::<Contract::Reversed>(address, &logs).map(|it| (it.account, it.index));
        let rows = events::<Contract::Posted>(address, &logs).filter(|it| it.isReversal);
        let reversals = earlier.chain(rows.map(|it| (it.account, it.index)));
        in_parallel(reversals.map(async |(account, index)| {
            Ok((account, firm.standing_of(account, PaymentId { run, index }).await?))
        }))
        .await
    }
}
