//! What a script should do about each of payroll's errors.

use veilpay_chain::SendError;
use veilpay_client::Error as ClientError;
use veilpay_payroll::Error;
use veilpay_payroll_client::{Error as FirmError, HostError};
use veilpay_token::{Error as TokenError, abi::Token::TokenErrors};

use crate::{exit::Exit, money_arg::shown};

/// `None` for an error that is not payroll's.
pub fn exit_in(error: &anyhow::Error) -> Option<Exit> {
    error.downcast_ref().map(exit_of).or_else(|| error.downcast_ref().map(exit_of_firm))
}

fn exit_of_firm(error: &FirmError) -> Exit {
    use FirmError::*;
    match error {
        Host(HostError::Other(error)) => error.downcast_ref().map_or(Exit::Failed, exit_of),
        Host(HostError::Unknown(_)) => Exit::Unknown,
        Host(HostError::Reverted(reason)) if reason.is_empty() => Exit::Delayed,
        Host(HostError::Pruned) | Unreadable(_) | TooLarge | ProofRejected | ForeignHeadroom => Exit::Failed,
        BadProof(_) => Exit::Refused,
        Stopped { cause, .. } => exit_of_firm(cause),
        Lines(_) | Amount(_) | LimitsAbovePay(_) | NotAFirm(_) | PeriodOutOfRange | TextTooLong(_) => {
            Exit::BadInput
        }
        PaidBeyond(_)
        | BeyondTaxYear { .. }
        | MovedWithOtherDay
        | ReferenceOfFormerKey
        | NewKeyNeedsReference => Exit::BadInput,
        ProposalOfOtherFirm(_) | ProposalTooLong | Indescribable => Exit::BadInput,
        OwnSpare | UndeclaredKey | OtherFirmExists { .. } | ReferenceOfOtherDays(_) => Exit::BadInput,
        ProposalSpent | ReferenceOfBooks => Exit::BadInput,
        ProposalCancelled | ChangedSinceReview | OthersDue(_) | NoProofOfFunds => Exit::Refused,
        UnknownNumber(_) | NumbersAreSealed | NoOrder | FiguresNotShared | RatesAboveWhole => Exit::BadInput,
        LinkDamaged => Exit::BadInput,
        LinkVoid | LinkClaimed(_) | HasOwnKey { .. } | ClaimedFirst(_) => Exit::Refused,
        TooLateToCancel | WithdrawnTo(_) => Exit::Refused,
        KeepsChanging | TakeoverWaits(_) => Exit::Delayed,
        DebtsBeforeToken(_) | RunStopped | MayBeDrawn(_) => Exit::Refused,
        HeldForAnother { .. } | SharedReader(_) | DeadEnd(_) | DebtsBeforeMove(_) | ChangedDuringMove => {
            Exit::Refused
        }
        NeedsApprover(_) | OtherProposal | NeedsReference { .. } => Exit::BadInput,
        Host(HostError::Reverted(_)) | Refused(_) | Unnamed | TreasuryShort(_) | NotAsInFile(_) => {
            Exit::Refused
        }
        NoPayment(_) | NotAWorker(_) | NoRun(_) | NotDisclosed | OverLimit { .. } | OverTreasury { .. } => {
            Exit::Refused
        }
    }
}

