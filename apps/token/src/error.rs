use veilpay_chain::{RpcError, SendError};
use veilpay_protocol::Address;

/// After any but `Unknown`, the call has moved nothing and never will.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Error {
    #[error("{0} is not a token of this network")]
    NoToken(Address),
    #[error("{0} is not an ERC-20 with six decimals")]
    UnfitAsset(Address),
    #[error("whatever is sent to {0} would be lost")]
    InvalidRecipient(Address),
    #[error("the ERC-20 at {0} refused to let the token take this amount")]
    ApprovalRefused(Address),
    #[error("{0} has named another reader meanwhile; ask again")]
    NotTheReader(Address),
    #[error("the wallet {0} does not take this key's signature")]
    NotASigner(Address),
    #[error("the balance is too small")]
    TooLittle { has: u64 },
    #[error("this reference was used for another amount, recipient or command; give a new one")]
    ReferenceUsed,
    #[error(
        "your earlier key {0} has moved money under this reference. If you mean that payment, it is done. For \
         another, give a new reference"
    )]
    UsedByFormerKey(Address),
    #[error(
        "this network runs an earlier release's contracts, which this program only reads. Its key nodes upgrade them \
         with `veilpay network deploy-code` and `veilpay committee release`. Until then, use the earlier program"
    )]
    NeedsRelease,
    #[error(
        "this network's release is not complete: too few of its operators run this release's program. Try again \
         once they do"
    )]
    NeedsOperators,
    #[error("this account has no gas, and the relayer cannot be reached")]
    NoRelayer,
    #[error("the outcome is unknown ({0}); do the same again, with the same reference")]
    Unknown(String),
    #[error(transparent)]
    Client(#[from] veilpay_client::Error),
    #[error(transparent)]
    Send(#[from] SendError),
}

impl From<RpcError> for Error {
    fn from(error: RpcError) -> Self {
        Self::Client(error.into())
    }
}

impl Error {
    pub(crate) fn may_lack_the_block(&self) -> bool {
        matches!(self, Self::Client(error) if error.may_lack_the_block())
    }
}
