//! How far a lone node's chain has got, noted outside its folder.
//!
//! Nothing inside a folder tells an old copy of it from a node that was merely stopped. Started on such a copy, a node
//! would seal other blocks at heights that were final, and void nothing.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use alloy_primitives::keccak256;
use alloy_sol_types::SolValue;
use anyhow::{anyhow, ensure};
use tokio::sync::oneshot;
use veilpay_node::BadConfig;

use super::StoreError;
use crate::Args;
use crate::certificates::IF_IT_IS_OLD;
use crate::certificates::lineage::{Kinship, Landmark, Lineage, kinship};
use crate::chain::Chain;
use crate::state::State;
use crate::view::View;

const DISK_PATIENCE: Duration = Duration::from_secs(10);

/// A chain that has been restored is later than all that it gave up.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Note {
    restore_mark: u64,
    sequence: u64,
}

impl Note {
    fn of(view: &View) -> Result<Self, StoreError> {
        let restore_mark = State::latest(view).nonce_floor()?;
        Ok(Self { restore_mark, sequence: view.last_written().stamp.sequence })
    }

    fn encode(self) -> Vec<u8> {
        let mut bytes = [self.restore_mark, self.sequence].map(u64::to_le_bytes).concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Also gives the starts of its chain, which follow it in the file.
    fn read(path: &Path) -> Option<(Self, Vec<Landmark>)> {
        let stored = fs::read(path).ok()?;
        let [restore_mark, sequence] = stored.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let note = Self { restore_mark, sequence };
        let starts = stored.strip_prefix(&note.encode()[..])?;
        Some((note, Vec::<Landmark>::abi_decode(starts).unwrap_or_default()))
    }

    /// It is not synced, since an older note is still true.
    fn write(self, path: &Path, starts: Option<Vec<Landmark>>) -> io::Result<()> {
        let bytes = [self.encode(), starts.map(|it| it.abi_encode()).unwrap_or_default()].concat();
        fs::create_dir_all(path.with_file_name(""))?;
        File::options().write(true).create(true).truncate(false).open(path)?.write_all_at(&bytes, 0)
    }
}

/// Each chain that has run in a folder has its own, so a start on an empty disk erases none. Block 1 tells them apart.
fn path(args: &Args, view: &View) -> anyhow::Result<Option<PathBuf>> {
    let Some((notes, chain)) = args.state_dir.as_ref().filter(|_| args.is_alone()).zip(view.hash_of(1)?)
    else {
        return Ok(None);
    };
    let name = keccak256([&chain[..], args.data.canonicalize()?.as_os_str().as_encoded_bytes()].concat());
    Ok(Some(notes.join(format!("{name:x}"))))
}

pub(super) fn check(args: &Args, view: &View) -> anyhow::Result<()> {
    let Some(path) = path(args, view)? else { return Ok(()) };
    let ((sender, read), file) = (mpsc::channel(), path.clone());
    thread::Builder::new().spawn(move || sender.send(Note::read(&file)))?;
    let Ok(noted) = read.recv_timeout(DISK_PATIENCE) else {
        tracing::warn!(
            "the disk of {} does not answer, so only other nodes can show that this folder is old",
            path.display()
        );
        return Ok(());
    };
    let (Some((noted, starts)), own) = (noted, Note::of(view)?) else { return Ok(()) };
    ensure!(
        noted <= own
            || (noted.restore_mark == own.restore_mark && kinship(view, &[], &starts)? == Kinship::Copy),
        anyhow!(
            "it is an old copy: it ends at block {}, and {} shows that the chain has gone on. {IF_IT_IS_OLD}",
            view.head().number(),
            path.display(),
        )
        .context(BadConfig)
    );
    Ok(())
}

/// No block waits for this, so a disk that fails or hangs here stops nothing else.
pub async fn keep_witnessed(chain: Chain, lineage: Arc<Lineage>, args: Args) -> anyhow::Result<()> {
    let view = chain.when(|view| view.progress().written > 0).await;
    let (path, mut note, mut has_warned) = (path(&args, &view)?, Note::of(&view)?, false);
    drop(view);
    let Some(path) = path else { return std::future::pending().await };
    loop {
        // On a thread of its own, since a stopping node waits for those of its runtime.
        let ((sender, written), file) = (oneshot::channel(), path.clone());
        let starts = lineage.starts();
        thread::Builder::new().spawn(move || sender.send(note.write(&file, starts)))?;
        if let Err(error) = written.await?
            && !std::mem::replace(&mut has_warned, true)
        {
            let path = path.display();
            tracing::warn!(%error, "cannot write {path}, so an old copy of this folder would pass; see --state-dir");
        }
        let sequence = |view: &View| view.last_written().stamp.sequence;
        note.sequence = sequence(&*chain.when(|view| sequence(view) > note.sequence).await);
    }
}
