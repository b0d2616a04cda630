//! The blocks that a scenario's load would make, by the recipe in `scenarios/README.md`.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use rand::{Rng, SeedableRng, distributions::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{
    Address, B256, Block, Computation, Event, Handle, Input,
    Operation::{self, Add, Fold, Mul, Sub},
    Program, ProgramId,
    table::FOOTER,
};
use veilpay_scenario::{AttackKind, FINALITY_BLOCKS, PayTransaction, Scenario};
use veilpay_scheduler::plain::{self, TableCall};

use crate::recipe;

/// Stands for every amount that was stored before the clock started.
const STORED: Handle = handle(0);

/// A request, and the classes of the report that it counts in.
pub struct Read {
    pub classes: &'static [&'static str],
    pub due_s: f64,
    pub handles: Vec<Handle>,
    /// What its reader does with the answer.
    pub then: Option<Action>,
}

impl Read {
    fn new(classes: &'static [&'static str], due_s: f64, handles: Vec<Handle>) -> Self {
        Self { classes, due_s, handles, then: None }
    }
}

pub enum Action {
    Pay(PayTransaction),
    Chain {
        firm: usize,
        depth: usize,
    },
    /// The proof that a worker needs before its first advance.
    Cover {
        firm: usize,
    },
    Advance {
        firm: usize,
        since_s: f64,
    },
    FloodRead,
    /// An insider's costliest operation, which it marks and asks for.
    CoveredJunk {
        account: usize,
    },
    HotAdd {
        account: usize,
        firm: usize,
    },
    HotRead {
        account: usize,
    },
    /// An operation that no quota covers, on top of the account's last one if it is a link.
    Junk {
        account: usize,
        is_link: bool,
    },
}

pub struct Load {
    /// By due time in microseconds, and then in the order in which they were scheduled.
    actions: BTreeMap<(u64, usize), Action>,
    scheduled: usize,
    is_small: Vec<bool>,
    has_token: bool,
    payslip_share: f64,
    statement_share: f64,
    rng: ChaCha8Rng,
    minted: usize,
    totals: HashMap<(usize, usize), [Handle; 7]>,
    /// All that the flood can ask for, and how much of it there was before each block.
    granted: Vec<Handle>,
    granted_before: Vec<usize>,
    hot_accounts: HashMap<usize, Handle>,
    junk_chains: HashMap<usize, (Handle, ProgramId)>,
    /// Of the block that is being made.
    next_best_effort: ProgramId,
    events: Vec<Event>,
    computations: Vec<Computation>,
    reads: Vec<Read>,
}

/// Outside tables, handles are numbered in order, which is all that the scheduler needs of them.
const fn handle(serial: usize) -> Handle {
    let mut word = [1; 32];
    word.split_at_mut(8).0.copy_from_slice(&(serial as u64).to_le_bytes());
    Handle(B256::new(word))
}

pub fn serial(handle: Handle) -> usize {
    u64::from_le_bytes(std::array::from_fn(|index| handle.0[index])) as usize
}

fn sponsor(account: usize) -> Address {
    Address::left_padding_from(&account.to_be_bytes())
}

