//! The runs, debts and grants that a firm which has moved still keeps in its firm of the first release.
//!
//! They take the old contract's own client. Years and references are joined in the shared one.

use std::path::PathBuf;

use anyhow::{Context, Result};
use veilpay_payroll::{Native, Taxes, first_release as old, sheet::Layout};
use veilpay_payroll_client::{Error, Firm, Job, OldBonuses, PayPeriod};
use veilpay_protocol::Address;

use crate::{
    exit::Exit,
    output::Output,
    payroll::{file::FileArgs, office::Office, party::Party, results::Done, selection::Selection},
};

/// A run from before the move. Its number is `None` for the latest.
pub struct Run {
    pub firm: old::Firm,
    pub number: Option<u32>,
}

/// The old firm, if there is one. Any contract can be named as a predecessor, and this checks that it is genuine.
async fn old_firm(firm: &Firm<Native>, party: &Party) -> Result<Option<old::Firm>> {
    match firm.summary().await?.predecessor {
        Address::ZERO => Ok(None),
        predecessor => Ok(Some(party.old_firm(predecessor).await?)),
    }
}

/// The run of the old firm that `which` could mean. With a worker, only the runs that paid it count.
pub async fn run(
    firm: &Firm<Native>,
    party: &Party,
    which: &Selection,
    worker: Option<Address>,
) -> Result<Option<Run>> {
    let Some(old) = old_firm(firm, party).await? else { return Ok(None) };
    let run = match (which.of_first_release(), which.ordinary_days()) {
        (Ok(Some(run)), _) if !firm.had_run_before_move(run).await? => return Ok(None),
        (Ok(run), _) => run,
        (_, Some(days)) if PayPeriod::day(days.first)? < firm.summary().await?.firstDay => {
            match old.runs_for(days, worker).await?[..] {
                [run] => Some(run),
                ref runs => {
                    let listed: String = runs.iter().map(|run| format!(", such as {run}")).take(1).collect();
                    return Err(Exit::BadInput.because(format!(
                        "those days lie before the firm moved, and no single run of the old firm is known to be \
                         for them. Give a number with --run{listed}"
                    )));
                }
            }
        }
        _ => return Ok(None),
    };
    Ok(Some(Run { firm: old, number: run }))
}

/// Shows a payslip that the new firm does not have.
pub async fn payslip(run: Option<Run>, party: &Party, account: Address, output: Output) -> Result<()> {
    match run {
        Some(Run { firm, number }) if account == party.identity()?.address() => {
            super::worker::payslip(party, firm.address(), number, output).await
        }
        Some(Run { firm, number }) if firm.has_paid(account, number).await? => {
            Err(Error::Unreadable(account).into())
        }
        _ => Err(veilpay_payroll::Error::NoPayslip(account).into()),
    }
}

/// For somebody whom the new firm never hired. Gives the old one, if that did.
pub async fn former_employer(
    firm: &Firm<Native>,
    party: &Party,
    account: Address,
) -> Result<Option<Address>> {
    Ok(match old_firm(firm, party).await? {
        Some(old) if old.has_hired(account).await? => Some(old.address()),
        _ => None,
    })
}

/// This authority's copy of what a worker got in a year before the move. `None` if it got nothing.
pub async fn taxes(
    firm: &Firm<Native>,
    party: &Party,
    account: Address,
    year: u16,
    advice: &str,
) -> Result<Option<Taxes>> {
    match old_firm(firm, party).await? {
        Some(old) if !firm.paid_before_move(year, &[account]).await?.is_empty() => {
            super::advise_if_denied(old.taxes(&*party.identity()?, account, year).await, advice).map(Some)
        }
        _ => Ok(None),
    }
}

/// Each file is known by the fingerprint that its runs have.
pub async fn bonuses(employer: &old::Employer, files: &[PathBuf]) -> Result<OldBonuses> {
    let mut bonuses = OldBonuses::new();
    for file in files {
        let rows = FileArgs::plain(file).read(Layout::bonuses)?.rows;
        let runs = employer.runs_of_file(&rows).await?;
        if runs.is_empty() {
            return Err(Exit::BadInput.because(format!(
                "no run of the old firm paid just the workers and bonuses of {}",
                file.display()
            )));
        }
        bonuses
            .extend(runs.into_iter().map(|run| (run, rows.iter().map(|it| (it.worker, it.value)).collect())));
    }
    Ok(bonuses)
}

