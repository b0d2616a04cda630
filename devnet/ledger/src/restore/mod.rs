//! Going on from a copy of the chain, once its newer blocks are lost.
//!
//! [`restore`] makes a folder with the copy's final blocks and [`LOST_FILE`]. The node that first starts on it fills the
//! lost heights, and then [voids](void_the_past) whatever the lost blocks may have used up or taken back.

mod copy;
mod grants;
pub mod lost_code;
pub mod nonce_floor;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fmt, io};

use anyhow::{Context, anyhow, ensure};
use clap::value_parser;
use serde::Serialize;
use veilpay_node::BadConfig;
use veilpay_node::folder::create_whole;

use crate::block::Block;
use crate::producer::empty_child;
use crate::state::State;
use crate::store::{LOG_FILE, LogEndFile};
use crate::view::View;
use crate::witness::{WitnessOptions, is_witnessed};
use copy::{CheckedCopy, Kept};
use lost_code::{CommitteesCode, Releases};

/// Says how high the chain can have got, when its newest blocks are lost.
pub const LOST_FILE: &str = "blocks.lost";
/// Holds the random name by which witnesses know one restore, until its first start puts that on the chain.
const NAME_FILE: &str = "blocks.restore";
/// For clocks that differ, and the block that a node seals at each start.
const MARGIN_BLOCKS: u64 = 300;

/// What to restore, and where to.
#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup, or any node's folder. It is only read
    #[arg(long, value_name = "DIR")]
    pub from: PathBuf,
    /// The new folder of the lone node, or of the replica in seat 0. It must not exist yet
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// The lost ledger's time between blocks, which says how high it can have got since the backup
    #[arg(long, value_parser = value_parser!(u64).range(1..), required_unless_present = "reached")]
    pub block_ms: Option<u64>,
    /// The highest block that the lost ledger can have reached, if you know it. Too high does no harm
    #[arg(long, value_name = "HEIGHT")]
    pub reached: Option<u64>,
    /// The ledger's own witnesses, after which it makes nothing final. For a trial, name others
    #[command(flatten)]
    pub witness: WitnessOptions,
}

/// What a restore has kept, and what it has given up.
#[derive(Debug, Serialize)]
pub struct Restored {
    /// The newest final block of the copy.
    pub through: u64,
    /// False if the copy cannot show that. The block is kept, since the ledger may just have called it final.
    pub was_surely_final: bool,
    /// Whether witnesses that knew the chain have given it up for this folder.
    pub has_ended_the_old_ledger: bool,
    /// Its Unix time.
    pub timestamp: u64,
    /// Empty blocks will follow up to this one.
    pub lost_through: u64,
    /// What the contracts of that block make of a restore.
    pub committees_code: CommitteesCode,
}

impl fmt::Display for Restored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            through,
            was_surely_final,
            has_ended_the_old_ledger,
            timestamp,
            lost_through,
            committees_code,
        } = self;
        let doubt = match was_surely_final {
            true => "",
            false => {
                "That last block may not have been final yet, which only its witnesses or a copy by `ledger backup` can show. "
            }
        };
        let witnesses = match has_ended_the_old_ledger {
            true => "The witnesses now accept this folder alone, and the old ledger can make nothing final.",
            false => {
                "No witness that knew this chain was told, so the folder starts only with empty ones, as for a trial. \
                 Nothing stops the old ledger."
            }
        };
        let contracts = match committees_code {
            CommitteesCode::HeedsRestores => {
                "All that was signed before is void, and the key nodes bring back any change of key nodes that was lost."
            }
            CommitteesCode::IgnoresRestores => {
                "A network in this backup runs the contracts of 0.2.0. Its transactions are void, but its approvals \
                 and relayed calls can be sent again until they expire or newer code runs, so release that first. A \
                 change that was under way goes on, even if a lost block called it off: see `veilpay committee show`. \
                 A lost change of key nodes comes back only if a quorum of its dealers still ran after newer code was \
                 released. Otherwise you need a quorum of the key nodes who sat at the backup."
            }
            CommitteesCode::Absent => {
                "This backup has no network, or one of 0.1.0, which must be upgraded again. That takes a quorum of \
                 its founding key nodes. Only transactions are void, and no change of members comes back."
            }
        };
        write!(
            f,
            "Copied and checked every final block through {through}, which was sealed at Unix time {timestamp}. \
             {doubt}Whatever was in blocks {} to {lost_through} is lost. {witnesses}\n\
             1. Start the ledger on that folder, with its old genesis options: alone, or as the replica in seat 0.\n\
             2. Start all other nodes on empty data folders. Key nodes keep the files beside their identity keys.\n\
             3. Do again all else that was paid or changed since then.\n\
             4. Grant auditors and tax authorities again. Every revocable grant is revoked, since its revocation may \
             be among what is lost.\n\
             {contracts}",
            through + 1
        )
    }
}

