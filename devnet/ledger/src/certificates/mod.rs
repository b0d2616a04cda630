//! Lets other nodes stop a ledger that runs on an old copy of its folder.
//!
//! The ledger knows no members, and a stranger's word must not stop it. So it certifies what it calls final, with a
//! secret that every copy of its folder has too. Nodes keep the newest certificate, and show it at each exchange.

mod holder;
pub mod lineage;

use std::fs;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use alloy_primitives::{B256, Bytes, keccak256};
use alloy_sol_types::{SolValue, sol};
use anyhow::anyhow;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use veilpay_node::{Alarm, BadConfig, whole_file};

use crate::state::State;
use crate::store::StoreError;
use crate::view::View;
pub use holder::Certificates;
use lineage::{Kinship, Landmark, Lineage, kinship};

pub const METHOD: &str = "ledger_exchangeCertificates";
pub const IF_IT_IS_OLD: &str = "Put the newest folder back. If that is lost, move this one away, and make a new one \
                                from it with `veilpay ledger restore`";
/// Keeps a folder that has been shown to be old from starting again, and says why.
const OUTDATED_FILE: &str = "blocks.outdated";
/// A ledger that was started on an empty folder in between must not displace the true one's.
const CHAINS_KEPT: usize = 8;

sol! {
    struct Claim {
        uint64 restoreMark;
        uint64 restoredAtMs;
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
    /// What has shown that the folder is old, and what to do.
    proof: watch::Sender<Option<String>>,
}

impl Certifier {
    pub fn new(secret: B256, lineage: Arc<Lineage>, view: &View) -> Self {
        let idle = view.head().header.timestamp..=UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Self { secret, lineage, idle, proof: watch::Sender::default() }
    }

    pub fn was_idle_at(&self, unix_time_s: u64) -> bool {
        self.idle.contains(&unix_time_s)
    }

    /// Only a person knows whether a restore that ran while this chain stood still was meant to replace it.
    pub fn halt_for_a_restore(&self, witnesses: &str) {
        self.proof.send_replace(Some(format!(
            "{witnesses} went on with another restore while this chain stood still. Put that restore's folder back. \
             If it was only a trial, give the nodes that used it empty data folders, and delete {OUTDATED_FILE}"
        )));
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
        let (starts, state) = (self.lineage.starts(), State::latest(view));
        let (mark, restored_at_ms) = (state.nonce_floor()?, state.restored_at_ms()?);
        for Certificate { claim, .. } in own {
            let Some(newest) = claim.landmarks.last() else { continue };
            if claim.restoreMark != mark {
                // A restore gives blocks up on purpose. One that began beside this chain was only a trial, and one that
                // was made before this chain's own has been given up.
                if claim.restoredAtMs > restored_at_ms && self.was_idle_at(claim.restoredAtMs / 1_000) {
                    self.halt_for_a_restore("a node");
                }
            } else if kinship(view, starts.as_deref().unwrap_or_default(), &claim.landmarks)?
                == Kinship::Original
            {
                let proof = format!("a node has proved that another block {} was final", newest.number);
                self.proof.send_replace(Some(format!("{proof}. {IF_IT_IS_OLD}")));
            }
        }
        if self.proof.borrow().is_some() {
            return Ok(shown.clone());
        }
        let Some(mut landmarks) = starts else { return Ok(shown.clone()) };
        landmarks.extend(Landmark::at(view, view.finalized())?);
        let claim = Claim { restoreMark: mark, restoredAtMs: restored_at_ms, landmarks };
        let newest = [Certificate { tag: tag_of(&claim), claim }];
        Ok(Vec::from_iter(newest.into_iter().chain(others).take(CHAINS_KEPT)).abi_encode().into())
    }

    /// Ends once the `folder` has been shown to be old.
    pub async fn until_outdated(&self, folder: PathBuf) -> anyhow::Result<()> {
        let proof = self.proof.subscribe().wait_for(Option::is_some).await?.clone().unwrap_or_default();
        let noted = proof.clone();
        let note =
            move || whole_file::replace(&folder.join(OUTDATED_FILE), whole_file::PUBLIC, noted.as_bytes());
        spawn_blocking(note)
            .await?
            .unwrap_or_else(|error| tracing::error!(%error, "cannot write {OUTDATED_FILE}"));
        Err(Alarm(format!("it is an old copy: {proof}")).into())
    }
}

pub fn check_folder(folder: &Path) -> anyhow::Result<()> {
    match fs::read(folder.join(OUTDATED_FILE)) {
        Ok(proof) => {
            let proof = String::from_utf8_lossy(&proof);
            Err(anyhow!("it is an old copy, as an earlier start found: {proof}").context(BadConfig))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error.into()),
    }
}
