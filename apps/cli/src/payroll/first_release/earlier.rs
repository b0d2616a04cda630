//! What a firm that has moved still keeps in its firm of the first release. No other file joins the two.
//!
//! The old contract knows only the keys that it knew before the move. Whatever another key cannot read there is said
//! to be missing, and is never taken for nothing.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde_json::json;
use veilpay_payroll::{self as old, Micros, Native, Taxes};
use veilpay_payroll_client::{Error, Firm, Host, Lines, PayPeriod};
use veilpay_protocol::Address;

use crate::{
    exit::Exit,
    output::Output,
    payroll::{office::Office, party::Party, periods::Selection, statements::shown, table::Table},
};

/// What a worker got in a year before the move.
#[derive(Clone, Copy, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "a command has one")]
pub enum Part {
    /// With the bonuses in it.
    Known(Lines, Micros),
    Absent,
    /// Only a former key can read it.
    Unreadable,
}

impl Part {
    pub fn known(self) -> (Lines, Micros) {
        if let Self::Known(lines, bonuses) = self { (lines, bonuses) } else { Default::default() }
    }
}

/// The old firm, if there is one. Any contract can be named as a predecessor, and this checks that it is genuine.
async fn old_firm(firm: &Firm<Native>, party: &Party) -> Result<Option<old::Firm>> {
    match firm.summary().await?.predecessor {
        Address::ZERO => Ok(None),
        predecessor => Ok(Some(party.old_firm(predecessor).await?)),
    }
}

pub async fn year(firm: &Firm<Native>, party: &Party, account: Address, year: u16) -> Result<Part> {
    if firm.paid_before_move(year, &[account]).await?.is_empty() {
        return Ok(Part::Absent);
    }
    if account != party.identity()?.address() {
        return Ok(Part::Unreadable);
    }
    let predecessor = firm.summary().await?.predecessor;
    let (lines, bonuses) = super::worker::year(party, predecessor, year).await?;
    Ok(Part::Known(lines, bonuses))
}

/// The old firm and the run there that `which` means, for a selection that the new firm does not have. The run is
/// `None` for the latest. With a worker, only the runs that paid it count.
pub async fn run(
    firm: &Firm<Native>,
    party: &Party,
    which: &Selection,
    worker: Option<Address>,
    output: Output,
) -> Result<Option<(old::Firm, Option<u32>)>> {
    let Some(old) = old_firm(firm, party).await? else { return Ok(None) };
    let run = match (which.of_first_release(), which.ordinary_days()) {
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
    output.progress(format!("Looking in the firm that this one moved from, {}", old.address()));
    Ok(Some((old, run)))
}

/// Shows a payslip that the new firm does not have.
pub async fn payslip(
    firm: &Firm<Native>,
    party: &Party,
    account: Address,
    which: &Selection,
    output: Output,
) -> Result<()> {
    match run(firm, party, which, Some(account), output).await? {
        Some((old, run)) if account == party.identity()?.address() => {
            super::worker::payslip(party, old.address(), run, output).await
        }
        Some((old, run)) if old.has_paid(account, run).await? => Err(Error::Unreadable(account).into()),
        _ => Err(old::Error::NoPayslip(account).into()),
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

/// `veilpay payroll statements` at the old address, for the key that ran it.
pub async fn statements(old: &old::Firm, party: &Party, year: u16, output: Output) -> Result<()> {
    let mut table = Table::of_workers(shown(Lines::default()).map(|(name, _)| name));
    for (worker, lines) in years(old, party, year, output).await? {
        table.push("", worker, shown(Lines::default()).enumerate().map(|(index, _)| json!(lines.get(index))));
    }
    output.result(&table)
}

/// The lines of a statement for everyone whom the old firm paid in a year. Each list ends where this key can tell no more.
async fn years(
    old: &old::Firm,
    party: &Party,
    year: u16,
    output: Output,
) -> Result<BTreeMap<Address, Vec<Micros>>> {
    let mut years = old.years(party.identity()?, year).await?;
    if years.values().any(Vec::is_empty) {
        output.warn(format!(
            "some rows are empty, since this key cannot read their pay from before the firm moved. {}",
            how_to_grant(old, party.identity()?.address(), year)
        ));
    } else if years.values().any(|it| it.len() < old::YEAR_LINES) {
        output.warn(
            "the old firm changed its rates, so those whom it paid have only their gross and taxes. Each \
                 worker's own `veilpay payslip --year` has the rest",
        );
    }
    for lines in years.values_mut() {
        if let [gross, federal, state, social, retirement] = lines[..] {
            let net = Micros(gross.0 - federal.0 - state.0 - social.0 - retirement.0);
            let all = Lines { gross, federal, state, social, retirement, net, ..Lines::default() };
            *lines = shown(all).map(|(_, amount)| amount).collect();
        }
    }
    Ok(years)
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

/// For the key that ran the old firm, once it has handed the new one over. It gives the new employer copies of every
/// worker's years, which is all that the old contract can give another key.
pub async fn hand_over(firm: &Firm<Native>, party: &Party, output: Output) -> Result<()> {
    let (own, officers) = (party.identity()?, firm.summary().await?.officers);
    let old = old_firm(firm, party).await?;
    let Some(old) = old.filter(|it| it.employer() == own.address() && it.employer() != officers.employer)
    else {
        return Ok(());
    };
    let is_wallet =
        !party.host().await?.codes(&[officers.employer]).await.map_err(Error::from)?[0].is_empty();
    let heir = if is_wallet { officers.reader } else { officers.employer };
    if old.has_hired(heir).await? {
        output.warn(format!(
            "{heir} worked for the old firm, which grants nothing to its staff. For the years before the move, run \
             `veilpay payroll statements --payroll {}` with this key",
            old.address()
        ));
    } else if heir != own.address() {
        output.progress(format!("Letting {heir} read the workers' years from before the firm moved"));
        old::Employer::new(old, own)?.grant_all_years(heir).await?;
    }
    Ok(())
}

impl Office<'_> {
    pub(super) async fn old_firm(&self) -> Result<Option<old::Firm>> {
        old_firm(self.firm(), &self.at.party).await
    }

    /// `None` unless this key ran the old firm.
    fn as_employer_of(&self, old: &old::Firm) -> Result<Option<old::Employer>> {
        Ok(old::Employer::new(old.clone(), self.at.party.identity()?).ok())
    }

    pub async fn years_before_move(&self, year: u16) -> Result<BTreeMap<Address, Vec<Micros>>> {
        let Some(old) = self.old_firm().await? else { return Ok(BTreeMap::new()) };
        years(&old, &self.at.party, year, self.output).await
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
        if let Err(Error::NotAWorker(_)) = self.firm().account_of(worker).await
            && let Some(old) = former_employer(self.firm(), &self.at.party, worker).await?
        {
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
