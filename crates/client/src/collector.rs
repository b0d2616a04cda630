//! Gathers one read's shares, from any number of replies, until a threshold of them has been verified. No IO.
//!
//! Shares are judged by their proofs. The signature on an answer key is looked at only to settle who is to blame for a
//! wrong share: the key node if it signed the key that sealed it, and otherwise whoever carried it.

use std::sync::Arc;

use alloy_primitives::Bytes;
use veilpay_cipher::{Combiner, Error, Plaintext, Share, Subject, value_of};
use veilpay_protocol::gateway::{AnswerGroup, SealedShares};
use veilpay_protocol::permit::SignedAnswerKey;
use veilpay_protocol::wire::MAX_BYTES_PER_LIMB;
use veilpay_protocol::{ANYONE, Digest, Fold, Handle, Network, RequestId, cost_of_reading};

use crate::asking::Seats;
use crate::permits::Channels;
use crate::query::Query;

/// Through one gateway. A key node that has been repaired answers again. But a bad one can seal any number of wrong
/// shares before the right ones can exist, and each that is kept costs a verification then.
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
    channels: Arc<Channels>,
    /// Everybody has the key of a public read, so anybody could have sealed its shares.
    is_public: bool,
    /// Of the key nodes whose answers it holds.
    epoch: Option<u32>,
    groups: Vec<Group>,
    lines: u64,
    /// The key nodes whose shares are checked alone before they may join a batch, since one wrong share spoils it.
    /// They are the known liars, and all once a batch has failed.
    doubted: Vec<u8>,
}

struct Group {
    ciphertexts: Vec<Bytes>,
    subjects: Vec<Subject>,
    held: Vec<Held>,
}

struct Held {
    share: Share,
    key: SignedAnswerKey,
    /// The rank of the gateway that brought it, and the number of the line.
    carrier: usize,
    line: u64,
    /// Its share has been checked alone.
    is_checked: bool,
}

/// What one line came to.
#[derive(Default)]
pub(crate) struct Findings {
    pub verified: Option<Result<Verified, Error>>,
    /// Wrong shares that their key nodes sealed.
    pub lies: Vec<Share>,
    /// Key nodes in whose name the line had something useless that may not be theirs.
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
    pub fn new(query: &Query, liars: Vec<u8>) -> Self {
        Self {
            id: query.id,
            handles: query.read.handles.clone(),
            fold: query.read.fold,
            channels: query.channels.clone(),
            is_public: query.reader == ANYONE,
            epoch: None,
            groups: Vec::new(),
            lines: 0,
            doubted: liars,
        }
    }

    /// The most key nodes whose shares came through this gateway, agree on the ciphertexts, and may yet be right.
    pub fn held_from(&self, carrier: usize) -> Seats {
        let seats = |group: &Group| {
            let its = group.held.iter().filter(|held| held.carrier == carrier);
            its.map(|held| held.share.key_node).collect::<Seats>()
        };
        self.groups.iter().map(seats).max_by_key(|seats| seats.len()).unwrap_or_default()
    }