impl Load {
    pub fn new(scenario: &Scenario) -> Self {
        let mut rng = ChaCha8Rng::from_seed(scenario.seed_for("model"));
        let firms = scenario.firms.count;
        let mut actions: Vec<_> =
            scenario.pay_transactions().into_iter().map(|pay| (pay.due_s, Action::Pay(pay))).collect();
        for chain in &scenario.chains {
            let one = |_| (chain.at_s, Action::Chain { firm: rng.gen_range(0..firms), depth: chain.depth });
            actions.extend((0..chain.count).map(one));
        }
        for (account, hot) in scenario.hots.iter().enumerate() {
            actions.extend(
                hot.due_times_s()
                    .map(|due_s| (due_s, Action::HotAdd { account, firm: rng.gen_range(0..firms) })),
            );
            actions.extend(hot.read_times_s().map(|due_s| (due_s, Action::HotRead { account })));
        }
        let by_size = WeightedIndex::new(scenario.firm_sizes()).expect("every firm has a worker");
        for due_s in scenario.credits.iter().flat_map(|credit| credit.stream().due_times_s()) {
            actions.push((due_s, Action::Cover { firm: rng.sample(&by_size) }));
        }
        for flood in &scenario.floods {
            actions.extend(flood.stream().due_times_s().map(|due_s| (due_s, Action::FloodRead)));
        }
        for attack in &scenario.attacks {
            let is_link = attack.kind == AttackKind::Chain;
            if is_link || attack.kind == AttackKind::Junk {
                let mut turns = attack.stream().due_times_s().zip((firms..firms + attack.accounts).cycle());
                let paid_for = turns.by_ref().take((attack.quota_s * 1e3 / scenario.pad.input_ms) as usize);
                actions.extend(paid_for.map(|(due_s, account)| (due_s, Action::CoveredJunk { account })));
                actions.extend(turns.map(|(due_s, account)| (due_s, Action::Junk { account, is_link })));
            }
        }
        let keyed = |(order, (due_s, action)): (usize, (f64, _))| (((due_s * 1e6) as u64, order), action);
        let median = scenario.median_firm_size();
        Self {
            scheduled: actions.len(),
            actions: actions.into_iter().enumerate().map(keyed).collect(),
            is_small: scenario.firm_sizes().into_iter().map(|size| size <= median).collect(),
            has_token: scenario.firms.token,
            payslip_share: scenario.pay.payslip_share,
            statement_share: scenario.pay.statement_share,
            rng,
            minted: 0,
            totals: HashMap::new(),
            granted: vec![STORED; scenario.firms.workers],
            granted_before: Vec::new(),
            hot_accounts: HashMap::new(),
            junk_chains: HashMap::new(),
            next_best_effort: ProgramId { block: 0, index: 0 },
            events: Vec::new(),
            computations: Vec::new(),
            reads: Vec::new(),
        }
    }

    pub fn is_spent(&self) -> bool {
        self.actions.is_empty()
    }

    pub fn schedule(&mut self, due_us: u64, action: Action) {
        self.actions.insert((due_us, self.scheduled), action);
        self.scheduled += 1;
    }

    /// The block that is made at `now_us`, and what people ask for when they see it.
    pub fn block(&mut self, number: u64, now_us: u64) -> (Block, Vec<Read>) {
        self.next_best_effort = ProgramId { block: number, index: 0 };
        self.granted_before.push(self.granted.len());
        while let Some(next) = self.actions.first_entry().filter(|next| next.key().0 < now_us) {
            let ((due_us, _), action) = next.remove_entry();
            self.act(due_us as f64 / 1e6, action);
        }
        let (timestamp, events) = (now_us / 1_000_000, std::mem::take(&mut self.events));
        let block = Block { number, hash: B256::ZERO, parent: B256::ZERO, timestamp, events };
        (block, std::mem::take(&mut self.reads))
    }

    fn act(&mut self, due_s: f64, action: Action) {
        match action {
            Action::Pay(pay) => self.pay(&pay),
            Action::Chain { firm, depth } => {
                let first = self.input();
                let sum = (0..depth).fold(first, |sum, _| self.emit(Add(sum, STORED)));
                self.end_program(firm, Program::default());
                self.reads.push(Read::new(&["chain_sum"], due_s, vec![sum]));
            }
            Action::Cover { firm } => {
                let [pay, limit] = [(); 2].map(|()| self.emit(Mul(STORED, 1)));
                let difference = self.emit(Sub(pay, limit));
                let check = self.check_not_negative(firm, difference);
                let then = Some(Action::Advance { firm, since_s: due_s });
                self.reads.push(Read { then, ..Read::new(&[], due_s, vec![check]) });
            }
            Action::Advance { firm, since_s } => {
                let parts = [self.input(), self.input()];
                let left = parts.into_iter().fold(STORED, |left, part| self.emit(Sub(left, part)));
                let check = self.emit(Fold(left));
                self.end_program(firm, Program::default());
                self.reads.push(Read::new(&["advance_check"], since_s, vec![check]));
            }
            // Ranks are dealt at random, so any final handle is as likely as any other.
            Action::FloodRead => {
                let newest_final = self.granted_before.len().saturating_sub(1 + FINALITY_BLOCKS as usize);
                let handle = self.granted[self.rng.gen_range(0..self.granted_before[newest_final])];
                self.reads.push(Read::new(&["flood"], due_s, vec![handle]));
            }
            Action::CoveredJunk { account } => {
                let junk = self.input();
                self.end_program(account, Program { awaited: vec![junk], ..Program::default() });
                self.reads.push(Read::new(&[], due_s, vec![junk]));
            }
            Action::HotAdd { account, firm } => {
                let balance = self.emit(Add(*self.hot_accounts.get(&account).unwrap_or(&STORED), STORED));
                self.end_program(firm, Program::default());
                self.hot_accounts.insert(account, balance);
            }
            Action::HotRead { account } => {
                let handles = vec![*self.hot_accounts.get(&account).unwrap_or(&STORED)];
                self.reads.push(Read::new(&["hot"], due_s, handles));
            }
            Action::Junk { account, is_link } => {
                let (id, last) =
                    (self.next_best_effort, self.junk_chains.get(&account).copied().filter(|_| is_link));
                self.next_best_effort.index += 1;
                let result = if let Some((link, _)) = last { self.emit(Mul(link, 1)) } else { self.input() };
                self.junk_chains.insert(account, (result, id));
                let builds_on = last.map(|(_, parent)| parent).into_iter().collect();
                self.end_program(account, Program { id: Some(id), builds_on, ..Program::default() });
            }
        }
    }

