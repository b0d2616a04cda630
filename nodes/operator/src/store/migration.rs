//! Moves a store of the first release, which kept every value in `fjall`, into packs.
//!
//! The old folder is set aside, and deleted only when the new store is synced. A migration that is interrupted goes on
//! at the next start. A damaged old store gives what can be checked against its roots, and the rest comes from peers.

use std::{fs, io};

use anyhow::Result;
use bytes::Bytes;
use fjall::{Keyspace, KeyspaceCreateOptions};
use serde::{Deserialize, de::DeserializeOwned};
use veilpay_protocol::{B256, BatchId, BlockId, Digest, Handle, Vote, wire};
use veilpay_scheduler::{Archive, Home};

use super::{Integrity, Record, Store, index::ENTRIES_IN_MEMORY, tables::Tables};

const OLD_FORMAT: u8 = 5;
/// The prefixes of the old tables that are needed.
const ROOTS: u8 = 0;
const MANIFESTS: u8 = 1;
/// Programs, their batches and the settled block. In this order, none is saved before what it relies on.
const KEPT_TABLES: [u8; 3] = [6, 5, 2];

#[derive(Deserialize)]
struct OldRow {
    home: Home,
    _listed_in: u64,
    rejected: bool,
    ciphertext: Bytes,
}

#[derive(Deserialize)]
struct OldPage {
    votes: Vec<Vote>,
    _path: Vec<B256>,
    is_last: bool,
}

struct OldStore {
    tables: Tables,
    rows: Keyspace,
    integrity: Integrity,
}

/// Does nothing unless there is such a store. That kept no hashes of blocks, so `hash_of` must give those of final ones.
/// `since` is the block of the network's upgrade.
pub fn migrate(
    integrity: &Integrity,
    network: &str,
    since: u64,
    hash_of: impl Fn(u64) -> Result<B256>,
) -> Result<()> {
    let (aside, spent) =
        (integrity.folder().with_file_name("old-store"), integrity.folder().with_file_name("spent-store"));
    if !aside.try_exists()?
        && integrity.folder().try_exists()?
        && Tables::open_any(integrity, network)?.1 == OLD_FORMAT
    {
        fs::rename(integrity.folder(), &aside)?;
    }
    if aside.try_exists()? {
        tracing::info!("moving the store to its new format; this reads all of it once");
        let (store, old) = (Store::open(integrity, network)?, Integrity::new(&aside));
        store.packs().forgo_repairs();
        old.condemn_on_panic(|| ());
        if !old.is_marked() {
            let moved = OldStore::open(&old, network).and_then(|old| old.move_to(&store, since, hash_of));
            moved.or_else(|error| if old.is_marked() { Ok(()) } else { Err(error) })?;
        }
        store.save_all()?;
        fs::rename(&aside, &spent)?;
        old.discard_if_marked()?;
    }
    Ok(if spent.try_exists()? { fs::remove_dir_all(spent) } else { Ok(()) }?)
}

impl OldStore {
    fn open(integrity: &Integrity, network: &str) -> Result<Self> {
        let (tables, _) = Tables::open_any(integrity, network)?;
        let rows = tables
            .database
            .keyspace("rows", KeyspaceCreateOptions::default)
            .map_err(|it| integrity.judge(it))?;
        Ok(Self { tables, rows, integrity: integrity.clone() })
    }

    fn move_to(&self, store: &Store, since: u64, hash_of: impl Fn(u64) -> Result<B256>) -> Result<()> {
        if self.has_work_from(since)? {
            tracing::warn!(
                "the old store went on after the upgrade, and may have rejected valid inputs; copying from peers"
            );
            return Ok(());
        }
        let mut batches: Vec<BatchId> = self
            .tables
            .keys(&[ROOTS])?
            .iter()
            .map(|key| self.decode(&key[1..]))
            .collect::<io::Result<_>>()?;
        batches.sort();
        let mut unsaved = 0;
        store.save_all()?;
        for batch in batches {
            if store.packs().complete(batch)?.is_some() {
                continue;
            }
            let (records, block) =
                (self.records_of(batch)?, BlockId { number: batch.block(), hash: hash_of(batch.block())? });
            let mut packer = store.packs().packer(block, batch.tier(), records.len());
            packer.add(&records);
            store.packs().add(packer)?;
            unsaved += records.len();
            if unsaved >= ENTRIES_IN_MEMORY {
                store.save_all()?;
                unsaved = 0;
            }
        }
        self.move_loose_values(store)?;
        // The tables say that nothing is missing.
        self.tables.check_with(Some(&self.rows))?;
        for prefix in KEPT_TABLES {
            for key in self.tables.keys(&[prefix])? {
                store.0.tables.set(key.clone(), self.tables.get(&key)?);
                store.save_if_full()?;
            }
        }
        Ok(())
    }

