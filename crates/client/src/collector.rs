//! Gathers one request's shares, from any number of replies, until a threshold of them has been verified. No IO.
//!
//! Shares are judged by their proofs. A signature is looked at only to settle who is to blame for a bad one: the
//! key node if it signed it, and otherwise whoever carried it.

use alloy_primitives::Bytes;
use veilpay_cipher::{Combiner, Error, Plaintext, SealingKey, Share, Subject, value_of};
use veilpay_protocol::gateway::{AnswerGroup, SealedShares};
use veilpay_protocol::wire::{Answer, MAX_BYTES_PER_LIMB};
use veilpay_protocol::{Digest, Fold, Handle, Network, Request, RequestId, cost_of_reading};

/// A key node that has been repaired answers again. But a bad one can sign any number of wrong answers before the right
/// ones can exist, and each that is kept costs a verification then.
const ANSWERS_PER_KEY_NODE: usize = 2;

/// One decrypted value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    /// The value's name.
    pub handle: Handle,
    /// The plaintext, which is exact and may be negative.
    pub value: i128,
    /// Least significant first, if the request was [`unfolded`](crate::Decrypt::unfolded). For a sum they say more than
    /// its value does.
    pub limbs: Option<Vec<i64>>,
    /// Of the ciphertext that the shares were proved against.
    pub digest: Digest,
    /// Whose shares were combined.
    pub key_nodes: Vec<u8>,
}

pub(crate) struct Collector {
    id: RequestId,
    handles: Vec<Handle>,
    fold: Fold,
    key: SealingKey,
    /// Of the key nodes whose answers it holds.
    epoch: Option<u32>,
    /// Between replies, only each key node's latest signed answers, or one small one that has not been checked.
    groups: Vec<Group>,
    replies: u64,
    /// The key nodes whose shares are checked alone before they may join a batch, since one wrong share spoils it.
    /// They are the known liars, and all once a batch has failed.
    doubted: Vec<u8>,
}

struct Group {
    ciphertexts: Vec<Bytes>,
    held: Vec<Held>,
}

struct Held {
    answer: SealedShares,
    /// The number of the reply that brought it.
    reply: u64,
    /// Once unsealed.
    share: Option<Share>,
    /// Its signature has been checked. In an outage a request holds too few answers over many replies.
    is_signed: bool,
    /// Its share has been checked alone.
    is_checked: bool,
}

/// What one reply came to.
#[derive(Default)]
pub(crate) struct Findings {
    pub verified: Option<Result<Verified, Error>>,
    /// Wrong answers that their key nodes signed.
    pub lies: Vec<(u8, Answer)>,
    /// Key nodes in whose name came something useless that they did not sign.
    pub spoiled: Vec<u8>,
}

/// What a threshold of shares came to. The values are still in the exponent.
pub(crate) struct Verified {
    /// In the request's order.
    plaintexts: Vec<(Handle, Digest, Plaintext)>,
    fold: Fold,
    shares: Vec<Share>,
}

impl Collector {
    pub fn new(id: RequestId, request: &Request, key: SealingKey, liars: Vec<u8>) -> Self {
        let (handles, fold) = (request.handles.clone(), request.fold);
        Self { id, handles, fold, key, epoch: None, groups: Vec::new(), replies: 0, doubted: liars }
    }

    pub fn absorb(&mut self, answers: Vec<AnswerGroup>, network: &Network, combiner: &Combiner) -> Findings {
        self.replies += 1;
        let epoch = network.key_nodes.epoch;
        if self.epoch.replace(epoch) != Some(epoch) {
            self.groups.clear();
        }
        // One reply has at most one answer from each key node, and the first that it names counts.
        let mut is_named = vec![false; network.key_nodes.len()];
        for AnswerGroup { ciphertexts, mut shares } in answers.into_iter().take(network.key_nodes.len()) {
            shares.retain(|answer| {
                answer.epoch == epoch
                    && is_named
                        .get_mut(usize::from(answer.key_node))
                        .is_some_and(|named| !std::mem::replace(named, true))
            });
            let index =
                self.groups.iter().position(|group| group.ciphertexts == ciphertexts).unwrap_or_else(|| {
                    self.groups.push(Group { ciphertexts, held: Vec::new() });
                    self.groups.len() - 1
                });
            let held = &mut self.groups[index].held;
            shares.retain(|answer| held.iter().all(|other| other.answer != *answer));
            held.extend(shares.into_iter().map(|answer| Held {
                answer,
                reply: self.replies,
                share: None,
                is_signed: false,
                is_checked: false,
            }));
        }
        let mut groups = std::mem::take(&mut self.groups);
        let mut judge = Judge { id: self.id, network, reply: self.replies, findings: Findings::default() };
        let found = groups
            .iter_mut()
            .enumerate()
            .find_map(|(index, group)| Some((index, self.open(group, combiner, &mut judge)?)));
        if let Some((index, verified)) = found {
            // A threshold vouches for these ciphertexts, so any others are wrong.
            groups.swap_remove(index);
            groups.iter_mut().for_each(|group| judge.convict(group, |_| true));
            judge.findings.verified = Some(verified);
        } else {
            let contested = contested(&groups);
            for group in &mut groups {
                let is_large = group.size_bytes() > self.most_bytes(group.held.len());
                judge.drop_unsigned(group, |key_node| is_large || contested.contains(&key_node));
            }
            (0..network.key_nodes.len()).for_each(|key_node| keep_latest(&mut groups, key_node as u8));
            groups.retain(|group| !group.held.is_empty());
            self.groups = groups;
        }
        judge.findings
    }

