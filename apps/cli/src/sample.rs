//! A made-up firm on a local network, for `veilpay demo` and `veilpay up --sample`.

use std::{
    fmt::Write,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use veilpay_chain::Watcher;
use veilpay_client::Client;
use veilpay_localnet::Localnet;
use veilpay_node::{identity_file, whole_file};
use veilpay_payroll::{Cents, Keys, Native, sheet::Layout};
use veilpay_payroll_client::{Backing, Employer, Founding, Job, PayPeriod, Payday, abi::Rates};
use veilpay_protocol::{Address, Identity};
use veilpay_token::{Reference, TestDollars, Token};

/// In the network's folder.
pub const FOLDER: &str = "sample";
pub const RATES: Rates = Rates { federal: 2200, state: 500, social: 620, retirement: 400 };
pub const DEPOSIT: Cents = Cents(100_000_000);
pub const CREDIT_LIMIT: Cents = Cents(100_000);
const DEPOSIT_UNITS: u64 = DEPOSIT.0 * 10_000;
const YEAR: u16 = 2027;
const PERIOD: &str = "2027-01";
const FIRM: &str = "Acme Bakery";
const TIMEOUT: Duration = Duration::from_secs(300);
const NAMES: [&str; 8] = ["Ada", "Bo", "Chidi", "Dana", "Emil", "Farah", "Gus", "Hana"];

pub struct Person {
    pub name: String,
    pub identity: Arc<Identity>,
    pub salary: Cents,
    pub bonus: Cents,
}

pub struct Sample {
    dir: PathBuf,
    pub client: Client,
    watcher: Watcher,
    pub people: Vec<Person>,
    employer_key: Arc<Identity>,
    auditor_key: Arc<Identity>,
}

impl Sample {
    /// Makes everyone's key, and gives them gas.
    pub async fn gather(net: &Localnet, workers: usize) -> Result<Self> {
        let dir = net.plan().dir().join(FOLDER);
        fs::create_dir_all(&dir)?;
        let key = |name: &str| identity_file::read_or_create(&dir.join(format!("{name}.key"))).map(Arc::new);
        let person = |index: usize| {
            let name = match (NAMES[index % NAMES.len()], index / NAMES.len()) {
                (name, 0) => name.to_owned(),
                (name, round) => format!("{name}{}", round + 1),
            };
            let salary = Cents(420_000 + index as u64 * 137_500 % 500_000);
            let bonus = Cents([35_000, 0, 12_500][index % 3]);
            Ok(Person { identity: key(&name.to_lowercase())?, name, salary, bonus })
        };
        let people: Vec<_> = (0..workers).map(person).collect::<Result<_>>()?;
        let (employer_key, auditor_key) = (key("employer")?, key("auditor")?);

        let everyone = people.iter().map(|person| &person.identity).chain([&employer_key, &auditor_key]);
        net.fund(&everyone.map(|identity| identity.address()).collect::<Vec<_>>()).await?;
        let client = Client::connect(net.network().clone()).await?;
        Ok(Self { dir, client, watcher: net.watcher().clone(), people, employer_key, auditor_key })
    }

    pub fn host(&self, key: &Arc<Identity>) -> Native {
        Native::new(self.client.clone(), Keys { own: key.clone(), wallet: None, payer: None }, TIMEOUT)
    }

    /// Like each step that follows, it finishes what an interrupted start has begun.
    pub async fn found(&self, net: &Localnet) -> Result<Employer<Native>> {
        let host = self.host(&self.employer_key);
        host.wait_for_earlier().await?;
        let founding = Founding {
            rates: RATES,
            year: YEAR,
            reader: host.reader(),
            predecessor: None,
            backing: (self.client.network().token)
                .map(|token| Backing { token, payees: [self.employer_key.address(); 6] }),
            reference: String::new(),
        };
        let (dollars, boss) =
            (TestDollars::of(&net.network().contracts, net.funder().address()), [host.actor()]);
        // The rest is for trying a deposit.
        let give = dollars.top_up(net.funder(), &boss, 10 * DEPOSIT_UNITS);
        let (employer, given) = tokio::join!(host.found(&founding, FIRM), give);
        given?;
        Ok(employer?)
    }

    /// Fills the treasury, and hires everyone from `hire.csv`.
    pub async fn hire(&self, employer: &Employer<Native>) -> Result<()> {
        let token = Token::open(&self.client, employer.firm().summary().await?.token).await?;
        let account = veilpay_token::Account::new(token, &self.watcher, self.employer_key.clone());
        account.deposit(employer.firm().address(), DEPOSIT_UNITS, Reference::Public("sample"), &[]).await?;
        let rows = Layout::default().newcomers(&self.write_hires()?)?.rows;
        let job = Job::Hire { rows, takes_back: false };
        tokio::try_join!(employer.take_deposits(), employer.apply(&job, |_| ()))?;
        Ok(())
    }

    /// Makes everyone's pay for January due, from `pay.csv`.
    pub async fn pay(&self, employer: &Employer<Native>) -> Result<()> {
        let (rows, dates) = (Layout::default().payments(&self.write_bonuses()?)?.rows, PERIOD.parse()?);
        employer
            .pay(
                Payday {
                    period: PayPeriod { dates, off_cycle: None },
                    pay_date: None,
                    label: 1,
                    is_held: false,
                    rows,
                },
                |_| (),
            )
            .await?;
        Ok(())
    }

    /// Records the firm as complete, so that later starts offer it again.
    pub fn publish(&self, payroll: Address) -> Result<Accounts> {
        let account =
            |name: &str, key: &Identity| Account { name: name.into(), key: key.reveal().to_string() };
        let accounts = Accounts {
            payroll,
            employer: account(FIRM, &self.employer_key),
            auditor: account("Audit & Sons", &self.auditor_key),
            workers: self.people.iter().map(|person| account(&person.name, &person.identity)).collect(),
        };
        let json = serde_json::to_vec_pretty(&accounts)?;
        whole_file::replace(&self.dir.join(Accounts::FILE), whole_file::SECRET, &json)?;
        Ok(accounts)
    }

    fn write_hires(&self) -> Result<Vec<u8>> {
        self.write_sheet("hire.csv", "salary,limit", |it| {
            format!("{},{}", dollars(it.salary), dollars(CREDIT_LIMIT))
        })
    }

    fn write_bonuses(&self) -> Result<Vec<u8>> {
        self.write_sheet("pay.csv", "bonus", |person| dollars(person.bonus))
    }

    /// The files stay in the folder, as examples for `veilpay payroll` and the employer's page.
    fn write_sheet(&self, name: &str, columns: &str, cells: impl Fn(&Person) -> String) -> Result<Vec<u8>> {
        let mut text = format!("name,address,{columns}\n");
        for person in &self.people {
            writeln!(text, "{},{},{}", person.name, person.identity.address(), cells(person))?;
        }
        fs::write(self.dir.join(name), &text)?;
        Ok(text.into_bytes())
    }
}

fn dollars(Cents(cents): Cents) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

/// What the pages need to act as the sample's people, secrets included.
#[derive(Clone, Deserialize, Serialize)]
pub struct Accounts {
    pub payroll: Address,
    employer: Account,
    auditor: Account,
    workers: Vec<Account>,
}

#[derive(Clone, Deserialize, Serialize)]
struct Account {
    name: String,
    key: String,
}

impl Accounts {
    const FILE: &str = "accounts.json";

    /// The sample firm that an earlier start of this network completed, if any.
    pub fn read(net: &Localnet) -> Option<Self> {
        Self::read_in(net.plan().dir())
    }

    /// The same, from a network's folder.
    pub fn read_in(dir: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(dir.join(FOLDER).join(Self::FILE)).ok()?).ok()
    }

    /// Whether the pages give this address's key to every visitor.
    pub fn has(&self, address: Address) -> bool {
        let mut keys = self.workers.iter().chain([&self.employer, &self.auditor]).map(|it| it.key.parse());
        keys.any(|key| key.is_ok_and(|key: Identity| key.address() == address))
    }
}
