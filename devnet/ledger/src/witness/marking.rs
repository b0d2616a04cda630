//! What the producer and a restore ask of the witnesses.

use std::convert::Infallible;
use std::path::Path;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use anyhow::{Context, anyhow, ensure};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use veilpay_node::{Alarm, BadConfig, whole_file};

use super::record::Point;
use super::{RETRY_PAUSE, State, Witnesses};
use crate::chain::Chain;
use crate::parts::Parts;
use crate::view::View;

/// Shows that the folder's chain has had witnesses. Empty ones have then forgotten it, and are no new ones.
const WITNESSED_FILE: &str = "blocks.witnessed";
/// A block waits for witnesses that are only late, so that finality keeps its depth however short the interval is.
const LATE_FOR: Duration = Duration::from_secs(1);
/// For a restore, which somebody waits for.
const PATIENCE: Duration = Duration::from_secs(10);

const IF_IT_IS_OLD: &str = "Put the newest folder back. If that is lost, move this one away, and make a new one from \
                            it with `veilpay ledger restore`, naming these witnesses";

pub fn is_witnessed(folder: &Path) -> bool {
    folder.join(WITNESSED_FILE).try_exists().unwrap_or(true)
}

impl Witnesses {
    /// The highest block that may be called final.
    pub fn covered(&self) -> u64 {
        self.state.borrow().quorum.held().map_or(0, |mark| mark.point.number)
    }

    pub async fn until_covered(&self, number: u64) {
        self.when(|state| state.quorum.held().filter(|mark| mark.point.number >= number)).await;
    }

    /// Whether a block that would make `number` final should wait a little longer.
    pub fn are_late_for(&self, number: u64) -> bool {
        self.covered() < number && self.state.borrow().silent_since.is_none_or(|at| at.elapsed() < LATE_FOR)
    }

    /// Of the mark that this epoch began with. No later block was final then.
    pub fn found_height(&self) -> u64 {
        self.state.borrow().found_height
    }

    /// Holds an epoch and marks each written block, for as long as the node produces. Fails if the witnesses know of
    /// blocks that it lacks. A replica may only have been deposed, so it must first be sure that it still `leads`.
    pub async fn keep_marking<F: Future<Output = bool>>(
        &self,
        node: &Parts,
        leads: impl Fn() -> F,
    ) -> anyhow::Result<Infallible> {
        let _gives_up_its_epoch = Resign(self);
        let genesis = node.chain.view().hash_of(0)?.context("the chain has no block 0")?;
        // A new leader does not wait again for witnesses that the last one has given up on.
        let silent_since = Instant::now().checked_sub(LATE_FOR).filter(|_| node.chain.view().held_back() > 0);
        self.state.send_modify(|state| (state.genesis, state.silent_since) = (genesis, silent_since));
        let judge = |point| judge(node, &leads, point);
        loop {
            let found = self.take_epoch(judge, !node.is_ready()).await?.unwrap_or_default();
            // A new leader may have blocks that it has not written yet, and its mark must cover the last one's.
            node.chain.when(|view| view.progress().written >= found.number).await;
            self.state.send_modify(|state| {
                state.forked_at = state.forked_at.max(found.forked_at);
                state.found_height = found.number;
                state.mark(&node.chain.view());
            });
            tokio::select! {
                never = self.follow(&node.chain) => match never {},
                () = self.when(|state| state.quorum.must_look_again().then_some(())) => {}
            }
        }
    }

    async fn follow(&self, chain: &Chain) -> Infallible {
        loop {
            let written = chain.view().last_written().hash;
            self.state.send_modify(|state| state.move_mark(&chain.view()));
            chain.when(|view| view.last_written().hash != written).await;
        }
    }

    /// Gives the newest mark, which `judge` has passed. Without witnesses that remember, it fails if it is `starting`,
    /// and otherwise waits.
    async fn take_epoch<F: Future<Output = anyhow::Result<()>>>(
        &self,
        judge: impl Fn(Point) -> F,
        is_starting: bool,
    ) -> anyhow::Result<Option<Point>> {
        loop {
            self.state.send_modify(|state| {
                state.silent_since.get_or_insert_with(Instant::now);
                state.quorum.look_again();
            });
            if let Some(Some(point)) = self.newest_mark(is_starting).await? {
                judge(point).await?;
            }
            self.state.send_modify(|state| state.quorum.take_epoch(rand::random()));
            match self.newest_mark(is_starting).await? {
                Some(Some(point)) => return judge(point).await.map(|()| Some(point)),
                Some(None) => return Ok(None),
                None => {}
            }
        }
    }

    /// What this round has found. `None` if it must look again.
    async fn newest_mark(&self, is_starting: bool) -> anyhow::Result<Option<Option<Point>>> {
        let has_ended = |State { quorum, .. }: &State| match quorum.found() {
            _ if quorum.must_look_again() => Some(Ok(None)),
            None if is_starting && quorum.has_forgotten() => Some(Err(forgotten())),
            found => found.map(|mark| Ok(Some(mark.map(|it| it.point)))),
        };
        let found = self.when(has_ended).await;
        self.state.send_modify(|state| state.silent_since = Some(Instant::now()));
        found
    }

