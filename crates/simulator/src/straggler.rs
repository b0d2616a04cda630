//! A scripted rush, in which one payslip has its quorum at one key node, and another must still get it from an operator
//! that has not computed it. That key node alone is no demand.

use veilpay_protocol::{
    Address, B256, Computation, Event, Grantor, Handle, Identity, Operation, PermanentGrant, Program, Request,
};
use veilpay_scheduler::{Policy, plain};

use crate::{
    ledger::Transaction,
    load::request,
    operator::SimOperator,
    world::{Conduct, STORM_MS, World},
};

/// A hundred seconds of work, all of it requested.
const BACKLOG: i32 = 1000;
const OPERATOR: usize = 1;
/// For the payslip to be final, and answered by the first key node.
const STEP_MS: u64 = 10_000;

/// Why the operator has not computed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It lost its disk after it had voted to the first key node.
    Wiped,
    /// The same, and the reader hangs up and asks again once it is back.
    WipedBetweenCalls,
    /// It was paused, without losing its streams, while bad operators voted to the first key node alone.
    Paused,
}

/// How many percent of its backlog that operator has computed when the reader is served. The seed decides the committee
/// and the delays, and there is no storm.
pub fn work_ahead_of_a_straggler(seed: u64, mishap: Mishap) -> usize {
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
    world.key_nodes[1].withholds = true;
    let base = world.emit(Operation::Constant(1), false);
    let backlog: Vec<_> = (0..BACKLOG).map(|by| world.emit(Operation::Mul(base, by as _), false)).collect();
    world.ledger.mempool.push(request([0; 32], backlog.clone()));
    world.run_until(world.now_ms + STEP_MS / 2);

    world.key_nodes[2].view.away_until_ms = u64::MAX;
    if mishap == Mishap::Paused {
        world.operators[OPERATOR].view.away_until_ms = world.now_ms + STEP_MS;
    } else {
        world.silence_spare_operators();
    }
    let (net, reader) = (world.emit(Operation::Neg(base), true), world.readers.people[0].address());
    // The rest of its block waits for the rush, so no checkpoint takes the place of the vote.
    (0..BACKLOG / 10).for_each(|by| _ = world.emit(Operation::Mul(net, by as _), false));
    let grantor = Grantor { account: Address::ZERO, has_quota: true };
    let grant = PermanentGrant { reader, grantor, handles: vec![net] };
    world.ledger.mempool.push(Transaction::Emit(vec![Event::GrantedForever(grant)]));
    let payslip =
        Request { grants: vec![vec![net]], ..Request::new(reader, vec![net], B256::ZERO, u64::MAX) };
    let payslip = payslip.sign(&world.network, &world.readers.people[0]);
    world.overhear(payslip.clone(), true);
    world.bad_gateway.has_given_up = true;
    world.start_read(payslip.clone());
    world.run_until(world.now_ms + STEP_MS);
    assert_eq!(world.key_nodes[0].machine.stats().sealed, 1, "the first key node has no quorum");

    // The second key node is bad, and helps no further.
    world.key_nodes[1].view.away_until_ms = u64::MAX;
    world.silence_spare_operators();
    if mishap == Mishap::WipedBetweenCalls {
        world.readers.reads.clear();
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
    100 * backlog.iter().filter(|&&it| world.stored(OPERATOR, it).is_some()).count() / backlog.len()
}

impl World {
    fn silence_spare_operators(&mut self) {
        self.operators[self.network.operator_quorum..]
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
