//! `veilpay payroll move` and `correct-move`, and keeping the old firm's commands from undoing a move.

use anyhow::Result;
use jiff::civil::Date;
use veilpay_payroll::{Cents, Micros, Native};
use veilpay_payroll_client::{Cutoff, Error, Firm, Job, Move, Stage, check_cutoff};
use veilpay_protocol::Address;

use crate::{
    exit::Exit,
    output::Output,
    payroll::{
        command::{Change, Command},
        founding::{introduce, new_rates},
        office::Office,
        party::AtFirm,
        statements::Summary,
    },
};

pub async fn move_firm(at: &AtFirm, name: &str, paid_until: Date, yes: bool, output: Output) -> Result<()> {
    let (host, employer) = (at.party.host().await?, at.employer().await?);
    host.wait_for_earlier().await?;
    let moving = Move::check(host.clone(), &employer, paid_until).await?;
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
            let treasury = veilpay_payroll::Employer::new(old, self.at.party.identity()?)?.treasury().await?;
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

/// What a command of the old firm changes, as far as a move is concerned.
#[derive(Clone, Copy)]
enum Effect {
    /// The move looks at runs and at the year once nobody can be paid any more.
    RunOrYear,
    /// The move may have read it already.
    TermsOrTreasury,
    Dismissal(Address),
}

/// Looks at the move before a command of the old firm and after it. The old contract cannot be locked, so a change
/// counts as done only if it is final before the move closes that firm.
pub struct Guard(Option<Watched>);

/// A change that a move could lose.
struct Watched {
    host: Native,
    firm: Address,
    effect: Effect,
    is_moving: bool,
}

impl Guard {
    pub async fn before(command: &Command, output: Output) -> Result<Self> {
        let Some(at) = command.at() else { return Ok(Self(None)) };
        let effect = match command {
            Command::Pay { .. } | Command::Change(Change::Year { .. }) => Effect::RunOrYear,
            Command::Fund { .. }
            | Command::Hire { .. }
            | Command::Change(Change::Salary { .. } | Change::Limit(_) | Change::Rates { .. }) => {
                Effect::TermsOrTreasury
            }
            &Command::Change(Change::Dismiss { worker, .. }) => Effect::Dismissal(worker),
            Command::Change(Change::GrantTax { .. } | Change::GrantAuditor { .. }) => {
                if let Stage::Moved(to) = stage(at).await? {
                    refuse_unapproved_grant(at, to).await?;
                }
                return Ok(Self(None));
            }
            Command::Show { .. } | Command::Treasury { .. } => {
                if let Stage::Moved(to) = stage(at).await? {
                    output.warn(format!("this firm has moved to {to}, and these figures are from before"));
                }
                return Ok(Self(None));
            }
            _ => return Ok(Self(None)),
        };
        let stage = stage(at).await?;
        match command {
            Command::Change(Change::Rates { rates, .. }) => {
                stage.check_ended_limits(Some(new_rates(&rates.check()?).net()), None).await?
            }
            Command::Change(Change::Salary { terms, .. }) => {
                stage.check_ended_limits(None, Some((terms.worker, terms.amount))).await?
            }
            _ => {}
        }
        let is_moving = match (stage, effect) {
            (Stage::Unmoved, _) => false,
            (Stage::Copying(_), _) | (Stage::Closing, Effect::RunOrYear) => true,
            // Another program has hired it here since, and it could go on borrowing.
            (Stage::Moved(_), Effect::Dismissal(worker)) if at.open().await?.0.employs(worker).await? => {
                output.warn("this firm has moved, and a dismissal here does not reach the new one");
                return Ok(Self(None));
            }
            (Stage::Moved(to), _) => {
                return Err(Exit::BadInput.because(format!(
                    "nothing was sent: this firm has moved, and its staff does not work here any more. Give \
                     --payroll {to}"
                )));
            }
            (Stage::Closing, _) => {
                return Err(Exit::BadInput.because(
                    "nothing was sent: a move is closing this firm. Finish `veilpay payroll move`, and give this \
                     command the new address",
                ));
            }
        };
        Ok(Self(Some(Watched { host: at.party.host().await?.clone(), firm: at.payroll, effect, is_moving })))
    }

    pub fn is_moving(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_moving)
    }

    /// Once the command's change is final.
    pub async fn after(self) -> Result<()> {
        let Some(Watched { host, firm, effect, .. }) = self.0 else { return Ok(()) };
        let is_carried = async {
            Ok::<_, Error>(match (effect, Stage::of(&host, firm, host.reader())) {
                (Effect::RunOrYear, _) => true,
                (Effect::TermsOrTreasury, stage) => stage.await?.is_open(),
                (Effect::Dismissal(worker), stage) => stage.await?.carry_dismissal(worker).await?,
            })
        };
        match is_carried.await {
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
}
