//! A history, indexed for checking. Entries may come in any order, except that blocks come in theirs.

use std::collections::BTreeMap;
use std::path::Path;

use alloy_primitives::map::{B256Map, HashSet};
use alloy_primitives::{Address, B256, Bytes};

use crate::partition::Part;
use crate::replay::Replay;
use crate::{
    DirectRequest, Entry, HistoryError, Opened, Record, Released, Sample, Violation, Watched, Way, storage,
};

/// When each node was first seen to send one and the same thing.
#[derive(Default)]
pub struct Senders(Vec<(u8, u64)>);

impl Senders {
    fn note(&mut self, node: u8, at_ms: u64) {
        match self.0.iter_mut().find(|(other, _)| *other == node) {
            Some((_, first_ms)) => *first_ms = at_ms.min(*first_ms),
            None => self.0.push((node, at_ms)),
        }
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = u8> {
        self.0.iter().map(|&(node, _)| node)
    }

    pub fn nodes_by(&self, at_ms: u64) -> impl Iterator<Item = u8> {
        self.0.iter().filter(move |&&(_, first_ms)| first_ms <= at_ms).map(|&(node, _)| node)
    }
}

/// For one handle or batch, who vouched for each digest or root.
#[derive(Default)]
pub struct Ballot(pub Vec<(B256, Senders)>);

impl Ballot {
    fn note(&mut self, choice: B256, node: u8, at_ms: u64) {
        match self.0.iter_mut().find(|(other, _)| *other == choice) {
            Some((_, senders)) => senders.note(node, at_ms),
            None => self.0.push((choice, Senders(vec![(node, at_ms)]))),
        }
    }

    pub fn nodes_by(&self, choice: B256, at_ms: u64) -> impl Iterator<Item = u8> {
        let senders = self.0.iter().filter(move |(other, _)| *other == choice);
        senders.flat_map(move |(_, senders)| senders.nodes_by(at_ms))
    }
}

/// A reason that key nodes gave for answering, and the earliest answer that gave it.
pub struct Ground {
    pub way: Way,
    /// The block that the key node said was final.
    pub block: u64,
    /// The lowest finalized height at which such a share left.
    pub finalized: u64,
    pub key_node: u8,
    /// When the first such share left.
    pub at_ms: u64,
    /// When the last one did.
    pub last_ms: u64,
}

pub struct Ending {
    /// When answers stopped counting.
    pub at_ms: u64,
    pub can_accept: bool,
    pub can_answer: bool,
}

/// A history with no recorded end excuses nothing.
impl Default for Ending {
    fn default() -> Self {
        Self { at_ms: u64::MAX, can_accept: true, can_answer: true }
    }
}

/// Values that a key node signed for anyone to see.
pub struct Signed {
    pub at_ms: u64,
    pub key_node: u8,
    pub request: B256,
    pub values: Vec<i128>,
    pub signatures: Vec<Bytes>,
}

/// All the shares that left key nodes for one request.
#[derive(Default)]
pub struct Release {
    pub grounds: Vec<Ground>,
    /// The nodes whose shares left unspoiled.
    pub usable: Senders,
    /// Each distinct list of digests, with when and where it was first seen.
    pub digests: Vec<(Vec<B256>, u64, u8)>,
}

pub struct Ask {
    pub at_ms: u64,
    pub reader: Address,
    pub handles: Vec<B256>,
    pub entitled: bool,
}

#[derive(Default)]
pub struct History {
    pub(crate) ledger: Replay,
    /// When each block was seen to be the newest final one, in order.
    pub(crate) finalized: Vec<(u64, u64, B256)>,
    /// When the witness or a front first saw each block to be the newest final one.
    pub(crate) seen_final_ms: BTreeMap<u64, u64>,
    pub(crate) drained_through: Option<u64>,
    /// The saved ledger holds every block that was final by then.
    pub(crate) saved_ms: Option<u64>,
    pub(crate) certificates: Vec<Bytes>,
    pub(crate) manifests: BTreeMap<u64, Vec<B256>>,
    /// Of a manifest whose root another part checks, only the digests of this part's handles are kept.
    pub(crate) excerpts: BTreeMap<u64, Vec<B256>>,