fn exit_of(error: &Error) -> Exit {
    match error {
        Error::Sheet(_) | Error::Amount(_) | Error::Period(_) | Error::NoPayroll(_) => Exit::BadInput,
        Error::NoPayslip(_) | Error::EmptyRun | Error::NotDisclosed | Error::NoDebt(_) => Exit::Refused,
        Error::RunOfAnotherFile(_) | Error::RunOfAnotherPeriod(_) | Error::RunSuperseded { .. } => {
            Exit::BadInput
        }
        Error::RunUnfinished { .. } | Error::RunAbandoned(_) => Exit::BadInput,
        Error::PeriodUnnamed | Error::PeriodPaid(_) | Error::NothingToRepay => Exit::BadInput,
        Error::Stopped(error) => exit_of(error),
        Error::Unknown(_) => Exit::Unknown,
        Error::Firm(error) => exit_of_firm(error),
        Error::NoKey(_) | Error::NotEmployed(_) => Exit::Refused,
        Error::Refused(revert) if revert.data.is_empty() => Exit::Delayed,
        Error::NotEmployer { .. } | Error::NoCredit(_) | Error::Refused(_) => Exit::Refused,
        // A read that failed says nothing of what was asked for, whatever its words.
        Error::Ledger(_) => Exit::Down,
        Error::NoRelayer => Exit::Delayed,
        Error::NoGas => Exit::Refused,
        Error::OnlyReads => Exit::BadInput,
        Error::Send(SendError::Halted(_)) => Exit::Alarm,
        Error::Send(SendError::TooDear { .. }) => Exit::Delayed,
        Error::Send(_) => Exit::Refused,
        Error::Client(ClientError::Denied | ClientError::Expired) => Exit::Refused,
        Error::Client(ClientError::TooFewKeyNodes | ClientError::NoGateway | ClientError::Ledger(_)) => {
            Exit::Down
        }
        Error::Client(ClientError::UnverifiedNetwork(error)) => Exit::of_unverified(error),
        Error::Client(error) if error.is_delay() => Exit::Delayed,
        Error::Client(_) => Exit::Failed,
    }
}

pub fn needs_move() -> anyhow::Error {
    Exit::BadInput
        .because("a firm of the first release can only be read, settled and moved. `veilpay payroll move` moves it to a new one")
}

pub fn of_token(error: TokenError) -> anyhow::Error {
    match error {
        TokenError::TooLittle { has } => Exit::Refused.because(format!("{error}: it is {}", shown(has))),
        TokenError::ApprovalRefused(_)
        | TokenError::NeedsRelease
        | TokenError::NeedsOperators
        | TokenError::NotTheReader(_)
        | TokenError::NotASigner(_) => Exit::Refused.because(error),
        TokenError::Unknown(_) => Exit::Unknown.because(error),
        TokenError::Send(SendError::Reverted(revert)) if let Some(refusal) = revert.decode() => {
            Exit::Refused.because(format!("the token refused: {}", explain(&refusal)))
        }
        // These end with the same codes as in a payroll's commands.
        TokenError::Client(error) => veilpay_payroll::Error::from(error).into(),
        TokenError::Send(error) => veilpay_payroll::Error::from(error).into(),
        TokenError::NoRelayer => Error::NoRelayer.into(),
        TokenError::NoToken(_)
        | TokenError::UnfitAsset(_)
        | TokenError::InvalidRecipient(_)
        | TokenError::UsedByFormerKey(_)
        | TokenError::ReferenceUsed => Exit::BadInput.because(error),
    }
}

fn explain(refusal: &TokenErrors) -> String {
    match refusal {
        TokenErrors::AssetRefused(_) => "its ERC-20 would not make the transfer".into(),
        TokenErrors::WrongAmountArrived(_) => {
            "its ERC-20 moved another amount, as one that takes a fee does".into()
        }
        TokenErrors::SupplyTooLarge(_) => "it can hold no more".into(),
        TokenErrors::Frozen(it) => {
            format!("{} only holds a contract wallet's tokens, which go to that wallet", it.key)
        }
        TokenErrors::NotMeant(it) => format!("{} is no mistyping of {}", it.typed, it.to),
        other => format!("{other:?}"),
    }
}

#[cfg(test)]
mod tests {
    use alloy_sol_types::SolError;
    use veilpay_chain::Revert;
    use veilpay_token::abi::Token::WrongAmountArrived;

    use super::*;

    #[test]
    fn a_tokens_refusal_is_put_into_words() {
        let revert = Revert { data: WrongAmountArrived.abi_encode().into() };
        assert!(of_token(SendError::Reverted(revert).into()).to_string().contains("takes a fee"));
    }
}
