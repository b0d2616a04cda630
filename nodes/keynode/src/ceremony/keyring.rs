//! A key node's dealing keys.
//!
//! The first follows from its identity. If the node has a backup folder, it makes a fresh one for each epoch and
//! erases the old ones, so that whoever steals its disk gets no share of a past epoch.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result};
use veilpay_cipher::DealingKey;
use veilpay_node::{Context, identity_file};
use veilpay_protocol::{B256, Identity};

/// A ledger that is restored to before a ceremony holds only dealings to the keys before it.
const KEPT_UNUSED_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

pub struct Keyring {
    first: DealingKey,
    own: PathBuf,
    backup: Option<PathBuf>,
}

impl Keyring {
    pub fn new(ctx: &Context) -> Self {
        // Nodes and networks may share a folder, and none may erase another's keys.
        let name = format!("dealing-keys-{}-{}", ctx.identity.address(), ctx.network.contracts.committees);
        Self {
            first: DealingKey::from_seed(&ctx.identity.dealing_seed()),
            own: ctx.config().identity.with_file_name(&name),
            backup: ctx.config().backup.as_ref().map(|folder| folder.join(&name)),
        }
    }

    pub fn find(&self, public: B256) -> Option<DealingKey> {
        let stored = self
            .folders()
            .filter_map(|folder| identity_file::read(&folder.join(format!("{public}.key"))).ok());
        let stored = stored.map(|secret| DealingKey::from_seed(&secret.dealing_seed()));
        std::iter::once(self.first.clone()).chain(stored).find(|key| key.public() == public)
    }

    /// The key for the next ceremony, given the one that is `registered` and the one that holds the present share.
    pub fn next(&self, registered: B256, in_use: Option<B256>) -> Result<B256> {
        let is_spent = in_use == Some(registered) || registered == self.first.public();
        if self.find(registered).is_some() && !(is_spent && self.backup.is_some()) {
            return Ok(registered);
        }
        if self.backup.is_none() {
            return Ok(self.first.public().into());
        }
        let secret = Identity::generate(&mut rand::rngs::OsRng);
        let public = B256::new(DealingKey::from_seed(&secret.dealing_seed()).public());
        for folder in self.folders().rev() {
            create_folder(folder).with_context(|| format!("cannot create {}", folder.display()))?;
            identity_file::write(&folder.join(format!("{public}.key")), &secret)?;
        }
        Ok(public)
    }

    /// Erases each key that has not been among those `in_use` for 30 days. An empty file notes since when.
    pub fn erase_unused(&self, in_use: &[B256], now: SystemTime) -> Result<()> {
        for file in self.folders().flat_map(fs::read_dir).flatten() {
            let key = file?.path();
            let public = key.file_name().and_then(|name| name.to_str()?.strip_suffix(".key")?.parse().ok());
            let (Some(public), note) = (public, key.with_extension("unused")) else { continue };
            match (in_use.contains(&public), fs::metadata(&note).and_then(|note| note.modified())) {
                (true, Ok(_)) => fs::remove_file(note)?,
                (false, Err(_)) => fs::File::create(note)?.set_modified(now)?,
                (false, Ok(since)) if now >= since + KEPT_UNUSED_FOR => {
                    tracing::info!(%public, "erasing a dealing key");
                    [key, note].iter().try_for_each(fs::remove_file)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn folders(&self) -> impl DoubleEndedIterator<Item = &PathBuf> {
        std::iter::once(&self.own).chain(&self.backup)
    }
}

/// Its parent must exist, since a missing one may be a disk that is not mounted.
fn create_folder(folder: &Path) -> std::io::Result<()> {
    veilpay_node::folder::create_whole(folder, |draft| fs::create_dir(draft))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keyring(dir: &Path, backup: Option<&str>) -> Keyring {
        Keyring {
            first: DealingKey::from_seed(&[1; 32]),
            own: dir.join("own"),
            backup: backup.map(|it| dir.join(it)),
        }
    }

    #[test]
    fn no_key_is_offered_that_the_identity_or_the_backup_could_not_bring_back() {
        let dir = tempfile::tempdir().unwrap();
        let alone = keyring(dir.path(), None);
        let first = alone.next(B256::repeat_byte(7), None).unwrap();
        assert_eq!([first, alone.next(first, Some(first)).unwrap()], [B256::new(alone.first.public()); 2]);
        assert!(keyring(dir.path(), Some("unmounted/backup")).next(first, None).is_err());

        let backed = keyring(dir.path(), Some("backup"));
        let fresh = backed.next(first, None).unwrap();
        assert_ne!(fresh, first);
        assert_eq!(backed.next(fresh, Some(first)).unwrap(), fresh);
        assert_ne!(backed.next(fresh, Some(fresh)).unwrap(), fresh);
        fs::remove_dir_all(&backed.own).unwrap();
        assert!(backed.find(fresh).is_some());
    }

    #[test]
    fn a_key_is_erased_only_after_thirty_days_in_a_row_without_use() {
        let (dir, start) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let keyring = keyring(dir.path(), Some("backup"));
        let [old, new] = [(); 2].map(|()| keyring.next(B256::ZERO, None).unwrap());
        for (day, in_use, is_kept) in [
            (0, &[new][..], true),
            (29, &[old, new], true),
            (31, &[new], true),
            (60, &[new], true),
            (62, &[new], false),
        ] {
            keyring.erase_unused(in_use, start + Duration::from_secs(day * 24 * 3600)).unwrap();
            assert_eq!([old, new].map(|key| keyring.find(key).is_some()), [is_kept, true], "on day {day}");
        }
    }
}
