//! `veilpay payroll move` and `correct-move`, and keeping the old firm's commands from undoing a move.

use anyhow::Result;
use jiff::civil::Date;
use veilpay_payroll::{Cents, Micros, Native, first_release::Employer};
use veilpay_payroll_client::{Cutoff, Error, Firm, Job, Move, Stage, check_cutoff};
use veilpay_protocol::Address;

use crate::{
    exit::Exit,
    output::Output,
    payroll::{
        command::{Change, Command},
        founding::introduce,
        office::Office,
        party::AtFirm,
        statements::Summary,
    },
};

pub async fn move_firm(
    at: &AtFirm,
    employer: &Employer,
    name: &str,
    paid_until: Date,
    yes: bool,
    output: Output,
) -> Result<()> {
    let host = at.party.host().await?;
    host.wait_for_earlier().await?;
    let moving = Move::check(host.clone(), employer, paid_until).await?;
    if !matches!(stage(at).await?, Stage::Moved(_)) {
        settle(&moving.cutoff, paid_until, yes, output)?;
    }
    let moved = match employer.move_on(host, &moving, name, |step| output.progress(step)).await {
        Err(veilpay_payroll::Error::Firm(error @ Error::MovedWithOtherDay)) => {
            return Err(Exit::BadInput.because(format!(
                "{error}. At its new address, `veilpay payroll correct-move` changes that"
            )));
        }
        moved => moved?,
    };
    output.result(&Summary::of(moved.firm()).await?)?;
    output.progress("It only keeps books, until `veilpay payroll use-token`.");
    introduce(host.client(), moved.firm().address(), output).await;
    Ok(())
}

fn settle(cutoff: &Cutoff, paid_until: Date, yes: bool, output: Output) -> Result<()> {
    if !yes && !cutoff.doubts.is_empty() {
        return Err(Exit::BadInput.because(format!(
            "nothing was sent, since the new firm could pay for some days again. {} Give a later day, or --yes if \
             nobody was paid for one",
            cutoff.doubts.join(" ")
        )));
    }
    if let Some(last) = cutoff.last_known_day.filter(|&last| last < paid_until) {
        output.warn(format!(
            "the new firm pays for no day up to {paid_until}, although the old one's periods end on {last}"
        ));
    }
    Ok(())
}

impl Office<'_> {
    pub async fn correct_day_of_move(&self, paid_until: Date, yes: bool) -> Result<()> {
        let old = self.old_firm().await?.ok_or_else(never_moved)?;
        let cutoff = check_cutoff(paid_until, old.year().await?, &old.periods().await?)?;
        settle(&cutoff, paid_until, yes, self.output)?;
        self.change(&Job::move_until(paid_until)?, format!("The firm pays for the days after {paid_until}."))
            .await
    }

    pub async fn book_deficit(&self, deficit: Cents) -> Result<()> {
        let old = self.old_firm().await?.ok_or_else(never_moved)?;
        if !self.is_approver() {
            let treasury = Employer::new(old, self.at.party.identity()?)?.treasury().await?;
            if treasury != Micros(-Micros::from(deficit).0) {
                return Err(Exit::BadInput
                    .because(format!("nothing was sent: the old firm's treasury is {treasury}")));
            }
        }
        let done = format!("The old firm's deficit of {deficit} is in the books.");
        self.change(&Job::Carry { treasury: None, deficit }, done).await
    }
}

fn never_moved() -> anyhow::Error {
    Exit::BadInput.because("this firm did not move from another")
}

async fn stage(at: &AtFirm) -> Result<Stage<Native>> {
    let host = at.party.host().await?;
    Ok(Stage::of(host, at.payroll, host.reader()).await?)
}

/// The old contract would ask nobody. After a handover, only the old address is left to this key.
async fn refuse_unapproved_grant(at: &AtFirm, successor: Address) -> Result<()> {
    let host = at.party.host().await?;
    let officers = Firm::open(host.clone(), successor).await?.summary().await?.officers;
    if officers.approver.is_zero() || officers.employer != host.actor() {
        return Ok(());
    }
    Err(Exit::BadInput.because(format!(
        "nothing was sent: this firm has moved, and {} must approve each grant. Give --payroll {successor}",
        officers.approver
    )))
}

/// The old contract cannot be locked, so its commands look at the move first.
pub async fn mind_the_move(command: &Command, at: &AtFirm, output: Output) -> Result<()> {
    let is_grant = matches!(command, Command::Change(Change::GrantTax { .. } | Change::GrantAuditor { .. }));
    let is_look = matches!(command, Command::Show { .. } | Command::Treasury { .. });
    let is_stale = matches!(
        command,
        Command::Pay { .. }
            | Command::Fund { .. }
            | Command::Hire { .. }
            | Command::Change(Change::Year { .. })
    );
    if !(is_grant || is_look || is_stale) {
        return Ok(());
    }
    match stage(at).await? {
        Stage::Moved(to) if is_grant => return refuse_unapproved_grant(at, to).await,
        Stage::Moved(to) if is_stale => return Err(has_moved(to)),
        Stage::Moved(to) => {
            output.warn(format!("this firm has moved to {to}, and these figures are from before"))
        }
        _ => {}
    }
    Ok(())
}

/// It counts as done only if the new firm has it too.
pub async fn dismiss(at: &AtFirm, employer: &Employer, worker: Address, output: Output) -> Result<()> {
    match stage(at).await? {
        Stage::Unmoved | Stage::Copying(_) => employer.dismiss(worker).await?,
        Stage::Closing => {
            return Err(Exit::BadInput.because(
                "nothing was sent: a move is closing this firm. Finish `veilpay payroll move`, and give this command \
                 the new address",
            ));
        }
        // Another program has hired it here since, and it could go on borrowing.
        Stage::Moved(_) if employer.firm().employs(worker).await? => {
            output.warn("this firm has moved, and a dismissal here does not reach the new one");
            return Ok(employer.dismiss(worker).await?);
        }
        Stage::Moved(to) => return Err(has_moved(to)),
    }
    match async { anyhow::Ok(stage(at).await?.carry_dismissal(worker).await?) }.await {
        Ok(true) => Ok(()),
        Ok(false) => Err(Exit::Unknown.because(
            "a move has closed this firm meanwhile, so the new one may lack this change. Once `veilpay payroll \
             move` has finished, give the same command the new address",
        )),
        Err(error) => Err(Exit::Unknown.because(format!(
            "it is done here, but a move might not take it along ({error}). Run the same command again"
        ))),
    }
}

fn has_moved(to: Address) -> anyhow::Error {
    Exit::BadInput.because(format!(
        "nothing was sent: this firm has moved, and its staff does not work here any more. Give --payroll {to}"
    ))
}
