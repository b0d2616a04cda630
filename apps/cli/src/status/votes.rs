//! What key nodes say of each operator's votes. An operator's own word cannot show that they arrive, or are right.

use serde::Deserialize;
use serde_json::Value;
use veilpay_keynode::Attendance;

use super::{Group, State};

/// By seat. `None` from a key node that does not call the roll yet.
fn attendance(status: &Value) -> Option<Vec<Attendance>> {
    Vec::deserialize(&status["operators"]).ok().filter(|seats| !seats.is_empty())
}

/// Whether a key node may yet hear from one of these operators, which have perhaps only just started.
pub fn misses_any(status: &Value, operators: &[usize]) -> bool {
    let seats = attendance(status).unwrap_or_default();
    operators.iter().any(|&at| matches!(seats.get(at), Some(Attendance::Unreached | Attendance::Silent)))
}

/// Takes out of each group those who are of no use to the other.
///
/// An operator goes if more key nodes say so than a read can do without. So bad key nodes can neither accuse nor shield one.
pub fn discount(operators: &mut Group, key_nodes: &mut Group) {
    let reports: Vec<_> = key_nodes.nodes.iter().map(|node| attendance(node.status.as_ref()?)).collect();
    let may_be_bad = key_nodes.nodes.len() - key_nodes.needed;
    let were_ready = operators.ready_ones();
    for &operator in &were_ready {
        let said = reports.iter().flatten().filter_map(|seats| seats.get(operator).copied());
        let count = |which| said.clone().filter(|&it| it == which).count();
        let (lying, unreached) = (count(Attendance::Lying), count(Attendance::Unreached));
        let state = match lying + unreached + count(Attendance::Silent) {
            against if against <= may_be_bad => continue,
            _ if lying > may_be_bad => State::Lying,
            _ if unreached > may_be_bad => State::Unreached,
            _ => State::NotVoting,
        };
        operators.discount(operator, state);
    }
    // A key node is not blamed for lacking votes that nobody gets.
    let needed = operators.ready.min(operators.needed);
    for (key_node, seats) in reports.iter().enumerate() {
        let Some(seats) = seats else { continue };
        let voting = were_ready.iter().filter(|&&at| seats.get(at) == Some(&Attendance::Voting));
        if voting.count() < needed && key_nodes.nodes[key_node].state == State::Ready {
            key_nodes.discount(key_node, State::CutOff);
        }
    }
}

/// An operator can tell a key node's call from a gateway's. So one goes too if every gateway that counts waits for it.
pub fn discount_by_gateways(operators: &mut Group, gateways: &Group) {
    let reports = Vec::from_iter(gateways.ready_ones().into_iter().flat_map(|at| &gateways.nodes[at].status));
    let waits_for = |status: &Value, seat: usize| {
        status["operators_withholding"].as_array().is_some_and(|seats| seats.contains(&seat.into()))
    };
    for seat in operators.ready_ones() {
        if !reports.is_empty() && reports.iter().all(|status| waits_for(status, seat)) {
            operators.discount(seat, State::Withholding);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::Node;
    use super::*;

    /// Twenty operators say that they are ready. Gives how many of them count, and how many key nodes.
    fn counted(says: impl Fn(usize, usize) -> &'static str) -> (usize, usize) {
        let group = |needed, nodes: Vec<_>| Group { ready: nodes.len(), needed, nodes };
        let key_node = |key_node| Node {
            status: Some(json!({ "operators": Vec::from_iter((0..20).map(|seat| says(key_node, seat))) })),
            ..Node::new("", State::Ready)
        };
        let mut operators = group(14, (0..20).map(|_| Node::new("", State::Ready)).collect());
        let mut key_nodes = group(9, (0..13).map(key_node).collect());
        discount(&mut operators, &mut key_nodes);
        (operators.ready, key_nodes.ready)
    }

    #[test]
    fn four_key_nodes_can_neither_accuse_an_operator_nor_shield_one() {
        for trouble in ["lying", "silent", "unreached"] {
            assert_eq!(counted(|key_node, _| if key_node < 4 { trouble } else { "voting" }), (20, 9));
            let shielding = |key_node, seat| if key_node >= 4 && seat < 7 { trouble } else { "voting" };
            assert_eq!(counted(shielding), (13, 13));
        }
    }

    #[test]
    fn operators_that_answer_only_key_nodes_do_not_count_and_one_gateway_cannot_say_so_alone() {
        for (accusers, counted) in [(1, 20), (3, 13)] {
            let nodes = (0..20).map(|_| Node::new("", State::Ready)).collect();
            let mut operators = Group { ready: 20, needed: 14, nodes };
            let gateway = |at| Node {
                status: Some(
                    json!({ "operators_withholding": Vec::from_iter((0..7).filter(|_| at < accusers)) }),
                ),
                ..Node::new("", State::Ready)
            };
            discount_by_gateways(
                &mut operators,
                &Group { ready: 3, needed: 1, nodes: (0..3).map(gateway).collect() },
            );
            assert_eq!(operators.ready, counted);
        }
    }

    #[test]
    fn key_nodes_that_each_lack_other_operators_do_not_count() {
        let says = |key_node, seat| {
            if (seat + 20 - 4 * key_node % 20) % 20 < 7 && key_node < 5 { "silent" } else { "voting" }
        };
        assert_eq!(counted(says), (20, 8));
    }
}
