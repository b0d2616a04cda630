//! Made-up firms, the events of their paydays, and the checkpoint that each block must get.
//!
//! A worker's ciphertexts depend only on its place in its firm, which makes it cheap to know every right answer. Their
//! handles and proofs are each firm's own. Making a proof takes far longer than checking it, so the amounts of the rounds
//! before the measured one are constants.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Range,
};

use alloy_primitives::Log;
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
const MEASURED_ROUND: usize = 2;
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
    chain_id: u64,
    executor: Address,
    key: InputKey,
    /// By block, the firms that pay in it and which of their workers.
    blocks: Vec<Vec<(usize, Range<usize>)>>,
    values: Table<Ciphertext>,
    /// By firm.
    handles: Vec<Table<Handle>>,
}

/// By round, worker and step.
type Table<T> = Vec<Vec<Vec<T>>>;

impl Payroll {
    pub fn new(network: &Network, keys: &[u8], blocks: usize, payments: usize, seed: u64) -> Result<Self> {
        Ok(Self {
            chain_id: network.chain_id,
            executor: network.contracts.executor,
            key: InputKey::new(&PublicKeys::from_bytes(keys)?).with_seed(network.contracts.input_seed().0),
            blocks: draw_firms(blocks, payments, &mut ChaCha8Rng::seed_from_u64(seed)),
            values: Vec::new(),
            handles: Vec::new(),
        })
    }

    /// The first round hires everyone, and each later one is a payday. `keep` turns a block's load into what is kept.
    pub fn next_round<T: Send>(&mut self, keep: impl Fn(Load) -> T + Sync) -> Vec<T> {
        let round = self.values.len();
        self.evaluate_round();
        let digest = |value: &Ciphertext| Digest::of(&value.to_bytes());
        let digests: Vec<Vec<_>> =
            self.values[round].par_iter().map(|it| it.iter().map(digest).collect()).collect();
        let sizes: BTreeMap<_, _> =
            self.blocks.iter().flatten().map(|(firm, workers)| (*firm, workers.end)).collect();
        let mut handles = std::mem::take(&mut self.handles);
        handles.resize(sizes.len(), Vec::new());
        let programs: Vec<_> = handles
            .par_iter_mut()
            .enumerate()
            .map(|(firm, it)| self.programs(firm, sizes[&firm], it))
            .collect();
        self.handles = handles;

        let load = |firms: &Vec<(usize, Range<usize>)>| {
            let (mut logs, mut manifest, mut listed) = (Vec::new(), Vec::new(), HashSet::new());
            for (firm, worker) in firms.iter().flat_map(|(firm, all)| all.clone().map(|it| (*firm, it))) {
                let results = programs[firm][worker].computations.iter().zip(&digests[worker]);
                manifest.extend(
                    results
                        .map(|(it, &digest)| Vote { handle: it.result, digest })
                        .filter(|it| listed.insert(it.handle)),
                );
                logs.extend(self.logs(&programs[firm][worker]));
            }
            keep(Load { logs, operations: manifest.len(), root: Tree::new(&manifest).root() })
        };
        self.blocks.par_iter().map(load).collect()
    }

