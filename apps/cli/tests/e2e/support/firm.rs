//! A firm on the network, beside its books in plaintext.

use std::sync::Arc;

use futures::future::join_all;
use veilpay_client::Client;
use veilpay_localnet::Localnet;
use veilpay_payroll::{
    Cents, Employer, Micros, Split, Worker,
    contract::Rates,
    sheet::{Row, Terms},
};
use veilpay_protocol::Identity;

use super::network::PATIENCE;

pub const LIMIT: Cents = Cents(150_000);
const RATES: [u16; 4] = [2_137, 455, 620, 0];
const DEPOSIT: Cents = Cents(9_876_543_210);
/// Salary and bonus. The last worker's pay is the most that inputs can hold.
const PAY_CENTS: [(u64, u64); 4] = [
    (1_234_567_891, 1_618_033_988),
    (2_718_281_828, 0),
    (3_141_592_653, 1_414_213_562),
    (0xffff_ffff, 0xffff_ffff),
];

pub struct Person {
    pub identity: Arc<Identity>,
    pub worker: Worker,
    pub salary: Cents,
    pub bonus: Cents,
    /// Advances since the last pay.
    pub owes: Cents,
    net_to_date: i128,
}

pub struct TestFirm {
    pub client: Client,
    pub employer: Employer,
    pub people: Vec<Person>,
    treasury: i128,
}

impl TestFirm {
    /// Created, funded and staffed.
    pub async fn found(net: &Localnet) -> Self {
        let keys = [(); PAY_CENTS.len() + 1].map(|()| Arc::new(Identity::generate(&mut rand::thread_rng())));
        net.fund(&keys.each_ref().map(|key| key.address())).await.unwrap();
        let [employer, workers @ ..] = keys;
        let client = Client::connect(net.network().clone()).await.unwrap();
        let [federal, state, social, retirement] = RATES;
        let rates = Rates { federal, state, social, retirement };
        let employer = Employer::deploy(&client, net.watcher(), employer, rates, 2030).await.unwrap();

        let person = |(identity, (salary, bonus)): (Arc<Identity>, _)| Person {
            worker: Worker::new(employer.firm().clone().with_timeout(PATIENCE), identity.clone()),
            identity,
            salary: Cents(salary),
            bonus: Cents(bonus),
            owes: Cents(0),
            net_to_date: 0,
        };
        let people = workers.into_iter().zip(PAY_CENTS).map(person).collect();
        let firm = Self { client, employer, people, treasury: Micros::from(DEPOSIT).0 };
        let terms = firm.rows(|person| Terms { salary: person.salary, limit: Some(LIMIT) });
        tokio::try_join!(firm.employer.hire(&terms, |_| ()), firm.employer.fund(DEPOSIT, "")).unwrap();
        firm
    }

    /// Pays a run, and holds every payslip and the totals against the books.
    pub async fn pay_and_check(&mut self, run: u32) {
        self.employer.pay(run, &self.rows(|person| person.bonus), |_| ()).await.unwrap();
        let payslips = join_all(self.people.iter().map(|person| person.worker.payslip(None)));
        let (payslips, totals) = tokio::join!(payslips, self.employer.totals(None));

        let mut all_pay = 0;
        for (person, payslip) in self.people.iter_mut().zip(payslips) {
            let (pay, owed) = (person.salary.0 + person.bonus.0, std::mem::take(&mut person.owes).0);
            let (payslip, expected) = (payslip.unwrap(), split(pay, owed));
            person.net_to_date += expected.net.0;
            assert_eq!((payslip.run, payslip.amounts), (run, expected));
            assert_eq!(payslip.year_to_date.net, Micros(person.net_to_date));
            assert_eq!(payslip.year_to_date.gross, split(pay * u64::from(run), 0).gross);
            all_pay += pay;
        }
        let (totals, expected) = (totals.unwrap(), split(all_pay, 0));
        self.treasury -= expected.gross.0;
        assert_eq!((totals.amounts, totals.treasury), (expected, Micros(self.treasury)));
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
pub fn split(pay_cents: u64, owed_cents: u64) -> Split {
    let times = |cents: u64, basis_points: u16| i128::from(cents) * i128::from(basis_points);
    let (gross, withheld) = (times(pay_cents, 10_000), RATES.map(|rate| times(pay_cents, rate)));
    let net = gross - withheld.iter().sum::<i128>() - times(owed_cents, 10_000);
    let [federal, state, social, retirement] = withheld.map(Micros);
    Split { gross: Micros(gross), federal, state, social, retirement, net: Micros(net) }
}
