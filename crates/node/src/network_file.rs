//! The network file on disk.

use std::{fs, path::Path};

use anyhow::{Context as _, Result};
use veilpay_protocol::Network;

/// Reads a network file, and refuses one whose committees are unsafe or whose contracts cannot be genuine.
pub fn read(path: &Path) -> Result<Network> {
    let name = path.display();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read the network file {name}"))?;
    Network::from_toml(&text).with_context(|| format!("cannot use {name}"))
}

pub fn write(path: &Path, network: &Network) -> Result<()> {
    fs::write(path, network.to_toml()).with_context(|| format!("cannot write {}", path.display()))
}
