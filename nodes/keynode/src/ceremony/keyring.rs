//! A key node's dealing keys.
//!
//! One follows from its identity. If the node has a backup folder, it makes a fresh one for each epoch instead and
//! erases the old ones, so that whoever steals its disk gets no share of a past epoch. A founder's first is made before
//! its network is, and waits in folders of its own until the node takes it over.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, ensure};
use parking_lot::Mutex;
use veilpay_cipher::DealingKey;
use veilpay_node::{Context, identity_file};
use veilpay_protocol::{B256, Identity};

/// A ledger that is restored to before a ceremony holds only dealings to the keys before it.
const KEPT_UNUSED_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
const FOUNDING: &str = "founding";

pub struct Keyring {
    first: DealingKey,
    own: PathBuf,
    /// In the data folder. It stands in for `own` if that cannot be written, as beside a mounted secret.
    spare: Option<PathBuf>,
    backup: Option<PathBuf>,
    /// Where [`founding_key`] has put one.
    founding: Vec<PathBuf>,
    /// The same for every try, so that a disk which refuses it fills no other with keys.
    fresh: Mutex<Option<Identity>>,
}

/// The dealing key that a founder gives for the committee file, which is the same each time. With a `backup` it does not
/// follow from the identity that is in `file`.
pub fn founding_key(identity: &Identity, file: &Path, backup: Option<&Path>) -> Result<B256> {
    let keyring = Keyring::at(identity, file, backup, FOUNDING);
    let files = keyring.folders().flat_map(fs::read_dir).flatten().flatten();
    let made = files.filter_map(|file| keyring.secret_of(public_in(&file.path())?)).next();
    match made.or_else(|| backup.map(|_| Identity::generate(&mut rand::rngs::OsRng))) {
        Some(secret) => keyring.write_to_both(&secret),
        None => Ok(keyring.first.public().into()),
    }
}

/// A node gets shares for the key that follows from its identity only if its owner has chosen so: in `node.toml`, or as
/// a founder, with the key that it gave for the committee file.
pub fn check_backup_choice(ctx: &Context) -> Result<()> {
    let (config, of_identity) = (ctx.config(), B256::new(key_of(&ctx.identity).public()));
    let has_founded_without =
        ctx.network.as_deployed().key_nodes.iter().any(|founder| founder.sealing_key == of_identity);
    ensure!(
        config.backup.is_some() || config.decline_backup || has_founded_without,
        "set `backup` in node.toml to a folder on another disk. Without one, whoever steals the identity key gets \
         this node's share of every epoch; to accept that, set `decline_backup = true`"
    );
    Ok(())
}

impl Keyring {
    pub fn new(ctx: &Context) -> Self {
        let (config, network) = (ctx.config(), ctx.network.contracts.committees.to_string());
        let keyring = Self::at(&ctx.identity, &config.identity, config.backup.as_deref(), &network);
        Self { spare: keyring.own.file_name().map(|name| ctx.data_dir.join(name)), ..keyring }
    }

    fn at(identity: &Identity, file: &Path, backup: Option<&Path>, network: &str) -> Self {
        // Nodes and networks may share a folder, and none may erase another's keys.
        let folders = |network| {
            let name = format!("dealing-keys-{}-{network}", identity.address());
            (file.with_file_name(&name), backup.map(|folder| folder.join(&name)))
        };
        let ((own, backup), (founding, its_backup)) = (folders(network), folders(FOUNDING));
        let founding = [founding].into_iter().chain(its_backup).collect();
        Self { first: key_of(identity), own, spare: None, backup, founding, fresh: Mutex::default() }
    }

    /// It looks at the backup only if it has to.
    pub fn find(&self, public: B256) -> Option<DealingKey> {
        if self.first.public() == public {
            return Some(self.first.clone());
        }
        self.secret_of(public).map(|secret| key_of(&secret))
    }

    /// Why [`Self::find`] fails.
    pub fn explain_lack(&self, public: B256) -> String {
        let explain = |path: PathBuf| match identity_file::read(&path) {
            Ok(_) => format!("{} is damaged", path.display()),
            Err(error) => format!("{error:#}"),
        };
        Vec::from_iter(self.folders().rev().map(|folder| explain(path_of(folder, public)))).join("; ")
    }

    /// Whether a node that makes fresh keys has to replace the one that is `registered`.
    pub fn is_spent(&self, registered: B256, in_use: Option<B256>) -> bool {
        self.backup.is_some() && (in_use == Some(registered) || registered == self.first.public())
    }

