//! `veilpay quota`: for sponsors, and for the registrar.

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand, value_parser};
use serde::Serialize;
use veilpay_chain::{Rpc, Sender, Tag, Tx, verify_network};
use veilpay_client::{Bucket, Prices, Quota, Quotas, RequestQuotaError};
use veilpay_node::identity_file;
use veilpay_payroll::Error;
use veilpay_protocol::abi::Executor::{nominateCall, roundCall};
use veilpay_protocol::{Address, Network};

use crate::{
    exit::Exit,
    network_arg::NetworkArg,
    output::{Output, note_final_block},
    parties,
};

const FINALITY_POLL: Duration = Duration::from_millis(250);
/// Whoever happens to come last also pays for the replacement.
const REPLACEMENT_GAS: u64 = 20_000;

#[derive(Subcommand)]
pub enum Command {
    /// Show the quota that pays for a contract or an account, and the prices
    Show(Subject),
    /// Ask the registrar for a quota, on a network whose registrar grants on request
    Request {
        #[command(flatten)]
        subject: Subject,
        /// How long to wait for the quota to be final
        #[arg(long, default_value_t = 120, value_name = "SECONDS")]
        timeout: u64,
    },
    /// Agree to pay for a contract's operations from your quota. The contract must name you as its sponsor
    Sponsor {
        /// The contract's address
        contract: Address,
        #[command(flatten)]
        signer: Signer,
    },
    /// As the registrar: give a sponsor a full bucket, in place of any that it has
    Set {
        /// An employer, another sponsor, or a contract that pays for itself
        sponsor: Address,
        /// The most that the bucket holds. A payment takes 0.28; 0 is no quota
        #[arg(long, value_name = "CORE_SECONDS", value_parser = milliseconds)]
        capacity: u64,
        /// What it gains each second; 0 is a quota given once
        #[arg(long, value_name = "CORE_SECONDS", value_parser = milliseconds)]
        refill: u64,
        #[command(flatten)]
        signer: Signer,
    },
    /// As the registrar: set what each operation takes from a quota. Make that what it costs an operator
    Prices {
        /// An addition, a subtraction, a negation or a constant
        #[arg(long, value_name = "MS", value_parser = value_parser!(u32).range(1..))]
        add: u32,
        /// A multiplication or a fold
        #[arg(long, value_name = "MS", value_parser = value_parser!(u32).range(1..))]
        mul: u32,
        /// An encrypted input
        #[arg(long, value_name = "MS", value_parser = value_parser!(u32).range(1..))]
        input: u32,
        #[command(flatten)]
        signer: Signer,
    },
    /// As a key node: name the registrar's next key. It takes over once a threshold of key nodes have
    Registrar {
        /// The next key's address. Name the present key to take your word back
        address: Address,
        #[command(flatten)]
        signer: Signer,
    },
}

#[derive(Serialize)]
struct Nomination {
    registrar: Address,
    nominee: Address,
}

impl fmt::Display for Nomination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { registrar, nominee } = self;
        match registrar == nominee {
            true => write!(f, "The registrar is {registrar}."),
            false => write!(
                f,
                "You have named {nominee}. The registrar is still {registrar}, until more key nodes have."
            ),
        }
    }
}

#[derive(Args)]
pub struct Subject {
    /// A firm, another contract, or a sponsor
    #[arg(env = "VEILPAY_PAYROLL", value_name = "ADDRESS")]
    account: Address,
    #[command(flatten)]
    network: NetworkArg,
}

#[derive(Args)]
pub struct Signer {
    /// Your own key, as `veilpay keygen` made it
    #[arg(long, env = "VEILPAY_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    network: NetworkArg,
    /// How long to wait for the change to be final
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u64,
}

#[derive(Serialize)]
struct Standing {
    /// None on a network without a registrar.
    quota: Option<Quota>,
    prices: Prices,
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.quota {
            Some(quota) => write!(f, "{quota}\n{}", self.prices),
            None => write!(f, "This network has no registrar, so all work is covered."),
        }
    }
}

