//! The little that a key node keeps on disk: evidence, and the last finalized block that it saw.
//!
//! It needs neither in order to answer, so a full or lost disk costs a warning.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;
use veilpay_protocol::BlockId;

use crate::Evidence;

const EVIDENCE: &str = "evidence.json";
const FINALIZED: &str = "finalized.json";

pub struct Disk {
    dir: PathBuf,
    evidence: Mutex<Vec<Evidence>>,
    /// Orders the writes, so that readers of `evidence` never wait for the disk.
    writing: Mutex<()>,
}

impl Disk {
    pub fn open(dir: &Path) -> Self {
        let evidence = read(&dir.join(EVIDENCE)).unwrap_or_default();
        Self { dir: dir.into(), evidence: Mutex::new(evidence), writing: Mutex::new(()) }
    }

    pub fn evidence(&self) -> Vec<Evidence> {
        self.evidence.lock().clone()
    }

    /// Keeps the first few exhibits against each operator. Blocks on the disk.
    pub fn keep(&self, exhibit: Evidence) {
        let _writing = self.writing.lock();
        let mut evidence = self.evidence();
        if evidence.iter().filter(|kept| kept.operator == exhibit.operator).count()
            < Evidence::MAX_PER_OPERATOR
        {
            evidence.push(exhibit);
            self.evidence.lock().clone_from(&evidence);
            write(&self.dir.join(EVIDENCE), &evidence);
        }
    }

    pub fn finalized(&self) -> Option<BlockId> {
        read(&self.dir.join(FINALIZED))
    }

    /// Blocks on the disk.
    pub fn set_finalized(&self, block: BlockId) {
        let _writing = self.writing.lock();
        write(&self.dir.join(FINALIZED), &block);
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let parsed = serde_json::from_slice(&fs::read(path).ok()?);
    parsed.inspect_err(|error| warn!(path = %path.display(), %error, "ignoring a damaged file")).ok()
}

/// Replaces the file whole or not at all.
fn write(path: &Path, value: &impl Serialize) {
    let draft = path.with_extension("new");
    let replace = || -> io::Result<()> {
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(value)?)?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    if let Err(error) = replace() {
        warn!(path = %path.display(), %error, "cannot write; carrying on without");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use veilpay_protocol::{B256, Digest, Handle, Identity, SignedVotes};

    use super::*;

    fn exhibit(operator: usize) -> Evidence {
        let signature = Identity::from_secret(&[1; 32]).unwrap().sign(B256::ZERO);
        let batch = Arc::new(SignedVotes { votes: Vec::new(), signature });
        Evidence {
            operator,
            handle: Handle(B256::ZERO),
            accepted: Digest::of(b"a"),
            voted: Digest::of(b"b"),
            batch,
        }
    }

    #[test]
    fn evidence_outlives_restarts_and_one_liar_cannot_push_out_another() {
        let dir = tempfile::tempdir().unwrap();
        Disk::open(dir.path()).keep(exhibit(1));
        (0..20).for_each(|_| Disk::open(dir.path()).keep(exhibit(2)));
        let kept = Disk::open(dir.path()).evidence();
        assert_eq!((&kept[0], kept.len()), (&exhibit(1), 1 + Evidence::MAX_PER_OPERATOR));
    }

    #[test]
    fn evidence_is_still_served_when_it_cannot_be_written() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(&dir.path().join("gone"));
        disk.keep(exhibit(1));
        assert_eq!(disk.evidence(), [exhibit(1)]);
    }
}
