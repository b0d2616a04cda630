//! Lets other nodes stop a ledger that runs on an old copy of its folder.
//!
//! The ledger knows no members, and a stranger's word must not stop it. So it certifies what it calls final, with a
//! secret that every copy of its folder has too. Nodes keep the newest certificate, and show it at each exchange.
//!
//! A lone node whose folder last ran somewhere else does not wait to be stopped. It seals nothing until a certificate
//! shows that its holder saw the chain end where the folder does.

mod holder;
pub mod lineage;

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::{B256, Bytes, keccak256};
use alloy_sol_types::{SolValue, sol};
use anyhow::{anyhow, ensure};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use veilpay_node::{Alarm, BadConfig, whole_file};

use crate::state::State;
use crate::store::StoreError;
use crate::view::View;
pub use holder::Certificates;
use lineage::{Kinship, Landmark, Lineage, kinship};

pub const METHOD: &str = "ledger_exchangeCertificates";
pub const IF_IT_IS_OLD: &str = "Put the newest folder back. If that is lost, move this one away, and make a new one \
                                from it with `veilpay ledger restore`";
/// Keeps a folder that has been shown to be old from starting again.
const OUTDATED_FILE: &str = "blocks.outdated";
/// The operator's word that the folder is the newest. It counts for one start.
const NEWEST_FILE: &str = "blocks.newest";
const VOUCHER_POLL: Duration = Duration::from_millis(100);
/// A node whose certificate is this much older than the folder's end had stopped before it, and so knows nothing of it.
const VOUCHES_FOR_S: u64 = 60;
/// A ledger that was started on an empty folder in between must not displace the true one's.
const CHAINS_KEPT: usize = 8;

sol! {
    struct Claim {
        uint64 restoreMark;
        /// Those of the latest starts, and then the newest final block.
        Landmark[] landmarks;
    }

    struct Certificate {
        Claim claim;
        bytes32 tag;
    }
}

pub struct Certifier {
    /// The replicas' own, or the salt of a lone node's log.
    secret: B256,
    lineage: Arc<Lineage>,
    /// The Unix times between the last block of the folder and this start.
    idle: RangeInclusive<u64>,
    is_in_doubt: AtomicBool,
    /// What has shown that the folder is old.
    proof: watch::Sender<Option<String>>,
}

impl Certifier {
    pub fn new(secret: B256, lineage: Arc<Lineage>, view: &View, has_moved: bool) -> Self {
        let idle = view.head().header.timestamp..=UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Self { secret, lineage, idle, is_in_doubt: has_moved.into(), proof: watch::Sender::default() }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(Relaxed) && self.proof.borrow().is_none()
    }

    pub async fn until_vouched_for(&self, folder: &Path, head: u64) -> anyhow::Result<()> {
        let word = folder.join(NEWEST_FILE);
        for round in 0_u64.. {
            let file = word.clone();
            if spawn_blocking(|| fs::remove_file(file)).await?.is_ok() {
                self.is_in_doubt.store(false, Relaxed);
            }
            if !self.is_in_doubt.load(Relaxed) {
                break;
            }
            if round == 0 {
                tracing::warn!(
                    "this folder last ran on another machine or at another path, so it may be an old copy. It ends at \
                     block {head}. Start a node that was running when the ledger stopped. Or, if you know that no \
                     newer folder exists, create the file {}",
                    word.display()
                );
            }
            sleep(VOUCHER_POLL).await;
        }
        Ok(())
    }

    /// For good, since the folder is old.
    pub fn halt(&self, proof: impl Into<String>) {
        self.proof.send_replace(Some(proof.into()));
    }

    /// Gives what to keep in place of `shown`. All that any replica has called final must be in the `view`.
    pub fn exchange(&self, view: &View, shown: &Bytes) -> Result<Bytes, StoreError> {
        // Block 1 tells apart the chains that had one secret.
        let Some(chain) = view.hash_of(1)?.filter(|_| view.finalized() > 0) else { return Ok(shown.clone()) };
        let tag_of = |claim: &Claim| keccak256([&self.secret[..], &chain[..], &claim.abi_encode()].concat());
        let all = Vec::<Certificate>::abi_decode(shown).unwrap_or_default().into_iter().take(CHAINS_KEPT);
        // Hashed again, so that the time of a comparison says nothing of the tag.
        let (own, others): (Vec<_>, Vec<_>) =
            all.partition(|it| keccak256(it.tag) == keccak256(tag_of(&it.claim)));
        let starts = self.lineage.starts();
        for Certificate { claim, .. } in own {
            let Some(newest) = claim.landmarks.last() else { continue };
            if self.is_lost(view, starts.as_deref().unwrap_or_default(), &claim)? {
                self.halt(format!("a node has proved that another block {} was final", newest.number));
                return Ok(shown.clone());
            }
            if self.is_in_doubt() && is_at_the_end(view, newest)? {
                self.is_in_doubt.store(false, Relaxed);
            }
        }
        let Some(mut landmarks) = starts else { return Ok(shown.clone()) };
        landmarks.extend(Landmark::at(view, view.finalized())?);
        let claim = Claim { restoreMark: State::latest(view).nonce_floor()?, landmarks };
        let newest = [Certificate { tag: tag_of(&claim), claim }];
        Ok(Vec::from_iter(newest.into_iter().chain(others).take(CHAINS_KEPT)).abi_encode().into())
    }

    fn is_lost(&self, view: &View, starts: &[Landmark], claim: &Claim) -> Result<bool, StoreError> {
        let mark = State::latest(view).nonce_floor()?;
        if claim.restoreMark == mark {
            return Ok(kinship(view, starts, &claim.landmarks)? == Kinship::Original);
        }
        // A restore gives blocks up on purpose. One that ran beside this chain was only a trial, and one that ran
        // before this chain's own has been given up.
        let sealed_at = claim.landmarks.last().map_or(0, |block| block.timestamp);
        let is_later = claim.restoreMark > mark && sealed_at > Duration::from_micros(mark).as_secs();
        Ok(is_later && self.idle.contains(&sealed_at))
    }

    /// Ends once the `folder` has been shown to be old.
    pub async fn until_outdated(&self, folder: PathBuf) -> anyhow::Result<()> {
        let proof = self.proof.subscribe().wait_for(Option::is_some).await?.clone().unwrap_or_default();
        let note = move || whole_file::replace(&folder.join(OUTDATED_FILE), whole_file::PUBLIC, &[]);
        spawn_blocking(note)
            .await?
            .unwrap_or_else(|error| tracing::error!(%error, "cannot write {OUTDATED_FILE}"));
        Err(Alarm(format!("it is an old copy: {proof}. {IF_IT_IS_OLD}")).into())
    }
}

fn is_at_the_end(view: &View, block: &Landmark) -> Result<bool, StoreError> {
    let end = Landmark::at(view, view.finalized())?;
    Ok(view.hash_of(block.number)? == Some(block.hash)
        && end.is_some_and(|end| end.timestamp <= block.timestamp + VOUCHES_FOR_S))
}

pub fn check_folder(folder: &Path) -> anyhow::Result<()> {
    ensure!(
        !folder.join(OUTDATED_FILE).try_exists()?,
        anyhow!("it is an old copy, as a node has proved at an earlier start. {IF_IT_IS_OLD}")
            .context(BadConfig)
    );
    Ok(())
}
