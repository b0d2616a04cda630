//! The command line of `veilpay payroll`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand, value_parser};
use jiff::civil::Date;
use veilpay_payroll::{
    Cents, Rate,
    contract::{DEFAULT_BATCH, MAX_BATCH, Rates},
};
use veilpay_protocol::Address;

use super::{
    file::FileArgs,
    party::{AtFirm, Party, ReferenceArg},
    periods::{OffCycleArg, Selection},
    review::ReviewArgs,
};
use crate::exit::Exit;

const FIRST_RELEASE: &str = "Only for a firm of the first release";

#[derive(Subcommand)]
pub enum Command {
    /// Create a firm, with you as its employer and the sponsor of its quota. If it exists, it is shown
    Create {
        /// The tax year to start in
        #[arg(long, value_parser = value_parser!(u16).range(1..))]
        year: u16,
        /// The name that its workers see on their payslips. Only they and you can read it
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        name: String,
        // Off by default. Gain: tests can make the firms that users still have. Why off: such a firm lacks most of
        // docs/command-line.md. Turn on: in tests only. See journal/rebuilding-payroll.md.
        /// Use the contract of the first release
        #[arg(long, hide = true)]
        first_release: bool,
        #[command(flatten)]
        rates: RateArgs,
        #[command(flatten)]
        reference: ReferenceArg,
        #[command(flatten)]
        party: Party,
    },
    /// Show what is public about a firm: its rates, year and latest run, as far as they are final
    Show {
        #[command(flatten)]
        at: AtFirm,
    },
    /// Add a deposit to the encrypted treasury. A second equal one needs a --reference, so a repeat never adds twice
    Fund {
        /// Such as 250000.00
        #[arg(value_name = "DOLLARS")]
        amount: Cents,
        // Off by default. Gain: the treasury's bound starts afresh. By arithmetic it lasts 150 million
        // payments, and an auditor's copy is sure for only 19 million. The SDK decoded a treasury in 2.8 s
        // after 130,000 payments, and in 251 s after 150 million. Why off: it discards the present balance.
        // Turn on: at least once in every 19 million payments. See journal/admitted-and-suspected.md and
        // journal/bugs/gateway-times-the-pay.md.
        /// Make this the whole treasury, instead of adding to it
        #[arg(long)]
        restart: bool,
        #[command(flatten)]
        reference: ReferenceArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Open the treasury as it stands now
    Treasury {
        #[command(flatten)]
        at: AtFirm,
    },
    /// Review a file and hire its workers. If interrupted, run it again
    Hire {
        #[command(flatten)]
        file: FileArgs,
        // Off by default. Gain: a file can take back dismissed workers. Not measured. Why off: an old file
        // would undo a dismissal. Turn on: when they really return. See journal/bugs/hire-undoes-dismissal.md.
        /// Take back workers of the file who were dismissed
        #[arg(long)]
        rehire: bool,
        #[command(flatten)]
        review: ReviewArgs,
        #[command(flatten)]
        quota: QuotaArg,
        #[command(flatten)]
        batch: BatchArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Review a file and pay its workers. If interrupted, run it again: nobody is paid twice for a day
    Pay {
        #[command(flatten)]
        file: FileArgs,
        /// The days that are paid for: 2027-01, 2027-W05 or 2027-01-01..2027-01-15. They are public. Required, unless
        /// `--run` names a run that has begun
        #[arg(long, value_name = "DATES")]
        period: Option<String>,
        #[command(flatten)]
        off_cycle: OffCycleArg,
        /// Your own number for this run. A firm of the first release needs one
        #[arg(long, value_parser = value_parser!(u32).range(1..))]
        run: Option<u32>,
        // Off by default. Gain: the register can be read, and a payment reversed, before anything is paid for good.
        // Why off: "done" means paid. Turn on: to check a run first. See journal/rebuilding-payroll.md.
        /// Leave the payments due, so that they can still be reversed. `release` then pays them
        #[arg(long)]
        hold: bool,
        #[command(flatten)]
        old: OldPayArgs,
        #[command(flatten)]
        review: ReviewArgs,
        #[command(flatten)]
        quota: QuotaArg,
        #[command(flatten)]
        batch: BatchArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Open a run's totals, as the employer or an auditor
    Totals {
        #[command(flatten)]
        which: Selection,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Open a worker's taxes for a year, as they stood when they were granted to you
    Taxes {
        /// The worker's address
        worker: Address,
        #[command(flatten)]
        year: YearArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Open what a dismissed worker owes in advances, and the treasury that it was charged to
    Debt {
        /// The worker's address
        worker: Address,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Move a firm of the first release to a new one, with its staff, terms and treasury. It pays nobody. If
    /// interrupted, run it again
    Move {
        /// The last day that everyone is paid for, such as 2027-01-31. The new firm pays only later days
        #[arg(long, value_name = "DATE")]
        paid_until: Date,
        /// The name that its workers see on their payslips
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        name: String,
        #[command(flatten)]
        at: AtFirm,
    },
    #[command(flatten)]
    Change(Change),
    #[command(flatten)]
    New(NewCommand),
}

/// Commands that a firm of the first release does not have.
#[derive(Subcommand)]
pub enum NewCommand {
    /// Pay all payments that are due, for good
    Release {
        #[command(flatten)]
        at: AtFirm,
    },
    /// Take back a payment that is still due, so that the worker can be paid anew
    Reverse {
        /// The worker's address
        worker: Address,
        #[command(flatten)]
        which: Selection,
        /// What the worker is told
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        note: String,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Review a file and change the salaries, limits and names in it. An empty cell changes nothing
    Terms {
        #[command(flatten)]
        file: FileArgs,
        #[command(flatten)]
        review: ReviewArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Dismiss every worker of a file, with one approval. Send any final pay first
    DismissFile {
        #[command(flatten)]
        file: FileArgs,
        // Off by default. Gain: the file is acted on. Why off: a hire file or a pay file reads as a list of leavers
        // too. Turn on: after reading whom it names. See journal/rebuilding-payroll.md.
        /// Without this, it only says how many would go
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Rename the firm. A worker's payslips show the new name once `terms` has set that worker's own name again
    Name {
        /// Such as "Acme Bakery"
        #[arg(value_name = "TEXT")]
        name: String,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Have another account's quota pay for the firm, once that account agrees with `veilpay quota sponsor`
    Sponsor {
        /// Such as a new employer
        #[arg(value_name = "ADDRESS")]
        sponsor: Address,
        #[command(flatten)]
        at: AtFirm,
    },
    /// List everyone who was ever hired, with names and terms, as CSV
    Staff {
        /// Only those whose name or address has this text
        #[arg(long, value_name = "TEXT")]
        search: Option<String>,
        #[command(flatten)]
        at: AtFirm,
    },
    /// List each worker's payment for a period, as CSV. It shows no advance
    Register {
        #[command(flatten)]
        which: Selection,
        #[command(flatten)]
        at: AtFirm,
    },
    /// List each worker's sums for a tax year, as CSV. It shows no advance
    Statements {
        #[command(flatten)]
        year: YearArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Agree to become a firm's employer or second approver, and print what `officers` needs for that
    Consent {
        #[command(flatten)]
        next: OfficerArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Hand the firm to another key, or set or remove the second approver
    Officers {
        #[command(flatten)]
        next: OfficerArgs,
        /// What `consent` printed, for each of the two whose key this is not
        #[arg(long = "consent", value_name = "HEX")]
        consents: Vec<alloy_primitives::Bytes>,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Void whatever of a proposal is not sent yet
    Cancel {
        /// The file that `--proposal` wrote
        file: PathBuf,
        #[command(flatten)]
        at: AtFirm,
    },
}

#[derive(Args)]
pub struct OfficerArgs {
    /// The employer's address from now on
    #[arg(long, value_name = "ADDRESS")]
    pub employer: Address,
    /// Who must approve each change too. Without it, nobody
    #[arg(long, value_name = "ADDRESS")]
    pub approver: Option<Address>,
}

#[derive(Args)]
pub struct SampleArg {
    // Off by default. Gain: a trial firm can use the sample's auditor. Why off: the pages give that key to every
    // visitor. Turn on: for made-up figures only. See journal/bugs/sample-auditor.md.
    /// Accept one of the sample's accounts as the reader, although its key is public
    #[arg(long, short)]
    pub yes: bool,
}

impl Command {
    /// The firm that it is about. `None` for the one that it creates.
    pub fn at(&self) -> Option<&AtFirm> {
        use {Change as C, NewCommand as N};
        match self {
            Self::Create { .. } => None,
            Self::Show { at }
            | Self::Fund { at, .. }
            | Self::Treasury { at }
            | Self::Hire { at, .. }
            | Self::Pay { at, .. }
            | Self::Totals { at, .. }
            | Self::Taxes { at, .. }
            | Self::Debt { at, .. }
            | Self::Move { at, .. }
            | Self::Change(
                C::Abandon { at, .. }
                | C::Salary { terms: TermArgs { at, .. }, .. }
                | C::Limit(TermArgs { at, .. })
                | C::Dismiss { at, .. }
                | C::CloseDebt { at, .. }
                | C::Rates { at, .. }
                | C::Year { at, .. }
                | C::GrantAuditor { at, .. }
                | C::GrantTax { at, .. }
                | C::Revoke { at, .. },
            )
            | Self::New(
                N::Release { at }
                | N::Reverse { at, .. }
                | N::Terms { at, .. }
                | N::DismissFile { at, .. }
                | N::Name { at, .. }
                | N::Sponsor { at, .. }
                | N::Staff { at, .. }
                | N::Register { at, .. }
                | N::Statements { at, .. }
                | N::Consent { at, .. }
                | N::Officers { at, .. }
                | N::Cancel { at, .. },
            ) => Some(at),
        }
    }
}

/// Commands that make one change and have nothing to show but that it is final.
#[derive(Subcommand)]
pub enum Change {
    /// End an unfinished run for good, so that another can begin. Whoever it paid stays paid
    Abandon {
        /// The pay run
        #[arg(long)]
        run: u32,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Change a worker's salary. A debt that one pay no longer covers is spread over several
    Salary {
        // Off by default, for the reason that `ReviewArgs` gives.
        /// Accept a salary of over five times the present one
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        terms: TermArgs,
    },
    /// Change a worker's credit limit, to at most the net salary
    Limit(TermArgs),
    /// End a worker's pay and credit. Advances that are still owed are charged to the treasury in full, and any
    /// instalments on them go back to the worker
    Dismiss {
        /// The worker's address
        worker: Address,
        #[command(flatten)]
        at: AtFirm,
    },
    /// End a dismissed worker's debt, as it must be before a new hire. If it was handed back, `fund` that too
    CloseDebt {
        /// The worker's address
        worker: Address,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Change the withholding rates
    Rates {
        #[command(flatten)]
        rates: RateArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Start a new tax year, in which every year to date begins at zero
    Year {
        /// The one after the current one
        year: u16,
        // Off by default. Gain: the year can end although an abandoned run may have left somebody unpaid. Not
        // measured. Why off: a year cannot be taken back. Turn on: once `pay --rest-of` with that run's file
        // shows that nobody is owed, or the rest is not to be paid in this year. See
        // journal/bugs/year-inside-run.md and journal/bugs/newcomer-hides-a-rest.md.
        /// Nothing that this abandoned run left unpaid is to be paid in the year that ends
        #[arg(help_heading = FIRST_RELEASE, long, value_name = "RUN")]
        despite_run: Vec<u32>,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Let an auditor read a run's totals
    GrantAuditor {
        /// The auditor's address
        auditor: Address,
        #[command(flatten)]
        which: Selection,
        #[command(flatten)]
        sample: SampleArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Let a tax authority read workers' gross pay and taxes for a year, as they now stand
    GrantTax {
        /// The authority's address
        authority: Address,
        #[command(flatten)]
        file: FileArgs,
        #[command(flatten)]
        year: YearArg,
        #[command(flatten)]
        sample: SampleArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Withdraw all that an auditor or a tax authority was granted, and void any grant that is on its way
    Revoke {
        /// Their address
        reader: Address,
        #[command(flatten)]
        at: AtFirm,
    },
}

/// A new firm needs none of these, since its contract knows who is paid for which days.
#[derive(Args)]
pub struct OldPayArgs {
    // Off by default. Gain: the same file pays just those whom an abandoned run left unpaid. Not
    // measured. Why off: it leaves workers out, and only the clerk knows whether a rest or new pay is
    // meant. Turn on: to finish a period after `abandon`. See journal/bugs/only-20-named.md and
    // journal/bugs/paid-twice.md.
    /// Pay only those who were not yet paid for the period of an abandoned run, or for the one that is named
    #[arg(help_heading = FIRST_RELEASE, long)]
    pub rest: bool,
    // Off by default. Gain: the rest is paid for the right one of several open periods. Not measured. Why
    // off: while runs of only one period were abandoned, `--rest` is enough. Turn on: once runs of two
    // were. See journal/bugs/rest-of-another-run.md.
    /// Like `--rest`, for the period of this abandoned run. Needed once runs of two periods were abandoned
    #[arg(help_heading = FIRST_RELEASE, long, value_name = "RUN", conflicts_with = "period")]
    pub rest_of: Option<u32>,
    // Off by default. Gain: one file can serve for every period. Not measured. Why off: an old file that
    // is given by mistake would pay everyone twice. Turn on: when the same file really is new pay. See
    // journal/bugs/paid-twice.md and journal/bugs/abandoned-monthly-file.md.
    /// Pay this file although an earlier run may have paid it for another period. All other checks stay
    #[arg(help_heading = FIRST_RELEASE, long)]
    pub again: bool,
    // Off by default. Gain: new pay can follow an abandoned run. Not measured. Why off: those whom that
    // run paid might be paid twice for its period. Turn on: for that one run, after checking whom it
    // paid. See journal/bugs/abandoned-monthly-file.md and journal/bugs/paid-twice.md.
    /// This is new pay, also for those whose last pay was in this abandoned run. With `--rest`: what the others
    /// were paid since was not its rest
    #[arg(help_heading = FIRST_RELEASE, long, value_name = "RUN")]
    pub despite_run: Vec<u32>,
    // Off by default. Gain: a period can be finished after the year or the rates have changed. Not
    // measured. Why off: its rest would be booked in another year, or at other rates, unnoticed. Turn on:
    // when the employer accepts the present ones for it. See journal/bugs/year-inside-run.md.
    /// Pay for a period that began in an earlier tax year or under other rates. The present ones apply
    #[arg(help_heading = FIRST_RELEASE, long)]
    pub despite_change: bool,
}

#[derive(Args)]
pub struct TermArgs {
    /// The worker's address
    pub worker: Address,
    /// Such as 4200.00
    #[arg(value_name = "DOLLARS")]
    pub amount: Cents,
    #[command(flatten)]
    pub at: AtFirm,
}

#[derive(Args)]
pub struct YearArg {
    /// The tax year [default: the firm's current one]
    #[arg(long)]
    pub year: Option<u16>,
}

#[derive(Args)]
pub struct QuotaArg {
    // Off by default. Gain: the clerk learns beforehand whether the work would be best effort. Not measured.
    // Why off: with it, nobody is hired or paid. Turn on: before a large file. No journal entry covers the
    // flag; journal/best-effort.md explains quotas.
    /// Only say whether the firm's quota covers the file, and send nothing
    #[arg(long, conflicts_with = "dry_run")]
    pub check_quota: bool,
}

#[derive(Args)]
pub struct BatchArg {
    /// Workers in one transaction. The default fits Ethereum's cap on a transaction's gas
    #[arg(help_heading = FIRST_RELEASE)]
    #[arg(long, default_value_t = DEFAULT_BATCH as u8, value_parser = value_parser!(u8).range(1..=MAX_BATCH as i64))]
    pub batch: u8,
}

#[derive(Args)]
pub struct RateArgs {
    /// Federal tax, such as 22
    #[arg(long, value_name = "PERCENT")]
    federal: Rate,
    /// State tax, such as 5
    #[arg(long, value_name = "PERCENT")]
    state: Rate,
    /// Social security, such as 6.2
    #[arg(long, value_name = "PERCENT")]
    social: Rate,
    /// Retirement savings, such as 4
    #[arg(long, value_name = "PERCENT")]
    retirement: Rate,
}

impl RateArgs {
    pub fn check(&self) -> Result<Rates> {
        let [federal, state, social, retirement] =
            [self.federal, self.state, self.social, self.retirement].map(|rate| rate.0);
        if federal + state + social + retirement > Rate::WHOLE.0 {
            return Err(Exit::BadInput.because("the rates add up to more than 100%"));
        }
        Ok(Rates { federal, state, social, retirement })
    }
}
