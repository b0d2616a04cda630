mod rejection;

use alloy_primitives::Address;
use veilpay_chain::{Revert, RpcError, SendError};
use veilpay_payroll_rules::PeriodError;

pub use self::rejection::Rejection;
use crate::{AmountError, Cents, Micros, contract::Payroll::PayrollErrors, sheet::SheetError};

/// Payroll gives a reason for every refusal, so a failure without one is none.
const NO_REASON: &str =
    "the transaction failed without a reason, as one does that runs out of gas; run it again";

/// Why a call to a firm failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Error {
    #[error(transparent)]
    Sheet(#[from] SheetError),
    #[error(transparent)]
    Amount(#[from] AmountError),
    #[error("nothing was sent: the period {0}")]
    Period(PeriodError),
    #[error(
        "{0} is not a genuine payroll of this network; give the address on the line `Payroll` of \
         `veilpay payroll create`"
    )]
    NoPayroll(Address),
    #[error("this key is {account}, but the employer is {employer}")]
    NotEmployer { account: Address, employer: Address },
    #[error(
        "nothing was sent: run {0} was begun with another file, and whoever it paid cannot be paid otherwise in it. \
         If it is unfinished, finish it with that file, or abandon it and pay what is still owed with `--rest`. \
         A new run for a new period pays everyone in its file a whole salary"
    )]
    RunOfAnotherFile(u32),
    #[error("nothing was sent: run {0} pays for another period. A new period needs a new run")]
    RunOfAnotherPeriod(u32),
    #[error(
        "nothing was sent: run {0} pays only the rest of an earlier run's period. `--rest` finishes or confirms it, \
         and new pay needs a new run"
    )]
    RunOfRest(u32),
    #[error("nothing was sent: new pay must say which days it is for, so give `--period`, such as 2027-01")]
    PeriodUnnamed,
    #[error(
        "nothing was sent: this would pay for the period that run {period} began, and {change} since. \
         `--despite-change` pays it in the present year and at the present rates. New pay needs a new `--period`"
    )]
    PeriodBeforeChange { period: u32, change: &'static str },
    #[error(
        "nothing was sent: run {run} was abandoned, and {unpaid} of its workers were not paid for its period. \
         Pay them first, with `--rest-of {run}`, or give `--despite-run {run}` if nothing more belongs to this year"
    )]
    RestUnpaid { run: u32, unpaid: u32 },
    #[error(
        "nothing was sent: run {run} was abandoned, and the ledger does not show who was in its file. Its period \
         has not paid {count} of those who were ever hired, such as {worker}. Pay its rest first, with \
         `--rest-of {run}`, or give `--despite-run {run}` if nothing more belongs to this year"
    )]
    RestInDoubt { run: u32, count: usize, worker: Address },
    #[error("nothing was sent: the latest run is {latest}, and run {run} would use up too many numbers")]
    RunTooFarAhead { run: u32, latest: u32 },
    #[error("nothing was sent: run {latest} has begun, so run {run} can pay nobody more")]
    RunSuperseded { run: u32, latest: u32 },
    #[error(
        "nothing was sent: run {run} has paid only {paid} of its {size} workers. Finish it with its file and \
         `--run {run}`, or end it with `veilpay payroll abandon --run {run}`"
    )]
    RunUnfinished { run: u32, paid: u32, size: u32 },
    #[error("nothing was sent: run {0} was abandoned. A new run with `--rest` pays those whom it did not")]
    RunAbandoned(u32),
    #[error(
        "nothing was sent: run {run} has paid {paid} of the {size} workers of this very file. \
         `--run {run}` confirms that run, and `--again` pays them all once more, or only the rest if you ask for a rest"
    )]
    FileOfRun { run: u32, paid: u32, size: u32 },
    #[error(
        "{0}\nThis key cannot tell whether that was from this file. Remove these lines to pay only the others, or give \
         `--again` to pay these once more"
    )]
    UnknownFile(SheetError),
    #[error(
        "{lines}\nRemove these lines if that was the rest of the abandoned run, or give `--rest --despite-run {run}` if \
         it was not. Without a rest or a period, `--despite-run {run}` asks for new pay"
    )]
    PaidSince { lines: SheetError, run: u32 },
    #[error("{lines}\nNobody is paid twice for a period, and `--rest` pays any others. {}", how_to_pay_anew(.abandoned))]
    PaidForPeriod { lines: SheetError, abandoned: Vec<u32> },
    #[error(
        "{lines}\nThey have not been paid since. `--rest` pays only the others, for that run's period. {}",
        how_to_pay_anew(.abandoned)
    )]
    PaidInAbandonedRun { lines: SheetError, abandoned: Vec<u32> },
    #[error("nothing was sent: `--rest` needs an abandoned run, or a `--period` that an earlier run named")]
    NoRest,
    #[error(
        "nothing was sent: this file could be the rest of run {run} or of run {other}. Say which with `--rest-of`. \
         {}, and no `--rest`",
        how_to_pay_anew(.abandoned)
    )]
    RestOfEither { run: u32, other: u32, abandoned: Vec<u32> },
    #[error(
        "{0}\nHiring changes nobody's terms: use `payroll salary` or `payroll limit`, or remove these lines"
    )]
    OtherTerms(SheetError),
    #[error("{0}\nRemove these lines, or give `--rehire` to take them back")]
    Dismissed(SheetError),
    #[error(
        "nothing was sent: an equal {action} of {amount} took effect in block {block}. If you mean that one, it is \
         done. If you mean another, give a new --reference"
    )]
    DoneLongAgo { action: &'static str, amount: Cents, block: u64 },
    #[error("nothing was sent: a pay could not repay a full advance, so lower these limits first{}", lines(.0))]
    LimitAbovePay(Vec<String>),
    #[error("{0} does not work for this firm")]
    NotEmployed(Address),
    #[error("{0} left a debt, and can be hired again once `veilpay payroll close-debt` has closed it")]
    StillOwes(Address),
    #[error("{}", describe_rejections(.0))]
    Rejected(Vec<Rejection>),
    #[error("there is no such payslip: {0} was not paid in that run, or not yet at all")]
    NoPayslip(Address),
    #[error("nobody was paid in that run")]
    EmptyRun,
    #[error("nothing of that was disclosed to this key")]
    NotDisclosed,
    #[error("{0} is not a dismissed worker who owes an advance")]
    NoDebt(Address),
    #[error("{0} has no credit with this firm")]
    NoCredit(Address),
    #[error(
        "nothing can be drawn until the employer lowers the limit of {limit}: the salary leaves only {net}"
    )]
    LimitNotCovered { limit: Cents, net: Micros },
    #[error("{}", over_limit(*.asked, *.headroom))]
    OverLimit { asked: Cents, headroom: Micros },
    #[error(
        "this needs the key of {0}. If that reads for your wallet's firm, `veilpay payroll reader` replaces it"
    )]
    NoKey(Address),
    #[error(transparent)]
    Firm(#[from] veilpay_payroll_client::Error),
    #[error("this account cannot pay for gas; on a local network, `veilpay fund` gives it some")]
    NoGas,
    #[error("this account cannot pay for gas, and the network's relayer cannot be reached")]
    NoRelayer,
    #[error(
        "nothing was sent, and so this could not be checked: what it has to read takes a transaction first. The \
         command itself sends that, and still checks all before it signs. After a handover, `veilpay payroll staff` \
         opens the salaries"
    )]
    OnlyReads,
    #[error("{}", if .0.data.is_empty() { NO_REASON.into() } else { format!("the contract refused: {}", explain(.0)) })]
    Refused(Revert),
    #[error(
        "{0}; some workers may be done, and the same command does the rest or says what stands in its way"
    )]
    Stopped(Box<Error>),
    /// Something was sent, and may yet take effect.
    #[error("the outcome is unknown: {0}. Run the same command again; nothing is done twice")]
    Unknown(String),
    #[error(transparent)]
    Client(#[from] veilpay_client::Error),
    #[error(transparent)]
    Ledger(RpcError),
    #[error(transparent)]
    Send(SendError),
}

