//! Proofs of handles against their batches' checkpoints.

use std::{
    collections::HashMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use veilpay_protocol::{
    BatchId, Digest, Handle, Vote,
    checkpoint::{InclusionProof, Tree},
};
use veilpay_scheduler::{batches_listing, whole_manifest};

use crate::{memo::Memo, store::Store};

/// A call ends after this many batches, or once it has hashed its prover's most leaves. The caller asks again for the
/// rest, and others have their turn in between.
const MAX_BATCHES: usize = 128;
/// About 40 MB.
const KEPT_LEAVES: usize = 1 << 18;
const TREE_LIFETIME: Duration = Duration::from_secs(4);

struct IndexedTree {
    tree: Tree,
    leaves: HashMap<Handle, (usize, Digest)>,
}

impl IndexedTree {
    fn new(manifest: &[Vote]) -> Self {
        let leaves = manifest.iter().enumerate().map(|(index, vote)| (vote.handle, (index, vote.digest)));
        Self { tree: Tree::new(manifest), leaves: leaves.collect() }
    }
}

pub struct Prover {
    max_hashed_leaves: usize,
    trees: Memo<BatchId, Arc<IndexedTree>>,
}

impl Prover {
    pub fn new(max_hashed_leaves: usize) -> Self {
        Self { max_hashed_leaves, trees: Memo::new(TREE_LIFETIME, KEPT_LEAVES, |tree| tree.leaves.len()) }
    }

    /// Of the batches that list a handle, one that `is_unsettled` is used last, since its proof does not hold yet.
    pub fn prove(
        &self,
        store: &Store,
        handles: &[Handle],
        is_unsettled: impl Fn(BatchId) -> bool,
    ) -> io::Result<Vec<Option<InclusionProof>>> {
        let mut batches: Vec<(BatchId, Vec<usize>)> = Vec::new();
        for (at, &handle) in handles.iter().enumerate() {
            for batch in batches_listing(store, handle)? {
                match batches.iter().position(|&(known, _)| known == batch) {
                    Some(known) => batches[known].1.push(at),
                    None if batches.len() < MAX_BATCHES => batches.push((batch, vec![at])),
                    None => {}
                }
            }
        }
        // All batches of one handle are tried whatever they cost, so that asking again always gets further.
        let first = batches.first().map(|(_, handles)| handles[0]);
        batches.sort_by_cached_key(|&(batch, _)| is_unsettled(batch));

        let (mut proofs, mut hashed_leaves, now) = (vec![None; handles.len()], 0, Instant::now());
        for (batch, mut unproved) in batches {
            unproved.retain(|&at| proofs[at].is_none());
            let is_over_budget =
                hashed_leaves >= self.max_hashed_leaves && !unproved.iter().any(|&at| Some(at) == first);
            if unproved.is_empty() || is_over_budget {
                continue;
            }
            let build = || {
                let manifest = whole_manifest(store, batch)?;
                hashed_leaves += manifest.as_ref().map_or(0, Vec::len);
                Ok(manifest.map(|manifest| Arc::new(IndexedTree::new(&manifest))))
            };
            let Some(indexed) = self.trees.get(batch, now, build)? else { continue };
            for at in unproved {
                let proof =
                    |&(index, digest)| InclusionProof { batch, digest, path: indexed.tree.path(index) };
                proofs[at] = indexed.leaves.get(&handles[at]).map(proof);
            }
        }
        Ok(proofs)
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::{
        B256, Block, ChainUpdate, Computation, Event, Operation, Program, ProgramId, Tier,
    };
    use veilpay_scheduler::{Capacity, Costs, Engine, Policy, plain};

    use super::*;

    /// A final block with one program of these constants.
    fn finalize(engine: &mut Engine<Store>, number: u64, tier: Tier, values: impl Iterator<Item = u64>) {
        let compute = |operation| Computation { result: plain::handle(&operation), operation };
        let program = Program {
            id: (tier == Tier::BestEffort).then_some(ProgramId { block: number, index: 0 }),
            computations: values.map(Operation::Constant).map(compute).collect(),
            ..Program::default()
        };
        let (hash, events) = (B256::repeat_byte(number as u8), vec![Event::Program(program)]);
        let block = Arc::new(Block { number, hash, parent: B256::ZERO, timestamp: number, events });
        engine.apply(&ChainUpdate::Commit(block.clone())).unwrap();
        engine.apply(&ChainUpdate::Finalize(block.id())).unwrap();
    }

    #[test]
    fn a_repeat_is_proved_by_its_own_batch_while_the_first_is_unfinished() {
        for tier in [Tier::Covered, Tier::BestEffort] {
            let folder = tempfile::tempdir().unwrap();
            let store = Store::in_folder(folder.path()).unwrap();
            let capacity = Capacity { slots: 1, costs: Costs { add_us: 50_000, ..Costs::default() } };
            let mut engine = Engine::new(store.clone(), 0, capacity, Policy::default()).unwrap();
            finalize(&mut engine, 1, Tier::BestEffort, 0..2);
            let [first, second] = [(); 2].map(|()| engine.next_job().unwrap().unwrap());
            engine.finish(first.id, plain::work(&first));
            finalize(&mut engine, 2, tier, 0..1);
            assert!(engine.next_job().unwrap().is_none());
            let [batch] = engine.take_complete().unwrap()[..] else { panic!("only the repeat is complete") };

            let handle = first.steps[0].result;
            let is_unsettled = |batch: BatchId| batch.block() == 1;
            let root = || {
                let proofs = Prover::new(1).prove(&store, &[handle], is_unsettled).unwrap();
                proofs[0].as_ref().map(|proof| (proof.batch, proof.root(handle)))
            };
            assert_eq!(root(), Some((BatchId::new(2, tier), batch.root)));

            engine.finish(second.id, plain::work(&second));
            assert_eq!(engine.take_complete().unwrap().len(), 1);
            assert_eq!(root(), Some((BatchId::new(2, tier), batch.root)), "block 1 has no checkpoint yet");
        }
    }

    #[test]
    fn a_handle_of_many_batches_is_proved_by_the_only_one_that_is_recorded() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::in_folder(folder.path()).unwrap();
        let capacity = Capacity { slots: 1, costs: Costs::default() };
        let mut engine = Engine::new(store.clone(), 0, capacity, Policy::default()).unwrap();
        (1..=4).for_each(|number| finalize(&mut engine, number, Tier::Covered, 0..1));
        let job = engine.next_job().unwrap().unwrap();
        engine.finish(job.id, plain::work(&job));
        assert_eq!(engine.take_complete().unwrap().len(), 4);

        let recorded = BatchId::new(3, Tier::Covered);
        engine.on_settled(&[recorded]).unwrap();
        let proofs = Prover::new(1).prove(&store, &[job.steps[0].result], |batch| batch != recorded).unwrap();
        assert_eq!(proofs[0].as_ref().unwrap().batch, recorded, "the proof leads to no checkpoint");
    }
}
