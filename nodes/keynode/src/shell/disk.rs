//! The little that a key node keeps on disk: evidence, and the last finalized block that it saw.
//!
//! It needs none of that in order to answer, so a full or lost disk costs a warning.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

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
    evidence_files: Vec<PathBuf>,
    network: Network,
    /// What is shown. The file may have more: a folder that has lost its name may be another network's.
    evidence: Mutex<Vec<Evidence>>,
    /// Orders the writes, so that readers of `evidence` never wait for the disk.
    writing: Mutex<()>,
}

impl Disk {
    pub fn open(dir: &Path, network: &Network) -> Self {
        let disk = Self {
            dir: dir.into(),
            evidence_files: vec![dir.join(EVIDENCE)],
            network: network.clone(),
            evidence: Mutex::default(),
            writing: Mutex::default(),
        };
        disk.merge(None);
        disk
    }

    /// Also keeps the evidence in `file`, since the data folder is emptied after a restore of the ledger.
    pub fn with_a_copy_in(mut self, file: PathBuf) -> Self {
        self.evidence_files.insert(0, file);
        self.merge(None);
        self
    }

    pub fn evidence(&self) -> Vec<Evidence> {
        self.evidence.lock().clone()
    }

    /// The seats of the sitting operators against which it has evidence.
    pub fn liars(&self, sitting: &Network) -> impl Iterator<Item = usize> {
        self.evidence().into_iter().filter_map(|exhibit| sitting.operator_index(exhibit.address?))
    }

    /// Keeps the first few exhibits against each operator. Blocks on the disk.
    pub fn keep(&self, exhibit: Evidence) {
        self.merge(exhibit.in_view_of(&self.network));
    }

    fn merge(&self, mut new: Option<Evidence>) {
        let _writing = self.writing.lock();
        self.evidence_files.iter().for_each(|path| self.merge_into(path, new.take()));
    }

    /// Nothing else has this node's evidence. So the file only gains exhibits, and is not written while it cannot be read.
    fn merge_into(&self, path: &Path, new: Option<Evidence>) {
        let saved = read::<Vec<Evidence>>(path).map(Option::unwrap_or_default);
        let in_view = |exhibit: &Evidence| exhibit.in_view_of(&self.network);
        let mut all: Vec<_> =
            saved.iter().flatten().map(|it| in_view(it).unwrap_or_else(|| it.clone())).collect();
        let unsaved: Vec<_> = self.evidence().into_iter().filter(|shown| !all.contains(shown)).collect();
        for exhibit in unsaved.into_iter().chain(new) {
            let against_it = all.iter().filter(|kept| kept.address == exhibit.address).count();
            if against_it < Evidence::MAX_PER_OPERATOR {
                all.push(exhibit);
            }
        }
        *self.evidence.lock() = all.iter().filter_map(in_view).collect();
        if saved.is_ok_and(|saved| saved != all) {
            write(path, &all);
        }
    }

    pub fn finalized(&self) -> Option<BlockId> {
        read(&self.dir.join(FINALIZED)).ok()?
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
/// operator. A copy of a damaged one is left beside it, for a person to salvage.
fn read<T: DeserializeOwned + Serialize>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match fs::read(path).or_else(|_| fs::read(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read
            .inspect_err(|error| warn!(path = %path.display(), %error, "cannot read; carrying on without"))?,
    };
    let parsed = serde_json::from_slice::<(T, Digest)>(&bytes).ok();
    let whole = parsed.filter(|(value, checksum)| checksum_of(value) == *checksum);
    if whole.is_none() {
        warn!(path = %path.display(), "ignoring a damaged file");
        fs::write(path.with_extension("damaged"), bytes)?;
    }
    Ok(whole.map(|(value, _)| value))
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
        Evidence {
            operator,
            address: Some(identity(operator).address()),
            handle,
            list: Vec::new(),
            accepted,
            voted,
            path: Vec::new(),
            signature,
        }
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
    fn evidence_outlasts_an_emptied_data_folder() {
        let [home, data, emptied] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let open = |data: &Path| Disk::open(data, &network()).with_a_copy_in(home.path().join("copy.json"));
        Disk::open(data.path(), &network()).keep(exhibit(0));
        open(data.path()).keep(exhibit(1));
        assert_eq!(open(emptied.path()).evidence(), [0, 1].map(exhibit));
    }

    #[test]
    fn evidence_follows_its_liar_through_an_upgrade_to_another_seat_and_out_of_the_committee() {
        let (dir, mut network) = (tempfile::tempdir().unwrap(), network());
        // Earlier releases named only the seat.
        write(&dir.path().join(EVIDENCE), &[Evidence { address: None, ..exhibit(1) }]);
        network.contracts.founding.get_or_insert_default().checkpoints = network.contracts.checkpoints;
        network.contracts.checkpoints = identity(9).address();
        for (sitting, liars) in [([1, 2], vec![0]), ([2, 3], vec![])] {
            let operator = |index| OperatorInfo { address: identity(index).address(), url: String::new() };
            network.operators = veilpay_protocol::Committee::new(2, sitting.map(operator).into());
            let disk = Disk::open(dir.path(), &network);
            assert_eq!(disk.evidence(), [Evidence { operator: 0, ..exhibit(1) }]);
            assert_eq!(Vec::from_iter(disk.liars(&network)), liars);
        }
    }

    #[test]
    fn a_file_of_evidence_that_cannot_be_read_is_not_written_over() {
        let dir = tempfile::tempdir().unwrap();
        let [path, aside] = [EVIDENCE, "aside"].map(|name| dir.path().join(name));
        Disk::open(dir.path(), &network()).keep(exhibit(0));
        fs::rename(&path, &aside).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
        let disk = Disk::open(dir.path(), &network());
        disk.keep(exhibit(1));
        assert!(path.is_symlink() && disk.evidence() == [exhibit(1)]);
        fs::rename(&aside, &path).unwrap();
        disk.keep(exhibit(2));
        assert_eq!(Disk::open(dir.path(), &network()).evidence(), [0, 1, 2].map(exhibit));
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
