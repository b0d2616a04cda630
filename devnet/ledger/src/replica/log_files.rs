//! The engine's folder: a file for each entry, and one for the rest of its state. Trimming the log
//! deletes files, so the folder stays as small as the log.
//!
//! What is lost or damaged is forgotten, with all that follows it. That leaves what an older disk would have held,
//! which `rejoin` makes safe.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::types::{Entry, LogId, Snapshot, Vote};

const FORMAT_VERSION: u8 = 3;
const STATE: &str = "state";
const UNFINISHED: &str = "unfinished";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct HardState {
    pub vote: Vote,
    pub purged: LogId,
    pub snapshot: Snapshot,
}

impl HardState {
    fn genesis() -> Self {
        let snapshot = Snapshot::genesis();
        Self { vote: Vote::new(1, 0), purged: snapshot.last_applied, snapshot }
    }
}

pub enum Change {
    State(HardState),
    /// With the entry before it, since a copy of a running folder may mix entries of different leaders.
    Append(Entry, Option<LogId>),
    Remove(u64),
    /// Removes an entry that the state already calls purged, so it does no harm if it comes back.
    Discard(u64),
}

pub struct LogFiles {
    folder: PathBuf,
    /// Every file names the chain that it belongs to.
    genesis: B256,
}

impl LogFiles {
    pub fn open(folder: &Path, genesis: B256) -> io::Result<(Self, HardState, BTreeMap<u64, Entry>)> {
        let files = Self { folder: folder.into(), genesis };
        // A killed process may have renamed a file without making that durable.
        File::open(folder)?.sync_all()?;
        let mut indexes = BTreeSet::new();
        for file in fs::read_dir(folder)? {
            indexes.extend(file?.file_name().to_string_lossy().parse::<u64>());
        }
        let stored: Option<HardState> = files.read(STATE)?;
        let state = stored.unwrap_or_else(HardState::genesis);

        // In a copy, the state may be of a time when a later leader had replaced the entries.
        let applied = state.snapshot.last_applied;
        let (mut entries, mut last) = (BTreeMap::new(), state.purged);
        while stored.is_some()
            && let Some((entry, previous)) =
                files.read::<(Entry, Option<LogId>)>(&(last.index + 1).to_string())?
            && entry.log_id.index == last.index + 1
            && previous.is_none_or(|previous| previous == last)
            && (entry.log_id.index < applied.index || entry.log_id >= applied)
        {
            last = entry.log_id;
            entries.insert(last.index, entry);
        }
        if indexes.last().is_some_and(|index| *index > last.index) {
            tracing::warn!(
                "the consensus log is damaged after entry {}, and the rest is forgotten",
                last.index
            );
        }
        for &index in indexes.iter().rev().filter(|index| !entries.contains_key(index)) {
            files.apply(&if index > last.index { Change::Remove(index) } else { Change::Discard(index) })?;
        }
        if stored.is_none() {
            files.apply(&Change::State(state))?;
        }
        Ok((files, state, entries))
    }

    /// Each change is whole and durable before the next begins, so a crash leaves no gap.
    pub fn apply(&self, change: &Change) -> io::Result<()> {
        match change {
            Change::State(state) => self.write(STATE, state)?,
            Change::Append(entry, previous) => {
                self.write(&entry.log_id.index.to_string(), &(entry, previous))?
            }
            Change::Remove(index) => fs::remove_file(self.folder.join(index.to_string()))?,
            Change::Discard(index) => return fs::remove_file(self.folder.join(index.to_string())),
        }
        File::open(&self.folder)?.sync_all()
    }

    fn write(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let mut bytes =
            postcard::to_extend(&(self.genesis, value), vec![FORMAT_VERSION]).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut file = File::create(self.folder.join(UNFINISHED))?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(self.folder.join(UNFINISHED), self.folder.join(name))
    }

    /// `None` if the file is missing or damaged.
    fn read<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        match read(&self.folder.join(name))? {
            Some((genesis, _)) if genesis != self.genesis => {
                Err(io::Error::other("it is that of another chain; start this replica on an empty folder"))
            }
            found => Ok(found.map(|(_, value)| value)),
        }
    }
}

pub fn is_own(name: &str) -> bool {
    [STATE, UNFINISHED].contains(&name) || name.parse::<u64>().is_ok()
}

/// Changes nothing.
pub fn stored_state(folder: &Path) -> Option<HardState> {
    Some(read(&folder.join(STATE)).ok()??.1)
}

/// With the chain that the file names.
fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<(B256, T)>> {
    let is_bad_sector = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::IO);
    // One such error may be a passing one.
    let bytes = match fs::read(path).or_else(|_| fs::read(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) if is_bad_sector(&error) => {
            tracing::warn!(%error, "{} cannot be read, and counts as lost", path.display());
            return Ok(None);
        }
        read => read?,
    };
    let intact = bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
    match intact {
        Some(([FORMAT_VERSION, value @ ..], _)) => {
            postcard::from_bytes(value).map(Some).map_err(io::Error::other)
        }
        Some(([_, ..], _)) => {
            Err(io::Error::other("it is in another version's format; delete the files in it"))
        }
        _ => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use openraft::type_config::alias::LeaderIdOf;

    use super::*;
    use crate::replica::types::Types;

    #[test]
    fn an_entry_is_not_taken_to_follow_one_that_its_leader_had_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let open = || LogFiles::open(folder.path(), B256::ZERO).unwrap();
        let id = |term, index| LogId::new(LeaderIdOf::<Types> { term, node_id: 0 }, index);
        let (files, ..) = open();
        // A copy took entry 2 before the second leader replaced it, and entry 3 afterward.
        for (log_id, previous) in [(id(1, 1), None), (id(1, 2), Some(id(1, 1))), (id(2, 3), Some(id(2, 2)))] {
            files.apply(&Change::Append(Entry { log_id, payload: EntryPayload::Blank }, previous)).unwrap();
        }
        assert!(open().2.keys().eq(&[1, 2]));

        // It took the state afterward too. The engine does not start on a log that contradicts its snapshot.
        let snapshot = Snapshot { last_applied: id(2, 2), head_sequence: 1 };
        files.apply(&Change::State(HardState { snapshot, ..HardState::genesis() })).unwrap();
        assert!(open().2.keys().eq(&[1]));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_file_that_the_disk_cannot_read_is_forgotten() {
        let folder = tempfile::tempdir().unwrap();
        for name in [STATE, "1"] {
            // Nothing is mapped at address 0, so reading this gives EIO.
            std::os::unix::fs::symlink("/proc/self/mem", folder.path().join(name)).unwrap();
            assert!(LogFiles::open(folder.path(), B256::ZERO).unwrap().2.is_empty());
            assert!(!folder.path().join(name).is_symlink());
        }
    }
}
