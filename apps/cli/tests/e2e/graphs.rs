//! Random graphs of operations, against a plaintext evaluator.

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use veilpay_localnet::Localnet;
use veilpay_protocol::{Handle, Operation};

use crate::support::{
    calculator::Calculator,
    network::{TestNet, full_size},
};

const GRAPHS: u64 = 4;
const TRANSACTIONS: usize = 4;
const STEPS_IN_A_TRANSACTION: usize = 20;

#[tokio::test(flavor = "multi_thread")]
async fn every_value_of_a_random_graph_equals_the_plaintext_one() {
    let net = TestNet::start(full_size()).await;
    join_all((0..GRAPHS).map(|seed| check_graph(&net, seed))).await;
}

async fn check_graph(net: &Localnet, seed: u64) {
    let calculator = Calculator::deploy(net).await;
    let mut graph = Graph { rng: StdRng::seed_from_u64(seed), handles: Vec::new(), values: Vec::new() };
    for _ in 0..TRANSACTIONS {
        let mut steps = Vec::new();
        while steps.len() < STEPS_IN_A_TRANSACTION {
            steps.extend(graph.try_to_grow(&calculator).await);
        }
        let (_, handles) = calculator.run(&steps).await.unwrap();
        assert!(graph.handles.ends_with(&handles) && handles.len() == steps.len(), "seed {seed}");
    }
    let reads = graph.handles.chunks(STEPS_IN_A_TRANSACTION).map(|handles| calculator.read(handles));
    assert_eq!(join_all(reads).await.concat(), graph.values, "seed {seed}");
}

struct Graph {
    rng: StdRng,
    handles: Vec<Handle>,
    values: Vec<i128>,
}

impl Graph {
    /// Adds a random operation, unless its result would be too wide or too large for the contract.
    async fn try_to_grow(&mut self, calculator: &Calculator) -> Option<Operation<usize>> {
        let (operation, value) = if self.values.len().is_multiple_of(8) {
            let limbs = self.rng.gen_range(1..=8);
            let value = self.number(8 * u32::from(limbs));
            (calculator.encrypt(value, limbs).await, value.into())
        } else {
            self.computation()
        };
        let network = calculator.client.network();
        let on_handles = operation.map(|position| self.handles[position]);
        let handle =
            on_handles.handle(network.chain_id, network.contracts.executor, calculator.address).ok()?;
        self.handles.push(handle);
        self.values.push(value);
        Some(operation)
    }

    fn computation(&mut self) -> (Operation<usize>, i128) {
        let (a, b) = (self.operand(), self.operand());
        let (x, y) = (self.values[a], self.values[b]);
        match self.rng.gen_range(0..6) {
            0 => {
                let constant = self.number(64);
                (Operation::Constant(constant), constant.into())
            }
            1 => (Operation::Add(a, b), x + y),
            2 => (Operation::Sub(a, b), x - y),
            3 => (Operation::Neg(a), -x),
            4 => {
                let factor = self.number(16) as u16;
                (Operation::Mul(a, factor), x * i128::from(factor))
            }
            _ => (Operation::Fold(a), x),
        }
    }

    /// Half the operands are recent, which makes a graph deep as well as wide.
    fn operand(&mut self) -> usize {
        let count = self.values.len();
        let oldest = if self.rng.r#gen() { 0 } else { count.saturating_sub(3) };
        self.rng.gen_range(oldest..count)
    }

    /// A number of up to `bits` bits, which is often the smallest or the largest.
    fn number(&mut self, bits: u32) -> u64 {
        let largest = u64::MAX >> (64 - bits);
        match self.rng.gen_range(0..8) {
            0 => 0,
            1 => largest,
            _ => self.rng.gen_range(0..=largest) >> self.rng.gen_range(0..bits),
        }
    }
}
