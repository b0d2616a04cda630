//! Spares that were named before the ledger was last restored (`Revivals.sol`).

use std::fmt;

use alloy_primitives::Address;
use jiff::Timestamp;

use crate::{
    Error, Firm, Host,
    abi::{Contract, Revivals::Doubt},
};

/// Whose place a spare would take.
#[derive(Clone, Copy, Debug)]
pub enum SpareOf {
    /// The employer or the second approver.
    Officer(Address),
    /// The address that was hired.
    Worker(Address),
}

/// A spare that a lost block may have replaced. Its words are for the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revival {
    /// When it may take over, if it has announced that and the owner has been idle since.
    pub opens_at: Option<Timestamp>,
}

impl<H: Host> Firm<H> {
    /// `None` if there is no spare, or it was named since the latest restore.
    pub async fn revival(&self, of: SpareOf) -> Result<Option<Revival>, Error> {
        let doubt = match of {
            SpareOf::Officer(officer) => self.view_if_known(Contract::doubtOfSpareCall { officer }).await?,
            SpareOf::Worker(account) => self.view_if_known(Contract::doubtOfRecoveryCall { account }).await?,
        };
        let revival =
            |it: Doubt| Revival { opens_at: (!it.opensAt.is_zero()).then(|| time(it.opensAt.to())) };
        Ok(doubt.filter(|it| it.predatesRestore).map(revival))
    }

    /// For after a spare's call, which may only have announced its takeover.
    pub(crate) async fn refuse_announced(&self, of: SpareOf) -> Result<(), Error> {
        match self.revival(of).await? {
            Some(Revival { opens_at: Some(time) }) => Err(Error::TakeoverWaits(time)),
            Some(_) => Err(Error::KeepsChanging),
            None => Ok(()),
        }
    }
}

pub(crate) fn time(unix_s: i64) -> Timestamp {
    Timestamp::from_second(unix_s).unwrap_or(Timestamp::MAX)
}

impl fmt::Display for Revival {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.opens_at {
            Some(time) => write!(
                f,
                "The spare that you had before the ledger was restored has announced that it takes your place on {}. \
                 To stop it, name your present spare, or none.",
                time.strftime("%F")
            ),
            None => write!(
                f,
                "The ledger was restored, which brings back a spare that you replaced after its backup. Name your \
                 present spare again, or none."
            ),
        }
    }
}
