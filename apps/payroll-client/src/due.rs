//! What the next funding would pay out. A release names it, and so pays nothing that nobody has seen.

use alloy_primitives::{Address, B256, aliases::U24};
use alloy_sol_types::SolCall;
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use veilpay_payroll_rules::Hex;

use crate::{
    Error, Firm, Host, PayPeriod,
    abi::{Contract, Views::Summary},
    firm::decode,
};

/// As one block has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Due {
    /// Those with a payment that stands.
    pub runs: Vec<DueRun>,
    /// It has left the treasury, and can still be called off.
    pub withdrawal: Option<Waiting>,
    /// That of the dues, from no later a block. A hold raises it too.
    pub(crate) version: u64,
}

/// A run that is not funded yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[allow(missing_docs)]
pub struct DueRun {
    pub run: u32,
    pub period: PayPeriod,
    pub payments: u32,
    /// The handle of its gross, which every payment and reversal changes.
    #[ts(as = "Hex")]
    pub(crate) gross: B256,
}

/// A withdrawal that is not paid out yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Waiting {
    /// Its recipient.
    #[ts(as = "Hex")]
    pub to: Address,
    #[ts(as = "Hex")]
    pub(crate) key: B256,
    #[ts(as = "Hex")]
    pub(crate) amount: B256,
}

impl Waiting {
    /// Whether it is the withdrawal of nothing with which 0.2.0 called one off.
    pub fn is_called_off(&self) -> bool {
        self.key[16..] == [0; 16]
    }
}

impl Due {
    /// Whether the two pay out the same.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        (&self.runs, self.withdrawal) == (&other.runs, other.withdrawal)
    }

    /// Each once.
    pub fn periods(&self) -> Vec<PayPeriod> {
        let mut periods = Vec::<PayPeriod>::new();
        for run in &self.runs {
            if !periods.iter().any(|it| it.is_same(&run.period)) {
                periods.push(run.period);
            }
        }
        periods
    }
}

impl<H: Host> Firm<H> {
    /// What is due now.
    pub async fn due(&self) -> Result<Due, Error> {
        let version = self.view_if_known(Contract::duesCall {}).await?.map_or(0, |it| it.version);
        Ok(Due { version, ..self.due_and_summary().await?.0 })
    }

    /// Whether the withdrawal that waits is from before a restore of the ledger. Nothing is paid until it is called off.
    pub async fn is_withdrawal_void(&self) -> Result<bool, Error> {
        Ok(self.view_if_known(Contract::isWithdrawalVoidCall {}).await? == Some(true))
    }

    /// Both of one block, without the version.
    pub(crate) async fn due_and_summary(&self) -> Result<(Due, Summary), Error> {
        let mut summary = self.summary().await?;
        loop {
            let numbers = summary.fundedRuns.to::<u32>() + 1..=summary.runs.to();
            let runs = numbers.clone().map(|run| Contract::runOfCall { number: U24::from(run) }.abi_encode());
            let own =
                [Contract::summaryCall {}.abi_encode(), Contract::pendingWithdrawalCall {}.abi_encode()];
            let outputs =
                self.host.view(self.address, own.into_iter().chain(runs).map(Into::into).collect()).await?;
            let asked = std::mem::replace(&mut summary, decode::<Contract::summaryCall>(&outputs[0])?);
            if (asked.fundedRuns, asked.runs) != (summary.fundedRuns, summary.runs) {
                continue;
            }
            let it = decode::<Contract::pendingWithdrawalCall>(&outputs[1])?;
            let waiting = Waiting { to: it.to, key: it.idempotencyKey, amount: it.amount };
            let mut due = Due { withdrawal: (!it.to.is_zero()).then_some(waiting), ..Due::default() };
            for (run, output) in numbers.zip(&outputs[2..]) {
                let it = decode::<Contract::runOfCall>(output)?;
                let run =
                    DueRun { run, period: PayPeriod::of(&it), payments: it.payments, gross: it.books[0] };
                due.runs.extend((it.payments != 0).then_some(run));
            }
            return Ok((due, summary));
        }
    }
}
