//! Learning what became of a change, or saying that this is not known.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use veilpay_chain::{SendError, Sender};
use veilpay_client::Error as ClientError;

use crate::{Error, When};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Waits for transactions. One that is neither final nor refused in time may still land.
pub(crate) async fn within<T>(
    timeout: Duration,
    wait: impl Future<Output = Result<T, SendError>>,
) -> Result<T, Error> {
    let late = |_| Error::Unknown(format!("the ledger confirmed nothing in {} s", timeout.as_secs()));
    Ok(tokio::time::timeout(timeout, wait).await.map_err(late)??)
}

/// Gives what `attempt` gives, but a refusal only once the final state gives the same. Until then it tries again, since
/// the newest block, which `attempt` reads, may be dropped with whatever the refusal rests on.
pub(crate) async fn refusing_for_good<T, U, F, G>(
    timeout: Duration,
    attempt: impl Fn() -> F,
    in_final_state: impl Fn() -> G,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
    G: Future<Output = Result<U, Error>>,
{
    let started = Instant::now();
    loop {
        let refusal = match attempt().await {
            Err(error) if error.rests_on_state() => error.to_string(),
            outcome => return outcome,
        };
        match in_final_state().await {
            Err(error) if !error.rests_on_state() || error.to_string() == refusal => return Err(error),
            _ if started.elapsed() >= timeout => return Err(ClientError::NotFinal.into()),
            _ => {}
        }
        sleep(RETRY_PAUSE).await;
    }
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
            within(timeout, sender.wait_for_earlier()).await?;
            if is_done().await? { Ok(None) } else { Err(refusal) }
        }
        changed => changed.map(Some),
    }
}

impl When {
    pub(crate) fn of<T>(changed: Option<T>) -> Self {
        changed.map_or(Self::Before, |_| Self::Now)
    }
}
