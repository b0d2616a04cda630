//! Groups of options.

use anyhow::Result;
use clap::{Args, value_parser};
use veilpay_payroll::{
    Cents, Rate,
    contract::{MAX_BATCH, Rates},
};
use veilpay_protocol::Address;

use crate::{exit::Exit, money_arg::payee, payroll::party::AtFirm};

pub(super) const FIRST_RELEASE: &str = "Only for a firm of the first release";
const PAYEES: &str = "Who gets what a firm with a token withholds. At first it is the employer";

#[derive(Args)]
#[group(id = "payees")]
pub struct PayeeArgs {
    /// For federal tax
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    federal_to: Option<Address>,
    /// For state tax
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    state_to: Option<Address>,
    /// For social security
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    social_to: Option<Address>,
    /// For retirement savings
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    retirement_to: Option<Address>,
    /// For all garnishments
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    garnishment_to: Option<Address>,
    /// For all other deductions
    #[arg(help_heading = PAYEES, long, value_name = "ADDRESS", value_parser = payee)]
    deductions_to: Option<Address>,
}

impl PayeeArgs {
    pub fn names_any(&self) -> bool {
        self.over([Address::ZERO; 6]) != [Address::ZERO; 6]
    }

    /// Those that are not given stay as in `present`.
    pub fn over(&self, present: [Address; 6]) -> [Address; 6] {
        let given = [
            self.federal_to,
            self.state_to,
            self.social_to,
            self.retirement_to,
            self.garnishment_to,
            self.deductions_to,
        ];
        std::array::from_fn(|line| given[line].unwrap_or(present[line]))
    }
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

/// A new firm takes only `--rest-of`, since its contract knows who is paid for which days.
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

impl OldPayArgs {
    /// The first that is given, of those that mean nothing in a new firm.
    pub fn unfit_for_new_firm(&self) -> Option<&'static str> {
        let given = [
            ("--rest", self.rest),
            ("--again", self.again),
            ("--despite-run", !self.despite_run.is_empty()),
            ("--despite-change", self.despite_change),
        ];
        given.into_iter().find_map(|(flag, is_given)| is_given.then_some(flag))
    }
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
    /// Workers in one transaction. The default fits the ledger's limits on gas
    #[arg(help_heading = FIRST_RELEASE)]
    #[arg(long, value_parser = value_parser!(u8).range(1..=MAX_BATCH as i64))]
    pub batch: Option<u8>,
}

impl BatchArg {
    pub fn apply_to(&self, employer: veilpay_payroll::Employer) -> veilpay_payroll::Employer {
        self.batch.into_iter().fold(employer, |it, workers| it.with_batch_size(workers.into()))
    }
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
