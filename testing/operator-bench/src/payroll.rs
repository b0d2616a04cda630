//! Made-up firms, the events of their paydays, and the checkpoint that each block must get.
//!
//! Making a proof takes far longer than checking it, so the amounts of the rounds before the measured one are constants.
//! All workers then have the same ciphertexts, so one row's are kept for all. In the measured round, tables of one size
//! have the same inputs. An operator gains nothing by that, since it goes by handles, which all differ.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::{Arc, OnceLock},
};

use alloy_primitives::{Log, U256};
use alloy_sol_types::SolEvent;
use anyhow::Result;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use veilpay_cipher::{Ciphertext, InputContext, InputKey, PublicKeys};
use veilpay_protocol::{
    Address, B256, Computation, Digest, Handle, Network,
    Operation::{self, Add, Mul, Sub},
    Vote,
    abi::Executor::{self, TableRan},
    checkpoint::Tree,
    table::{
        FOOTER, RanTable, Table,
        code::{self, Step, Value},
    },
    wire,
};

const MEASURED_ROUND: usize = 2;
const LIMBS: u8 = 4;
const WORKERS_PER_TABLE: usize = 50;
const WORKERS_PER_FIRM_AND_BLOCK: usize = 10 * WORKERS_PER_TABLE;
/// As in `scenarios/national.toml`.
const FIRMS: u32 = 25_000;
const LARGEST_FIRM: f64 = 43_600.0;
const ZIPF: f64 = 0.95;
/// A proof is bound to its app, so all firms have this one. Each is its own sponsor.
const APP: Address = Address::repeat_byte(0xa9);
const RATES: [u16; 5] = [10_000, 1800, 520, 765, 400];

/// Among a payment's 27 steps.
const PARTS: Range<u8> = 2..7;
const NET: u8 = 11;
const SUMS: Range<u8> = 12..20;
const TOTALS: Range<u8> = 20..27;
/// Round 0 hires, and has these steps. The second is the footer's.
const SALARY: u8 = 0;
const ZERO: u8 = 1;

/// What is added to one block of the ledger.
#[derive(Default)]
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
    /// By round, and then by firm and first worker.
    tables: Vec<BTreeMap<(usize, usize), Table>>,
    /// By step, what later rounds use. Hiring and paying keep different steps.
    kept: HashMap<u8, Known>,
    /// By their number of rows, less one.
    inputs: [OnceLock<Vec<u8>>; WORKERS_PER_TABLE],
    /// By the width and the operation, with operands named by their digests.
    results: Mutex<HashMap<Vec<u8>, Known>>,
}

type Known = Arc<(Ciphertext, Digest)>;

