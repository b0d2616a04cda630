//! Finds the accepted ciphertexts of each read, and the evidence that key nodes need.
//!
//! | The values are | Evidence | Bytes |
//! |---|---|---|
//! | In checkpoints | A path to each root, from one operator | With the paths |
//! | Anything else | A quorum's [votes](votes) on the list, which every operator is told once to send | From one voter |
//!
//! Each way falls back on the other. So old values stay readable without a quorum, and new ones without a checkpoint.

mod fetch;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use lru::LruCache;
use veilpay_fair::FairQueue;
use veilpay_protocol::shares::{Acceptance, Accusation, Values};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{B256, BatchId, Class, Digest, Handle, Network, PerClass, Tier, Vote, list_name};
use veilpay_reads::{Flow, NodeSet, Roots};

use fetch::Sources;
pub use fetch::{Fetch, Wanted};
pub use votes::OperatorVotes;
use votes::{KeptVote, Streams};

use super::{Basis, Phase, RequestPool, Route, Serial};

/// Of the values that were found last. A few are far more popular than the rest.
const CACHED_BYTES: usize = 32 << 20;
/// Calls for a read's paths, before it waits for votes.
const TRIES: u8 = 3;
/// While a read has some votes and no quorum, its paths are sought again after this long, and then ever more rarely.
const ROUND_MS: u64 = 1_000;
const MAX_DOUBLINGS: u32 = 4;
/// Nearly all such reads only wait for a slow operator. So however many they are, the paths of only so many of their
/// values are sought in a round.
const DOUBTED_PER_ROUND: u64 = 256;

/// It is never used twice. Lower is older.
pub type SearchId = u64;

/// For one list of handles, in one class and flow. So whoever asks first cannot put it behind a backlog of its own.
#[derive(Debug)]
struct Search {
    handles: Vec<Handle>,
    name: Handle,
    class: Class,
    flow: Flow,
    waiters: BTreeSet<Serial>,
    /// Its place among the wants, while operators are asked to vote.
    want: Option<u64>,
    /// Operators that hold its want for an earlier search of the same list.
    told_before: NodeSet,
    votes: Vec<KeptVote>,
    /// Those who have cast any. With thousands of searches open, looking through their votes is slow.
    voters: NodeSet,
    /// What a quorum has voted for.
    accepted: Option<Digest>,
    fetching: Fetching,
    tried: NodeSet,
    tries_left: u8,
    /// Calls to make beside the next one.
    spare_calls: usize,
    rounds: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fetching {
    Idle,
    /// Until this time.
    Paused(u64),
    /// For a turn among those that lack a quorum.
    Doubted,
    Queued,
    /// From this operator. A call that is overdue does not count.
    Asked(usize),
}

#[derive(Debug)]
struct Found {
    handles: Vec<Handle>,
    values: Arc<Values>,
    size_bytes: usize,
}

#[derive(Debug)]
pub struct Finder {
    pub roots: Roots,
    quorum: usize,
    may_be_bad: usize,
    searches: HashMap<SearchId, Search>,
    by_name: HashMap<(Class, Handle), Vec<SearchId>>,
    last_id: u64,
    streams: PerClass<Streams>,
    queues: PerClass<FairQueue<Flow, SearchId>>,
    /// Each class ranks the operators for itself, since anyone can ask for best-effort values that have no proof.
    sources: PerClass<Sources>,
    paused: BTreeSet<(u64, SearchId)>,
    /// Those that have had the fewest rounds go first.
    doubted: PerClass<FairQueue<Flow, (u32, SearchId)>>,
    next_round_ms: u64,
    /// By name.
    found: LruCache<Handle, Found>,
    found_bytes: usize,
    accusations: Vec<Accusation>,
    /// How many of those are against each seat's present holder.
    accused: Vec<usize>,
    /// Since when payslips have had honest votes and none a quorum, and who has voted on any meanwhile.
    standstill: Option<(u64, NodeSet)>,
}

impl Finder {
    pub fn new(network: &Network) -> Self {
        let operators = network.operators.len();
        Self {
            roots: Roots::default(),
            quorum: network.operators.threshold,
            may_be_bad: operators - network.operators.threshold,
            searches: HashMap::default(),
            by_name: HashMap::default(),
            last_id: 0,
            streams: PerClass::new(|_| Streams::new(operators)),
            queues: PerClass::default(),
            sources: PerClass::new(|_| Sources::new(operators)),
            paused: BTreeSet::new(),
            doubted: PerClass::default(),
            next_round_ms: 0,
            found: LruCache::unbounded(),
            found_bytes: 0,
            accusations: Vec::new(),
            accused: vec![0; operators],
            standstill: None,
        }
    }

    /// The wrong votes that key nodes should be shown. The list only grows.
    pub fn accusations(&self) -> &[Accusation] {
        &self.accusations
    }

    pub fn leave(&mut self, id: SearchId, serial: Serial) {
        let waiters = &mut self.search(id).waiters;
        if waiters.remove(&serial) && waiters.is_empty() {
            self.end(id);
        }
    }

