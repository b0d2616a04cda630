//! The old firm's part in a move.

use alloy_primitives::{Address, Bytes};
use futures::future::try_join_all;
use veilpay_chain::Tx;
use veilpay_payroll_client::{self as new, Founding, HostError, Move, Predecessor};
use veilpay_payroll_rules::EarlierPeriod;

use super::{Employer, Firm, contract::Payroll, last_pay::refuse_unfinished};
use crate::{Error, Micros, Native};

/// For a new limit or a dismissal. An estimate could not see the call before it.
const CALL_GAS: u64 = 600_000;

impl Employer {
    /// Moves this firm, or goes on with that, and gives the firm that takes over.
    pub async fn move_on(
        &self,
        host: &Native,
        moving: &Move<'_, Native, Self>,
        name: &str,
        report: impl Fn(&str),
    ) -> Result<new::Employer<Native>, Error> {
        report("Creating the new firm");
        let successor = host.found(&Founding::succeeding(self.firm.address(), host.reader()), name).await?;
        moving.finish(&successor, report).await?;
        Ok(successor)
    }
}

impl Predecessor for Employer {
    fn address(&self) -> Address {
        self.firm.address()
    }

    async fn periods(&self) -> Result<Vec<EarlierPeriod>, HostError> {
        let runs = self.firm.history().await.map_err(unchanged)?;
        runs.iter().try_for_each(|(run, record)| refuse_unfinished(*run, record)).map_err(unchanged)?;
        self.firm.earlier_periods(&runs, None).await.map_err(unchanged)
    }

    async fn open_treasury(&self) -> Result<Micros, HostError> {
        self.treasury().await.map_err(unchanged)
    }

    async fn send_in_order(&self, calls: Vec<Bytes>) -> Result<(), HostError> {
        let mut sent = Vec::new();
        for call in calls {
            let tx = Tx::raw(self.firm.address(), call).gas(CALL_GAS);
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
    /// Whether somebody has ever worked here.
    pub async fn has_hired(&self, account: Address) -> Result<bool, Error> {
        Ok(!self.view_final(Payroll::workerOfCall { account }).await?.salary.is_zero())
    }

    /// Whether somebody works here, in the final state.
    pub async fn employs(&self, account: Address) -> Result<bool, Error> {
        Ok(self.view_final(Payroll::workerOfCall { account }).await?.employed)
    }
}
