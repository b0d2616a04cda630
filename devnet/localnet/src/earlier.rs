//! What an earlier start has left in a network's folder.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use veilpay_chain::Rpc;
use veilpay_node::identity_file;
use veilpay_protocol::{Address, Network};

use crate::{
    Ledger, NodeId, Options, Plan, Registrar, Role, earlier_upgrade,
    plan::{CONFIG_FILE, FUNDER_FILE, IDENTITY_FILE, REGISTRAR_DIR, REPLICAS_SECRET},
    upgrade::{has_code, undone_by_a_restore},
};

/// If the ledger does not have the file's upgrade from the first release, goes to the one that it has, or else to
/// before any.
pub(crate) async fn follow_the_ledgers_upgrade(plan: &mut Plan, rpc: &Rpc) -> Result<()> {
    let Some(file) = plan.earlier.as_ref().filter(|it| it.contracts.founding.is_some()) else {
        return Ok(());
    };
    if !file.needs_upgrade() && has_code(rpc, file.contracts.committees).await? {
        return Ok(());
    }
    let found = match earlier_upgrade::find(rpc, file).await? {
        None => undone_by_a_restore(rpc, file).await?,
        found => found,
    };
    plan.earlier = found.or(plan.earlier.take());
    Ok(())
}

/// The ledger fixes a network's committees and their keys, but not their URLs. This writes nothing.
pub(crate) fn check_same(dir: &Path, old: &Network, new: &Options) -> Result<()> {
    let name = dir.display();
    let sizes = [old.operators.threshold, old.operators.len(), old.key_nodes.threshold, old.key_nodes.len()];
    let [quorum, operators, threshold, key_nodes] = sizes;
    ensure!(
        sizes == [new.operator_quorum, new.operators, new.key_threshold, new.key_nodes],
        "{name} holds a network with {quorum} of {operators} operators and {threshold} of {key_nodes} key nodes, \
         and committees cannot change but by `veilpay committee`",
    );
    let own_registrar = match (new.registrar, old.registrar) {
        (Registrar::OnRequest, Some(account)) => Some((REGISTRAR_DIR.to_owned(), account)),
        (Registrar::Account(account), Some(old)) if account == old => None,
        (Registrar::None, None) => None,
        _ => bail!("{name} holds a network with another registrar, or none, and that cannot change"),
    };

    let read = |file: &Path| identity_file::read(file).with_context(|| needs_one_of(dir, &[file.into()]));
    if let Ledger::Bundled { nodes, .. } = new.ledger {
        // A replica whose folder is lost gets its blocks from the others.
        let has_folder = |index| dir.join(NodeId { role: Role::Ledger, index }.to_string()).exists();
        ensure!((0..nodes).any(has_folder), "{}", on_another_ledger(dir, old));
        read(&dir.join(FUNDER_FILE))?;
        // The certificates with which nodes stop an old copy of the ledger count only under this secret.
        let secret = dir.join(REPLICAS_SECRET);
        ensure!(
            nodes == 1 || !old.ledger.contains(',') || secret.exists(),
            "{}. If you know that the replicas' folders are their newest, `veilpay keygen` can make another",
            needs_one_of(dir, &[secret]),
        );
    }
    let members = founders(old)
        .filter(|&(id, _)| !is_keyless(dir, id))
        .chain(old.gateways.iter().zip(0..new.gateways).map(|(it, at)| (NodeId::gateway(at), it.address)));
    for (folder, address) in members.map(|(id, address)| (id.to_string(), address)).chain(own_registrar) {
        let file = dir.join(folder).join(IDENTITY_FILE);
        ensure!(
            read(&file)?.address() == address,
            "{} is not the key of {address}, which the network needs; restore it from its backup",
            file.display(),
        );
    }
    Ok(())
}

pub(crate) fn founders(network: &Network) -> impl Iterator<Item = (NodeId, Address)> {
    let operators = network.operators.iter().zip(0..).map(|(it, at)| (NodeId::operator(at), it.address));
    operators.chain(network.key_nodes.iter().zip(0..).map(|(it, at)| (NodeId::key(at), it.address)))
}

pub(crate) fn key_file_of(dir: &Path, id: NodeId) -> PathBuf {
    dir.join(id.to_string()).join(IDENTITY_FILE)
}

/// Only the ledger knows whether such a member still sits.
pub(crate) fn is_keyless(dir: &Path, id: NodeId) -> bool {
    matches!((id.role, key_file_of(dir, id).try_exists()), (Role::Operator | Role::Key, Ok(false)))
}

/// Up to the last one, since a leaver's whole folder may be gone.
pub(crate) fn count_of_configured(dir: &Path, role: Role) -> usize {
    let count_with = |folder: fs::DirEntry| {
        let index = folder.file_name().to_str()?.rsplit_once('-')?.1.parse::<u16>().ok()?.into();
        dir.join(NodeId { role, index }.to_string()).join(CONFIG_FILE).exists().then_some(index + 1)
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(count_with).max().unwrap_or(0)
}

pub(crate) fn needs_one_of(dir: &Path, files: &[PathBuf]) -> String {
    let files = Vec::from_iter(files.iter().map(|file| file.display().to_string())).join(" or ");
    format!("{} holds a network that needs {files}; restore it from its backup", dir.display())
}

pub(crate) fn on_another_ledger(dir: &Path, old: &Network) -> String {
    format!(
        "the network in {} was deployed on another ledger, {}; use that one, or a new folder",
        dir.display(),
        old.ledger,
    )
}
