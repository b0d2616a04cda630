//! Asks each of the ledger's endpoints how it is, and holds their final blocks against each other.

use futures::future::join_all;
use veilpay_chain::{Rpc, Tag, without_logins};
use veilpay_node::http;
use veilpay_protocol::Network;

use super::ledger::replica_state;
use super::{Node, PATIENCE, State};

/// Also gives the network without those endpoints that have another chain, so that the rest is judged by its own.
pub async fn survey(network: &Network) -> (Vec<Node>, Network) {
    let urls: Vec<_> = network.ledger.split(',').map(str::trim).collect();
    let mut nodes = join_all(urls.iter().map(async |url| {
        let (state, is_damaged) = tokio::join!(replica_state(url), says_it_is_damaged(url));
        Node::new(&without_logins(url), if is_damaged { State::Damaged } else { state })
    }))
    .await;

    let is_up = |&at: &usize| nodes[at].state != State::Down;
    let connect =
        |at: usize| Some((at, Rpc::new(urls[at]).ok()?.each_endpoint().pop()?.with_timeout(PATIENCE)));
    let up: Vec<_> = (0..urls.len()).filter(is_up).filter_map(connect).collect();
    let judge = async |(at, rpc): &(usize, Rpc)| {
        let others = up.iter().filter(|(other, _)| other != at);
        let verdicts = join_all(others.map(|(_, other)| agree(rpc, other))).await;
        let count = |verdict| verdicts.iter().filter(|it| **it == Some(verdict)).count();
        (count(false) > count(true)).then_some(*at)
    };
    let foreign: Vec<_> = join_all(up.iter().map(judge)).await.into_iter().flatten().collect();
    foreign.iter().for_each(|&at| nodes[at].state = State::OtherChain);

    let own: Vec<_> = (0..urls.len()).filter(|at| !foreign.contains(at)).map(|at| urls[at]).collect();
    (nodes, Network { ledger: own.join(","), ..network.clone() })
}

/// On the newest block that both hold final. `None` if either does not say.
async fn agree(one: &Rpc, other: &Rpc) -> Option<bool> {
    let (first, second) = tokio::try_join!(one.header(Tag::Finalized), other.header(Tag::Finalized)).ok()?;
    let height = first.number.min(second.number);
    let (first, second) = tokio::try_join!(one.final_header(height), other.final_header(height)).ok()?;
    Some(first.hash == second.hash)
}

/// Only the bundled ledger has this page.
async fn says_it_is_damaged(url: &str) -> bool {
    let Ok(mut page) = Rpc::new(url).map(|rpc| rpc.url().clone()) else { return false };
    page.set_path(&format!("{}/metrics", page.path().trim_end_matches('/')));
    let Ok(reply) = http::client().get(page).timeout(PATIENCE).send().await else { return false };
    reply.text().await.is_ok_and(|text| text.lines().any(|line| line == "ledger_log_damaged 1"))
}
