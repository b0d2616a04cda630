//! The blocks that a scenario's load would make, by the recipe in `scenarios/README.md`.

use std::{collections::HashMap, iter::Peekable, vec};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{
    Address, B256, Block, Computation, Event, Handle, Input,
    Operation::{self, Add, Mul, Sub},
    Program, Requested,
};
use veilpay_scenario::{PayTransaction, Scenario};

/// Stands for every amount that was stored before the clock started.
const STORED: Handle = handle(0);

/// A request, and the classes of the report that it counts in.
pub struct Read {
    pub classes: &'static [&'static str],
    pub due_s: f64,
    pub handles: Vec<Handle>,
}

enum Action {
    Pay(PayTransaction),
    Chain { tenant: usize, depth: usize },
    HotAdd { account: usize, tenant: usize },
    HotRead { account: usize },
}

pub struct Load {
    actions: Peekable<vec::IntoIter<(f64, Action)>>,
    is_small: Vec<bool>,
    payslip_share: f64,
    rng: ChaCha8Rng,
    minted: usize,
    totals: HashMap<(usize, usize), [Handle; 7]>,
    hot_accounts: HashMap<usize, Handle>,
    events: Vec<Event>,
    /// Readers ask when they see the block, so their requests are in the next.
    reads: Vec<Read>,
}

/// Handles are numbered in order, which is all that the scheduler needs of them.
const fn handle(serial: usize) -> Handle {
    let mut word = [1; 32];
    word.split_at_mut(8).0.copy_from_slice(&(serial as u64).to_le_bytes());
    Handle(B256::new(word))
}

pub fn serial(handle: Handle) -> usize {
    u64::from_le_bytes(std::array::from_fn(|index| handle.0[index])) as usize
}

impl Load {
    pub fn new(scenario: &Scenario) -> Self {
        let mut rng = ChaCha8Rng::from_seed(scenario.seed_for("model"));
        let firms = scenario.firms.count;
        let mut actions: Vec<_> =
            scenario.pay_transactions().into_iter().map(|pay| (pay.due_s, Action::Pay(pay))).collect();
        for chain in &scenario.chains {
            let one = |_| (chain.at_s, Action::Chain { tenant: rng.gen_range(0..firms), depth: chain.depth });
            actions.extend((0..chain.count).map(one));
        }
        for (account, hot) in scenario.hots.iter().enumerate() {
            actions.extend(
                hot.due_times_s()
                    .map(|due_s| (due_s, Action::HotAdd { account, tenant: rng.gen_range(0..firms) })),
            );
            actions.extend(hot.read_times_s().map(|due_s| (due_s, Action::HotRead { account })));
        }
        actions.sort_by(|a, b| a.0.total_cmp(&b.0));
        let median = scenario.median_firm_size();
        Self {
            actions: actions.into_iter().peekable(),
            is_small: scenario.firm_sizes().into_iter().map(|size| size <= median).collect(),
            payslip_share: scenario.pay.payslip_share,
            rng,
            minted: 0,
            totals: HashMap::new(),
            hot_accounts: HashMap::new(),
            events: Vec::new(),
            reads: Vec::new(),
        }
    }

    pub fn is_spent(&mut self) -> bool {
        self.actions.peek().is_none() && self.reads.is_empty()
    }

    /// The block that is sealed at `now_us`, and the reads whose requests it holds.
    pub fn block(&mut self, number: u64, now_us: u64) -> (Block, Vec<Read>) {
        let reads = std::mem::take(&mut self.reads);
        self.events.extend(reads.iter().map(|read| {
            let (id, reader, public_key) = Default::default();
            Event::Requested(Requested {
                id,
                reader,
                public_key,
                is_public: false,
                handles: read.handles.clone(),
            })
        }));
        while let Some((due_s, action)) = self.actions.next_if(|(due_s, _)| due_s * 1e6 < now_us as f64) {
            self.act(due_s, action);
        }
        let (timestamp, events) = (now_us / 1_000_000, std::mem::take(&mut self.events));
        (Block { number, hash: B256::ZERO, parent: B256::ZERO, timestamp, events }, reads)
    }

    fn act(&mut self, due_s: f64, action: Action) {
        match action {
            Action::Pay(pay) => self.pay(&pay),
            Action::Chain { tenant, depth } => {
                let first = self.input(tenant);
                let sum = (0..depth).fold(first, |sum, _| self.emit(tenant, Add(sum, STORED)));
                self.reads.push(Read { classes: &["chain_sum"], due_s, handles: vec![sum] });
            }
            Action::HotAdd { account, tenant } => {
                let balance =
                    self.emit(tenant, Add(*self.hot_accounts.get(&account).unwrap_or(&STORED), STORED));
                self.hot_accounts.insert(account, balance);
            }
            Action::HotRead { account } => {
                let handles = vec![*self.hot_accounts.get(&account).unwrap_or(&STORED)];
                self.reads.push(Read { classes: &["hot"], due_s, handles });
            }
        }
    }

    fn pay(&mut self, &PayTransaction { due_s, firm, run, ref workers, ends_run }: &PayTransaction) {
        let mut totals = self.totals.remove(&(firm, run)).unwrap_or([STORED; 7]);
        for _ in workers.clone() {
            let bonus = self.input(firm);
            let mut emit = |operation| self.emit(firm, operation);
            let pay = emit(Add(STORED, bonus));
            let [gross, federal, state, social, retirement] = [(); 5].map(|()| emit(Mul(pay, 1)));
            let tax = [state, social].into_iter().fold(federal, |tax, part| emit(Add(tax, part)));
            let net = [tax, retirement, STORED].into_iter().fold(gross, |net, part| emit(Sub(net, part)));
            for amount in [net, gross, federal, state, social, retirement, net, bonus] {
                emit(Add(STORED, amount));
            }
            for (total, amount) in
                totals.iter_mut().zip([gross, federal, state, social, retirement, net, gross])
            {
                *total = emit(Add(*total, amount));
            }
            if self.rng.gen_bool(self.payslip_share) {
                let classes: &[_] =
                    if self.is_small[firm] { &["payslip", "small_firm_payslip"] } else { &["payslip"] };
                self.reads.push(Read { classes, due_s, handles: vec![net] });
            }
        }
        if ends_run {
            self.reads.push(Read { classes: &["firm_total"], due_s, handles: totals.into() });
        } else {
            self.totals.insert((firm, run), totals);
        }
    }

    fn input(&mut self, tenant: usize) -> Handle {
        let input = Input { app: Address::ZERO, sender: Address::ZERO, limbs: 4, bytes: Bytes::new() };
        self.emit(tenant, Operation::Input(Box::new(input)))
    }

    fn emit(&mut self, tenant: usize, operation: Operation) -> Handle {
        self.minted += 1;
        let (result, tenant) = (handle(self.minted), Address::left_padding_from(&tenant.to_be_bytes()));
        self.events.push(Event::Program(Program {
            sponsor: tenant,
            computations: vec![Computation { result, operation }],
            ..Program::default()
        }));
        result
    }
}
