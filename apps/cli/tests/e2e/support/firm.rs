//! A firm on the network, beside its books in plaintext.

use std::sync::Arc;

use futures::future::join_all;
use veilpay_client::Client;
use veilpay_localnet::Localnet;
use veilpay_payroll::{
    Cents, Keys, Micros, Native,
    sheet::{Row, Terms},
};
use veilpay_payroll_client::{
    Amounts, Employer, Error, Firm, Founding, Job, Lines, Newcomer, Pay, PayPeriod, Payday, Payslip, Worker,
    abi::{Contract::workerOfCall, Rates},
};
use veilpay_protocol::{Address, Handle, Identity};

use super::network::PATIENCE;

pub const LIMIT: Cents = Cents(150_000);
const RATES: [u16; 4] = [2_137, 455, 620, 0];
const DEPOSIT: Cents = Cents(98_765_432_109);
/// Salary and bonus. The last worker's pay is the most that inputs can hold.
const PAY_CENTS: [(u64, u64); 4] = [
    (1_234_567_891, 1_618_033_988),
    (2_718_281_828, 0),
    (3_141_592_653, 1_414_213_562),
    (0xffff_ffff, 0xffff_ffff),
];

pub struct Person {
    pub identity: Arc<Identity>,
    pub worker: Worker<Native>,
    pub salary: Cents,
    pub bonus: Cents,
    /// Advances since the last pay.
    pub owes: Cents,
    net_to_date: i128,
}

impl Person {
    /// The latest.
    pub async fn payslip(&self) -> Result<Payslip, Error> {
        self.worker.payslip(&self.worker.postings(1).await?[0]).await
    }

    /// Those of the latest payslip, as they were granted.
    pub async fn handles(&self) -> Vec<Handle> {
        self.worker.postings(1).await.unwrap()[0].handles().iter().copied().map(Handle).collect()
    }

    pub async fn net_pay(&self) -> Handle {
        Handle(self.worker.postings(1).await.unwrap()[0].net())
    }
}

pub struct TestFirm {
    pub client: Client,
    pub employer: Employer<Native>,
    pub people: Vec<Person>,
    treasury: i128,
}

pub fn host(client: &Client, own: &Arc<Identity>) -> Native {
    Native::new(client.clone(), Keys { own: own.clone(), wallet: None, payer: None }, PATIENCE)
}

impl TestFirm {
    /// Created, funded and staffed. It only keeps books.
    pub async fn found(net: &Localnet) -> Self {
        let keys = [(); PAY_CENTS.len() + 1].map(|()| Arc::new(Identity::generate(&mut rand::thread_rng())));
        net.fund(&keys.each_ref().map(|key| key.address())).await.unwrap();
        let [boss, workers @ ..] = keys;
        let client = Client::connect(net.network().clone()).await.unwrap();
        let ([federal, state, social, retirement], boss) = (RATES, host(&client, &boss));
        let founding = Founding {
            rates: Rates { federal, state, social, retirement },
            year: 2030,
            reader: boss.reader(),
            predecessor: None,
            reference: String::new(),
            backing: None,
        };
        let employer = boss.found(&founding, "").await.unwrap();

        let newcomer = |(line, (key, (salary, _))): (_, (&Arc<Identity>, _))| {
            let terms = Terms { salary: Cents(salary), limit: Some(LIMIT) };
            Row { line, worker: key.address(), value: Newcomer { terms, ..Newcomer::default() } }
        };
        let rows = (2..).zip(workers.iter().zip(PAY_CENTS)).map(newcomer).collect();
        let deposit = Job::Deposit { cents: DEPOSIT, reference: String::new(), is_whole: false };
        for job in [Job::Hire { rows, takes_back: false }, deposit] {
            employer.apply(&job, |_| ()).await.unwrap();
        }

        let mut people = Vec::new();
        for (identity, (salary, bonus)) in workers.into_iter().zip(PAY_CENTS) {
            let firm = Firm::open(host(&client, &identity), employer.firm().address()).await.unwrap();
            let worker = Worker::open(firm, identity.address()).await.unwrap();
            let (salary, bonus) = (Cents(salary), Cents(bonus));
            people.push(Person { identity, worker, salary, bonus, owes: Cents(0), net_to_date: 0 });
        }
        Self { client, employer, people, treasury: Micros::from(DEPOSIT).0 }
    }

    pub fn address(&self) -> Address {
        self.employer.firm().address()
    }

    pub async fn salary_of(&self, account: Address) -> Handle {
        Handle(self.employer.firm().view(workerOfCall { account }).await.unwrap().salary)
    }

    /// Pays for the month with this number, and holds every payslip and the totals against the books.
    pub async fn pay_and_check(&mut self, run: u32) {
        let period = PayPeriod { dates: format!("2030-{run:02}").parse().unwrap(), off_cycle: None };
        let rows = self.rows(|person| Pay { amounts: Amounts::Bonus(person.bonus), note: String::new() });
        self.employer
            .pay(Payday { period, pay_date: None, label: 0, is_held: false, rows }, |_| ())
            .await
            .unwrap();
        self.employer.fund().await.unwrap();
        let payslips = join_all(self.people.iter().map(Person::payslip));
        let (payslips, totals) = tokio::join!(payslips, self.employer.totals(run));

        let mut all_pay = 0;
        for (person, payslip) in self.people.iter_mut().zip(payslips) {
            let (pay, owed) = (person.salary.0 + person.bonus.0, std::mem::take(&mut person.owes).0);
            let (payslip, expected) = (payslip.unwrap(), split(pay, owed));
            person.net_to_date += expected.net.0;
            assert_eq!((payslip.period, payslip.is_due, payslip.lines), (period, false, expected));
            assert_eq!(payslip.to_date.net, Micros(person.net_to_date));
            assert_eq!(payslip.to_date.gross, split(pay * u64::from(run), 0).gross);
            all_pay += pay;
        }
        let (totals, expected) = (totals.unwrap(), split(all_pay, 0));
        self.treasury -= expected.gross.0;
        assert_eq!((totals.lines, totals.treasury), (expected, Micros(self.treasury)));
    }

    fn rows<T>(&self, value: impl Fn(&Person) -> T) -> Vec<Row<T>> {
        let row = |(line, person): (_, &Person)| Row {
            line,
            worker: person.identity.address(),
            value: value(person),
        };
        (2..).zip(&self.people).map(row).collect()
    }
}

/// The recipe of scenarios/README.md.
pub fn split(pay_cents: u64, owed_cents: u64) -> Lines {
    let times = |cents: u64, basis_points: u16| i128::from(cents) * i128::from(basis_points);
    let (gross, withheld) = (times(pay_cents, 10_000), RATES.map(|rate| times(pay_cents, rate)));
    let net = gross - withheld.iter().sum::<i128>() - times(owed_cents, 10_000);
    let [federal, state, social, retirement] = withheld.map(Micros);
    let (gross, repaid, net) = (Micros(gross), Micros(times(owed_cents, 10_000)), Micros(net));
    Lines { gross, federal, state, social, retirement, repaid, net, ..Lines::default() }
}
