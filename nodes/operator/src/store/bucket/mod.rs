//! The operator's bucket, which holds the segments that have left its disk. It is not trusted.
//!
//! A segment is cut into blocks, and each is sealed with AES-GCM. The key is drawn for that one upload, and stays on the
//! disk. So a read gives the very bytes that left, or an error. A checkpoint's root could not do as much: it costs a
//! request for each level of its tree, and does not say which inputs were rejected.

mod fetches;
mod objects;
mod s3;

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Context as _;
use bytes::Bytes;
use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tokio::{runtime::Runtime, sync::Semaphore, time::timeout};
use tokio_util::sync::CancellationToken;
use veilpay_node::BadConfig;
use veilpay_transport::http::time_for;

pub use self::fetches::Fetches;
use self::{fetches::Cache, objects::Objects};
use super::record::{closed, damage, is_damage};
use crate::settings::BucketSettings;

/// A chunk of values lies in one or two.
pub const BLOCK_BYTES: usize = 8 << 10;
const SEALED_BYTES: usize = BLOCK_BYTES + MAX_TAG_LEN;
/// One request carries an object, so no upload is ever left half done.
const BLOCKS_PER_OBJECT: u64 = if cfg!(test) { 32 } else { 1024 };
const OBJECT_BYTES: usize = BLOCKS_PER_OBJECT as usize * SEALED_BYTES;
const REQUESTS_AT_ONCE: usize = 128;
/// A request fails after this long, plus the time for its bytes.
const TIMEOUT: Duration = Duration::from_secs(15);
/// Those who can turn to another operator wait no longer for the bucket.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Bucket {
    pub window_bytes: u64,
    link: Arc<Link>,
    cache: Cache,
    /// Its own, so that no transfer takes a thread from votes.
    runtime: Option<Runtime>,
}

struct Link {
    objects: Objects,
    requests: Semaphore,
    closed: CancellationToken,
    /// What was wrong with the last read.
    trouble: Mutex<Option<String>>,
}

/// What the disk keeps of a segment that is in the bucket.
#[derive(Serialize, Deserialize)]
pub struct Moved {
    /// Its objects' names begin with this.
    name: String,
    key: [u8; 32],
    pub blocks: u64,
    /// The bucket has lost or changed some of it.
    #[serde(skip)]
    pub is_damaged: AtomicBool,
}

impl Moved {
    pub fn len(&self) -> u64 {
        self.blocks * BLOCK_BYTES as u64
    }

    /// These blocks, object by object.
    pub fn pieces(blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let objects = blocks.start / BLOCKS_PER_OBJECT..blocks.end.div_ceil(BLOCKS_PER_OBJECT);
        objects.map(move |it| {
            blocks.start.max(it * BLOCKS_PER_OBJECT)..blocks.end.min((it + 1) * BLOCKS_PER_OBJECT)
        })
    }

    pub fn note_damage(&self, error: &io::Error) {
        if is_damage(error) && !self.is_damaged.swap(true, Relaxed) {
            tracing::error!(%error, name = self.name, "the bucket has lost or changed a segment, which is being repaired");
        }
    }

    fn object_of(&self, block: u64) -> String {
        format!("{}-{}", self.name, block / BLOCKS_PER_OBJECT)
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.key).expect("the key has 32 bytes"))
    }
}

