//! A made-up firm on a local network, for `veilpay demo` and `veilpay up --sample`.

use std::{
    fmt::Write,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use veilpay_client::Client;
use veilpay_localnet::Localnet;
use veilpay_node::{identity_file, whole_file};
use veilpay_payroll::{Cents, Employer, PayOptions, Worker, contract::Rates, sheet};
use veilpay_protocol::{Address, Identity};

/// In the network's folder.
pub const FOLDER: &str = "sample";
pub const RATES: Rates = Rates { federal: 2200, state: 500, social: 620, retirement: 400 };
pub const DEPOSIT: Cents = Cents(100_000_000);
pub const CREDIT_LIMIT: Cents = Cents(100_000);
const YEAR: u16 = 2027;
const NAMES: [&str; 8] = ["Ada", "Bo", "Chidi", "Dana", "Emil", "Farah", "Gus", "Hana"];

pub struct Person {
    pub name: String,
    pub identity: Arc<Identity>,
    pub salary: Cents,
    pub bonus: Cents,
}

pub struct Sample {
    dir: PathBuf,
    pub employer: Employer,
    pub people: Vec<Person>,
    employer_key: Arc<Identity>,
    auditor_key: Arc<Identity>,
}

impl Sample {
    /// Makes everyone's key, gives them gas, and creates the firm.
    pub async fn found(net: &Localnet, workers: usize) -> Result<Self> {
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
        let employer = Employer::deploy(&client, net.watcher(), employer_key.clone(), RATES, YEAR).await?;
        Ok(Self { dir, employer, people, employer_key, auditor_key })
    }

    /// Hires everyone from `hire.csv`, and fills the treasury. The deposit has a reference, so that it counts once
    /// however late an interrupted sample is finished.
    pub async fn hire(&self) -> Result<()> {
        let terms = |person: &Person| format!("{},{}", dollars(person.salary), dollars(CREDIT_LIMIT));
        let rows = sheet::hires(&self.write_sheet("hire.csv", "salary,limit", terms)?)?.rows;
        tokio::try_join!(self.employer.hire(&rows, |_| ()), self.employer.fund(DEPOSIT, "sample"))?;
        Ok(())
    }

    /// Pays everyone from `pay.csv`, for the month that has the number of `run`.
    pub async fn pay(&self, run: u32) -> Result<()> {
        let rows =
            sheet::bonuses(&self.write_sheet("pay.csv", "bonus", |person| dollars(person.bonus))?)?.rows;
        // A run that has begun keeps its period, and the first release gave it none.
        let is_new = self.employer.firm().summary().await?.latest_run < run;
        let period = is_new.then(|| format!("{YEAR}-{run:02}"));
        let plan =
            self.employer.plan_pay(run, &rows, &PayOptions { period, ..PayOptions::default() }).await?;
        self.employer.pay_as_planned(&plan, |_| ()).await?;
        Ok(())
    }

    pub fn worker(&self, person: &Person) -> Worker {
        Worker::new(self.employer.firm().clone(), person.identity.clone())
    }

    /// Records the firm as complete, so that later starts offer it again.
    pub fn publish(&self) -> Result<Accounts> {
        let account =
            |name: &str, key: &Identity| Account { name: name.into(), key: key.reveal().to_string() };
        let accounts = Accounts {
            payroll: self.employer.firm().address(),
            employer: account("Acme Bakery", &self.employer_key),
            auditor: account("Audit & Sons", &self.auditor_key),
            workers: self.people.iter().map(|person| account(&person.name, &person.identity)).collect(),
        };
        let json = serde_json::to_vec_pretty(&accounts)?;
        whole_file::replace(&self.dir.join(Accounts::FILE), whole_file::SECRET, &json)?;
        Ok(accounts)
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
