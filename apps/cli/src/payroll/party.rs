//! Who acts, with which keys, and at which firm.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use clap::Args;
use tokio::sync::OnceCell;
use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::{Error, Keys, Native};
use veilpay_payroll_client::{Error as FirmError, Firm};
use veilpay_protocol::{Address, Identity};

use super::failures::exit_in;
use crate::{exit::Exit, network_arg::NetworkArg, timeout_arg::TimeoutArg};

/// Who acts, and on which network.
#[derive(Args)]
#[command(next_help_heading = "Who and where")]
pub struct Party {
    /// Your own key, as `veilpay keygen` made it
    #[arg(long, env = "VEILPAY_KEY", value_name = "FILE")]
    key: PathBuf,
    /// Act for this contract wallet (ERC-1271), which must accept your key's signatures
    #[arg(long, value_name = "ADDRESS")]
    wallet: Option<Address>,
    #[command(flatten)]
    pub network: NetworkArg,
    #[command(flatten)]
    pub timeout: TimeoutArg,
    /// Set by the commands that take one.
    #[arg(skip)]
    pub payer: Option<PathBuf>,
    #[arg(skip)]
    host: OnceCell<Native>,
}

/// What tells a second equal deposit, advance or firm from a repeat.
#[derive(Args)]
pub struct ReferenceArg {
    // Off by default. Gain: an equal deposit, advance or firm can be made again on purpose. Not measured. Why
    // off: the first needs none, and a command that is repeated must act only once. Turn on: for each later
    // one, such as next month's equal amount. See journal/sending.md.
    /// Any text, such as a date. This is done once for each reference, so give a new one to do it again on purpose
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    pub reference: String,
}

/// Who acts, and at which firm.
#[derive(Args)]
#[command(next_help_heading = "Who and where")]
pub struct AtFirm {
    /// The firm's contract, as `veilpay payroll create` printed it
    #[arg(long, env = "VEILPAY_PAYROLL", value_name = "ADDRESS")]
    pub payroll: Address,
    /// In a firm with a second approver, the file that carries a change to it and back. Both give the same command
    #[arg(long, value_name = "FILE")]
    pub proposal: Option<PathBuf>,
    #[command(flatten)]
    pub party: Party,
}

impl Party {
    pub fn identity(&self) -> Result<Arc<Identity>> {
        read_key(&self.key)
    }

    pub fn has_one_key(&self) -> bool {
        self.wallet.is_none() && self.payer.is_none()
    }

    pub async fn host(&self) -> Result<&Native> {
        let connect = async || {
            let payer = self.payer.as_deref().map(read_key).transpose()?;
            let keys = Keys { own: self.identity()?, wallet: self.wallet, payer };
            let (client, timeout) =
                self.timeout.connect(self.network.read()?, 120).await.map_err(Error::from)?;
            let host = Native::new(client, keys, timeout);
            host.keep_values();
            Ok(host)
        };
        self.host.get_or_try_init(connect).await
    }

    pub async fn client(&self) -> Result<&Client> {
        Ok(self.host().await?.client())
    }

    pub fn conclude(&self, outcome: Result<()>) -> Result<()> {
        match self.host.get() {
            Some(host) => conclude(host, outcome),
            None => outcome,
        }
    }
}

/// Once something has taken effect, no exit code may say that nothing has.
pub fn conclude(host: &Native, outcome: Result<()>) -> Result<()> {
    outcome.map_err(|error| match exit_in(&error) {
        // An announcement is all that the command can do for now.
        _ if matches!(error.downcast_ref(), Some(FirmError::TakeoverWaits(_))) => error,
        Some(Exit::Down | Exit::Delayed) if host.has_changed() => Exit::Unknown.because(format!(
            "only a part is known to be done ({error:#}). Run the same command again; nothing is done twice"
        )),
        _ => error,
    })
}

impl AtFirm {
    /// `None` for any other address, which may be a firm of the first release.
    pub async fn firm(&self) -> Result<Option<Firm<Native>>> {
        match Firm::open(self.party.host().await?.clone(), self.payroll).await {
            Err(FirmError::NotAFirm(_)) if self.party.has_one_key() && self.proposal.is_none() => Ok(None),
            Err(FirmError::NotAFirm(_)) => Err(Exit::BadInput.because(format!(
                "{} is no firm that takes --wallet, --payer or --proposal. One of the first release must move first",
                self.payroll
            ))),
            found => Ok(Some(found?)),
        }
    }
}

fn read_key(file: &Path) -> Result<Arc<Identity>> {
    identity_file::read(file).map(Arc::new).map_err(|error| Exit::BadInput.because(error))
}
