//! Deciding what may be paid for good. A funding covers all that is due, so it must end no hold unasked.

use alloy_primitives::aliases::U24;
use alloy_sol_types::SolEvent;

use super::{Employer, Sent};
use crate::{
    Due, Error, Host, Payday,
    abi::{Contract, Contract::ContractErrors as Refusal, Holds::Dues},
    firm::events,
};

/// Where a file's payments stand.
struct Position {
    due: Due,
    /// Some of them are due.
    is_due: bool,
    /// Those of their runs that the next funding would pay.
    unheld: Vec<U24>,
    /// Why paying them would also pay what must wait.
    obstacle: Option<Error>,
}

impl<H: Host> Employer<H> {
    /// Pays just what was `seen` to be due, for good, and funds any new credit limits. Either officer may.
    pub async fn release(&self, seen: &Due) -> Result<(), Error> {
        match self.try_release(seen, true).await {
            // Another release came first.
            Err(Error::Refused(Refusal::StaleTreasury(_) | Refusal::StaleDues(_)))
                if self.is_paid(seen).await? =>
            {
                Ok(())
            }
            released => released,
        }
    }

    /// Whether there was anything, and all of it was paid just as it was seen.
    async fn is_paid(&self, seen: &Due) -> Result<bool, Error> {
        let (firm, funded) = (&self.firm, self.firm.summary().await?.fundedRuns.to());
        for it in &seen.runs {
            if it.run > funded || firm.run(it.run).await?.books[0] != it.gross {
                return Ok(false);
            }
        }
        match seen.withdrawal {
            Some(it) => self.is_done(it.key).await,
            None => Ok(!seen.runs.is_empty()),
        }
    }

    /// A run that an officer has stopped is released only if that very thing `is_asked`.
    async fn try_release(&self, seen: &Due, is_asked: bool) -> Result<(), Error> {
        let firm = &self.firm;
        let is_approver = firm.summary().await?.officers.approver == firm.host.actor();
        self.take_deposits().await?;
        // Read first, so that the contract refuses this version after any change that the comparison misses.
        let dues = firm.dues().await?;
        let (due, summary) = firm.due_and_summary().await?;
        if due != *seen {
            return Err(Error::Refused(Refusal::StaleDues(Contract::StaleDues)));
        }
        stop_in(dues.as_ref().filter(|_| !is_asked)).map_or(Ok(()), Err)?;
        if summary.fundedRuns == summary.runs && !summary.awaitsFunding {
            return self.free_reserves().await;
        }
        // The proof comes first, so that a treasury which is short leaves the holds as they are.
        let checks = match (is_approver, dues.as_ref().map_or(0, |it| it.requestedAt)) {
            (false, _) => self.request_funding(&summary, self.remittance(&summary).await?).await?,
            (true, 0) => return Err(Error::NoProofOfFunds),
            (true, block) => {
                let topics = vec![Some(Contract::FundingRequested::SIGNATURE_HASH)];
                let logs = firm.host.logs(block, firm.address(), topics).await?;
                let requests =
                    events::<Contract::FundingRequested>(firm.address(), logs.iter().map(|it| &it.log));
                requests.last().ok_or(Error::NoProofOfFunds)?.checks
            }
        };
        // The proof that an approver was left may be days old, and a release renews it.
        if let Some(dues) = dues.filter(|it| is_approver || !it.heldRuns.is_empty()) {
            self.send_as_officer(Contract::releaseCall { version: dues.version }).await?;
        }
        self.finalize_funding(checks).await?;
        if !summary.reserved.is_zero() {
            // All is paid whatever becomes of this, and the next release makes up for it.
            let _ = self.free_reserves().await;
        }
        Ok(())
    }

    /// Holds those of a file's payments that were made without a hold, and are still due.
    pub(super) async fn hold(&self, payday: &Payday) -> Result<(), Error> {
        let runs = self.position(payday).await?.unheld;
        if runs.is_empty() {
            return Ok(());
        }
        self.send_as_officer(Contract::holdCall { runs }).await
    }

    /// Fails if a file that is not held could not be paid for good without paying something else.
    pub async fn check_release(&self, payday: &Payday) -> Result<(), Error> {
        self.position(payday).await?.obstacle.map_or(Ok(()), Err)
    }

    /// Pays a file that was sent for good, unless it is held. Says whether all of it is paid, and just as it says.
    pub async fn release_file(&self, payday: &Payday, sent: &Sent) -> Result<bool, Error> {
        let Position { due, is_due, obstacle, .. } = self.position(payday).await?;
        // After that look, since a release names only what it saw.
        self.confirm(payday, sent.confirmed.clone(), sent.steps).await?;
        if !is_due || payday.is_held {
            return Ok(!is_due);
        }
        obstacle.map_or(Ok(()), Err)?;
        match self.try_release(&due, false).await {
            // Another clerk has released them, and may have reversed some first.
            Err(Error::Refused(Refusal::StaleTreasury(_) | Refusal::StaleDues(_)))
                if !self.position(payday).await?.is_due =>
            {
                self.confirm(payday, sent.confirmed.clone(), sent.steps).await.map(|_| true)
            }
            released => released.map(|()| true),
        }
    }

    /// A second approver can open no treasury. So that it can release a hold alone, the employer leaves it a proof.
    pub async fn leave_proof(&self) -> Result<(), Error> {
        let summary = self.firm.summary().await?;
        if summary.officers.approver.is_zero() || summary.officers.employer != self.firm.host.actor() {
            return Ok(());
        }
        match self.firm.dues().await? {
            Some(dues) if dues.requestedAt == 0 && !dues.heldRuns.is_empty() => {
                self.request_funding(&summary, self.remittance(&summary).await?).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    async fn position(&self, payday: &Payday) -> Result<Position, Error> {
        let due = self.firm.due().await?;
        if due.runs.is_empty() {
            return Ok(Position { due, is_due: false, unheld: Vec::new(), obstacle: None });
        }
        let dues = self.firm.dues().await?;
        let (stop, held) = (stop_in(dues.as_ref()), dues.map(|it| it.heldRuns));
        let standings = self.firm.standings(&payday.period, &self.accounts(&payday.rows).await?).await?;
        let own = |run: u32| standings.iter().filter(|it| it.entry.run.to::<u32>() == run).count();
        let is_held = |run: u32| held.as_ref().is_none_or(|held| held.contains(&U24::from(run)));
        let unheld = due.runs.iter().filter(|it| own(it.run) != 0 && !is_held(it.run));
        let unheld = unheld.map(|it| U24::from(it.run)).collect();
        let obstacle = due.runs.iter().find(|it| {
            !it.period.is_same(&payday.period) || is_held(it.run) && own(it.run) < it.payments as usize
        });
        let (obstacle, is_due) = (
            obstacle.map(|it| Error::OthersDue(it.period)).or(stop),
            due.runs.iter().any(|it| own(it.run) != 0),
        );
        Ok(Position { due, is_due, unheld, obstacle })
    }
}

fn stop_in(dues: Option<&Dues>) -> Option<Error> {
    dues.is_some_and(|it| !it.stoppedRun.is_zero()).then_some(Error::RunStopped)
}
