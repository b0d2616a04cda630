//! Reads the parts of the block log that have moved to another disk. If that disk hangs, it holds up only them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;

const PIECE_BYTES: usize = 1 << 20;
/// For each piece.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Archive {
    /// Reads that were given up. While one of them lasts, no other is tried.
    overdue: Mutex<Vec<JoinHandle<()>>>,
}

impl Archive {
    /// Nothing can interrupt a read of a file, so each has a thread that can be left behind.
    pub fn read_exact_at(&self, path: &Path, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let hangs = || io::Error::new(io::ErrorKind::TimedOut, "the archive's disk does not answer");
        {
            let mut overdue = self.overdue.lock();
            overdue.retain(|reader| !reader.is_finished());
            if !overdue.is_empty() {
                return Err(hangs());
            }
        }
        let ((sender, pieces), path, length) = (sync_channel(1), path.to_owned(), bytes.len());
        let reader = thread::Builder::new().name("archive".into()).spawn(move || {
            let read = || {
                let file = File::open(path)?;
                for start in (0..length).step_by(PIECE_BYTES) {
                    let mut piece = vec![0; PIECE_BYTES.min(length - start)];
                    file.read_exact_at(&mut piece, offset + start as u64)?;
                    sender.send(Ok(piece)).map_err(|_| io::ErrorKind::BrokenPipe)?;
                }
                Ok(())
            };
            _ = read().map_err(|error: io::Error| sender.send(Err(error)));
        })?;
        for part in bytes.chunks_mut(PIECE_BYTES) {
            let Ok(piece) = pieces.recv_timeout(PATIENCE) else {
                self.overdue.lock().push(reader);
                return Err(hangs());
            };
            part.copy_from_slice(&piece?);
        }
        Ok(())
    }
}
