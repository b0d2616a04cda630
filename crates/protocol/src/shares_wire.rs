//! The bytes of an [`AskShares`], in which nothing of a vote is repeated.
//!
//! An operator's signature covers many of a batch's reads, so the batch has it once. And operators that answer the same
//! message sign the same tree, so a read has each path once.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::bounded::at_most;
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
enum Evidence<A> {
    Whole(A),
    Votes {
        #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
        paths: Vec<Bytes>,
        /// The place of each vote's path, and that of its signature.
        #[serde(deserialize_with = "at_most::<MAX_COMMITTEE, _, _>")]
        votes: Vec<[usize; 2]>,
    },
}

impl Serialize for AskShares {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut signatures, mut places, mut asks) = (Vec::new(), BTreeMap::new(), Vec::new());
        for ShareAsk { warrant, values } in self.asks.iter().map(|ask| &**ask) {
            let Acceptance::Votes(proofs) = &values.evidence else {
                asks.push((warrant, &values.ciphertexts, Evidence::Whole(&values.evidence)));
                continue;
            };
            let (mut paths, mut votes) = (Vec::new(), Vec::with_capacity(proofs.len()));
            for VoteProof { path, signature } in proofs {
                let path =
                    paths.iter().position(|it| it == path).unwrap_or_else(|| push(&mut paths, path.clone()));
                votes.push([
                    path,
                    *places.entry(&signature.0.0).or_insert_with(|| push(&mut signatures, signature)),
                ]);
            }
            asks.push((warrant, &values.ciphertexts, Evidence::Votes { paths, votes }));
        }
        (self.class, self.block, signatures, asks, &self.accusations).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AskShares {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Batch { class, block, signatures, asks, accusations } = Batch::deserialize(deserializer)?;
        let ask = |Ask { warrant, ciphertexts, evidence }| {
            let evidence = match evidence {
                Evidence::Whole(evidence) => evidence,
                Evidence::Votes { paths, votes } => {
                    let proof = |[path, signature]: [usize; 2]| {
                        Some(VoteProof {
                            path: paths.get(path)?.clone(),
                            signature: *signatures.get(signature)?,
                        })
                    };
                    Acceptance::Votes(votes.into_iter().map(proof).collect::<Option<_>>()?)
                }
            };
            Some(Arc::new(ShareAsk { warrant, values: Values { ciphertexts, evidence } }))
        };
        let asks = asks.into_iter().map(ask).collect::<Option<_>>();
        let asks =
            asks.ok_or_else(|| D::Error::custom("a vote names a path or a signature that is not there"))?;
        Ok(Self { class, block, asks, accusations })
    }
}

/// Returns its place.
fn push<T>(list: &mut Vec<T>, item: T) -> usize {
    list.push(item);
    list.len() - 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Address, B256, Request, wire};

    /// Fourteen operators have signed one tree of depth seven, or with `step` each a tree of its own.
    fn batch(reads: u8, step: u8) -> AskShares {
        let ask = |read: u8| {
            let proof = |operator: u8| VoteProof {
                path: vec![read + step * operator; 7 * 32].into(),
                signature: Signature([operator; 65].into()),
            };
            let evidence = Acceptance::Votes((0..14).map(proof).collect());
            let warrant = Warrant::Ledger(Request::new(Address::ZERO, Vec::new(), B256::ZERO, 0));
            ShareAsk { warrant, values: Values { ciphertexts: Vec::new(), evidence } }
        };
        AskShares::new(Class::Covered, 1, (0..reads).map(ask))
    }

    #[test]
    fn a_further_read_adds_one_path_and_no_signature() {
        for batch in [batch(0, 0), batch(1, 0), batch(30, 0), batch(30, 1)] {
            assert_eq!(wire::decode::<AskShares>(&wire::encode(&batch)).unwrap(), batch);
        }
        assert!(wire::encode(&batch(31, 0)).len() - wire::encode(&batch(30, 0)).len() < 2 * 7 * 32);
    }

    #[test]
    fn a_vote_that_points_past_the_paths_or_the_signatures_is_refused() {
        // The last vote's two places stand before the number of accusations.
        for (from_end, place) in [(2, 14), (3, 1)] {
            let mut bytes = wire::encode(&batch(1, 0));
            *bytes.iter_mut().nth_back(from_end - 1).unwrap() = place;
            assert!(wire::decode::<AskShares>(&bytes).is_err());
        }
    }
}