    /// Key nodes do not take what was found for these handles, as when a voter has lost its seat.
    pub fn distrust(&mut self, handles: &[Handle]) {
        self.found_bytes -= self.found.pop(&list_name(handles)).map_or(0, |found| found.size_bytes);
    }

    /// The calls to make now.
    pub fn poll(&mut self, now_ms: u64) -> Vec<Fetch> {
        while let Some(&(_, id)) = self.paused.first().filter(|&&(until_ms, _)| until_ms <= now_ms) {
            match self.searches[&id].accepted {
                Some(_) => self.begin_round(id),
                None => self.set_fetching(id, Fetching::Doubted),
            }
        }
        if now_ms >= self.next_round_ms && Class::ALL.iter().any(|&class| !self.doubted[class].is_empty()) {
            self.next_round_ms = now_ms + ROUND_MS;
            for class in Class::ALL {
                let mut values = 0;
                while values < DOUBTED_PER_ROUND
                    && let Some(((_, id), count)) = self.doubted[class].pop_sharing(Flow::siblings)
                {
                    values += count;
                    self.begin_round(id);
                }
            }
        }
        Class::ALL.into_iter().flat_map(|class| self.next_fetches(class, now_ms)).collect()
    }

    /// The values, if they are at hand.
    fn want(
        &mut self,
        serial: Serial,
        handles: &[Handle],
        route: Route,
        is_recorded: bool,
    ) -> Result<Arc<Values>, SearchId> {
        let (name, Route { class, flow, .. }) = (list_name(handles), route);
        // Votes take three times the bytes of a path, so they are not kept in use once there should be one.
        let is_best = |it: &&Found| !is_recorded || matches!(it.values.evidence, Acceptance::Checkpoints(_));
        if let Some(found) = self.found.get(&name).filter(is_best) {
            return Ok(found.values.clone());
        }
        let same = self.by_name.entry((class, name)).or_default();
        if let Some(id) = same.iter().copied().find(|id| self.searches[id].flow == flow) {
            self.search(id).waiters.insert(serial);
            return Err(id);
        }
        self.last_id += 1;
        same.push(self.last_id);
        let search = Search {
            handles: handles.to_vec(),
            name,
            class,
            flow,
            waiters: [serial].into(),
            want: None,
            told_before: NodeSet::default(),
            votes: Vec::new(),
            voters: NodeSet::default(),
            accepted: None,
            fetching: Fetching::Idle,
            tried: NodeSet::default(),
            tries_left: 0,
            spare_calls: 0,
            rounds: 0,
        };
        let id = self.last_id;
        self.searches.insert(id, search);
        if is_recorded {
            self.begin_round(id)
        } else {
            self.ask_for_votes(id)
        }
        Err(id)
    }

    fn search(&mut self, id: SearchId) -> &mut Search {
        self.searches.get_mut(&id).expect("a search lasts as long as a read waits for it")
    }

    /// Once a quorum has voted, every operator is worth a try.
    fn begin_round(&mut self, id: SearchId) {
        let search = self.search(id);
        search.tries_left = if search.accepted.is_some() { u8::MAX } else { TRIES };
        self.set_fetching(id, Fetching::Queued);
    }

    /// A call has not brought the values, or is overdue.
    fn try_again(&mut self, id: SearchId, now_ms: u64) {
        if self.search(id).tries_left > 0 {
            return self.set_fetching(id, Fetching::Queued);
        }
        self.set_fetching(id, Fetching::Idle);
        self.ask_for_votes(id);
        self.pause(id, now_ms);
    }

    /// While no operator has voted, none has the values, and waiting causes no traffic.
    fn pause(&mut self, id: SearchId, now_ms: u64) {
        let search = self.search(id);
        if search.fetching == Fetching::Idle && !search.votes.is_empty() {
            let doublings = if search.accepted.is_some() { 0 } else { search.rounds.min(MAX_DOUBLINGS) };
            search.rounds += 1;
            // They end together, and so share calls.
            self.set_fetching(
                id,
                Fetching::Paused((now_ms + (ROUND_MS << doublings)).next_multiple_of(ROUND_MS / 4)),
            );
        }
    }

    fn set_fetching(&mut self, id: SearchId, next: Fetching) {
        let search = self.searches.get_mut(&id).expect("only an open search fetches");
        let (queue, doubted) = (&mut self.queues[search.class], &mut self.doubted[search.class]);
        let (flow, count) = (search.flow, search.handles.len() as u64);
        match std::mem::replace(&mut search.fetching, next) {
            Fetching::Paused(until_ms) => _ = self.paused.remove(&(until_ms, id)),
            Fetching::Doubted => _ = doubted.remove(flow, (search.rounds, id)),
            Fetching::Queued => _ = queue.remove(flow, id),
            Fetching::Idle | Fetching::Asked(_) => {}
        }
        match next {
            Fetching::Paused(until_ms) => _ = self.paused.insert((until_ms, id)),
            Fetching::Doubted => doubted.push(flow, (search.rounds, id), count),
            Fetching::Queued => queue.push(flow, id, count),
            Fetching::Idle | Fetching::Asked(_) => {}
        }
    }

