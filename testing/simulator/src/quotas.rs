//! The executor's part in best-effort work, with a coin in place of the buckets: any program may be covered or not.

use std::collections::{BTreeSet, HashMap};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{Block, Event, Handle, Program, ProgramId};

pub struct Quotas {
    rng: ChaCha8Rng,
    pub best_effort_share: f64,
}

/// For each handle, every program that made it. A contract may hold its right from any of them.
type Origins = HashMap<Handle, Vec<Option<ProgramId>>>;

impl Quotas {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        Self { best_effort_share: [0.0, 0.2, 0.5, 0.9][rng.gen_range(0..4)], rng }
    }

    /// Decides the tier of each program in the block that follows `chain`, anew on each fork.
    pub fn assign<'a>(&mut self, chain: impl Iterator<Item = &'a Block>, block: &mut Block) {
        let mut origins = Origins::new();
        chain.flat_map(Block::programs).for_each(|program| note(&mut origins, program));
        let mut next = ProgramId { block: block.number, index: 0 };
        for event in &mut block.events {
            let Event::Program(program) = event else { continue };
            let (mut made, mut builds_on) = (BTreeSet::new(), BTreeSet::new());
            for computation in &program.computations {
                for operand in computation.operation.operands().filter(|operand| !made.contains(operand)) {
                    builds_on.extend(origins[&operand].choose(&mut self.rng).copied().flatten());
                }
                made.insert(computation.result);
            }
            program.builds_on = builds_on.into_iter().collect();
            program.id = self.rng.gen_bool(self.best_effort_share).then_some(next);
            next.index += u32::from(program.id.is_some());
            note(&mut origins, program);
        }
    }
}

fn note(origins: &mut Origins, program: &Program) {
    program.computations.iter().for_each(|it| origins.entry(it.result).or_default().push(program.id));
}
