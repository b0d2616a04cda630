//! Works out the costliest calls and messages from what the ledger holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use tokio::sync::watch;
use veilpay_chain::{Rpc, Scope, follow};
use veilpay_client::ReadSession;
use veilpay_protocol::permit::PERMIT_LIFETIME_S;
use veilpay_protocol::shares::{AskShares, MAX_BATCH_ASKS, ShareAsk, Warrant};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::wire::{self, AskCiphertexts, AskProofs, MAX_ASK};
use veilpay_protocol::{
    Address, B256, BatchId, Block, ChainUpdate, Class, Event, Handle, Identity, Network, Read, Request, Tier,
};

use crate::behaviour::prowl;
use crate::evidence::{Evidence, Target, forged_values};
use crate::intruder::batches;

/// An operator builds the trees of this many blocks for one call, and no more.
const PROOF_BLOCKS: usize = 64;
const OLD_REQUESTS: usize = 16;

/// Made once for all pesterers and peers, so that pestering costs next to nothing.
#[derive(Clone, Default)]
pub struct Calls {
    pub proofs: Bytes,
    pub ciphertexts: Bytes,
    pub results: WantResults,
    /// `None` until there is something to name.
    pub old_requests: Option<AskShares>,
    pub invented_requests: Option<AskShares>,
    pub forbidden_reads: Option<AskShares>,
}

/// What the final blocks offer.
#[derive(Default)]
struct Targets {
    /// By batch: how many operations it has, and its last handle.
    unrecorded: BTreeMap<BatchId, (usize, Handle)>,
    /// Operations, block and handle, of the fullest batches whose checkpoints are recorded. Operators have
    /// finished these, so they cannot answer "not yet" for free.
    fullest: BTreeSet<(usize, u64, B256)>,
    /// Real ones, which a key node must answer as often as it is asked.
    requests: Vec<Target>,
    /// The newest results, as many as one call may name.
    handles: VecDeque<Handle>,
}

/// Keeps `calls` up to date for as long as the ledger can be followed.
pub async fn prepare(network: Arc<Network>, ledger: Rpc, calls: watch::Sender<Calls>) {
    let mut updates = follow(ledger.clone(), &network, Scope::All, None);
    let (mut targets, mut not_final) = (Targets::default(), VecDeque::new());
    let evidence = Evidence::start(&network);
    while let Some(Ok(update)) = updates.recv().await {
        match update {
            ChainUpdate::Commit(block) => not_final.push_back(block),
            ChainUpdate::Revert(_) => drop(not_final.pop_back()),
            ChainUpdate::Finalize(_) => {
                let Some(block) = not_final.pop_front() else { continue };
                targets.add(&block);
                if targets.requests.len() < OLD_REQUESTS && block.requests().next().is_some() {
                    let requests = prowl::sample(&network, &ledger, block.number).await.unwrap_or_default();
                    targets
                        .requests
                        .extend(requests.into_iter().map(|it| evidence.target(Warrant::Ledger(it))));
                }
                calls.send_replace(Calls {
                    proofs: wire::encode(&targets.proofs()).into(),
                    ciphertexts: wire::encode(&AskCiphertexts(targets.handles.clone().into())).into(),
                    results: targets.results(),
                    old_requests: first_batch(0, targets.requests.iter().map(Target::ask)),
                    invented_requests: targets.invented_requests(),
                    forbidden_reads: targets.forbidden_reads(&network),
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
    }

    fn proofs(&self) -> AskProofs {
        AskProofs(self.fullest.iter().map(|&(_, _, handle)| Handle(handle)).collect())
    }

    /// Each of these votes must be read, sorted and signed anew.
    fn results(&self) -> WantResults {
        let handles = Vec::from(self.handles.clone());
        WantResults { add: handles.iter().map(|&handle| vec![handle]).collect(), cancel: handles }
    }

    /// Each has a permit of its own, well signed and new, so that the key node must check it and then ask the ledger.
    fn forbidden_reads(&self, network: &Network) -> Option<AskShares> {
        let expires_at = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + PERMIT_LIFETIME_S / 2;
        let reader = Identity::generate(&mut rand::thread_rng());
        // One that the node does not have, and so asks the ledger for as well.
        let block = veilpay_protocol::BlockId { number: u32::MAX.into(), ..Default::default() };
        self.full_batch(|handles| {
            let permit = *ReadSession::new(network, &reader, Address::ZERO, expires_at, block).permit();
            Warrant::Permit { permit, read: Read::new(handles) }
        })
    }

    /// The key node must ask the ledger to find out that they never were.
    fn invented_requests(&self) -> Option<AskShares> {
        self.full_batch(|handles| {
            Warrant::Ledger(Request::new(Address::ZERO, handles, B256::new(rand::random()), 0))
        })
    }

    fn full_batch(&self, warrant: impl Fn(Vec<Handle>) -> Warrant) -> Option<AskShares> {
        let block = self.fullest.last().map_or(0, |&(_, block, _)| block);
        let ask = |&handle| ShareAsk { warrant: warrant(vec![handle]), values: forged_values(&[handle]) };
        first_batch(block, self.handles.iter().map(ask))
    }
}

/// As full as it may be, with repeats if need be.
fn first_batch(block: u64, asks: impl Iterator<Item = ShareAsk> + Clone) -> Option<AskShares> {
    batches(Class::Covered, block, asks.cycle().take(MAX_BATCH_ASKS)).into_iter().next()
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

        for batch in [targets.invented_requests(), targets.forbidden_reads(&Network::default())] {
            let mut batch = batch.unwrap();
            assert!(batch.fits());
            batch.asks.push(batch.asks[0].clone());
            assert!(!batch.fits() || batch.asks.len() > MAX_BATCH_ASKS);
        }
    }
}
