use std::{num::NonZeroUsize, path::PathBuf};

use clap::Subcommand;
use jiff::civil::Date;
use veilpay_payroll::{Cents, Micros};
use veilpay_protocol::Address;

use super::options::{OfficerArgs, PayeeArgs, QuotaArg, YearArg};
use crate::{
    money_arg::{checksummed, micros, payee},
    payroll::{
        file::FileArgs,
        history::HistoryArgs,
        links::{LinksArgs, NewLinkArgs},
        party::AtFirm,
        review::ReviewArgs,
        selection::Selection,
        worker_arg::WorkerArg,
    },
};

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
        /// The worker's address or staff number
        worker: WorkerArg,
        #[command(flatten)]
        which: Selection,
        /// Which of the worker's payments for that period, if it was paid anew after a reversal
        #[arg(long, default_value = "1", value_name = "NUMBER")]
        payment: NonZeroUsize,
        /// What the worker is told
        #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
        note: String,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Take tokens out of the treasury. It calls off an earlier withdrawal that was left unfinished, and 0 does only that
    Withdraw {
        /// Such as 2500.00
        #[arg(value_name = "DOLLARS", value_parser = micros)]
        amount: Micros,
        /// The recipient [default: the employer]
        #[arg(long, value_name = "ADDRESS", value_parser = payee)]
        to: Option<Address>,
        /// Any text that you have not used before. A command that is run again with it moves nothing more. Only an amount of 0 needs none
        #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
        reference: Option<String>,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Correct the day that a firm moved with, or book a deficit that its move left out
    CorrectMove {
        /// The last day that the old firm paid everyone for
        #[arg(long, value_name = "DATE", required_unless_present = "deficit")]
        paid_until: Option<Date>,
        /// By how much the old firm's treasury is below zero. It is deducted once
        #[arg(long, value_name = "DOLLARS", conflicts_with = "paid_until")]
        deficit: Option<Cents>,
        /// As for `move`
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Have a firm that only keeps books pay in a token from now on. Its treasury starts at zero, and earlier pay
    /// does not become money. Nothing may be due or owed
    UseToken {
        /// The confidential token [default: the network's]
        #[arg(long, value_name = "ADDRESS")]
        token: Option<Address>,
        // Off by default. Gain: it is done. Why off: it cannot be undone. Turn on: after checking the ERC-20 that it
        // names. See journal/money-by-default.md.
        /// Without this, it only says what would happen
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        payees: PayeeArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Change who gets what is withheld from later pay
    #[command(mut_group("payees", |group| group.required(true)))]
    Payees {
        #[command(flatten)]
        payees: PayeeArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Review a file and change the salaries, limits, names and staff numbers in it. An empty cell changes nothing
    Terms {
        #[command(flatten)]
        file: FileArgs,
        #[command(flatten)]
        review: ReviewArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Bring the staff in line with a file: hire, change terms now or from a date, and dismiss, with one approval
    Roster {
        #[command(flatten)]
        file: FileArgs,
        /// Take back former staff whom the file lists as working here
        #[arg(long)]
        rehire: bool,
        // Off by default, for the reason that `RosterOptions` gives.
        /// Dismiss all staff whom the file does not list
        #[arg(long)]
        dismiss_absent: bool,
        #[command(flatten)]
        review: ReviewArgs,
        #[command(flatten)]
        quota: QuotaArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// List the workers who have not claimed their pay, as CSV, with their links for a mail merge
    Links(LinksArgs),
    /// Replace links that are not claimed, which voids the old ones
    NewLink(NewLinkArgs),
    /// Dismiss every worker of a file, with one approval. Send any final pay first
    DismissFile {
        #[command(flatten)]
        file: FileArgs,
        #[command(flatten)]
        review: ReviewArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Have a column that the firm ignores stop its files again
    Unignore {
        /// Such as Notes
        header: String,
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
        #[arg(value_name = "ADDRESS", value_parser = checksummed)]
        sponsor: Address,
        #[command(flatten)]
        at: AtFirm,
    },
    /// List everyone who was ever hired, with names and terms, as CSV
    Staff {
        /// Only those whose name, staff number or address has this text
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
    /// List runs, deposits and withdrawals, each with its journal entry, and the sums of each quarter
    History {
        #[command(flatten)]
        days: HistoryArgs,
        #[command(flatten)]
        at: AtFirm,
    },
    /// List each worker's sums for a tax year, as CSV. It shows no advance
    Statements {
        #[command(flatten)]
        year: YearArg,
        /// A file that the firm paid in the first release, if a warning asks for those. May be repeated
        #[arg(long = "old-file", value_name = "FILE")]
        old_files: Vec<PathBuf>,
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
    /// As the employer, read for the firm with this key from now on. That voids every open proposal
    Reader {
        #[command(flatten)]
        at: AtFirm,
    },
    /// Name the address that may take your office if your key is lost. Whoever has its key can, at any time
    Spare {
        /// Without it, nobody may
        #[arg(value_parser = crate::money_arg::recipient)]
        address: Option<Address>,
        /// Keep this key's tokens. Otherwise an employer's spare gets them all when it takes over
        #[arg(long)]
        without_tokens: bool,
        /// Agree to the spare that the other officer has named, which counts only then
        #[arg(long, requires = "address", conflicts_with = "without_tokens")]
        agree: bool,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Take the office of the employer or second approver who named this key as its spare
    TakeOver {
        #[command(flatten)]
        at: AtFirm,
    },
    /// Show what a proposal does and costs, and sign it as the second approver. On a terminal it asks
    Approve {
        /// The file that the employer's `--proposal` wrote, or a page's request.json
        file: PathBuf,
        /// Sign without a question, if it is the proposal that was shown with this hash
        #[arg(long, value_name = "HASH")]
        sign: Option<alloy_primitives::B256>,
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