    fn pay(&mut self, &PayTransaction { due_s, firm, run, ref workers, ends_run }: &PayTransaction) {
        let before = self.totals.remove(&(firm, run)).unwrap_or([STORED; 7]);
        let (row, footer) = (recipe::row(), recipe::footer(ends_run, self.has_token));
        let ran = plain::table(TableCall {
            app: sponsor(firm),
            rows: workers.len() as u8,
            row,
            footer,
            shared: [&before[..], &[STORED]].concat(),
            first_input: Some(run as u8),
            marked: Some(recipe::NET),
            ..TableCall::default()
        });
        let table = &ran.grants.table;
        let at = |row, step| table.handle(row, step).expect("the recipe has that step");
        for row in 0..table.header().rows {
            let (net, statement) =
                (at(row, recipe::NET), Vec::from_iter(recipe::statement().map(|it| at(row, it))));
            self.granted.extend(statement.iter().chain([&net, &at(row, recipe::BONUS)]));
            if !self.rng.gen_bool(self.payslip_share) {
                continue;
            }
            let classes: &[_] =
                if self.is_small[firm] { &["payslip", "small_firm_payslip"] } else { &["payslip"] };
            self.reads.push(Read::new(classes, due_s, vec![net]));
            if self.rng.gen_bool(self.statement_share) {
                self.reads.push(Read::new(&["statement"], due_s, statement));
            }
        }
        let totals = std::array::from_fn(|index| at(FOOTER, recipe::FIRST_TOTAL + index as u8));
        self.granted.extend(totals);
        if ends_run {
            let checks = table.handles(FOOTER, table.header().zero_tests).collect();
            self.reads.push(Read::new(&["firm_total"], due_s, totals.into()));
            self.reads.push(Read::new(&["funding_check"], due_s, checks));
        } else {
            self.totals.insert((firm, run), totals);
        }
        self.events.push(Event::Table(ran));
    }

    /// Ends a program as a cover does: it takes an input from `value`, and normalizes the rest with two carries.
    fn check_not_negative(&mut self, firm: usize, value: Handle) -> Handle {
        let [slack, high, low] = [(); 3].map(|()| self.input());
        let mut emit = |operation| self.emit(operation);
        let (left, high) = (emit(Sub(value, slack)), emit(Sub(high, STORED)));
        let high = emit(Mul(high, 255));
        let carry = emit(Add(high, low));
        let [up, down] = [256, 255].map(|factor| emit(Mul(carry, factor)));
        let raised = emit(Add(left, up));
        let check = [down, carry].into_iter().fold(raised, |rest, part| emit(Sub(rest, part)));
        self.end_program(firm, Program::default());
        check
    }

    fn input(&mut self) -> Handle {
        let input = Input { app: Address::ZERO, sender: Address::ZERO, limbs: 4, bytes: Bytes::new() };
        self.emit(Operation::Input(Box::new(input)))
    }

    fn emit(&mut self, operation: Operation) -> Handle {
        self.minted += 1;
        self.computations.push(Computation { result: handle(self.minted), operation });
        handle(self.minted)
    }

    fn end_program(&mut self, account: usize, rest: Program) {
        let sponsor = sponsor(account);
        let computations = std::mem::take(&mut self.computations);
        self.events.push(Event::Program(Program { app: sponsor, sponsor, computations, ..rest }));
    }
}
