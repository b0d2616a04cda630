//! The history on disk: a folder with one `*.history` file for each writer.
//!
//! Merging the records of several machines is copying their files into one folder. A file is its
//! version and a run of frames, each a length and then a compressed batch of entries.
//! Twenty operators vote the same bytes and
//! thirteen key nodes answer the same requests at about the same time, so batches compress well.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant, SystemTime};

use alloy_primitives::B256;

use crate::{Entry, Record, Sample};

const EXTENSION: &str = "history";
const VERSION: &[u8; 18] = b"veilpay history 3\n";
const FRAME_BYTES: usize = 4 << 20;
const FRAME_AGE: Duration = Duration::from_secs(1);
/// An idle writer looks for entries this often. To wake it for each would cost more than writing it.
const IDLE_PAUSE: Duration = Duration::from_millis(20);
/// A full queue holds its writers up: a history with holes would raise false alarms.
const QUEUE_ENTRIES: usize = 1 << 16;
/// One thread decodes frames of about so many bytes together, and so many such runs are decoded ahead of the reader.
const RUN_BYTES: usize = 1 << 20;
const RUNS_AHEAD: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot read {}: {source}", path.display())]
    Unreadable { path: PathBuf, source: io::Error },
    #[error("{} holds no .{EXTENSION} file", .0.display())]
    Empty(PathBuf),
}

/// Unix time that never steps back within one process, so that order in a history is order in fact.
pub fn now_ms() -> u64 {
    static START: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    (START.1 + START.0.elapsed()).as_millis() as u64
}

enum Command {
    Append(Box<Entry>),
    Flush(SyncSender<io::Result<()>>),
}

/// Appends to one file of a history from a thread of its own. Clones share the file.
#[derive(Clone, Debug)]
pub struct Recorder {
    commands: SyncSender<Command>,
    writer: Thread,
    sample: Sample,
}

impl Recorder {
    /// Starts `<dir>/<name>.history`, which must not exist: it could end in half a frame.
    pub fn create(dir: &Path, name: &str) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let mut file = File::create_new(dir.join(format!("{name}.{EXTENSION}")))?;
        file.write_all(VERSION)?;
        let (sender, commands) = mpsc::sync_channel(QUEUE_ENTRIES);
        let writer = thread::Builder::new().name("history".into()).spawn(move || write(file, &commands))?;
        Ok(Self { commands: sender, writer: writer.thread().clone(), sample: Sample::default() })
    }

    /// A recorder for the same file that keeps only a sample of the votes and shares, and says so there.
    pub fn sampling(&self, sample: Sample) -> Self {
        self.record(Record::Sampled(sample));
        Self { sample, ..self.clone() }
    }

    /// Whether the votes for this handle, or the shares for this request, are in the sample.
    pub fn keeps(&self, key: &B256) -> bool {
        self.sample.has(key)
    }

    pub fn record(&self, record: Record) {
        self.record_at(now_ms(), record);
    }

    /// Records something that happened at an earlier [`now_ms`].
    pub fn record_at(&self, at_ms: u64, record: Record) {
        let Some(record) = self.sample.thin(record) else { return };
        // The writer outlives every sender, and `flush` reports its failures.
        let _ = self.commands.send(Command::Append(Box::new(Entry { at_ms, record })));
    }

    /// Returns once all that was recorded so far is in the file. Fails if anything ever was not written.
    /// A writer calls it when it has finished: a file that was never flushed counts as torn.
    pub fn flush(&self) -> io::Result<()> {
        self.record(Record::Flushed);
        self.catch_up()
    }

    /// Like [`Self::flush`], for a writer that has more to come. The queue is bounded in records, so whoever writes large
    /// ones calls this now and then.
    pub fn catch_up(&self) -> io::Result<()> {
        let (done, result) = mpsc::sync_channel(1);
        let _ = self.commands.send(Command::Flush(done));
        self.writer.unpark();
        result.recv().map_err(io::Error::other)?
    }
}