/// One table, with what an operator must make of it.
struct Batch {
    event: TableRan,
    table: Table,
    votes: Vec<Vote>,
    /// By step, the values of its first row and of its footer.
    values: HashMap<u8, Known>,
}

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
            tables: Vec::new(),
            kept: HashMap::new(),
            inputs: std::array::from_fn(|_| OnceLock::new()),
            results: Mutex::default(),
        })
    }

    /// The first round hires everyone, and each later one is a payday. `keep` turns a block's load into what is kept.
    pub fn next_round<T: Send>(&mut self, keep: impl Fn(Load) -> T + Sync) -> Vec<T> {
        let mut by_firm = BTreeMap::<usize, Vec<Range<usize>>>::new();
        for (firm, workers) in self.blocks.iter().flatten() {
            by_firm.entry(*firm).or_default().extend(tables_of(workers));
        }
        let batches: BTreeMap<_, _> =
            by_firm.into_par_iter().flat_map_iter(|(firm, tables)| self.run(firm, &tables)).collect();
        let load = |firms: &Vec<(usize, Range<usize>)>| {
            let (mut load, mut manifest) = (Load::default(), Vec::new());
            for (firm, workers) in firms {
                for Batch { event, table, votes, .. } in
                    tables_of(workers).map(|it| &batches[&(*firm, it.start)])
                {
                    load.logs.push(Log { address: self.executor, data: event.encode_log_data() });
                    load.payments.extend((0..table.header().rows).filter_map(|row| payment(table, row)));
                    manifest.extend(votes);
                }
            }
            keep(Load { operations: manifest.len(), root: Tree::new(&manifest).root(), ..load })
        };
        let loads = self.blocks.par_iter().map(load).collect();
        let is_kept = |step: &u8| if self.tables.is_empty() { *step <= ZERO } else { SUMS.contains(step) };
        let values = batches.values().take(1).flat_map(|first| first.values.clone());
        self.kept.extend(values.filter(|(step, _)| is_kept(step)));
        self.tables.push(batches.into_iter().map(|(name, batch)| (name, batch.table)).collect());
        loads
    }

    /// A firm's tables of the next round, each of which adds to the totals of the one before.
    fn run(&self, firm: usize, tables: &[Range<usize>]) -> Vec<((usize, usize), Batch)> {
        let mut batches = Vec::<(_, Batch)>::new();
        for workers in tables {
            let (before, inputs) =
                (batches.last().map(|(_, batch)| batch), self.inputs(workers.len()).into());
            let call = Executor::Table {
                inputs,
                label: address(firm).into_word(),
                ..self.call(firm, workers, before)
            };
            let event =
                Table::event_of(self.chain_id, self.executor, APP, call).expect("no sum is near its bound");
            let event = TableRan { sponsor: address(firm), ..event };
            batches.push(((firm, workers.start), self.evaluate(event, before)));
        }
        batches
    }

    fn inputs(&self, rows: usize) -> Vec<u8> {
        if self.tables.len() < MEASURED_ROUND {
            return Vec::new();
        }
        let encrypt = || {
            let (chain_id, executor, app) = (self.chain_id, self.executor.into(), APP.into());
            let rng = &mut ChaCha8Rng::seed_from_u64(rows as u64);
            let amounts: Vec<_> = (0..rows).map(|_| (rng.gen_range(0..900_000), LIMBS)).collect();
            let context = InputContext { chain_id, executor, app, sender: Address::ZERO.into() };
            self.key.encrypt_batch(&amounts, &context, rng).expect("the amounts fit")
        };
        self.inputs[rows - 1].get_or_init(encrypt).clone()
    }

    fn call(&self, firm: usize, workers: &Range<usize>, before: Option<&Batch>) -> Executor::Table {
        let (round, accounts) = (self.tables.len(), workers.clone().map(address).collect());
        if round == 0 {
            let steps = [1 << 24, 0].map(|value| Step::Compute(Operation::Constant(value)));
            return Executor::Table {
                code: code::encode(&steps).into(),
                rowSteps: 1,
                accounts,
                ..Default::default()
            };
        }
        let at = |table: &Table, row, step| table.handle(row, step).expect("that table has the step").0;
        let [hired, last] = [0, round - 1].map(|round| &self.tables[round][&(firm, workers.start)]);
        let zero = at(hired, FOOTER, ZERO);
        let totals = TOTALS.map(|step| before.map_or(zero, |before| at(&before.table, FOOTER, step)));
        let cells = |row| {
            let sums = SUMS.map(move |step| if round == 1 { zero } else { at(last, row, step) });
            [at(hired, row, SALARY)].into_iter().chain(sums)
        };
        let mask =
            |steps: &mut dyn Iterator<Item = u8>| steps.fold(U256::ZERO, |mask, it| mask | U256::ONE << it);
        Executor::Table {
            code: code::encode(&recipe(round)).into(),
            rowSteps: SUMS.end,
            shared: [zero].into_iter().chain(totals).flatten().collect(),
            cells: (0..workers.len() as u8).flat_map(cells).flatten().collect(),
            accounts,
            kept: mask(&mut SUMS.chain(TOTALS)),
            marked: U256::ONE << NET,
            rowGrants: mask(&mut PARTS.chain(NET..SUMS.end)),
            ..Default::default()
        }
    }

    fn evaluate(&self, event: TableRan, before: Option<&Batch>) -> Batch {
        let RanTable { grants, program } = RanTable::from_abi(&event).expect("the recipe is well formed");
        let (mut own, mut votes) = (HashMap::<Handle, Known>::new(), Vec::new());
        for Computation { result, operation } in program.computations {
            let earlier = |step| {
                before.filter(|_| TOTALS.contains(&step)).map_or(&self.kept, |it| &it.values).get(&step)
            };
            let value_of = |handle: Handle| {
                own.get(&handle).or_else(|| earlier(handle.step()?)).expect("it came before")
            };
            let value = self.apply(&operation.map(value_of), result.limbs());
            votes.push(Vote { handle: result, digest: value.1 });
            own.insert(result, value);
        }
        let table = grants.table.clone();
        let named = [0, FOOTER].into_iter().flat_map(|row| table.handles(row, U256::MAX));
        let values = named.filter_map(|handle| handle.step().zip(own.remove(&handle))).collect();
        Batch { event, table, votes, values }
    }

    /// With the cipher's plain operations, one at a time, and so by another way than an operator's.
    fn apply(&self, operation: &Operation<&Known>, limbs: u8) -> Known {
        let key = wire::encode(&(limbs, operation.map(|it| it.1)));
        if let Some(known) = self.results.lock().get(&key) {
            return known.clone();
        }
        let value = match operation.map(|it| &it.0) {
            Operation::BatchedInput(_, bytes) => Ciphertext::from_bytes(&bytes).expect("it was just made"),
            Operation::Verdict(_) => Ciphertext::constant(0),
            Operation::Constant(value) => Ciphertext::constant(value),
            Add(a, b) => a.add(b),
            Sub(a, b) => a.sub(b),
            Mul(a, factor) => a.mul(factor),
            Operation::Input(_) | Operation::Neg(_) | Operation::Fold(_) | Operation::Both(..) => {
                unreachable!("no recipe has this")
            }
        };
        let mut bytes = value.to_bytes();
        bytes.resize(veilpay_cipher::LIMB_BYTES * usize::from(limbs), 0);
        self.results.lock().entry(key).or_insert(Arc::new((value, Digest::of(&bytes)))).clone()
    }
}