/// What `set` has left an account.
#[derive(Serialize)]
struct Granted {
    #[serde(flatten)]
    own: Quota,
    /// The sponsor's quota, if that pays for the account's work in place of its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    draws_on: Option<Quota>,
}

impl fmt::Display for Granted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.draws_on {
            None => write!(f, "{}", self.own),
            Some(paying) => write!(
                f,
                "{} does not draw on its own quota, but on that of its sponsor, which is unchanged. To limit it, \
                 set the quota of {}.\n{paying}",
                self.own.sponsor, paying.sponsor
            ),
        }
    }
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Show(Subject { account, network }) => {
            let network = network.read()?;
            let rpc = Rpc::new(&network.ledger)?;
            verify_network(&rpc, &network).await?;
            note_final_block(&rpc).await.map_err(Error::from)?;
            output.figures(&standing(&Quotas::new(rpc, &network), account).await?)
        }
        Command::Request { subject: Subject { account, network }, timeout } => {
            let quotas = connect(&network.read()?, timeout).await?;
            if let Some(quota) = quotas.paying_for(account).await.map_err(Error::from)? {
                quotas.request(quota.sponsor).await.map_err(|error| match error {
                    RequestQuotaError::NotOnRequest => Exit::Refused.because(error),
                    RequestQuotaError::Unanswered(_) => Exit::Down.because(error),
                })?;
                let finality = async {
                    while !matches!(quotas.is_final(quota.sponsor).await, Ok(true)) {
                        tokio::time::sleep(FINALITY_POLL).await;
                    }
                };
                wait_for(finality, timeout, output).await?;
            }
            output.result(&standing(&quotas, account).await.map_err(Error::after_change)?)
        }
        Command::Sponsor { contract, signer } => {
            let quotas = signer.transact(false, output, |quotas| quotas.sponsor(contract)).await?;
            // As for a new firm. A registrar that chooses gives none, which the standing then shows.
            if let Ok(Some(quota)) = quotas.paying_for(contract).await
                && quota.sponsor != contract
                && quota.bucket.capacity_ms == 0
            {
                _ = quotas.request(quota.sponsor).await;
            }
            output.result(&standing(&quotas, contract).await.map_err(Error::after_change)?)
        }
        Command::Set { sponsor, capacity, refill, signer } => {
            let bucket = Bucket { capacity_ms: capacity, refill_ms_per_s: refill };
            let quotas = signer.transact(true, output, |quotas| quotas.set_quota(sponsor, bucket)).await?;
            output.result(&granted(&quotas, sponsor).await.map_err(Error::after_change)?)
        }
        Command::Prices { add, mul, input, signer } => {
            let prices = Prices { add_ms: add, mul_ms: mul, input_ms: input };
            signer.transact(true, output, |quotas| quotas.set_prices(prices)).await?;
            output.result(&prices)
        }
        Command::Registrar { address, signer } => output.result(&nominate(address, &signer, output).await?),
    }
}

async fn nominate(nominee: Address, signer: &Signer, output: Output) -> Result<Nomination> {
    ensure!(!nominee.is_zero(), Exit::BadInput.because("the zero address cannot be the registrar"));
    let (network, sender, quotas) = signer.connect().await?;
    let (quotas, present) = quotas.as_registrar(Tag::Head).await.map_err(Error::from)?;
    let fixed = || {
        Exit::Refused.because("this network's registrar cannot be replaced until it runs this release's code")
    };
    let (contract, present) = quotas.nominations().zip(present).ok_or_else(fixed)?;
    ensure!(
        nominee != contract,
        Exit::BadInput.because(format!(
            "{contract} is the contract that names the registrar. The present key is {present}"
        ))
    );
    let rpc = sender.rpc();
    let (sitting, _) = rpc.sitting(&network, Tag::Head).await.map_err(Error::from)?;
    ensure!(
        sitting.key_node_index(sender.address()).is_some(),
        Exit::Refused.because(format!("{} is not a key node", sender.address()))
    );
    let seen = rpc.call(contract, &roundCall {}, Tag::Head).await.map_err(Error::from)?;
    let tx = Tx::call(contract, &nominateCall { key: nominee, seen }).spare_gas(REPLACEMENT_GAS);
    signer.send(&sender, tx, output).await?;
    let found = quotas.as_registrar(Tag::Finalized).await;
    let (_, registrar) = found.map_err(|error| Error::from(error).after_change())?;
    Ok(Nomination { registrar: registrar.unwrap_or_default(), nominee })
}

