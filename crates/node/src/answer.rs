//! Answering another node's calls.

use axum::{Router, body::Bytes, http::Extensions, routing::post};
use veilpay_protocol::wire::{self, Call};

use crate::{Account, Caller, Paid, Refusal, TimeShare};

/// A call up to this size is decoded faster than it could be handed to another thread.
const SMALL_CALL_BYTES: usize = 4096;

/// Adds the calls between nodes to a router.
pub trait RouterExt {
    /// Routes calls of type `C` to `handler`, as in `.answer(move |call: Votes| async move { Ok(reply) })`.
    fn answer<C, H, F>(self, handler: H) -> Self
    where
        C: Call,
        H: Fn(C) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static;

    /// Routes calls of type `C` to a `handler` that does all its work on the caller's account with `share`.
    fn answer_metered<C, H, F>(self, share: &TimeShare, handler: H) -> Self
    where
        C: Call,
        H: Fn(Account, C) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Result<Paid<C>, Refusal>> + Send + 'static;
}

impl<S: Clone + Send + Sync + 'static> RouterExt for Router<S> {
    fn answer<C, H, F>(self, handler: H) -> Self
    where
        C: Call,
        H: Fn(C) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
    {
        let route = move |body: Bytes| async move {
            let reply = handler(decode_call(&body)?).await?;
            Ok::<_, Refusal>(wire::encode(&reply))
        };
        self.route(C::PATH, post(route))
    }

    fn answer_metered<C, H, F>(self, share: &TimeShare, handler: H) -> Self
    where
        C: Call,
        H: Fn(Account, C) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Result<Paid<C>, Refusal>> + Send + 'static,
    {
        let share = share.clone();
        let route = move |request: Extensions, body: Bytes| async move {
            let (account, size_bytes) = (share.account(Caller::of(&request)), body.len());
            let call = if size_bytes <= SMALL_CALL_BYTES {
                decode_call(&body)?
            } else {
                account.run_moving(move || decode_call(&body), move |_| size_bytes).await?
            };
            Ok::<_, Refusal>(handler(account, call).await?.0)
        };
        self.route(C::PATH, post(route))
    }
}

/// Reads a call's body, all of which must be the call.
pub fn decode_call<C: Call>(body: &[u8]) -> Result<C, Refusal> {
    let problem = match postcard::take_from_bytes(body) {
        Ok((call, [])) => return Ok(call),
        Ok((_, rest)) => format!("{} bytes too many", rest.len()),
        Err(error) => error.to_string(),
    };
    Err(Refusal::bad_call(format!("malformed message for {}: {problem}", C::PATH)))
}
