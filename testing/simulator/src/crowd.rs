//! More reads than key nodes give credit for, so that gateways ask only a threshold of them first.

use rand::Rng;
use veilpay_protocol::{Address, Computation, Event, Grantor, Operation, PermanentGrant, Program, Request};
use veilpay_scheduler::plain;

use crate::{counts::Counted, ledger::Transaction, world::World};

/// At 40 limbs each, these are twice what a gateway takes for a backlog. Best effort has little credit.
const READS: u64 = 200;
const LONGEST_MS: u64 = 200_000;
/// A key node with hardly any memory holds one of them at a time, and is asked for the others again this often.
const RETRY_MS: u64 = 16_000;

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
            let public_key = self.rng.r#gen::<[u8; 32]>().into();
            let request = Request::new(reader, vec![handle; 32], public_key, u64::MAX);
            let signed = request.sign(&self.network, &self.readers.people[0]);
            self.overhear(signed.clone(), true);
            self.start_read(signed);
        }
        let is_cramped = self.key_nodes.iter().any(|it| !it.withholds && it.bounds.waiting_handles < 32);
        self.settle("the crowd", if is_cramped { READS * RETRY_MS } else { LONGEST_MS }, Self::still_waiting);
        self.counts.add(Counted::ServedInACrowd, READS);
        self.check_nothing_is_held("the crowd");
    }
}
