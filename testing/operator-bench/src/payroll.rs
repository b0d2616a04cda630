//! Made-up firms, the events of their paydays, and the checkpoint that each block must get.
//!
//! Making a proof takes longer than checking it, so a few real inputs are used in turn, each time under a new handle.
//! A worker's figures then depend only on its place in its firm, which makes it cheap to know every right answer.

use std::ops::Range;

use alloy_primitives::{Log, keccak256};
use alloy_sol_types::SolEvent;
use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use veilpay_cipher::{Ciphertext, InputContext, InputKey, PublicKeys};
use veilpay_protocol::{
    Address, B256, Computation, Digest, Handle, Input, Network,
    Operation::{self, Add, Mul, Sub},
    Program, Vote,
    abi::Executor,
    checkpoint::Tree,
};

const INPUTS: usize = 61;
const LIMBS: u8 = 4;
/// Two transactions of 50.
const WORKERS_PER_FIRM_AND_BLOCK: usize = 100;
const RATES: [u16; 5] = [10_000, 1800, 520, 765, 400];

/// Places among a payment's 27 results.
const NET: usize = 11;
const SUMS: Range<usize> = 12..20;
const TOTALS: Range<usize> = 20..27;
/// Round 0 hires, and has these results. Only a firm's first worker has the second.
const SALARY: usize = 0;
const ZERO: usize = 1;

/// A result within a firm.
#[derive(Clone, Copy)]
struct Place {
    round: usize,
    worker: usize,
    step: usize,
}

/// What is added to one block of the ledger.
pub struct Load {
    pub logs: Vec<Log>,
    pub operations: usize,
    pub root: B256,
}

pub struct Payroll {
    executor: Address,
    /// By block, the firms that pay in it and which of their workers.
    blocks: Vec<Vec<(usize, Range<usize>)>>,
    inputs: Vec<(Input, Ciphertext)>,
    /// By round, worker and step.
    values: Vec<Vec<Vec<Ciphertext>>>,
}

impl Payroll {
    pub fn new(network: &Network, keys: &[u8], blocks: usize, payments: usize, seed: u64) -> Result<Self> {
        let (rng, executor) = (&mut ChaCha8Rng::seed_from_u64(seed), network.contracts.executor);
        let key = InputKey::new(&PublicKeys::from_bytes(keys)?).with_seed(network.contracts.input_seed().0);
        let context = InputContext {
            chain_id: network.chain_id,
            executor: executor.into(),
            app: [0; 20],
            sender: [0; 20],
        };
        let input = |_| {
            let bytes = key.encrypt(rng.gen_range(0..900_000), LIMBS, &context, rng)?;
            let value = key.verify(&bytes, LIMBS, &context)?;
            Ok((
                Input { app: Address::ZERO, sender: Address::ZERO, limbs: LIMBS, bytes: bytes.into() },
                value,
            ))
        };
        let inputs = (0..INPUTS).map(input).collect::<Result<_>>()?;
        Ok(Self { executor, blocks: draw_firms(blocks, payments, rng), inputs, values: Vec::new() })
    }

    /// The first round hires everyone, and each later one is a payday. `keep` turns a block's load into what is kept.
    pub fn next_round<T: Send>(&mut self, keep: impl Fn(Load) -> T + Sync) -> Vec<T> {
        let round = self.values.len();
        self.evaluate_round();
        let digest = |value: &Ciphertext| Digest::of(&value.to_bytes());
        let digests: Vec<Vec<_>> =
            self.values[round].par_iter().map(|it| it.iter().map(digest).collect()).collect();
        let load = |firms: &Vec<(usize, Range<usize>)>| {
            let (mut logs, mut manifest) = (Vec::new(), Vec::new());
            for (firm, worker) in firms.iter().flat_map(|(firm, all)| all.clone().map(|it| (*firm, it))) {
                let program = self.program(firm, round, worker);
                let results = program.computations.iter().zip(&digests[worker]);
                manifest.extend(results.map(|(it, &digest)| Vote { handle: it.result, digest }));
                logs.extend(self.logs(&program));
            }
            keep(Load { logs, operations: manifest.len(), root: Tree::new(&manifest).root() })
        };
        self.blocks.par_iter().map(load).collect()
    }

