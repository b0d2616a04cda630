//! Fills an empty replica from another's [snapshot], since block by block a year would take hours.
//!
//! The replica then has all history, as after any other copy. If no snapshot can be had whole, as when both
//! others have damage somewhere, it takes the blocks one by one.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::select_ok;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::peer::{BULKY, Peer, Request};
use crate::chain::Chain;
use crate::store::snapshot::{self, Manifest, Piece, Source};
use crate::store::{MustReopen, StoreError};

/// Less than this takes some seconds block by block.
const FROM_LOG_BYTES: u64 = 4 << 20;
const PIECES_IN_FLIGHT: usize = 4;
const TRIES: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const LEND_IDLE_FOR: Duration = Duration::from_secs(30);

/// The snapshot that this replica lends, and when it was last asked for.
#[derive(Default)]
pub struct Lender(Mutex<Option<(Arc<Source>, Instant)>>);

impl Lender {
    pub fn manifest(&self, chain: &Chain) -> Result<Manifest, StoreError> {
        if let Some(source) = self.source() {
            return Ok(source.manifest.clone());
        }
        let view = chain.view();
        let source = Arc::new(Source::new(view.index().clone(), view.log().clone())?);
        let manifest = source.manifest.clone();
        if is_worth_copying(&manifest) {
            *self.0.lock() = Some((source, Instant::now()));
        }
        Ok(manifest)
    }

    pub fn piece(&self, block: u64, piece: Piece) -> anyhow::Result<Bytes> {
        let source = self.source().filter(|source| source.manifest.block == block);
        Ok(source.context("that snapshot is gone")?.read(piece)?.into())
    }

    /// On a narrow link, one piece may take longer than a snapshot is lent for.
    pub fn keep(&self) {
        self.source();
    }

    fn source(&self) -> Option<Arc<Source>> {
        let mut lent = self.0.lock();
        let (source, used_at) = lent.as_mut()?;
        *used_at = Instant::now();
        Some(source.clone())
    }

    pub async fn drop_when_idle(&self) -> anyhow::Result<()> {
        loop {
            sleep(LEND_IDLE_FOR).await;
            self.0.lock().take_if(|(_, used_at)| used_at.elapsed() >= LEND_IDLE_FOR);
        }
    }
}

/// However large block 0 is, a replica that got no more would still be empty, and ask again.
fn is_worth_copying(manifest: &Manifest) -> bool {
    manifest.block > 0 && manifest.log_bytes >= FROM_LOG_BYTES
}

/// Fails with [`MustReopen`] once a snapshot is saved.
pub async fn seed(
    chain: &Chain,
    folder: &Path,
    peers: &[Peer],
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    let asks = (0..).zip(peers).map(|(at, peer)| manifest_of(peer).map_ok(move |it| (at, it)).boxed());
    let first = select_ok(asks).await.ok().map(|(first, _)| first);
    let Some((quickest, _)) = first.filter(|(_, manifest)| is_worth_copying(manifest)) else {
        return Ok(());
    };
    for peer in peers.iter().cycle().skip(quickest).take(peers.len()) {
        match copy_from(peer, chain, folder, stop).await {
            Ok(()) => return Err(MustReopen.into()),
            Err(error) => tracing::warn!(source = %peer.url, "no snapshot from a replica: {error:#}"),
        }
    }
    Ok(())
}

/// A replica that has just started refuses for a moment.
async fn ask<T, F: Future<Output = anyhow::Result<T>>>(call: impl Fn() -> F) -> anyhow::Result<T> {
    for _ in 1..TRIES {
        if let Ok(reply) = call().await {
            return Ok(reply);
        }
        sleep(RETRY_PAUSE).await;
    }
    call().await
}

async fn manifest_of(peer: &Peer) -> anyhow::Result<Manifest> {
    ask(|| peer.call(&Request::Manifest, BULKY)).await
}

async fn copy_from(
    peer: &Peer,
    chain: &Chain,
    folder: &Path,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    let manifest = manifest_of(peer).await?;
    tracing::info!(source = %peer.url, through = manifest.block, manifest.log_bytes, "copying a snapshot");
    let [log, rows] = manifest.pieces().map(|pieces| {
        let pieces =
            download(peer.clone(), manifest.block, pieces).take_until(stop.clone().cancelled_owned());
        let (mut pieces, runtime) = (pieces.boxed(), Handle::current());
        move || runtime.block_on(pieces.try_next())?.ok_or_else(|| io::Error::other("the copy has ended"))
    });
    // The handle on the chain makes a stopping node wait for this before it frees its folder.
    let (chain, folder) = (chain.clone(), folder.to_owned());
    let save = move || {
        ensure!(chain.view().head().number() == 0, "it has blocks of its own");
        Ok(snapshot::save(&folder, &manifest, log, rows)?)
    };
    spawn_blocking(save).await?
}

fn download(peer: Peer, block: u64, pieces: Vec<Piece>) -> BoxStream<'static, io::Result<Bytes>> {
    let turn = Arc::new(tokio::sync::Mutex::new(()));
    let fetch = move |piece| {
        let (peer, request, turn) = (peer.clone(), Request::Piece(block, piece), turn.clone());
        // Spawned, so that it goes on while the pieces before it are written.
        tokio::spawn(
            async move { ask(|| peer.fetch(&request, BULKY, &turn)).await.map_err(io::Error::other) },
        )
    };
    stream::iter(pieces).map(fetch).buffered(PIECES_IN_FLIGHT).map(|fetched| fetched?).boxed()
}