/// Makes the folder whole or not at all.
pub fn restore(
    RestoreArgs { from, data, block_ms, reached, witness }: RestoreArgs,
) -> anyhow::Result<Restored> {
    let refuse = |path: &Path, why| anyhow!("{} {why}", path.display()).context(BadConfig);
    ensure!(from.join(LOG_FILE).try_exists()?, refuse(&from, "holds no block log"));
    ensure!(!data.try_exists()?, refuse(&data, "exists, and may hold newer blocks; name a new folder"));
    let unnamed = "is a node's folder, and only its witnesses know which of its blocks were final; name them";
    ensure!(witness.names_any() || !is_witnessed(&from), refuse(&from, unnamed));
    let mut restored = None;
    create_whole(&std::path::absolute(data)?, |draft| {
        fs::create_dir_all(draft)?;
        let in_use = File::open(draft)?;
        in_use.try_lock().context("another process is making that folder")?;
        let mut releases = Releases::default();
        let copy = CheckedCopy::make(&from, draft, |block| releases.note(block))?;
        let last = &copy.last;
        let since_ms = UNIX_EPOCH.elapsed()?.as_secs().saturating_sub(last.header.timestamp) * 1_000;
        // A quarter more, so that a second restore of this copy passes the heights that the first one filled.
        let estimate = block_ms.map(|ms| last.number() + since_ms / ms * 5 / 4 + MARGIN_BLOCKS);
        let lost_through = reached.max(estimate).filter(|height| *height >= last.number());
        let lost_through = lost_through.ok_or_else(|| refuse(&from, "has blocks beyond --reached"))?;
        fs::write(draft.join(LOST_FILE), lost_through.to_string())?;
        let Kept { block: kept, was_surely_final, had_a_mark } = copy.cut_and_mark(draft, &witness)?;
        restored = Some(Restored {
            through: kept.number(),
            was_surely_final,
            has_ended_the_old_ledger: had_a_mark,
            timestamp: kept.header.timestamp,
            lost_through,
            committees_code: releases.code_at(kept.number()),
        });
        anyhow::Ok(())
    })?;
    restored.context("another process made the folder meanwhile")
}

/// Appends blocks that set the mark of a restore and revoke grants, and enough empty ones to make those final.
pub fn void_the_past(
    view: &mut View,
    folder: &Path,
    mut append: impl FnMut(&mut View, Block) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (depth, state) = (view.rules().depth, State::latest(view));
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let floor = nonce_floor::after(state.nonce_floor()?, now)?;
    let name = match fs::read_to_string(folder.join(NAME_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => read?.trim().parse().ok(),
    };
    let mut marked = empty_child(view.head(), depth);
    marked.state = nonce_floor::set(state.account(nonce_floor::SLOT.0)?, floor, marked.number(), name);
    append(view, marked)?;

    let grants = grants::in_force(view).context("looking for the grants that are in force")?;
    for some in grants.chunks(grants::PER_BLOCK) {
        let block = grants::revoke(view, some, floor)?;
        append(view, block)?;
    }
    for _ in 0..depth {
        let block = empty_child(view.head(), depth);
        append(view, block)?;
    }
    tracing::warn!(floor, revoked_grants = grants.len(), "all that was signed before the restore is void");
    Ok(())
}

/// Only once it has been heeded, and so that it does not answer for the next loss too.
pub fn remove_lost_file(folder: &Path) -> io::Result<()> {
    _ = fs::remove_file(LogEndFile::of_backup(folder).path());
    _ = fs::remove_file(folder.join(NAME_FILE));
    fs::remove_file(folder.join(LOST_FILE))?;
    File::open(folder)?.sync_all()
}
