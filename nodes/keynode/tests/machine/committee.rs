//! The world's twenty operators, which each behave as a test tells them.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use veilpay_cipher::Ciphertext;
use veilpay_keynode::CheckedVotes;
use veilpay_protocol::checkpoint::{BatchId, InclusionProof, Tree};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{Class, Digest, Handle, PerClass, SignedVotes, Vote};
use veilpay_reads::NodeSet;

use crate::world::{World, ciphertext, handle, identity};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Conduct {
    #[default]
    Honest,
    Silent,
    /// Wrong digests, with bytes and proofs to match.
    Lying,
    /// Right digests, wrong bytes.
    Corrupting,
    /// Right digests, and no reply to a fetch.
    Hoarding,
    /// Right digests, and a prompt reply to a fetch that names other handles.
    Evasive,
}

#[derive(Default)]
pub struct Committee {
    pub conduct: [Conduct; 20],
    /// The operators that owe a vote on each handle.
    pub owing: PerClass<HashMap<Handle, NodeSet>>,
    /// Handles that any operator was asked to vote on or to prove, and to send.
    pub questions: usize,
    pub fetched: usize,
    computed: HashSet<Handle>,
    manifest: Vec<Vote>,
}

impl World {
    /// The operators finish these handles, and vote on those that are wanted.
    pub fn compute(&mut self, numbers: impl IntoIterator<Item = u64>) {
        let handles: Vec<Handle> = numbers.into_iter().map(handle).collect();
        self.operators.computed.extend(&handles);
        for class in Class::ALL {
            let owing = &mut self.operators.owing[class];
            let owed: Vec<_> = handles.iter().filter_map(|handle| owing.remove_entry(handle)).collect();
            for operator in 0..20 {
                let its = owed.iter().filter(|(_, owing)| owing.contains(operator));
                self.vote(operator, class, &its.map(|&(handle, _)| handle).collect::<Vec<_>>());
            }
        }
    }

    /// Records a checkpoint of all that is computed.
    pub fn checkpoint(&mut self) {
        let vote = |&handle| Vote { handle, digest: Digest::of(&ciphertext(handle)) };
        self.operators.manifest = self.operators.computed.iter().map(vote).collect();
    }

    /// The operator restarts, and its streams with it.
    pub fn restart_operator(&mut self, operator: usize, conduct: Conduct) {
        self.operators.conduct[operator] = conduct;
        for class in Class::ALL {
            self.operators.owing[class].values_mut().for_each(|owing| *owing = owing.without(operator));
            [false, true]
                .into_iter()
                .for_each(|is_open| self.node.on_stream(operator, class, is_open, self.now_ms));
        }
    }

    pub fn sign(&self, operator: usize, votes: Vec<Vote>) -> SignedVotes {
        SignedVotes::sign(&self.network, &identity(operator), votes)
    }

    pub fn vote(&mut self, operator: usize, class: Class, handles: &[Handle]) {
        if self.operators.conduct[operator] != Conduct::Silent && !handles.is_empty() {
            let votes = handles.iter().map(|&handle| Vote { handle, digest: self.digest(operator, handle) });
            let votes = CheckedVotes::check(&self.network, operator, self.sign(operator, votes.collect()));
            self.node.on_votes(class, &votes.unwrap(), self.now_ms);
        }
    }

    pub fn serve_streams(&mut self) {
        for (class, operator) in Class::ALL.into_iter().flat_map(|class| (0..20).map(move |at| (class, at))) {
            let Some(WantResults { cancel, stand_by, add, fetch }) =
                self.node.next_message(operator, class, self.now_ms)
            else {
                continue;
            };
            let add = [stand_by, add].concat();
            let Committee { owing, computed, questions, fetched, conduct, .. } = &mut self.operators;
            (*questions, *fetched) = (*questions + add.len(), *fetched + fetch.len());
            for handle in cancel {
                owing[class].entry(handle).and_modify(|owing| *owing = owing.without(operator));
            }
            let (done, undone): (Vec<_>, _) = add.into_iter().partition(|handle| computed.contains(handle));
            for handle in undone {
                let owing = owing[class].entry(handle).or_default();
                *owing = owing.with(operator);
            }
            let conduct = conduct[operator];
            self.vote(operator, class, &done);
            if !fetch.is_empty() && !matches!(conduct, Conduct::Silent | Conduct::Hoarding) {
                let bytes = |it| match conduct {
                    Conduct::Honest => (it, ciphertext(it)),
                    Conduct::Evasive => (handle(u64::MAX), Bytes::new()),
                    _ => (it, forged()),
                };
                self.node.on_ciphertexts(
                    operator,
                    class,
                    fetch.into_iter().map(bytes).collect(),
                    self.now_ms,
                );
            }
        }
    }

    pub fn prove(&mut self, operator: usize, class: Class, handles: Vec<Handle>) {
        self.operators.questions += handles.len();
        let manifest = &self.operators.manifest;
        if manifest.is_empty() || self.operators.conduct[operator] == Conduct::Silent {
            return self.node.on_proofs(operator, class, &[], &BTreeMap::new(), self.now_ms);
        }
        let (tree, batch) = (Tree::new(manifest), BatchId(0));
        let proof = |handle| {
            let path = tree.path(manifest.iter().position(|vote| vote.handle == handle)?);
            Some((handle, InclusionProof { batch, digest: self.digest(operator, handle), path }))
        };
        let proofs: Vec<_> = handles.into_iter().filter_map(proof).collect();
        self.node.on_proofs(operator, class, &proofs, &BTreeMap::from([(batch, tree.root())]), self.now_ms);
    }

    fn digest(&self, operator: usize, handle: Handle) -> Digest {
        Digest::of(&if self.operators.conduct[operator] == Conduct::Lying {
            forged()
        } else {
            ciphertext(handle)
        })
    }
}

fn forged() -> Bytes {
    Ciphertext::zero(3).to_bytes().into()
}
