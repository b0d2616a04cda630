//! Deciding what may be paid for good. A funding covers all that is due, so it must end no hold unasked.

use alloy_primitives::{B256, aliases::U24};
use alloy_sol_types::SolEvent;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::Micros;

use super::{Employer, Sent};
use crate::{
    Due, Error, Host, Lines, Payday,
    abi::{Contract, Contract::ContractErrors as Refusal, Holds::Dues},
    firm::{events, in_parallel},
    overtaken::unless_done,
};

/// What a release is for. It pays nothing that was stopped or voided, unless that is the very thing.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asked {
    Runs,
    File,
    Withdrawal,
}

/// What a release would pay out.
#[derive(Debug, PartialEq, Eq, Serialize, TS)]
pub struct Cost {
    /// The gross pay and reimbursements of each run that is due.
    pub runs: Vec<Micros>,
    /// `None` if there is none, or if its amount was shown to nobody.
    pub withdrawal: Option<Micros>,
    /// `None` if a part is unknown.
    pub total: Option<Micros>,
}

/// Where a file's payments stand.
struct Position {
    due: Due,
    /// The runs in which some of them are due.
    runs: Vec<U24>,
    /// Those of their runs that the next funding would pay.
    unheld: Vec<U24>,
    /// Why paying them would also pay what must wait.
    obstacle: Option<Error>,
}

impl Position {
    fn is_due(&self) -> bool {
        !self.runs.is_empty()
    }
}

impl<H: Host> Employer<H> {
    /// The amounts of just what was `seen` to be due. Only the employer can open them.
    pub async fn cost_of(&self, seen: &Due) -> Result<Cost, Error> {
        let (firm, reader) = (&self.firm, self.reader().await?);
        let runs = in_parallel(seen.runs.iter().map(async |it| {
            let (record, books) = self.open_books(it.run).await?;
            if record.books[0] != it.gross {
                return Err(Error::Refused(Refusal::StaleDues(Contract::StaleDues)));
            }
            let lines = Lines::new(&books[..6], &books[7..]);
            Ok(Micros(lines.gross.0 + lines.reimbursement.0))
        }));
        let (runs, ()) = futures::try_join!(runs, self.refuse_bad_proofs())?;
        let withdrawal = match seen.withdrawal {
            Some(it) if firm.has_granted(reader, &[it.amount]).await? => {
                Some(Micros(firm.open_list(reader, &[it.amount]).await?[0]))
            }
            _ => None,
        };
        let is_known = withdrawal.is_some() || seen.withdrawal.is_none();
        let total = is_known.then(|| Micros(runs.iter().chain(&withdrawal).map(|it| it.0).sum()));
        Ok(Cost { runs, withdrawal, total })
    }

    /// Pays just what was `seen` to be due, for good, and funds any new credit limits. Either officer may.
    pub async fn release(&self, seen: &Due) -> Result<(), Error> {
        self.release_as(seen, Asked::Runs).await
    }

    pub(super) async fn release_as(&self, seen: &Due, asked: Asked) -> Result<(), Error> {
        let instead = async { Ok(self.is_paid(seen).await?.then_some(())) };
        unless_done(self.try_release(seen, asked, &[]).await, instead).await?;
        self.after_release().await;
        Ok(())
    }

    /// Whether all was paid just as it was seen.
    async fn is_paid(&self, seen: &Due) -> Result<bool, Error> {
        let (firm, (due, summary)) = (&self.firm, self.firm.due_and_summary().await?);
        for it in &seen.runs {
            if it.run > summary.fundedRuns.to() || firm.run(it.run).await?.books[0] != it.gross {
                return Ok(false);
            }
        }
        match seen.withdrawal {
            Some(it) => self.is_done(it.key).await,
            None => Ok(!seen.runs.is_empty() || due.is_same(seen) && !summary.awaitsFunding),
        }
    }

    /// `requested` are the checks of a funding that the last batch has asked for, or none.
    async fn try_release(&self, seen: &Due, asked: Asked, requested: &[B256]) -> Result<(), Error> {
        let firm = &self.firm;
        let is_approver = firm.summary().await?.officers.approver == firm.host.actor();
        self.take_deposits().await?;
        let dues = firm.dues().await?;
        let (due, summary) = firm.due_and_summary().await?;
        if !due.is_same(seen) {
            return Err(Error::Refused(Refusal::StaleDues(Contract::StaleDues)));
        }
        self.stop_in(&due, &dues, asked).await?.map_or(Ok(()), Err)?;
        if summary.fundedRuns == summary.runs && !summary.awaitsFunding {
            return self.free_reserves().await;
        }
        if !requested.is_empty() && dues.requestedAt != 0 && dues.heldRuns.is_empty() {
            match self.finalize_funding(requested.to_vec()).await {
                // Something has changed the treasury since, and the present request is another's.
                Err(Error::Refused(Refusal::StaleTreasury(_))) => {}
                finalized => return finalized,
            }
        }
        // The proof comes first, so that a treasury which is short leaves the holds as they are.
        let checks = match (is_approver, dues.requestedAt) {
            (false, _) => self.request_funding(&summary).await?,
            (true, 0) => return Err(Error::NoProofOfFunds),
            (true, block) => {
                let topics = vec![Some(Contract::FundingRequested::SIGNATURE_HASH)];
                let logs = firm.host.logs(block, firm.address(), topics).await?;
                let requests =
                    events::<Contract::FundingRequested>(firm.address(), logs.iter().map(|it| &it.log));
                requests.last().ok_or(Error::NoProofOfFunds)?.checks
            }
        };
        if dues.heldRuns.is_empty() && !is_approver {
            return self.finalize_funding(checks).await;
        }
        let call = |it: &[_]| Contract::releaseAndFinalizeCall {
            version: seen.version,
            checks: checks.clone(),
            signatures: it.to_vec(),
        };
        firm.with_attestations(&checks, |it| self.send_as_officer(call(&it))).await
    }

