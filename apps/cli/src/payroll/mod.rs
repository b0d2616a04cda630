//! The commands of employers, auditors and workers. Each acts with the one key that it is given.

mod approving;
mod books;
mod changes;
pub mod command;
pub mod failures;
mod file;
mod first_release;
mod founding;
mod history;
pub mod links;
mod money;
mod office;
mod officers;
mod outsiders;
pub mod party;
mod paying;
mod periods;
pub mod results;
mod review;
mod revoke;
mod selection;
mod staffing;
pub mod statements;
mod table;
pub mod wallets;
pub mod worker;
mod worker_arg;
mod years;

use anyhow::Result;
use veilpay_payroll::Native;
use veilpay_payroll_client::Firm;
use veilpay_payroll_rules::RosterOptions;

use self::{
    command::{Change, Command, NewCommand},
    office::Office,
    statements::Summary,
};
use crate::{exit::Exit, output::Output};

pub async fn run(command: Command, output: Output) -> Result<()> {
    let Some(at) = command.at() else { return founding::run(&command, output).await };
    command.check_files()?;
    if command.only_shows() {
        at.party.timeout.skip_catching_up();
    }
    outsiders::refuse_public_reader(&command, at)?;
    match at.firm().await? {
        Some(firm) => at.party.conclude(run_at(firm, &command, at, output).await),
        None => first_release::run(&command, at, output).await,
    }
}

async fn run_at(firm: Firm<Native>, command: &Command, at: &party::AtFirm, output: Output) -> Result<()> {
    if command.only_checks() {
        let host = at.party.host().await?;
        host.forbid_changes();
        host.read_one_block();
    }
    let office = async || Office::open(firm.clone(), at, output).await;
    match command {
        Command::Create { .. } | Command::Move { .. } => {
            Err(Exit::BadInput.because("only a firm of the first release needs to move"))
        }
        Command::Show { .. } => output.figures(&Summary::of(&firm).await?),
        Command::Totals { which, .. } => books::totals(&firm, at, which, output).await,
        Command::Taxes { worker, year, .. } => outsiders::taxes(&firm, at, *worker, year.year, output).await,
        Command::Treasury { .. } => {
            let office = office().await?;
            office.warn_of_waiting_taxes().await;
            office.treasury().await
        }
        Command::Debt { worker, .. } => {
            let office = office().await?;
            office.debt(office.find(worker).await?).await
        }
        Command::Fund { amount, restart, reference, .. } => {
            office().await?.deposit(*amount, *restart, &reference.reference).await
        }
        Command::Hire { file, rehire, review, quota, .. } => {
            office().await?.hire(file, *rehire, review, quota).await
        }
        Command::Pay { file, period, off_cycle, pay_date, run, hold, review, quota, .. } => {
            let period = periods::to_pay(&firm, period.as_deref(), off_cycle, *run).await?;
            office()
                .await?
                .pay(
                    file,
                    (period, off_cycle.off_cycle.as_deref(), *pay_date),
                    run.unwrap_or(0),
                    *hold,
                    review,
                    quota,
                )
                .await
        }
        Command::Change(change) => change_at(&office().await?, change).await,
        Command::New(NewCommand::Consent { next, .. }) => officers::consent(firm, at, next, output).await,
        Command::New(NewCommand::Officers { next, consents, .. }) => {
            officers::set(firm.clone(), at, next, consents, output).await
        }
        Command::New(NewCommand::Reader { .. }) => office().await?.name_reader().await,
        &Command::New(NewCommand::Spare { address: Some(spare), agree: true, .. }) => {
            office().await?.agree_to_spare(spare).await
        }
        &Command::New(NewCommand::Spare { address, without_tokens, .. }) => {
            office().await?.name_spare(address, !without_tokens).await
        }
        Command::New(NewCommand::TakeOver { .. }) => officers::take_over(firm, at, output).await,
        Command::New(NewCommand::Approve { file, sign, .. }) => office().await?.approve(file, *sign).await,
        Command::New(NewCommand::Cancel { file, .. }) => office().await?.cancel(file).await,
        Command::New(NewCommand::Release { .. }) => office().await?.release().await,
        Command::New(NewCommand::Reverse { worker, which, payment, note, .. }) => {
            let office = office().await?;
            office.reverse(office.find(worker).await?, which, payment.get(), note).await
        }
        Command::New(NewCommand::Withdraw { amount, to, reference, .. }) => {
            if reference.is_none() && amount.0 != 0 {
                return Err(Exit::BadInput.because("nothing was sent: a withdrawal needs a --reference"));
            }
            office().await?.withdraw(*amount, *to, reference.as_deref().unwrap_or_default()).await
        }
        Command::New(NewCommand::Payees { payees, .. }) => office().await?.set_payees(payees).await,
        Command::New(NewCommand::UseToken { token, payees, yes, .. }) => {
            office().await?.adopt_token(*token, payees, *yes).await
        }
        Command::New(NewCommand::Terms { file, review, .. }) => office().await?.set_terms(file, review).await,
        Command::New(NewCommand::DismissFile { file, review, .. }) => {
            office().await?.dismiss_file(file, review).await
        }
        Command::New(NewCommand::Roster { file, rehire, dismiss_absent, review, quota, .. }) => {
            let options = RosterOptions { takes_back: *rehire, dismisses_absent: *dismiss_absent };
            office().await?.roster(file, options, review, quota).await
        }
        Command::New(NewCommand::Links(args)) => office().await?.links(args).await,
        Command::New(NewCommand::NewLink(args)) => office().await?.new_links(args).await,
        Command::New(NewCommand::Unignore { header, .. }) => office().await?.unignore(header).await,
        Command::New(NewCommand::Name { name, .. }) => office().await?.rename(name).await,
        &Command::New(NewCommand::CorrectMove { paid_until, deficit, yes, .. }) => match paid_until {
            Some(day) => office().await?.correct_day_of_move(day, yes).await,
            None => office().await?.book_deficit(deficit.unwrap_or_default()).await,
        },
        Command::New(NewCommand::Sponsor { sponsor, .. }) => office().await?.set_sponsor(*sponsor).await,
        Command::New(NewCommand::Staff { search, .. }) => office().await?.staff(search.as_deref()).await,
        Command::New(NewCommand::Register { which, .. }) => office().await?.register(which).await,
        Command::New(NewCommand::History { days, .. }) => office().await?.history(days).await,
        Command::New(NewCommand::Statements { year, old_files, .. }) => {
            office().await?.statements(year.year, old_files).await
        }
    }
}

