//! Learning what became of a change, or saying that this is not known.

use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use veilpay_chain::SendError;
use veilpay_client::Error as ClientError;

use crate::Error;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Whether a call did something, or found that an earlier one had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum When {
    /// This call did it.
    Now,
    /// An earlier call did.
    Before,
}

/// How many of a file's workers were hired or paid by this call, and how many had been before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct Outcome {
    pub now: usize,
    pub before: usize,
}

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