    /// More than so many honest answers take.
    fn most_bytes(&self, answers: usize) -> usize {
        answers * (MAX_BYTES_PER_LIMB * cost_of_reading(&self.handles)) as usize
    }

    /// Tries a threshold of the group's answers, and again without the wrong ones, while enough are left.
    fn open(
        &mut self,
        group: &mut Group,
        combiner: &Combiner,
        judge: &mut Judge<'_>,
    ) -> Option<Result<Verified, Error>> {
        let threshold = judge.network.key_nodes.threshold;
        group.choose(threshold)?;
        let Some(subjects) = self.subjects(&group.ciphertexts) else {
            judge.convict(group, |_| true);
            return None;
        };
        while group.choose(threshold).is_some() {
            let chosen = &mut group.held[..threshold];
            let mut wrong = self.check_doubted(chosen, &subjects, combiner);
            if wrong.is_empty() {
                match self.combine(chosen, &subjects, &group.ciphertexts, combiner) {
                    Err(Error::BadShares { key_nodes }) if !key_nodes.is_empty() => wrong = key_nodes,
                    outcome => return Some(outcome),
                }
                chosen.iter_mut().for_each(|held| held.is_checked = true);
                self.doubted = (0..judge.network.key_nodes.len() as u8).collect();
            }
            // Only each key node's first answer was tried.
            judge.convict(group, |node| wrong.extract_if(.., |it| *it == node).count() > 0);
        }
        None
    }

    /// Unseals the shares. Gives the key nodes of those that do not open, or are in doubt and wrong.
    fn check_doubted(&self, chosen: &mut [Held], subjects: &[Subject], combiner: &Combiner) -> Vec<u8> {
        let sealed = chosen.iter().filter(|held| held.share.is_none());
        let sealed: Vec<_> = sealed.map(|held| (held.answer.key_node, &held.answer.sealed[..])).collect();
        let mut opened = self.key.open_answers(&self.id.0, &sealed).into_iter();
        let mut wrong = Vec::new();
        for Held { answer, share, is_checked, .. } in chosen {
            let key_node = answer.key_node;
            *share = share.take().or_else(|| opened.next()?.ok());
            let is_in_doubt = !*is_checked && self.doubted.contains(&key_node);
            *is_checked |= is_in_doubt;
            if share.as_ref().is_none_or(|share| is_in_doubt && !combiner.verify(&self.id.0, subjects, share))
            {
                wrong.push(key_node);
            }
        }
        wrong
    }

    fn subjects(&self, ciphertexts: &[Bytes]) -> Option<Vec<Subject>> {
        let encoded = self.handles.iter().zip(ciphertexts);
        let encoded: Vec<_> =
            encoded.map(|(&handle, bytes)| (handle.0.0, &bytes[..], self.fold.limbs_of(handle))).collect();
        let subjects: Result<_, _> = Subject::new_all(&encoded).into_iter().collect();
        subjects.ok().filter(|_| ciphertexts.len() == self.handles.len())
    }

    fn combine(
        &self,
        chosen: &[Held],
        subjects: &[Subject],
        ciphertexts: &[Bytes],
        combiner: &Combiner,
    ) -> Result<Verified, Error> {
        let shares: Vec<Share> = chosen.iter().filter_map(|held| held.share.clone()).collect();
        let plaintexts = combiner.combine(&self.id.0, subjects, &shares)?;
        let plaintexts = (self.handles.iter().zip(ciphertexts).zip(plaintexts))
            .map(|((&handle, ciphertext), plaintext)| (handle, Digest::of(ciphertext), plaintext));
        Ok(Verified { plaintexts: plaintexts.collect(), fold: self.fold, shares })
    }
}

