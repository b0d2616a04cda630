//! The engine's folder: a file for each entry, and one for the rest of its state. Trimming the log
//! deletes files, so the folder stays as small as the log.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::types::{Entry, LogId, Snapshot, Vote};

const FORMAT_VERSION: u8 = 2;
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
    Append(Entry),
    Remove(u64),
    /// Removes an entry that the state already calls purged, so it does no harm if it comes back.
    Discard(u64),
}

pub struct LogFiles(PathBuf);

impl LogFiles {
    pub fn open(folder: &Path) -> io::Result<(Self, HardState, BTreeMap<u64, Entry>)> {
        let files = Self(folder.into());
        if !folder.join(STATE).exists() {
            fs::create_dir_all(folder)?;
            files.apply(&Change::State(HardState::genesis()))?;
            File::open(folder.join(".."))?.sync_all()?;
        }
        // A killed process may have renamed a file without making that durable.
        File::open(folder)?.sync_all()?;
        let state: HardState = files.read(STATE)?;
        let mut entries = BTreeMap::new();
        for file in fs::read_dir(folder)? {
            let Ok(index) = file?.file_name().to_string_lossy().parse::<u64>() else { continue };
            if index <= state.purged.index {
                files.apply(&Change::Discard(index))?;
            } else {
                entries.insert(index, files.read(&index.to_string())?);
            }
        }
        if !entries.keys().zip(state.purged.index + 1..).all(|(index, expected)| *index == expected) {
            return Err(io::Error::other("an entry is missing from the consensus log"));
        }
        Ok((files, state, entries))
    }

    /// Each change is whole and durable before the next begins, so a crash leaves no gap.
    pub fn apply(&self, change: &Change) -> io::Result<()> {
        match change {
            Change::State(state) => self.write(STATE, state)?,
            Change::Append(entry) => self.write(&entry.log_id.index.to_string(), entry)?,
            Change::Remove(index) => fs::remove_file(self.0.join(index.to_string()))?,
            Change::Discard(index) => return fs::remove_file(self.0.join(index.to_string())),
        }
        File::open(&self.0)?.sync_all()
    }

    fn write(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let mut bytes = postcard::to_extend(value, vec![FORMAT_VERSION]).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut file = File::create(self.0.join(UNFINISHED))?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(self.0.join(UNFINISHED), self.0.join(name))
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        let bytes = fs::read(self.0.join(name))?;
        let intact =
            bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
        match intact {
            Some(([FORMAT_VERSION, value @ ..], _)) => postcard::from_bytes(value).map_err(io::Error::other),
            Some(_) => Err(io::Error::other("the consensus log is in another version's format")),
            None => Err(io::Error::other(format!("file {name} of the consensus log is damaged"))),
        }
    }
}
