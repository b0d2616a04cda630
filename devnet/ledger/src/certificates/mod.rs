//! Lets other nodes stop a ledger that runs on an old copy of its folder.
//!
//! The ledger knows no members, and a stranger's word must not stop it. So it certifies what it calls final, with a
//! secret that every copy of its folder has too. Nodes keep the newest certificate, and show it at each exchange.

mod holder;
pub mod lineage;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::{B256, Bytes, keccak256};
use alloy_sol_types::{SolValue, sol};
use anyhow::{anyhow, ensure};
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
/// Keeps a folder that has been shown to be old from starting again.
const OUTDATED_FILE: &str = "blocks.outdated";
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
    /// A final block that this chain lacks.
    lost: watch::Sender<Option<u64>>,
}

impl Certifier {
    pub fn new(secret: B256, lineage: Arc<Lineage>, view: &View) -> Self {
        let idle = view.head().header.timestamp..=UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Self { secret, lineage, idle, lost: watch::Sender::default() }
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
            if self.is_lost(view, starts.as_deref().unwrap_or_default(), &claim)? {
                self.lost.send_replace(claim.landmarks.last().map(|block| block.number));
                return Ok(shown.clone());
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

    /// Ends once a certificate has shown that the `folder` is old.
    pub async fn until_outdated(&self, folder: PathBuf) -> anyhow::Result<()> {
        let block = self.lost.subscribe().wait_for(Option::is_some).await?.unwrap_or_default();
        let note = move || whole_file::replace(&folder.join(OUTDATED_FILE), whole_file::PUBLIC, &[]);
        spawn_blocking(note)
            .await?
            .unwrap_or_else(|error| tracing::error!(%error, "cannot write {OUTDATED_FILE}"));
        let why = format!(
            "it is an old copy: a node has proved that another block {block} was final. {IF_IT_IS_OLD}"
        );
        Err(Alarm(why).into())
    }
}

pub fn check_folder(folder: &Path) -> anyhow::Result<()> {
    ensure!(
        !folder.join(OUTDATED_FILE).try_exists()?,
        anyhow!("it is an old copy, as a node has proved at an earlier start. {IF_IT_IS_OLD}")
            .context(BadConfig)
    );
    Ok(())
}
