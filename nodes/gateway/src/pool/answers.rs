//! What the key nodes have said about one request, and what each of its callers has yet to hear.

use std::sync::Arc;

use axum::body::Bytes;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::gateway::{AnswerGroup, DecryptUpdate, SealedShares, Stage};
use veilpay_protocol::stream::Refused;
use veilpay_protocol::wire::{Answer, MAX_BYTES_PER_LIMB};
use veilpay_protocol::{Class, Digest, Request, RequestId, cost_of_reading};
use veilpay_reads::NodeSet;

use super::{Entry, Phase, RequestPool};

/// Answers are sealed, so a gateway cannot tell right from wrong. It keeps each key node's latest, and the reader judges.
#[derive(Clone, Debug)]
pub struct Answers {
    handles: usize,
    max_bytes: u64,
    key_nodes: usize,
    /// Clones share it until it changes.
    latest: Arc<Vec<Held>>,
    /// Whose those are, and whose of them have their ciphertexts. Each answer would otherwise look through all.
    heard: NodeSet,
    counted: NodeSet,
    /// How many have had their ciphertexts so far.
    count: u64,
    /// The ciphertexts that the gateway has fetched itself.
    fetched: Option<Arc<Ciphertexts>>,
}

#[derive(Clone, Debug)]
struct Held {
    shares: SealedShares,
    subject: Subject,
}

#[derive(Clone, Debug)]
enum Subject {
    /// Ciphertexts that the gateway has yet to get. Until then the answer is of no use, and does not count.
    Omitted(Vec<Digest>),
    /// With the answer's place among all that count.
    Known(Arc<Ciphertexts>, u64),
}

/// Honest answers are about the same ciphertexts, so these are held once.
#[derive(Debug)]
struct Ciphertexts {
    bytes: Vec<Bytes>,
    digests: Vec<Digest>,
}

impl Ciphertexts {
    fn new(bytes: Vec<Bytes>) -> Arc<Self> {
        Arc::new(Self { digests: bytes.iter().map(|bytes| Digest::of(bytes)).collect(), bytes })
    }
}

/// Where a request stood at one moment. It is cheap to make, and needs no pool to read.
#[derive(Clone, Debug)]
pub struct Progress {
    pub id: RequestId,
    /// None until the request is admitted.
    pub class: Option<Class>,
    stage: Stage,
    block: Option<u64>,
    answers: Answers,
}

impl Progress {
    pub fn differs_from(&self, other: &Self) -> bool {
        let gist = |it: &Self| (it.class, it.stage, it.block, it.answers.count);
        gist(self) != gist(other)
    }

    /// What is new to a caller, if anything is.
    pub fn next_update(&self, cursor: &mut Cursor) -> Option<DecryptUpdate> {
        let (&Self { id, stage, block, .. }, answers) = (self, self.answers.after(cursor.answers));
        let is_news = !answers.is_empty() || cursor.stage != Some((stage, block));
        let is_complete = self.answers.len() == self.answers.key_nodes;
        *cursor = Cursor { answers: self.answers.count, stage: Some((stage, block)), is_complete };
        is_news.then_some(DecryptUpdate { id, stage, block, answers })
    }
}

/// What one caller has been told.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    answers: u64,
    stage: Option<(Stage, Option<u64>)>,
    is_complete: bool,
}

impl Cursor {
    /// Whether the caller has had every key node's answer.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Whether it has had a threshold of them.
    pub fn is_served(&self) -> bool {
        matches!(self.stage, Some((Stage::Ready, _)))
    }
}

impl Answers {
    pub fn new(Request { handles, .. }: &Request, key_nodes: usize) -> Self {
        let (latest, heard, counted, count, fetched) = Default::default();
        let max_bytes = MAX_BYTES_PER_LIMB * cost_of_reading(handles);
        Self { handles: handles.len(), max_bytes, key_nodes, latest, heard, counted, count, fetched }
    }

    pub fn len(&self) -> usize {
        self.counted.len()
    }

    /// With those that lack their ciphertexts.
    pub fn heard(&self) -> usize {
        self.heard.len()
    }

