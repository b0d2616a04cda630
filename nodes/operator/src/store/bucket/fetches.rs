//! Reads of the bucket that hold no thread. One that lacks a block starts to fetch it, and fails. Its caller waits
//! elsewhere, and reads again.

use std::{
    collections::HashMap,
    io,
    num::NonZeroUsize,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};

use super::{BLOCK_BYTES, Bucket, Moved, blocks_of};
use crate::store::record::away;

/// 64 MB. A late block is thus there for whoever asks again, and a payslip's values share the top of their tree.
const CACHED_BLOCKS: NonZeroUsize = NonZeroUsize::new(8192).unwrap();
/// A read that would have more under way fails.
const BLOCKS_UNDER_WAY: usize = 1 << 14;

/// An upload's key, and a block of it.
type Key = ([u8; 32], u64);
/// It is set to `None` if it did not come.
type Block = Arc<SetOnce<Option<Bytes>>>;

pub struct Cache {
    blocks: Mutex<LruCache<Key, Block>>,
    room: Arc<Semaphore>,
}

impl Default for Cache {
    fn default() -> Self {
        Self { blocks: LruCache::new(CACHED_BLOCKS).into(), room: Semaphore::new(BLOCKS_UNDER_WAY).into() }
    }
}

/// The blocks of one caller. It holds on to them, so each of its readings gets further than the last.
#[derive(Default)]
pub struct Fetches {
    blocks: Mutex<HashMap<Key, Block>>,
    awaited: Mutex<Vec<Block>>,
    has_lacked: AtomicBool,
}

impl Fetches {
    /// Whether a reading has lacked a block since the last call.
    pub fn take_lack(&self) -> bool {
        self.has_lacked.swap(false, Relaxed)
    }

    /// Waits for the blocks that were under way at the last reading. Returns whether there were any.
    pub async fn wait(&self) -> bool {
        let awaited = std::mem::take(&mut *self.awaited.lock());
        for block in &awaited {
            block.wait().await;
        }
        !awaited.is_empty()
    }

    pub fn note_lack(&self) {
        self.has_lacked.store(true, Relaxed);
    }
}

impl Bucket {
    pub fn try_read(
        &self,
        moved: &Arc<Moved>,
        offset: u64,
        length: usize,
        fetches: &Fetches,
    ) -> io::Result<Bytes> {
        let (mut own, wanted) = (fetches.blocks.lock(), blocks_of(offset, length));
        for piece in Moved::pieces(wanted.clone()) {
            let mut cached = self.cache.blocks.lock();
            let is_new = |&number: &u64| {
                let key = (moved.key, number);
                let block = cached.get(&key).filter(|it| it.get() != Some(&None));
                block.map(|it| own.entry(key).or_insert_with(|| it.clone()));
                !own.contains_key(&key)
            };
            for run in Vec::from_iter(piece.filter(is_new)).chunk_by(|a, b| a + 1 == *b) {
                for (&number, block) in run.iter().zip(self.start(moved, run[0]..run[0] + run.len() as u64)?)
                {
                    cached.put((moved.key, number), block.clone());
                    own.insert((moved.key, number), block);
                }
            }
        }
        let (mut bytes, mut is_whole) = (Vec::new(), true);
        for block in wanted.map(|number| &own[&(moved.key, number)]) {
            match block.get() {
                Some(Some(block)) => bytes.extend_from_slice(block),
                lacking => {
                    is_whole = false;
                    fetches.awaited.lock().extend(lacking.is_none().then(|| block.clone()));
                }
            }
        }
        is_whole
            .then(|| Bytes::copy_from_slice(&bytes[offset as usize % BLOCK_BYTES..][..length]))
            .ok_or_else(away)
    }

    fn start(&self, moved: &Arc<Moved>, piece: Range<u64>) -> io::Result<Vec<Block>> {
        let blocks = Vec::from_iter(piece.clone().map(|_| Block::default()));
        let room = self.cache.room.clone().try_acquire_many_owned(blocks.len() as u32).map_err(|_| away())?;
        let (link, moved, to_set) = (self.link.clone(), moved.clone(), blocks.clone());
        self.runtime().spawn(async move {
            let mut fetched = link.read(&moved, piece).await.unwrap_or_default().into_iter();
            to_set.iter().for_each(|block| _ = block.set(fetched.next().flatten()));
            drop(room);
        });
        Ok(blocks)
    }
}
