//! Keeps one caller from standing ahead of all others in a handler's queue.

use std::{
    hash::{BuildHasher, RandomState},
    net::SocketAddr,
    sync::Arc,
};

use axum::{
    Router,
    body::Bytes,
    extract::{ConnectInfo, Request},
    http::request::Parts,
    middleware::{Next, from_fn},
};
use tokio::sync::Semaphore;

use crate::room::caller_at;

/// Callers are hashed to these, so that nothing is kept for each. The few who share one share its turns.
const LINES: usize = 1024;

/// Lets each caller have `at_once` calls in `router`'s routes. Its others wait outside, in a line of its own.
pub fn take_turns(router: Router, at_once: usize) -> Router {
    let lines: Arc<[Semaphore]> = (0..LINES).map(|_| Semaphore::new(at_once)).collect();
    let hasher = RandomState::new();
    // Bodies are read first. Unread, those that wait would use up the connection's window for those that run.
    let wait = move |ConnectInfo(caller): ConnectInfo<SocketAddr>, head: Parts, body: Bytes, next: Next| {
        let (lines, line) = (lines.clone(), hasher.hash_one(caller_at(caller.ip())) as usize % LINES);
        async move {
            let _turn = lines[line].acquire().await;
            next.run(Request::from_parts(head, body.into())).await
        }
    };
    router.route_layer(from_fn(wait))
}