    fn has_work_from(&self, block: u64) -> io::Result<bool> {
        for entry in self.rows.iter() {
            let OldRow { home, .. } =
                self.decode(&entry.value().map_err(|error| self.integrity.judge(error))?)?;
            // An operand that was fetched with its proof has no block yet.
            if (block..u64::MAX).contains(&home.number) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn records_of(&self, batch: BatchId) -> io::Result<Vec<Record>> {
        let (mut records, lost) =
            (Vec::new(), || self.integrity.condemn(format!("a part of {batch} is lost")));
        for number in 0u32.. {
            let page = self.tables.get(&wire::encode(&(MANIFESTS, batch, number)))?.ok_or_else(lost)?;
            let OldPage { votes, is_last, .. } = self.decode(&page)?;
            for Vote { handle, digest } in votes {
                let record = self.record(handle)?.filter(|(_, it)| Digest::of(&it.ciphertext) == digest);
                records.push(record.ok_or_else(lost)?.1);
            }
            if is_last {
                break;
            }
        }
        Ok(records)
    }

    fn move_loose_values(&self, store: &Store) -> io::Result<()> {
        for entry in self.rows.iter() {
            let key = entry.key().map_err(|error| self.integrity.judge(error))?;
            let handle = Handle(key[..].try_into().map_err(|error| self.integrity.condemn(error))?);
            if store.row(handle)?.is_none()
                && let Some((home, record)) = self.record(handle)?
            {
                store.0.loose.put(home, &record);
                store.save_if_full()?;
            }
        }
        Ok(())
    }

    fn record(&self, handle: Handle) -> io::Result<Option<(Home, Record)>> {
        let Some(bytes) = self.rows.get(handle.0).map_err(|error| self.integrity.judge(error))? else {
            return Ok(None);
        };
        let OldRow { home, rejected, ciphertext, .. } = self.decode(&bytes)?;
        Ok(Some((home, Record { handle, rejected, ciphertext })))
    }

    fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> io::Result<T> {
        wire::decode(bytes).map_err(|error| self.integrity.condemn(error))
    }
}

impl Store {
    /// Does at once what a store that runs does in the background.
    pub(super) fn save_all(&self) -> io::Result<()> {
        self.0.loose.write()?;
        self.sync()?;
        while self.packs().tend_index()? {}
        Ok(())
    }

    fn save_if_full(&self) -> io::Result<()> {
        if self.is_congested() { self.save_all() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use veilpay_node::network_file;
    use veilpay_protocol::Tier;

    use super::*;

    /// With the name of its network.
    fn old_store() -> (tempfile::TempDir, Integrity, String) {
        let dir = tempfile::tempdir().unwrap();
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/frozen/b170554/anvil.tar.xz");
        assert!(Command::new("tar").args(["-xf", archive]).current_dir(&dir).status().unwrap().success());
        let label =
            network_file::read_of_any_release(&dir.path().join(".veilpay/network.toml")).unwrap().label();
        let integrity = Integrity::new(&dir.path().join(".veilpay/operator-00/data/store"));
        (dir, integrity, label)
    }

    fn batches_moved(integrity: &Integrity, label: &str, since: u64) -> usize {
        migrate(integrity, label, since, |_| Ok(B256::ZERO)).unwrap();
        let store = Store::open(integrity, label).unwrap();
        // This loads the index.
        store.save_all().unwrap();
        (0..2_000)
            .filter_map(|block| store.packs().complete(BatchId::new(block, Tier::Covered)).unwrap())
            .count()
    }

    #[test]
    fn nothing_is_taken_from_a_store_that_went_on_after_the_upgrade() {
        let batches_moved = |since| {
            let (_dir, integrity, label) = old_store();
            batches_moved(&integrity, &label, since)
        };
        assert!(batches_moved(2_000) > 20);
        assert_eq!(batches_moved(200), 0);
    }

    #[test]
    fn a_move_that_meets_damage_in_its_new_packs_waits_for_no_repair_and_the_next_start_loses_nothing() {
        let (_dir, integrity, label) = old_store();
        let segment = integrity.folder().with_file_name("values/segments/0");
        let damaging = |_| {
            if let Ok(file) = fs::File::options().write(true).open(&segment) {
                std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 20)?;
            }
            Ok(B256::ZERO)
        };
        migrate(&integrity, &label, 2_000, damaging).unwrap_err();
        let (integrity, (_other_dir, unharmed, _)) = (Integrity::new(integrity.folder()), old_store());
        assert!(integrity.discard_if_marked().unwrap());
        assert_eq!(batches_moved(&integrity, &label, 2_000), batches_moved(&unharmed, &label, 2_000));
    }
}
