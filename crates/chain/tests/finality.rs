//! Finding final blocks through an endpoint whose every call may reach a backend on an abandoned fork.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;

use alloy_primitives::{B256, keccak256};
use futures::FutureExt;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use veilpay_chain::{Backends, FinalHashes, Link, RpcError};
use veilpay_protocol::BlockId;

const DEPTH: u64 = 6;

/// Holds the true chain up to its finalized block, and its own fork, if any, above that.
#[derive(Clone, Copy)]
struct Backend {
    finalized: u64,
    is_forked: bool,
}

fn true_hash(number: u64) -> B256 {
    link(number, None).id.hash
}

/// A hash ends with its height, so that blocks can be found without being stored.
fn link(number: u64, forked_after: Option<u64>) -> Link {
    let hash = |number: u64| {
        let mut hash = keccak256([u8::from(forked_after.is_some_and(|fork| number > fork))]);
        hash[24..].copy_from_slice(&number.to_be_bytes());
        hash
    };
    Link { id: BlockId { number, hash: hash(number) }, parent: hash(number.saturating_sub(1)) }
}

impl Backend {
    fn at(self, number: u64) -> Option<Link> {
        (number <= self.finalized + DEPTH).then(|| link(number, self.is_forked.then_some(self.finalized)))
    }
}

struct Endpoint {
    backends: [Backend; 2],
    has_final_hashes: bool,
    rng: RefCell<StdRng>,
    calls: Cell<u64>,
}

impl Endpoint {
    fn new(stale_at: u64, finalized: u64, has_final_hashes: bool, seed: u64) -> Self {
        let backends =
            [Backend { finalized, is_forked: false }, Backend { finalized: stale_at, is_forked: true }];
        Self { backends, has_final_hashes, rng: StdRng::seed_from_u64(seed).into(), calls: 0.into() }
    }

    fn any(&self) -> Backend {
        self.calls.set(self.calls.get() + 1);
        self.backends[self.rng.borrow_mut().gen_range(0..2)]
    }
}

impl Backends for Endpoint {
    async fn final_hash(&self, number: u64) -> Result<Option<B256>, RpcError> {
        match self.any() {
            _ if !self.has_final_hashes => Ok(None),
            backend if number <= backend.finalized => Ok(Some(true_hash(number))),
            _ => Err(RpcError::Missing),
        }
    }

    async fn finalized(&self) -> Result<BlockId, RpcError> {
        Ok(link(self.any().finalized, None).id)
    }

    async fn at_heights(&self, numbers: RangeInclusive<u64>) -> Result<Vec<Link>, RpcError> {
        Ok(numbers.filter_map(|number| self.any().at(number)).collect())
    }

    async fn by_hash(&self, hash: B256) -> Result<Link, RpcError> {
        self.any();
        let number = u64::from_be_bytes(*hash.last_chunk().unwrap());
        let mut held = self.backends.iter().filter_map(|backend| backend.at(number));
        held.find(|link| link.id.hash == hash).ok_or(RpcError::Missing)
    }
}

fn get(hashes: &FinalHashes, endpoint: &Endpoint, number: u64) -> Option<B256> {
    (0..200).find_map(|_| hashes.get(endpoint, number).now_or_never().unwrap().ok())
}

proptest! {
    #[test]
    fn only_the_final_block_is_ever_found_whichever_backends_answer(
        stale_at in 0..40u64,
        lead in 0..40u64,
        has_final_hashes: bool,
        seed: u64,
        numbers in prop::collection::vec(0..90u64, 1..30),
    ) {
        let endpoint = Endpoint::new(stale_at, stale_at + lead, has_final_hashes, seed);
        let hashes = FinalHashes::new(DEPTH);
        for number in numbers {
            let expected = (number <= stale_at + lead).then(|| true_hash(number));
            prop_assert_eq!(get(&hashes, &endpoint, number), expected);
        }
    }
}

#[test]
fn a_block_that_is_millions_back_costs_no_more_calls_than_a_recent_one() {
    for (has_final_hashes, most_calls) in [(true, 1), (false, 2 + 2 * DEPTH)] {
        let endpoint = Endpoint::new(30_000_000, 31_000_000, has_final_hashes, 0);
        assert_eq!(get(&FinalHashes::new(DEPTH), &endpoint, 7), Some(true_hash(7)));
        assert!(endpoint.calls.get() <= most_calls, "{} calls", endpoint.calls.get());
    }
}
