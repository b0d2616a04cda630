//! The world's twenty operators, which each behave as a test tells them.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use veilpay_gateway::pool::{Fetch, OperatorVotes, Wanted};
use veilpay_protocol::checkpoint::{ProvedValue, Tree};
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, WantResults};
use veilpay_protocol::{BatchId, Class, Digest, Handle, Identity, SignedVotes, Vote, list_name, wire};

use crate::world::World;

pub const BATCH: BatchId = BatchId(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Conduct {
    #[default]
    Honest,
    /// It ends no call.
    Silent,
    /// Wrong digests, with bytes to match.
    Lying,
    /// Right digests, wrong bytes.
    Corrupting,
    /// Right digests, and no end to a call.
    Hoarding,
    /// Right digests, and a prompt reply with nothing in it.
    Evasive,
}

#[derive(Default)]
pub struct Operators {
    pub conduct: [Conduct; 20],
    /// All other handles are computed.
    pub uncomputed: HashSet<Handle>,
    /// The lists that each stream waits for, by name.
    pub wanted: BTreeMap<(Class, usize), HashMap<Handle, Vec<Handle>>>,
    /// How many lists they have all been told of, and who has been called for what.
    pub told: usize,
    pub called: Vec<(usize, Wanted)>,
    pub values_asked: usize,
    /// An honest operator ends a call this long after it was made, but no sooner than `stalled_until_ms`.
    pub delay_ms: u64,
    pub stalled_until_ms: u64,
    calls: Vec<(u64, Fetch)>,
    manifest: Vec<Vote>,
}

pub fn identity(operator: usize) -> Identity {
    Identity::from_secret(&[operator as u8 + 1; 32]).unwrap()
}

pub fn ciphertext(handle: Handle) -> Bytes {
    handle.0.repeat(2).into()
}

fn forged() -> Bytes {
    Bytes::from_static(b"forged")
}

impl World {
    /// Records a checkpoint of these, which only the ledger's state shows.
    pub fn checkpoint(&mut self, handles: &[Handle]) {
        let vote = |&handle| Vote { handle, digest: Digest::of(&ciphertext(handle)) };
        self.operators.manifest = handles.iter().map(vote).collect();
    }

    /// The operator restarts, and its streams with it.
    pub fn restart_operator(&mut self, operator: usize, conduct: Conduct) {
        self.operators.conduct[operator] = conduct;
        for class in Class::ALL {
            self.operators.wanted.remove(&(class, operator));
            [false, true].into_iter().for_each(|is_open| self.pool.on_stream(operator, class, is_open));
        }
    }

    /// One batch, with a vote on each list. Returns how many earned the operator time.
    pub fn vote(&mut self, operator: usize, class: Class, lists: &[Vec<Handle>]) -> u32 {
        let lies = self.operators.conduct[operator] == Conduct::Lying;
        let digest = |&handle| Digest::of(&if lies { forged() } else { ciphertext(handle) });
        let votes = lists.iter().map(|list| Vote::on_list(list, &Vec::from_iter(list.iter().map(digest))));
        let signed = SignedVotes::sign(&self.network, &identity(operator), votes.collect());
        self.pool.on_votes(
            class,
            &OperatorVotes::check(&self.network, operator, signed).unwrap(),
            self.now_ms,
        )
    }

    pub fn serve_operators(&mut self) {
        for (class, operator) in Class::ALL.into_iter().flat_map(|class| (0..20).map(move |at| (class, at))) {
            let Operators { wanted, told, uncomputed, conduct, .. } = &mut self.operators;
            let wanted = wanted.entry((class, operator)).or_default();
            while let Some(message) = self.pool.next_message(operator, class, self.now_ms) {
                assert!(operator > 0 || wire::encode(&message).len() <= MAX_MESSAGE_BYTES);
                let WantResults { cancel, add } = message;
                cancel.iter().for_each(|name| drop(wanted.remove(name)));
                *told += add.len();
                wanted.extend(add.into_iter().map(|list| (list_name(&list), list)));
            }
            if conduct[operator] != Conduct::Silent && self.now_ms.is_multiple_of(self.votes_every_ms) {
                let done = wanted.extract_if(|_, list| !list.iter().any(|it| uncomputed.contains(it)));
                let done: Vec<_> = done.map(|(_, list)| list).collect();
                done.chunks(wire::MAX_ASK).for_each(|lists| _ = self.vote(operator, class, lists));
            }
        }
    }

    pub fn take_fetch(&mut self, fetch: Fetch) {
        self.operators.values_asked += fetch.handles.len();
        let Operators { called, calls, conduct, delay_ms, stalled_until_ms, .. } = &mut self.operators;
        called.push((fetch.operator, fetch.wanted));
        let ends_ms = match conduct[fetch.operator] {
            Conduct::Silent | Conduct::Hoarding => u64::MAX,
            Conduct::Honest => self.now_ms.max(*stalled_until_ms) + *delay_ms,
            _ => self.now_ms,
        };
        calls.push((ends_ms, fetch));
    }

    pub fn end_fetches(&mut self) {
        let now_ms = self.now_ms;
        for (_, mut fetch) in
            Vec::from_iter(self.operators.calls.extract_if(.., |(at_ms, _)| *at_ms <= now_ms))
        {
            let Operators { conduct, uncomputed, manifest, .. } = &self.operators;
            let bytes = |handle: &Handle| match conduct[fetch.operator] {
                Conduct::Honest => Some(ciphertext(*handle)).filter(|_| !uncomputed.contains(handle)),
                Conduct::Evasive => None,
                _ => Some(forged()),
            };
            let tree = Tree::new(manifest);
            let proved = |handle: &Handle| {
                let path =
                    tree.path(manifest.iter().position(|vote| vote.handle == *handle)?).concat().into();
                Some(ProvedValue { batch: BATCH, path, ciphertext: bytes(handle)? })
            };
            match fetch.wanted {
                Wanted::Paths => fetch.set_values(fetch.handles.iter().map(proved).collect()),
                Wanted::Ciphertexts => fetch.set_ciphertexts(fetch.handles.iter().map(bytes).collect()),
            }
            let roots = self.pool.unknown_roots(&fetch).into_iter().map(|batch| (batch, tree.root()));
            self.pool.on_fetched(fetch, &roots.collect(), now_ms);
        }
    }
}
