//! The command line of `veilpay payroll`.

mod change;
mod new;
mod options;

use clap::{Subcommand, value_parser};
use jiff::civil::Date;
use veilpay_payroll::Cents;
use veilpay_protocol::Address;

pub use self::{change::Change, new::NewCommand, options::*};
use super::{
    file::FileArgs,
    party::{AtFirm, Party, ReferenceArg},
    review::ReviewArgs,
    selection::{OffCycleArg, Selection},
};

#[derive(Subcommand)]
pub enum Command {
    /// Create a firm, with you as its employer and the sponsor of its quota. If it exists, it is shown
    ///
    /// It pays in the token that the network names, as a local one does. Otherwise it only keeps books.
    Create {
        /// The tax year to start in
        #[arg(long, value_parser = value_parser!(u16).range(1..))]
        year: u16,
        /// The name that its workers see on their payslips. Only they and you can read it
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        name: String,
        /// Pay in this confidential token, for all the firm's life [default: the network's]
        #[arg(long, value_name = "ADDRESS")]
        token: Option<Address>,
        // Off by default. Gain: 33,000 less gas a payment in a firm of 30, and deposits are secret. Why off: workers get
        // no money. Turn on: if you pay them by other means. See journal/money-by-default.md.
        /// Move no money: deposits are taken on trust, and you pay by other means
        #[arg(long, conflicts_with_all = ["token", "payees"])]
        books_only: bool,
        #[command(flatten)]
        rates: RateArgs,
        #[command(flatten)]
        payees: PayeeArgs,
        /// Another key or a wallet, which can take the firm and your tokens over if your key is lost
        #[arg(long, value_name = "ADDRESS", value_parser = crate::money_arg::recipient)]
        spare: Option<Address>,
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
    ///
    /// A firm with a token takes it from your balance of that token's ERC-20, and anyone can see the amount.
    Fund {
        /// Such as 250000.00
        #[arg(value_name = "DOLLARS")]
        amount: Cents,
        // Off by default. Gain: the treasury's bound starts afresh. By arithmetic it lasts 150 million
        // payments, and an auditor's copy is sure for only 19 million. The SDK decoded a treasury in 2.8 s
        // after 130,000 payments, and in 251 s after 150 million. Why off: it discards the present balance.
        // Turn on: at least once in every 19 million payments. See journal/admitted-and-suspected.md and
        // journal/bugs/gateway-times-the-pay.md.
        /// Make this the whole treasury, instead of adding to it. Only in a firm that keeps books and has no token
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
        /// The day on which it is paid, which decides its tax year and its quarter. It is public, and delays nothing
        /// [default: the file's Pay Date, or none]
        #[arg(long, value_name = "DATE")]
        pay_date: Option<Date>,
        /// Your own number for this run. A firm of the first release needs one
        #[arg(long, value_parser = value_parser!(u32).range(1..))]
        run: Option<u32>,
        // Off by default. Gain: the register can be read, and a payment reversed, before anything is paid for good.
        // Why off: "done" means paid. Turn on: to check a run first. See journal/rebuilding-payroll.md.
        /// Leave the payments due, so that they can still be reversed. `release` then pays them
        #[arg(long)]
        hold: bool,
        #[command(flatten)]
        review: ReviewArgs,
        #[command(flatten)]
        quota: QuotaArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Open a payday's totals, as the employer or an auditor. The employer also gets sums, as for --period 2027-Q1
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
        /// The worker's address or staff number
        worker: super::worker_arg::WorkerArg,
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
        // Off by default. Gain: a firm can move inside a period whose name gives no exact days. Why off: those days
        // could be paid twice. Turn on: after checking the runs that it names. See journal/bugs/move-pays-half-month-twice.md.
        /// Go on although a period of the old firm may reach beyond that day
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        at: AtFirm,
    },
    #[command(flatten)]
    Change(Change),
    #[command(flatten)]
    New(NewCommand),
}

impl Command {
    /// The firm that it is about. `None` for the one that it creates.
    pub fn at(&self) -> Option<&AtFirm> {
        use {Change as C, NewCommand as N};
        match self {
            Self::Create { .. } => None,
            Self::New(N::Links(args)) => Some(&args.at),
            Self::New(N::NewLink(args)) => Some(&args.at),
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
                | N::Withdraw { at, .. }
                | N::Payees { at, .. }
                | N::UseToken { at, .. }
                | N::Terms { at, .. }
                | N::Roster { at, .. }
                | N::History { at, .. }
                | N::DismissFile { at, .. }
                | N::Unignore { at, .. }
                | N::Name { at, .. }
                | N::CorrectMove { at, .. }
                | N::Sponsor { at, .. }
                | N::Staff { at, .. }
                | N::Register { at, .. }
                | N::Statements { at, .. }
                | N::Consent { at, .. }
                | N::Officers { at, .. }
                | N::Reader { at }
                | N::Spare { at, .. }
                | N::TakeOver { at }
                | N::Approve { at, .. }
                | N::Cancel { at, .. },
            ) => Some(at),
        }
    }
}
