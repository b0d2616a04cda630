//! What the employer of an old firm can still change, and how it sends that.

use std::sync::Arc;

use alloy_primitives::Address;
use alloy_sol_types::SolCall;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use veilpay_chain::{Pending, SendError, Sender, Tag, Tx};
use veilpay_protocol::Identity;

use super::{
    Firm, Totals,
    contract::{Payroll, Run},
};
use crate::{
    Error, Micros,
    outcome::{refusing_for_good, within},
};

/// Enough to prove one batch while others wait for a block, and few enough not to crowd the ledger's pool.
const BATCHES_IN_FLIGHT: usize = 4;
/// Added to an estimate, since an advance may settle first. A dismissal then runs more programs.
const SPARE_GAS: u64 = 500_000;

/// The employer of a firm of the first release.
#[derive(Clone)]
pub struct Employer {
    pub(super) firm: Firm,
    pub(super) identity: Arc<Identity>,
    sender: Sender,
}

impl Employer {
    /// Fails unless `identity` is the firm's employer.
    pub fn new(firm: Firm, identity: Arc<Identity>) -> Result<Self, Error> {
        if identity.address() != firm.employer() {
            return Err(Error::NotEmployer { account: identity.address(), employer: firm.employer() });
        }
        Ok(Self { sender: firm.sender(identity.clone()), firm, identity })
    }

    /// The firm that it runs.
    pub fn firm(&self) -> &Firm {
        &self.firm
    }

    /// Opens the totals of a run, by default the latest.
    pub async fn totals(&self, run: Option<u32>) -> Result<Totals, Error> {
        self.firm.totals(&self.identity, run).await
    }

    /// Opens the treasury as it stands, with every deposit and payment that is in a block.
    pub async fn treasury(&self) -> Result<Micros, Error> {
        self.firm.treasury(&self.identity).await
    }

    /// Ends a worker's pay, and charges any advances to the treasury.
    pub async fn dismiss(&self, account: Address) -> Result<(), Error> {
        let is_done = || async {
            let worker = self.firm.view_final(Payroll::workerOfCall { account }).await?;
            Ok(!worker.employed && !worker.salary.is_zero())
        };
        self.transact_unless(is_done, Payroll::dismissCall { account }).await
    }

    /// Ends an unfinished run for good. Gives the run as it was left.
    pub async fn abandon(&self, run: u32) -> Result<Run, Error> {
        let record = || self.firm.view_final(Payroll::runOfCall { run });
        let is_done = || async { Ok(record().await?.isAbandoned) };
        self.transact_unless(is_done, Payroll::abandonRunCall { run }).await?;
        record().await.map_err(Error::after_change)
    }

    /// For a last run that belongs to the next tax year.
    pub async fn start_year(&self, year: u16) -> Result<(), Error> {
        self.wait_for_earlier().await?;
        let is_done = || async { Ok(self.firm.view_final(Payroll::yearCall {}).await? == year) };
        let checked = self.firm.view_final(Payroll::latestRunCall {}).await?;
        self.transact_unless(is_done, Payroll::startYearCall { year_: year, checkedRun: checked }).await
    }

    /// Withdraws all that an auditor or a tax authority was granted, and says whether there was anything.
    ///
    /// It is sent even if there is nothing, since it also voids a grant that is held up on its way to the ledger.
    pub async fn revoke(&self, reader: Address) -> Result<bool, Error> {
        self.wait_for_earlier().await?;
        let had_access = self.firm.discloses_to(reader).await?;
        loop {
            self.transact(Payroll::revokeAccessCall { reader }).await?;
            if !self.firm.discloses_to(reader).await.map_err(Error::after_change)? {
                return Ok(had_access);
            }
        }
    }

    /// Makes a change, unless the final state shows it as done.
    pub(super) async fn transact_unless<F: Future<Output = Result<bool, Error>>>(
        &self,
        is_done: impl Fn() -> F,
        call: impl SolCall,
    ) -> Result<(), Error> {
        self.wait_for_earlier().await?;
        if is_done().await? {
            return Ok(());
        }
        match self.transact(call).await {
            // Another process may have been making the same change.
            Err(refusal @ Error::Refused(_)) => {
                self.wait_for_earlier().await?;
                if is_done().await? { Ok(()) } else { Err(refusal) }
            }
            sent => sent,
        }
    }

    /// The gas is estimated, so a refusal comes before anything is sent.
    pub(super) async fn transact(&self, call: impl SolCall) -> Result<(), Error> {
        self.finalized(&self.send(Tx::call(self.firm.address(), &call).spare_gas(SPARE_GAS)).await?).await
    }

    /// Returns once all are final. After a refusal, none lands later.
    pub(super) async fn send_batches(
        &self,
        batches: Vec<impl Future<Output = Result<Tx, Error>>>,
    ) -> Result<(), Error> {
        let has_several = batches.len() > 1;
        let sends = Vec::from_iter(batches.into_iter().map(|tx| async {
            let pending = self.send(tx.await?).await?;
            within(self.firm.timeout, pending.included()).await?;
            Ok(pending)
        }));
        let included = stream::iter(sends).buffered(BATCHES_IN_FLIGHT);
        // Waiting for finality must not slow the sending, so any number of batches may do it at once.
        match included.try_for_each_concurrent(None, |it| async move { self.finalized(&it).await }).await {
            Err(error) if has_several => Err(self.stop(error).await),
            sent => sent,
        }
    }

    /// One batch has failed, and others may be on their way. Nothing may land after a refusal was reported.
    async fn stop(&self, error: Error) -> Error {
        if matches!(error, Error::Unknown(_) | Error::Send(SendError::Halted(_))) {
            return error;
        }
        match self.wait_for_earlier().await {
            Ok(()) if error.is_failed_read() => Error::Unknown(format!("{error}; some workers may be done")),
            Ok(()) => Error::Stopped(Box::new(error)),
            Err(_) => Error::Unknown(format!("{error}, and other batches are still on their way")),
        }
    }

    pub(super) async fn send(&self, tx: Tx) -> Result<Pending, Error> {
        let send = || self.sender.send(tx.clone()).err_into();
        refusing_for_good(self.firm.timeout, send, || self.sender.simulate(&tx, Tag::Finalized).err_into())
            .await
    }

    pub(super) async fn finalized(&self, pending: &Pending) -> Result<(), Error> {
        within(self.firm.timeout, pending.finalized()).await.map(drop)
    }

    /// An interrupted process may have left transactions on their way.
    pub(super) async fn wait_for_earlier(&self) -> Result<(), Error> {
        within(self.firm.timeout, self.sender.wait_for_earlier()).await.map(drop)
    }
}
