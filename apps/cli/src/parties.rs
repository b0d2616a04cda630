//! Setting up a network among parties that share no secret.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use alloy_primitives::{U256, keccak256, utils::parse_ether};
use anyhow::{Context, Result, anyhow};
use clap::Args;
use serde::Serialize;
use veilpay_chain::{Rpc, SendError, Sender, Tag, Watcher};
use veilpay_localnet::deployment::{self, CommitteeFile, Deployment};
use veilpay_node::{cleartext, identity_file, network_file};
use veilpay_protocol::{Address, B256, Contracts, Identity, KeyNodeInfo};
use veilpay_token::TestDollars;

use crate::{
    exit::Exit,
    money_arg::{shown, units},
    output::Output,
};

/// A billion, in the token's units.
const TEST_DOLLARS: u64 = 1_000_000_000_000_000;
/// A witness follows a step of its clock of up to this much.
const MAX_AHEAD_S: u64 = 60;

#[derive(Args)]
pub struct KeygenArgs {
    /// Where to keep the secret. If the file exists, it is left as it is and its public half is printed
    #[arg(value_name = "FILE")]
    key: PathBuf,
    /// Print the address alone, as for a shell variable
    #[arg(long)]
    address: bool,
    /// For a founding key node: the `backup` folder of its node.toml. Its first dealing key is then made apart from this
    /// secret, and kept there and beside it
    #[arg(long, value_name = "DIR", conflicts_with = "address")]
    backup: Option<PathBuf>,
    /// For a founding key node with no such folder. Whoever steals this secret then gets its share of every epoch
    #[arg(long, conflicts_with_all = ["address", "backup"])]
    decline_backup: bool,
    /// Derive the key from this one, so that one backup brings back the keys of any number of firms
    #[arg(long, value_name = "FILE", requires = "name", conflicts_with_all = ["backup", "decline_backup"])]
    from: Option<PathBuf>,
    /// With --from, which key: letters, digits, dots and hyphens, such as a client's number. Capitals do not count
    #[arg(long = "for", value_name = "NAME", requires = "from", value_parser = key_name)]
    name: Option<String>,
}

/// Only what is typed alike on every machine, since another name gives another key.
fn key_name(text: &str) -> Result<String, &'static str> {
    match !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || ".-".contains(it)) {
        true => Ok(text.to_ascii_lowercase()),
        false => Err("use only the letters a to z, digits, dots and hyphens"),
    }
}

/// Writes the key that `name` has under the one in `from`, unless the file has it already.
fn derive_key(file: &Path, from: &Path, name: &str) -> Result<Identity> {
    let bad = |error: anyhow::Error| Exit::BadInput.because(format!("{error:#}"));
    let secret = identity_file::read(from).map_err(bad)?.reveal();
    let hash = keccak256([b"veilpay/firm-key", secret.as_bytes(), name.as_bytes()].concat());
    let derived = Identity::from_secret(&hash.0)?;
    if !file.exists() {
        identity_file::write(file, &derived)?;
    }
    match identity_file::read(file).map_err(bad)?.address() == derived.address() {
        true => Ok(derived),
        false => {
            Err(Exit::BadInput.because(format!("{} holds another key, and is left as it is", file.display())))
        }
    }
}

/// What a party hands to whoever writes the committee file.
#[derive(Serialize)]
struct PublicHalf {
    address: Address,
    /// Only for a founding key node, which has to choose how its dealing key is kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    sealing_key: Option<B256>,
}

impl fmt::Display for PublicHalf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "address = \"{}\"", self.address)?;
        match self.sealing_key {
            Some(key) => writeln!(f, "sealing_key = \"{key}\""),
            None => writeln!(
                f,
                "# A founding key node also needs a sealing_key: add --backup DIR, or --decline-backup."
            ),
        }
    }
}

pub fn keygen(args: KeygenArgs, output: Output) -> Result<()> {
    let identity = match args.from.as_deref().zip(args.name.as_deref()) {
        Some((from, name)) => derive_key(&args.key, from, name)?,
        None => identity_file::read_or_create(&args.key)?,
    };
    if args.address {
        return output.result(&identity.address());
    }
    let sealing_key = (args.backup.is_some() || args.decline_backup)
        .then(|| veilpay_keynode::founding_key(&identity, &args.key, args.backup.as_deref()))
        .transpose()?;
    output.result(&PublicHalf { address: identity.address(), sealing_key })
}

#[derive(Args)]
pub struct DeployArgs {
    /// The thresholds, the registrar if any, and every member's public half and URL, as docs/deploying.md describes them
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// The ledger's JSON-RPC endpoint. It becomes the network's default one
    #[arg(long, value_name = "URL")]
    ledger: String,
    /// The account that pays for the deployment. It keeps no power, which every node and client verifies
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The network file to write
    #[arg(long, default_value = "network.toml", value_name = "FILE")]
    out: PathBuf,
    /// How long to wait for the contracts to be final
    #[arg(long, default_value_t = 3600, value_name = "SECONDS")]
    timeout: u64,
}

