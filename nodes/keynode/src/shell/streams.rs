//! What comes in on a key node's streams: wants from subscribers, and results from operators.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::task::JoinSet;
use veilpay_node::{Account, StreamEvent, Subscriber};
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, Results, WantResults, WantShares};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Class, Seat};

use super::machines::Serving;
use super::service::Service;
use crate::{Caller, CheckedVotes, CheckedWant, CiphertextFetcher, Useful};

/// The part of a core that one operator's stream may take with what is of no use.
const OPERATOR_PERCENT: u32 = 6;
/// About twice what each costs. An honest operator's stream is thus never slowed, however much is computed.
const EARNED_BY_A_VOTE: Duration = Duration::from_micros(2);
const EARNED_BY_A_CIPHERTEXT: Duration = Duration::from_micros(8);
/// With its cancellation. Credit bounds the wants, and nothing else bounds cancellations.
const EARNED_BY_A_WANT: Duration = Duration::from_micros(20);
/// In the machine's queue, so many bytes count as much as a vote. So the longest message fills its stream's room.
const BYTES_PER_ITEM: usize = MAX_MESSAGE_BYTES / MAX_ASK;

pub fn caller_of(account: &Account) -> Caller {
    match account.caller.seat() {
        Some(Seat::Gateway(index)) => Caller::Gateway(index),
        _ => Caller::Other,
    }
}

pub async fn serve(service: Arc<Service>, account: Account, subscriber: Subscriber<WantShares>) {
    let Subscriber { class, outbox, mut inbox, replaced, .. } = subscriber;
    let caller = caller_of(&account);
    let subscribe = move |it: &mut Serving, _| {
        let id = it.requests.subscribe(caller, class);
        it.subscribers.insert(id, outbox);
        id
    };
    let id = service.machines.serving.ask("streams", subscribe).await;
    let (queue, ended) = (Arc::new(service.machines.serving.stream_queue()), replaced.child_token());
    let take_in = || {
        let (service, queue, ended) = (service.clone(), queue.clone(), ended.clone());
        move |WantShares { cancel, add }| {
            let add: Vec<_> = add.into_iter().map(|want| service.checker.check(want)).collect();
            let size_bytes: usize = add.iter().map(CheckedWant::size_bytes).sum();
            queue.push(
                "wants",
                cancel.len() + add.len() + size_bytes / BYTES_PER_ITEM,
                move |Serving { requests, .. }, _| {
                    let earned = EARNED_BY_A_WANT * add.len() as u32;
                    cancel.into_iter().for_each(|request| requests.cancel(id, request));
                    if add.into_iter().try_for_each(|want| requests.add(id, want)).is_err() {
                        ended.cancel();
                        return Duration::ZERO;
                    }
                    earned
                },
            );
            Ok(())
        }
    };
    let read = async {
        while inbox.recv_metered(&account, take_in()).await.is_some() {
            account.settle(queue.room().await).await;
        }
    };
    ended.run_until_cancelled(read).await;

    service.machines.serving.tell("streams", move |it, _| {
        it.subscribers.remove(&id);
        it.requests.unsubscribe(id);
    });
    queue.close_at_expense_of(&account).await;
}

/// Follows every operator's results, until the set is dropped.
pub fn follow_operators(service: &Arc<Service>) -> JoinSet<Infallible> {
    let streams = Class::ALL
        .into_iter()
        .flat_map(|class| (0..service.operators.len()).map(move |operator| (operator, class)));
    streams.map(|(operator, class)| follow_operator(service.clone(), operator, class)).collect()
}

async fn follow_operator(service: Arc<Service>, operator: usize, class: Class) -> Infallible {
    let queue = service.machines.fetching[class].stream_queue();
    let earned = move |fetcher: &mut CiphertextFetcher| {
        let Useful { votes, ciphertexts } = fetcher.take_useful(operator);
        EARNED_BY_A_VOTE * votes + EARNED_BY_A_CIPHERTEXT * ciphertexts
    };
    let roll_call = (class == Class::Awaited).then_some(&service.roll_call);
    let on_event = |event: StreamEvent<WantResults>| {
        match event {
            StreamEvent::Opened(outbox) => {
                roll_call.inspect(|it| it.on_stream(operator, Some(outbox.clone())));
                queue.push("streams", 1, move |it, now_ms| {
                    it.operators.insert(operator, outbox);
                    it.fetcher.on_stream(operator, true, now_ms);
                    Duration::ZERO
                });
            }
            StreamEvent::Pushed(Results::Votes(batch)) => {
                let count = batch.votes.len();
                let votes = CheckedVotes::check(&service.ctx.network, operator, batch);
                roll_call.zip(votes.as_ref()).inspect(|(it, votes)| it.roll.lock().on_votes(votes));
                match votes {
                    Some(votes) => queue.push("votes", count, move |it, now_ms| {
                        it.fetcher.on_votes(&votes, now_ms);
                        earned(&mut it.fetcher)
                    }),
                    None => counter!("veilpay_keynode_bad_batches_total", "operator" => operator.to_string())
                        .increment(1),
                }
            }
            StreamEvent::Pushed(Results::Ciphertexts(reply)) => {
                counter!("veilpay_keynode_fetched_total").increment(reply.len() as u64);
                let items = reply.iter().map(|(_, bytes)| 1 + bytes.len() / BYTES_PER_ITEM).sum();
                queue.push("ciphertexts", items, move |it, now_ms| {
                    it.fetcher.on_ciphertexts(operator, reply, now_ms);
                    earned(&mut it.fetcher)
                });
            }
            StreamEvent::Closed => {
                roll_call.inspect(|it| it.on_stream(operator, None));
                queue.push("streams", 1, move |it, now_ms| {
                    it.operators.remove(&operator);
                    it.fetcher.on_stream(operator, false, now_ms);
                    Duration::ZERO
                });
            }
        }
        Duration::ZERO
    };
    let peer = &service.operators[operator];
    peer.stay_subscribed_deferring(class, OPERATOR_PERCENT, on_event, || queue.room()).await
}
