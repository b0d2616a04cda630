//! A refusal may be for no other reason than that the very same request came first, from another process.

use crate::Error;

/// Every action passes its outcome through here. After any refusal, `instead` says what the action amounts to if it is
/// done or under way. If that cannot be found out, the refusal is not known to be true, and is not reported.
pub(crate) async fn unless_done<T>(
    outcome: Result<T, Error>,
    instead: impl Future<Output = Result<Option<T>, Error>>,
) -> Result<T, Error> {
    match outcome {
        Err(refusal) if refusal.is_refusal() => instead.await?.ok_or(refusal),
        outcome => outcome,
    }
}
