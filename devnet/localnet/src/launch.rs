//! From a node's plan to its files and its command line.

use std::{net::SocketAddr, path::Path, process::Command};

use anyhow::{Context, Result};
use veilpay_node::{NodeConfig, network_file};
use veilpay_protocol::Network;

use crate::plan::{REPLICAS_SECRET, RegistrarPlan};
use crate::{NodeId, NodePlan, Pad, Plan, Role};

const CHAIN_ID: u64 = 31_415;

/// The role's subcommand, which is also the name of its table in `node.toml`.
fn subcommand(role: Role) -> &'static str {
    match role {
        Role::Key => "keynode",
        other => other.name(),
    }
}

pub(crate) fn command(plan: &Plan, node: &NodePlan) -> Command {
    let mut command = Command::new(&plan.options().binary);
    command.arg(subcommand(node.id.role));
    if node.id.role != Role::Ledger {
        command.arg("--config").arg(node.config_file());
        return command;
    }

    command.arg("--data").arg(node.data_dir());
    let mut flag = |name: &str, value: &dyn ToString| {
        command.arg(name).arg(value.to_string());
    };
    flag("--listen", &node.listen);
    flag("--chain-id", &CHAIN_ID);
    flag("--block-ms", &plan.options().block_ms);
    flag("--fund", &plan.funder().address());
    flag("--witness-beside", &plan.witness_dir().display());
    let url_of = |peer: &NodePlan| node.peer_urls.get(&peer.id).unwrap_or(&peer.url).clone();
    plan.controls.get(node.id.index).inspect(|address| flag("--control", address));
    let replicas: Vec<_> = plan.nodes_of(Role::Ledger).map(url_of).collect();
    if replicas.len() > 1 {
        flag("--replicas", &replicas.join(","));
        flag("--seat", &node.id.index);
        flag("--secret-file", &plan.dir().join(REPLICAS_SECRET).display());
    }
    command
}

/// The `node.toml` that is there, with whatever its owner has set, or else a new one. Only the address is ours to say.
fn config_at(file: &Path, listen: SocketAddr) -> Result<NodeConfig> {
    Ok(match file.try_exists()? {
        true => NodeConfig { listen, ..NodeConfig::read(file)? },
        false => NodeConfig::new("../network.toml", listen),
    })
}

/// Brings the registrar's `node.toml` up to date.
pub(crate) fn registrar_command(plan: &Plan, registrar: &RegistrarPlan) -> Result<Command> {
    let file = registrar.dir.join("node.toml");
    config_at(&file, registrar.listen)?.write(&file)?;
    let mut command = Command::new(&plan.options().binary);
    command.args(["registrar", "--config"]).arg(file);
    Ok(command)
}

/// Brings `node.toml` of an operator, key node or gateway up to date, and writes its own network file if it needs one.
pub(crate) fn configure(plan: &Plan, node: &NodePlan, network: &Network) -> Result<()> {
    let file = node.config_file();
    let mut config = config_at(&file, node.listen)?;
    let detour = node.ledger_url.as_ref().or_else(|| node.peer_urls.get(&NodeId::LEDGER));
    let required = (node.id.role == Role::Key).then(|| network.ledger.clone());
    config.ledger = detour.cloned().or(config.ledger).or(required);
    // All of a local network's keys are on one disk.
    config.decline_backup = node.id.role == Role::Key;
    config.tls = node.tls.clone().or(config.tls);
    if plan.is_newcomer(node.id) {
        config.url = Some(node.url.clone());
    }
    if !node.peer_urls.is_empty() {
        config.network = "network.toml".into();
        let own = plan.network(&node.peer_urls, network.into());
        network_file::write(&node.dir.join(&config.network), &own)?;
    }
    let mut settings = match node.id.role {
        Role::Operator => toml::Table::try_from(plan.options().pad)?,
        // They share one machine, and each would size itself for all of it.
        Role::Key => toml::toml! { cores = 4 },
        _ => toml::Table::new(),
    };
    let role = subcommand(node.id.role);
    if let Some(kept) = config.roles.remove(role) {
        let kept: toml::Table =
            kept.try_into().with_context(|| format!("bad [{role}] table in {}", file.display()))?;
        settings.extend(kept);
    }
    settings.extend(node.settings.clone());
    config.roles.insert(role.into(), settings.into());
    config.write(&file)
}

/// Takes out of the key nodes' files the endpoints that an earlier start put there, since ports can change.
/// Call it while the network file still names them.
pub(crate) fn forget_earlier_ledger(plan: &Plan) -> Result<()> {
    let Some(earlier) = &plan.earlier else { return Ok(()) };
    for file in plan.config_files_of(Role::Key).filter(|file| file.exists()) {
        let mut config = NodeConfig::read(&file)?;
        if config.ledger.take_if(|named| *named == earlier.ledger).is_some() {
            config.write(&file)?;
        }
    }
    Ok(())
}

/// Changes the costs in an operator's `node.toml`. A running one reads them on SIGHUP.
pub fn rewrite_pad(config_file: &Path, pad: Pad) -> Result<()> {
    let mut config = NodeConfig::read(config_file)?;
    if let Some(toml::Value::Table(settings)) = config.roles.get_mut(subcommand(Role::Operator)) {
        settings.extend(toml::Table::try_from(pad)?);
    }
    config.write(config_file)
}
