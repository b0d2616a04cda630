//! Seeded stories, in which every figure that anybody can open must be that of plain books.

mod books;
mod checks;

use std::collections::BTreeMap;

use alloy_primitives::Address;
use futures::executor::block_on;
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use veilpay_payroll_client::{
    Amounts, Error, Host, Items, Job, NewTerms, Pay, PayPeriod, Payday, PaymentId, Worker,
    abi::{Contract, Rates},
};
use veilpay_payroll_rules::Cents;

use self::books::{PER_CENT, Payment, Person, REPAID, cost, figures, sum};
use crate::rig::{Code, Desk, Party, RATES, Setup, dollars, month, rows};

const STEPS: usize = 60;
/// Only she has credit.
const ANN: usize = 0;
const BOB: usize = 1;

struct Story {
    desk: Desk,
    dice: ChaCha8Rng,
    has_approver: bool,
    year: u16,
    month: usize,
    rates: Rates,
    staff: Vec<Person>,
    payments: Vec<Payment>,
    /// The payments as they were when a worker's year, or a run, was granted.
    tax_copies: BTreeMap<(usize, u16), Vec<Payment>>,
    audits: BTreeMap<u32, Vec<Payment>>,
    /// The run of each pay and reversal, and the treasury after it.
    bookings: Vec<(u32, i128)>,
    /// Who worked here as each run began.
    staff_at: BTreeMap<u32, Vec<usize>>,
}

impl Story {
    async fn begin(seed: u64, setup: Setup) -> Self {
        let person = |(name, salary): (&str, _)| Person {
            keys: vec![name.into()],
            number: String::new(),
            salary: dollars(salary),
            is_employed: name != "cy",
            owed: 0,
            ever_drawn: 0,
        };
        let staff = Vec::from([("ann", 5_000), ("bob", 3_000), ("cy", 0)].map(person));
        let before_move = [ANN, BOB].into_iter().filter(|_| setup.has_moved).map(|worker| Payment {
            worker,
            year: 2027,
            period: month(2027, 1),
            pay_date: None,
            run: 0,
            figures: figures(Amounts::Bonus(Cents(0)), staff[worker].salary, &RATES, 0),
            note: String::new(),
            is_due: false,
            is_reversed: false,
        });
        Self {
            desk: Desk::open(setup).await,
            dice: ChaCha8Rng::seed_from_u64(seed),
            has_approver: setup.has_approver,
            year: 2027,
            month: 2,
            rates: RATES,
            payments: before_move.collect(),
            staff,
            tax_copies: BTreeMap::new(),
            audits: BTreeMap::new(),
            bookings: Vec::new(),
            staff_at: BTreeMap::new(),
        }
    }

    fn account(&self, worker: usize) -> Address {
        self.desk.address_of(&self.staff[worker].keys[0])
    }

    async fn worker(&self, desk: &Desk, worker: usize) -> Worker<Party> {
        desk.worker(&desk.party(self.staff[worker].keys.last().unwrap())).await.unwrap()
    }

    fn year_of(&self, worker: usize, year: u16) -> Vec<Payment> {
        self.payments.iter().filter(|it| (it.worker, it.year) == (worker, year)).cloned().collect()
    }

    fn run_of(&self, run: u32) -> Vec<Payment> {
        self.payments.iter().filter(|it| it.run == run).cloned().collect()
    }

    fn treasury(&self) -> i128 {
        i128::from(dollars(1_000_000).0) * PER_CENT - cost(&sum(&self.payments))
    }

    fn employed(&self) -> Vec<usize> {
        (0..self.staff.len()).filter(|&it| self.staff[it].is_employed).collect()
    }

    fn has_pay(&self, worker: usize, period: PayPeriod) -> bool {
        self.payments.iter().any(|it| (it.worker, it.period, it.is_reversed) == (worker, period, false))
    }

    fn choose(&mut self, fits: impl Fn(&Payment) -> bool) -> Option<usize> {
        (0..self.payments.len()).filter(|&it| fits(&self.payments[it])).choose(&mut self.dice)
    }

    async fn step(&mut self, is_released: bool) {
        let worker = self.employed().into_iter().choose(&mut self.dice).unwrap();
        match self.dice.gen_range(0..26) {
            0..8 => self.pay().await,
            8..12 => self.reverse().await,
            12 => self.release().await,
            13..16 => self.advance().await,
            16..19 => self.grant().await,
            19 => {
                self.staff[worker].salary = Cents(self.dice.gen_range(300_000..900_000));
                let number = is_released.then(|| format!("E{worker}-{}", self.payments.len()));
                self.staff[worker].number = number.clone().unwrap_or_default();
                let terms =
                    NewTerms { salary: Some(self.staff[worker].salary), number, ..NewTerms::default() };
                self.desk.must(Job::SetTerms(rows([(self.account(worker), terms)]))).await
            }
            20 | 21 => self.hire_or_dismiss().await,
            22 => self.change_year_or_rates().await,
            23 if is_released => self.recover(worker).await,
            24 if is_released => {
                let heir = if self.desk.boss == "heir" { "boss" } else { "heir" };
                self.desk.must(self.desk.handover(heir, self.has_approver.then_some("cfo")).await).await;
                self.desk.boss = heir;
            }
            _ if self.desk.token.is_some() && is_released => {
                self.worker(&self.desk, worker).await.collect().await.unwrap();
            }
            _ => {}
        }
    }

