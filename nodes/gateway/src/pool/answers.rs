//! What the key nodes have said about one request, and what each of its callers has yet to hear.

use std::sync::Arc;

use axum::body::Bytes;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::gateway::{AnswerGroup, DecryptUpdate, SealedShares, Stage};
use veilpay_protocol::stream::Refused;
use veilpay_protocol::wire::{Answer, MAX_BYTES_PER_LIMB};
use veilpay_protocol::{Digest, Request, RequestId, cost_of_reading};
use veilpay_reads::NodeSet;

use super::{Entry, Phase, RequestPool};

/// Answers are sealed, so a gateway cannot tell right from wrong. It keeps each key node's latest, and the reader judges.
#[derive(Debug, Default)]
pub struct Answers {
    latest: Vec<Held>,
    /// How many have had their ciphertexts so far.
    count: u64,
    /// The ciphertexts that the gateway has fetched itself.
    fetched: Option<Arc<Ciphertexts>>,
}

#[derive(Debug)]
struct Held {
    shares: SealedShares,
    subject: Subject,
}

#[derive(Debug)]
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
}

impl Answers {
    pub fn len(&self) -> usize {
        self.known().count()
    }

    /// With those that lack their ciphertexts.
    pub fn heard(&self) -> usize {
        self.latest.len()
    }

    /// An answer whose very size is wrong counts as none, and so does one without the ciphertexts that it `must_carry`.
    pub fn insert(
        &mut self,
        key_node: usize,
        answer: Answer,
        request: &Request,
        must_carry: bool,
    ) -> Result<(), Refused> {
        let (handles, shape) = (request.handles.len(), (answer.ciphertexts.len(), answer.omitted.len()));
        if (shape != (handles, 0) && (must_carry || shape != (0, handles)))
            || answer.size_bytes() as u64 > MAX_BYTES_PER_LIMB * cost_of_reading(&request.handles)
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
        self.latest.retain(|held| held.shares.key_node != shares.key_node);
        self.latest.push(Held { shares, subject: Subject::Omitted(omitted) });
        let Some(known) = known else { return Ok(()) };
        for Held { subject, .. } in &mut self.latest {
            if matches!(subject, Subject::Omitted(digests) if digests.is_empty() || *digests == known.digests)
            {
                self.count += 1;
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
        let all = self.latest.iter().map(|held| held.shares.key_node.into());
        all.fold(NodeSet::default(), NodeSet::with).except(self.key_nodes())
    }

    fn key_nodes(&self) -> NodeSet {
        self.known().map(|(shares, ..)| shares.key_node.into()).fold(NodeSet::default(), NodeSet::with)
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
        let entry = &self.entries[self.serials.get(&id)?];
        let (stage, block, answers) = (self.stage(entry), entry.block(), entry.answers.after(cursor.answers));
        let is_news = !answers.is_empty() || cursor.stage != Some((stage, block));
        let is_complete = entry.answers.len() == self.key_nodes;
        *cursor = Cursor { answers: entry.answers.count, stage: Some((stage, block)), is_complete };
        is_news.then_some(DecryptUpdate { id, stage, block, answers })
    }

    fn stage(&self, entry: &Entry) -> Stage {
        let answered = entry.answers.key_nodes();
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
