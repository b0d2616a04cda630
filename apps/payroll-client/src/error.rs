use alloy_primitives::Address;
use alloy_sol_types::SolInterface;
use jiff::civil::Date;
use veilpay_payroll_rules::{AmountError, Cents, Micros, PaidBeyond, Period, sheet::SheetError};

use crate::{Funds, HostError, PayPeriod, Progress, abi::Contract::ContractErrors as Refusal};

pub(crate) const NO_SALARY_YET: &str =
    "has no salary at this address for a period that began so early. Pay it itemised";

/// Why something was not done, or not all of it. No message names a flag or a button.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Error {
    #[error(transparent)]
    Host(HostError),
    #[error("the contract refused: {}", explain(.0))]
    Refused(Refusal),
    #[error(transparent)]
    Lines(#[from] SheetError),
    #[error(transparent)]
    Amount(#[from] AmountError),
    #[error("{cause}. {} of {} steps are done, and asking again does the rest or says what stands in its way", .progress.done, .progress.total)]
    Stopped { progress: Progress, cause: Box<Error> },
    #[error("a pay could not repay a full advance, so lower these limits first\n  {}", .0.join("\n  "))]
    LimitsAbovePay(Vec<String>),
    #[error("{0} is not a genuine firm of this network")]
    NotAFirm(Address),
    #[error("this firm's creation was interrupted; create it again, in the same way")]
    Unnamed,
    #[error("a period must lie between 1970 and 2149")]
    PeriodOutOfRange,
    #[error("a name or a note may have up to {0} bytes")]
    TextTooLong(usize),
    #[error("this firm also needs the approval of {0}")]
    NeedsApprover(Address),
    #[error(
        "that proposal is not for this file, or it has expired, or the firm has changed since it was made"
    )]
    OtherProposal,
    #[error("that proposal is for the firm {0}")]
    ProposalOfOtherFirm(Address),
    #[error("that proposal was cancelled. Asking for the change again takes a new file")]
    ProposalCancelled,
    #[error(
        "that proposal was sent before, in whole or in part, and does nothing now. What it did may have been called off or changed since"
    )]
    ProposalSpent,
    #[error(
        "nothing was sent: the staff or the terms have changed since this was prepared for review, so give the same again"
    )]
    ChangedSinceReview,
    #[error("the staff or the terms keep changing; ask again once that has ended")]
    KeepsChanging,
    #[error("other payments for {0} are due, and would be paid with these")]
    OthersDue(PayPeriod),
    #[error(
        "only the employer can prove that the treasury covers what is due, and has not since that last changed"
    )]
    NoProofOfFunds,
    #[error(
        "this reference was used for a deposit before the firm had a token. One of real money needs a new reference"
    )]
    ReferenceOfBooks,
    #[error(
        "the firm has no token yet, because {0} of the staff owe an advance. It now lends no more, until it has its \
         token or a worker gets a new limit. Ask again after the next pay is released, which repays them"
    )]
    DebtsBeforeToken(usize),
    #[error(
        "a former key used this reference before the firm moved. If you mean that, it is done. For another, give a new reference"
    )]
    ReferenceOfFormerKey,
    #[error(
        "this key cannot tell whether an equal amount took effect before the firm moved. If you mean a new one, give it a reference"
    )]
    NewKeyNeedsReference,
    #[error(
        "a former key or signer of yours may have drawn this already, and only that could tell. If you mean a new advance, \
         show your headroom on the page again, or give it the reference {0}"
    )]
    MayBeDrawn(String),
    #[error("a run is held, since an officer cancelled or held it after it was sent. Only a release pays it")]
    RunStopped,
    #[error("that proposal would last over four days, so it is not as the employer's program wrote it")]
    ProposalTooLong,
    #[error("that proposal asks for something that cannot be put into words, so nobody should approve it")]
    Indescribable,
    #[error("that file is not a request that this program has saved")]
    NoOrder,
    #[error(
        "the employer has not let you read the figures that this request rests on, so they cannot be checked. Ask for a \
         new request"
    )]
    FiguresNotShared,
    #[error("it is too late to cancel that request: it has been carried out, and stands")]
    TooLateToCancel,
    #[error("the rates add up to more than 100%")]
    RatesAboveWhole,
    #[error("{0} has no key, so it could never spend or act")]
    DeadEnd(Address),
    #[error("that is the address that you use now. Name one with another key")]
    OwnSpare,
    #[error(
        "this spare was named before the ledger was restored, so its takeover is only announced. Ask again after {}. \
         Any use of the present key until then ends the announcement",
        .0.strftime("%F %R UTC")
    )]
    TakeoverWaits(jiff::Timestamp),
    #[error("that amount went to {0} under this reference. A withdrawal to another address needs a new one")]
    WithdrawnTo(Address),
    #[error("{key} has said that its tokens are those of {wallet}, so only that wallet can move them")]
    HeldForAnother { key: Address, wallet: Address },
    #[error("{0} holds the tokens of several wallets, so they move only through a firm that named it")]
    SharedReader(Address),
    #[error(
        "this key is not the one that was hired, so say whether its tokens go to the recovery address too"
    )]
    UndeclaredKey,
    #[error("a firm that began in the same way exists at {firm}, and is called \"{name}\"")]
    OtherFirmExists { firm: Address, name: String },
    #[error("this reference was used for {0}. Pay for other days needs a new one")]
    ReferenceOfOtherDays(Period),
    #[error("the payments are due, but not paid: the treasury lacks {0}")]
    TreasuryShort(Micros),
    #[error("{asked} is more than the treasury, which is {funds}")]
    OverTreasury { asked: Micros, funds: Funds },
    #[error("payments were sent, but the file is not paid as it stands: {}", lines(.0))]
    NotAsInFile(SheetError),
    #[error(
        "the lines of {0}'s payment cannot be read: the ledger has pruned them, or they went to a former key"
    )]
    Unreadable(Address),
    #[error("{0} has no such payment")]
    NoPayment(Address),
    #[error("{0}")]
    UnknownNumber(String),
    #[error("only the employer can look staff numbers up. Approve the proposal itself, which shows them")]
    NumbersAreSealed,
    #[error(
        "that link is cut off, or was changed on its way. Copy the whole of it from your employer's message"
    )]
    LinkDamaged,
    #[error("that link no longer works. Ask your employer for a new one")]
    LinkVoid,
    #[error(
        "that link was claimed on {}. If that was not you, tell your employer at once, since somebody else gets your pay",
        .0.strftime("%F at %R UTC")
    )]
    LinkClaimed(jiff::Timestamp),
    #[error("{worker} {}, so no link can give its pay to another key", match .claimed_at {
        Some(time) => format!("claimed its link on {}", time.strftime("%F at %R UTC")),
        None => "has no link".into(),
    })]
    HasOwnKey { worker: Address, claimed_at: Option<jiff::Timestamp> },
    #[error(
        "these old links were claimed before they could be replaced, and any others are replaced: {}. Ask each worker \
         whether it did that itself",
        Vec::from_iter(.0.iter().map(Address::to_string)).join(", ")
    )]
    ClaimedFirst(Vec<Address>),
    #[error("{0} was never hired by this firm")]
    NotAWorker(Address),
    #[error("there is no run {0}")]
    NoRun(u32),
    #[error("nothing of that was disclosed to this key")]
    NotDisclosed,
    #[error("{}", over_limit(*.asked, *.headroom))]
    OverLimit { asked: Cents, headroom: Micros },
    #[error(
        "an equal amount took effect in block {block}. If you mean that one, it is done. If you mean another, give it a new reference"
    )]
    NeedsReference { block: u64 },
    #[error("a sum is too large to be proved or copied")]
    TooLarge,
    #[error("the network rejected a proof that this client made")]
    ProofRejected,
    #[error(
        "the operators rejected a batch's proof, and took its amounts for zero. Nothing can be paid until {0} of the due \
         payments are reversed. The register names them. Then pay the file again"
    )]
    BadProof(usize),
    #[error("the ledger names a headroom that this firm does not hold, so it was not opened")]
    ForeignHeadroom,
    #[error(transparent)]
    PaidBeyond(#[from] PaidBeyond),
    #[error(
        "{paid_until} is over a month after the old firm's tax year {year}. Correct the day, or start the next year"
    )]
    BeyondTaxYear { paid_until: Date, year: u16 },
    #[error(
        "the move is not finished, because the old firm has changed meanwhile. Move again, which takes that along"
    )]
    ChangedDuringMove,
    #[error("this firm has moved already, and was then paid up to another day")]
    MovedWithOtherDay,
    #[error(
        "the move is not finished, because {0} of the staff owe advances. The old firm now lends no more. Pay its next \
         run, which repays them unseen, and then move again, with that run's last day"
    )]
    DebtsBeforeMove(usize),
}

