//! Gets each sealed block's checkpoint onto the ledger, with no leader.
//!
//! Operators take turns by block number. The first in turn gathers endorsements and submits at once, and with
//! each further block in which the record does not appear, one more operator does the same.

use std::collections::{BTreeMap, VecDeque};

use veilpay_protocol::{
    B256, BatchId, BlockId, ChainUpdate, Event, Network, Signature, Tier, abi::Checkpoints::SignedCheckpoint,
    checkpoint::Endorsement,
};

use crate::Seal;

/// A submission that has not appeared after this many blocks is made again.
const RESUBMIT_BLOCKS: u64 = 12;

/// A block with operations, until it is sealed here and its record is final.
#[derive(Default)]
struct Duty {
    root: Option<B256>,
    /// The head from which on this operator submits.
    turn_at: u64,
    /// Signatures on `root`, by operator.
    endorsements: BTreeMap<usize, Signature>,
    /// Each operator's first endorsement of another root, which the record may prove wrong. Its signer is
    /// still asked, since it may be repaired, and the quorum may need it then.
    dissent: BTreeMap<usize, Endorsement>,
    /// The block that holds the record, and the recorded root.
    record: Option<(u64, B256)>,
}

pub struct Recording {
    index: u64,
    operators: u64,
    quorum: usize,
    head: u64,
    duties: BTreeMap<u64, Duty>,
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
            quorum: network.operator_quorum,
            head: 0,
            duties: BTreeMap::new(),
            finalized: VecDeque::new(),
            settled,
            evidence: Vec::new(),
        }
    }

    /// Up to here every block is sealed and its record is final, so a restart need not look back further.
    pub fn settled(&self) -> Option<BlockId> {
        self.settled
    }

    pub fn apply(&mut self, update: &ChainUpdate) {
        match update {
            ChainUpdate::Commit(block) => {
                self.head = block.number;
                if block.computations().next().is_some() {
                    self.duties.insert(block.number, Duty::default());
                }
                for event in &block.events {
                    if let Event::Recorded { batch, root } = *event
                        && let Some(duty) = self.duties.get_mut(&batch.block())
                    {
                        duty.record = Some((block.number, root));
                        let wrong = duty.dissent.extract_if(.., |_, endorsement| endorsement.root != root);
                        self.evidence.extend(wrong);
                    }
                }
            }
            ChainUpdate::Revert(block) => {
                self.head = block.number.saturating_sub(1);
                self.duties.remove(&block.number);
                for duty in self.duties.values_mut() {
                    duty.record.take_if(|(holder, _)| *holder == block.number);
                }
            }
            ChainUpdate::Finalize(block) => {
                self.finalized.push_back(*block);
                self.settle(block.number);
            }
        }
    }

    pub fn sealed(&mut self, seal: Seal) {
        if let Some(duty) = self.duties.get_mut(&seal.block.number) {
            let turn = (self.index + seal.block.number) % self.operators;
            duty.root = Some(seal.root);
            duty.turn_at = self.head + turn;
        }
    }

    /// Blocks that the committee has recorded and this operator has not finished, with their roots.
    pub fn adoptable(&self) -> impl Iterator<Item = (u64, B256)> {
        let unsealed = self.duties.iter().filter(|(_, duty)| duty.root.is_none());
        unsealed.filter_map(|(&block, duty)| Some((block, duty.record?.1)))
    }

    /// A block whose recorded root is not this operator's, which means that its own results are wrong.
    pub fn outvoted(&self) -> Option<u64> {
        let differs =
            |duty: &Duty| duty.root.zip(duty.record).is_some_and(|(own, (_, recorded))| own != recorded);
        self.duties.iter().find(|(_, duty)| differs(duty)).map(|(&block, _)| block)
    }

    /// The blocks for which this operator now needs `operator`'s endorsement.
    pub fn wanted_from(&self, operator: usize) -> impl Iterator<Item = BatchId> {
        let wanted = move |duty: &Duty| duty.is_due(self.head) && !duty.endorsements.contains_key(&operator);
        self.duties
            .iter()
            .filter(move |(_, duty)| wanted(duty))
            .map(|(&block, _)| BatchId::new(block, Tier::Covered))
    }

    /// Returns whether it brings a quorum closer. The caller has checked that `operator` signed it.
    pub fn endorsed(&mut self, operator: usize, endorsement: Endorsement) -> bool {
        let Some(duty) = self.duties.get_mut(&endorsement.batch.block()) else { return false };
        if duty.root == Some(endorsement.root) && endorsement.batch.tier() == Tier::Covered {
            duty.endorsements.insert(operator, endorsement.signature).is_none()
        } else {
            duty.dissent.entry(operator).or_insert(endorsement);
            false
        }
    }

    /// Up to `most` checkpoints that have their quorum and should be submitted now.
    pub fn take_submissions(&mut self, network: &Network, most: usize) -> Vec<SignedCheckpoint> {
        let (head, quorum) = (self.head, self.quorum);
        let due = self.duties.iter_mut().filter(|(_, duty)| duty.is_due(head));
        let submissions = due.filter_map(|(&block, duty)| {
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
                    batch: BatchId::new(block, Tier::Covered).0,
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
        self.duties.retain(|_, duty| {
            !duty.record.is_some_and(|(holder, recorded)| holder <= finalized && duty.root == Some(recorded))
        });
        let first_open = self.duties.keys().next().copied().unwrap_or(u64::MAX);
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
