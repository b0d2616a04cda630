//! Random tables, on a network whose second executor runs them.

use rand::Rng;
use veilpay_protocol::table::code::{Step, Value};
use veilpay_protocol::{Address, Contracts, Event, Operation};
use veilpay_scheduler::plain::{self, TableCall};

use crate::{
    counts::{Counted, Counts},
    world::{World, play},
};

/// A run in which half of the programs are tables, and the network has two executors.
pub fn run_with_tables(seed: u64) -> Counts {
    let mut world =
        World::with_contracts(seed, Contracts { second: Some(Default::default()), ..Contracts::default() });
    world.ledger.quotas.has_two_executors = true;
    play(world)
}

impl World {
    /// Its inputs come from a small set, so that the same table is sometimes run again.
    pub fn random_table(&mut self) -> Vec<Event> {
        let (rows, columns) = (self.rng.gen_range(1..5), self.rng.gen_range(0..3));
        let Some(shared) = self.some_handle() else { return Vec::new() };
        let cells = (0..rows * columns).filter_map(|_| self.some_handle()).collect();
        let mut row =
            vec![if self.rng.gen_bool(0.7) { Step::Input(1) } else { Step::Compute(Operation::Constant(3)) }];
        for earlier in 1..self.rng.gen_range(1..6) {
            let [a, b] = [(); 2].map(|()| match self.rng.gen_range(0..4) {
                0 => Value::Shared(0),
                1 if columns > 0 => Value::Column(self.rng.gen_range(0..columns)),
                _ => Value::Step(self.rng.gen_range(0..earlier)),
            });
            let choices =
                [Operation::Add(a, b), Operation::Sub(a, b), Operation::Mul(a, 3), Operation::Neg(b)];
            row.push(Step::Compute(choices[self.rng.gen_range(0..choices.len())].clone()));
        }
        let last = Value::Step(row.len() as u8 - 1);
        let totals = [Step::Total(Value::Shared(0), last), Step::Drain(Value::Shared(0), Value::Step(0))];
        let footer = totals
            .into_iter()
            .chain([Step::Refused, Step::Input(1)])
            .filter(|_| self.rng.gen_bool(0.5))
            .collect();
        let (app, first_input) = (Address::repeat_byte(self.rng.gen_range(0..4)), self.rng.gen_range(0..4));
        let marked = self.rng.gen_bool(0.6).then_some(row.len() as u8 - 1);
        let first_input = (first_input > 0).then_some(first_input);
        let ran = plain::table(TableCall {
            app,
            rows,
            row,
            footer,
            shared: vec![shared],
            cells,
            first_input,
            marked,
        });

        for step in &ran.program.computations {
            self.ledger.truth.insert(step.result, plain::evaluate(&step.operation, &self.ledger.truth));
        }
        for &mark in ran.program.awaited.iter().take(2) {
            let transaction = self.request(vec![mark]);
            self.after(0, move |world| world.ledger.mempool.push(transaction));
        }
        self.counts.add(Counted::Tables, 1);
        vec![Event::Table(ran)]
    }
}