    async fn pay(&mut self) {
        self.month += usize::from(self.month < 12 && self.dice.gen_bool(0.5));
        let off_cycle =
            self.dice.gen_bool(0.2).then(|| format!("spot-{}", self.payments.len()).parse().unwrap());
        let (period, is_itemised) =
            (PayPeriod { off_cycle, ..month(self.year, self.month) }, self.dice.gen_bool(0.4));
        let (first, mut file) = (self.payments.len(), Vec::new());
        let is_released = self.desk.world.runs() == Code::Present;
        // Some fall into the quarter after their period's.
        let day = period.dates.last + jiff::Span::new().days(first as i64 % 9);
        let pay_date = (is_released && first % 3 != 0).then(|| day.min(period.dates.last.last_of_year()));
        for worker in self.employed() {
            if self.has_pay(worker, period) || self.dice.gen_bool(0.2) {
                continue;
            }
            // That would take a check of her cover, which 0.2.0 lacks.
            if !is_released && is_itemised && worker == ANN {
                continue;
            }
            let mut cents = || Cents(self.dice.gen_range(0..50_000));
            let amounts = match is_itemised {
                false => Amounts::Bonus(cents()),
                // Every net covers Ann's limit, so she repays in full.
                true => Amounts::Items(Items {
                    net: dollars(1_000) + cents(),
                    federal: cents(),
                    state: cents(),
                    social: cents(),
                    retirement: cents(),
                    garnishment: cents(),
                    deductions: cents(),
                    reimbursement: cents(),
                    bonus_cents: cents().0 as i32 - 10_000,
                }),
            };
            let (person, note) = (&mut self.staff[worker], format!("Payment {}", self.payments.len()));
            let salary = if off_cycle.is_some() { Cents(0) } else { person.salary };
            let repaid =
                if is_itemised || off_cycle.is_none() { std::mem::take(&mut person.owed) } else { 0 };
            // A file may have the address that was hired, or the present one.
            let key = if self.dice.r#gen() { person.keys.first() } else { person.keys.last() };
            file.push((self.desk.address_of(key.unwrap()), Pay { amounts, note: note.clone() }));
            let (year, figures) = (self.year, figures(amounts, salary, &self.rates, repaid));
            self.payments.push(Payment {
                worker,
                year,
                period,
                pay_date,
                run: 0,
                figures,
                note,
                is_due: true,
                is_reversed: false,
            });
        }
        if file.is_empty() {
            return;
        }
        let job = Job::Pay(Payday { period, pay_date, label: 0, is_held: is_released, rows: rows(file) });
        match is_released {
            true => self.desk.must(job).await,
            false => _ = self.desk.submit(&self.desk.party(self.desk.boss), &job).await.unwrap(),
        }
        let (employer, paid) = (self.desk.employer().await, self.account(self.payments[first].worker));
        let run = employer.firm().payments_in(paid, self.year).await.unwrap().pop().unwrap().0.run;
        self.payments[first..].iter_mut().for_each(|it| it.run = run);
        self.bookings.push((run, self.treasury()));
        let staff = self.employed();
        self.staff_at.entry(run).or_insert(staff);
        if self.dice.gen_bool(0.4) {
            self.release().await
        }
    }

    async fn reverse(&mut self) {
        let Some(at) = self.choose(|it| it.is_due && !it.is_reversed) else { return };
        let Payment { worker, year, run, figures, .. } = self.payments[at];
        let earlier =
            self.payments[..at].iter().filter(|it| (it.worker, it.year) == (worker, year) && it.run != 0);
        let payment = PaymentId { run, index: earlier.count() as u16 };
        self.desk
            .must(Job::Reverse { worker: self.account(worker), payment, note: "A mistake".into() })
            .await;
        self.payments[at].is_reversed = true;
        self.staff[worker].owed += figures[REPAID];
        self.bookings.push((run, self.treasury()));
    }

    async fn release(&mut self) {
        let employer = self.desk.employer().await;
        match self.desk.world.runs() {
            Code::Present => employer.release(&employer.firm().due().await.unwrap()).await.unwrap(),
            _ => employer.fund().await.unwrap(),
        }
        self.payments.iter_mut().for_each(|it| it.is_due = false);
    }

