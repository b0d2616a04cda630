//! Gets each complete batch's checkpoint onto the ledger, with no leader.
//!
//! Operators take turns by block number. The first in turn gathers endorsements and submits at once, and with
//! each further block in which the record does not appear, one more operator does the same.
//!
//! The quorum may need every honest operator, so a call for endorsements has no deadline. Nor does one batch wait for
//! the call that asks for an earlier one: a peer that is late delays each checkpoint by its lateness, and no more.

use std::collections::{BTreeMap, VecDeque};

use veilpay_protocol::{
    B256, BatchId, BlockId, ChainUpdate, Event, Network, Signature, Tier, abi::Checkpoints::SignedCheckpoint,
    checkpoint::Endorsement,
};

use veilpay_reads::NodeSet;

use crate::{CompleteBatch, Record};

/// A submission that has not appeared after this many blocks is made again.
const RESUBMIT_BLOCKS: u64 = 12;
const BATCHES_PER_CALL: usize = 256;
/// All that a silent peer can make this operator hold.
const CALLS_PER_PEER: usize = 8;

/// A batch, until it is complete here and its record is final. A best-effort batch may wait for days, and has no
/// duty until it is complete.
#[derive(Default)]
struct Duty {
    root: Option<B256>,
    /// Known once the root is.
    block_hash: B256,
    /// The head from which on this operator submits.
    turn_at: u64,
    /// Signatures on `root`, by operator.
    endorsements: BTreeMap<usize, Signature>,
    /// Those whom an open call asks for it.
    asked: NodeSet,
    /// Each operator's first endorsement of another root, which the record may prove wrong. Its signer is
    /// still asked, since it may be repaired, and the quorum may need it then.
    dissent: BTreeMap<usize, Endorsement>,
    record: Option<Record>,
}

pub struct Recording {
    index: u64,
    operators: u64,
    quorum: usize,
    head: u64,
    duties: BTreeMap<BatchId, Duty>,
    /// By peer.
    open_calls: Vec<usize>,
    /// Finalized blocks after `settled`.
    finalized: VecDeque<BlockId>,
    settled: Option<BlockId>,
    evidence: Vec<(usize, Endorsement)>,
}

impl Recording {
    pub fn new(network: &Network, index: usize, settled: Option<BlockId>) -> Self {
        Self {
            index: index as u64,
            operators: network.operators.len() as u64,
            quorum: network.operators.threshold,
            head: 0,
            duties: BTreeMap::new(),
            open_calls: vec![0; network.operators.len()],
            finalized: VecDeque::new(),
            settled,
            evidence: Vec::new(),
        }
    }

    /// Up to here every covered batch that has been read is complete, and its record is final.
    pub fn settled(&self) -> Option<BlockId> {
        self.settled
    }

    /// Whether no skipped batch up to this block has turned out to lack a final record, as peers had said it would not.
    pub(crate) fn is_recorded_through(&self, block: u64) -> bool {
        let settled = self.settled.map_or(0, |block| block.number);
        let mut duties = self.duties.range(..=BatchId::new(block, Tier::Covered));
        duties.all(|(batch, duty)| {
            batch.tier() == Tier::BestEffort || duty.record.is_some_and(|it| it.holder <= settled)
        })
    }

    pub fn apply(&mut self, update: &ChainUpdate) {
        match update {
            ChainUpdate::Commit(block) => {
                self.head = block.number;
                if block.batch(Tier::Covered).next().is_some() {
                    self.duties.insert(BatchId::new(block.number, Tier::Covered), Duty::default());
                }
                for event in &block.events {
                    if let Event::Recorded { batch, root } = *event
                        && let Some(duty) = self.duties.get_mut(&batch)
                    {
                        duty.record = Some(Record { holder: block.number, root });
                        let wrong = duty.dissent.extract_if(.., |_, endorsement| endorsement.root != root);
                        self.evidence.extend(wrong);
                    }
                }
            }
            ChainUpdate::Revert(block) => {
                self.head = block.number.saturating_sub(1);
                self.duties.remove(&BatchId::new(block.number, Tier::Covered));
                for duty in self.duties.values_mut() {
                    duty.record.take_if(|record| record.holder == block.number);
                }
            }
            ChainUpdate::Finalize(block) => {
                self.finalized.push_back(*block);
                self.settle(block.number);
            }
        }
    }

    pub fn completed(&mut self, batch: CompleteBatch) {
        let duty = self.duties.entry(batch.id()).or_default();
        let turn = (self.index + batch.block.number) % self.operators;
        (duty.root, duty.record) = (Some(batch.root), duty.record.or(batch.record));
        (duty.block_hash, duty.turn_at) = (batch.block.hash, self.head + turn);
    }

    /// Covered batches that the committee has recorded and this operator has not finished, with their roots.
    pub fn adoptable(&self) -> impl Iterator<Item = (BatchId, B256)> {
        let incomplete = self.duties.iter().filter(|(_, duty)| duty.root.is_none());
        incomplete.filter_map(|(&batch, duty)| Some((batch, duty.record?.root)))
    }

