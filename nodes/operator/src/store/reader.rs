//! Reads for callers, which may reach into the bucket without holding a thread.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use veilpay_protocol::{
    BatchId, Handle,
    checkpoint::{InclusionProof, ManifestPage},
};

use super::{
    Record, Store,
    bucket::Fetches,
    index::Prefer,
    packed::{Found, Located},
    record::is_away,
};

/// What only the bucket has looks absent at first. The reader then [lacks](Self::take_lack) it, and gets further once it
/// has [waited](Self::wait). Clones are the same reader.
#[derive(Clone)]
pub struct Reader {
    store: Store,
    fetches: Arc<Fetches>,
}

impl Store {
    pub fn reader(&self) -> Reader {
        Reader { store: self.clone(), fetches: Arc::default() }
    }
}

impl Reader {
    /// Whether something has looked absent since the last call, and may not be.
    pub fn take_lack(&self) -> bool {
        self.fetches.take_lack()
    }

    /// Returns whether it is worth reading again.
    pub async fn wait(&self) -> bool {
        self.fetches.wait().await
    }

    /// How long all its waits may take, if another operator can answer instead.
    pub fn patience(&self) -> Duration {
        self.store.packs().window.as_ref().map_or(Duration::ZERO, |window| window.bucket.patience())
    }

    pub fn values(&self, handles: &[Handle]) -> io::Result<Vec<Option<Bytes>>> {
        Ok(self.records(handles, false)?.into_iter().map(|it| Some(it.here()?.ciphertext)).collect())
    }

    /// With `are_operands`, what comes from the bucket is kept on the disk again.
    pub fn records(&self, handles: &[Handle], are_operands: bool) -> io::Result<Vec<Found<Record>>> {
        let or_fetched = |(found, &handle): (Found<Record>, _)| {
            let Found::Away = found else { return Ok(found) };
            let fetched = self.store.packs().fetch_chunk(handle, Prefer::Newest, &self.fetches);
            let Some(fetched) = self.unless_away(fetched.map(Some))? else { return Ok(Found::Away) };
            let Some(located) = fetched else { return Ok(Found::Absent) };
            if are_operands {
                self.store.packs().keep(&located)?;
            }
            Ok(located.chunk.get(handle).cloned().map_or(Found::Absent, Found::Here))
        };
        self.store.records(handles, are_operands)?.into_iter().zip(handles).map(or_fetched).collect()
    }

    /// A value with the first batch that it was packed with, if that has left the disk.
    pub fn first_if_moved(&self, handle: Handle) -> io::Result<Option<(BatchId, Record)>> {
        let packs = self.store.packs();
        if packs.window.is_none() {
            return Ok(None);
        }
        let first = self.unless_away(packs.fetch_chunk(handle, Prefer::Oldest, &self.fetches))?;
        let moved = first.filter(|it| packs.moved(it.pack.segment).is_some());
        Ok(moved.and_then(|Located { pack, chunk }| Some((pack.batch, chunk.get(handle)?.clone()))))
    }

    /// A batch that `is_unsettled` is used only if no other lists the handle, since its proof does not hold yet.
    pub fn proved(
        &self,
        handle: Handle,
        is_unsettled: impl Fn(BatchId) -> bool,
    ) -> io::Result<Option<(InclusionProof, Bytes)>> {
        self.unless_away(self.store.packs().proved(handle, is_unsettled, &self.fetches))
    }

    pub fn manifest_page(&self, batch: BatchId, page: u32) -> io::Result<Option<ManifestPage>> {
        self.unless_away(self.store.packs().manifest_page(batch, page, &self.fetches))
    }

    fn unless_away<T>(&self, outcome: io::Result<Option<T>>) -> io::Result<Option<T>> {
        match outcome {
            Err(error) if is_away(&error) => {
                self.fetches.note_lack();
                Ok(None)
            }
            outcome => outcome,
        }
    }
}