    /// An answer whose very size is wrong counts as none, and so does one without the ciphertexts that it `must_carry`.
    pub fn insert(&mut self, key_node: usize, answer: Answer, must_carry: bool) -> Result<(), Refused> {
        let (handles, shape) = (self.handles, (answer.ciphertexts.len(), answer.omitted.len()));
        if (shape != (handles, 0) && (must_carry || shape != (0, handles)))
            || answer.size_bytes() as u64 > self.max_bytes
        {
            return Err(Refused::Shed);
        }
        let Answer { epoch, block, ciphertexts, omitted, sealed, signature, path } = answer;
        let shares = SealedShares {
            key_node: key_node as u8,
            epoch,
            block,
            sealed: sealed.into(),
            signature,
            path: path.into(),
        };
        let same = (self.fetched.iter().chain(self.known().map(|(_, known, _)| known)))
            .find(|known| known.digests == omitted || known.bytes == ciphertexts);
        let known = same.cloned().or_else(|| omitted.is_empty().then(|| Ciphertexts::new(ciphertexts)));
        let latest = Arc::make_mut(&mut self.latest);
        if self.heard.contains(key_node) {
            latest.retain(|held| held.shares.key_node != shares.key_node);
        }
        latest.reserve_exact(self.key_nodes - latest.len());
        let first_bare = if self.heard == self.counted { latest.len() } else { 0 };
        (self.heard, self.counted) = (self.heard.with(key_node), self.counted.without(key_node));
        latest.push(Held { shares, subject: Subject::Omitted(omitted) });
        let Some(known) = known else { return Ok(()) };
        for Held { shares, subject } in &mut latest[first_bare..] {
            if matches!(subject, Subject::Omitted(digests) if digests.is_empty() || *digests == known.digests)
            {
                (self.count, self.counted) = (self.count + 1, self.counted.with(shares.key_node.into()));
                *subject = Subject::Known(known.clone(), self.count);
            }
        }
        Ok(())
    }

    pub fn on_fetched(&mut self, values: &[ProvedValue]) {
        self.fetched = Some(Ciphertexts::new(values.iter().map(|value| value.ciphertext.clone()).collect()));
    }

    fn known(&self) -> impl Iterator<Item = (&SealedShares, &Arc<Ciphertexts>, u64)> {
        self.latest.iter().filter_map(|held| match &held.subject {
            Subject::Known(ciphertexts, place) => Some((&held.shares, ciphertexts, *place)),
            Subject::Omitted(_) => None,
        })
    }

    /// The key nodes whose answers lack their ciphertexts.
    pub fn bare(&self) -> NodeSet {
        self.heard.except(self.counted)
    }

    fn after(&self, seen: u64) -> Vec<AnswerGroup> {
        let mut groups: Vec<AnswerGroup> = Vec::new();
        for (shares, known, _) in self.known().filter(|&(.., place)| place > seen) {
            match groups.iter_mut().find(|group| group.ciphertexts.iter().map(|it| &it.0).eq(&known.bytes)) {
                Some(group) => group.shares.push(shares.clone()),
                None => {
                    let ciphertexts = known.bytes.iter().cloned().map(Into::into).collect();
                    groups.push(AnswerGroup { ciphertexts, shares: vec![shares.clone()] });
                }
            }
        }
        groups
    }
}

impl RequestPool {
    /// What is new to a caller of an open request, if anything is.
    pub fn next_update(&self, id: RequestId, cursor: &mut Cursor) -> Option<DecryptUpdate> {
        self.progress(id)?.next_update(cursor)
    }

    /// `None` unless the request is open.
    pub fn progress(&self, id: RequestId) -> Option<Progress> {
        let entry = &self.entries[self.serials.get(&id)?];
        let (class, answers) = (entry.route.map(|route| route.class), entry.answers.clone());
        Some(Progress { id, class, stage: self.stage(entry), block: entry.block(), answers })
    }

    fn stage(&self, entry: &Entry) -> Stage {
        let answered = entry.answers.counted;
        match (entry.phase, entry.route) {
            _ if answered.len() >= self.threshold => Stage::Ready,
            (Phase::Screening | Phase::Relaying, _) | (_, None) => Stage::Queued,
            _ if entry.block().is_some_and(|block| block > self.stats.finalized) => Stage::NotFinal,
            // If more have answered than can be bad, the ciphertexts exist, and the rest are holding back.
            _ if answered.len() > self.tolerated() => Stage::TooFewKeyNodes,
            (_, Some(route)) if answered.union(self.reachable(route.lane())).len() < self.threshold => {
                Stage::TooFewKeyNodes
            }
            _ => Stage::Computing,
        }
    }
}
