//! What the key nodes have said about one request, and what each of its callers has yet to hear.

use veilpay_protocol::gateway::{AnswerGroup, DecryptUpdate, SealedShares, Stage};
use veilpay_protocol::stream::Refused;
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Request, RequestId, cost_of_reading};
use veilpay_reads::NodeSet;

use super::{Entry, Phase, RequestPool};

/// More than an honest answer takes for each limb of its request's cost.
pub const MAX_BYTES_PER_LIMB: u64 = 192;

/// Answers are sealed, so a gateway cannot tell right from wrong. It keeps each key node's latest, and the reader judges.
#[derive(Debug, Default)]
pub struct Answers {
    /// Each with its key node, and its place among all that have come.
    latest: Vec<(usize, u64, Answer)>,
    count: u64,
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
        self.latest.len()
    }

    /// An answer whose very size is wrong counts as none.
    pub fn insert(&mut self, key_node: usize, mut answer: Answer, request: &Request) -> Result<(), Refused> {
        if answer.ciphertexts.len() != request.handles.len()
            || answer.size_bytes() as u64 > MAX_BYTES_PER_LIMB * cost_of_reading(&request.handles)
        {
            return Err(Refused::Shed);
        }
        // Honest answers are about the same ciphertexts, so these are held once.
        if let Some((.., same)) =
            self.latest.iter().find(|(.., other)| other.ciphertexts == answer.ciphertexts)
        {
            answer.ciphertexts.clone_from(&same.ciphertexts);
        }
        self.count += 1;
        self.latest.retain(|&(other, ..)| other != key_node);
        self.latest.push((key_node, self.count, answer));
        Ok(())
    }

    fn key_nodes(&self) -> NodeSet {
        self.latest.iter().map(|&(key_node, ..)| key_node).fold(NodeSet::default(), NodeSet::with)
    }

    fn after(&self, seen: u64) -> Vec<AnswerGroup> {
        let mut groups: Vec<AnswerGroup> = Vec::new();
        for (key_node, _, answer) in self.latest.iter().filter(|&&(_, place, _)| place > seen) {
            let Answer { epoch, block, ciphertexts, sealed, signature } = answer.clone();
            let shares =
                SealedShares { key_node: *key_node as u8, epoch, block, sealed: sealed.into(), signature };
            let ciphertexts = ciphertexts.into_iter().map(Into::into).collect();
            match groups.iter_mut().find(|group| group.ciphertexts == ciphertexts) {
                Some(group) => group.shares.push(shares),
                None => groups.push(AnswerGroup { ciphertexts, shares: vec![shares] }),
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
            (_, Some(route)) if answered.union(self.reachable(route.class)).len() < self.threshold => {
                Stage::TooFewKeyNodes
            }
            _ => Stage::Computing,
        }
    }
}