    pub fn absorb(
        &mut self,
        answers: Vec<AnswerGroup>,
        carrier: usize,
        network: &Network,
        combiner: &Combiner,
    ) -> Findings {
        self.lines += 1;
        let epoch = network.key_nodes.epoch;
        if self.epoch.replace(epoch) != Some(epoch) {
            self.groups.clear();
        }
        let mut judge =
            Judge { network, is_public: self.is_public, line: self.lines, findings: Findings::default() };
        // One line has at most one answer from each key node, and the first that it names counts.
        let mut unnamed = Seats::all(network.key_nodes.len());
        for mut group in answers.into_iter().take(network.key_nodes.len()) {
            group.shares.retain(|answer| answer.epoch == epoch && unnamed.remove(answer.key_node));
            let named: Vec<_> = group.shares.iter().map(|answer| answer.key_node).collect();
            let opened = self.unseal(group, carrier, combiner);
            judge.findings.spoiled.extend(named.into_iter().filter(|&seat| !opened.contains(seat)));
        }
        let mut groups = std::mem::take(&mut self.groups);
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
            (0..network.key_nodes.len()).for_each(|seat| keep_latest(&mut groups, carrier, seat as u8));
            groups.retain(|group| !group.held.is_empty());
            self.groups = groups;
        }
        judge.findings
    }

    /// Keeps the shares that open, and gives their key nodes.
    fn unseal(&mut self, answers: AnswerGroup, carrier: usize, combiner: &Combiner) -> Seats {
        let AnswerGroup { ciphertexts, mut shares } = answers;
        let most_bytes = (MAX_BYTES_PER_LIMB * cost_of_reading(&self.handles)) as usize;
        shares.retain(|answer| answer.sealed.len() <= most_bytes);
        let Some(index) = shares.first().and_then(|_| self.group_of(ciphertexts)) else {
            return Seats::default();
        };
        let Group { subjects, held, .. } = &mut self.groups[index];
        let channels = self.channels.with(&shares.iter().map(|answer| answer.key.key).collect::<Vec<_>>());
        let open = |(answer, channel): (SealedShares, Option<_>)| {
            let share = combiner.unseal(&channel?, &self.id.0, subjects, answer.key_node, &answer.sealed)?;
            if held.iter().all(|other| (other.carrier, &other.share) != (carrier, &share)) {
                held.push(Held { share, key: answer.key, carrier, line: self.lines, is_checked: false });
            }
            Some(answer.key_node)
        };
        shares.into_iter().zip(channels).filter_map(open).collect()
    }

    /// `None` if they are no ciphertexts of this read.
    fn group_of(&mut self, ciphertexts: Vec<Bytes>) -> Option<usize> {
        if let Some(index) = self.groups.iter().position(|group| group.ciphertexts == ciphertexts) {
            return Some(index);
        }
        let encoded = self.handles.iter().zip(&ciphertexts);
        let encoded: Vec<_> =
            encoded.map(|(&handle, bytes)| (handle.0.0, &bytes[..], self.fold.limbs_of(handle))).collect();
        let subjects: Result<_, _> = Subject::new_all(&encoded).into_iter().collect();
        let subjects = subjects.ok().filter(|_| ciphertexts.len() == self.handles.len())?;
        self.groups.push(Group { ciphertexts, subjects, held: Vec::new() });
        Some(self.groups.len() - 1)
    }

    /// Tries a threshold of the group's shares, and again without the wrong ones, while enough are left.
    fn open(
        &mut self,
        group: &mut Group,
        combiner: &Combiner,
        judge: &mut Judge<'_>,
    ) -> Option<Result<Verified, Error>> {
        let threshold = judge.network.key_nodes.threshold;
        while group.choose(threshold).is_some() {
            let mut wrong = self.check_doubted(&mut group.held[..threshold], &group.subjects, combiner);
            if wrong.is_empty() {
                match self.combine(group, threshold, combiner) {
                    Err(Error::BadShares { key_nodes }) if !key_nodes.is_empty() => wrong = key_nodes,
                    outcome => return Some(outcome),
                }
                group.held[..threshold].iter_mut().for_each(|held| held.is_checked = true);
                self.doubted = (0..judge.network.key_nodes.len() as u8).collect();
            }
            // Only each key node's first share was tried.
            judge.convict(group, |node| wrong.extract_if(.., |it| *it == node).count() > 0);
        }
        None
    }

    /// Gives the key nodes of the shares that are in doubt, and wrong.
    fn check_doubted(&self, chosen: &mut [Held], subjects: &[Subject], combiner: &Combiner) -> Vec<u8> {
        let is_wrong = |Held { share, is_checked, .. }: &mut Held| {
            let is_in_doubt = !*is_checked && self.doubted.contains(&share.key_node);
            *is_checked |= is_in_doubt;
            (is_in_doubt && !combiner.verify(&self.id.0, subjects, share)).then_some(share.key_node)
        };
        chosen.iter_mut().filter_map(is_wrong).collect()
    }

    fn combine(&self, group: &Group, threshold: usize, combiner: &Combiner) -> Result<Verified, Error> {
        let shares: Vec<Share> = group.held[..threshold].iter().map(|held| held.share.clone()).collect();
        let plaintexts = combiner.combine(&self.id.0, &group.subjects, &shares)?;
        let plaintexts = (self.handles.iter().zip(&group.ciphertexts).zip(plaintexts))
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
    /// Moves the first answers of `threshold` different key nodes to the front, if there are so many.
    fn choose(&mut self, threshold: usize) -> Option<()> {
        for at in 0..threshold {
            let (chosen, rest) = self.held.split_at_mut_checked(at)?;
            let is_new = |held: &Held| chosen.iter().all(|other| other.share.key_node != held.share.key_node);
            let next = rest.iter().position(is_new)?;
            rest[..=next].rotate_right(1);
        }
        Some(())
    }
}

fn keep_latest(groups: &mut [Group], carrier: usize, key_node: u8) {
    let is_its = |held: &Held| (held.carrier, held.share.key_node) == (carrier, key_node);
    let its = groups.iter().flat_map(|group| &group.held).filter(|held| is_its(held));
    let mut lines: Vec<u64> = its.map(|held| held.line).collect();
    lines.sort_unstable();
    let Some(&oldest_kept) = lines.iter().nth_back(ANSWERS_PER_KEY_NODE - 1) else { return };
    for group in groups {
        group.held.retain(|held| !is_its(held) || held.line >= oldest_kept);
    }
}

struct Judge<'a> {
    network: &'a Network,
    is_public: bool,
    /// The number of the line that is being judged.
    line: u64,
    findings: Findings,
}

impl Judge<'_> {
    /// Removes the shares that are wrong, and blames each on its key node or its carrier.
    fn convict(&mut self, group: &mut Group, mut is_wrong: impl FnMut(u8) -> bool) {
        for Held { share, key, line, .. } in group.held.extract_if(.., |held| is_wrong(held.share.key_node)) {
            if !self.is_public && key.is_of(self.network, share.key_node) {
                self.findings.lies.push(share);
            } else if line == self.line {
                // An earlier line may have been another gateway's.
                self.findings.spoiled.push(share.key_node);
            }
        }
    }
}
