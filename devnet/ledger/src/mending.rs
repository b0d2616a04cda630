//! Finds damage in the block log, watches whether it lasts, and fetches those blocks again from another node.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::chain::Chain;
use crate::mirror::Mirror;
use crate::store::how_to_mend_the_log;

const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A disk that is away for a moment needs no mending, and one that fails should be seen to.
const MEND_AFTER: Duration = Duration::from_secs(30);
/// The log is read again after this many times as long as reading it took, and no sooner than a mending.
const SCRUB_PAUSE_FACTOR: u32 = 100;

/// Reads every record again and again, so that damage is known while other copies are still whole. It looks after
/// whatever damage that or any other read meets. A lone node has no `sources`.
pub async fn keep_whole(
    chain: Chain,
    sources: Option<Mirror>,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    let log = chain.view().log().clone();
    let mut scrub_at = Instant::now();
    loop {
        let Ok(offset) = timeout_at(scrub_at.into(), log.damaged_at()).await else {
            let began = Instant::now();
            check_from(&chain, 0, &stop).await?;
            scrub_at = Instant::now() + MEND_AFTER.max(began.elapsed() * SCRUB_PAUSE_FACTOR);
            continue;
        };
        let since = Instant::now();
        let advice = match log.archived_file_at(offset) {
            Some(link) => format!("see that the disk to which {} leads works. If it does, ", link.display()),
            None => String::new(),
        };
        match &sources {
            Some(_) => {
                tracing::error!("the block log is damaged at byte {offset}; {advice}it will be fetched again")
            }
            None => tracing::error!(
                "the block log is damaged at byte {offset}; {advice}{}",
                how_to_mend_the_log(true)
            ),
        }
        let mut mend_at = since + MEND_AFTER;
        while let Some(offset) = log.damage() {
            if Instant::now() < mend_at {
                sleep(LOOK_AGAIN_AFTER).await;
            } else if let Err(error) = mend(&chain, sources.as_ref(), offset).await {
                tracing::error!("{error:#}; if that lasts, {}", how_to_mend_the_log(sources.is_none()));
                mend_at = Instant::now() + MEND_AFTER;
            }
            check_from(&chain, offset, &stop).await?;
        }
        tracing::info!("the block log is whole again");
    }
}

/// Returns once every record has been read back.
pub async fn make_whole(chain: &Chain, sources: &Mirror) -> anyhow::Result<()> {
    let (log, stop, mut mended) = (chain.view().log().clone(), CancellationToken::new(), 0);
    while let Some(offset) = check_from(chain, mended, &stop).await? {
        ensure!(
            offset > mended,
            "the disk does not keep what is written to {}",
            log.file_at(offset).display()
        );
        mend(chain, Some(sources), offset).await?;
        mended = offset;
    }
    Ok(())
}

/// Gives the place of the first damage.
async fn check_from(chain: &Chain, offset: u64, stop: &CancellationToken) -> anyhow::Result<Option<u64>> {
    let (view, stop) = (chain.view(), stop.clone());
    let (log, end) = (view.log().clone(), view.end_of(view.last_written()).map_or(0, |end| end.bytes));
    drop(view);
    Ok(spawn_blocking(move || log.check(offset..end, &stop)).await?)
}

async fn mend(chain: &Chain, sources: Option<&Mirror>, offset: u64) -> anyhow::Result<()> {
    let rewrite = async {
        let view = chain.view();
        let (log, finalized) = (view.log().clone(), view.finalized());
        let found = spawn_blocking(move || view.header_from_byte(offset)).await??;
        let (header, location) = found.context("no block of the chain is there")?;
        // What lies between two blocks of the chain was replaced. No other node has it, and none needs it.
        if location.offset() > offset {
            ensure!(header.number <= finalized, "the block that replaced it is not final yet");
            return Ok(spawn_blocking(move || log.blank(offset, location)).await??);
        }
        let record = sources.context("no other node has that block")?.fetch_again(&header).await?.encode()?;
        spawn_blocking(move || log.rewrite(location, &record)).await??;
        tracing::warn!(block = header.number, "fetched a damaged block again");
        anyhow::Ok(())
    };
    rewrite.await.with_context(|| format!("the block log is damaged at byte {offset}, and cannot be mended"))
}
