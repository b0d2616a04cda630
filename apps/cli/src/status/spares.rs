//! The spares, and the seats that key nodes would give to them.

use std::fmt;

use serde::Serialize;
use serde_json::Value;
use veilpay_protocol::{Address, Network};

use super::Group;

#[derive(Serialize)]
pub struct Spares {
    /// In the order in which they get seats.
    nodes: Vec<Spare>,
    /// Those against which more key nodes speak than may be bad.
    marked_seats: Vec<MarkedSeat>,
    #[serde(skip)]
    needed: usize,
}

#[derive(Serialize)]
struct Spare {
    address: Address,
    url: String,
    /// Whether enough key nodes find that it could take a seat.
    ready: bool,
}

#[derive(Serialize)]
struct MarkedSeat {
    seat: usize,
    marks: usize,
}

impl Spares {
    pub fn of(network: &Network, key_nodes: &Group) -> Self {
        let count = |lists: &dyn Fn(&Value) -> Option<bool>| {
            key_nodes.nodes.iter().filter(|node| node.status.as_ref().and_then(lists) == Some(true)).count()
        };
        let nodes = network.spares.iter().map(|spare| {
            let entry = serde_json::json!({ "address": spare.address, "ready": true });
            let ready =
                count(&|status| Some(status["spares"].as_array()?.contains(&entry))) >= key_nodes.needed;
            Spare { address: spare.address, url: spare.url.clone(), ready }
        });
        let marked = (0..network.operators.len()).map(|seat| MarkedSeat {
            seat,
            marks: count(&|status| Some(status["marked"].as_array()?.contains(&seat.into()))),
        });
        let may_be_bad = key_nodes.nodes.len() - key_nodes.needed;
        let marked_seats = marked.filter(|it| it.marks > may_be_bad).collect();
        Self { nodes: nodes.collect(), marked_seats, needed: key_nodes.needed }
    }
}

impl fmt::Display for Spares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ready = self.nodes.iter().filter(|spare| spare.ready).count();
        match self.nodes.len() {
            0 => writeln!(f, "spares     none")?,
            count => writeln!(f, "spares     {ready} of {count} ready")?,
        }
        for Spare { address, url, .. } in self.nodes.iter().filter(|spare| !spare.ready) {
            writeln!(f, "     {address} could not take a seat ({})", url.escape_debug())?;
        }
        self.marked_seats.iter().try_for_each(|MarkedSeat { seat, marks }| {
            writeln!(
                f,
                "     {marks} key nodes mark operator {seat}; {} give its seat to a ready spare",
                self.needed
            )
        })
    }
}
