//! A firm, and what its clerks do.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use alloy_primitives::{Address, Bytes, U256, keccak256};
use alloy_sol_types::{SolCall, SolValue, sol};
use veilpay_payroll_client::{
    Amounts, Backing, Employer, Error, Firm, Founding, Host, Job, Newcomer, Pay, PayPeriod, Payday,
    ProposalFile, Sent, Submitted, Withdrawal, Worker,
    abi::{Contract::ContractErrors as Refusal, Rates},
};
use veilpay_payroll_rules::{
    Cents, Micros,
    sheet::{Row, Terms},
};
use veilpay_protocol::code_name;

use super::{Code, Party, World, first_release::moved_firm};

sol! {
    function approve(address spender, uint256 amount) returns (bool);
    function wrap(bytes32 key, address to, uint64 amount);
    function confidentialBalanceOf(address account) returns (bytes32);
    function creditsOf(address account, uint256 first, uint256 count)
        returns (uint64 deposited, uint256 total, bytes32[] page);
}

pub const RATES: Rates = Rates { federal: 2_000, state: 500, social: 1_000, retirement: 500 };

#[derive(Clone, Copy, Debug, Default)]
pub struct Setup {
    pub code: Code,
    pub has_token: bool,
    pub has_approver: bool,
    /// The officers are contract wallets.
    pub has_wallets: bool,
    /// It has taken over from a firm of the first release, which paid January.
    pub has_moved: bool,
}

impl Setup {
    pub const PLAIN: Self = Self {
        code: Code::Present,
        has_token: false,
        has_approver: false,
        has_wallets: false,
        has_moved: false,
    };
}

#[derive(Clone)]
pub struct Desk {
    pub world: World,
    pub address: Address,
    /// The name of the employer's key.
    pub boss: &'static str,
    /// The ERC-20, and the confidential token.
    pub token: Option<(Address, Address)>,
    /// What `--proposal` names. Clones share it.
    pub file: Rc<RefCell<Option<ProposalFile>>>,
    wallets: BTreeMap<&'static str, Address>,
}

pub fn dollars(dollars: u64) -> Cents {
    Cents(dollars * 100)
}

pub fn month(year: u16, month: usize) -> PayPeriod {
    PayPeriod { dates: format!("{year}-{month:02}").parse().unwrap(), off_cycle: None }
}

pub fn rows<T>(values: impl IntoIterator<Item = (Address, T)>) -> Vec<Row<T>> {
    (2..).zip(values).map(|(line, (worker, value))| Row { line, worker, value }).collect()
}

/// With a bonus of $100 for each.
pub fn payday(period: PayPeriod, workers: &[Address], is_held: bool) -> Payday {
    let pay = Pay { amounts: Amounts::Bonus(dollars(100)), note: "Thanks".into() };
    Payday {
        period,
        pay_date: None,
        label: 0,
        is_held,
        rows: rows(workers.iter().map(|&it| (it, pay.clone()))),
    }
}

impl Desk {
    /// It withholds 40%, and has $1,000,000. Ann earns $5,000 with a limit of $1,000, and Bob $3,000.
    pub async fn open(setup: Setup) -> Self {
        let world = World::new(setup.code);
        let signers = ["boss", "cfo"].into_iter().filter(|_| setup.has_wallets);
        let wallets = signers.map(|it| (it, world.wallet(it))).collect();
        let (boss, file) = (if setup.has_wallets { "founder" } else { "boss" }, Rc::default());
        let mut desk = Self { world, address: Address::ZERO, boss, token: None, file, wallets };
        if setup.has_token {
            desk.token = Some(desk.create_token().await);
        }
        let backing = desk.token.map(|(_, token)| Backing { token, payees: [desk.address_of("payee"); 6] });
        if setup.has_moved {
            desk.address = moved_firm(&desk).await;
        } else {
            let (founder, reference) = (desk.party(boss), String::new());
            let founding = Founding {
                rates: RATES,
                year: 2027,
                reader: founder.reader(),
                predecessor: None,
                reference,
                backing,
            };
            desk.address = Employer::create(founder, &founding, "Acme").await.unwrap().firm().address();
        }
        if let Some(backing) = backing.filter(|_| setup.has_moved) {
            desk.must(Job::AdoptToken(backing)).await;
        }
        if setup.has_token || !setup.has_moved {
            desk.deposit(dollars(if setup.has_moved { 992_000 } else { 1_000_000 }), "opening").await;
        }
        let staff = [desk.newcomer("ann", 5_000, Some(1_000)), desk.newcomer("bob", 3_000, None)];
        desk.must(Job::Hire { rows: rows(staff), takes_back: false }).await;
        if setup.has_approver || setup.has_wallets {
            desk.must(desk.handover("boss", setup.has_approver.then_some("cfo")).await).await;
            desk.boss = "boss";
        }
        desk
    }

    pub fn fork(&self) -> Self {
        Self { world: self.world.fork(), file: Rc::new((*self.file).clone()), ..self.clone() }
    }

    /// For another clerk of the same firm.
    pub fn with_own_file(&self) -> Self {
        Self { file: Rc::default(), ..self.clone() }
    }

    /// With all that waits for that key.
    pub fn tokens_of(&self, name: &str) -> Micros {
        let (Some((_, token)), account) = (self.token, self.address_of(name)) else { return Micros(0) };
        let credits =
            self.world.view(token, creditsOfCall { account, first: U256::ZERO, count: U256::from(1_000) });
        let handles =
            credits.page.into_iter().chain([self.world.view(token, confidentialBalanceOfCall { account })]);
        Micros(i128::from(credits.deposited) + handles.map(|it| self.world.value(it)).sum::<i128>())
    }

