//! Changes of the committees. As on a real network, every node then starts again with the new view.

use std::rc::Rc;

use rand::{Rng, seq::index::sample};
use veilpay_protocol::{Committee, Event, Identity, Network};

use crate::{
    counts::{Counted, Counts},
    ledger::Transaction,
    state::Node,
    stream::STORM_MS,
    world::{World, play},
};

/// A [`run`](crate::run) whose storm has up to three changes.
pub fn run_with_changes(seed: u64) -> Counts {
    let mut world = World::new(seed);
    for _ in 0..world.rng.gen_range(1..=3) {
        let at_ms = world.rng.gen_range(0..STORM_MS);
        world.after(at_ms, World::change_committee);
    }
    play(world)
}

impl World {
    fn change_committee(&mut self) {
        let mut network = Network::clone(&self.network);
        let serial = network.operators.epoch.max(network.key_nodes.epoch) + 1;
        if self.rng.gen_bool(0.7) {
            self.replace_operators(&mut network);
            network.operators.epoch = serial;
        } else {
            self.counts.add(Counted::KeyEpochs, 1);
            network.key_nodes.epoch = serial;
        }
        self.network = Rc::new(network);
        self.bad_gateway.streams.clear();
        (0..self.operators.len()).for_each(|index| self.crash_operator(index));
        (0..self.key_nodes.len()).for_each(|index| self.crash_key_node(index));
        for index in 0..self.gateways.len() {
            let away_until_ms = self.view(Node::Gateway(index)).away_until_ms;
            self.crash_gateway(index);
            self.view(Node::Gateway(index)).away_until_ms = away_until_ms;
        }
    }

    /// As many as the contract allows, or fewer. A newcomer has an empty disk, and is as bad as whom it replaces.
    fn replace_operators(&mut self, network: &mut Network) {
        let (mut members, threshold) =
            (Vec::from_iter(network.operators.iter().cloned()), network.operators.threshold);
        let count = self.rng.gen_range(1..=members.len() - threshold);
        for seat in sample(&mut self.rng, members.len(), count) {
            let newcomer = Identity::generate(&mut self.rng);
            members[seat].address = newcomer.address();
            self.operators[seat].hand_seat_to(newcomer);
        }
        self.counts.add(Counted::OperatorsReplaced, count as u64);
        network.operators = Committee::new(threshold, members);
        // The contract checks signatures against those who sit when they arrive.
        let is_checkpoint = |transaction: &Transaction| matches!(transaction, Transaction::Emit(events) if matches!(events[..], [Event::Recorded { .. }]));
        self.ledger.mempool.retain(|transaction| !is_checkpoint(transaction));
    }
}
