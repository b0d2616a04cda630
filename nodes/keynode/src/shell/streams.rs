//! The streams on which operators list their votes on marked values.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use metrics::counter;
use tokio::task::JoinSet;
use veilpay_node::{Peer, StreamEvent};
use veilpay_protocol::Class;
use veilpay_protocol::stream::WantResults;

use super::service::Service;
use crate::CheckedVotes;

/// The part of a core that one operator's stream may take with what is of no use.
const OPERATOR_PERCENT: u32 = 6;
/// About twice what it costs. An honest operator's stream is thus never slowed, however much is computed.
const EARNED_BY_A_VOTE: Duration = Duration::from_micros(2);

/// Follows every operator, until the set is dropped.
pub fn follow_operators(service: &Arc<Service>) -> JoinSet<Infallible> {
    let (operators, started) = (service.ctx.operators().into_iter().enumerate(), Instant::now());
    let mut tasks: JoinSet<_> =
        operators.map(|(seat, peer)| follow_operator(service.clone(), seat, peer, started)).collect();
    let service = service.clone();
    tasks.spawn(service.ctx.clone().follow_seats(move |seat| service.tally.lock().on_reseated(seat)));
    tasks
}

async fn follow_operator(service: Arc<Service>, operator: usize, peer: Peer, started: Instant) -> Infallible {
    // It wants nothing, but the stream would end without this half.
    let mut outbox = None;
    let on_event = |event: StreamEvent<WantResults>| {
        match event {
            StreamEvent::Opened(opened) => {
                outbox.replace(opened);
                service.roll_call.on_stream(operator, true);
                service.operators_up.fetch_add(1, Relaxed);
            }
            StreamEvent::Pushed(batch) => {
                match CheckedVotes::check(&service.ctx.sitting(), operator, batch) {
                    Some(votes) => {
                        service.roll_call.on_list(operator);
                        let mut tally = service.tally.lock();
                        let right_votes = tally.on_votes(&votes, started.elapsed().as_millis() as u64);
                        service.keep(tally.take_evidence());
                        return EARNED_BY_A_VOTE * right_votes;
                    }
                    None => counter!("veilpay_keynode_bad_batches_total", "operator" => operator.to_string())
                        .increment(1),
                }
            }
            StreamEvent::Closed => {
                outbox.take();
                service.roll_call.on_stream(operator, false);
                service.operators_up.fetch_sub(1, Relaxed);
            }
        }
        Duration::ZERO
    };
    peer.stay_subscribed(Class::Awaited, OPERATOR_PERCENT, on_event).await
}
