mod inclusion;
mod limits;
mod rivals;
mod serving;

use std::sync::Arc;

use alloy_primitives::{B256, U256};
use veilpay_protocol::gateway::{ProblemKind, Stage};
use veilpay_protocol::wire::{Answer, ShareState};
use veilpay_protocol::{Block, BlockId, ChainUpdate, Event, Handle, Request, Requested, Signature};

use super::*;

const ALLOWED: Verdict = Verdict { requested_at: None, may_read: true, is_public: false };
const STRANGER: Verdict = Verdict { may_read: false, ..ALLOWED };
const PUBLIC: Verdict = Verdict { is_public: true, ..ALLOWED };
const HANDLE: Handle = Handle(B256::repeat_byte(1));

/// A desk for 9 of 13 key nodes, with the test as its ledger, key nodes and clock.
struct World {
    desk: Desk,
    now_ms: u64,
    requests: u64,
}

struct Poll {
    id: RequestId,
    changes: Changes,
}

impl Poll {
    fn refusal(&self) -> Option<ProblemKind> {
        self.changes.borrow().as_ref().map(|problem| problem.error)
    }
}

impl World {
    fn new(settings: Settings) -> Self {
        Self { desk: Desk::new(settings, 9, 13), now_ms: 0, requests: 0 }
    }

    fn open(&mut self, reader: u64, handles: &[Handle]) -> Result<Poll, Problem> {
        self.requests += 1;
        let (id, reader) = (U256::from(self.requests).into(), Address::from_word(U256::from(reader).into()));
        let request = Request { reader, handles: handles.to_vec(), public_key: id, expiry: 100 };
        let signed = SignedRequest { request, signature: Signature(Default::default()), grants: Vec::new() };
        Ok(Poll { id, changes: self.desk.open(id, signed, self.now_ms)?.1 })
    }

    fn ask(&mut self, reader: u64, verdict: Verdict) -> Poll {
        let poll = self.open(reader, &[HANDLE]).unwrap();
        self.screen(verdict);
        poll
    }

    fn screen(&mut self, verdict: Verdict) -> usize {
        let requests = self.desk.take_unscreened();
        requests.iter().for_each(|request| self.desk.screened(request.key, verdict, self.now_ms));
        requests.len()
    }

    fn submit(&mut self) -> Vec<RequestId> {
        self.desk.take_batch(self.now_ms).map_or(Vec::new(), |batch| batch.ids)
    }

    fn commit(&mut self, number: u64, ids: &[RequestId]) -> Arc<Block> {
        let event = |&id| {
            Event::Requested(Requested {
                id,
                reader: Address::ZERO,
                public_key: id,
                is_public: false,
                handles: vec![HANDLE],
                grantors: vec![Default::default()],
            })
        };
        let events = ids.iter().map(event).collect();
        let block =
            Arc::new(Block { number, hash: B256::ZERO, parent: B256::ZERO, timestamp: number, events });
        self.desk.on_chain(&ChainUpdate::Commit(block.clone()));
        block
    }

    fn finalize(&mut self, number: u64) {
        self.desk.on_chain(&ChainUpdate::Finalize(BlockId { number, hash: B256::ZERO }));
    }

    fn finalized_request(&mut self) -> Poll {
        let poll = self.ask(1, Verdict { requested_at: Some(1), ..ALLOWED });
        self.finalize(1);
        poll
    }

    /// Has these key nodes reply to what is queued for them, and counts what they were asked.
    fn reply(&mut self, key_nodes: impl IntoIterator<Item = u8>, round: Round, state: &ShareState) -> usize {
        let reply = |key_node| {
            let asked = self.desk.take_asks(key_node, round, usize::MAX);
            self.desk.on_shares(key_node, &asked, vec![state.clone(); asked.len()]);
            asked.len()
        };
        key_nodes.into_iter().map(reply).sum()
    }

    fn stage(&mut self, poll: &Poll) -> Stage {
        self.desk.view(poll.id, wanting(9, [])).unwrap().stage
    }

    fn collect(&mut self, poll: &Poll, interest: Interest) -> Vec<u8> {
        let answers = self.desk.reply(poll.id, interest, self.now_ms).unwrap().answers;
        answers.iter().flat_map(|group| &group.shares).map(|shares| shares.key_node).collect()
    }

    fn pass(&mut self, ms: u64) {
        self.now_ms += ms;
        self.desk.sweep(self.now_ms);
    }
}

fn wanting(need: usize, have: impl IntoIterator<Item = u8>) -> Interest {
    Interest { have: have.into_iter().collect(), need }
}

fn ready(sealed_bytes: usize) -> ShareState {
    let (ciphertexts, sealed) = (vec![vec![0; 64].into()], vec![0; sealed_bytes].into());
    ShareState::Ready(Answer { block: 0, ciphertexts, sealed, signature: Signature(Default::default()) })
}
