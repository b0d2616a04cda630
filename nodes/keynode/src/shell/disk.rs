//! The little that a key node keeps on disk: evidence, and the last finalized block that it saw.
//!
//! It needs neither in order to answer, so a full or lost disk costs a warning.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tracing::warn;
use veilpay_node::whole_file;
use veilpay_protocol::{BlockId, Digest, Network};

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
    pub fn open(dir: &Path, network: &Network) -> Self {
        let mut evidence: Vec<Evidence> = read(&dir.join(EVIDENCE)).unwrap_or_default();
        // A folder that has lost its name may be another network's.
        evidence.retain(|exhibit| exhibit.voter(network) == Some(exhibit.operator));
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

/// Calls `write` with the newest value, at most once in each `pause`. It waits for each write, so a disk that hangs
/// holds one thread, and not all that the runtime has.
pub async fn save_newest<T: Clone + Send + Sync + 'static>(
    mut values: watch::Receiver<T>,
    pause: Duration,
    write: impl Fn(T) + Clone + Send + 'static,
) {
    while values.changed().await.is_ok() {
        tokio::time::sleep(pause).await;
        let (write, value) = (write.clone(), values.borrow_and_update().clone());
        _ = tokio::task::spawn_blocking(move || write(value)).await;
    }
}

/// A file is its value and a checksum, since damage that leaves it valid JSON would be blamed on the ledger or on an
/// operator.
fn read<T: DeserializeOwned + Serialize>(path: &Path) -> Option<T> {
    let parsed = serde_json::from_slice::<(T, Digest)>(&fs::read(path).ok()?).ok();
    let whole = parsed.filter(|(value, checksum)| checksum_of(value) == *checksum);
    if whole.is_none() {
        warn!(path = %path.display(), "ignoring a damaged file");
    }
    Some(whole?.0)
}

fn write(path: &Path, value: &impl Serialize) {
    if let Err(error) = whole_file::replace(path, whole_file::PUBLIC, &json(&(value, checksum_of(value)))) {
        warn!(path = %path.display(), %error, "cannot write; carrying on without");
    }
}

fn checksum_of(value: &impl Serialize) -> Digest {
    Digest::of(&json(value))
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use veilpay_protocol::{B256, Handle, Identity, OperatorInfo, SignedVotes, Vote};

    use super::*;

    #[tokio::test]
    async fn no_write_begins_while_one_hangs_and_the_next_has_the_newest_value() {
        let (values, (begin, mut begun)) = (watch::Sender::new(0), tokio::sync::mpsc::unbounded_channel());
        let write = move |value| {
            let (end, ended) = std::sync::mpsc::channel::<()>();
            begin.send((value, end)).unwrap();
            _ = ended.recv();
        };
        tokio::spawn(save_newest(values.subscribe(), Duration::ZERO, write));
        values.send_replace(1);
        let hanging = begun.recv().await.unwrap();
        for value in 2..=20 {
            values.send_replace(value);
            tokio::time::sleep(Duration::from_millis(3)).await;
        }
        drop(hanging);
        assert_eq!(begun.recv().await.unwrap().0, 20);
    }

    fn identity(operator: usize) -> Identity {
        Identity::from_secret(&[operator as u8 + 1; 32]).unwrap()
    }

    fn network() -> Network {
        let operator = |index| OperatorInfo { address: identity(index).address(), url: String::new() };
        Network {
            operators: veilpay_protocol::Committee::new(3, (0..3).map(operator).collect()),
            ..Network::default()
        }
    }

    fn exhibit(operator: usize) -> Evidence {
        let (handle, accepted, voted) = (Handle(B256::ZERO), Digest::of(b"a"), Digest::of(b"b"));
        let SignedVotes { signature, .. } =
            SignedVotes::sign(&network(), &identity(operator), vec![Vote { handle, digest: voted }]);
        Evidence { operator, handle, accepted, voted, path: Vec::new(), signature }
    }

    #[test]
    fn evidence_outlives_restarts_and_one_liar_cannot_push_out_another() {
        let dir = tempfile::tempdir().unwrap();
        Disk::open(dir.path(), &network()).keep(exhibit(1));
        (0..20).for_each(|_| Disk::open(dir.path(), &network()).keep(exhibit(2)));
        let kept = Disk::open(dir.path(), &network()).evidence();
        assert_eq!((&kept[0], kept.len()), (&exhibit(1), 1 + Evidence::MAX_PER_OPERATOR));
    }

    #[test]
    fn the_evidence_of_another_network_accuses_nobody() {
        let dir = tempfile::tempdir().unwrap();
        Disk::open(dir.path(), &network()).keep(exhibit(1));
        let mut other = network();
        other.contracts.checkpoints = identity(9).address();
        assert_eq!(Disk::open(dir.path(), &other).evidence(), []);
    }

    #[test]
    fn no_flipped_bit_in_either_file_is_believed() {
        let (network, kept) = (network(), exhibit(1));
        let dir = tempfile::tempdir().unwrap();
        let (disk, block) =
            (Disk::open(dir.path(), &network), BlockId { number: 718, hash: B256::repeat_byte(0x1a) });
        disk.keep(exhibit(1));
        disk.set_finalized(block);
        assert_eq!(disk.finalized(), Some(block));
        for path in [EVIDENCE, FINALIZED].map(|name| dir.path().join(name)) {
            let (whole, file) =
                (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
            for (at, byte) in (0..).zip(whole) {
                for written in (0..8).map(|bit| byte ^ (1 << bit)).chain([byte]) {
                    file.write_all_at(&[written], at).unwrap();
                    let disk = Disk::open(dir.path(), &network);
                    assert!(disk.finalized().is_none_or(|read| read == block));
                    assert!(disk.evidence().iter().all(|read| *read == kept));
                }
            }
        }
    }

    #[test]
    fn evidence_is_still_served_when_it_cannot_be_written() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(&dir.path().join("gone"), &network());
        disk.keep(exhibit(1));
        assert_eq!(disk.evidence(), [exhibit(1)]);
    }
}