impl Verified {
    /// The time that this takes says nothing about limbs that are within `expected`.
    pub fn decode(self, expected: u64) -> Result<Vec<Opened>, Error> {
        let mut values = Vec::with_capacity(self.plaintexts.len());
        let searches: Vec<_> =
            self.plaintexts.iter().map(|(handle, _, it)| (it, expected, handle.bound())).collect();
        for (&(handle, digest, _), limbs) in self.plaintexts.iter().zip(Plaintext::decode_all(&searches)?) {
            values.push(Opened {
                handle,
                value: value_of(&limbs),
                limbs: (self.fold == Fold::None).then_some(limbs),
                digest,
                key_nodes: self.shares.iter().map(|share| share.key_node).collect(),
            });
        }
        Ok(values)
    }
}

impl Group {
    fn size_bytes(&self) -> usize {
        let answers = self.held.iter().flat_map(|held| [&held.answer.sealed, &held.answer.path]);
        answers.chain(&self.ciphertexts).map(|bytes| bytes.len()).sum()
    }

    /// Moves the first answers of `threshold` different key nodes to the front, if there are so many.
    fn choose(&mut self, threshold: usize) -> Option<()> {
        for at in 0..threshold {
            let (chosen, rest) = self.held.split_at_mut_checked(at)?;
            let is_new =
                |held: &Held| chosen.iter().all(|other| other.answer.key_node != held.answer.key_node);
            let next = rest.iter().position(is_new)?;
            rest[..=next].rotate_right(1);
        }
        Some(())
    }
}

/// The key nodes in whose name there are several answers.
fn contested(groups: &[Group]) -> Vec<u8> {
    let mut named: Vec<u8> = groups.iter().flat_map(|it| &it.held).map(|it| it.answer.key_node).collect();
    named.sort_unstable();
    named.chunk_by(u8::eq).filter(|same| same.len() > 1).map(|same| same[0]).collect()
}

fn keep_latest(groups: &mut [Group], key_node: u8) {
    let its = groups.iter().flat_map(|group| &group.held).filter(|held| held.answer.key_node == key_node);
    let mut replies: Vec<u64> = its.map(|held| held.reply).collect();
    replies.sort_unstable();
    let Some(&oldest_kept) = replies.iter().nth_back(ANSWERS_PER_KEY_NODE - 1) else { return };
    for group in groups {
        group.held.retain(|held| held.answer.key_node != key_node || held.reply >= oldest_kept);
    }
}

struct Judge<'a> {
    id: RequestId,
    network: &'a Network,
    /// The number of the reply that is being judged.
    reply: u64,
    findings: Findings,
}

impl Judge<'_> {
    /// Removes the answers that are wrong, and blames each on its key node or its carrier.
    fn convict(&mut self, group: &mut Group, mut is_wrong: impl FnMut(u8) -> bool) {
        for held in group.held.extract_if(.., |held| is_wrong(held.answer.key_node)) {
            match self.signed(&group.ciphertexts, &held.answer) {
                Some(evidence) => self.findings.lies.push((held.answer.key_node, evidence)),
                None => self.note_spoiled(&held),
            }
        }
    }

    /// Whoever carries answers can make up any number, so those in doubt are kept only if their key node signed them.
    /// The others are not checked, or a slow network, whose answers come in parts, would cost its readers more.
    fn drop_unsigned(&mut self, group: &mut Group, is_in_doubt: impl Fn(u8) -> bool) {
        let unsigned = group.held.extract_if(.., |held| {
            if held.is_signed || !is_in_doubt(held.answer.key_node) {
                return false;
            }
            held.is_signed = self.signed(&group.ciphertexts, &held.answer).is_some();
            !held.is_signed
        });
        unsigned.collect::<Vec<_>>().iter().for_each(|held| self.note_spoiled(held));
    }

    /// An earlier reply may have been another gateway's.
    fn note_spoiled(&mut self, held: &Held) {
        self.findings.spoiled.extend((held.reply == self.reply).then_some(held.answer.key_node));
    }

    fn signed(&self, ciphertexts: &[Bytes], shares: &SealedShares) -> Option<Answer> {
        let answer = Answer {
            omitted: Vec::new(),
            path: shares.path.0.clone(),
            epoch: shares.epoch,
            block: shares.block,
            ciphertexts: ciphertexts.iter().map(|bytes| bytes.0.clone()).collect(),
            sealed: shares.sealed.0.clone(),
            signature: shares.signature,
        };
        (answer.signer(self.network, self.id) == Some(shares.key_node.into())).then_some(answer)
    }
}
