use clap::Subcommand;
use veilpay_protocol::Address;

use super::options::{RateArgs, SampleArg, TermArgs, YearArg};
use crate::{
    money_arg::{checksummed, recipient},
    payroll::{file::FileArgs, party::AtFirm, selection::Selection, worker_arg::WorkerArg},
};

/// Commands that make one change and have nothing to show but that it is final.
#[derive(Subcommand)]
pub enum Change {
    /// End an unfinished run for good, so that another can begin. Whoever it paid stays paid
    Abandon {
        /// The pay run, in a firm of the first release
        #[arg(long)]
        run: Option<u32>,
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
        /// The worker's address or staff number
        worker: WorkerArg,
        #[command(flatten)]
        at: AtFirm,
    },
    /// End a dismissed worker's debt, as it must be before a new hire. If it was handed back, `fund` that too
    CloseDebt {
        /// The worker's address or staff number
        worker: WorkerArg,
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
        // Off by default. Gain: a firm that has made its last payment can go on at once. Why off: a year cannot be taken
        // back. Turn on: if no more pay is to count in the old year. See journal/bugs/pages-leave-out-what-matters.md.
        /// Do it although the old year's December has not begun
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        at: AtFirm,
    },
    /// Let an auditor read a run's totals
    GrantAuditor {
        /// The auditor's address
        #[arg(value_parser = recipient)]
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
        #[arg(value_parser = recipient)]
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
        #[arg(value_parser = checksummed)]
        reader: Address,
        #[command(flatten)]
        at: AtFirm,
    },
}
