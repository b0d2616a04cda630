//! What comes in on a key node's streams: wants from subscribers, and results from operators.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::task::JoinSet;
use veilpay_node::{Account, Refusal, StreamEvent, Subscriber};
use veilpay_protocol::stream::{Results, WantResults, WantShares};
use veilpay_protocol::{Class, Seat};

use super::service::Service;
use crate::{Caller, CheckedVotes, SubscriberId, Useful};

/// The part of a core that one operator's stream may take with what is of no use.
const OPERATOR_PERCENT: u32 = 6;
/// About twice what each costs. An honest operator's stream is thus never slowed, however much is computed.
const EARNED_BY_A_VOTE: Duration = Duration::from_micros(2);
const EARNED_BY_A_CIPHERTEXT: Duration = Duration::from_micros(8);

pub fn caller_of(account: &Account) -> Caller {
    match account.caller.seat() {
        Some(Seat::Gateway(index)) => Caller::Gateway(index),
        _ => Caller::Other,
    }
}

pub async fn serve(service: Arc<Service>, account: Account, subscriber: Subscriber<WantShares>) {
    let Subscriber { class, outbox, mut inbox, replaced, .. } = subscriber;
    let id = {
        let mut state = service.state.lock();
        let id = state.node.subscribe(caller_of(&account), class);
        state.subscribers.insert(id, outbox);
        id
    };
    let take_in = || {
        let service = service.clone();
        move |wants| take_in(&service, id, wants)
    };
    replaced
        .run_until_cancelled(async { while inbox.recv_metered(&account, take_in()).await.is_some() {} })
        .await;

    let mut state = service.state.lock();
    state.subscribers.remove(&id);
    state.node.unsubscribe(id);
}

/// The machine is locked for one request at a time, and never while a signature is checked.
fn take_in(
    service: &Service,
    id: SubscriberId,
    WantShares { cancel, add }: WantShares,
) -> Result<(), Refusal> {
    cancel.into_iter().for_each(|request| service.state.lock().node.cancel(id, request));
    add.into_iter().try_for_each(|want| {
        let want = service.checker.check(want);
        service.state.lock().node.add(id, want).map_err(Refusal::bad_call)
    })
}

/// Follows every operator's results, until the set is dropped.
pub fn follow_operators(service: &Arc<Service>) -> JoinSet<Infallible> {
    let streams = Class::ALL
        .into_iter()
        .flat_map(|class| (0..service.operators.len()).map(move |operator| (operator, class)));
    streams.map(|(operator, class)| follow_operator(service.clone(), operator, class)).collect()
}

async fn follow_operator(service: Arc<Service>, operator: usize, class: Class) -> Infallible {
    let take_in = |event: StreamEvent<WantResults>| match event {
        StreamEvent::Opened(outbox) => {
            let mut state = service.state.lock();
            state.operators.insert((class, operator), outbox);
            state.node.on_stream(operator, class, true, service.now_ms());
        }
        StreamEvent::Pushed(Results::Votes(batch)) => {
            match CheckedVotes::check(&service.ctx.network, operator, batch) {
                Some(votes) => service.state.lock().node.on_votes(class, &votes, service.now_ms()),
                None => counter!("veilpay_keynode_bad_batches_total", "operator" => operator.to_string())
                    .increment(1),
            }
        }
        StreamEvent::Pushed(Results::Ciphertexts(reply)) => {
            counter!("veilpay_keynode_fetched_total").increment(reply.len() as u64);
            service.state.lock().node.on_ciphertexts(operator, class, reply, service.now_ms());
        }
        StreamEvent::Closed => {
            let mut state = service.state.lock();
            state.operators.remove(&(class, operator));
            state.node.on_stream(operator, class, false, service.now_ms());
        }
    };
    let on_event = |event| {
        take_in(event);
        let Useful { votes, ciphertexts } = service.state.lock().node.take_useful(operator, class);
        EARNED_BY_A_VOTE * votes + EARNED_BY_A_CIPHERTEXT * ciphertexts
    };
    service.operators[operator].stay_subscribed(class, OPERATOR_PERCENT, on_event).await
}