    /// A new process.
    pub fn party(&self, name: &str) -> Party {
        let mut party = self.world.party(name);
        party.wallet = self.wallets.get(name).copied();
        party
    }

    pub fn address_of(&self, name: &str) -> Address {
        self.party(name).actor()
    }

    pub fn staff(&self) -> [Address; 2] {
        ["ann", "bob"].map(|it| self.address_of(it))
    }

    pub async fn firm(&self, party: &Party) -> Firm<Party> {
        Firm::open(party.clone(), self.address).await.unwrap()
    }

    pub async fn officer(&self, name: &str) -> Employer<Party> {
        Employer::new(self.firm(&self.party(name)).await)
    }

    pub async fn employer(&self) -> Employer<Party> {
        self.officer(self.boss).await
    }

    pub async fn worker(&self, party: &Party) -> Result<Worker<Party>, Error> {
        Worker::open(self.firm(party).await, party.actor()).await
    }

    pub fn newcomer(&self, name: &str, salary: u64, limit: Option<u64>) -> (Address, Newcomer) {
        let terms = Terms { salary: dollars(salary), limit: limit.map(dollars) };
        (self.address_of(name), Newcomer { name: name.into(), terms, ..Newcomer::default() })
    }

    /// Of $900, to "bank".
    pub fn withdrawal(&self, reference: &str) -> Job {
        let (amount, to) = (dollars(900).into(), self.address_of("bank"));
        Job::Withdraw(Withdrawal { amount, to, reference: reference.into(), replaces: None })
    }

    /// Has the second approver sign, if there is one.
    pub async fn submit(&self, clerk: &Party, job: &Job) -> Result<Sent, Error> {
        let employer = Employer::new(self.firm(clerk).await);
        loop {
            let earlier = self.file.borrow().clone();
            let prepared = match employer.submit(job, earlier, None, |_| ()).await? {
                Submitted::Sent(sent) => return Ok(sent),
                Submitted::Proposed(prepared) => prepared,
            };
            let (cfo, key) = (self.officer("cfo").await, self.party("cfo").sender());
            let signing = async {
                let mut file = employer.seal_proposal(&prepared.proposal, &().into()).await?;
                let (mut proposal, _) = cfo.open_proposal(&file, Some(key)).await?;
                cfo.countersign(job, &mut proposal).await?;
                file.countersignature = proposal.countersignature;
                Ok(file)
            };
            match signing.await {
                // Another clerk has voided it on its way, so the employer gives the command again.
                Err(Error::OtherProposal | Error::Refused(Refusal::NotAnOfficer(_)))
                    if clerk.was_overtaken() => {}
                signed => _ = self.file.replace(Some(signed?)),
            }
        }
    }

    /// With all that the command line does after it.
    pub async fn carry_out(&self, clerk: &Party, job: &Job) -> Result<(), Error> {
        let (employer, sent) = (Employer::new(self.firm(clerk).await), self.submit(clerk, job).await?);
        match job {
            Job::Pay(payday) => assert!(employer.release_file(payday, &sent).await? || payday.is_held),
            Job::Withdraw(it) if !employer.pay_out(it).await? => return Err(Error::KeepsChanging),
            Job::Hire { .. } | Job::SetTerms(_) | Job::Roster(_) if self.token.is_some() => {
                _ = employer.fund_limits().await?
            }
            _ => {}
        }
        Ok(())
    }

    pub async fn must(&self, job: Job) {
        self.carry_out(&self.party(self.boss), &job).await.unwrap_or_else(|it| panic!("{job:?}: {it}"));
        self.file.take();
    }

    pub async fn deposit(&self, cents: Cents, reference: &str) {
        if self.token.is_none() {
            return self.must(Job::Deposit { cents, reference: reference.into(), is_whole: false }).await;
        }
        self.wrap(cents, reference).await;
        self.employer().await.take_deposits().await.unwrap();
    }

    /// Sends the firm tokens from the key "boss", which has issued them all.
    pub async fn wrap(&self, cents: Cents, reference: &str) {
        let ((asset, token), boss) = (self.token.unwrap(), self.world.party("boss"));
        let amount = Micros::from(cents).0 as u64;
        let allowance = approveCall { spender: token, amount: U256::from(amount) };
        boss.send(asset, allowance.abi_encode().into(), None).await.unwrap();
        let call = wrapCall { key: keccak256(reference), to: self.address, amount };
        boss.send(token, call.abi_encode().into(), None).await.unwrap();
    }

    /// With the consents of the next officers.
    pub async fn handover(&self, employer: &str, approver: Option<&str>) -> Job {
        let (first, second) = (self.party(employer), approver.map(|it| self.party(it)));
        let (employer, approver, reader) = (first.actor(), second.as_ref().map(Party::actor), first.reader());
        let office = self.employer().await;
        if self.world.runs() == Code::Released {
            return super::released::handover(office.firm(), &first, second.as_ref()).await;
        }
        let mut consents = BTreeMap::new();
        for (party, reader) in [(first, Some(reader))].into_iter().chain(second.map(|it| (it, None))) {
            let message = office.consent(employer, approver, reader).await.unwrap();
            consents.insert(party.actor(), party.sign(party.actor(), &message).await.unwrap());
        }
        Job::Officers { employer, approver, reader, consents }
    }

    pub async fn create_token(&self) -> (Address, Address) {
        let issuer = self.world.party("boss");
        let network = issuer.network();
        let asset =
            issuer.create("artifacts/TestDollar", (network.decryption, issuer.sender()).abi_encode()).await;
        let arguments =
            (network.decryption, network.releases, code_name("token"), Bytes::from(asset.abi_encode()));
        (asset, issuer.create("artifacts/Proxy", arguments.abi_encode_params()).await)
    }
}