    /// Whether this operator has completed the batch, and no final block holds its checkpoint yet.
    pub fn is_unsettled(&self, batch: BatchId) -> bool {
        self.duties.get(&batch).is_some_and(|duty| duty.root.is_some())
    }

    /// A batch whose recorded root is not this operator's, which means that its own results are wrong.
    pub fn outvoted(&self) -> Option<BatchId> {
        let differs =
            |duty: &Duty| duty.root.zip(duty.record).is_some_and(|(own, record)| own != record.root);
        self.duties.iter().find(|(_, duty)| differs(duty)).map(|(&batch, _)| batch)
    }

    /// The batches to ask `operator` to endorse now. The call must come back through [`Self::end_call`], even if it fails.
    pub fn next_call(&mut self, operator: usize) -> Option<Vec<BatchId>> {
        (self.open_calls[operator] < CALLS_PER_PEER).then_some(())?;
        let batches = Some(Vec::from_iter(self.wanted_from(operator).take(BATCHES_PER_CALL)));
        let batches = batches.filter(|batches| !batches.is_empty())?;
        self.open_calls[operator] += 1;
        for &batch in &batches {
            self.duties.entry(batch).and_modify(|duty| duty.asked = duty.asked.with(operator));
        }
        Some(batches)
    }

    pub fn end_call(&mut self, operator: usize, batches: &[BatchId]) {
        self.open_calls[operator] -= 1;
        for &batch in batches {
            self.duties.entry(batch).and_modify(|duty| duty.asked = duty.asked.without(operator));
        }
    }

    /// Covered ones come first.
    fn wanted_from(&self, operator: usize) -> impl Iterator<Item = BatchId> {
        let wanted = move |duty: &Duty| {
            duty.is_due(self.head)
                && !duty.endorsements.contains_key(&operator)
                && !duty.asked.contains(operator)
        };
        let batches = self.duties.iter().filter(move |(_, duty)| wanted(duty)).map(|(&batch, _)| batch);
        let of_tier = move |tier| batches.clone().filter(move |batch| batch.tier() == tier);
        [Tier::Covered, Tier::BestEffort].into_iter().flat_map(of_tier)
    }

    /// Returns whether it brings a quorum closer. The caller has checked that `operator` signed it.
    pub fn endorsed(&mut self, operator: usize, endorsement: Endorsement) -> bool {
        let Some(duty) = self.duties.get_mut(&endorsement.batch) else { return false };
        if duty.root == Some(endorsement.root) {
            endorsement.block_hash == duty.block_hash
                && duty.endorsements.insert(operator, endorsement.signature).is_none()
        } else {
            duty.dissent.entry(operator).or_insert(endorsement);
            false
        }
    }

    /// The seat has passed to a spare, so the ledger no longer takes what its last holder has signed.
    pub fn reseat(&mut self, operator: usize) {
        for duty in self.duties.values_mut() {
            duty.endorsements.remove(&operator);
            duty.dissent.remove(&operator);
        }
    }

    /// Up to `most` checkpoints that have their quorum and should be submitted now, covered ones first.
    pub fn take_submissions(&mut self, network: &Network, most: usize) -> Vec<SignedCheckpoint> {
        let (head, quorum) = (self.head, self.quorum);
        let mut due: Vec<_> = self.duties.iter_mut().filter(|(_, duty)| duty.is_due(head)).collect();
        due.sort_by_key(|(batch, _)| batch.tier() != Tier::Covered);
        let submissions = due.into_iter().filter_map(|(&batch, duty)| {
            let root = duty.root?;
            let signed: Vec<_> = duty
                .endorsements
                .iter()
                .map(|(&operator, &signature)| (network.operators[operator].address, signature))
                .take(quorum)
                .collect();
            (signed.len() == quorum).then(|| {
                duty.turn_at = head + RESUBMIT_BLOCKS;
                SignedCheckpoint {
                    batch: batch.0,
                    blockHash: duty.block_hash,
                    root,
                    signatures: Signature::concatenate(signed),
                }
            })
        });
        submissions.take(most).collect()
    }

    /// Signed endorsements that the ledger's record has since proved wrong.
    pub fn take_evidence(&mut self) -> Vec<(usize, Endorsement)> {
        std::mem::take(&mut self.evidence)
    }

    fn settle(&mut self, finalized: u64) {
        let done = self.duties.extract_if(.., |_, duty| {
            duty.record.is_some_and(|record| record.holder <= finalized && duty.root == Some(record.root))
        });
        done.for_each(drop);
        let first_open =
            self.duties.keys().find(|it| it.tier() == Tier::Covered).map_or(u64::MAX, |it| it.block());
        while let Some(block) = self.finalized.pop_front_if(|block| block.number < first_open) {
            self.settled = Some(block);
        }
    }
}

impl Duty {
    fn is_due(&self, head: u64) -> bool {
        self.root.is_some() && self.record.is_none() && self.turn_at <= head
    }
}
