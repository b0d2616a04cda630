//! The proofs that a key node keeps for a restored ledger, beside its identity key and in its backup.
//!
//! Either copy will do, whichever of the two disks could be written at the time.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context as _, Result};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use veilpay_node::{Context, whole_file};
use veilpay_protocol::Digest;

use super::{DISK_PATIENCE, KeyTrouble};

pub struct Proofs {
    own: PathBuf,
    /// Locked while it is used, so that a disk which hangs holds only one thread.
    backup: Option<Arc<Mutex<PathBuf>>>,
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

    fn at(own: PathBuf, backup: Option<PathBuf>, trouble: KeyTrouble) -> Self {
        Self { own, backup: backup.map(|folder| Arc::new(folder.into())), trouble }
    }

    /// Makes a copy that is missing or damaged again from the other. `None` if both are.
    pub async fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let name = name.to_owned();
        let file = name.clone();
        match self.in_each(move |folder| read(&folder.join(&file))).await? {
            (Some(bytes), Some(None)) | (None, Some(Some(bytes))) => {
                let copy = bytes.clone();
                let refill = move |folder: &Path| {
                    _ = read(&folder.join(&name)).is_none().then(|| write(folder, &name, &copy));
                };
                self.in_each(refill).await.map(|_| Some(bytes))
            }
            (own, _) => Ok(own),
        }
    }

    /// The epochs that name a file.
    pub async fn epochs(&self) -> Result<BTreeSet<u32>> {
        let list = |folder: &Path| {
            let files = fs::read_dir(folder).into_iter().flatten().flatten();
            Vec::from_iter(files.filter_map(|file| file.file_name().to_str()?.parse::<u32>().ok()))
        };
        let (own, backup) = self.in_each(list).await?;
        Ok(own.into_iter().chain(backup.unwrap_or_default()).collect())
    }

    pub async fn write(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let name = name.to_owned();
        let (own, backup) = self.in_each(move |folder| write(folder, &name, &bytes)).await?;
        let written = if matches!(backup, Some(Ok(()))) { Ok(()) } else { own };
        self.trouble.set_of_proofs(written.is_err().then_some(
            "cannot keep the proof of a change of key nodes, which a restore needs; let it write beside its identity \
             key, or set `backup`",
        ));
        written.with_context(|| format!("cannot write to {}", self.own.display()))
    }

    /// What `work` gives in its own folder, and in the backup if there is one that answers.
    async fn in_each<T: Send + 'static>(
        &self,
        work: impl Fn(&Path) -> T + Clone + Send + 'static,
    ) -> Result<(T, Option<T>)> {
        let (folder, own_work) = (self.own.clone(), work.clone());
        let own = spawn_blocking(move || own_work(&folder)).await?;
        let Some(backup) = self.backup.clone().and_then(|it| it.try_lock_owned().ok()) else {
            return Ok((own, None));
        };
        Ok((own, timeout(DISK_PATIENCE, spawn_blocking(move || work(&backup))).await.ok().transpose()?))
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
        assert_eq!((start(backup()).read("1").await.unwrap(), trouble.get()), (Some(vec![7]), None));
    }

    #[tokio::test]
    async fn a_proof_on_either_disk_is_found_and_put_on_the_other() {
        for (absent, other) in [("own", "backup"), ("backup", "own")] {
            let dir = tempfile::tempdir().unwrap();
            let [own, backup] = ["own/proofs", "backup/proofs"].map(|name| dir.path().join(name));
            let start = || Proofs::at(own.clone(), Some(backup.clone()), KeyTrouble::default());
            fs::create_dir(dir.path().join(other)).unwrap();
            start().write("1", vec![7]).await.unwrap();

            fs::create_dir(dir.path().join(absent)).unwrap();
            assert_eq!(start().epochs().await.unwrap(), [1].into());
            assert_eq!(start().read("1").await.unwrap(), Some(vec![7]));
            fs::remove_dir_all(dir.path().join(other)).unwrap();
            assert_eq!(start().read("1").await.unwrap(), Some(vec![7]), "it is only on the {other} disk");
        }
    }

    #[tokio::test]
    async fn a_backup_that_hangs_is_passed_over() {
        let dir = tempfile::tempdir().unwrap();
        let proofs = Proofs::at(dir.path().join("own"), Some(dir.path().into()), KeyTrouble::default());
        let _hung = proofs.backup.as_ref().unwrap().lock().await;
        proofs.write("1", vec![7]).await.unwrap();
        assert_eq!(proofs.read("1").await.unwrap(), Some(vec![7]));
    }
}
