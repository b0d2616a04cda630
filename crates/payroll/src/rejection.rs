//! Finding the amounts that the network rejected, and whose they were.

use std::fmt;

use alloy_primitives::{Address, Log};
use alloy_sol_types::SolEventInterface;
use veilpay_client::InputVerdict;

use crate::{Error, Firm, contract::Payroll::PayrollEvents};

/// An amount whose proof failed, and which the firm's books therefore hold as zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    Salary(Address),
    Limit(Address),
    Bonus { worker: Address, run: u32 },
    Deposit,
    Draw(Address),
}

impl fmt::Display for Rejection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Salary(worker) => write!(f, "the salary of {worker}: set it again before the next pay"),
            Self::Limit(worker) => write!(f, "the credit limit of {worker}: set it again"),
            Self::Bonus { worker, run } => {
                write!(f, "the bonus of {worker}: run {run} paid the salary alone, so add it to the next run")
            }
            Self::Deposit => write!(f, "the deposit: make it again"),
            Self::Draw(worker) => write!(f, "the advance of {worker}: nothing was drawn, so ask again"),
        }
    }
}

impl Firm {
    /// The amounts that the network rejected, among the logs of one transaction to this firm.
    pub async fn rejections(&self, logs: &[Log]) -> Vec<Rejection> {
        let events = logs
            .iter()
            .filter(|log| log.address == self.address())
            .filter_map(|log| PayrollEvents::decode_raw_log(log.topics(), &log.data.data).ok());
        attribute(self.client.judge_inputs(logs).await, events)
    }
}

pub(crate) fn refuse_any(rejections: Vec<Rejection>) -> Result<(), Error> {
    if rejections.is_empty() { Ok(()) } else { Err(Error::Rejected(rejections)) }
}

/// The contract takes inputs in the order of its events, and only a limit may be left out.
fn attribute(verdicts: Vec<InputVerdict>, events: impl Iterator<Item = PayrollEvents>) -> Vec<Rejection> {
    let (mut verdicts, mut found) = (verdicts.into_iter().peekable(), Vec::new());
    for event in events {
        let inputs = match event {
            PayrollEvents::Hired(hired) => {
                vec![
                    (Rejection::Salary(hired.worker), None),
                    (Rejection::Limit(hired.worker), Some(hired.limit)),
                ]
            }
            PayrollEvents::SalaryChanged(changed) => vec![(Rejection::Salary(changed.worker), None)],
            PayrollEvents::LimitChanged(changed) => {
                vec![(Rejection::Limit(changed.worker), Some(changed.limit))]
            }
            PayrollEvents::Paid(paid) => {
                vec![(Rejection::Bonus { worker: paid.worker, run: paid.run }, None)]
            }
            PayrollEvents::Funded(_) | PayrollEvents::TreasuryRestarted(_) => {
                vec![(Rejection::Deposit, None)]
            }
            PayrollEvents::AdvanceRequested(asked) => vec![(Rejection::Draw(asked.worker), None); 2],
            _ => continue,
        };
        for (what, handle) in inputs {
            let verdict = verdicts.next_if(|verdict| handle.is_none_or(|handle| handle == verdict.handle.0));
            found.extend(verdict.filter(|verdict| verdict.is_rejected).map(|_| what));
        }
    }
    found.dedup();
    found
}