    pub(crate) inputs: B256Map<i128>,
    pub(crate) batches: B256Map<Option<Vec<i128>>>,
    /// The latest time that each request was made. That for a public value has the same id every time.
    pub(crate) asked: B256Map<Ask>,
    pub(crate) asked_before: B256Map<Vec<Ask>>,
    pub(crate) answers: Vec<(u64, B256, Vec<Opened>)>,
    pub(crate) refusals: B256Map<Vec<(u64, String)>>,
    /// When each was last withdrawn.
    pub(crate) withdrawn: B256Map<u64>,
    pub(crate) expected: Vec<(B256, i128, String)>,
    pub(crate) findings: Vec<(Violation, String)>,
    pub(crate) ended: Ending,

    pub(crate) watched: HashSet<Watched>,
    /// For each operator that ran before its front did, the last block that it may have endorsed unseen.
    pub(crate) joined: BTreeMap<u8, u64>,
    /// The most by which any front's clock may be off.
    pub(crate) clock_error_ms: u64,
    pub(crate) sample: Sample,
    pub(crate) votes: B256Map<Ballot>,
    pub(crate) endorsements: BTreeMap<u64, Ballot>,
    pub(crate) releases: B256Map<Release>,
    /// By id, with each signature under which it was answered.
    pub(crate) direct: B256Map<Vec<DirectRequest>>,
    pub(crate) share_count: u64,
    pub(crate) signed: Vec<Signed>,
    pub(crate) torn_files: usize,
}

impl History {
    /// Reads every file of a saved history.
    pub fn load(dir: &Path) -> Result<Self, HistoryError> {
        let mut history = Self::default();
        storage::read(dir, |entry| history.add(entry))?;
        Ok(history)
    }

    pub(crate) fn of_part(part: Part) -> Self {
        let mut history = Self::default();
        history.ledger.part = part;
        history
    }

    /// Like [`Self::add`], for an entry that other parts read too. Only what this part keeps is copied.
    pub(crate) fn add_shared(&mut self, entry: &Entry) {
        match &entry.record {
            Record::Input { handle: key, .. }
            | Record::Batch { hash: key, .. }
            | Record::Expected { handle: key, .. }
            | Record::Asked { request: key, .. }
            | Record::Answered { request: key, .. }
            | Record::Refused { request: key, .. }
            | Record::Withdrawn { request: key }
            | Record::Signed { request: key, .. }
            | Record::Direct(DirectRequest { id: key, .. })
                if !self.ledger.part.has(key) => {}
            Record::Block(block) => self.ledger.apply(block),
            _ => self.add(entry.clone()),
        }
    }

