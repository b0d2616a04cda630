//! Scripted rushes, in which a payslip needs the vote of an operator that has not computed it.

use veilpay_protocol::{
    Address, Class, Computation, Event, Grantor, Handle, Identity, Operation, PermanentGrant, Program,
};
use veilpay_scheduler::{Policy, plain};

use crate::{
    ledger::Transaction,
    state::{
        operator::{Conduct, SimOperator},
        session::Signed,
    },
    stream::STORM_MS,
    world::World,
};

/// A hundred seconds of work, all of it requested.
const BACKLOG: i32 = 1000;
const OPERATOR: usize = 1;
/// For the payslip to be final, and answered by the first key node.
const STEP_MS: u64 = 10_000;

/// Why the operator has not computed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It lost its disk after it had voted.
    Wiped,
    /// The same, and the reader asks again once it is back, of gateways that have restarted.
    WipedBetweenCalls,
    /// It was paused, without losing its streams, while bad operators voted.
    Paused,
}

/// One key node has answered for a payslip, and the other that is needed was away while operators listed it.
///
/// How many percent of its backlog that operator has computed when the reader is served. The seed decides the committee
/// and the delays, and there is no storm.
pub fn work_ahead_of_a_straggler(seed: u64, mishap: Mishap) -> usize {
    let mut world = calm_world(seed);
    world.key_nodes[1].withholds = true;
    let (base, backlog) = world.start_rush();

    world.key_nodes[2].view.away_until_ms = u64::MAX;
    if mishap == Mishap::Paused {
        world.operators[OPERATOR].view.away_until_ms = world.now_ms + STEP_MS;
    } else {
        world.silence_spare_operators();
    }
    let payslip = world.pay(Operation::Neg(base), BACKLOG / 10);
    world.bad_gateway.has_given_up = true;
    world.run_until(world.now_ms + STEP_MS);
    assert_eq!(world.key_nodes[0].released.min(1), 1, "the first key node has no quorum");

    // The second key node is bad, and helps no further.
    world.key_nodes[1].view.away_until_ms = u64::MAX;
    world.silence_spare_operators();
    if mishap == Mishap::WipedBetweenCalls {
        world.readers.reads.clear();
        (0..world.gateways.len()).for_each(|index| world.crash_gateway(index));
        world.run_until(world.now_ms + STEP_MS / 2);
    }
    if mishap != Mishap::Paused {
        world.crash_operator(OPERATOR);
    }
    world.run_until(world.now_ms + STEP_MS / 2);
    if mishap == Mishap::WipedBetweenCalls {
        world.start_read(payslip);
    }
    world.key_nodes[2].view.away_until_ms = 0;
    world.settle("the rush", 30 * STEP_MS, World::still_waiting);
    world.percent_computed(&backlog)
}

/// An operator that the quorum needs is wiped after a hundred payslips have been served, and then a new one is paid. How
/// many of those has it computed again when the new one is served, if a bad gateway replays them on a stream of this class?
pub fn served_payslips_ahead_of_a_new_one(seed: u64, replays: Option<Class>) -> usize {
    pay_after_a_wipe(seed, replays).0
}

/// The same, but how long the new one waits. An operator may well compute replays while that waits for finality.
pub fn wait_of_a_new_payslip_ms(seed: u64, replays: Option<Class>) -> u64 {
    pay_after_a_wipe(seed, replays).1
}

fn pay_after_a_wipe(seed: u64, replays: Option<Class>) -> (usize, u64) {
    let has_room = |world: &World| {
        world.gateways.iter().all(|it| !it.is_tiny) && world.key_nodes.iter().all(|it| it.bounds.grants > 100)
    };
    let mut world = (seed << 16..).map(calm_world).find(has_room).expect("some have");
    world.bad_gateway.classes.clear();
    let (base, _) = world.start_rush();
    let served: Vec<_> = (1..=100)
        .map(|by| world.pay(Operation::Mul(base, (BACKLOG + by) as _), 1).warrant().handles()[0])
        .collect();
    world.run_until(world.now_ms + STEP_MS);
    world.settle("the first payslips", 3 * STEP_MS, World::still_waiting);
    world.run_until(world.now_ms + STEP_MS / 2);

    world.silence_spare_operators();
    world.crash_operator(OPERATOR);
    world.bad_gateway.classes.extend(replays);
    world.run_until(world.now_ms + STEP_MS / 5);
    world.pay(Operation::Neg(base), 1);
    let paid_ms = world.now_ms;
    world.settle("the new payslip", 30 * STEP_MS, World::still_waiting);
    (world.percent_computed(&served), world.now_ms - paid_ms)
}

fn calm_world(seed: u64) -> World {
    let mut world = (seed << 32..).map(World::new).find(|it| it.key_nodes.len() == 3).expect("some have");
    for (index, operator) in world.operators.iter_mut().enumerate() {
        let identity = Identity::clone(&operator.identity);
        *operator = SimOperator::new(
            &world.network,
            index,
            identity,
            Conduct::Honest,
            1,
            Policy::default().ageing_blocks,
        );
    }
    (world.now_ms, world.ledger.quotas.best_effort_share) = (STORM_MS, 0.0);
    world.start();
    world
}

impl World {
    /// Returns the value that all of the backlog uses, and the backlog.
    fn start_rush(&mut self) -> (Handle, Vec<Handle>) {
        let base = self.emit(Operation::Constant(1), false);
        let backlog: Vec<_> =
            (0..BACKLOG).map(|by| self.emit(Operation::Mul(base, by as _), false)).collect();
        let request = self.request(backlog.clone());
        self.ledger.mempool.push(request);
        self.run_until(self.now_ms + STEP_MS / 2);
        (base, backlog)
    }

    /// Pays a reader, who begins to read. The `rest` of the block waits for the rush, so no checkpoint takes the place of a
    /// vote.
    fn pay(&mut self, operation: Operation, rest: i32) -> Signed {
        let (net, reader) = (self.emit(operation, true), self.readers.people[0].address());
        (0..rest).for_each(|by| _ = self.emit(Operation::Mul(net, by as _), false));
        let grantor = Grantor { account: Address::ZERO, has_quota: true };
        let grant = PermanentGrant { reader, grantor, handles: vec![net] };
        self.ledger.mempool.push(Transaction::Emit(vec![Event::GrantedForever(grant)]));
        self.read_directly(vec![net])
    }

    fn percent_computed(&self, handles: &[Handle]) -> usize {
        100 * handles.iter().filter(|&&it| self.stored(OPERATOR, it).is_some()).count() / handles.len()
    }

    fn silence_spare_operators(&mut self) {
        self.operators[self.network.operators.threshold..]
            .iter_mut()
            .for_each(|it| it.conduct = Conduct::Withholds);
    }

    fn emit(&mut self, operation: Operation, is_marked: bool) -> Handle {
        let result = plain::handle(&operation);
        self.ledger.truth.insert(result, plain::evaluate(&operation, &self.ledger.truth));
        let (computations, awaited) =
            (vec![Computation { result, operation }], Vec::from_iter(is_marked.then_some(result)));
        let program = Program { computations, awaited, ..Program::default() };
        self.ledger.mempool.push(Transaction::Emit(vec![Event::Program(program)]));
        result
    }
}
