//! Keeps the proof of each ceremony on disk, and gives it back to a ledger that a restore has taken to before it.
//!
//! Such a ledger has dealings only for the members of its time, who may have left and destroyed their keys. A proof
//! holds no secret: it has the dealings as the ledger showed them, and the signatures of both committees.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use alloy_sol_types::{SolCall, SolValue};
use anyhow::{Context as _, Result, ensure};
use tracing::{info, warn};
use veilpay_chain::{RpcError, Tag};
use veilpay_protocol::abi::Committees::{
    Ceremony, Handover, cardOfCall, endorseCall, endorsementOfCall, epochsCall, markOfCall, reseatCall,
};
use veilpay_protocol::{B256, reseatWithLostCodeCall};

use super::contract::Contract;
use super::dealings::Dealings;
use super::proofs::Proofs;
use super::{KeyTrouble, vouchers};

/// Those who have left sign no more, so some proofs are never finished.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// A proof that is lost must be fetched again while the ledger still has it.
const CHECK_FILES_EVERY: Duration = Duration::from_secs(15);

pub struct Handovers<'a> {
    contract: &'a Contract<'a>,
    proofs: Proofs,
    /// Those that still lack signatures.
    open: BTreeMap<u32, Handover>,
    started_at: Instant,
    next_look: Instant,
}

impl<'a> Handovers<'a> {
    pub fn new(contract: &'a Contract<'a>, trouble: KeyTrouble) -> Self {
        let (proofs, now) = (Proofs::of(contract.ctx, trouble), Instant::now());
        Self { contract, proofs, open: BTreeMap::new(), started_at: now, next_look: now }
    }

    /// A node starts again with each epoch and after a restore, so a process has either a proof to give back, or some to keep.
    pub async fn attend(&mut self) -> Result<()> {
        if Instant::now() < self.next_look {
            return Ok(());
        }
        let epoch = self.contract.ctx.network.key_nodes.epoch;
        // At each look, since the backup's disk may have been away at the last.
        for later in self.proofs.epochs().await?.into_iter().rev().take_while(|&it| it > epoch) {
            if let Some(lost) = self.read(later).await?.filter(|it| it.ceremony.previous == epoch) {
                return self.give_back(lost).await;
            }
        }
        self.next_look = Instant::now() + LONGEST_PAUSE.min(self.started_at.elapsed() / 8);
        if self.keep_all(epoch).await? {
            self.next_look = Instant::now() + CHECK_FILES_EVERY;
        }
        Ok(())
    }

    async fn give_back(&self, handover: Handover) -> Result<()> {
        let epoch = handover.ceremony.roster.epoch;
        let is_seated =
            async || anyhow::Ok(self.contract.call(&epochsCall, Tag::Head).await?.keyNodes >= epoch);
        if is_seated().await? {
            return Ok(());
        }
        // Every key node tries, and all but the first are too late.
        let sent = match mark_of(self.contract, epoch).await? {
            Some(_) => self.contract.send(&reseatCall { handover }, 0).await,
            None => {
                let kept = self.proofs.read(&vouchers_of(handover.ceremony.previous)).await?;
                let kept =
                    kept.context("the ledger has lost a release of code, of which this node has no proof")?;
                let (call, arguments) =
                    (reseatWithLostCodeCall::abi_decode(&kept)?, handover.abi_encode().into());
                self.contract.send(&reseatWithLostCodeCall { arguments, ..call }, 0).await
            }
        };
        match is_seated().await? {
            true => {
                warn!(epoch, "the ledger had lost a ceremony, and has it back");
                Ok(())
            }
            false => sent
                .with_context(|| format!("the ledger has lost epoch {epoch}, and cannot be given it back")),
        }
    }

    /// Says whether every proof up to this epoch is on disk. A backup may be of any age.
    async fn keep_all(&mut self, mut epoch: u32) -> Result<bool> {
        let mut has_all = true;
        while epoch != 0 {
            let ceremony = self.contract.ceremony(epoch, Tag::Finalized).await?;
            ensure!(!ceremony.publicKeys.is_empty(), "the ledger lacks epoch {epoch}");
            if ceremony.previous == epoch {
                break;
            }
            if self.read(epoch).await?.is_none_or(|kept| kept.ceremony.publicKeys != ceremony.publicKeys) {
                has_all &= self.keep(&ceremony).await?;
            }
            epoch = ceremony.previous;
            has_all &=
                self.proofs.read(&vouchers_of(epoch)).await?.is_some() || self.keep_vouchers(epoch).await?;
        }
        Ok(has_all)
    }