impl Error {
    /// For a read that fails once something has taken effect. Any other exit code would say that nothing has.
    pub fn after_change(self) -> Self {
        match self {
            Self::Unknown(_) | Self::Send(SendError::Halted(_)) => self,
            other => Self::Unknown(format!(
                "a change has taken effect, and reading the ledger after it failed ({other})"
            )),
        }
    }

    pub(crate) fn is_failed_read(&self) -> bool {
        matches!(self, Self::Ledger(_) | Self::Client(_))
    }

    /// Whether this is a refusal that another state of the contract might not give.
    pub(crate) fn rests_on_state(&self) -> bool {
        match self {
            Self::Refused(revert) => !revert.data.is_empty(),
            _ => matches!(self, Self::NoCredit(_) | Self::LimitNotCovered { .. } | Self::OverLimit { .. }),
        }
    }

    pub(crate) fn is_already_employed(&self) -> bool {
        match self {
            Self::Refused(revert) => matches!(revert.decode(), Some(PayrollErrors::AlreadyEmployed(_))),
            Self::Stopped(error) => error.is_already_employed(),
            _ => false,
        }
    }
}

impl From<PeriodError> for Error {
    fn from(error: PeriodError) -> Self {
        Self::Period(error)
    }
}

impl From<RpcError> for Error {
    fn from(error: RpcError) -> Self {
        match error {
            RpcError::Reverted(revert) => Self::Refused(revert),
            RpcError::Rejected(rejection) if rejection.says(&["insufficient funds"]) => Self::NoGas,
            other => Self::Ledger(other),
        }
    }
}