    async fn advance(&mut self) {
        let cents = Cents(self.dice.gen_range(1..45_000));
        let micros = i128::from(cents.0) * PER_CENT;
        let may = self.staff[ANN].owed + micros <= 100_000 * PER_CENT
            && !self.payments.iter().any(|it| it.is_due && !it.is_reversed && it.figures[REPAID] != 0);
        let reference = self.dice.r#gen::<u64>().to_string();
        match self.worker(&self.desk, ANN).await.advance(cents, &reference).await {
            Ok(true) if may => {}
            Err(Error::OverLimit { .. } | Error::Refused(_)) if !may => return,
            other => panic!("an advance that is allowed ({may}) ended with {other:?}"),
        }
        self.staff[ANN].owed += micros;
        self.staff[ANN].ever_drawn += micros;
    }

    async fn grant(&mut self) {
        let Some(at) = self.choose(|it| it.run != 0 && !it.is_reversed) else { return };
        let (Payment { worker, year, run, .. }, outsider) =
            (self.payments[at].clone(), self.desk.address_of("auditor"));
        self.desk.must(Job::GrantAuditor { auditor: outsider, runs: vec![run] }).await;
        self.desk
            .must(Job::GrantTaxes { authority: outsider, year, workers: vec![self.account(worker)] })
            .await;
        self.audits.insert(run, self.run_of(run));
        self.tax_copies.insert((worker, year), self.year_of(worker, year));
    }

    async fn hire_or_dismiss(&mut self) {
        let worker = self.dice.gen_range(BOB..self.staff.len());
        let (account, person) = (self.account(worker), &mut self.staff[worker]);
        person.is_employed ^= true;
        if !person.is_employed {
            return self.desk.must(Job::Dismiss(vec![account])).await;
        }
        person.salary = dollars(2_000);
        let rows = rows([self.desk.newcomer(&person.keys[0], 2_000, None)]);
        self.desk.must(Job::Hire { rows, takes_back: true }).await
    }

    async fn change_year_or_rates(&mut self) {
        self.release().await;
        if self.dice.r#gen() {
            (self.year, self.month) = (self.year + 1, 1);
            return self.desk.must(Job::call(Contract::startYearCall { next: self.year })).await;
        }
        (self.rates.federal, self.rates.retirement) =
            (self.dice.gen_range(0..2_000), self.dice.gen_range(0..500));
        self.desk.must(Job::call(Contract::setRatesCall { next: self.rates.clone() })).await
    }

    async fn recover(&mut self, worker: usize) {
        let name = format!("{}'s spare", self.staff[worker].keys.last().unwrap());
        let spare = self.desk.address_of(&name);
        self.worker(&self.desk, worker).await.name_spare(Some(spare), Some(true)).await.unwrap();
        let lost = Worker::open(self.desk.firm(&self.desk.party(&name)).await, self.account(worker)).await;
        lost.unwrap().recover(spare, spare, false).await.unwrap();
        self.staff[worker].keys.push(name);
    }
}

/// The bits of a seed choose its firm, so 32 in a row have every combination.
async fn play(seed: u64) {
    let [has_token, has_approver, has_wallets, has_moved, is_old] =
        std::array::from_fn(|bit| seed >> bit & 1 == 1);
    // This program moves no firm under the old code.
    let code = if is_old && !has_moved { Code::Released } else { Code::Present };
    let setup = Setup { code, has_token, has_approver, has_wallets, has_moved };
    let mut story = Story::begin(seed, setup).await;
    // Nor does it pay there once the officers have changed.
    let mut is_released = code == Code::Present || has_approver || has_wallets;
    if is_released {
        story.desk.world.upgrade();
        if has_wallets {
            story.desk.employer().await.name_reader(story.desk.party("boss").reader()).await.unwrap();
        }
    }
    for step in 1..=STEPS {
        story.step(is_released).await;
        if step == STEPS / 3 {
            story.desk.world.upgrade();
            is_released = true;
        }
        if step % 6 == 0 {
            // Looking leaves grants, which change how the next look goes.
            let desk = if story.dice.gen_bool(0.3) { story.desk.clone() } else { story.desk.fork() };
            story.check(&desk, is_released).await;
        }
    }
}

#[test]
fn payslips_years_statements_registers_totals_and_copies_agree_with_the_books() {
    let seeds = std::env::var("SEEDS").map_or(32, |it| it.parse().unwrap());
    for some in Vec::from_iter(0..seeds).chunks(8) {
        std::thread::scope(|scope| {
            for &seed in some {
                let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                thread.spawn_scoped(scope, move || block_on(play(seed))).unwrap();
            }
        });
    }
}