async fn connect(network: &Network, timeout_s: u64) -> Result<Quotas> {
    let timeout = Duration::from_secs(timeout_s);
    let rpc = Rpc::new(&network.ledger)?.within(timeout);
    verify_network(&rpc, network).await?;
    Ok(Quotas::new(rpc, network).within(timeout))
}

async fn standing(quotas: &Quotas, account: Address) -> Result<Standing, Error> {
    let (quota, prices) = tokio::try_join!(quotas.paying_for(account), quotas.prices())?;
    Ok(Standing { quota, prices })
}

async fn granted(quotas: &Quotas, account: Address) -> Result<Granted, Error> {
    let (own, paying) = tokio::try_join!(quotas.of(account), quotas.paying_for(account))?;
    Ok(Granted { own, draws_on: paying.filter(|it| it.sponsor != account) })
}

async fn wait_for<T>(finality: impl Future<Output = T>, timeout_s: u64, output: Output) -> Result<T> {
    output.progress("Waiting for finality");
    let unknown = |_| Exit::Unknown.because("the outcome is unknown; `veilpay quota show` will tell");
    tokio::time::timeout(Duration::from_secs(timeout_s), finality).await.map_err(unknown)
}

impl Signer {
    /// Returns once the transaction is final.
    async fn transact(
        &self,
        as_registrar: bool,
        output: Output,
        tx: impl Fn(&Quotas) -> Tx,
    ) -> Result<Quotas> {
        let (_, sender, mut quotas) = self.connect().await?;
        if as_registrar {
            let key;
            (quotas, key) = quotas.as_registrar(Tag::Head).await.map_err(Error::from)?;
            let (key, account) = (key.unwrap_or_default(), sender.address());
            ensure!(key == account, Exit::Refused.because(format!("the registrar is {key}, not {account}")));
        }
        if let Some(first) = quotas.of_first_executor() {
            self.send(&sender, tx(&first), output).await?;
        }
        self.send(&sender, tx(&quotas), output).await.map(|()| quotas)
    }

    async fn connect(&self) -> Result<(Network, Sender, Quotas)> {
        let identity = identity_file::read(&self.key).map_err(|error| Exit::BadInput.because(error))?;
        let network = self.network.read()?;
        ensure!(
            network.registrar.is_some(),
            Exit::Refused.because("this network has no registrar, and so no quotas")
        );
        let quotas = connect(&network, self.timeout).await?;
        let sender = parties::connect(&network.ledger, identity).await?;
        Ok((network, sender, quotas))
    }

    async fn send(&self, sender: &Sender, tx: Tx, output: Output) -> Result<()> {
        let pending = sender.send(tx).await.map_err(Error::from)?;
        wait_for(pending.finalized(), self.timeout, output).await?.map_err(Error::from)?;
        Ok(())
    }
}

fn milliseconds(seconds: &str) -> Result<u64> {
    let (seconds, most) = (seconds.parse::<f64>()?, 1e12);
    ensure!(seconds == 0.0 || (0.001..=most).contains(&seconds), "it must be 0, or from 0.001 to {most}");
    Ok((seconds * 1e3).round() as u64)
}
