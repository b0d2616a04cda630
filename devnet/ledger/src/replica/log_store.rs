//! The engine's log. It is short, so it is read from memory. One task writes it, in order, so that a slow
//! disk does not hold up heartbeats.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::B256;
use anyhow::Context;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

use super::election_pause::ElectionPause;
use super::log_files::{Change, HardState, LogFiles};
use super::types::{Entry, LogId, Proposal, Snapshot, Types, Vote};
use crate::chain::Chain;

type Write = (Vec<Change>, Box<dyn FnOnce() + Send>);

struct Memory {
    state: HardState,
    entries: BTreeMap<u64, Entry>,
}

impl Memory {
    fn proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.entries.values().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(proposal) => Some(proposal),
            _ => None,
        })
    }
}

#[derive(Clone)]
pub struct LogStore {
    memory: Arc<Mutex<Memory>>,
    /// Bounded by the engine, which sends little more until it hears that the last was written.
    writes: mpsc::UnboundedSender<Write>,
    pub election_pause: ElectionPause,
}

pub struct LogWriter {
    files: Arc<LogFiles>,
    writes: mpsc::UnboundedReceiver<Write>,
}

impl LogWriter {
    /// A failed write stops the replica. The others go on without it, which they could not if it led.
    pub async fn run(mut self, chain: Chain) -> anyhow::Result<()> {
        while let Some((changes, done)) = self.writes.recv().await {
            // The handle on the chain makes a stopping node wait for the write before it frees its folder.
            let (files, chain) = (self.files.clone(), chain.clone());
            let write = move || (changes.iter().try_for_each(|change| files.apply(change)), chain).0;
            spawn_blocking(write).await?.context("writing the consensus log")?;
            done();
        }
        Ok(())
    }
}

impl LogStore {
    pub fn open(folder: &Path, genesis: B256) -> io::Result<(Self, LogWriter)> {
        let (files, state, entries) = LogFiles::open(folder, genesis)?;
        let (sender, writes) = mpsc::unbounded_channel();
        let store = Self {
            memory: Arc::new(Mutex::new(Memory { state, entries })),
            writes: sender,
            election_pause: ElectionPause::default(),
        };
        Ok((store, LogWriter { files: Arc::new(files), writes }))
    }

    pub fn state(&self) -> HardState {
        self.memory.lock().state
    }

    pub fn last_log_id(&self) -> LogId {
        let memory = self.memory.lock();
        memory.entries.values().next_back().map_or(memory.state.purged, |entry| entry.log_id)
    }

    /// The entry that proposed this block, or else the last that the snapshot covers.
    pub fn entry_with(&self, block: B256) -> LogId {
        let memory = self.memory.lock();
        let has_it =
            |entry: &&Entry| matches!(&entry.payload, EntryPayload::Normal(it) if it.hashes.contains(&block));
        memory.entries.values().find(has_it).map_or(memory.state.snapshot.last_applied, |entry| entry.log_id)
    }

    /// Of the highest block in the log, committed or not.
    pub fn height(&self) -> u64 {
        self.memory.lock().proposals().map(|proposal| proposal.height).max().unwrap_or(0)
    }

    pub fn has_block(&self, block: B256) -> bool {
        self.memory.lock().proposals().any(|proposal| proposal.hashes.contains(&block))
    }

    /// Whether `block` is one of the proposal's, or of a proposal in the log that builds on it.
    pub fn leads_to(&self, proposal: &Proposal, block: B256) -> bool {
        let memory = self.memory.lock();
        let builds_on = |it: &&Proposal, tip: &Proposal| tip.hashes.last() == Some(&it.after_hash);
        std::iter::successors(Some(proposal), |tip| memory.proposals().find(|it| builds_on(it, tip)))
            .any(|it| it.hashes.contains(&block))
    }

    /// The log shows this entry to be committed, since a block is proposed only after one that is on the chain.
    pub fn last_surely_committed(&self) -> LogId {
        let parent = self.memory.lock().proposals().last().map(|proposal| proposal.after_hash);
        self.entry_with(parent.unwrap_or_default())
    }

    pub fn len(&self) -> usize {
        self.memory.lock().entries.len()
    }

    /// Snapshots are built in the background, so an older one may finish after a newer was installed.
    pub async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        self.change_durably(|Memory { state, .. }| {
            if snapshot.last_applied > state.snapshot.last_applied {
                state.snapshot = snapshot;
            }
            vec![Change::State(*state)]
        })
        .await
    }

    /// The lock is held while the write is queued, so the disk sees changes in the order that memory did.
    fn change(
        &self,
        change: impl FnOnce(&mut Memory) -> Vec<Change>,
        done: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let mut memory = self.memory.lock();
        self.writes.send((change(&mut memory), Box::new(done))).map_err(|_| stopped())
    }

    async fn change_durably(&self, change: impl FnOnce(&mut Memory) -> Vec<Change>) -> io::Result<()> {
        let (done, written) = oneshot::channel();
        self.change(change, move || _ = done.send(()))?;
        written.await.map_err(|_| stopped())
    }
}

fn stopped() -> io::Error {
    io::Error::other("the consensus log is closed")
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.memory.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.state().vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState { last_purged_log_id: Some(self.state().purged), last_log_id: Some(self.last_log_id()) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let _saving = self.election_pause.while_saving_a_vote();
        self.change_durably(|Memory { state, .. }| {
            state.vote = *vote;
            vec![Change::State(*state)]
        })
        .await
    }

    async fn append<I>(&mut self, new: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let append = |Memory { entries, .. }: &mut Memory| {
            let keep = |entry: Entry| {
                let previous = entries.get(&(entry.log_id.index - 1)).map(|previous| previous.log_id);
                entries.insert(entry.log_id.index, entry.clone());
                Change::Append(entry, previous)
            };
            new.into_iter().map(keep).collect()
        };
        self.change(append, move || flushed.io_completed(Ok(())))
    }

    async fn truncate_after(&mut self, last_kept: Option<LogId>) -> io::Result<()> {
        let first = last_kept.map_or(0, |id| id.index + 1);
        self.change_durably(|memory| {
            memory.entries.split_off(&first).into_keys().rev().map(Change::Remove).collect()
        })
        .await
    }

    async fn purge(&mut self, last_purged: LogId) -> io::Result<()> {
        let purge = |Memory { state, entries }: &mut Memory| {
            state.purged = last_purged;
            let purged = entries.extract_if(..=last_purged.index, |_, _| true);
            [Change::State(*state)]
                .into_iter()
                .chain(purged.map(|(index, _)| Change::Discard(index)))
                .collect()
        };
        self.change(purge, || {})
    }
}