#[derive(Serialize)]
struct Deployed {
    network_file: PathBuf,
    contracts: Contracts,
    /// As the network file names it.
    #[serde(skip_serializing_if = "Option::is_none")]
    registrar: Option<Address>,
}

impl fmt::Display for Deployed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Deployed. Give {} to every party, and gas to every node.", self.network_file.display())
    }
}

pub async fn deploy(args: DeployArgs, output: Output) -> Result<()> {
    let read_inputs = || {
        let name = args.committee.display();
        let text = fs::read_to_string(&args.committee).with_context(|| format!("cannot read {name}"))?;
        let committee: CommitteeFile = toml::from_str(&text).with_context(|| format!("cannot use {name}"))?;
        let blank = committee.clone().on(&args.ledger, Deployment::default());
        blank.validate().with_context(|| format!("cannot use {name}"))?;
        cleartext::check_committees(&blank).with_context(|| format!("cannot use {name}"))?;
        let is_dealing_key = |node: &&KeyNodeInfo| veilpay_cipher::DealingKey::is_usable(&node.sealing_key.0);
        if let Some(KeyNodeInfo { address, .. }) =
            committee.key_nodes.iter().find(|node| !is_dealing_key(node))
        {
            anyhow::bail!(
                "the `sealing_key` of {address} is not one that this release's `veilpay keygen --backup` prints"
            );
        }
        anyhow::ensure!(!args.out.exists(), "{} exists, and may describe a live network", args.out.display());
        Ok((committee, identity_file::read(&args.key)?))
    };
    let (committee, deployer) = read_inputs().map_err(|error| Exit::BadInput.because(error))?;

    if committee.registrar.is_none() {
        output.progress(
            "The file names no registrar, so anyone with enough gas will be able to delay everyone's work",
        );
    }
    let deployer = connect(&args.ledger, deployer).await?;
    veilpay_chain::check_fitness(deployer.rpc()).await.map_err(|error| Exit::BadInput.because(error))?;
    refuse_a_ledger_in_the_future(deployer.rpc()).await.map_err(|error| Exit::BadInput.because(error))?;
    refuse_a_ledger_without_distant_witnesses(deployer.rpc()).await?;
    output.progress("Deploying, and waiting for finality");
    let advice = "No network file was written. Run the same command again; this try has cost only gas";
    let deployment = send_within(args.timeout, advice, deployment::deploy(&deployer, &committee)).await?;
    let registrar = committee.registrar;
    network_file::create(&args.out, &committee.on(&args.ledger, deployment))?;
    output.result(&Deployed { network_file: args.out, contracts: deployment.contracts, registrar })
}

/// The bundled ledger's witnesses may all share one wrong clock. Other chains' blocks may run ahead by design.
async fn refuse_a_ledger_in_the_future(rpc: &Rpc) -> Result<()> {
    let (Ok(head), Ok(true)) = tokio::join!(rpc.header(Tag::Head), rpc.tells_twins_apart()) else {
        return Ok(());
    };
    let ahead_s = head.timestamp.saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
    anyhow::ensure!(
        ahead_s <= MAX_AHEAD_S,
        "the ledger's newest block is {ahead_s} s ahead of this machine's clock, so nothing was deployed. Put the wrong \
         clock right. If that is the ledger's, its blocks keep their date: wait for it, or start a ledger in a new folder"
    );
    Ok(())
}

/// A ledger behind a proxy cannot know that it serves other machines.
async fn refuse_a_ledger_without_distant_witnesses(rpc: &Rpc) -> Result<()> {
    if rpc.each_endpoint().iter().all(|it| cleartext::is_on_this_machine(it.url())) {
        return Ok(());
    }
    let report = crate::status::witnesses(rpc).await.context("cannot ask the ledger for its witnesses");
    if report.map_err(|error| Exit::Down.because(error))?.is_some_and(|it| it.on_this_machine) {
        return Err(Exit::BadInput.because(
            "this ledger's witnesses are on its own machine, so an old snapshot of that machine could replace final \
             blocks. Nothing was deployed. Give it three on other machines, as docs/ledger.md describes",
        ));
    }
    Ok(())
}

#[derive(Args)]
pub struct FundArgs {
    /// Who gets gas money. With none given, every node of the network does, and its registrar
    #[arg(value_name = "ADDRESS")]
    accounts: Vec<Address>,
    /// How much each is to have. Only what is missing is sent, so it is safe to run this again
    #[arg(long, default_value = "100", value_parser = parse_ether)]
    ether: U256,
    /// How many worthless test dollars each is to have [default: a billion on a local network, and none elsewhere]
    #[arg(long, value_parser = units, requires = "accounts")]
    dollars: Option<u64>,
    /// The account that pays
    #[arg(long, default_value = ".veilpay/funder.key", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    network: crate::network_arg::NetworkArg,
    /// How long to wait for the transfers to be final
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u64,
}