    /// The key for the next ceremony, given the one that is `registered` and the one that holds the present share.
    pub fn next(&self, registered: B256, in_use: Option<B256>) -> Result<B256> {
        if self.backup.is_none() {
            return Ok(self.first.public().into());
        }
        if !self.is_spent(registered, in_use) && self.find(registered).is_some() {
            return Ok(registered);
        }
        let secret = {
            let mut fresh = self.fresh.lock();
            fresh.take_if(|secret| in_use == Some(key_of(secret).public().into()));
            fresh.get_or_insert_with(|| Identity::generate(&mut rand::rngs::OsRng)).clone()
        };
        self.write_to_both(&secret)
    }

    /// Puts each key back where one of its two copies is lost or damaged. Says whether all outlast the node's own disk.
    pub fn refill(&self, in_use: &[B256]) -> Result<bool> {
        let stored = in_use.iter().filter_map(|&public| self.secret_of(public));
        let written = stored.map(|secret| self.write_to_both(&secret)).collect::<Result<Vec<_>>>()?;
        Ok(self.backup.is_some() || written.is_empty())
    }

    /// A disk that fails does not keep the key from the other.
    fn write_to_both(&self, secret: &Identity) -> Result<B256> {
        let public = B256::new(key_of(secret).public());
        let write = |folder: &PathBuf| {
            if read(folder, public).is_some() {
                return Ok(());
            }
            let path = path_of(folder, public);
            create_folder(folder).with_context(|| format!("cannot create {}", folder.display()))?;
            // It has this key's name, so it can only be a bad copy of it.
            _ = fs::remove_file(&path);
            identity_file::write(&path, secret).and_then(|()| identity_file::read(&path)).map(drop)
        };
        let own =
            write(&self.own).or_else(|error| self.spare.as_ref().and_then(|it| write(it).ok()).ok_or(error));
        own.and(self.backup.as_ref().map_or(Ok(()), write)).map(|()| public)
    }

    /// Erases each key that has not been among those `in_use` for 30 days. An empty file notes since when.
    pub fn erase_unused(&self, in_use: &[B256], now: SystemTime) -> Result<()> {
        let erase = |key: PathBuf| {
            let (Some(public), note) = (public_in(&key), key.with_extension("unused")) else { return Ok(()) };
            match (in_use.contains(&public), fs::metadata(&note).and_then(|note| note.modified())) {
                (true, Ok(_)) => fs::remove_file(note)?,
                (false, Err(_)) => fs::File::create(note)?.set_modified(now)?,
                (false, Ok(since)) if now >= since + KEPT_UNUSED_FOR => {
                    tracing::info!(%public, "erasing a dealing key");
                    let founding = self.founding.iter().map(|folder| path_of(folder, public));
                    founding.filter(|path| path.exists()).try_for_each(fs::remove_file)?;
                    [key, note].iter().try_for_each(fs::remove_file)?;
                }
                _ => {}
            }
            Ok(())
        };
        // A folder that has become read-only keeps no key in the others.
        let files = self.folders().flat_map(fs::read_dir).flatten();
        Vec::from_iter(files.map(|file| erase(file?.path()))).into_iter().collect()
    }

    fn secret_of(&self, public: B256) -> Option<Identity> {
        let beside = [&self.own].into_iter().chain(&self.spare).chain(self.founding.first());
        beside.chain(&self.backup).chain(self.founding.get(1)).find_map(|folder| read(folder, public))
    }

    fn folders(&self) -> impl DoubleEndedIterator<Item = &PathBuf> {
        std::iter::once(&self.own).chain(&self.spare).chain(&self.backup)
    }
}

fn key_of(secret: &Identity) -> DealingKey {
    DealingKey::from_seed(&secret.dealing_seed())
}

fn path_of(folder: &Path, public: B256) -> PathBuf {
    folder.join(format!("{public}.key"))
}

fn public_in(path: &Path) -> Option<B256> {
    path.file_name()?.to_str()?.strip_suffix(".key")?.parse().ok()
}

