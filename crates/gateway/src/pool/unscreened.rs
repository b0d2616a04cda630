//! The calls that wait to be screened. Nothing is known of them but that their signature is good.
//!
//! Readers take turns, and so do each reader's requests. Whoever has seen a request can send it again with other
//! lists, so all calls with one request have one place in the queue, and can crowd out only each other.

use std::collections::{HashMap, VecDeque};

use veilpay_protocol::{Address, RequestId};

use super::PollId;
use super::fair::FairQueue;

const MAX_CALLS: usize = 32_768;
const MAX_REQUESTS_PER_READER: usize = 2048;
/// Any of them may be the reader's own, so a small bound would make it cheap to push that one out.
const MAX_CALLS_PER_REQUEST: usize = 2048;

#[derive(Debug, Default)]
pub struct Unscreened {
    turns: FairQueue<Address, (Address, RequestId)>,
    /// The calls of each request that has a turn, with their costs. None is empty.
    calls: HashMap<RequestId, VecDeque<(PollId, u64)>>,
    len: usize,
}

impl Unscreened {
    /// Gives the call that must be refused, if there is no room. It may be this one.
    pub fn push(&mut self, reader: Address, id: RequestId, poll: PollId, cost: u64) -> Option<PollId> {
        let waiting = self.calls.get(&id).map_or(0, VecDeque::len);
        let is_reader_full = waiting == 0 && self.turns.len_of(reader) >= MAX_REQUESTS_PER_READER;
        if self.len >= MAX_CALLS || is_reader_full {
            return Some(poll);
        }
        if waiting == 0 {
            self.turns.push(reader, (reader, id), cost);
        }
        let calls = self.calls.entry(id).or_default();
        calls.push_back((poll, cost));
        if waiting >= MAX_CALLS_PER_REQUEST {
            // The reader's call is the first if it came here first, and follows the copies if it came here later.
            return calls.remove(1).map(|(shed, _)| shed);
        }
        self.len += 1;
        None
    }

    /// The next call, and its cost.
    pub fn pop(&mut self) -> Option<(PollId, u64)> {
        let ((reader, id), _) = self.turns.pop()?;
        let calls = self.calls.get_mut(&id).expect("a request has a turn only while it has calls");
        let call = calls.pop_front();
        match calls.front() {
            Some(&(_, cost)) => self.turns.push(reader, (reader, id), cost),
            None => _ = self.calls.remove(&id),
        }
        self.len -= 1;
        call
    }

    pub fn retain(&mut self, keep: impl Fn(&PollId) -> bool) {
        self.calls.retain(|_, calls| {
            calls.retain(|(poll, _)| keep(poll));
            !calls.is_empty()
        });
        self.turns.retain(|(_, id)| self.calls.contains_key(id));
        self.len = self.calls.values().map(VecDeque::len).sum();
    }
}
