//! The `--network` option.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use veilpay_node::network_file;
use veilpay_protocol::Network;

use crate::exit::Exit;

/// Which network a command talks to.
#[derive(Args)]
pub struct NetworkArg {
    /// The network file
    #[arg(long, env = "VEILPAY_NETWORK", default_value = ".veilpay/network.toml", value_name = "FILE")]
    network: PathBuf,
}

impl NetworkArg {
    /// The folder of the network file.
    pub fn folder(&self) -> &Path {
        self.network.parent().unwrap_or(&self.network)
    }

    pub fn read(&self) -> Result<Network> {
        if !self.network.exists() {
            let name = self.network.display();
            return Err(
                Exit::Down.because(format!("there is no {name}; run `veilpay up`, or give --network"))
            );
        }
        network_file::read(&self.network).map_err(|error| Exit::BadInput.because(error))
    }
}
