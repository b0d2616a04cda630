//! `veilpay network`: bringing a network to a new release.

use std::{fmt, path::PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Serialize;
use veilpay_chain::{RpcError, VerifyError, verify_network};
use veilpay_localnet::{deployment::default_change_delay_s, earlier_upgrade, release, upgrade};
use veilpay_node::{identity_file, network_file};
use veilpay_protocol::{Address, Contracts};

use crate::{
    exit::Exit,
    network_arg::NetworkArg,
    output::Output,
    parties::{connect, send_within},
};

#[derive(Subcommand)]
pub enum Command {
    /// Upgrade a network of the first release, once its nodes are stopped. One party does this, and hands the new
    /// file to all others. Every value, grant and app stays. `veilpay up` does it for its own folder
    Upgrade(UpgradeArgs),
    /// Put this program's code for the contracts on the ledger. It runs once the key nodes have approved it with
    /// `veilpay committee release`
    DeployCode(DeployCodeArgs),
}

#[derive(Args)]
pub struct DeployCodeArgs {
    #[command(flatten)]
    network: NetworkArg,
    /// The account that pays. It gains no power
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How long to wait for finality
    #[arg(long, default_value_t = 3600, value_name = "SECONDS")]
    timeout: u64,
}

#[derive(Args)]
pub struct UpgradeArgs {
    /// The network file of the first release, or that of an upgrade which a restore has undone. It is left as it is.
    /// If the ledger has another upgrade that key nodes have used, that one's file is written
    #[arg(long, env = "VEILPAY_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// The new network file to write. If it is there already, the upgrade that it describes is finished
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The account that pays. It keeps no power, which every node and client verifies
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The time from the approval of new members or code until the change. It is fixed for good [default: two days,
    /// or that of the undone upgrade]
    #[arg(long, value_name = "SECONDS")]
    change_delay: Option<u32>,
    /// How long to wait for each of the two steps to be final
    #[arg(long, default_value_t = 3600, value_name = "SECONDS")]
    timeout: u64,
}

#[derive(Serialize)]
struct Upgraded {
    network_file: PathBuf,
    contracts: Contracts,
}

impl fmt::Display for Upgraded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Upgraded. Give {} to every party. Nodes start on their old folders.",
            self.network_file.display()
        )
    }
}

#[derive(Serialize)]
struct Deployed {
    release: Address,
}

impl fmt::Display for Deployed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "The code is on the ledger, and nothing runs it yet. Key nodes approve it with:")?;
        writeln!(f, "  veilpay committee release {}", self.release)
    }
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Upgrade(args) => upgrade_first_release(args, output).await,
        Command::DeployCode(args) => deploy_code(args, output).await,
    }
}

async fn deploy_code(args: DeployCodeArgs, output: Output) -> Result<()> {
    let network = args.network.read()?;
    let payer = identity_file::read(&args.key).map_err(|error| Exit::BadInput.because(error))?;
    let payer = connect(&network.ledger, payer).await?;
    verify_network(payer.rpc(), &network).await?;
    output.progress("Deploying, and waiting for finality");
    let advice = "Run the same command again; this try has cost only gas";
    let release = send_within(args.timeout, advice, release::deploy(&payer)).await?;
    output.result(&Deployed { release })
}

async fn upgrade_first_release(args: UpgradeArgs, output: Output) -> Result<()> {
    let is_upgraded = || anyhow::anyhow!("{} is of this release already", args.network.display());
    let read_inputs = || {
        let old = network_file::read_of_any_release(&args.network)?;
        anyhow::ensure!(old.contracts.founding.is_some(), is_upgraded());
        let begun =
            args.out.try_exists()?.then(|| network_file::read_of_any_release(&args.out)).transpose()?;
        let is_its_upgrade =
            begun.as_ref().is_none_or(|new| new.label() == old.label() && !new.needs_upgrade());
        anyhow::ensure!(is_its_upgrade, "{} exists, and is not this network's upgrade", args.out.display());
        if let Some(fixed) = begun.as_ref().map(|new| new.contracts.change_delay_s) {
            anyhow::ensure!(
                args.change_delay.is_none_or(|asked| asked == fixed),
                "{} describes an upgrade with a delay of {fixed} s. If no node has started with it, delete it and \
                 every copy of it, and run this again",
                args.out.display()
            );
        }
        Ok((old, begun, identity_file::read(&args.key)?))
    };
    let (old, begun, payer) = read_inputs().map_err(|error| Exit::BadInput.because(error))?;
    let payer = connect(&old.ledger, payer).await?;
    let found = match begun {
        Some(_) => None,
        None => earlier_upgrade::find(payer.rpc(), &old).await.map_err(refusal_or_outage)?,
    };
    if let Some(found) = &found {
        let fixed = found.contracts.change_delay_s;
        if found.contracts == old.contracts {
            return Err(Exit::BadInput.because(is_upgraded()));
        }
        if args.change_delay.is_some_and(|asked| asked != fixed) {
            return Err(Exit::BadInput
                .because(format!("the ledger has an upgrade already, with a delay of {fixed} s")));
        }
        output.progress("The ledger has an upgrade that key nodes have used, so no other is made");
        network_file::create(&args.out, found)?;
    }

    let network = match begun.or(found) {
        Some(network) => {
            verify_network(payer.rpc(), &network).await.map_err(|error| refusal_or_outage(error.into()))?;
            network
        }
        None => {
            let (delay_s, old) = match old.needs_upgrade() {
                true => (default_change_delay_s(), old),
                false => {
                    let undone =
                        upgrade::undone_by_a_restore(payer.rpc(), &old).await.map_err(refusal_or_outage)?;
                    (
                        old.contracts.change_delay_s,
                        undone.ok_or_else(|| Exit::BadInput.because(is_upgraded()))?,
                    )
                }
            };
            let running = upgrade::check(payer.rpc(), &old).await.map_err(refusal_or_outage)?;
            if !running.is_empty() {
                output.progress(format!(
                    "Operators {running:?} still run, so they may have to copy their stores again"
                ));
            }
            output.progress("Deploying, and waiting for finality");
            let delay_s = args.change_delay.unwrap_or(delay_s);
            let advice =
                "No network file was written. Run the same command again; this try has cost only gas";
            let network = send_within(args.timeout, advice, upgrade::deploy(&payer, &old, delay_s)).await?;
            network_file::create(&args.out, &network)?;
            network
        }
    };
    output.progress("Nodes can start now. Carrying the old checkpoints over");
    send_within(args.timeout, "Run the same command again", upgrade::carry(&payer, &network)).await?;
    output.result(&Upgraded { network_file: args.out, contracts: network.contracts })
}

/// A ledger that gave no verdict has refused nothing.
fn refusal_or_outage(error: anyhow::Error) -> anyhow::Error {
    let of_ledger = match error.downcast_ref() {
        Some(VerifyError::Ledger(error)) => Some(error),
        _ => error.downcast_ref(),
    };
    let exit = if of_ledger.is_some_and(RpcError::is_transient) { Exit::Down } else { Exit::Refused };
    exit.because(error)
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn a_ledger_that_fails_during_the_checks_is_down_and_has_refused_nothing() {
        let code = |error| Exit::stated_in(&refusal_or_outage(error)).map(|exit| exit as u8);
        assert_eq!(code(anyhow!(RpcError::TimedOut).context("cannot read the network's key")), Some(6));
        assert_eq!(code(VerifyError::Ledger(RpcError::TimedOut).into()), Some(6));
        assert_eq!(code(VerifyError::WrongUpgrade.into()), Some(4));
        assert_eq!(code(anyhow!("operators still run")), Some(4));
    }
}
