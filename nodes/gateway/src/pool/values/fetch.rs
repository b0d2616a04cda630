//! Fetches values from one operator at a time: with their paths, or bare once a quorum has voted.
//!
//! No call is given up. One that is overdue stays open, and its values are also asked of enough others to include
//! an honest one. An operator has one call at a time in each class, so one that is silent is not asked again.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use veilpay_protocol::checkpoint::ProvedValue;
use veilpay_protocol::shares::{Acceptance, Values};
use veilpay_protocol::wire::MAX_VALUES;
use veilpay_protocol::{B256, BatchId, Class, Digest, Handle, MAX_REQUEST_HANDLES, Vote};
use veilpay_reads::{Flow, NodeSet};

use super::{Fetching, Finder, Search, SearchId, Serial};

/// A call is overdue after twice as long as the last good one took, within these bounds.
const OVERDUE_MS: (u64, u64) = (400, 2_000);
/// Calls at once that are not overdue. If each takes 400 ms, they bring 9,600 values a second.
const CALLS: usize = 8;
/// An operator that has not been tried ranks with one that took this long.
const UNTRIED_MS: u64 = 100;

/// Which call a [`Fetch`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// `AskValues`, whose reply goes to [`Fetch::set_values`].
    Paths,
    /// `AskCiphertexts`, whose reply goes to [`Fetch::set_ciphertexts`].
    Ciphertexts,
}

/// One call to one operator. It must come back, even if it fails.
#[derive(Debug)]
pub struct Fetch {
    pub operator: usize,
    pub class: Class,
    pub wanted: Wanted,
    pub handles: Vec<Handle>,
    /// For each handle, what came: with the root that it leads to, or with its digest.
    values: Vec<Option<(ProvedValue, B256)>>,
    ciphertexts: Vec<Option<(Bytes, Digest)>>,
}

impl Fetch {
    /// Follows the paths, which is slow, and so is done before the pool is entered.
    pub fn set_values(&mut self, values: Vec<Option<ProvedValue>>) {
        let check = |(&handle, value): (&Handle, Option<ProvedValue>)| {
            let root = value.as_ref()?.root(handle);
            value.zip(root)
        };
        self.values = self.handles.iter().zip(values).map(check).collect();
    }

    pub fn set_ciphertexts(&mut self, ciphertexts: Vec<Option<Bytes>>) {
        self.ciphertexts =
            ciphertexts.into_iter().map(|it| it.map(|bytes| (bytes.clone(), Digest::of(&bytes)))).collect();
    }

    pub(super) fn batches(&self) -> impl Iterator<Item = BatchId> {
        self.values.iter().flatten().map(|(value, _)| value.batch)
    }
}

/// One class's calls to operators.
#[derive(Debug)]
pub struct Sources {
    sources: Vec<Source>,
    /// How long the last call took that brought a value.
    took_ms: u64,
}

#[derive(Debug)]
struct Source {
    call: Option<OpenCall>,
    /// The parts of its calls that it did not bring, in percent, since it last brought all.
    missed: u64,
    took_ms: u64,
}

#[derive(Debug)]
struct OpenCall {
    /// Each search, with how many of the handles are its own.
    searches: Vec<(SearchId, usize)>,
    sent_ms: u64,
    is_overdue: bool,
}

impl Sources {
    pub fn new(operators: usize) -> Self {
        let untried = |_| Source { call: None, missed: 0, took_ms: UNTRIED_MS };
        Self { sources: (0..operators).map(untried).collect(), took_ms: 0 }
    }

    pub fn forgive(&mut self, operator: usize) {
        (self.sources[operator].missed, self.sources[operator].took_ms) = (0, UNTRIED_MS);
    }

    fn those(&self, is: impl Fn(Option<&OpenCall>) -> bool) -> NodeSet {
        let those = (0..self.sources.len()).filter(|&at| is(self.sources[at].call.as_ref()));
        those.fold(NodeSet::default(), NodeSet::with)
    }
}

impl Finder {
    pub(super) fn next_fetches(&mut self, class: Class, now_ms: u64) -> Vec<Fetch> {
        self.note_overdue(class, now_ms);
        let (mut fetches, mut put_off) = (Vec::<Fetch>::new(), Vec::new());
        if self.queues[class].is_empty() {
            return fetches;
        }
        let sources = &self.sources[class];
        let busy = sources.those(|call| call.is_some_and(|call| !call.is_overdue));
        let mut idle = Vec::from_iter(sources.those(|call| call.is_none()).iter());
        // Speed only breaks ties, or a quick forgery would rank before a right answer that was late.
        idle.sort_by_key(|&at| {
            let Source { missed, took_ms, .. } = sources.sources[at];
            (!self.streams[class].is_open(at), (missed + 50) / 100, took_ms)
        });
        let (usable, max_calls) = (
            idle.iter().copied().fold(busy, NodeSet::with),
            if class == Class::BestEffort { 2 } else { CALLS },
        );
        let has_room = |fetch: &Fetch| fetch.handles.len() + MAX_REQUEST_HANDLES <= MAX_VALUES;
        while (busy.len() + fetches.len() < max_calls || fetches.iter().any(has_room))
            && put_off.len() < MAX_VALUES
            && let Some((id, _)) = self.queues[class].pop_sharing(Flow::siblings)
        {
            let search = self.searches.get_mut(&id).expect("only an open search is in line");
            let (candidates, wanted) = (search.candidates(usable), search.wanted());
            let may_begin = busy.len() + fetches.len() < max_calls;
            let takes_it = |&&at: &&usize| match fetches.iter().find(|fetch| fetch.operator == at) {
                Some(fetch) => fetch.wanted == wanted && has_room(fetch),
                None => may_begin,
            };
            search.fetching = Fetching::Idle;
            let Some(&operator) = idle.iter().filter(|&&at| candidates.contains(at)).find(takes_it) else {
                search.spare_calls = 0;
                if candidates.is_empty() {
                    (search.tried, search.tries_left) = (NodeSet::default(), 0);
                    self.try_again(id, now_ms);
                } else {
                    put_off.push(id);
                }
                continue;
            };
            let call = self.sources[class].sources[operator].call.get_or_insert_with(|| {
                let (handles, values, ciphertexts) = Default::default();
                fetches.push(Fetch { operator, class, wanted, handles, values, ciphertexts });
                OpenCall { searches: Vec::new(), sent_ms: now_ms, is_overdue: false }
            });
            call.searches.push((id, search.handles.len()));
            let fetch =
                fetches.iter_mut().find(|fetch| fetch.operator == operator).expect("it has been begun");
            fetch.handles.extend(&search.handles);
            (search.fetching, search.tried) = (Fetching::Asked(operator), search.tried.with(operator));
            if search.spare_calls > 0 {
                search.spare_calls -= 1;
                self.set_fetching(id, Fetching::Queued);
            } else {
                search.tries_left -= 1;
            }
        }
        put_off.into_iter().for_each(|id| self.set_fetching(id, Fetching::Queued));
        fetches
    }