impl From<SendError> for Error {
    fn from(error: SendError) -> Self {
        match error {
            SendError::Reverted(revert) => Self::Refused(revert),
            SendError::NotSent(error) => error.into(),
            SendError::InsufficientFunds { .. } => Self::NoGas,
            SendError::Dropped => Self::Unknown(error.to_string()),
            other => Self::Send(other),
        }
    }
}

/// Whether the ledger has said that it no longer has something. Any other failure may pass.
pub(crate) fn is_lost(error: &RpcError) -> bool {
    matches!(error, RpcError::Missing)
        || matches!(error, RpcError::Rejected(it) if it.says(&["corrupt", "damaged", "pruned"]))
}

/// All of them, since each is somebody's money.
pub(crate) fn lines(items: &[impl std::fmt::Display]) -> String {
    items.iter().map(|item| format!("\n  {item}")).collect()
}

/// What is known to be rejected, and then what could not be checked, each under its own heading.
fn describe_rejections(rejections: &[Rejection]) -> String {
    const REJECTED: &str = "the network rejected these amounts, and counts each as $0.00";
    const UNCHECKED: &str = "these payments are final, but their salaries could not be checked, and may have counted \
        as $0.00: each has been replaced, and the ledger no longer shows the old one";
    let (unchecked, rejected): (Vec<&Rejection>, _) =
        rejections.iter().partition(|it| matches!(it, Rejection::UncheckedSalary { .. }));
    let parts = [(REJECTED, rejected), (UNCHECKED, unchecked)].into_iter().filter(|(_, all)| !all.is_empty());
    parts.map(|(heading, all)| format!("{heading}{}", lines(&all))).collect::<Vec<_>>().join("\n")
}

fn over_limit(asked: Cents, headroom: Micros) -> String {
    match headroom < Micros(0) {
        true => "nothing can be drawn: the limit was lowered below what is drawn already".into(),
        false => format!("{asked} is more than the {headroom} that can still be drawn"),
    }
}

fn how_to_pay_anew(abandoned: &[u32]) -> String {
    let flags: Vec<_> = abandoned.iter().map(|run| format!("--despite-run {run}")).collect();
    match flags.is_empty() {
        true => {
            "Every period pays a whole salary, so a forgotten bonus belongs in the next period's file".into()
        }
        false => format!("If this is new pay for all of them, give `{}` and its `--period`", flags.join(" ")),
    }
}

