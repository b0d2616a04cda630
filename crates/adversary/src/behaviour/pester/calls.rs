//! Works out the costliest calls from what the ledger holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use tokio::sync::watch;
use veilpay_chain::{Rpc, Scope, follow};
use veilpay_localnet::Role;
use veilpay_protocol::wire::{
    self, AskCiphertexts, AskDirect, AskFeed, AskProofs, AskShares, Call, FeedCursor, MAX_ASK, MAX_DIRECT,
    MAX_WAIT_MS,
};
use veilpay_protocol::{
    B256, BatchId, Block, ChainUpdate, Event, Handle, Identity, Network, Request, RequestId, Tier,
};

use super::CALLS_AT_EACH_PEER;

/// An operator builds the trees of this many blocks for one call, and no more.
const PROOF_BLOCKS: usize = 64;
const MAX_OLD_REQUESTS: usize = 1 << 20;

/// Encoded once for all pesterers and peers, so that making a call costs next to nothing.
#[derive(Clone, Default)]
pub struct Calls {
    proofs: Bytes,
    ciphertexts: Bytes,
    shares: [Bytes; CALLS_AT_EACH_PEER / 2],
    direct: Bytes,
}

impl Calls {
    /// The path and body of the call that `slot` keeps open at a peer.
    pub fn at(&self, peer: Role, slot: usize) -> (&'static str, Bytes) {
        // A cursor from before a restart gets all that the feed has kept.
        let whole_feed = AskFeed { cursor: Some(FeedCursor { epoch: 0, position: 0 }) };
        match (peer, slot % 4) {
            (Role::Operator, 0 | 2) => (AskProofs::PATH, self.proofs.clone()),
            (Role::Operator, 1) => (AskCiphertexts::PATH, self.ciphertexts.clone()),
            (Role::Operator, _) => (AskFeed::PATH, wire::encode(&whole_feed).into()),
            (_, 0 | 2) => (AskShares::PATH, self.shares[slot / 2].clone()),
            _ => (AskDirect::PATH, self.direct.clone()),
        }
    }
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
                let shares = std::array::from_fn(|_| wire::encode(&targets.old_requests(rng)).into());
                calls.send_replace(Calls {
                    proofs: wire::encode(&targets.proofs()).into(),
                    ciphertexts: wire::encode(&AskCiphertexts(targets.handles.clone().into())).into(),
                    shares,
                    direct: wire::encode(&targets.forbidden_reads(&network, &Identity::generate(rng))).into(),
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

    /// Well signed and new, so that the key node must check each signature and then ask the ledger.
    fn forbidden_reads(&self, network: &Network, reader: &Identity) -> AskDirect {
        let read = |&handle| {
            Request::new(reader.address(), vec![handle], B256::ZERO, u64::MAX).sign(network, reader)
        };
        AskDirect { requests: self.handles.iter().take(MAX_DIRECT).map(read).collect(), wait_ms: MAX_WAIT_MS }
    }

    /// A run of real requests, whose answers the key node must copy or make again. Then one that never was
    /// for each full block, which it must load from the ledger to find that out.
    fn old_requests(&self, rng: &mut impl Rng) -> AskShares {
        let count = self.requests.len().min(MAX_ASK - PROOF_BLOCKS);
        let real = &self.requests[rng.gen_range(0..=self.requests.len() - count)..][..count];
        let invented = self.fullest.iter().map(|&(_, block, _)| (B256::new(rng.r#gen()), block));
        AskShares { requests: real.iter().copied().chain(invented).collect(), wait_ms: MAX_WAIT_MS }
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
        let asked = targets.old_requests(&mut rand::thread_rng()).requests;
        let blocks: BTreeSet<u64> = asked.iter().map(|&(_, block)| block).collect();
        assert_eq!((asked.len(), blocks.len()), (MAX_ASK, 65));
    }
}
