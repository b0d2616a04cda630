//! The gateway's dealings with operators and key nodes, as the pool directs them.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use metrics::counter;
use veilpay_node::{PeerError, StreamEvent};
use veilpay_protocol::Class;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::wire::{AskCiphertexts, AskValues};

use crate::gateway::Gateway;
use crate::pool::{Fetch, OperatorVotes, SharesCall, Wanted};

/// The pool has long asked others by then. Making the call again only frees a peer that swallowed the first.
const FETCH_AGAIN_AFTER: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// The part of a core that one operator's stream may take, beside what its votes earn.
const OPERATOR_PERCENT: u32 = 3;
/// About twice what it costs. An honest operator's stream is thus never slowed, however much is read.
const EARNED_BY_A_VOTE: Duration = Duration::from_micros(4);

impl Gateway {
    pub async fn follow_operator(self: Arc<Self>, operator: usize, class: Class) -> Infallible {
        let on_event = |event: StreamEvent<WantResults>| {
            let outbox = match event {
                StreamEvent::Pushed(signed) => {
                    let votes = OperatorVotes::check(&self.ctx.sitting(), operator, signed);
                    let first_votes =
                        votes.map(|votes| self.pool(|pool, now_ms| pool.on_votes(class, &votes, now_ms)));
                    return EARNED_BY_A_VOTE * first_votes.unwrap_or(0);
                }
                StreamEvent::Opened(outbox) => Some(outbox),
                StreamEvent::Closed => None,
            };
            self.set_stream(operator, class, outbox);
            Duration::ZERO
        };
        self.operators[operator].stay_subscribed(class, OPERATOR_PERCENT, on_event).await
    }

    pub async fn follow_seats(self: Arc<Self>) -> Infallible {
        self.ctx.clone().follow_seats(|seat| self.pool(|pool, _| pool.on_reseated(seat))).await
    }

    pub async fn fetch(self: Arc<Self>, mut fetch: Fetch) {
        let handles = fetch.handles.clone();
        let operator =
            self.operators[fetch.operator].with_max_reply_bytes(handles.len() * ProvedValue::MAX_BYTES);
        counter!("veilpay_gateway_values_asked_total").increment(handles.len() as u64);
        let mut roots = Default::default();
        if fetch.wanted == Wanted::Paths {
            let reply = operator.call_without_deadline(&AskValues(handles), FETCH_AGAIN_AFTER).await;
            fetch.set_values(reply.unwrap_or_default());
            let unknown = self.pool(|pool, _| pool.unknown_roots(&fetch));
            roots = self
                .rpc
                .recorded_roots(self.ctx.network.contracts.checkpoints, &unknown)
                .await
                .unwrap_or_default();
        } else {
            let reply = operator.call_without_deadline(&AskCiphertexts(handles), FETCH_AGAIN_AFTER).await;
            fetch.set_ciphertexts(reply.unwrap_or_default());
        }
        self.pool(|pool, now_ms| pool.on_fetched(fetch, &roots, now_ms));
    }

    pub async fn ask(self: Arc<Self>, call: SharesCall) {
        let peers = call.lane.map_or(&self.key_nodes, |lane| &self.lanes[lane]);
        let key_node = peers[call.key_node].with_max_reply_bytes(call.max_reply_bytes());
        let reply = match call.timeout_ms {
            None => key_node.call_without_deadline(&call.call, ASK_AGAIN_AFTER).await,
            Some(ms) => key_node.call(&call.call, Duration::from_millis(ms)).await,
        };
        if let Err(error @ (PeerError::WrongNode(_) | PeerError::OtherVersion(_))) = &reply
            && self.warned_of.fetch_or(1 << call.key_node, Relaxed) >> call.key_node & 1 == 0
        {
            tracing::warn!(peer = key_node.url(), %error, "cannot ask a key node");
        }
        // Freeing the asks is slow, so that is left until the pool is free.
        let _asks = call.call.asks.clone();
        self.pool(|pool, now_ms| pool.on_shares(call, reply.ok(), now_ms));
    }
}
