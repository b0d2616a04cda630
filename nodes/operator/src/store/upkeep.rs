//! What the store does in the background: it keeps its index whole and short, and looks for damage.

use std::{convert::Infallible, io, ops::Range, time::Duration};

use rand::Rng;

use super::{index::ENTRIES_IN_MEMORY, packed::Packed};

const POLL: Duration = Duration::from_millis(100);
/// A day for the 2.8 TB of some eight months at ten times payday.
const SCRUBBED_BYTES_PER_S: f64 = 32e6;
const BETWEEN_SCRUBS: Duration = Duration::from_secs(24 * 3600);

impl Packed {
    pub(super) fn keep_index(&self) -> io::Result<Infallible> {
        loop {
            if !self.tend_index()? {
                self.pause(POLL)?;
            }
        }
    }

    /// Returns whether there was anything to do.
    pub(super) fn tend_index(&self) -> io::Result<bool> {
        match self.index.view().gap() {
            Some(gap) => self.fill_end_of(gap).map(|()| true),
            None => self.index.merge(|| self.pause(Duration::ZERO)),
        }
    }

    /// The newest packs are those most likely to be looked for.
    fn fill_end_of(&self, gap: Range<u32>) -> io::Result<()> {
        let (mut first, mut entries) = (gap.end, Vec::new());
        while first > gap.start && entries.len() < ENTRIES_IN_MEMORY {
            self.pause(Duration::ZERO)?;
            first -= 1;
            entries.extend(self.scan(first)?.1);
        }
        self.index.fill(first..gap.end, entries)
    }

    /// Reads all that is on the disk, slowly, so that damage is repaired while peers still have what is lost.
    pub(super) fn scrub(&self) -> io::Result<Infallible> {
        loop {
            self.scrub_once(|bytes| {
                self.pause(Duration::from_secs_f64(bytes as f64 / SCRUBBED_BYTES_PER_S))
            })?;
            tracing::info!("every stored value has been checked");
            self.pause(BETWEEN_SCRUBS)?;
        }
    }

    pub(super) fn scrub_once(&self, pace: impl Fn(usize) -> io::Result<()>) -> io::Result<()> {
        // It begins anywhere, so that an operator which often restarts still gets to every pack.
        let packs = self.catalog.len();
        let first = rand::thread_rng().gen_range(0..=packs);
        for number in (first..packs).chain(0..first) {
            if self.moved(self.pack(number)?.segment).is_none() {
                pace(self.scan(number)?.0)?;
            }
        }
        for run in &self.index.view().runs {
            let read = run.iter().zip(1..).try_for_each(|(entry, count)| match entry {
                Ok(entry) if count % ENTRIES_IN_MEMORY == 0 => pace(ENTRIES_IN_MEMORY * size_of_val(&entry)),
                entry => entry.map(drop),
            });
            self.index.unless_damaged(run, read)?;
        }
        Ok(())
    }
}