impl Error {
    /// Whether the firm's state stands in the way, which somebody else may just have changed.
    pub(crate) fn is_refusal(&self) -> bool {
        use Error::*;
        match self {
            Stopped { cause, .. } => cause.is_refusal(),
            Refused(_) | ChangedSinceReview | NeedsApprover(_) | NoProofOfFunds => true,
            TreasuryShort(_) | OverTreasury { .. } | OverLimit { .. } => true,
            _ => false,
        }
    }

    /// The same, once all of a job's steps are done.
    pub(crate) fn after(self, steps: usize) -> Self {
        match steps {
            0 => self,
            _ => Self::Stopped { progress: Progress { done: steps, total: steps }, cause: self.into() },
        }
    }
}

impl From<HostError> for Error {
    fn from(error: HostError) -> Self {
        match &error {
            HostError::Reverted(data) => match Refusal::abi_decode(data) {
                Ok(Refusal::TakeoverWaits(it)) => Self::TakeoverWaits(crate::revival::time(it.opensAt.to())),
                refusal => refusal.map_or(Self::Host(error), Self::Refused),
            },
            _ => Self::Host(error),
        }
    }
}

fn over_limit(asked: Cents, headroom: Micros) -> String {
    match headroom < Micros(0) {
        true => "nothing can be drawn: the limit was lowered below what is drawn already".into(),
        false => format!("{asked} is more than the {headroom} that can still be drawn"),
    }
}