    /// Gives the values that have been found, each with those who waited for them.
    pub(super) fn on_fetched(&mut self, fetch: Fetch, now_ms: u64) -> Vec<(BTreeSet<Serial>, Arc<Values>)> {
        let Fetch { operator, class, handles, values, ciphertexts, .. } = fetch;
        let call = self.sources[class].sources[operator].call.take().expect("a call comes back once");
        let (mut values, mut ciphertexts) = (values.into_iter(), ciphertexts.into_iter());
        let (mut found, mut missed) = (Vec::new(), 0);
        for (id, count) in call.searches {
            let proved: Vec<_> = values.by_ref().take(count).flatten().collect();
            let (bytes, digests): (Vec<_>, Vec<_>) = ciphertexts.by_ref().take(count).flatten().unzip();
            let Some(search) = self.searches.get(&id) else { continue };
            let holds = |(value, root): &(ProvedValue, B256)| self.roots.get(value.batch) == Some(*root);
            if proved.len() == count && proved.iter().all(holds) {
                found.push(self.finish(id, Values::proved(proved.into_iter().map(|it| it.0).collect())));
            } else if let Some(accepted) = search.accepted.filter(|_| bytes.len() == count)
                && Vote::on_list(&search.handles, &digests).digest == accepted
            {
                let votes = search.votes.iter().filter(|vote| vote.digest == accepted).take(self.quorum);
                let evidence = Acceptance::Votes(votes.map(|vote| vote.proof.clone()).collect());
                found.push(self.finish(id, Values { ciphertexts: bytes, evidence }));
            } else {
                // While operators still vote, an honest one may well have no path.
                missed += if search.want.is_none() { count } else { 0 };
                if search.fetching == Fetching::Asked(operator) {
                    self.try_again(id, now_ms);
                }
            }
        }
        let (sources, took_ms) = (&mut self.sources[class], now_ms - call.sent_ms);
        let source = &mut sources.sources[operator];
        source.took_ms = took_ms;
        source.missed += (100 * missed / handles.len()) as u64;
        if !found.is_empty() {
            (sources.took_ms, source.missed) = (took_ms, if missed == 0 { 0 } else { source.missed });
        }
        found
    }

    fn note_overdue(&mut self, class: Class, now_ms: u64) {
        let (sources, mut overdue) = (&mut self.sources[class], Vec::new());
        let overdue_ms = (2 * sources.took_ms).clamp(OVERDUE_MS.0, OVERDUE_MS.1);
        for (operator, source) in sources.sources.iter_mut().enumerate() {
            if let Some(call) = source.call.as_mut().filter(|call| now_ms >= call.sent_ms + overdue_ms)
                && !std::mem::replace(&mut call.is_overdue, true)
            {
                overdue.extend(call.searches.iter().map(|&(id, _)| (operator, id)));
            }
        }
        // If work waits, the delay may be this gateway's own, and copies would add to it.
        let spare_calls = if self.queues[class].is_empty() { self.may_be_bad.saturating_sub(1) } else { 0 };
        for (operator, id) in overdue {
            if let Some(search) =
                self.searches.get_mut(&id).filter(|it| it.fetching == Fetching::Asked(operator))
            {
                search.spare_calls = if search.tried.len() == 1 { spare_calls } else { 0 };
                self.try_again(id, now_ms);
            }
        }
    }
}

impl Search {
    fn wanted(&self) -> Wanted {
        if self.accepted.is_some() { Wanted::Ciphertexts } else { Wanted::Paths }
    }

    /// Voters are tried first, and then anyone, since the voters may have gone since.
    fn candidates(&self, usable: NodeSet) -> NodeSet {
        let votes = self.votes.iter().filter(|vote| self.accepted.is_none_or(|it| it == vote.digest));
        let (voters, untried) =
            (votes.fold(NodeSet::default(), |all, it| all.with(it.operator)), usable.except(self.tried));
        Some(untried.intersection(voters)).filter(|voters| !voters.is_empty()).unwrap_or(untried)
    }
}