fn read(folder: &Path, public: B256) -> Option<Identity> {
    identity_file::read(&path_of(folder, public)).ok().filter(|secret| key_of(secret).public() == public)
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
            spare: None,
            backup: backup.map(|it| dir.join(it)),
            founding: Vec::new(),
            fresh: Mutex::default(),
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
    fn a_thief_of_the_identity_key_gets_no_share_of_a_past_epoch() {
        let [home, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let past = keyring(home.path(), Some("backup")).next(B256::ZERO, None).unwrap();
        assert!(keyring(elsewhere.path(), None).find(past).is_none(), "the identity alone opens it");
    }

    #[test]
    fn a_founders_first_key_outlasts_its_disk_and_is_in_no_file_once_it_is_erased() {
        let ([home, backup, thief], start) =
            ([(); 3].map(|()| tempfile::tempdir().unwrap()), SystemTime::now());
        let (identity, file) = (Identity::from_secret(&[1; 32]).unwrap(), home.path().join("identity.key"));
        let first = founding_key(&identity, &file, Some(backup.path())).unwrap();
        let elsewhere = thief.path().join("identity.key");
        assert!(Keyring::at(&identity, &elsewhere, None, "network").find(first).is_none());
        assert_eq!(founding_key(&identity, &file, None).unwrap(), first);
        assert_eq!(founding_key(&identity, &elsewhere, Some(backup.path())).unwrap(), first);

        fs::remove_dir_all(&home).and_then(|()| fs::create_dir(&home)).unwrap();
        let keyring = Keyring::at(&identity, &file, Some(backup.path()), "network");
        assert_eq!(keyring.next(first, None).unwrap(), first);
        assert!(keyring.refill(&[first]).unwrap());
        let next = keyring.next(first, Some(first)).unwrap();
        [start, start + KEPT_UNUSED_FOR].iter().for_each(|&now| keyring.erase_unused(&[next], now).unwrap());
        assert!(keyring.find(first).is_none() && keyring.find(next).is_some());
    }

    #[test]
    fn a_node_whose_backup_is_taken_away_goes_back_to_the_key_of_its_identity() {
        let dir = tempfile::tempdir().unwrap();
        let fresh = keyring(dir.path(), Some("backup")).next(B256::ZERO, None).unwrap();
        let alone = keyring(dir.path(), None);
        assert_eq!(alone.next(fresh, None).unwrap(), alone.first.public());
        assert!(!alone.refill(&[fresh]).unwrap() && alone.refill(&[alone.first.public().into()]).unwrap());
    }

    #[test]
    fn a_copy_that_is_lost_or_damaged_is_made_again_from_the_other() {
        let dir = tempfile::tempdir().unwrap();
        let keyring = keyring(dir.path(), Some("backup"));
        let key = keyring.next(B256::ZERO, None).unwrap();
        fs::remove_dir_all(dir.path().join("backup")).unwrap();
        assert!(keyring.refill(&[key]).unwrap());
        fs::write(path_of(&keyring.own, key), "1".repeat(64)).unwrap();
        assert!(keyring.refill(&[key]).unwrap());
        assert!(keyring.folders().all(|folder| read(folder, key).is_some()));
    }

    #[test]
    fn a_disk_that_refuses_the_next_key_leaves_only_one_on_the_other() {
        let dir = tempfile::tempdir().unwrap();
        let keyring = Keyring { own: dir.path().join("gone/own"), ..keyring(dir.path(), Some("backup")) };
        (0..3).for_each(|_| assert!(keyring.next(B256::ZERO, None).is_err()));
        assert_eq!(fs::read_dir(dir.path().join("backup")).unwrap().count(), 1);
    }

    #[test]
    fn a_node_that_cannot_write_beside_its_identity_has_its_own_copy_in_its_data_folder() {
        let (dir, start) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let [own, data, backup] = ["unwritable/own", "data", "backup"].map(|name| dir.path().join(name));
        let keyring = Keyring { own, spare: Some(data.clone()), ..keyring(dir.path(), Some("backup")) };
        let key = keyring.next(B256::ZERO, None).unwrap();
        for lost in [&data, &backup, &data] {
            fs::remove_dir_all(lost).unwrap();
            assert!(keyring.find(key).is_some() && keyring.refill(&[key]).unwrap());
        }
        [start, start + KEPT_UNUSED_FOR].iter().for_each(|&now| keyring.erase_unused(&[], now).unwrap());
        assert!(keyring.find(key).is_none());
    }

    #[test]
    fn a_key_that_others_may_read_is_named_with_its_cure() {
        use std::os::unix::fs::PermissionsExt;
        let dir = tempfile::tempdir().unwrap();
        let keyring = keyring(dir.path(), Some("backup"));
        let key = keyring.next(B256::ZERO, None).unwrap();
        let copy = path_of(&dir.path().join("backup"), key);
        fs::set_permissions(&copy, fs::Permissions::from_mode(0o640)).unwrap();
        fs::remove_dir_all(&keyring.own).unwrap();
        assert!(keyring.explain_lack(key).contains(&format!("chmod 600 {}", copy.display())));
    }

    #[test]
    fn a_key_is_erased_only_after_thirty_days_in_a_row_without_use() {
        let (dir, start) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let keyring = keyring(dir.path(), Some("backup"));
        let [old, new] =
            [(); 2].map(|()| self::keyring(dir.path(), Some("backup")).next(B256::ZERO, None).unwrap());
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