    /// All is paid whatever becomes of this, and the next release makes up for it.
    async fn after_release(&self) {
        let _ = self.free_reserves().await;
    }

    /// Holds a file's payments that are due. If that `is_all` that was asked, it also stops those that were sent with a
    /// hold, since a pay or a release that would end it may be running.
    pub(super) async fn hold(&self, payday: &Payday, is_all: bool) -> Result<(), Error> {
        let position = self.position(payday).await?;
        let runs = if is_all { position.runs } else { position.unheld };
        if runs.is_empty() {
            return Ok(());
        }
        self.send_as_officer(Contract::holdCall { runs }).await
    }

    /// Fails if a file that is not held could not be paid for good without paying something else. Unless it `has_more`
    /// payments to make, only those that are due count, and the treasury must cover them.
    pub async fn check_release(&self, payday: &Payday, has_more: bool) -> Result<(), Error> {
        let position = self.position(payday).await?;
        if !has_more && !position.is_due() {
            return Ok(());
        }
        position.obstacle.map_or(Ok(()), Err)?;
        match if has_more { Ok(()) } else { self.check_funds(Micros(0)).await } {
            Err(Error::OverTreasury { funds, .. }) => Err(Error::TreasuryShort(Micros(-funds.free().0))),
            checked => checked,
        }
    }

    /// Pays a file that was sent for good, unless it is held. Says whether all of it is paid, and just as it says.
    pub async fn release_file(&self, payday: &Payday, sent: &Sent) -> Result<bool, Error> {
        let position = self.position(payday).await?;
        // After that look, since a release names only what it saw.
        self.confirm(payday, sent.confirmed.clone(), sent.steps).await?;
        if !position.is_due() || payday.is_held {
            return Ok(!position.is_due());
        }
        position.obstacle.map_or(Ok(()), Err)?;
        let instead = async {
            if self.position(payday).await?.is_due() {
                return Ok(None);
            }
            // Whoever released them may have reversed some first.
            self.confirm(payday, sent.confirmed.clone(), sent.steps).await.map(|_| Some(()))
        };
        unless_done(self.try_release(&position.due, Asked::File, &sent.checks).await, instead).await?;
        self.after_release().await;
        Ok(true)
    }

    /// A second approver can open no treasury. So that it can release a hold alone, the employer leaves it a proof.
    pub async fn leave_proof(&self) -> Result<(), Error> {
        let summary = self.firm.summary().await?;
        if summary.officers.approver.is_zero() || summary.officers.employer != self.firm.host.actor() {
            return Ok(());
        }
        let dues = self.firm.dues().await?;
        if dues.requestedAt == 0 && !dues.heldRuns.is_empty() {
            self.request_funding(&summary).await?;
        }
        Ok(())
    }

    async fn position(&self, payday: &Payday) -> Result<Position, Error> {
        let due = self.firm.due().await?;
        let dues = self.firm.dues().await?;
        let stop = self.stop_in(&due, &dues, Asked::File).await?;
        if due.runs.is_empty() {
            return Ok(Position { due, runs: Vec::new(), unheld: Vec::new(), obstacle: stop });
        }
        let standings = self.firm.standings(&payday.period, &self.accounts(&payday.rows).await?).await?;
        let own = |run: u32| standings.iter().filter(|it| it.entry.run.to::<u32>() == run).count();
        let is_held = |run: u32| dues.heldRuns.contains(&U24::from(run));
        let runs = Vec::from_iter(due.runs.iter().filter(|it| own(it.run) != 0).map(|it| U24::from(it.run)));
        let unheld = runs.iter().copied().filter(|it| !is_held(it.to())).collect();
        let obstacle = due.runs.iter().find(|it| {
            !it.period.is_same(&payday.period) || is_held(it.run) && own(it.run) < it.payments as usize
        });
        let obstacle = obstacle.map(|it| Error::OthersDue(it.period)).or(stop);
        Ok(Position { due, runs, unheld, obstacle })
    }

    async fn stop_in(&self, due: &Due, dues: &Dues, asked: Asked) -> Result<Option<Error>, Error> {
        if let Some(waiting) = due.withdrawal
            && self.firm.is_withdrawal_void().await?
        {
            return Ok(Some(Error::Refused(Refusal::WithdrawalVoid((waiting.to,).into()))));
        }
        Ok((asked != Asked::Runs && !dues.stoppedRun.is_zero()).then_some(Error::RunStopped))
    }
}
