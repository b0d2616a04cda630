//! One witness: its record in a file, and a thread that answers from it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, anyhow};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use xxhash_rust::xxh3::xxh3_64;

use super::clock::{Clock, Reading};
use super::record::{Record, Request};

/// One sector, so a power cut leaves the old record or the new.
const FILE_BYTES: usize = 512;
const MAX_WAITING: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub record: Record,
    /// Since the Unix epoch.
    pub time: Duration,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stored {
    record: Record,
    clock: Clock,
    /// Uptimes can be compared only within one start of one machine.
    boot: u64,
}

impl Stored {
    fn encode(&self) -> io::Result<[u8; FILE_BYTES]> {
        let mut bytes = [0; FILE_BYTES];
        let (checksum, rest) = bytes.split_at_mut(4);
        postcard::to_slice(self, rest).map_err(io::Error::other)?;
        checksum.copy_from_slice(&crc32fast::hash(rest).to_le_bytes());
        Ok(bytes)
    }

    fn decode(bytes: &[u8; FILE_BYTES]) -> Option<Self> {
        let (checksum, rest) = bytes.split_at(4);
        (checksum == crc32fast::hash(rest).to_le_bytes()).then(|| postcard::from_bytes(rest).ok())?
    }
}

type Waiting = (Request, oneshot::Sender<Result<Answer, Arc<io::Error>>>);

/// Its thread ends with the last clone. Nobody waits for that, so a disk that hangs holds up only the answers.
#[derive(Clone)]
pub struct Witness(mpsc::Sender<Waiting>);

impl Witness {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let (sender, mut queue) = mpsc::channel::<Waiting>(MAX_WAITING);
        let serve = move || {
            // Where the system does not name its start, each process counts as one.
            let boot = fs::read("/proc/sys/kernel/random/boot_id").map_or(rand::random(), |id| xxh3_64(&id));
            let (mut disk, mut batch) = (Disk { path, file: None, boot, synced: None }, Vec::new());
            while queue.blocking_recv_many(&mut batch, MAX_WAITING) > 0 {
                batch.retain(|(_, reply)| !reply.is_closed());
                let answer = disk.answer(batch.iter().map(|(request, _)| *request)).map_err(Arc::new);
                batch.drain(..).for_each(|(_, reply)| _ = reply.send(answer.clone()));
            }
        };
        thread::Builder::new().name("witness".into()).spawn(serve)?;
        Ok(Self(sender))
    }

    pub async fn ask(&self, request: Request) -> anyhow::Result<Answer> {
        let (reply, answer) = oneshot::channel();
        self.0.send((request, reply)).await.map_err(|_| anyhow!("the witness has stopped"))?;
        answer.await?.context("the witness cannot use its file")
    }
}

struct Disk {
    path: PathBuf,
    /// Kept open, so that a node which has run out of descriptors still makes blocks final.
    file: Option<File>,
    boot: u64,
    /// What a read finds may be in the page cache only, after a kill or a failed sync.
    synced: Option<Stored>,
}

impl Disk {
    /// All share one sync.
    fn answer(&mut self, requests: impl Iterator<Item = Request>) -> io::Result<Answer> {
        let file = self.file.take().map_or_else(|| create(&self.path), Ok)?;
        // `restore` uses the file of a ledger that may still run. After an error, closing it unlocks it.
        file.lock()?;
        let (mut bytes, now) = ([0; FILE_BYTES], Reading::now());
        let found = match file.read_exact_at(&mut bytes, 0) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            read => read.map(|()| Stored::decode(&bytes))?,
        };
        let mut stored = Stored {
            record: found.map_or_else(|| Record::empty(rand::random()), |it| it.record),
            clock: found.filter(|it| it.boot == self.boot).map_or(Clock::believing(now), |it| it.clock),
            boot: self.boot,
        };
        requests.for_each(|request| stored.record.apply(request));
        let time = stored.clock.tell(now);
        if stored.clock.is_in_doubt() && self.synced.is_none_or(|old| old.clock != stored.clock) {
            tracing::error!(
                "this machine's clock has leapt. If it is wrong, put it right within an hour, when it is believed"
            );
        }
        if self.synced != Some(stored) || found != Some(stored) {
            self.synced = None;
            file.write_all_at(&stored.encode()?, 0)?;
            file.sync_data()?;
            self.synced = Some(stored);
        }
        file.unlock()?;
        self.file = Some(file);
        Ok(Answer { record: stored.record, time: time + Reading::now().uptime.saturating_sub(now.uptime) })
    }
}

fn create(path: &Path) -> io::Result<File> {
    let folder = std::path::absolute(path)?.with_file_name("");
    fs::create_dir_all(&folder)?;
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    // Any of them may be new. One that cannot be read was not made here.
    for made in folder.canonicalize()?.ancestors().map_while(|it| File::open(it).ok()).take(4) {
        made.sync_all()
            .or_else(|error| if error.kind() == io::ErrorKind::InvalidInput { Ok(()) } else { Err(error) })?;
    }
    Ok(file)
}