fn explain(revert: &Revert) -> String {
    let Some(error) = revert.decode() else { return revert.to_string() };
    match error {
        PayrollErrors::NotEmployer(error) => format!("{} is not the employer", error.account),
        PayrollErrors::NotEmployed(error) => Error::NotEmployed(error.account).to_string(),
        PayrollErrors::StillOwes(error) => Error::StillOwes(error.account).to_string(),
        PayrollErrors::DebtInInstalments(_) => {
            "there can be no more advances until the debt is repaid".into()
        }
        PayrollErrors::StaleTerms(_) | PayrollErrors::LimitNotCovered(_) => {
            "other terms changed since this was checked; run it again".into()
        }
        PayrollErrors::UnknownClaim(_) => "that claim is malformed, or was never made".into(),
        PayrollErrors::RevokedMeanwhile(_) => {
            "the reader was revoked meanwhile, which voids this grant".into()
        }
        PayrollErrors::RunUnfinished(error) => {
            format!("run {} is unfinished: finish it, or abandon it", error.run)
        }
        PayrollErrors::RunTooFarAhead(error) => format!("that run is too far ahead of run {}", error.latest),
        PayrollErrors::PaidForPeriod(error) => format!("{} was already paid for this period", error.worker),
        PayrollErrors::WasDismissed(error) => format!("{} was dismissed meanwhile", error.account),
        PayrollErrors::RunNotUnfinished(error) => format!("run {} is not unfinished", error.run),
        PayrollErrors::RunWasAbandoned(error) => format!("run {} was abandoned", error.run),
        PayrollErrors::ReferenceUsed(error) => format!(
            "this reference was used for another amount, in block {}. If you mean both, give a new --reference",
            error.blockNumber
        ),
        PayrollErrors::AlreadyEmployed(error) => format!("{} already works for this firm", error.account),
        PayrollErrors::NoCredit(error) => format!("{} has no credit with this firm", error.worker),
        PayrollErrors::NoDebt(error) => Error::NoDebt(error.worker).to_string(),
        PayrollErrors::NotPaidInYear(error) => format!("{} was not paid in {}", error.worker, error.year),
        PayrollErrors::StaleCarries(_) => "a payment changed the figures meanwhile; grant them again".into(),
        PayrollErrors::WrongCarryCount(error) => format!("a figure needs {} inputs of carries", error.needed),
        PayrollErrors::NotAnOutsider(error) => format!("{} belongs to the firm", error.reader),
        PayrollErrors::EmptyRun(error) => format!("nobody was paid in run {}", error.run),
        PayrollErrors::RunOfAnotherFile(error) => format!("run {} was begun with another file", error.run),
        PayrollErrors::RunOfAnotherPeriod(error) => format!("run {} was begun for another period", error.run),
        PayrollErrors::PeriodUnnamed(_) => "this firm names its periods".into(),
        PayrollErrors::PeriodBeforeChange(_) => "the year or the rates changed since the period began".into(),
        PayrollErrors::RunSuperseded(error) => {
            format!("run {} has begun meanwhile", error.latest)
        }
        PayrollErrors::YearNotNext(error) => format!("only the year after {} can be started", error.current),
        PayrollErrors::BatchOutOfRange(error) => format!("a batch cannot have {} workers", error.size),
        PayrollErrors::AlreadyDone(error) => format!("that was done in block {}", error.blockNumber),
        PayrollErrors::LengthMismatch(_) => "two lists that go together differ in length".into(),
        PayrollErrors::RatesAboveWholePay(_) => "the rates add up to more than 100%".into(),
        PayrollErrors::StaleHeadroom(_) => "the headroom changed meanwhile, and nothing was drawn".into(),
        PayrollErrors::AdvanceExpired(_) => "the request expired meanwhile, and nothing was drawn".into(),
        PayrollErrors::TooManyAdvances(_) => "there can be no more advances before the next pay".into(),
        PayrollErrors::NotParameters(_) | PayrollErrors::NotResults(_) => revert.to_string(),
        PayrollErrors::UnknownAdvance(_) => "that advance is settled, or was never requested".into(),
    }
}
