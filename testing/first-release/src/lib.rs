//! Stands in for the first release's program, so that tests have firms of that release to read, settle and move.
//!
//! It takes that program's commands, and sends the same calls. It checks nothing, and pays a file in one transaction.

mod advance;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use alloy_primitives::{Address, B256, Bytes, Log, keccak256};
use alloy_sol_types::{SolCall, SolConstructor};
use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use serde_json::{Value, json};
use veilpay_chain::{Sender, Tag, Tx, Watcher};
use veilpay_client::Client;
use veilpay_node::{identity_file, network_file};
use veilpay_payroll::{
    Cents, Rate,
    first_release::{
        FingerprintKey,
        contract::{CODE, Hire, Payroll, Rates, Start},
    },
    sheet::Layout,
};
use veilpay_payroll_client::Intent;
use veilpay_protocol::Identity;

const AMOUNT_LIMBS: u8 = 4;
const HIRES_PER_CALL: usize = 17;
const DEPOSIT_LIMBS: u8 = 6;

#[derive(Parser)]
#[command(no_binary_name = true)]
struct Line {
    #[command(subcommand)]
    command: Command,
    #[arg(long, global = true)]
    key: Option<PathBuf>,
    #[arg(long, global = true, env = "VEILPAY_NETWORK", default_value = ".veilpay/network.toml")]
    network: PathBuf,
    #[arg(long, global = true, env = "VEILPAY_PAYROLL")]
    payroll: Option<Address>,
    #[arg(long, global = true, default_value = "")]
    reference: String,
    /// It always prints JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    #[command(subcommand)]
    Payroll(Change),
    Advance {
        amount: Cents,
    },
}

#[derive(Subcommand)]
enum Change {
    Create {
        #[arg(long)]
        year: u16,
        #[command(flatten)]
        rates: RateArgs,
    },
    Fund {
        amount: Cents,
    },
    /// It also takes back those who were dismissed.
    Hire {
        file: PathBuf,
    },
    Pay {
        file: PathBuf,
        #[arg(long)]
        run: u32,
        /// Any text, or none.
        #[arg(long, default_value = "")]
        period: String,
        /// Stop after so many workers, and leave the run unfinished.
        #[arg(long, default_value_t = usize::MAX)]
        only: usize,
    },
    Salary {
        worker: Address,
        amount: Cents,
    },
    Limit {
        worker: Address,
        amount: Cents,
    },
    Rates(RateArgs),
}

#[derive(Args)]
struct RateArgs {
    #[arg(long)]
    federal: Rate,
    #[arg(long)]
    state: Rate,
    #[arg(long)]
    social: Rate,
    #[arg(long)]
    retirement: Rate,
}

impl From<RateArgs> for Rates {
    fn from(it: RateArgs) -> Self {
        Self { federal: it.federal.0, state: it.state.0, social: it.social.0, retirement: it.retirement.0 }
    }
}

/// One key at one firm.
struct Party {
    client: Client,
    identity: Arc<Identity>,
    sender: Sender,
    firm: Address,
    reference: String,
}

/// Runs a command line whose files are in `dir`, until its change is final. Gives the firm's address and the key's.
pub async fn run(dir: &Path, words: impl IntoIterator<Item = String>) -> Result<Value> {
    let Line { command, key, network, payroll, reference, .. } = Line::try_parse_from(words)?;
    let identity = Arc::new(identity_file::read(&dir.join(key.context("give --key")?))?);
    let client = Client::connect(network_file::read(&dir.join(network))?).await?;
    let sender = Sender::new(&Watcher::start(client.rpc().clone()).await?, identity.clone());
    let mut party = Party { client, identity, sender, firm: payroll.unwrap_or_default(), reference };
    match command {
        Command::Payroll(change) => party.change(change, dir).await?,
        Command::Advance { amount } => party.advance(amount).await?,
    }
    Ok(json!({ "payroll": party.firm, "employer": party.identity.address() }))
}