    /// Call it once a mark is held, and before the node answers anyone.
    pub async fn note_in(&self, folder: &Path) -> anyhow::Result<()> {
        self.state.send_modify(|state| state.quorum.forbid_founding());
        let file = folder.join(WITNESSED_FILE);
        let note =
            move || if file.exists() { Ok(()) } else { whole_file::replace(&file, whole_file::PUBLIC, &[]) };
        let noted = spawn_blocking(note).await?;
        noted.unwrap_or_else(|error| tracing::error!(%error, "cannot write {WITNESSED_FILE}"));
        Ok(())
    }

    /// Moves the mark back to `ancestor`, and keeps it there for as long as the result lives.
    pub async fn retract<'a>(&'a self, chain: &'a Chain, ancestor: u64) -> Retraction<'a> {
        let (retraction, sequence) = (Retraction(self, chain), chain.view().head().stamp.sequence);
        self.when(|state| state.quorum.marked()).await;
        self.state.send_modify(|state| {
            (state.ceiling, state.forked_at) = (Some(ancestor), sequence);
            state.move_mark(&chain.view());
        });
        self.when(|state| state.quorum.held().filter(|mark| mark.point.forked_at == sequence)).await;
        retraction
    }

    /// Ends the ledger's epoch for good. `cut` gets the newest mark, and gives the one that is to follow it.
    pub async fn start_over(
        &self,
        genesis: B256,
        cut: impl FnOnce(Option<Point>) -> anyhow::Result<Point>,
    ) -> anyhow::Result<()> {
        let judge = |point: Point| async move {
            ensure!(
                point.genesis == genesis,
                anyhow!("those are another chain's witnesses").context(BadConfig)
            );
            Ok(())
        };
        let silent = "the witnesses do not answer. It takes two that know this chain, or else all three";
        let work = async {
            let point =
                cut(timeout(PATIENCE, self.take_epoch(judge, false)).await.ok().context(silent)??)?;
            loop {
                self.state.send_modify(|state| state.quorum.mark(point));
                let has_ended = |State { quorum, .. }: &State| {
                    quorum.held().map(|_| true).or(quorum.must_look_again().then_some(false))
                };
                if timeout(PATIENCE, self.when(has_ended)).await.ok().context(silent)? {
                    return Ok(());
                }
                // The old ledger still runs, and has taken the epoch back. Its later blocks are given up too.
                timeout(PATIENCE, self.take_epoch(judge, false)).await.ok().context(silent)??;
            }
        };
        tokio::select! {
            ended = work => ended,
            never = self.keep_calling() => match never {},
        }
    }
}

impl State {
    /// The view must be taken while the state is held, so that it is never of a fork that has been retracted.
    fn mark(&mut self, view: &View) {
        let number = view.progress().written.min(self.ceiling.unwrap_or(u64::MAX));
        let Some(block) = view.recent_block(number) else { return };
        let Self { genesis, forked_at, .. } = *self;
        let (hash, sequence) = (block.hash, block.stamp.sequence);
        let point = Point { genesis, number, hash, sequence, forked_at, restore: None };
        if self.quorum.marked() != Some(point) {
            self.silent_since.get_or_insert_with(Instant::now);
            self.quorum.mark(point);
        }
    }

    /// Does nothing while an epoch is being taken.
    fn move_mark(&mut self, view: &View) {
        if self.quorum.marked().is_some() {
            self.mark(view);
        }
    }
}

async fn judge<F: Future<Output = bool>>(
    node: &Parts,
    leads: impl Fn() -> F,
    mark: Point,
) -> anyhow::Result<()> {
    while lack(&node.chain.view(), mark)?.is_some() {
        if !leads().await {
            sleep(RETRY_PAUSE).await;
        } else if let Some(why) = lack(&node.chain.view(), mark)? {
            return Err(if node.is_ready() { Alarm(why).into() } else { anyhow!(why).context(BadConfig) });
        }
    }
    Ok(())
}

/// Why this chain is not the one that was marked.
fn lack(view: &View, mark: Point) -> anyhow::Result<Option<String>> {
    let (head, Point { number, .. }) = (view.head().number(), mark);
    let own_restore = crate::state::State::latest(view).restore_name()?;
    Ok(if view.hash_of(0)? != Some(mark.genesis) {
        Some(
            "those are another chain's witnesses: its chain id, finality depth or genesis accounts differ"
                .into(),
        )
    } else if mark.restore.is_some_and(|name| name != own_restore) {
        Some(
            "it is an old copy: its chain has been given up for a restore. Start the folder which that made"
                .into(),
        )
    } else if view.hash_of(number)? != Some(mark.hash) {
        Some(format!(
            "it is an old copy: it ends at block {head}, and its witnesses know of a block {number} that it lacks. \
             {IF_IT_IS_OLD}"
        ))
    } else {
        None
    })
}

fn forgotten() -> anyhow::Error {
    anyhow!(
        "it may be an old copy, since its witnesses are empty, or are not those that it had. Name the right ones. If \
         they are lost, and you know that no newer folder exists, delete {WITNESSED_FILE} in it, and in the other \
         replicas' folders. Otherwise restore it"
    )
    .context(BadConfig)
}

pub struct Retraction<'a>(&'a Witnesses, &'a Chain);

impl Drop for Retraction<'_> {
    fn drop(&mut self) {
        self.0.state.send_modify(|state| {
            state.ceiling = None;
            state.move_mark(&self.1.view());
        });
    }
}

struct Resign<'a>(&'a Witnesses);

impl Drop for Resign<'_> {
    fn drop(&mut self) {
        self.0.state.send_modify(|state| state.quorum.look_again());
    }
}
