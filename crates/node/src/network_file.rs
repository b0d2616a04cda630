//! The network file on disk.

use std::{fs, path::Path};

use anyhow::{Context as _, Result};
use veilpay_protocol::{Network, NetworkError};

use crate::whole_file::{self, PUBLIC};

/// Reads a network file, and refuses one whose committees are unsafe or whose contracts cannot be genuine.
pub fn read(path: &Path) -> Result<Network> {
    read_with(path, Network::from_toml)
}

/// Also takes the file of a network that has yet to be upgraded.
pub fn read_of_any_release(path: &Path) -> Result<Network> {
    read_with(path, Network::from_toml_of_any_release)
}

fn read_with(path: &Path, parse: fn(&str) -> Result<Network, NetworkError>) -> Result<Network> {
    let name = path.display();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read the network file {name}"))?;
    parse(&text).with_context(|| format!("cannot use {name}"))
}

/// Writes a new network file. It never replaces one, which may be all that describes a live network.
pub fn create(path: &Path, network: &Network) -> Result<()> {
    whole_file::create(path, PUBLIC, network.to_toml().as_bytes())
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Replaces the file whole, or leaves it as it was.
pub fn write(path: &Path, network: &Network) -> Result<()> {
    whole_file::replace(path, PUBLIC, network.to_toml().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
