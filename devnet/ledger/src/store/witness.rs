//! How far a lone node's chain has got, noted outside its folder.
//!
//! Nothing inside a folder tells an old copy of it from a node that was merely stopped. Started on such a copy, a node
//! would seal other blocks at heights that were final, and void nothing.
//!
//! The note knows only of runs in one place, which is a machine and a path. So the folder names the place of its last.
//! Anywhere else only its operator can vouch for it. No node can, since one that missed the newer blocks is as old.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use alloy_primitives::{B256, hex, keccak256};
use alloy_sol_types::SolValue;
use anyhow::{anyhow, ensure};
use tokio::sync::oneshot;
use veilpay_node::{BadConfig, whole_file};

use super::StoreError;
use crate::Args;
use crate::certificates::IF_IT_IS_OLD;
use crate::certificates::lineage::{Kinship, Landmark, Lineage, kinship};
use crate::parts::Parts;
use crate::restore::NAME_FILE;
use crate::state::State;
use crate::view::View;

const DISK_PATIENCE: Duration = Duration::from_secs(10);
/// Holds a random name. An empty file of that name lies beside the note of that place.
const PLACE_FILE: &str = "blocks.place";

#[derive(Clone, Copy)]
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

/// `None` if the file is missing or damaged.
fn name_in(file: &Path) -> Option<String> {
    Some(fs::read_to_string(file).ok()?.parse::<u128>().ok()?.to_string())
}

/// `None` for a folder that has never had a place, such as a restored one.
fn last_ran_beside(note: &Path, folder: &Path) -> Option<bool> {
    let file = folder.join(PLACE_FILE);
    file.exists().then(|| name_in(&file).is_some_and(|place| note.with_extension(place).exists()))
}

/// Also forgets the place that it came from, so that what it has left there needs its operator's word.
///
/// The folder comes last, so that no power cut makes it a stranger here.
fn name_this_place(note: &Path, folder: &Path) -> io::Result<()> {
    if last_ran_beside(note, folder) == Some(true) {
        return Ok(());
    }
    File::open(note)?.sync_all()?;
    if let Some(left) = name_in(&folder.join(PLACE_FILE)) {
        let files = fs::read_dir(note.with_file_name(""))?.flatten().map(|file| file.path());
        files.filter(|file| file.extension().is_some_and(|it| *it == *left)).try_for_each(fs::remove_file)?;
    }
    let place = rand::random::<u128>().to_string();
    whole_file::replace(&note.with_extension(&place), whole_file::PUBLIC, &[])?;
    for made in std::path::absolute(note)?.ancestors().skip(1) {
        _ = File::open(made).and_then(|folder| folder.sync_all());
    }
    whole_file::replace(&folder.join(PLACE_FILE), whole_file::PUBLIC, place.as_bytes())
}

/// The file whose existence is the operator's word for this very folder, here. It lies outside the folder, so that no
/// copy takes it along, and it is void once a block is sealed, or another restore has run here.
fn word(note: &Path, noted: Option<Note>, head: B256) -> PathBuf {
    let of = keccak256((head, noted.is_some(), noted.map_or(0, |it| it.restore_mark)).abi_encode());
    note.with_extension(format!("newest-{}", hex::encode(&of[..4])))
}

fn unless_it_hangs<T: Send + 'static>(
    file: &Path,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<Option<T>> {
    let (sender, done) = mpsc::channel();
    thread::Builder::new().spawn(move || _ = sender.send(work()))?;
    let done = done.recv_timeout(DISK_PATIENCE).ok();
    if done.is_none() {
        let file = file.display();
        tracing::warn!(
            "the disk of {file} does not answer, so only other nodes can show that this folder is old"
        );
    }
    Ok(done)
}

/// The file that shows one run of `restore` to have been started on this machine.
pub(super) struct RestoreNote(PathBuf);

