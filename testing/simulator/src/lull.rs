//! The end of a run, which shows that waiting costs only memory, and that the memory comes back.

use veilpay_protocol::gateway::Stage;
use veilpay_protocol::{Address, Computation, Event, Grantor, Operation, PermanentGrant, Program, Read};
use veilpay_scheduler::plain;

use crate::{ledger::Transaction, readers::LASTING, state::gateway::SimGateway, world::World};

/// Longer than any node's longest pause between two tries.
const SILENCE_MS: u64 = 20_000;
/// For the last messages to arrive.
const GRACE_MS: u64 = 3000;
/// A stale backend can refuse a reader many times in a row, and the reader backs off.
const LONGEST_MS: u64 = 200_000;

impl World {
    /// Everyone hangs up. Then a few read values that no worker computes, give up, and come back with the workers.
    pub fn lull(&mut self) {
        self.readers.reads.clear();
        self.bad_gateway.has_given_up = true;
        self.check_nothing_is_held("hanging up");

        self.are_workers_halted = true;
        self.read_new_values();
        self.settle("asking", LONGEST_MS, Self::not_waiting_yet);
        self.run_until(self.now_ms + GRACE_MS);
        let before = self.wire.traffic;
        self.run_until(self.now_ms + SILENCE_MS);
        assert_eq!(self.wire.traffic, before, "requests that only waited caused traffic");

        // No answer can come, so only cancelling can clear these away.
        let reads = std::mem::take(&mut self.readers.reads).into_iter().map(|read| read.signed);
        let requests: Vec<_> = reads.collect();
        self.check_nothing_is_held("giving up");

        requests.into_iter().for_each(|signed| self.start_read(signed));
        self.are_workers_halted = false;
        self.settle("the end of the lull", LONGEST_MS, Self::still_waiting);
        self.check_nothing_is_held("the last answers");
    }

    pub fn still_waiting(&self) -> Option<String> {
        let waiting = self.readers.reads.iter().find(|read| read.session.is_some());
        waiting.map(|read| format!("no gateway has served request {}", read.id))
    }

    pub fn check_nothing_is_held(&mut self, phase: &str) {
        self.settle(phase, 5 * GRACE_MS, Self::leftover);
        self.run_until(self.now_ms + GRACE_MS);
        self.check_nothing_is_wanted();
    }

    /// A payslip, a value whose grantor has no quota, and one whose grant is revocable.
    fn read_new_values(&mut self) {
        let reader = self.readers.people[0].address();
        for (value, has_quota) in [(100, Some(true)), (101, Some(false)), (102, None)] {
            let operation = Operation::Constant(value);
            let handle = plain::handle(&operation);
            self.ledger.truth.insert(handle, plain::evaluate(&operation, &self.ledger.truth));
            let computations = vec![Computation { result: handle, operation }];
            let program = Program { computations, awaited: vec![handle], ..Program::default() };
            let grant = has_quota.map_or(Transaction::Grant { reader, handle }, |has_quota| {
                let (grantor, handles) = (Grantor { account: Address::ZERO, has_quota }, vec![handle]);
                Transaction::Emit(vec![Event::GrantedForever(PermanentGrant { reader, grantor, handles })])
            });
            self.ledger.mempool.extend([Transaction::Emit(vec![Event::Program(program)]), grant]);

            if has_quota.is_some() {
                self.read_directly(vec![handle]);
            } else {
                let signed =
                    self.signed_request(0, Read { handles: vec![handle], ..Read::default() }, LASTING);
                self.start_read(signed);
            }
        }
    }

    fn not_waiting_yet(&self) -> Option<String> {
        let stages = self.readers.reads.iter().filter_map(|read| read.session.as_ref());
        let stages = stages.flat_map(|session| session.stages.iter().zip(&self.gateways));
        let mut stages = stages.filter(|(_, gateway)| gateway.view.away_until_ms <= self.now_ms);
        let (stage, _) = stages.find(|(stage, _)| **stage != Some(Stage::Computing))?;
        Some(format!("a call is at {stage:?}"))
    }

    /// Key nodes have nowhere to hold a request.
    fn leftover(&self) -> Option<String> {
        let is_open = |gateway: &SimGateway| gateway.pool.status(true, self.now_ms).open_requests > 0;
        self.gateways.iter().position(is_open).map(|index| format!("gateway {index} holds a request"))
    }

    fn check_nothing_is_wanted(&mut self) {
        let gateways = self.gateways.iter().filter(|it| it.view.away_until_ms <= self.now_ms).count();
        for (index, operator) in self.operators.iter_mut().enumerate() {
            assert_eq!(
                operator.streams.len(),
                3 * gateways + self.key_nodes.len(),
                "operator {index} keeps a dead stream"
            );
            assert!(
                operator.subscriptions.iter().all(|it| it.wanted() == 0),
                "operator {index} holds a want"
            );
            for stream in &operator.streams {
                let wanted = operator.subscriptions[stream.class].next_votes(stream.id);
                assert_eq!(wanted, None, "operator {index} owes a vote");
            }
        }
    }
}