async fn change_at(office: &Office<'_>, change: &Change) -> Result<()> {
    match change {
        Change::Abandon { .. } => office.abandon().await,
        Change::Salary { terms, yes } => {
            office.set_salary(office.find(&terms.worker).await?, terms.amount, *yes).await
        }
        Change::Limit(terms) => office.set_limit(office.find(&terms.worker).await?, terms.amount).await,
        Change::Dismiss { worker, .. } => office.dismiss(office.find(worker).await?).await,
        Change::CloseDebt { worker, .. } => office.close_debt(office.find(worker).await?).await,
        Change::Rates { rates, .. } => office.set_rates(rates.check()?).await,
        Change::Year { year, yes, .. } => office.start_year(*year, *yes).await,
        Change::GrantAuditor { auditor, which, .. } => office.grant_auditor(*auditor, which).await,
        Change::GrantTax { authority, file, year, .. } => {
            office.grant_taxes(*authority, file, year.year).await
        }
        Change::Revoke { reader, .. } => office.revoke(*reader).await,
    }
}

impl Command {
    fn only_shows(&self) -> bool {
        use NewCommand::{History, Register, Staff, Statements};
        matches!(
            self,
            Self::Show { .. }
                | Self::Treasury { .. }
                | Self::Totals { .. }
                | Self::Taxes { .. }
                | Self::Debt { .. }
                | Self::New(Staff { .. } | Register { .. } | Statements { .. } | History { .. })
        )
    }

    fn only_checks(&self) -> bool {
        match self {
            Self::Hire { review, quota, .. }
            | Self::Pay { review, quota, .. }
            | Self::New(NewCommand::Roster { review, quota, .. }) => review.dry_run || quota.check_quota,
            Self::New(NewCommand::Terms { review, .. } | NewCommand::DismissFile { review, .. }) => {
                review.dry_run
            }
            _ => false,
        }
    }

    /// A bad file or bad rates are named at once, also while the network is away.
    fn check_files(&self) -> Result<()> {
        use veilpay_payroll::sheet::Layout;
        match self {
            Self::Hire { file, .. } => file.read(Layout::newcomers).map(|it| file.keep(it)),
            Self::Pay { file, .. } => file.read(Layout::payments).map(|it| file.keep(it)),
            Self::Change(Change::GrantTax { file, .. }) => file.read(Layout::listed).map(|it| file.keep(it)),
            Self::New(NewCommand::DismissFile { file, .. }) => {
                file.read(Layout::leavers).map(|it| file.keep(it))
            }
            Self::New(NewCommand::Terms { file, .. }) => file.read(Layout::new_terms).map(|it| file.keep(it)),
            Self::New(NewCommand::Roster { file, .. }) => file.read(Layout::roster).map(|it| file.keep(it)),
            Self::Change(Change::Rates { rates, .. }) => rates.check().map(drop),
            _ => Ok(()),
        }
    }
}
