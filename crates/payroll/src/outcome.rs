//! Learning what became of a change, or saying that this is not known.

use std::time::Duration;

use veilpay_chain::{SendError, Sender, Tag};

use crate::{Error, When};

/// Waits for transactions. One that is neither final nor refused in time may still land.
pub(crate) async fn within<T>(
    timeout: Duration,
    wait: impl Future<Output = Result<T, SendError>>,
) -> Result<T, Error> {
    let late = |_| Error::Unknown(format!("the ledger confirmed nothing in {} s", timeout.as_secs()));
    Ok(tokio::time::timeout(timeout, wait).await.map_err(late)??)
}

/// Makes a change, unless the final state shows it as done. That gives `None`.
///
/// The contract refuses a repeat in any case. This is for telling that refusal from the others.
pub(crate) async fn unless_done<T, F: Future<Output = Result<bool, Error>>>(
    sender: &Sender,
    timeout: Duration,
    is_done: impl Fn() -> F,
    change: impl Future<Output = Result<T, Error>>,
) -> Result<Option<T>, Error> {
    within(timeout, sender.wait_for_earlier()).await?;
    if is_done().await? {
        return Ok(None);
    }
    match change.await {
        // Another process may have been making the same change.
        Err(refusal @ (Error::Refused(_) | Error::OverLimit { .. })) => {
            let in_blocks = sender.rpc().nonce(sender.address(), Tag::Head).await?;
            let in_final_blocks = within(timeout, sender.wait_for_earlier()).await?;
            if is_done().await? {
                Ok(None)
            } else if in_final_blocks < in_blocks {
                // The refusal may rest on what was dropped, which its sender may or may not send again.
                Err(Error::Unknown("a reorganization dropped another command of this account".into()))
            } else {
                Err(refusal)
            }
        }
        changed => changed.map(Some),
    }
}

impl When {
    pub(crate) fn of<T>(changed: Option<T>) -> Self {
        changed.map_or(Self::Before, |_| Self::Now)
    }
}