impl Office<'_> {
    pub async fn old_bonuses(&self, files: &[PathBuf]) -> Result<OldBonuses> {
        if files.is_empty() {
            return Ok(OldBonuses::new());
        }
        match self.old_firm().await?.map(|old| self.as_employer_of(&old)).transpose()?.flatten() {
            Some(employer) => bonuses(&employer, files).await,
            None => {
                Err(Exit::BadInput.because("--old-file takes the key that ran this firm before it moved"))
            }
        }
    }

    pub(super) async fn old_firm(&self) -> Result<Option<old::Firm>> {
        old_firm(self.firm(), &self.at.party).await
    }

    /// `None` unless this key ran the old firm.
    fn as_employer_of(&self, old: &old::Firm) -> Result<Option<old::Employer>> {
        Ok(old::Employer::new(old.clone(), self.at.party.identity()?).ok())
    }

    pub async fn grant_earlier_run(&self, auditor: Address, old: &old::Firm, run: u32) -> Result<()> {
        let job = Job::GrantEarlierRun { auditor, run };
        if self.is_approver() {
            return self.apply(&job).await.map(drop);
        }
        let employer = self.as_employer_of(old)?.ok_or_else(|| {
            Exit::Refused.because(format!(
                "that run is from before the firm moved. The key of {} grants it, with `veilpay payroll grant-auditor \
                 {auditor} --run {run} --payroll {}`",
                old.employer(),
                old.address()
            ))
        })?;
        self.apply(&job).await?;
        employer.grant_auditor(auditor, run).await?;
        self.output.result(&Done::new(format!("{auditor} may read the totals of run {run}.")))
    }

    /// Only once the new firm's part of the grant is final, since that is what an approver signs.
    pub async fn grant_before_move(&self, authority: Address, year: u16, workers: &[Address]) -> Result<()> {
        let workers = self.firm().paid_before_move(year, workers).await?;
        let Some(old) = self.old_firm().await?.filter(|_| !workers.is_empty()) else { return Ok(()) };
        match self.as_employer_of(&old)? {
            Some(employer) => Ok(employer.grant_tax_authority(authority, year, &workers).await?),
            None if old.undisclosed(authority, year, &workers).await?.is_empty() => Ok(()),
            None => Err(Exit::Refused.because(format!(
                "only the pay since the firm moved is granted. {}",
                how_to_grant(&old, authority, year)
            ))),
        }
    }

    /// Says whether the reader held anything there.
    pub async fn revoke_before_move(&self, reader: Address) -> Result<bool> {
        let revoke = async {
            let Some(old) = self.old_firm().await? else { return Ok(false) };
            match self.as_employer_of(&old)? {
                Some(employer) => Ok(employer.revoke(reader).await?),
                None if !old.discloses_to(reader).await? => Ok(false),
                None => Err(Exit::Refused.because(format!(
                    "only the key of {} can, with `veilpay payroll revoke {reader} --payroll {}`",
                    old.employer(),
                    old.address()
                ))),
            }
        };
        revoke.await.context("revoked in this firm, but not in the one that it moved from")
    }

    /// The debts of those who left before the move stay in the old firm.
    pub async fn refuse_former_staff(&self, worker: Address) -> Result<()> {
        let is_former = match self.firm().worker(worker).await {
            Err(Error::NotAWorker(_)) => true,
            // A move that waited for this very debt has copied its debtor.
            own => own?.advances == 0 && self.firm().left_debt_before_move(worker).await?,
        };
        if is_former && let Some(old) = former_employer(self.firm(), &self.at.party, worker).await? {
            return Err(Exit::Refused
                .because(format!("{worker} left before the firm moved, so give --payroll {old}")));
        }
        Ok(())
    }

    pub async fn readers_before_move(&self) -> Result<Vec<Address>> {
        match self.old_firm().await? {
            Some(old) => Ok(old.readers().await?),
            None => Ok(Vec::new()),
        }
    }
}

fn how_to_grant(old: &old::Firm, reader: Address, year: u16) -> String {
    format!(
        "The key of {} grants the earlier pay, with `veilpay payroll grant-tax {reader} FILE --year {year} --payroll {}`",
        old.employer(),
        old.address()
    )
}