fn nonce(block: u64) -> Nonce {
    let mut bytes = [0; _];
    bytes[..8].copy_from_slice(&block.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// The blocks in which these bytes of a segment lie.
fn blocks_of(offset: u64, length: usize) -> Range<u64> {
    offset / BLOCK_BYTES as u64..(offset + length as u64).div_ceil(BLOCK_BYTES as u64)
}

impl Bucket {
    /// It makes no request.
    pub fn new(settings: &BucketSettings) -> anyhow::Result<Self> {
        let link = Link {
            objects: Objects::new(settings).context(BadConfig)?,
            requests: Semaphore::new(REQUESTS_AT_ONCE),
            closed: CancellationToken::new(),
            trouble: Mutex::default(),
        };
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(2).max_blocking_threads(REQUESTS_AT_ONCE).thread_name("bucket").enable_all();
        let window_bytes = (settings.window_gb * 1e9) as u64;
        Ok(Self { window_bytes, link: link.into(), cache: Cache::default(), runtime: Some(runtime.build()?) })
    }

    /// Seals a file, and sends it. Each object is read back and compared. It blocks, like the next three.
    pub fn upload(&self, name: String, file: &File) -> io::Result<Moved> {
        let length = file.metadata()?.len();
        let blocks = length.div_ceil(BLOCK_BYTES as u64).max(1);
        let moved = Moved { name, key: rand::random(), blocks, is_damaged: false.into() };
        let cipher = moved.cipher();
        for piece in Moved::pieces(0..blocks) {
            let mut object = vec![0; (piece.end - piece.start) as usize * SEALED_BYTES];
            for (sealed, block) in object.chunks_mut(SEALED_BYTES).zip(piece.clone()) {
                let (offset, (bytes, tag)) = (block * BLOCK_BYTES as u64, sealed.split_at_mut(BLOCK_BYTES));
                file.read_exact_at(&mut bytes[..BLOCK_BYTES.min((length - offset) as usize)], offset)?;
                let made = cipher.seal_in_place_separate_tag(nonce(block), Aad::empty(), bytes);
                tag.copy_from_slice(made.expect("a block is short enough").as_ref());
            }
            self.put(&moved.object_of(piece.start), object.into())?;
        }
        Ok(moved)
    }

    pub fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let Link { objects, .. } = &*self.link;
        self.wait_for(async {
            self.link.request(bytes.len(), objects.put(name, bytes.clone())).await?;
            let back = self.link.request(bytes.len(), objects.get(name, 0..bytes.len() as u64)).await?;
            if back == bytes {
                Ok(())
            } else {
                Err(io::Error::other("it gives back other bytes than it was sent"))
            }
        })
    }

    /// One of a segment's [pieces](Moved::pieces).
    pub fn download(&self, moved: &Moved, piece: Range<u64>) -> io::Result<Vec<Option<Bytes>>> {
        self.wait_for(self.link.read(moved, piece))
    }

    pub fn read(&self, moved: &Moved, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = Vec::new();
        for piece in Moved::pieces(blocks_of(offset, length)) {
            for block in self.download(moved, piece)? {
                bytes.extend_from_slice(&block.ok_or_else(changed)?);
            }
        }
        Ok(Bytes::from(bytes).slice(offset as usize % BLOCK_BYTES..).slice(..length))
    }

    /// What was wrong with the last read.
    pub fn trouble(&self) -> Option<String> {
        self.link.trouble.lock().clone()
    }

    /// How long a read is worth waiting for, if another operator may answer instead.
    pub fn patience(&self) -> Duration {
        if self.link.trouble.lock().is_some() { Duration::ZERO } else { PATIENCE }
    }

    /// Ends every request with an error.
    pub fn close(&self) {
        self.link.closed.cancel();
    }

    fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("it is taken only when the bucket is dropped")
    }

    fn wait_for<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime().block_on(work)
    }
}

impl Drop for Bucket {
    fn drop(&mut self) {
        // A folder on a disk that hangs holds its threads for ever.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Link {
    /// The blocks of one object. Those that were changed are `None`.
    async fn read(&self, moved: &Moved, piece: Range<u64>) -> io::Result<Vec<Option<Bytes>>> {
        let (name, asked_at) = (moved.object_of(piece.start), Instant::now());
        let (start, length) = (piece.start % BLOCKS_PER_OBJECT, piece.end - piece.start);
        let range = start * SEALED_BYTES as u64..(start + length) * SEALED_BYTES as u64;
        let mut request =
            std::pin::pin!(self.request(length as usize * SEALED_BYTES, self.objects.get(&name, range)));
        let sealed = match timeout(PATIENCE, &mut request).await {
            Ok(sealed) => sealed,
            Err(_) => {
                self.trouble.lock().get_or_insert_with(slow);
                request.await
            }
        };
        let error = sealed.as_ref().err().filter(|it| !is_damage(it) && !self.closed.is_cancelled());
        let trouble = error.map(io::Error::to_string).or_else(|| (asked_at.elapsed() > PATIENCE).then(slow));
        if std::mem::replace(&mut *self.trouble.lock(), trouble.clone()) != trouble
            && let Some(error) = error
        {
            tracing::error!(?error, "cannot read the bucket");
        }
        let cipher = moved.cipher();
        let open = |(sealed, block): (&[u8], u64)| {
            let mut bytes = sealed.to_vec();
            let opened = cipher.open_in_place(nonce(block), Aad::empty(), &mut bytes);
            opened.inspect_err(|_| moved.note_damage(&changed())).ok()?;
            Some(Bytes::from(bytes).slice(..BLOCK_BYTES))
        };
        Ok(sealed
            .inspect_err(|it| moved.note_damage(it))?
            .chunks(SEALED_BYTES)
            .zip(piece)
            .map(open)
            .collect())
    }

    async fn request<T>(&self, bytes: usize, request: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let in_turn = async {
            let _turn = self.requests.acquire().await;
            request.await
        };
        let outcome = self.closed.run_until_cancelled(timeout(TIMEOUT + time_for(bytes), in_turn)).await;
        outcome.ok_or_else(closed)?.map_err(|_| io::Error::other("it does not answer"))?
    }
}

fn slow() -> String {
    format!("it takes over {PATIENCE:?} to answer")
}

fn changed() -> io::Error {
    damage("it is not what was sent")
}