impl RestoreNote {
    /// Fails for a copy that was taken before that start. It would be a second restore, which nobody has ordered.
    pub fn check(args: &Args) -> anyhow::Result<Option<Self>> {
        let notes = args.state_dir.as_ref().filter(|_| args.is_alone());
        let Some((notes, name)) = notes.zip(name_in(&args.data.join(NAME_FILE))) else { return Ok(None) };
        let path = notes.join(format!("restore-{name}"));
        let file = path.clone();
        ensure!(
            unless_it_hangs(&path, move || file.exists())? != Some(true),
            anyhow!(
                "it is an old copy: {} shows that this restore has run already. {IF_IT_IS_OLD}",
                path.display()
            )
            .context(BadConfig)
        );
        Ok(Some(Self(path)))
    }

    /// Only once the folder has lost that name, so that a start which is cut short can be repeated.
    /// [`keep_witnessed`] reports a disk that fails.
    pub fn write(self) -> io::Result<()> {
        let file = self.0.clone();
        let write = move || {
            fs::create_dir_all(file.with_file_name(""))?;
            whole_file::replace(&file, whole_file::PUBLIC, &[])
        };
        unless_it_hangs(&self.0, write).map(drop)
    }
}

/// Fails for a folder that falls short of the note, or of which the note shows nothing.
pub(super) fn check(args: &Args, view: &View) -> anyhow::Result<()> {
    let Some(path) = path(args, view)? else { return Ok(()) };
    let (file, folder) = (path.clone(), args.data.clone());
    let (head, height) = (view.head().hash, view.head().number());
    let read = move || {
        _ = fs::create_dir_all(file.with_file_name(""));
        let noted = Note::read(&file);
        let word = word(&file, noted.as_ref().map(|it| it.0), head);
        (noted, last_ran_beside(&file, &folder), (!word.exists()).then_some(word))
    };
    let Some((noted, last_ran_here, missing_word)) = unless_it_hangs(&path, read)? else { return Ok(()) };
    let mut doubt = (last_ran_here == Some(false))
        .then_some("it or a copy last ran on another machine, at another path or with another --state-dir");
    if let (Some((noted, starts)), own) = (noted, Note::of(view)?) {
        if noted.restore_mark == own.restore_mark {
            ensure!(
                noted.sequence <= own.sequence || kinship(view, &[], &starts)? == Kinship::Copy,
                anyhow!(
                    "it is an old copy: it ends at block {height}, and {} shows that the chain has gone on. \
                     {IF_IT_IS_OLD}",
                    path.display(),
                )
                .context(BadConfig)
            );
        } else if last_ran_here.is_some() || own.restore_mark < noted.restore_mark {
            // Any other is a restored folder whose first start was cut short.
            doubt = Some("another restore of its chain has run here");
        }
    }
    let Some((doubt, word)) = doubt.zip(missing_word) else { return Ok(()) };
    Err(anyhow!(
        "it may be an old copy, since {doubt}. It ends at block {height}. If you know that no newer folder exists, \
         start again after: touch '{}'",
        std::path::absolute(word)?.display()
    )
    .context(BadConfig))
}

/// No block waits for this, so a disk that fails or hangs here stops nothing else.
pub async fn keep_witnessed(node: Arc<Parts>, lineage: Arc<Lineage>, args: Args) -> anyhow::Result<()> {
    node.ready.subscribe().wait_for(|is_ready| *is_ready).await?;
    let (chain, view) = (&node.chain, node.chain.view());
    let (path, mut note, mut has_warned) = (path(&args, &view)?, Note::of(&view)?, false);
    drop(view);
    let Some(path) = path else { return std::future::pending().await };
    let mut unnamed = Some(args.data);
    loop {
        // On a thread of its own, since a stopping node waits for those of its runtime.
        let ((sender, written), file) = (oneshot::channel(), path.clone());
        let (starts, folder) = (lineage.starts(), unnamed.clone());
        let write = move || {
            note.write(&file, starts)?;
            folder.map_or(Ok(()), |folder| name_this_place(&file, &folder))
        };
        thread::Builder::new().spawn(move || sender.send(write()))?;
        if let Err(error) = written.await?.map(|()| unnamed = None)
            && !std::mem::replace(&mut has_warned, true)
        {
            let path = path.display();
            tracing::warn!(%error, "cannot write {path}, so an old copy of this folder would pass; see --state-dir");
        }
        let sequence = |view: &View| view.last_written().stamp.sequence;
        note.sequence = sequence(&*chain.when(|view| sequence(view) > note.sequence).await);
    }
}
