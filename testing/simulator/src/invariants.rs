//! What must always hold, and what must hold in the end.

use std::collections::BTreeSet;

use rand::Rng;
use veilpay_protocol::{
    B256, BatchId, BlockId, Digest, Handle, RequestId, Signature, SignedRequest, Tier, Via,
    abi::Checkpoints::SignedCheckpoint,
    checkpoint::{Endorsement, Tree},
    wire::{Answer, HandleState},
};
use veilpay_scheduler::Stage;

use crate::{
    counts::Counted,
    state::{
        bad_gateway::Way,
        key_node::Ways,
        operator::{Conduct, SimOperator},
    },
    world::World,
};

/// By then operators have cleared away what was abandoned before the last operation or reorganization.
const QUIET_BLOCKS: u64 = 16;
const TIERS: [Tier; 2] = [Tier::Covered, Tier::BestEffort];

impl World {
    pub fn check_final(&self, block: BlockId) {
        let theirs = self.ledger.final_blocks().get(block.number as usize).map(|block| block.id());
        assert_eq!(theirs, Some(block), "a node took a block for final that is not");
    }

    pub fn check_ciphertext(&self, handle: Handle, digest: Digest) {
        assert_eq!(digest, Digest::of(&self.ledger.ciphertext(handle)), "{handle} has a wrong ciphertext");
    }

    /// By what the ledger has told the operator, and not by what the operator made of that.
    pub fn check_may_vote(&mut self, index: usize) {
        let SimOperator { view, process, .. } = &self.operators[index];
        assert!(view.has_reached_head, "operator {index} voted before it had reached the head");
        self.counts
            .add(Counted::VotesWhileBackfilling, u64::from(process.catch_up.stage() == Stage::Backfilling));
    }

    /// An operator that answers never disowns work of a block that it holds final.
    pub fn check_knows_the_past(&mut self, index: usize) {
        let SimOperator { view, process, engine, .. } = &self.operators[index];
        let block = &self.ledger.chain[self.rng.gen_range(0..=view.follower.finalized().number as usize)];
        let some = [Tier::Covered, Tier::BestEffort].into_iter().flat_map(|tier| block.batch(tier).take(2));
        for computation in some.filter(|_| process.is_ready()) {
            let state = process.catch_up.state(engine, computation.result).unwrap();
            assert_ne!(state, Some(HandleState::Unknown), "operator {index} disowned {}", computation.result);
        }
    }

    pub fn check_root(&self, batch: BatchId, root: B256) {
        assert_eq!(root, Tree::new(&self.ledger.manifest(batch)).root(), "{batch} has a wrong root");
    }

    pub fn check_quorum(&self, checkpoint: &SignedCheckpoint) {
        let (batch, root) = (BatchId(checkpoint.batch), checkpoint.root);
        let signatures =
            checkpoint.signatures.as_chunks::<65>().0.iter().map(|bytes| Signature(bytes.into()));
        let signers: BTreeSet<_> = signatures
            .filter_map(|signature| {
                Endorsement { batch, block_hash: checkpoint.blockHash, root, signature }
                    .endorser(&self.network)
            })
            .collect();
        assert!(signers.len() >= self.network.operators.threshold, "{batch} was submitted without a quorum");
        self.check_root(batch, root);
    }

    /// Every answer that leaves a key node comes through here, with the ways by which its stream has asked for it.
    pub fn check_answer(&self, id: RequestId, answer: &Answer, asked: Ways) {
        let block = self.ledger.final_blocks().get(answer.block as usize);
        let is_on_ledger = block.is_some_and(|block| block.requests().any(|request| request.id == id));
        match asked {
            Ways { on_ledger: true, direct } if is_on_ledger || !direct => self.check_release(id, answer),
            Ways { direct: true, .. } => self.check_direct_release(id, answer),
            _ => panic!("a request was answered that was forged, or not asked for"),
        }
    }

    fn check_release(&self, id: RequestId, answer: &Answer) {
        let block = self.ledger.final_blocks().get(answer.block as usize);
        let request = block.and_then(|block| block.requests().find(|request| request.id == id));
        let request = request.expect("a request was answered that is not final in the block that was named");
        self.check_ciphertexts(&request.handles, answer);
    }

    /// From the events of the final blocks, and not from the access list that key nodes ask.
    fn check_direct_release(&self, id: RequestId, answer: &Answer) {
        let request = &self.bad_gateway.signed[&id].0.request;
        assert_eq!(request.via, Via::Any, "a request for the ledger was answered directly");
        let blocks = self.ledger.final_blocks().get(..=answer.block as usize);
        let blocks = blocks.expect("a direct answer names a block that is not final");
        for handle in &request.handles {
            let mut grants = blocks.iter().flat_map(|block| block.permanent_grants());
            let is_granted =
                grants.any(|grant| grant.reader == request.reader && grant.handles.contains(handle));
            assert!(is_granted, "{handle} was released with no permanent grant by block {}", answer.block);
        }
        assert!(blocks[blocks.len() - 1].timestamp <= request.expiry, "an expired request was answered");
        self.check_ciphertexts(&request.handles, answer);
    }

