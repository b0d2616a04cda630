//! The folder of the proofs that a key node keeps for a restored ledger.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context as _, Result};
use tokio::task::spawn_blocking;
use veilpay_node::{Context, whole_file};
use veilpay_protocol::Digest;

use super::KeyTrouble;

const TRIAL: &str = "trial";

pub struct Proofs {
    /// It writes to the last.
    folders: Vec<PathBuf>,
    trouble: KeyTrouble,
}

impl Proofs {
    pub fn of(ctx: &Context, trouble: KeyTrouble) -> Self {
        // The data folder is emptied after a restore, which is just when these are needed.
        let (config, name) = (ctx.config(), format!("handovers-{}", ctx.network.contracts.committees));
        Self::at(
            config.identity.with_file_name(&name),
            config.backup.as_ref().map(|it| it.join(&name)),
            trouble,
        )
    }

    /// The backup's disk may hang, so it is used only if `own` cannot be written, as beside a mounted secret.
    fn at(own: PathBuf, backup: Option<PathBuf>, trouble: KeyTrouble) -> Self {
        let trial = || write(&own, TRIAL, &[]).and_then(|()| fs::remove_file(own.join(TRIAL)));
        let backup = backup.filter(|_| trial().is_err());
        Self { folders: [own].into_iter().chain(backup).collect(), trouble }
    }

    /// `None` if it is missing or damaged. It is then made again from the ledger.
    pub async fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let paths = Vec::from_iter(self.folders.iter().map(|folder| folder.join(name)));
        Ok(spawn_blocking(move || paths.iter().find_map(|path| read(path))).await?)
    }

    /// Those that are named by a number.
    pub async fn read_numbered(&self) -> Result<Vec<Vec<u8>>> {
        let folders = self.folders.clone();
        let read_all = move || {
            let files = folders.iter().flat_map(fs::read_dir).flatten().flatten();
            let numbered = files.filter(|file| file.file_name().to_string_lossy().parse::<u32>().is_ok());
            numbered.filter_map(|file| read(&file.path())).collect()
        };
        Ok(spawn_blocking(read_all).await?)
    }

    pub async fn write(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let folder = self.folders.last().expect("it has its own");
        let (to, name) = (folder.clone(), name.to_owned());
        let written = spawn_blocking(move || write(&to, &name, &bytes)).await?;
        self.trouble.set_of_proofs(written.is_err().then_some(
            "cannot keep the proof of a change of key nodes, which a restore needs; let it write beside its identity \
             key, or set `backup`",
        ));
        written.with_context(|| format!("cannot write to {}", folder.display()))
    }
}

fn write(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    veilpay_node::folder::create_whole(folder, |draft| fs::create_dir(draft))?;
    whole_file::replace(&folder.join(name), whole_file::PUBLIC, &[&Digest::of(bytes).0[..], bytes].concat())
}

fn read(path: &Path) -> Option<Vec<u8>> {
    let checked = fs::read(path).ok()?;
    let (checksum, bytes) = checked.split_first_chunk::<32>()?;
    (Digest::of(bytes).0 == *checksum).then(|| bytes.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_node_that_cannot_write_beside_its_identity_keeps_proofs_in_its_backup_or_says_so() {
        let (dir, trouble) = (tempfile::tempdir().unwrap(), KeyTrouble::default());
        let start = |backup| Proofs::at(dir.path().join("unwritable/proofs"), backup, trouble.clone());
        assert!(start(None).write("1", vec![7]).await.is_err() && trouble.get().is_some());

        let backup = || Some(dir.path().join("backup"));
        start(backup()).write("1", vec![7]).await.unwrap();
        assert_eq!((start(backup()).read_numbered().await.unwrap(), trouble.get()), (vec![vec![7]], None));
    }
}
