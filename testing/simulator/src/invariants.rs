//! What must always hold, and what must hold in the end.

use std::collections::BTreeSet;

use rand::Rng;
use veilpay_keynode::Job;
use veilpay_protocol::{
    B256, BatchId, BlockId, Digest, Handle, RequestId, Signature, Tier,
    abi::Checkpoints::SignedCheckpoint,
    checkpoint::{Endorsement, Tree},
    shares::Warrant,
    wire::HandleState,
};
use veilpay_scheduler::Stage;

use crate::{
    counts::Counted,
    readers::LASTING,
    state::operator::{Conduct, SimOperator},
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

    /// Every share that leaves a key node comes through here. It is judged from the events of the final blocks, and not
    /// from the access list that key nodes ask.
    pub fn check_answer(&self, Job { id, ask }: &Job, finalized: u64, came_ms: u64) {
        assert_eq!(*id, self.id_of(&ask.warrant), "a share is bound to another read");
        let blocks = self.ledger.final_blocks().get(..=finalized as usize);
        let blocks = blocks.expect("an answer names a block that is not final");
        if let Warrant::Permit { permit, read } = &ask.warrant {
            let signer = permit.signature.signer(permit.permit.id(&self.network));
            assert_eq!(signer, Some(permit.permit.account), "a forged permit was answered");
            assert!(came_ms / 1000 < permit.permit.expires_at, "an expired permit was answered");
            for handle in &read.handles {
                let mut grants = blocks.iter().flat_map(|block| block.permanent_grants());
                let is_granted =
                    grants.any(|it| it.reader == permit.permit.account && it.handles.contains(handle));
                assert!(is_granted, "{handle} was released with no permanent grant by block {finalized}");
            }
        } else {
            assert!(self.ledger.has_taken(*id, finalized), "a request was answered that is not final");
        }
        let right = ask.warrant.handles().iter().map(|&handle| self.ledger.ciphertext(handle));
        assert!(right.eq(ask.values.ciphertexts.iter().cloned()), "a wrong ciphertext was accepted");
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
        let is_unanswered = |id: RequestId| {
            (0..self.key_nodes.len()).any(|at| !self.bad_gateway.answered.contains(&(at, id)))
        };
        if let Some(request) = requests.find(|request| is_unanswered(request.id)) {
            return Some(format!("request {} is unanswered", request.id));
        }
        let list = self.ledger.access_at(self.ledger.tips().head.hash);
        for read in &self.readers.reads {
            let is_owed = self.is_owed(&read.signed.warrant()) || list.requested_at.contains_key(&read.id);
            if is_owed && read.have.len() < self.network.key_nodes.threshold {
                return Some(format!("no gateway has served read {}", read.id));
            }
        }
        let mut direct =
            self.bad_gateway.heard.iter().filter(|(_, it)| matches!(it, (Warrant::Permit { .. }, true)));
        let owed = direct.find(|(id, (warrant, _))| is_unanswered(**id) && self.is_owed(warrant));
        owed.map(|(id, _)| format!("read {id} has no direct answer"))
    }

    fn is_owed(&self, warrant: &Warrant) -> bool {
        let expiry = match warrant {
            Warrant::Permit { permit, .. } => permit.permit.expires_at,
            Warrant::Ledger(request) => request.expiry,
        };
        expiry == LASTING && self.is_allowed(warrant)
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
