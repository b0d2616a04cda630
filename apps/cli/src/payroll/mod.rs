//! The commands of employers, auditors and workers. Each acts with the one key that it is given.

pub mod command;
pub mod employer;
mod file;
mod review;
mod revoke;
pub mod worker;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use clap::Args;
use veilpay_chain::{SendError, Watcher};
use veilpay_client::{Client, Error as ClientError};
use veilpay_node::identity_file;
use veilpay_payroll::{Error, Firm};
use veilpay_protocol::{Address, Identity};

use crate::{exit::Exit, network_arg::NetworkArg};

/// Who acts, and on which network.
#[derive(Args)]
#[command(next_help_heading = "Who and where")]
pub struct Party {
    /// Your own key, as `veilpay keygen` made it
    #[arg(long, env = "VEILPAY_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    network: NetworkArg,
    /// How long to wait for each decryption or transaction
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u64,
}

/// What tells a second equal deposit, advance or firm from a repeat.
#[derive(Args)]
pub struct ReferenceArg {
    // Off by default. Gain: an equal deposit, advance or firm can be made again on purpose. Not measured. Why
    // off: the first needs none, and a command that is repeated must act only once. Turn on: for each later
    // one, such as next month's equal amount. See journal/sending.md.
    /// Any text, such as a date. This is done once for each reference, so give a new one to do it again on purpose
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    reference: String,
}

const HOW_TO_REPEAT: &str = "To do it once more on purpose, give a new --reference.";

/// Who acts, and at which firm.
#[derive(Args)]
#[command(next_help_heading = "Who and where")]
pub struct AtFirm {
    /// The firm's contract, as `veilpay payroll create` printed it
    #[arg(long, env = "VEILPAY_PAYROLL", value_name = "ADDRESS")]
    payroll: Address,
    #[command(flatten)]
    party: Party,
}

impl Party {
    fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout)
    }

    async fn connect(&self) -> Result<(Client, Watcher, Arc<Identity>)> {
        let (client, identity) = self.connect_to_read().await?;
        let watcher = Watcher::start(client.rpc().clone()).await.map_err(Error::from)?;
        Ok((client, watcher, identity))
    }

    /// Only whoever sends transactions has to follow the ledger's blocks.
    async fn connect_to_read(&self) -> Result<(Client, Arc<Identity>)> {
        let identity = identity_file::read(&self.key).map_err(|error| Exit::BadInput.because(error))?;
        let client = Client::connect(self.network.read()?).await.map_err(Error::from)?;
        Ok((client, Arc::new(identity)))
    }
}

impl AtFirm {
    async fn open(&self) -> Result<(Firm, Arc<Identity>)> {
        let (client, watcher, identity) = self.party.connect().await?;
        let firm = Firm::open(&client, &watcher, self.payroll).await?;
        Ok((firm.with_timeout(self.party.timeout()), identity))
    }
}

/// The exit code that tells a script what to do about `error`.
pub fn exit_of(error: &Error) -> Exit {
    match error {
        Error::Sheet(_) | Error::Amount(_) | Error::Period(_) | Error::NoPayroll(_) => Exit::BadInput,
        Error::NoPayslip(_) | Error::EmptyRun | Error::NotDisclosed | Error::NoDebt(_) => Exit::Refused,
        Error::RunOfAnotherFile(_) | Error::RunSuperseded { .. } | Error::FileOfRun { .. } => Exit::BadInput,
        Error::RunOfAnotherPeriod(_) | Error::RunTooFarAhead { .. } | Error::NoRest => Exit::BadInput,
        Error::PaidSince { .. } | Error::PaidForPeriod { .. } | Error::PaidInAbandonedRun { .. } => {
            Exit::BadInput
        }
        Error::RunOfRest(_) | Error::PeriodUnnamed | Error::PeriodBeforeChange { .. } => Exit::BadInput,
        Error::RestUnpaid { .. } | Error::UnknownFile(_) | Error::OtherTerms(_) | Error::Dismissed(_) => {
            Exit::BadInput
        }
        Error::RunUnfinished { .. } | Error::RunAbandoned(_) | Error::RestOfEither { .. } => Exit::BadInput,
        Error::DoneLongAgo { .. } | Error::LimitAbovePay(_) | Error::RestInDoubt { .. } => Exit::BadInput,
        Error::NotEmployed(_) | Error::StillOwes(_) => Exit::Refused,
        Error::Rejected(_) | Error::LimitNotCovered { .. } => Exit::Refused,
        Error::Stopped(error) => exit_of(error),
        Error::Unknown(_) => Exit::Unknown,
        Error::Refused(revert) if revert.data.is_empty() => Exit::Delayed,
        Error::NotEmployer { .. } | Error::NoCredit(_) | Error::OverLimit { .. } | Error::Refused(_) => {
            Exit::Refused
        }
        // A read that failed says nothing of what was asked for, whatever its words.
        Error::Ledger(_) => Exit::Down,
        Error::NoGas => Exit::Refused,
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
