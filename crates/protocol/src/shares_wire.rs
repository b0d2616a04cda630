//! The bytes of an [`AskShares`], in which nothing of a vote is repeated.
//!
//! An operator signs one tree for many of a batch's reads, so their votes share a signature and most of their paths. The
//! batch has each signature and each sibling once, and a vote names their places.

use std::hash::Hash;
use std::sync::Arc;

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::bounded::at_most;
use crate::checkpoint::MAX_PATH;
use crate::network::MAX_COMMITTEE;
use crate::shares::{Acceptance, Accusation, AskShares, MAX_BATCH_ASKS, ShareAsk, Values, Warrant};
use crate::{Class, MAX_REQUEST_HANDLES, Signature, VoteProof};

const MAX_SIGNATURES: usize = MAX_BATCH_ASKS * MAX_COMMITTEE;

/// A key node reads the first two fields before the batch has its turn.
#[derive(Deserialize)]
struct Batch {
    class: Class,
    block: u64,
    #[serde(deserialize_with = "at_most::<MAX_SIGNATURES, _, _>")]
    signatures: Vec<Signature>,
    /// End to end.
    siblings: Bytes,
    #[serde(deserialize_with = "at_most::<MAX_BATCH_ASKS, _, _>")]
    asks: Vec<Ask>,
    #[serde(deserialize_with = "at_most::<MAX_BATCH_ASKS, _, _>")]
    accusations: Vec<Accusation>,
}

#[derive(Deserialize)]
struct Ask {
    warrant: Warrant,
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    ciphertexts: Vec<Bytes>,
    evidence: Evidence<Acceptance>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "A: Deserialize<'de>"))]
enum Evidence<A> {
    Whole(A),
    Votes(#[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")] Vec<Places>),
}

#[derive(Serialize, Deserialize)]
struct Places {
    #[serde(deserialize_with = "at_most::<MAX_PATH, _, _>")]
    path: Vec<u32>,
    signature: u32,
}

struct Distinct<T> {
    items: Vec<T>,
    places: HashMap<T, u32>,
}

impl<T: Copy + Eq + Hash> Distinct<T> {
    fn with_capacity(capacity: usize) -> Self {
        Self {
            items: Vec::with_capacity(capacity),
            places: HashMap::with_capacity_and_hasher(capacity, Default::default()),
        }
    }

    fn place_of(&mut self, item: T) -> u32 {
        *self.places.entry(item).or_insert_with(|| {
            self.items.push(item);
            self.items.len() as u32 - 1
        })
    }
}

impl Serialize for AskShares {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let votes: usize = self.asks.iter().map(|ask| ask.values.votes().len()).sum();
        let (mut signatures, mut siblings) = (Distinct::with_capacity(0), Distinct::with_capacity(2 * votes));
        let mut asks = Vec::with_capacity(self.asks.len());
        for ShareAsk { warrant, values } in self.asks.iter().map(|ask| &**ask) {
            let places = values.votes().iter().map(|VoteProof { path, signature }| {
                let (path, []) = path.as_chunks::<32>() else { return None };
                let path = path.iter().map(|sibling| siblings.place_of(sibling)).collect();
                Some(Places { path, signature: signatures.place_of(signature) })
            });
            let places = places.collect::<Option<Vec<_>>>();
            let places =
                places.filter(|all| !all.is_empty() && all.iter().all(|it| it.path.len() <= MAX_PATH));
            asks.push((
                warrant,
                &values.ciphertexts,
                places.map_or(Evidence::Whole(&values.evidence), Evidence::Votes),
            ));
        }
        let siblings = Bytes::from(Vec::from_iter(siblings.items.into_iter().copied()).into_flattened());
        (self.class, self.block, signatures.items, siblings, asks, &self.accusations).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AskShares {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Batch { class, block, signatures, siblings, asks, accusations } =
            Batch::deserialize(deserializer)?;
        let proof = |Places { path: places, signature }| {
            let mut path = Vec::with_capacity(32 * places.len());
            for place in places {
                path.extend_from_slice(siblings.as_chunks::<32>().0.get(place as usize)?);
            }
            Some(VoteProof { path: path.into(), signature: *signatures.get(signature as usize)? })
        };
        let ask = |Ask { warrant, ciphertexts, evidence }| {
            let evidence = match evidence {
                Evidence::Whole(evidence) => evidence,
                Evidence::Votes(votes) => {
                    Acceptance::Votes(votes.into_iter().map(proof).collect::<Option<_>>()?)
                }
            };
            Some(Arc::new(ShareAsk { warrant, values: Values { ciphertexts, evidence } }))
        };
        let asks = asks.into_iter().map(ask).collect::<Option<_>>();
        let asks =
            asks.ok_or_else(|| D::Error::custom("a vote names a sibling or a signature that is not there"))?;
        Ok(Self { class, block, asks, accusations })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checkpoint::Tree;
    use crate::{Address, B256, Digest, Handle, Request, Vote, wire};

    /// Fourteen operators have each signed a tree of its own, in which the reads stand in another order.
    fn batch(reads: usize) -> AskShares {
        let tree = |operator: usize| {
            let vote = |n: usize| Vote {
                handle: Handle(B256::ZERO),
                digest: Digest::of(&[n as u8, operator as u8]),
            };
            Tree::new(&Vec::from_iter((0..128).map(vote)))
        };
        let trees = Vec::from_iter((0..14).map(tree));
        let ask = |read: usize| {
            let proof = |operator: usize| VoteProof {
                path: trees[operator].path((37 * read + operator) % 128).concat().into(),
                signature: Signature([operator as u8; 65].into()),
            };
            let evidence = Acceptance::Votes((0..14).map(proof).collect());
            let warrant = Warrant::Ledger(Request::new(Address::ZERO, Vec::new(), B256::ZERO, 0));
            ShareAsk { warrant, values: Values { ciphertexts: Vec::new(), evidence } }
        };
        AskShares::new(Class::Covered, 1, (0..reads).map(ask))
    }

    #[test]
    fn the_votes_of_a_full_batch_take_under_two_fifths_of_their_bytes() {
        let whole = wire::encode(&batch(64).asks).len();
        assert!(5 * wire::encode(&batch(64)).len() < 2 * whole);
    }

    #[test]
    fn a_batch_reads_as_it_was_written_even_if_a_path_is_malformed() {
        for (reads, path_bytes) in
            [0, 1, 30].into_iter().flat_map(|it| [0, 31, 224, 33 * 32].map(|n| (it, n)))
        {
            let mut batch = batch(reads);
            if let Some(Acceptance::Votes(votes)) =
                batch.asks.last_mut().map(|it| &mut Arc::make_mut(it).values.evidence)
            {
                votes[3].path = vec![1; path_bytes].into();
            }
            assert_eq!(wire::decode::<AskShares>(&wire::encode(&batch)).unwrap(), batch);
        }
    }

    #[test]
    fn a_vote_that_points_past_the_siblings_or_the_signatures_is_refused() {
        // The last vote's last two places stand before the number of accusations.
        for (from_end, place) in [(2, 14), (3, 7 * 14)] {
            let mut bytes = wire::encode(&batch(1));
            *bytes.iter_mut().nth_back(from_end - 1).unwrap() = place;
            assert!(wire::decode::<AskShares>(&bytes).is_err());
        }
    }
}