    pub fn add(&mut self, Entry { at_ms, record }: Entry) {
        let part = &self.ledger.part;
        match record {
            Record::Input { handle, value } => _ = self.inputs.insert(handle, value),
            Record::Batch { hash, values } => _ = self.batches.insert(hash, values),
            Record::Asked { request, reader, handles, entitled } => {
                let mut ask = Ask { at_ms, reader, handles, entitled };
                let Some(latest) = self.asked.get_mut(&request) else {
                    return drop(self.asked.insert(request, ask));
                };
                if ask.at_ms >= latest.at_ms {
                    std::mem::swap(latest, &mut ask);
                }
                self.asked_before.entry(request).or_default().push(ask);
            }
            Record::Answered { request, opened } => self.answers.push((at_ms, request, opened)),
            Record::Refused { request, reason } => {
                self.refusals.entry(request).or_default().push((at_ms, reason))
            }
            Record::Withdrawn { request } => {
                let last_ms = self.withdrawn.entry(request).or_default();
                *last_ms = at_ms.max(*last_ms);
            }
            Record::Expected { handle, value, what } => self.expected.push((handle, value, what)),
            Record::Finding { violation, text } => self.findings.push((violation, text)),
            Record::Ended { can_accept, can_answer } => self.ended = Ending { at_ms, can_accept, can_answer },

            Record::Watching { node, clock_error_ms } => {
                self.watched.insert(node);
                self.clock_error_ms = self.clock_error_ms.max(clock_error_ms);
            }
            Record::Votes { operator, votes } => {
                for (handle, digest) in votes.into_iter().filter(|(handle, _)| part.has(handle)) {
                    self.votes.entry(handle).or_default().note(digest, operator, at_ms);
                }
            }
            Record::Endorsement { operator, batch, root } => {
                self.endorsements.entry(batch).or_default().note(root, operator, at_ms);
            }
            Record::Shares { key_node, finalized, tampered, released } => {
                for shares in released.into_iter().filter(|shares| part.has(&shares.request)) {
                    self.share_count += shares.digests.len().max(1) as u64;
                    let release = self.releases.entry(shares.request).or_default();
                    release.note(key_node, at_ms, finalized, shares);
                    if !tampered {
                        release.usable.note(key_node, at_ms);
                    }
                }
            }
            Record::Direct(request) => {
                let shown = self.direct.entry(request.id).or_insert_with(|| Vec::with_capacity(1));
                if !shown.contains(&request) {
                    shown.push(request);
                }
            }
            Record::Signed { key_node, request, values, signatures } => {
                self.signed.push(Signed { at_ms, key_node, request, values, signatures })
            }
            Record::SeenFinal { number } => self.saw_final(number, at_ms),
            Record::Joined { operator, head } => {
                let unseen_through = self.joined.entry(operator).or_default();
                *unseen_through = head.max(*unseen_through);
            }

            Record::Setup(setup) => self.ledger.setup = setup,
            Record::Finalized { number, hash } => {
                self.finalized.push((at_ms, number, hash));
                self.saw_final(number, at_ms);
            }
            Record::Drained { through } => {
                (self.drained_through, self.saved_ms) = (Some(through), Some(at_ms))
            }
            Record::Block(block) => self.ledger.apply(&block),
            Record::Certificate { calldata } => self.certificates.push(calldata),
            Record::Manifest { batch, digests } => match self.ledger.emitted.get(&batch) {
                Some(emitted) if emitted.all.is_none() => {
                    _ = self.excerpts.insert(batch, emitted.excerpt(&digests))
                }
                _ => _ = self.manifests.insert(batch, digests),
            },
            Record::Sampled(sample) => self.sample = self.sample.max(sample),
            Record::Note { .. } | Record::Flushed => {}
            Record::Torn => self.torn_files += 1,
        }
    }

    fn saw_final(&mut self, number: u64, at_ms: u64) {
        let first_ms = self.seen_final_ms.entry(number).or_insert(at_ms);
        *first_ms = at_ms.min(*first_ms);
    }

    /// The handles of a request that the ledger took, or that a key node answered directly.
    pub(crate) fn handles_of(&self, id: &B256) -> Option<&[B256]> {
        let taken = self.ledger.requests.get(id).map(|request| &request.handles[..]);
        taken.or_else(|| Some(&self.direct.get(id)?.first()?.handles[..]))
    }
}

impl FromIterator<Entry> for History {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let mut history = Self::default();
        entries.into_iter().for_each(|entry| history.add(entry));
        history
    }
}

impl Release {
    fn note(&mut self, key_node: u8, at_ms: u64, finalized: u64, shares: Released) {
        let Released { way, block, digests, .. } = shares;
        let ground = Ground { way, block, finalized, key_node, at_ms, last_ms: at_ms };
        match self.grounds.iter_mut().find(|other| (other.way, other.block) == (way, block)) {
            Some(earliest) => {
                (earliest.at_ms, earliest.last_ms) = (at_ms.min(earliest.at_ms), at_ms.max(earliest.last_ms));
                if finalized < earliest.finalized {
                    (earliest.finalized, earliest.key_node) = (finalized, key_node);
                }
            }
            None => self.grounds.push(ground),
        }
        match self.digests.iter_mut().find(|(other, ..)| *other == digests) {
            Some(first) if at_ms < first.1 => *first = (digests, at_ms, key_node),
            Some(_) => {}
            None => self.digests.push((digests, at_ms, key_node)),
        }
    }
}