fn write(mut file: File, commands: &Receiver<Command>) {
    let mut batch = Vec::new();
    let mut failure = None;
    let mut written_at = Instant::now();
    loop {
        let command = commands.try_recv();
        let may_wait = match &command {
            Ok(Command::Append(entry)) => {
                batch = postcard::to_extend(entry, batch).expect("records always serialize");
                true
            }
            Err(TryRecvError::Empty) => {
                thread::park_timeout(IDLE_PAUSE);
                true
            }
            Ok(Command::Flush(_)) | Err(TryRecvError::Disconnected) => false,
        };
        if may_wait && batch.len() < FRAME_BYTES && written_at.elapsed() < FRAME_AGE {
            continue;
        }
        if !batch.is_empty() && failure.is_none() {
            failure = write_frame(&mut file, &batch).err();
        }
        batch.clear();
        written_at = Instant::now();
        match command {
            Ok(Command::Flush(done)) => {
                let _ = done.send(failure.as_ref().map_or(Ok(()), |e| Err(io::Error::other(e.to_string()))));
            }
            Err(TryRecvError::Disconnected) => return,
            _ => {}
        }
    }
}

fn write_frame(file: &mut File, batch: &[u8]) -> io::Result<()> {
    let mut compressor = zstd::bulk::Compressor::new(3)?;
    compressor.include_checksum(true)?;
    let frame = compressor.compress(batch)?;
    let length = u32::try_from(frame.len()).map_err(io::Error::other)?.to_le_bytes();
    file.lock()?;
    let written = file.write_all(&length).and_then(|()| file.write_all(&frame));
    file.unlock().and(written)
}

/// Hands over every entry in a folder, file by file, each in the order written.
///
/// A file that ends early, as when its writer was killed, gives [`Record::Torn`]. Other damage is an error.
pub fn read(dir: &Path, mut visit: impl FnMut(Entry)) -> Result<(), HistoryError> {
    let unreadable = |path: &Path, source| HistoryError::Unreadable { path: path.into(), source };
    let listing = fs::read_dir(dir).and_then(|files| files.map(|file| Ok(file?.path())).collect());
    let mut paths: Vec<PathBuf> = listing.map_err(|source| unreadable(dir, source))?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
    paths.sort();
    if paths.is_empty() {
        return Err(HistoryError::Empty(dir.into()));
    }
    paths.iter().try_for_each(|path| read_file(path, &mut visit).map_err(|source| unreadable(path, source)))
}

fn read_file(path: &Path, visit: &mut impl FnMut(Entry)) -> io::Result<()> {
    let file = File::open(path)?;
    // A writer that is still running holds the lock for each frame, so its file is whole up to this length.
    file.lock_shared()?;
    let size_bytes = file.metadata()?.len();
    file.unlock()?;
    let mut file = BufReader::new(file.take(size_bytes));
    let mut version = [0; VERSION.len()];
    file.read_exact(&mut version)?;
    if version != *VERSION {
        return Err(io::Error::other("another version of the checker wrote it"));
    }
    let (mut decoding, mut is_cut, mut is_flushed) = (VecDeque::new(), false, false);
    loop {
        while decoding.len() < RUNS_AHEAD && !file.fill_buf()?.is_empty() {
            let frames;
            (frames, is_cut) = next_run(&mut file)?;
            decoding.push_back(thread::Builder::new().spawn(move || decode(&frames))?);
        }
        let Some(run) = decoding.pop_front() else { break };
        for entry in run.join().expect("decoding does not panic")? {
            is_flushed |= matches!(entry.record, Record::Flushed);
            visit(entry);
        }
    }
    if is_cut || !is_flushed {
        visit(Entry { at_ms: 0, record: Record::Torn });
    }
    Ok(())
}

/// The next whole frames, and whether the file ends within the one after them.
fn next_run(file: &mut impl BufRead) -> io::Result<(Vec<Vec<u8>>, bool)> {
    let (mut frames, mut bytes) = (Vec::new(), 0);
    while bytes < RUN_BYTES && !file.fill_buf()?.is_empty() {
        let Some(frame) = next_frame(file)? else { return Ok((frames, true)) };
        bytes += frame.len();
        frames.push(frame);
    }
    Ok((frames, false))
}

fn decode(frames: &[Vec<u8>]) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for frame in frames {
        let batch = zstd::decode_all(frame.as_slice())?;
        let mut rest = batch.as_slice();
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            entries.push(entry);
        }
    }
    Ok(entries)
}

/// `None` if the file ends within the frame.
fn next_frame(file: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut length = [0; 4];
    match file.read_exact(&mut length) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        other => other?,
    }
    let length = u32::from_le_bytes(length);
    let mut frame = Vec::new();
    let whole = file.take(length.into()).read_to_end(&mut frame)? == length as usize;
    // A compressed batch also marks its own end, which one that was cut short lacks.
    if !whole && zstd::zstd_safe::find_frame_compressed_size(&frame).is_ok() {
        return Err(io::Error::other("the length of a frame is damaged"));
    }
    Ok(whole.then_some(frame))
}
