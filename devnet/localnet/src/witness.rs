//! Where a local network keeps its ledger's witnesses.

use std::{
    env, fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use alloy_primitives::keccak256;
use anyhow::{Context, Result};

use crate::{Plan, Role};

/// In the network's folder.
pub(crate) const WITNESS_DIR: &str = "witness";

/// A lasting network has only a link there, so that no copy of its folder takes the witnesses along. The link keeps
/// them when the folder moves. They are named after its path, so that a copy from before it had any finds them too.
pub(crate) fn keep_outside(plan: &Plan) -> Result<()> {
    let link = plan.dir().join(WITNESS_DIR);
    if !plan.is_lasting
        || plan.nodes_of(Role::Ledger).next().is_none()
        || (link.is_symlink() && link.is_dir())
    {
        return Ok(());
    }
    let named = env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    let state = named.or_else(|| Some(env::home_dir()?.join(".local/state")));
    let name = keccak256(plan.dir().canonicalize()?.as_os_str().as_encoded_bytes());
    let folder =
        std::path::absolute(state.context("set HOME or XDG_STATE_HOME")?)?.join(format!("veilpay/{name:x}"));
    fs::create_dir_all(&folder).with_context(|| {
        format!("cannot create {}; name another place with XDG_STATE_HOME", folder.display())
    })?;
    // A copy that followed the link has the witnesses as they were then.
    if link.symlink_metadata().is_ok() {
        fs::remove_dir_all(&link).with_context(|| format!("cannot replace {}", link.display()))?;
    }
    symlink(folder, &link).with_context(|| format!("cannot create {}", link.display()))
}

/// The folder of the witnesses, if `data` is where a local network keeps its ledger.
pub fn witness_of_ledger_in(data: &Path) -> Option<PathBuf> {
    let data = std::path::absolute(data).ok()?;
    let node = data.parent().filter(|_| data.ends_with("data"))?;
    let is_a_ledger = node.file_name()?.to_str()?.starts_with(Role::Ledger.name());
    Some(node.with_file_name(WITNESS_DIR)).filter(|folder| is_a_ledger && folder.is_dir())
}