fn lines(SheetError(problems): &SheetError) -> String {
    problems.iter().map(|problem| format!("\n  line {}: {}", problem.line, problem.reason)).collect()
}

fn explain(refusal: &Refusal) -> String {
    match refusal {
        Refusal::StaleTerms(_) => {
            "the staff or the terms have changed since this was prepared; ask again".into()
        }
        Refusal::StaleTreasury(_) | Refusal::StaleCarries(_) | Refusal::StaleHeadroom(_) => {
            "the figures have changed meanwhile; ask again".into()
        }
        Refusal::Expired(_) | Refusal::AdvanceExpired(_) => "it has expired; ask again".into(),
        Refusal::Cancelled(_) => "its approval was cancelled".into(),
        Refusal::NotSignedBy(it) => format!("it lacks the signature of {}", it.signer),
        Refusal::NotAnOfficer(it) => format!("{} does not run this firm", it.sender),
        Refusal::NotTheWorker(it) => format!("{} does not act for that worker", it.sender),
        Refusal::NotEmployed(it) => format!("{} does not work for this firm", it.account),
        Refusal::AlreadyEmployed(it) => format!("{} already works for this firm", it.account),
        Refusal::NotHireable(it) => format!("{} cannot be hired", it.account),
        Refusal::StillOwes(it) => format!("{} left a debt, which must be closed first", it.account),
        Refusal::NoDebt(it) => format!("{} is not a dismissed worker who owes an advance", it.account),
        Refusal::PaidForSomeDays(it) => format!("{} was paid for some of these days", it.account),
        Refusal::PaidByPredecessor(_) => "the firm paid for some of these days before it moved".into(),
        Refusal::YearNotStarted(it) => format!("the firm is still in tax year {}", it.current),
        Refusal::PayDateOutsideYear(it) => format!("the pay date must lie in the firm's tax year, {}", it.current),
        Refusal::YearNotNext(it) => format!("only the year after {} can be started", it.current),
        Refusal::RatesAboveWholePay(_) => "the rates add up to more than 100%".into(),
        Refusal::RunsDue(_) => "the payments that are due must be released first".into(),
        Refusal::RepaymentDue(it) => format!("the last pay of {} must be released first", it.account),
        Refusal::NotDue(it) => {
            format!("run {} is paid, so a mistake can only be recovered from later pay", it.run)
        }
        Refusal::StillMoving(_) => "the firm has not finished moving".into(),
        Refusal::StillInOldFirm(it) => format!("{} still works for the old firm", it.account),
        Refusal::ReferenceUsed(_) => "this reference was used for another amount or recipient".into(),
        Refusal::AlreadyDone(it) => format!("that was done in block {}", it.blockNumber),
        Refusal::InvalidOfficers(_) => "the employer and the second approver must differ".into(),
        Refusal::NoCredit(it) => format!("{} has no credit with this firm", it.account),
        Refusal::DebtInInstalments(_) | Refusal::TooManyAdvances(_) => {
            "there can be no more advances until the debt is repaid".into()
        }
        Refusal::LimitNotCovered(_) => "the credit limit is above what the salary leaves".into(),
        Refusal::NotPaidInYear(it) => format!("{} was not paid in {}", it.account, it.year),
        Refusal::NotAnOutsider(it) => format!("{} belongs to the firm", it.account),
        Refusal::RevokedMeanwhile(_) => "the reader was revoked meanwhile, which voids this grant".into(),
        Refusal::InvalidKey(it) => format!("{} cannot be this worker's key", it.key),
        Refusal::KeyHasPay(it) => format!("{} has had pay at this firm, so claim the link with a new key", it.key),
        Refusal::NotLinkable(it) => format!("{} cannot be given a link", it.account),
        Refusal::WrongLink(_) | Refusal::LinkWasClaimed(_) => "that link has just been claimed or replaced".into(),
        Refusal::NoToken(_) => "this firm only keeps books, and has no token".into(),
        Refusal::HasToken(_) => "this firm's treasury holds tokens, so send some to its address".into(),
        Refusal::OtherToken(it) => format!("this firm pays in {}, for good", it.token),
        Refusal::DebtsOutstanding(it) => format!(
            "{} of the staff owe an advance. Ask again just after the next pay is released, which repays it",
            it.debtors
        ),
        Refusal::NotAToken(it) => format!("{} is not a token of this network", it.token),
        Refusal::InvalidPayee(it) => format!("{} is a contract, and could spend no tokens. If it is a wallet, it must first look at its balance in this token", it.payee),
        Refusal::LimitNotFunded(_) => "the employer has not yet funded this credit limit".into(),
        Refusal::NoSalaryYet(it) => format!("{} {NO_SALARY_YET}", it.account),
        Refusal::TooManyRunsDue(_) => "32 runs are due, which must be released first".into(),
        Refusal::BalanceFull(it) => format!("{} can get no more payments from this firm", it.account),
        Refusal::OtherRecipient(it) => {
            format!(
                "nothing was moved, since {} now acts for this worker",
                it.recipient
            )
        }
        Refusal::ReaderOutdated(_) => "the employer's wallet must first open the firm, which gives it a new reader".into(),
        Refusal::InvalidSpare(it) => format!("{} cannot be a spare. Name another key, or a wallet", it.spare),
        Refusal::SpareNotNamed(it) => format!("the other officer has not named {} as its spare", it.spare),
        Refusal::NotTheSpare(it) => format!("no officer of this firm has named {} as its spare", it.sender),
        Refusal::NoSharedReader(it) => format!("this firm cannot move the tokens of {}. Try another that named it", it.key),
        Refusal::RunHeld(it) => format!("run {} is held, and an officer must release it", it.run),
        Refusal::FundingExpired(_) => "the proof of funds has expired; ask again".into(),
        Refusal::CoverMissing(it) => format!("{} has drawn an advance meanwhile; ask again", it.account),
        Refusal::ReserveNotProved(it) => {
            format!("the credit of {} has changed meanwhile; ask again", it.account)
        }
        Refusal::WithdrawalVoid(it) => format!(
            "the unfinished withdrawal to {} is from before the ledger was restored. Call it off first, with a \
            withdrawal of 0, and ask for it anew if it is still meant",
            it.to
        ),
        Refusal::StaleDues(_) => "what is due has changed meanwhile; look at it again".into(),
        Refusal::WithdrawalWaiting(_) => "another withdrawal is waiting, and must be called off first".into(),
        Refusal::NoSuchWithdrawal(_) => "that withdrawal is not waiting any more".into(),
        Refusal::LastsTooLong(_) => "an approval may last only four days".into(),
        Refusal::FirstDayTooLate(_) => "that day is more than a month past the old firm's tax year".into(),
        Refusal::NotRemittable(it) if it.opensAt.is_zero() => "nothing is set aside for that payee".into(),
        Refusal::NotRemittable(it) => format!(
            "that share waits for a run of several workers, until {} at the latest",
            jiff::Timestamp::from_second(it.opensAt.to()).unwrap_or(jiff::Timestamp::MAX)
        ),
        Refusal::TextTooLong(_) => {
            "a profile has no room left, since its secret was renewed a thousand times".into()
        }
        Refusal::NotMoved(_) => "this firm has not taken over from another".into(),
        Refusal::UnknownFunction(_) => {
            "this network runs an earlier release's contracts, which this program only reads. Its key nodes upgrade \
            them with `veilpay network deploy-code` and `veilpay committee release`. Until then, use the earlier program"
                .into()
        }
        Refusal::NoSecondExecutor(_) => {
            "this network is being upgraded, and too few of its operators run the new program yet. Try again later".into()
        }
        // Only a faulty client meets the others.
        other => format!("{other:?}"),
    }
}
