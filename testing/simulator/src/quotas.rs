//! The executor's part in best-effort work, with a coin in place of the buckets: any program may be covered or not.

use std::collections::{BTreeSet, HashMap};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{Block, Event, Handle, Program, ProgramId, table::RanTable};

pub struct Quotas {
    rng: ChaCha8Rng,
    pub best_effort_share: f64,
    /// The second runs the tables and all that follows from them, and knows nothing of the first's debts.
    pub has_two_executors: bool,
}

/// For each handle, every program that made it. A contract may hold its right from any of them.
/// With them goes whether any was the second executor's.
type Origins = HashMap<Handle, (Vec<Option<ProgramId>>, bool)>;

impl Quotas {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        Self { best_effort_share: [0.0, 0.2, 0.5, 0.9][rng.gen_range(0..4)], rng, has_two_executors: false }
    }

    /// Decides the tier of each program in the block that follows `chain`, anew on each fork.
    pub fn assign<'a>(&mut self, chain: impl Iterator<Item = &'a Block>, block: &mut Block) {
        let mut origins = Origins::new();
        chain.flat_map(Block::programs).for_each(|program| note(&mut origins, program));
        let mut next = [0, ProgramId::SECOND_EXECUTOR].map(|index| ProgramId { block: block.number, index });
        for event in &mut block.events {
            let (Event::Program(program) | Event::Table(RanTable { program, .. })) = event else { continue };
            let is_second = is_of_second(&origins, program);
            let (mut made, mut builds_on) = (BTreeSet::new(), BTreeSet::new());
            for computation in &program.computations {
                for operand in computation.operation.operands().filter(|operand| !made.contains(operand)) {
                    let debt = origins[&operand].0.choose(&mut self.rng).copied().flatten();
                    builds_on.extend(debt.filter(|id| id.is_of_second_executor() == is_second));
                }
                made.insert(computation.result);
            }
            let next = &mut next[usize::from(is_second)];
            program.builds_on = builds_on.into_iter().collect();
            program.id = self.rng.gen_bool(self.best_effort_share).then_some(*next);
            next.index += u32::from(program.id.is_some());
            note(&mut origins, program);
        }
    }
}

fn is_of_second(origins: &Origins, program: &Program) -> bool {
    let is_second = |handle: Handle| handle.table().is_some() || origins.get(&handle).is_some_and(|it| it.1);
    program
        .computations
        .iter()
        .any(|it| it.result.table().is_some() || it.operation.operands().any(is_second))
}

fn note(origins: &mut Origins, program: &Program) {
    let is_second = is_of_second(origins, program);
    for computation in &program.computations {
        let (ids, is_of_second) = origins.entry(computation.result).or_default();
        ids.push(program.id);
        *is_of_second |= is_second;
    }
}