    /// With the cipher's plain operations, one at a time, and so by another way than an operator's.
    fn evaluate_round(&mut self) {
        let round = self.values.len();
        self.values.push(Vec::new());
        for worker in 0..self.blocks.iter().flatten().map(|(_, workers)| workers.end).max().unwrap_or(0) {
            self.values[round].push(Vec::new());
            for operation in self.recipe(round, worker) {
                let value = match operation.map(|at| &self.values[at.round][at.worker][at.step]) {
                    Operation::Input(_) => self.input(round, worker).1.clone(),
                    Operation::Constant(value) => Ciphertext::constant(value),
                    Add(a, b) => a.add(b),
                    Sub(a, b) => a.sub(b),
                    Mul(a, factor) => a.mul(factor),
                    Operation::Neg(a) => a.neg(),
                    Operation::Fold(a) => a.fold(),
                };
                self.values[round][worker].push(value);
            }
        }
    }

    fn input(&self, round: usize, worker: usize) -> &(Input, Ciphertext) {
        &self.inputs[(worker + 7 * round) % INPUTS]
    }

    /// The operations of `contracts/src/apps/payroll/Recipe.sol`.
    fn recipe(&self, round: usize, worker: usize) -> Vec<Operation<Place>> {
        let mut steps = vec![Operation::Input(Box::new(self.input(round, worker).0.clone()))];
        if round == 0 {
            steps.extend((worker == 0).then_some(Operation::Constant(0)));
            return steps;
        }
        let (zero, bonus) = (Place { round: 0, worker: 0, step: ZERO }, Place { round, worker, step: 0 });
        let mut emit = |operation| {
            steps.push(operation);
            Place { step: steps.len() - 1, ..bonus }
        };
        let pay = emit(Add(Place { round: 0, worker, step: SALARY }, bonus));
        let [gross, federal, state, social, retirement] = RATES.map(|rate| emit(Mul(pay, rate)));
        let tax = [state, social].into_iter().fold(federal, |tax, part| emit(Add(tax, part)));
        let earned = [tax, retirement].into_iter().fold(gross, |rest, part| emit(Sub(rest, part)));
        let net = emit(Sub(earned, zero));
        for (step, amount) in SUMS.zip([net, gross, federal, state, social, retirement, net, bonus]) {
            emit(Add(if round == 1 { zero } else { Place { round: round - 1, worker, step } }, amount));
        }
        for (step, amount) in TOTALS.zip([gross, federal, state, social, retirement, earned, gross]) {
            emit(Add(if worker == 0 { zero } else { Place { round, worker: worker - 1, step } }, amount));
        }
        steps
    }

    fn program(&self, firm: usize, round: usize, worker: usize) -> Program {
        let handle = |Place { round, worker, step }| {
            let mut word = keccak256([firm, round, worker, step].map(usize::to_le_bytes).as_flattened());
            word[25] = self.values[round][worker][step].limbs();
            Handle(word)
        };
        let computation = |(step, operation): (usize, Operation<Place>)| Computation {
            result: handle(Place { round, worker, step }),
            operation: operation.map(handle),
        };
        Program {
            sponsor: Address::left_padding_from(&firm.to_be_bytes()),
            computations: self.recipe(round, worker).into_iter().enumerate().map(computation).collect(),
            awaited: Vec::from_iter((round > 0).then(|| handle(Place { round, worker, step: NET }))),
            ..Program::default()
        }
    }

    /// The program's event, and that of the grant of its payslip.
    fn logs(&self, program: &Program) -> impl Iterator<Item = Log> {
        let grant = program.awaited.first().map(|net| Executor::GrantedForever {
            reader: Address::from_word(net.0),
            app: program.app,
            grantor: Executor::Grantor { account: program.sponsor, hasQuota: true },
            handles: (2..7).chain(NET..SUMS.end).map(|step| program.computations[step].result.0).collect(),
        });
        let events = [program.to_abi().encode_log_data()].into_iter();
        events.chain(grant.map(|it| it.encode_log_data())).map(|data| Log { address: self.executor, data })
    }
}

/// Sizes run from 5 to 5,000, evenly in their logarithm. So most firms are small, and most workers are of large ones.
fn draw_firms(blocks: usize, payments: usize, rng: &mut impl Rng) -> Vec<Vec<(usize, Range<usize>)>> {
    let (mut unpaid, mut firms) = (Vec::<(usize, Range<usize>)>::new(), 0..);
    let block = |_| {
        let (mut paid, mut room) = (Vec::new(), payments);
        while room > 0 {
            if paid.len() == unpaid.len() {
                unpaid.extend(firms.next().map(|firm| (firm, 0..(5.0 * 1000f64.powf(rng.r#gen())) as usize)));
            }
            let (firm, workers) = &mut unpaid[paid.len()];
            let count = workers.len().min(WORKERS_PER_FIRM_AND_BLOCK).min(room);
            paid.push((*firm, workers.start..workers.start + count));
            (workers.start, room) = (workers.start + count, room - count);
        }
        unpaid.retain(|(_, workers)| !workers.is_empty());
        paid
    };
    (0..blocks).map(block).collect()
}