    /// Ends a search, and gives those who waited for it.
    fn finish(&mut self, id: SearchId, values: Values) -> (BTreeSet<Serial>, Arc<Values>) {
        let (Search { handles, name, waiters, votes, .. }, values) = (self.end(id), Arc::new(values));
        let proofs = match &values.evidence {
            Acceptance::Votes(votes) => votes.iter().map(|it| size_of_val(it) + it.path.len()).sum(),
            Acceptance::Checkpoints(paths) => paths.iter().map(|it| size_of_val(it) + it.path.len()).sum(),
            Acceptance::Listed => 0,
        };
        let size_bytes = 512 + proofs + values.ciphertexts.iter().map(|it| 64 + it.len()).sum::<usize>();
        let found = Found { handles, values: values.clone(), size_bytes };
        self.found_bytes += size_bytes;
        self.found_bytes -= self.found.put(name, found).map_or(0, |before| before.size_bytes);
        if !votes.is_empty() {
            let Vote { digest, .. } =
                Vote::on_list(&self.found.peek(&name).expect("it is new").handles, &values.digests());
            votes.into_iter().filter(|vote| vote.digest != digest).for_each(|vote| self.accuse(name, vote));
        }
        while self.found_bytes > CACHED_BYTES
            && let Some((_, oldest)) = self.found.pop_lru()
        {
            self.found_bytes -= oldest.size_bytes;
        }
        (waiters, values)
    }

    fn end(&mut self, id: SearchId) -> Search {
        self.set_fetching(id, Fetching::Idle);
        self.cancel_want(id);
        let search = self.searches.remove(&id).expect("a search ends once");
        let same = self.by_name.get_mut(&(search.class, search.name)).expect("it has a name");
        same.retain(|&other| other != id);
        if same.is_empty() {
            self.by_name.remove(&(search.class, search.name));
        }
        search
    }
}

impl RequestPool {
    /// The stream of this class to an operator has opened or ended. A new one is told of all that is wanted, so an
    /// operator that has been repaired votes again.
    pub fn on_stream(&mut self, operator: usize, class: Class, is_open: bool) {
        self.finder.streams[class].on_stream(operator, is_open);
    }

    /// The next message for an operator. Ask only when its stream has room.
    pub fn next_message(&mut self, operator: usize, class: Class, now_ms: u64) -> Option<WantResults> {
        self.finder.next_message(operator, class, now_ms)
    }

    /// Returns how many of them were an operator's first on a read. Only readers decide how many those can be.
    pub fn on_votes(&mut self, class: Class, votes: &OperatorVotes, now_ms: u64) -> u32 {
        self.finder.on_votes(class, votes, now_ms)
    }

    /// An operator's seat has a new holder.
    pub fn on_reseated(&mut self, operator: usize) {
        self.finder.on_reseated(operator);
    }

    /// The batches of a reply whose roots the ledger has to be asked for.
    pub fn unknown_roots(&self, fetch: &Fetch) -> BTreeSet<BatchId> {
        fetch.batches().filter(|&batch| self.finder.roots.get(batch).is_none()).collect()
    }

    /// `roots` must come from the ledger.
    pub fn on_fetched(&mut self, fetch: Fetch, roots: &BTreeMap<BatchId, B256>, now_ms: u64) {
        self.finder.roots.extend(roots);
        for (waiters, values) in self.finder.on_fetched(fetch, now_ms) {
            for serial in waiters {
                let entry = self.entries.get_mut(&serial).expect("only an open entry waits for values");
                // Other gateways have waited for the same operators, and so could not answer sooner either.
                if matches!(values.evidence, Acceptance::Votes(_))
                    && now_ms > entry.since_ms + self.copies[entry.route().lane()].head_start_ms()
                {
                    entry.since_ms = now_ms;
                }
                entry.values = Some(values.clone());
                self.admission.set_searching_copy(entry.route(), serial, false);
                self.go_on(serial, now_ms);
                self.review_soon(serial, now_ms);
            }
        }
    }

    /// Whether its values are likely to be in checkpoints. A contract nearly always grants a value in the block that
    /// computes it.
    pub(super) fn is_recorded(&self, Route { class, basis, .. }: Route) -> bool {
        let tier = if class == Class::BestEffort { Tier::BestEffort } else { Tier::Covered };
        match basis {
            Basis::Grant(block) => self.finder.roots.get(BatchId::new(block, tier)).is_some(),
            Basis::OldGrant => true,
            Basis::Ledger(_) => false,
        }
    }

    /// Returns whether the read has its values at once.
    pub(super) fn seek_values(&mut self, serial: Serial) -> bool {
        let is_recorded = self.is_recorded(self.entries[&serial].route());
        let entry = self.entries.get_mut(&serial).expect("only an open entry seeks values");
        match self.finder.want(serial, entry.call.way.handles(), entry.route(), is_recorded) {
            Ok(values) => entry.values = Some(values),
            Err(search) => {
                entry.phase = Phase::Searching(search);
                self.admission.set_searching_copy(
                    entry.route(),
                    serial,
                    entry.call.hedge > 0 && !is_recorded,
                );
            }
        }
        entry.values.is_some()
    }
}
