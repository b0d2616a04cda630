//! `veilpay committee`: who sits, and the key nodes' approval of changes.

mod history;
mod proposal;
mod report;

use std::{fmt, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use serde::Serialize;
use veilpay_chain::{Rpc, Sender, Tag, Tx, verify_network};
use veilpay_localnet::changes;
use veilpay_node::{cleartext::is_safe_for_credentials, identity_file};
use veilpay_protocol::{Address, Network, abi::Committees::withdrawCall};

pub use self::report::{Underway, sitting};
use crate::{
    exit::Exit,
    network_arg::NetworkArg,
    output::Output,
    parties::{connect, send_within},
};

#[derive(Subcommand)]
pub enum Command {
    /// Show who sits, how far a change has come, and who is missing from it
    Show {
        #[command(flatten)]
        network: NetworkArg,
    },
    #[command(flatten)]
    Approve(Proposal),
    /// Take back your approval of a change that has not reached the threshold
    Withdraw(KeyNodeArgs),
}

/// A threshold of key nodes each run the same command. The nodes do the rest.
#[derive(Subcommand)]
pub enum Proposal {
    /// Approve giving seats of one committee to newcomers
    Replace {
        /// A member's address and its successor's
        #[arg(value_name = "OLD=NEW", required = true, value_parser = pair)]
        seats: Vec<(Address, Address)>,
        #[command(flatten)]
        by: KeyNodeArgs,
    },
    /// Approve further seats, or spares
    Add {
        /// The committee
        role: Seat,
        /// The newcomers
        #[arg(value_name = "ADDRESS", required = true)]
        members: Vec<Address>,
        #[command(flatten)]
        threshold: ThresholdArg,
        #[command(flatten)]
        by: KeyNodeArgs,
    },
    /// Approve giving up seats of one committee, or dismissing spares
    Remove {
        /// Those who leave
        #[arg(value_name = "ADDRESS", required = true)]
        members: Vec<Address>,
        #[command(flatten)]
        threshold: ThresholdArg,
        #[command(flatten)]
        by: KeyNodeArgs,
    },
    /// Approve new shares for the same key nodes. It has no delay, and cancels any change that is under way
    Refresh {
        #[command(flatten)]
        by: KeyNodeArgs,
    },
    /// Approve running this program's code in the network's contracts, and in every firm and token
    Release {
        /// What `veilpay network deploy-code` printed
        #[arg(value_name = "ADDRESS")]
        factory: Address,
        #[command(flatten)]
        by: KeyNodeArgs,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Seat {
    Operator,
    Keynode,
    /// An operator that waits for the seat of an absent or lying one
    Spare,
}

#[derive(Args)]
pub struct ThresholdArg {
    /// How many of the new committee must agree [default: the fewest above two thirds]
    #[arg(long, value_name = "COUNT")]
    threshold: Option<u8>,
}

#[derive(Args)]
pub struct KeyNodeArgs {
    /// Your key node's identity key
    #[arg(long, default_value = "identity.key", value_name = "FILE")]
    key: PathBuf,
    // Off by default. Gain: a change can be approved although it has a cost, such as cancelling another. Why
    // off: a slip would have that cost unasked. Turn on: after reading what the command names. See
    // journal/housekeeping.md.
    /// Go on despite the consequences that the command names
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    network: NetworkArg,
    /// Your own ledger endpoint, from which the present members are read [default: the network file's]
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
    /// How long to wait for finality
    #[arg(long, default_value_t = 3600, value_name = "SECONDS")]
    timeout: u64,
}

fn pair(text: &str) -> Result<(Address, Address)> {
    let (old, new) = text.split_once('=').context("it has no `=`")?;
    Ok((old.parse()?, new.parse()?))
}

impl KeyNodeArgs {
    async fn connect(&self) -> Result<(Sender, Network)> {
        let file = self.network.read()?;
        let identity = identity_file::read(&self.key).map_err(|error| Exit::BadInput.because(error))?;
        let sender = connect(self.ledger.as_ref().unwrap_or(&file.ledger), identity).await?;
        verify_network(sender.rpc(), &file).await?;
        let network = sender.rpc().sitting_with_urls(&file, Tag::Finalized, is_safe_for_credentials).await?;
        match network.key_node_index(sender.address()) {
            Some(_) => Ok((sender, network)),
            None => Err(Exit::Refused
                .because(format!("{} is not a key node, and only they approve changes", sender.address()))),
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum Outcome {
    Approved { approvals: usize, needed: usize, missing: Vec<Address> },
    UnderWay,
    Done,
    Withdrawn,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Approved { approvals, needed, missing } => {
                writeln!(
                    f,
                    "Approved. It has {approvals} of the {needed} approvals that it needs. These have not given theirs:"
                )?;
                missing.iter().try_for_each(|node| writeln!(f, "  {node}"))
            }
            Self::UnderWay => {
                write!(f, "Enough key nodes have approved. `veilpay committee show` says how far it is.")
            }
            Self::Done => write!(f, "The network is already as you ask. Nothing was sent."),
            Self::Withdrawn => write!(f, "You now approve no change."),
        }
    }
}

const ADVICE: &str = "Run the same command again";
const HOW_TO_CALL_OFF: &str =
    "To call it off, a threshold of key nodes each run `veilpay committee refresh --yes`";
const JUST_CHANGED: &str = "a change has just ended; `veilpay committee show` says who sits now";

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Show { network } => {
            let file = network.read()?;
            let rpc = Rpc::new(&file.ledger)?;
            verify_network(&rpc, &file).await?;
            output.result(&report::Report::read(&rpc, &file).await?)
        }
        Command::Approve(proposal) => output.result(&approve(proposal, output).await?),
        Command::Withdraw(by) => {
            let (sender, network) = by.connect().await?;
            let tx = Tx::call(network.contracts.committees, &withdrawCall);
            send_within(by.timeout, ADVICE, async { Ok(sender.send(tx).await?.finalized().await?) }).await?;
            // The making of the key is number 0, and nobody has approved that.
            if let Some((serial @ 1.., _)) = changes::under_way(sender.rpc(), &network).await? {
                return Err(Exit::Refused.because(format!(
                    "you now approve no further change, but change {serial} is under way, and goes on. {HOW_TO_CALL_OFF}"
                )));
            }
            ensure!(!sender.rpc().is_outdated(&network).await?, Exit::Refused.because(JUST_CHANGED));
            output.result(&Outcome::Withdrawn)
        }
    }
}

async fn approve(proposal: Proposal, output: Output) -> Result<Outcome> {
    let (Proposal::Replace { by, .. }
    | Proposal::Add { by, .. }
    | Proposal::Remove { by, .. }
    | Proposal::Refresh { by }
    | Proposal::Release { by, .. }) = &proposal;
    let (sender, network) = by.connect().await?;
    let rpc = sender.rpc();
    let Some(change) = proposal.left_to_do(rpc, &network).await? else { return Ok(Outcome::Done) };
    let consequences = proposal::consequences(rpc, &network, &change).await?;
    if !consequences.is_empty() && !by.yes {
        return Err(Exit::BadInput.because(format!(
            "nothing was sent. If you mean this, add --yes:\n  {}",
            consequences.join("\n  ")
        )));
    }
    for member in proposal::with_spent_keys(rpc, &network, &change).await? {
        output.progress(format!(
            "Warning: {member} has not registered a fresh dealing key. Unless it does first, a thief of its disk \
             gets its new share too"
        ));
    }
    output.progress("Approving, and waiting for finality");
    send_within(by.timeout, ADVICE, changes::approve(&sender, &network, &change)).await?;

    let approvers = changes::approvers(rpc, &network, &change).await?;
    // Approvals are spent by reaching the threshold.
    if !approvers.contains(&sender.address()) {
        return match changes::is_latest(rpc, &network, &change).await? {
            true => Ok(Outcome::UnderWay),
            false => Err(Exit::Refused
                .because("another change was approved first, which voids the approvals of this one")),
        };
    }
    let missing = network.key_nodes.iter().map(|node| node.address).filter(|node| !approvers.contains(node));
    Ok(Outcome::Approved {
        approvals: approvers.len(),
        needed: network.key_nodes.threshold,
        missing: missing.collect(),
    })
}
