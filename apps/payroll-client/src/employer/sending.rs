//! Sending the steps of an approval.

use std::{cell::Cell, collections::BTreeSet};

use alloy_primitives::{Bytes, Log};
use futures::{StreamExt, stream};

use super::{Employer, Sent};
use crate::{
    Error, Host, HostError, Job, Prepared, Progress,
    abi::{Contract, Contract::ContractErrors as Refusal},
    bindings, checks_in,
    firm::events,
};

/// Enough to fill every block while the earlier ones become final.
const STEPS_IN_FLIGHT: usize = 256;

impl<H: Host> Employer<H> {
    /// After a failure no more steps are sent, and those on their way are awaited, so none lands after the error.
    pub(super) async fn send_steps(
        &self,
        job: &Job,
        prepared: &Prepared,
        signatures: [Bytes; 2],
        report: impl Fn(Progress),
    ) -> Result<Sent, Error> {
        let mut sent = Sent::default();
        let (firm, has_failed) = (self.firm.address(), Cell::new(false));
        let send = |(data, gas)| self.send_step(job, prepared, data, gas);
        // A stage begins only once all of the one before it is final.
        let [of_firm, of_workers] = prepared.renewals;
        let stages = [(0, of_firm), (of_firm, of_workers), (of_firm + of_workers, usize::MAX)];
        let mut outcomes = stream::iter(stages).flat_map(|(first, count)| {
            let transactions = prepared.transactions(signatures.clone()).skip(first).take(count);
            stream::iter(transactions.take_while(|_| !has_failed.get()))
                .map(send)
                .buffer_unordered(STEPS_IN_FLIGHT)
        });
        let (mut progress, mut failure) = (Progress { done: 0, total: prepared.steps() }, None);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(logs) => {
                    sent.steps += events::<Contract::StepDone>(firm, &logs).count();
                    sent.hires += events::<Contract::Hired>(firm, &logs).count();
                    for payment in events::<Contract::Posted>(firm, &logs).filter(|it| !it.isReversal) {
                        sent.payments += 1;
                        sent.confirmed.insert(bindings::row_id(payment.net.as_slice()));
                    }
                    sent.checks.extend(checks_in(firm, &logs));
                    progress.done += 1;
                    report(progress);
                }
                Err(error) if failure.is_none() || matches!(error, Error::Host(HostError::Unknown(_))) => {
                    failure = Some(error)
                }
                Err(_) => {}
            }
            has_failed.set(failure.is_some());
        }
        match failure {
            None => Ok(sent),
            Some(error) if progress.done == 0 => Err(error),
            Some(error) => Err(Error::Stopped { progress, cause: error.into() }),
        }
    }

    async fn send_step(
        &self,
        job: &Job,
        prepared: &Prepared,
        data: Bytes,
        mut gas: Option<u64>,
    ) -> Result<Vec<Log>, Error> {
        let mut covered = BTreeSet::new();
        loop {
            match (
                self.firm.host.send(self.firm.address(), data.clone(), gas).await.map_err(Error::from),
                job,
            ) {
                // The formula may fall short on a chain with other prices.
                (Err(Error::Host(HostError::Reverted(reason))), _) if reason.is_empty() && gas.is_some() => {
                    gas = None
                }
                // An advance came first. A cover holds for ever, so each worker can cause this once.
                (Err(Error::Refused(Refusal::CoverMissing(it))), Job::Pay(payday))
                    if covered.insert(it.account) =>
                {
                    self.ready_workers(payday, prepared, Some(it.account)).await?
                }
                (sent, _) => return sent,
            }
        }
    }
}
