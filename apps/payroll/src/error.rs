use alloy_primitives::Address;
use veilpay_chain::{Revert, RpcError, SendError};
use veilpay_payroll_rules::PeriodError;

use crate::{AmountError, first_release::contract::explain, sheet::SheetError};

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
        "nothing was sent: run {0} was begun with another file. If it is unfinished, give that file, or abandon it"
    )]
    RunOfAnotherFile(u32),
    #[error("nothing was sent: run {0} pays for another period")]
    RunOfAnotherPeriod(u32),
    #[error("nothing was sent: new pay must say which days it is for, so give `--period`, such as 2027-01")]
    PeriodUnnamed,
    #[error(
        "nothing was sent: run {0} has paid for that period. Once this firm has moved, `--off-cycle` pays whatever is \
         still owed for it"
    )]
    PeriodPaid(u32),
    #[error(
        "nothing was sent: a firm of the first release begins a run only to repay advances, and nobody in this file \
         owes one. `veilpay payroll move` moves it to a new firm, which can pay"
    )]
    NothingToRepay,
    #[error("nothing was sent: run {latest} has begun, so run {run} can pay nobody more")]
    RunSuperseded { run: u32, latest: u32 },
    #[error(
        "nothing was sent: run {run} has paid only {paid} of its {size} workers. Finish it with its file and \
         `--run {run}`, or end it with `veilpay payroll abandon --run {run}`"
    )]
    RunUnfinished { run: u32, paid: u32, size: u32 },
    #[error(
        "nothing was sent: run {0} was abandoned. Once this firm has moved, `--off-cycle` pays those whom it did not"
    )]
    RunAbandoned(u32),
    #[error("{0} does not work for this firm")]
    NotEmployed(Address),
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
        matches!(self, Self::Refused(revert) if !revert.data.is_empty())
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
