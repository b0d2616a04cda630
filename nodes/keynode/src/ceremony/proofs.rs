//! The folder of the proofs that a key node keeps for a restored ledger.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use tokio::task::spawn_blocking;
use veilpay_node::{Context, whole_file};
use veilpay_protocol::Digest;

pub struct Proofs(PathBuf);

impl Proofs {
    pub fn of(ctx: &Context) -> Self {
        // The data folder is emptied after a restore, which is just when these are needed.
        Self(ctx.config().identity.with_file_name(format!("handovers-{}", ctx.network.contracts.committees)))
    }

    /// `None` if it is missing or damaged. It is then made again from the ledger.
    pub async fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let path = self.0.join(name);
        Ok(spawn_blocking(move || read(&path)).await?)
    }

    /// Those that are named by a number.
    pub async fn read_numbered(&self) -> Result<Vec<Vec<u8>>> {
        let folder = self.0.clone();
        let read_all = move || {
            let files = fs::read_dir(folder).into_iter().flatten().flatten();
            let numbered = files.filter(|file| file.file_name().to_string_lossy().parse::<u32>().is_ok());
            numbered.filter_map(|file| read(&file.path())).collect()
        };
        Ok(spawn_blocking(read_all).await?)
    }

    pub async fn write(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let (folder, path) = (self.0.clone(), self.0.join(name));
        let write = move || {
            veilpay_node::folder::create_whole(&folder, |draft| fs::create_dir(draft))?;
            whole_file::replace(&path, whole_file::PUBLIC, &[&Digest::of(&bytes).0[..], &bytes].concat())
        };
        spawn_blocking(write).await?.with_context(|| format!("cannot write to {}", self.0.display()))
    }
}

fn read(path: &Path) -> Option<Vec<u8>> {
    let checked = fs::read(path).ok()?;
    let (checksum, bytes) = checked.split_first_chunk::<32>()?;
    (Digest::of(bytes).0 == *checksum).then(|| bytes.to_vec())
}
