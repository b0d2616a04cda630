//! Made-up firms, the events of their paydays, and the checkpoint that each block must get.
//!
//! Making a proof takes far longer than checking it, so the amounts of the rounds before the measured one are constants.
//! Their ciphertexts depend only on a worker's place in its firm, so one firm's are kept for all.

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

const MEASURED_ROUND: usize = 2;
const LIMBS: u8 = 4;
const CIPHERTEXT_BYTES: usize = 64 * LIMBS as usize;
/// Two transactions of 50.
const WORKERS_PER_FIRM_AND_BLOCK: usize = 100;
const RATES: [u16; 5] = [10_000, 1800, 520, 765, 400];

/// Places among a payment's 27 results.
const PARTS: Range<usize> = 2..7;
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
    pub payments: Vec<Payment>,
}

/// What a paid worker may read.
pub struct Payment {
    pub net: Handle,
    pub statement: Vec<Handle>,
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

/// One payday's blocks.
pub struct Round {
    pub blocks: Range<u64>,
    /// By block, like the payments.
    pub roots: Vec<B256>,
    pub payments: Vec<Vec<Payment>>,
    pub operations: usize,
}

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
        let round = self.values.len();
        if round < MEASURED_ROUND {
            let workers = 0..sizes.values().copied().max().unwrap_or(0);
            let recipes = workers.map(|it| recipe(round, it, || unreachable!("this round has no inputs")));
            self.values.push(self.evaluate(recipes, <[_]>::to_vec));
        }

        let load = |firms: &Vec<(usize, Range<usize>)>| {
            let (mut logs, mut manifest, mut listed) = (Vec::new(), Vec::new(), HashSet::new());
            let mut payments = Vec::new();
            for (firm, worker) in firms.iter().flat_map(|(firm, all)| all.clone().map(|it| (*firm, it))) {
                let (program, digests) = &programs[firm][worker];
                let results = program.computations.iter().zip(digests);
                manifest.extend(
                    results
                        .map(|(it, &digest)| Vote { handle: it.result, digest })
                        .filter(|it| listed.insert(it.handle)),
                );
                logs.extend(self.logs(program));
                let statement = || PARTS.chain(SUMS).map(|step| program.computations[step].result).collect();
                payments.extend(program.awaited.first().map(|&net| Payment { net, statement: statement() }));
            }
            keep(Load { logs, operations: manifest.len(), root: Tree::new(&manifest).root(), payments })
        };
        self.blocks.par_iter().map(load).collect()
    }

    /// With the cipher's plain operations, one at a time, and so by another way than an operator's.
    fn evaluate<T>(
        &self,
        recipes: impl Iterator<Item = Vec<Operation<Place>>>,
        keep: impl Fn(&[Ciphertext]) -> T,
    ) -> Vec<T> {
        let mut before = Vec::new();
        let evaluate = |(worker, recipe): (usize, Vec<Operation<Place>>)| {
            let mut own = Vec::new();
            for operation in recipe {
                let value_at = |at: Place| match self.values.get(at.round) {
                    Some(round) => &round[at.worker][at.step],
                    None if at.worker == worker => &own[at.step],
                    None => &before[at.step],
                };
                let value = match operation.map(value_at) {
                    Operation::Input(input) => Ciphertext::from_bytes(&input.bytes[..CIPHERTEXT_BYTES])
                        .expect("an input begins with its ciphertext"),
                    Operation::Constant(value) => Ciphertext::constant(value),
                    Add(a, b) => a.add(b),
                    Sub(a, b) => a.sub(b),
                    Mul(a, factor) => a.mul(factor),
                    Operation::Neg(a) => a.neg(),
                    Operation::Fold(a) => a.fold(),
                };
                own.push(value);
            }
            before = own;
            keep(&before)
        };
        recipes.enumerate().map(evaluate).collect()
    }

    fn input(&self, app: Address, worker: usize) -> Input {
        let (rng, context) = (&mut ChaCha8Rng::seed_from_u64(worker as u64), self.context(app, worker));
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

    /// A firm's next round, with each result's digest. Its handles are added to those of the rounds before.
    fn programs(
        &self,
        firm: usize,
        workers: usize,
        handles: &mut Table<Handle>,
    ) -> Vec<(Program, Vec<Digest>)> {
        let (app, round) = (address(firm), handles.len());
        let recipes: Vec<_> =
            (0..workers).into_par_iter().map(|it| recipe(round, it, || self.input(app, it))).collect();
        let digests_of = |values: &[Ciphertext]| values.iter().map(|it| Digest::of(&it.to_bytes())).collect();
        let digests = self.evaluate(recipes.iter().cloned(), digests_of);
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
        recipes.into_iter().enumerate().map(program).zip(digests).collect()
    }

    /// The program's event, and that of the grant of its payslip.
    fn logs(&self, program: &Program) -> impl Iterator<Item = Log> {
        let grant = program.awaited.first().map(|net| Executor::GrantedForever {
            reader: Address::from_word(net.0),
            app: program.app,
            grantor: Executor::Grantor { account: program.sponsor, hasQuota: true },
            handles: PARTS.chain(NET..SUMS.end).map(|step| program.computations[step].result.0).collect(),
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