    fn check_ciphertexts(&self, handles: &[Handle], answer: &Answer) {
        let right: Vec<_> =
            handles.iter().map(|&handle| Digest::of(&self.ledger.ciphertext(handle))).collect();
        assert_eq!(answer.digests(), right, "a wrong ciphertext was accepted");
    }

    pub fn check_blame(&mut self, operator: usize) {
        assert_ne!(self.operators[operator].conduct, Conduct::Honest, "honest operator {operator} was named");
        self.counts.add(Counted::LiesCaught, 1);
    }

    /// Something that the calm has not settled yet.
    pub fn unfinished(&self) -> Option<String> {
        let chain = &self.ledger.chain;
        let last_busy =
            chain.iter().rposition(|block| block.computations().next().is_some()).unwrap_or(0) as u64;
        let batches = (1..=last_busy).flat_map(|block| TIERS.map(|tier| BatchId::new(block, tier)));
        let mut busy = batches.filter(|it| chain[it.block() as usize].batch(it.tier()).next().is_some());
        if let Some(batch) = busy.find(|batch| !self.ledger.records.contains_key(batch)) {
            return Some(format!("{batch} is not recorded"));
        }
        let last_record = self.ledger.records.values().map(|&(_, holder)| holder).max().unwrap_or(0);
        let settled_by = (last_busy.max(self.ledger.last_reorganized) + QUIET_BLOCKS).max(last_record);
        for (index, operator) in self.operators.iter().enumerate() {
            let settled = operator.engine.resumable(&operator.recording).map_or(0, |block| block.number);
            // It clears nothing away while it is backfilling.
            let settled_by = settled_by.max(operator.process.complete_at.unwrap_or(u64::MAX));
            if settled < settled_by || TIERS.iter().any(|&tier| operator.engine.backlog(tier) > 0) {
                return Some(format!("operator {index} has settled only through block {settled}"));
            }
            // A best-effort batch leaves the backlog when it is computed, and the disk then takes a moment over it.
            if operator.engine.archive().is_packing() {
                return Some(format!("operator {index} is packing a batch"));
            }
        }
        let mut requests = chain.iter().flat_map(|block| block.requests());
        let unanswered =
            requests.find(|request| !self.bad_gateway.has_every_answer(request.id, Way::OnLedger));
        unanswered.map(|request| format!("request {} is unanswered", request.id)).or_else(|| self.unserved())
    }

    /// A signed request that the ledger allows, and that still lacks an answer.
    fn unserved(&self) -> Option<String> {
        let list = self.ledger.access_at(self.ledger.tips().head.hash);
        let access =
            |signed: &SignedRequest| list.may_read(signed).filter(|_| signed.request.expiry == u64::MAX);
        for read in &self.readers.reads {
            let is_owed = access(&read.signed).is_some() || list.requested_at.contains_key(&read.id);
            if is_owed && read.have.len() < self.network.key_nodes.threshold {
                return Some(format!("no gateway has served request {}", read.id));
            }
        }
        let owed = self.bad_gateway.signed.iter().filter(|(_, (signed, is_genuine))| {
            *is_genuine
                && signed.request.via == Via::Any
                && access(signed).is_some_and(|access| access.is_permanent)
        });
        let is_unanswered = |id: &&RequestId| !self.bad_gateway.has_every_answer(**id, Way::Direct);
        owed.map(|(id, _)| id).find(is_unanswered).map(|id| format!("request {id} has no direct answer"))
    }

    /// Every operator holds every finalized handle, and nothing else.
    pub fn check_stores(&self) {
        for (index, operator) in self.operators.iter().enumerate() {
            for &handle in &self.ledger.handles {
                let row = operator.engine.archive().rows.get(&handle);
                let row = row.unwrap_or_else(|| panic!("operator {index} has lost {handle}"));
                self.check_ciphertext(handle, Digest::of(&row.ciphertext));
                assert!(
                    matches!(row.place, veilpay_scheduler::Place::Packed(batch) if batch.block() <= self.ledger.finalized as u64),
                    "operator {index} has no block for {handle}"
                );
                assert!(self.proof(index, handle, false).is_some(), "operator {index} cannot prove {handle}");
            }
            let rows = operator.engine.archive().rows.len();
            assert_eq!(rows, self.ledger.handles.len(), "operator {index} keeps abandoned rows");
            assert_eq!(
                operator.engine.archive().temporary_entries(),
                0,
                "operator {index} keeps drafts or programs"
            );
        }
    }
}
