//! Many large reads at once, of which a silent key node is given its share.

use rand::Rng;
use veilpay_protocol::{Address, Computation, Event, Grantor, Operation, PermanentGrant, Program};
use veilpay_scheduler::plain;

use crate::{counts::Counted, ledger::Transaction, world::World};

const READS: u64 = 200;
const LONGEST_MS: u64 = 200_000;

impl World {
    /// One key node takes its share of the crowd and answers nothing, so some reads need the one that was left out.
    pub fn crowd(&mut self) {
        let has_room = self.gateways.iter().all(|it| !it.is_tiny);
        if !has_room || self.key_nodes.len() == self.network.key_nodes.threshold {
            return;
        }
        let silent = self.rng.gen_range(0..self.key_nodes.len());
        self.key_nodes[silent].withholds = true;

        let (reader, operation) = (self.readers.people[0].address(), Operation::Constant(103));
        let handle = plain::handle(&operation);
        self.ledger.truth.insert(handle, plain::evaluate(&operation, &self.ledger.truth));
        let program =
            Program { computations: vec![Computation { result: handle, operation }], ..Program::default() };
        let grantor = Grantor { account: Address::ZERO, has_quota: false };
        let grant = PermanentGrant { reader, grantor, handles: vec![handle] };
        self.ledger
            .mempool
            .push(Transaction::Emit(vec![Event::Program(program), Event::GrantedForever(grant)]));

        for _ in 0..READS {
            self.read_directly(vec![handle; 32]);
        }
        self.settle("the crowd", LONGEST_MS, Self::still_waiting);
        self.counts.add(Counted::ServedInACrowd, READS);
        self.check_nothing_is_held("the crowd");
    }
}