impl Party {
    async fn change(&mut self, change: Change, dir: &Path) -> Result<()> {
        let version = async || self.view(Payroll::termsVersionCall {}).await;
        let call = match change {
            Change::Create { year, rates } => return self.create(rates.into(), year).await,
            Change::Fund { amount } => {
                let cents = self.encrypt(amount.0, DEPOSIT_LIMBS).await?;
                Payroll::fundCall { idempotencyKey: self.key_of("deposit", amount), cents }.abi_encode()
            }
            Change::Hire { file } => {
                let mut hires = Vec::new();
                for row in Layout::default().hires(&fs::read(dir.join(file))?)?.rows {
                    let limit = match row.value.limit {
                        Some(limit) => self.amount(limit).await?,
                        None => Bytes::new(),
                    };
                    hires.push(Hire {
                        worker: row.worker,
                        salary: self.amount(row.value.salary).await?,
                        limit,
                    });
                }
                let head = self.client.rpc().header(Tag::Head).await?.number;
                for some in hires.chunks(HIRES_PER_CALL) {
                    let call =
                        Payroll::hireCall { checkedNetRate: 0, rehireUpTo: head, hires: some.to_vec() };
                    self.send(Tx::call(self.firm, &call)).await?;
                }
                return Ok(());
            }
            Change::Pay { file, run, period, only } => {
                let rows = Layout::default().bonuses(&fs::read(dir.join(file))?)?.rows;
                let key = FingerprintKey::new(&self.identity, self.client.network().chain_id, self.firm);
                let start = Start {
                    checkedRun: self.view(Payroll::latestRunCall {}).await?,
                    period: run,
                    periodName: B256::right_padding_from(period.as_bytes()),
                    despiteChange: false,
                };
                let (mut workers, mut bonuses) = (Vec::new(), Vec::new());
                for row in rows.iter().take(only) {
                    workers.push(row.worker);
                    bonuses.push(self.amount(row.value).await?);
                }
                Payroll::payFromFileCall { run, file: key.pay_file(run, &rows), start, workers, bonuses }
                    .abi_encode()
            }
            Change::Salary { worker, amount } => {
                let (version, salary) = (version().await?, self.amount(amount).await?);
                Payroll::setSalaryCall { checkedVersion: version, account: worker, salary }.abi_encode()
            }
            Change::Limit { worker, amount } => {
                let (version, limit) = (version().await?, self.amount(amount).await?);
                Payroll::setLimitCall { checkedVersion: version, account: worker, limit }.abi_encode()
            }
            Change::Rates(rates) => {
                Payroll::setRatesCall { checkedVersion: version().await?, rates_: rates.into() }.abi_encode()
            }
        };
        self.send(Tx::raw(self.firm, call)).await.map(drop)
    }

    async fn create(&mut self, rates: Rates, year: u16) -> Result<()> {
        let (network, employer) = (self.client.network(), self.identity.address());
        let decryption = network.contracts.decryption;
        let arguments = Payroll::constructorCall { decryption, rates_: rates, year_: year }.abi_encode();
        let salt = if self.reference.is_empty() { B256::ZERO } else { keccak256(&self.reference) };
        let (firm, creation) = CODE.create(&network.contracts, employer, arguments, salt);
        if network.registrar.is_some() {
            let _ = self.client.quotas().request(employer).await;
            self.sender.send(self.client.quotas().sponsor(firm)).await?;
        }
        self.firm = firm;
        self.send(creation).await.map(drop)
    }

    fn key_of(&self, action: &'static str, amount: Cents) -> B256 {
        let intent = Intent { action, amount, reference: &self.reference };
        let messages = intent.messages(self.client.network().chain_id, self.firm);
        intent.key(messages.map(|it| self.identity.sign(it.digest)).each_ref().map(|it| it.0.as_slice()))
    }

    async fn view<C: SolCall>(&self, call: C) -> Result<C::Return> {
        Ok(self.client.rpc().call(self.firm, &call, Tag::Finalized).await?)
    }

    async fn amount(&self, cents: Cents) -> Result<Bytes> {
        self.encrypt(cents.0, AMOUNT_LIMBS).await
    }

    async fn encrypt(&self, value: u64, limbs: u8) -> Result<Bytes> {
        Ok(self.client.encrypt(value, limbs, self.firm, self.identity.address()).await?.bytes)
    }

    async fn send(&self, tx: Tx) -> Result<Vec<Log>> {
        Ok(self.sender.send(tx.known_widths()).await?.finalized().await?.logs.clone())
    }
}