    /// With the cipher's plain operations, one at a time, and so by another way than an operator's.
    fn evaluate_round(&mut self) {
        let round = self.values.len();
        let bonus = |worker| {
            self.key.verify(
                &self.input(Address::ZERO, worker).bytes,
                LIMBS,
                &self.context(Address::ZERO, worker),
            )
        };
        let bonuses: Vec<_> = (0..INPUTS).map(|worker| bonus(worker).expect("it was just proved")).collect();
        self.values.push(Vec::new());
        for worker in 0..self.blocks.iter().flatten().map(|(_, workers)| workers.end).max().unwrap_or(0) {
            self.values[round].push(Vec::new());
            for operation in recipe(round, worker, || Input {
                app: Address::ZERO,
                sender: Address::ZERO,
                limbs: LIMBS,
                bytes: Default::default(),
            }) {
                let value = match operation.map(|at| &self.values[at.round][at.worker][at.step]) {
                    Operation::Input(_) => bonuses[worker % INPUTS].clone(),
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

    /// The same randomness gives the same ciphertext. The proof differs with the context.
    fn input(&self, app: Address, worker: usize) -> Input {
        let (rng, context) =
            (&mut ChaCha8Rng::seed_from_u64((worker % INPUTS) as u64), self.context(app, worker));
        let bytes =
            self.key.encrypt(rng.gen_range(0..900_000), LIMBS, &context, rng).expect("the amount fits");
        Input { app, sender: context.sender.into(), limbs: LIMBS, bytes: bytes.into() }
    }

    fn context(&self, app: Address, worker: usize) -> InputContext {
        InputContext {
            chain_id: self.chain_id,
            executor: self.executor.into(),
            app: app.into(),
            sender: address(worker).into(),
        }
    }

    /// A firm's next round. Its handles are added to those of the rounds before.
    fn programs(&self, firm: usize, workers: usize, handles: &mut Table<Handle>) -> Vec<Program> {
        let (app, round) = (address(firm), handles.len());
        let recipes: Vec<_> =
            (0..workers).into_par_iter().map(|it| recipe(round, it, || self.input(app, it))).collect();
        handles.push(vec![Vec::new(); workers]);
        let program = |(worker, recipe): (usize, Vec<Operation<Place>>)| {
            let mut computations = Vec::new();
            for operation in recipe {
                let operation = operation.map(|at| handles[at.round][at.worker][at.step]);
                let result =
                    operation.handle(self.chain_id, self.executor, app).expect("no sum is near its bound");
                handles[round][worker].push(result);
                computations.push(Computation { result, operation });
            }
            let awaited = Vec::from_iter(computations.get(NET).map(|net| net.result));
            Program { app, sponsor: app, computations, awaited, ..Program::default() }
        };
        recipes.into_iter().enumerate().map(program).collect()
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

/// The operations of `contracts/src/apps/payroll/Recipe.sol`.
fn recipe(round: usize, worker: usize, input: impl FnOnce() -> Input) -> Vec<Operation<Place>> {
    let constant = Operation::Constant(((round + 1) << 24 | worker) as u64);
    let mut steps = vec![if round < MEASURED_ROUND { constant } else { Operation::Input(input().into()) }];
    if round == 0 {
        steps.extend((worker == 0).then_some(Operation::Constant(0)));
        return steps;
    }
    let (zero, bonus) = (Place { round: 0, worker: 0, step: ZERO }, Place { round, worker, step: 0 });
    let mut emit = |operation| {
        steps.push(operation);
        Place { step: steps.len() - 1, ..bonus }
    };
    let salary = Place { round: 0, worker, step: SALARY };
    let pay = emit(Add(salary, bonus));
    let [gross, federal, state, social, retirement] = RATES.map(|rate| emit(Mul(pay, rate)));
    let tax = [state, social].into_iter().fold(federal, |tax, part| emit(Add(tax, part)));
    let earned = [tax, retirement].into_iter().fold(gross, |rest, part| emit(Sub(rest, part)));
    let net = emit(Sub(earned, zero));
    for (step, amount) in SUMS.zip([net, gross, federal, state, social, retirement, net, bonus]) {
        // From zero, the balance would have the handle of the net pay to date.
        let first = if step == SUMS.start { salary } else { zero };
        emit(Add(if round == 1 { first } else { Place { round: round - 1, worker, step } }, amount));
    }
    for (step, amount) in TOTALS.zip([gross, federal, state, social, retirement, earned, gross]) {
        let before = if worker == 0 { zero } else { Place { round, worker: worker - 1, step } };
        emit(if step + 1 == TOTALS.end { Sub(before, amount) } else { Add(before, amount) });
    }
    steps
}

fn address(serial: usize) -> Address {
    Address::left_padding_from(&serial.to_be_bytes())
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
