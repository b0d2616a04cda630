//! Works out the costliest calls and messages from what the ledger holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use tokio::sync::watch;
use veilpay_chain::{Rpc, Scope, follow};
use veilpay_protocol::stream::{MAX_FETCH, Want, WantResults};
use veilpay_protocol::wire::{self, AskCiphertexts, AskProofs, MAX_ASK};
use veilpay_protocol::{
    B256, BatchId, Block, ChainUpdate, Event, Handle, Identity, Network, Request, RequestId, Tier,
};

/// An operator builds the trees of this many blocks for one call, and no more.
const PROOF_BLOCKS: usize = 64;
/// More than a stream of a pesterer has credit for at once.
const FORBIDDEN_READS: usize = 256;
const MAX_OLD_REQUESTS: usize = 1 << 20;

/// Made once for all pesterers and peers, so that pestering costs next to nothing.
#[derive(Clone, Default)]
pub struct Calls {
    pub proofs: Bytes,
    pub ciphertexts: Bytes,
    pub results: WantResults,
    pub old_requests: Arc<[Want]>,
    pub forbidden_reads: Arc<[Want]>,
}

/// What the final blocks offer.
#[derive(Default)]
struct Targets {
    /// By batch: how many operations it has, and its last handle.
    unrecorded: BTreeMap<BatchId, (usize, Handle)>,
    /// Operations, block and handle, of the fullest batches whose checkpoints are recorded. Operators have
    /// finished these, so they cannot answer "not yet" for free.
    fullest: BTreeSet<(usize, u64, B256)>,
    requests: Vec<(RequestId, u64)>,
    /// The newest results, as many as one call may name.
    handles: VecDeque<Handle>,
}

/// Keeps `calls` up to date for as long as the ledger can be followed.
pub async fn prepare(network: Arc<Network>, ledger: Rpc, calls: watch::Sender<Calls>) {
    let mut updates = follow(ledger, &network, Scope::All, None);
    let (mut targets, mut not_final) = (Targets::default(), VecDeque::new());
    while let Some(Ok(update)) = updates.recv().await {
        match update {
            ChainUpdate::Commit(block) => not_final.push_back(block),
            ChainUpdate::Revert(_) => drop(not_final.pop_back()),
            ChainUpdate::Finalize(_) => {
                not_final.pop_front().iter().for_each(|block| targets.add(block));
                let rng = &mut rand::thread_rng();
                calls.send_replace(Calls {
                    proofs: wire::encode(&targets.proofs()).into(),
                    ciphertexts: wire::encode(&AskCiphertexts(targets.handles.clone().into())).into(),
                    results: targets.results(),
                    old_requests: targets.old_requests(rng).into(),
                    forbidden_reads: targets.forbidden_reads(&network, &Identity::generate(rng)).into(),
                });
            }
        }
    }
}

impl Targets {
    fn add(&mut self, block: &Block) {
        for tier in [Tier::Covered, Tier::BestEffort] {
            if let Some((index, last)) = block.batch(tier).enumerate().last() {
                self.unrecorded.insert(BatchId::new(block.number, tier), (index + 1, last.result));
            }
        }
        for event in &block.events {
            if let Event::Recorded { batch, .. } = *event
                && let Some((operations, handle)) = self.unrecorded.remove(&batch)
            {
                self.fullest.insert((operations, batch.block(), handle.0));
            }
        }
        while self.fullest.len() > PROOF_BLOCKS {
            self.fullest.pop_first();
        }
        self.handles.extend(block.computations().map(|computation| computation.result));
        self.handles.drain(..self.handles.len().saturating_sub(MAX_ASK));
        let room = MAX_OLD_REQUESTS - self.requests.len();
        self.requests.extend(block.requests().map(|request| (request.id, block.number)).take(room));
    }

    fn proofs(&self) -> AskProofs {
        AskProofs(self.fullest.iter().map(|&(_, _, handle)| Handle(handle)).collect())
    }

    /// Each of these votes must be read, sorted and signed anew.
    fn results(&self) -> WantResults {
        let handles = Vec::from(self.handles.clone());
        WantResults {
            fetch: handles.iter().copied().take(MAX_FETCH).collect(),
            cancel: handles.clone(),
            stand_by: Vec::new(),
            add: handles,
        }
    }

    /// Well signed and new, so that the key node must check each signature and then ask the ledger.
    fn forbidden_reads(&self, network: &Network, reader: &Identity) -> Vec<Want> {
        let block = self.fullest.last().map_or(0, |&(_, block, _)| block);
        let read = |&handle| {
            let request = Request::new(reader.address(), vec![handle], B256::ZERO, u64::MAX);
            Want::direct(request.sign(network, reader), block)
        };
        self.handles.iter().take(FORBIDDEN_READS).map(read).collect()
    }

    /// A run of real requests, whose answers the key node must copy or make again. Then one that never was
    /// for each full block, which it must load from the ledger to find that out.
    fn old_requests(&self, rng: &mut impl Rng) -> Vec<Want> {
        let count = self.requests.len().min(MAX_ASK - PROOF_BLOCKS);
        let real = &self.requests[rng.gen_range(0..=self.requests.len() - count)..][..count];
        let invented = self.fullest.iter().map(|&(_, block, _)| (B256::new(rng.r#gen()), block));
        real.iter().copied().chain(invented).map(|(id, block)| Want::OnLedger { id, block }).collect()
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::{Computation, Operation, Program};

    use super::*;

    fn handle(number: u64) -> Handle {
        Handle(B256::left_padding_from(&number.to_be_bytes()))
    }

    /// Has `number` operations, and records the checkpoint of the block before.
    fn block(number: u64) -> Block {
        let result = handle(number);
        let computation = Computation { result, operation: Operation::Fold(result) };
        let program = Program { computations: vec![computation; number as usize], ..Program::default() };
        let batch = BatchId::new(number - 1, program.tier());
        let events = vec![Event::Program(program), Event::Recorded { batch, root: B256::ZERO }];
        Block { number, hash: B256::ZERO, parent: B256::ZERO, timestamp: 0, events }
    }

    #[test]
    fn calls_span_the_sixty_four_fullest_recorded_blocks_and_are_as_large_as_is_allowed() {
        let mut targets = Targets::default();
        (1..=100).for_each(|number| targets.add(&block(number)));
        assert_eq!(targets.proofs().0, (36..100).map(handle).collect::<Vec<_>>());

        targets.requests = vec![(B256::ZERO, 1); 2 * MAX_ASK];
        let asked = targets.old_requests(&mut rand::thread_rng());
        let block_of = |want: &Want| match *want {
            Want::Direct { block, .. } | Want::OnLedger { block, .. } | Want::Shared { block, .. } => block,
        };
        let blocks: BTreeSet<u64> = asked.iter().map(block_of).collect();
        assert_eq!((asked.len(), blocks.len()), (MAX_ASK, 65));
    }
}
