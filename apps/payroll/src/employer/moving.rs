//! The old firm's part in a move, and what the new one still needs of it afterwards.

use std::collections::BTreeMap;

use alloy_primitives::{Address, Bytes};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use jiff::civil::Date;
use veilpay_chain::{Tag, Tx};
use veilpay_payroll_client::{self as new, Founding, HostError, Move, Predecessor};
use veilpay_payroll_rules::EarlierPeriod;
use veilpay_protocol::Handle;

use super::{
    Employer,
    runs::refuse_unfinished,
    terms::{RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT},
};
use crate::{
    Error, Firm, Micros, Native,
    contract::{Payroll, SMALL_CALL_GAS},
};

impl Employer {
    /// Moves this firm, or goes on with that, and gives the firm that takes over.
    pub async fn move_on(
        &self,
        host: &Native,
        name: &str,
        paid_until: Date,
        report: impl Fn(&str),
    ) -> Result<new::Employer<Native>, Error> {
        self.wait_for_earlier_transactions().await?;
        let moving = Move::check(host.clone(), self, paid_until).await?;
        report("Creating the new firm");
        let successor = host.found(&Founding::succeeding(self.firm.address(), host.reader()), name).await?;
        moving.finish(&successor, report).await?;
        Ok(successor)
    }

    /// The gross and the three taxes of everyone whom this firm paid in a year. Its employer may read no more.
    pub async fn taxes_of_all(&self, year: u16) -> Result<BTreeMap<Address, [Micros; 4]>, Error> {
        let everyone: Vec<_> = self.members().await?.iter().map(|it| it.account).collect();
        let paid = self.firm.taxes_of(year, &everyone).await?;
        let workers: Vec<_> = paid.keys().copied().collect();
        let prepare = |some: &[Address]| {
            self.transact(Payroll::prepareTaxesCall { year_: year, workers: some.to_vec() })
        };
        try_join_all(workers.chunks(self.batch_size).map(prepare)).await?;
        let open =
            async |(worker, sums)| Ok((worker, self.firm.decrypt(&self.identity, sums).await?.map(Micros)));
        stream::iter(paid).map(open).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }
}

impl Predecessor for Employer {
    fn address(&self) -> Address {
        self.firm.address()
    }

    async fn periods(&self) -> Result<Vec<EarlierPeriod>, HostError> {
        let runs = self.history().await.map_err(unchanged)?;
        runs.iter().try_for_each(|(run, record)| refuse_unfinished(*run, record)).map_err(unchanged)?;
        self.earlier_periods(&runs, None).await.map_err(unchanged)
    }

    async fn open_treasury(&self) -> Result<Micros, HostError> {
        self.treasury().await.map_err(unchanged)
    }

    async fn send_in_order(&self, calls: Vec<Bytes>) -> Result<(), HostError> {
        let mut sent = Vec::new();
        for call in calls {
            let tx = Tx::raw(self.firm.address(), call).gas(SMALL_CALL_GAS);
            sent.push(self.send(tx).await.map_err(unchanged)?);
        }
        try_join_all(sent.iter().map(|pending| self.finalized(pending))).await.map(drop).map_err(unchanged)
    }
}

/// The client would read the old contract's refusal as one of the new contract's.
fn unchanged(error: Error) -> HostError {
    HostError::Other(error.into())
}

impl Firm {
    /// The handles of those four sums, for those of these workers who were paid in that year.
    pub async fn taxes_of(
        &self,
        year: u16,
        workers: &[Address],
    ) -> Result<BTreeMap<Address, [Handle; 4]>, Error> {
        let mut found = BTreeMap::new();
        for some in workers.chunks(RECORDS_PER_QUERY) {
            let calls: Vec<_> =
                some.iter().map(|&account| Payroll::taxesOfCall { account, year_: year }).collect();
            let sums = some.iter().zip(self.rpc().call_each(self.address(), &calls, Tag::Finalized).await?);
            found.extend(
                sums.filter(|(_, sums)| !sums[0].is_zero()).map(|(&it, sums)| (it, sums.map(Handle))),
            );
        }
        Ok(found)
    }
}