#[derive(Serialize)]
struct Funded {
    accounts: Vec<Address>,
    #[serde(skip)]
    are_nodes: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<Address>,
}

impl fmt::Display for Funded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // An unset shell variable gets here too, and must not look like what was meant.
        if self.are_nodes {
            return write!(f, "No address was given, so the {} nodes were funded.", self.accounts.len());
        }
        self.accounts.iter().try_for_each(|account| writeln!(f, "Funded {account}"))
    }
}

pub async fn fund(args: FundArgs, output: Output) -> Result<()> {
    let network = args.network.read()?;
    let funder = identity_file::read(&args.key).map_err(|error| Exit::BadInput.because(error))?;
    let mut accounts = args.accounts;
    let are_nodes = accounts.is_empty();
    let funder = connect(&network.ledger, funder).await?;
    if are_nodes {
        let (network, _) =
            funder.rpc().sitting(&network, Tag::Head).await.map_err(|error| Exit::Down.because(error))?;
        accounts.extend(network.operators.iter().map(|node| node.address));
        accounts.extend(network.key_nodes.iter().map(|node| node.address));
        accounts.extend(network.gateways.iter().map(|node| node.address));
        let registrar =
            veilpay_client::Quotas::new(funder.rpc().clone(), &network).as_registrar(Tag::Head).await;
        accounts.extend(registrar.map_err(|error| Exit::Down.because(error))?.1);
    }
    let advice = "Run the same command again; nobody is funded twice";
    send_within(args.timeout, advice, deployment::top_up(&funder, &accounts, args.ether)).await?;
    let dollars = TestDollars::of(&network.contracts, funder.address());
    let is_default = network.token == Some(dollars.token);
    let amount = args.dollars.or((is_default && !are_nodes).then_some(TEST_DOLLARS));
    if let Some(amount) = amount {
        let give = async {
            dollars.create(&funder).await?;
            Ok(dollars.top_up(&funder, &accounts, amount).await?)
        };
        send_within(args.timeout, advice, give).await?;
        output.progress(format!(
            "Each has {} in test dollars, for the token {}",
            shown(amount),
            dollars.token
        ));
    }
    output.result(&Funded { accounts, are_nodes, token: amount.map(|_| dollars.token) })
}

/// Runs work that sends several transactions. Only the ledger's own verdict on one of them ends it with another code
/// than that for an unknown outcome, since a read may fail between any two.
pub async fn send_within<T>(
    timeout_s: u64,
    advice: &str,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let outcome = tokio::time::timeout(Duration::from_secs(timeout_s), work).await;
    outcome.unwrap_or_else(|_| Err(anyhow!("it was not final after {timeout_s} s"))).map_err(|error| {
        match error.downcast_ref() {
            Some(SendError::InsufficientFunds { .. } | SendError::Reverted(_) | SendError::Refused(_)) => {
                Exit::Refused.because(error)
            }
            Some(SendError::TooDear { .. }) => Exit::Delayed.because(error),
            Some(SendError::Halted(_)) => Exit::Alarm.because(error),
            _ => Exit::Unknown.because(format!("the outcome is unknown ({error:#}). {advice}")),
        }
    })
}

pub async fn connect(ledger: &str, account: Identity) -> Result<Sender> {
    // Anvil can lack a final block for some blocks after a reorganization.
    const PATIENCE: Duration = Duration::from_secs(15);
    let (rpc, began) = (Rpc::new(ledger)?, tokio::time::Instant::now());
    let watcher = loop {
        match Watcher::start(rpc.clone()).await {
            Err(veilpay_chain::RpcError::Missing) if began.elapsed() < PATIENCE => {
                tokio::time::sleep(PATIENCE / 60).await
            }
            started => break started,
        }
    };
    let watcher = watcher.context("cannot reach the ledger").map_err(|error| Exit::Down.because(error))?;
    Ok(Sender::new(&watcher, Arc::new(account)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_secret_always_gives_a_name_the_same_key_and_replaces_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let [bureau, acme, beta] = ["bureau", "acme", "beta"].map(|it| dir.path().join(it));
        identity_file::write(&bureau, &Identity::from_secret(&B256::with_last_byte(1).0).unwrap()).unwrap();
        let derive = |file, name| derive_key(file, &bureau, &key_name(name).unwrap()).map(|it| it.address());
        // Firms depend on this address for good.
        let known: Address = "0xb14D8BCA5a3Ce4a6C42923132459bcF7A019fA7b".parse().unwrap();
        assert_eq!([derive(&acme, "Acme-7").unwrap(), derive(&acme, "acme-7").unwrap()], [known; 2]);
        assert_ne!(derive(&beta, "acme-8").unwrap(), known);
        assert!(derive(&acme, "acme-8").is_err() && derive(&bureau, "acme-7").is_err());
        assert_eq!(identity_file::read(&acme).unwrap().address(), known);
        assert!(key_name("Café").is_err() && key_name("a b").is_err() && key_name("").is_err());
    }
}