    /// Writes those of this epoch's members, if enough have vouched.
    async fn keep_vouchers(&self, epoch: u32) -> Result<bool> {
        if mark_of(self.contract, epoch).await?.is_none() {
            return Ok(false);
        }
        let roster = self.contract.ceremony(epoch, Tag::Finalized).await?.roster;
        let Some(call) = vouchers::of(self.contract, &roster).await? else { return Ok(false) };
        self.proofs.write(&vouchers_of(epoch), call.abi_encode()).await.map(|()| true)
    }

    /// Signs where it may, and writes the proof if enough have.
    async fn keep(&mut self, ceremony: &Ceremony) -> Result<bool> {
        let (contract, epoch) = (self.contract, ceremony.roster.epoch);
        let Some(mark) = mark_of(contract, epoch).await? else { return Ok(false) };
        let handover = match self.open.remove(&epoch) {
            Some(handover) => handover,
            None => unsigned(contract, ceremony, mark).await?,
        };
        let handover = self.open.entry(epoch).or_insert(handover);
        let (previous, mut quorums) =
            (contract.ceremony(ceremony.previous, Tag::Finalized).await?, Vec::new());
        for (signers, outcome) in [(&previous, B256::ZERO), (ceremony, handover.outcome())] {
            if contract.seat_in(signers).is_some() {
                // A node without gas still keeps what the others have signed.
                let endorsed = endorse(contract, ceremony, outcome).await;
                endorsed
                    .unwrap_or_else(|error| warn!(epoch, "cannot sign the proof of a ceremony: {error:#}"));
            }
            let hash = contract.ctx.network.handover_hash(mark, ceremony, &previous, outcome);
            let ask =
                |node| endorsementOfCall { serial: epoch, keyNode: node, isOfOutcome: !outcome.is_zero() };
            quorums.extend(contract.quorum(&signers.roster, hash, ask).await?);
        }
        let Ok(signatures) = quorums.try_into() else { return Ok(false) };
        let proof = Handover { signatures, ..handover.clone() }.abi_encode();
        // These go first, but the proof does not wait for them: liars may have filled its quorum without vouching.
        self.keep_vouchers(ceremony.previous).await?;
        self.proofs.write(&epoch.to_string(), proof).await?;
        info!(epoch, "kept the proof of a ceremony");
        self.open.remove(&epoch);
        Ok(true)
    }

    async fn read(&self, epoch: u32) -> Result<Option<Handover>> {
        Ok(self.proofs.read(&epoch.to_string()).await?.and_then(|bytes| Handover::abi_decode(&bytes).ok()))
    }
}

/// Puts this node's signature on the ledger: a dealer's with no `outcome`, or a new member's.
pub async fn endorse(contract: &Contract<'_>, ceremony: &Ceremony, outcome: B256) -> Result<()> {
    let (ctx, serial, is_of_outcome) = (contract.ctx, ceremony.roster.epoch, !outcome.is_zero());
    let Some(mark) = mark_of(contract, serial).await? else { return Ok(()) };
    let previous = contract.ceremony(ceremony.previous, Tag::Finalized).await?;
    let signature = ctx.identity.sign(ctx.network.handover_hash(mark, ceremony, &previous, outcome)).0;
    let known = endorsementOfCall { serial, keyNode: ctx.identity.address(), isOfOutcome: is_of_outcome };
    if contract.call(&known, Tag::Head).await?[..] == signature[..] {
        return Ok(());
    }
    // Whoever has endorsed has therefore vouched.
    vouchers::vouch(contract).await?;
    contract.send(&endorseCall { serial, isOfOutcome: is_of_outcome, signature: signature.into() }, 0).await
}

/// `None` while the network runs code that takes no proofs.
async fn mark_of(contract: &Contract<'_>, serial: u32) -> Result<Option<u64>, RpcError> {
    match contract.call(&markOfCall { serial }, Tag::Finalized).await {
        Err(RpcError::Reverted(_)) => Ok(None),
        mark => mark.map(Some),
    }
}

async fn unsigned(contract: &Contract<'_>, ceremony: &Ceremony, mark: u64) -> Result<Handover> {
    let network = &contract.ctx.network;
    let mut found = Dealings::of(contract.rpc, network, ceremony).await?;
    found.chosen(contract.rpc, &ceremony.dealers).await?.context("the ledger lacks dealings")?;
    let (dealers, dealings) = found.into_chosen().into_iter().unzip();
    let cards: Vec<_> = ceremony.roster.members.iter().map(|&account| cardOfCall { account }).collect();
    let cards = contract.rpc.call_each(network.contracts.committees, &cards, Tag::Finalized).await?;
    Ok(Handover {
        ceremony: Ceremony { dealers, ..ceremony.clone() },
        mark,
        dealings,
        signatures: Default::default(),
        urls: cards.into_iter().map(|card| card.url).collect(),
    })
}

/// The name of their file.
fn vouchers_of(epoch: u32) -> String {
    format!("vouchers-{epoch}")
}