fn payment(table: &Table, row: u8) -> Option<Payment> {
    let statement = PARTS.chain(SUMS).filter_map(|step| table.handle(row, step)).collect();
    Some(Payment { net: table.handle(row, NET)?, statement })
}

fn tables_of(workers: &Range<usize>) -> impl Iterator<Item = Range<usize>> {
    workers.clone().step_by(WORKERS_PER_TABLE).map(|first| first..workers.end.min(first + WORKERS_PER_TABLE))
}

/// The operations of a regular payment. Its cells are the salary and the sums, and it shares zero and the totals.
fn recipe(round: usize) -> Vec<Step> {
    let constant = Step::Compute(Operation::Constant((round as u64 + 1) << 24));
    let mut steps = vec![if round < MEASURED_ROUND { constant } else { Step::Input(LIMBS) }];
    let (zero, bonus) = (Value::Shared(0), Value::Step(0));
    let mut emit = |operation| {
        steps.push(Step::Compute(operation));
        Value::Step(steps.len() as u8 - 1)
    };
    let pay = emit(Add(Value::Column(0), bonus));
    let [gross, federal, state, social, retirement] = RATES.map(|rate| emit(Mul(pay, rate)));
    let tax = [state, social].into_iter().fold(federal, |tax, part| emit(Add(tax, part)));
    let earned = [tax, retirement].into_iter().fold(gross, |rest, part| emit(Sub(rest, part)));
    let net = emit(Sub(earned, zero));
    for (column, amount) in (1..).zip([net, gross, federal, state, social, retirement, net, bonus]) {
        emit(Add(Value::Column(column), amount));
    }
    let totals = (1..).zip([gross, federal, state, social, retirement, earned]);
    steps.extend(totals.map(|(index, amount)| Step::Total(Value::Shared(index), amount)));
    steps.push(Step::Drain(Value::Shared(TOTALS.len() as u8), gross));
    steps
}

fn address(serial: usize) -> Address {
    Address::left_padding_from(&serial.to_be_bytes())
}

/// Half of the firms have six workers or fewer, and most workers are of large ones.
fn draw_firms(blocks: usize, payments: usize, rng: &mut impl Rng) -> Vec<Vec<(usize, Range<usize>)>> {
    let (mut unpaid, mut firms) = (Vec::<(usize, Range<usize>)>::new(), 0..);
    let block = |_| {
        let (mut paid, mut room) = (Vec::new(), payments);
        while room > 0 {
            if paid.len() == unpaid.len() {
                let size = 1.0 + LARGEST_FIRM * f64::from(rng.gen_range(1..=FIRMS)).powf(-ZIPF);
                unpaid.extend(firms.next().map(|firm| (firm, 0..size as usize)));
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
