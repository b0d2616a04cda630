//! What the machines hold and have done, as metrics.

use metrics::{counter, gauge};
use veilpay_protocol::Class;

use super::machines::Machines;
use crate::Stats;

pub async fn publish_metrics(machines: &Machines, stats: Stats, operators_up: usize) {
    gauge!("veilpay_keynode_finalized").set(stats.finalized as f64);
    gauge!("veilpay_keynode_operators_up").set(operators_up as f64);
    gauge!("veilpay_keynode_parked_requests").set(stats.waiting_requests as f64);
    gauge!("veilpay_keynode_waiting_handles").set(stats.waiting_handles as f64);
    gauge!("veilpay_keynode_held_answers").set(stats.held_answers as f64);
    counter!("veilpay_keynode_asked_total").absolute(stats.asked);
    counter!("veilpay_keynode_sealed_total").absolute(stats.sealed);
    counter!("veilpay_keynode_released_total").absolute(stats.released);
    counter!("veilpay_keynode_proved_total").absolute(stats.proved);
    counter!("veilpay_keynode_shed_total").absolute(stats.shed);
    counter!("veilpay_keynode_loaded_blocks_total").absolute(stats.loaded);
    for (operator, &count) in stats.wrong_votes.iter().enumerate() {
        counter!("veilpay_keynode_wrong_votes_total", "operator" => operator.to_string()).absolute(count);
    }
    for class in Class::ALL {
        let requests = machines.serving.ask("status", move |it, _| it.requests.queues(class));
        let handles = machines.fetching[class].ask("status", |it, _| it.fetcher.queues());
        let (requests, handles) = tokio::join!(requests, handles);
        for (waits_for, count) in requests.into_iter().chain(handles) {
            gauge!("veilpay_keynode_queued", "class" => class.name(), "for" => waits_for).set(count as f64);
        }
    }
}
