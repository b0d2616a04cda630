//! The lists of handles on which subscribers of one class wait for this operator's vote, and the votes that key nodes get
//! unasked.
//!
//! A marked result goes into one batch for all key nodes, so that no gateway need bring them a payslip's votes. Any other
//! vote goes only to those who want it, and covers all the handles of a read.
//!
//! Gateways' wants are also the operator's demand, since a direct read leaves nothing on the ledger. A gateway may lie,
//! but demand only raises work that a quota has paid for, within its sponsor's turns. The exception is an operator that
//! comes back: payslips that were served long ago would stand ahead of new ones. So for marks from before it caught up,
//! each gateway has an allowance. Beyond that its demand is that of **stragglers**, which joins the back of the line.

use std::collections::BTreeMap;

use alloy_primitives::map::{HashMap, HashSet};
use smallvec::SmallVec;
use veilpay_protocol::stream::{MAX_WANTED_HANDLES, WantResults};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Block, Class, Digest, Handle, MAX_REQUEST_HANDLES, Seat, Tier, Vote, list_name};
use veilpay_reads::Generations;

/// Beyond these bounds, a result is not listed, and gateways bring its votes. The first covers minutes of a rush's backlog.
const MAX_EXPECTED: usize = 7 << 18;
const MAX_UNLISTED: usize = 16 * MAX_ASK;
/// A gateway's allowance grows by a payslip for each slot with each block, and by so many blocks' worth at most. That is
/// about what it has waiting for finality at a peak.
const ALLOWANCE_BLOCKS: u64 = 8;

/// A block's covered results that are marked.
pub struct Listed(Vec<Handle>);

impl Listed {
    /// It reads the whole block, so hold no lock meanwhile.
    pub fn of(block: &Block) -> Self {
        let marked: HashSet<&Handle> = block.programs().flat_map(|program| &program.awaited).collect();
        let results = block.batch(Tier::Covered).map(|computation| computation.result);
        Self(results.filter(|result| marked.contains(result)).collect())
    }
}

/// Names one stream. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriptionId(u64);

/// The stream wants more than it may, or a list that no read could have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MustClose;

/// What gateways have come to wait for.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Demand {
    pub of_readers: Vec<Handle>,
    pub of_stragglers: Vec<Handle>,
}

#[derive(Default)]
struct Subscriber {
    gateway: Option<usize>,
    /// The serial number of each list that it waits for, by name.
    lists: HashMap<Handle, u64>,
    /// Of those lists.
    handles: usize,
    unsent: BTreeMap<Handle, Digest>,
}

struct List {
    subscriber: SubscriptionId,
    name: Handle,
    handles: Vec<Handle>,
    digests: Vec<Option<Digest>>,
}

/// The lists that lack one handle.
#[derive(Default)]
struct Lacking {
    count: usize,
    /// In order. Up to about half may be of lists that are gone.
    serials: SmallVec<[u64; 2]>,
}

pub struct Subscriptions {
    class: Class,
    slots: u64,
    subscribers: BTreeMap<SubscriptionId, Subscriber>,
    lists: HashMap<u64, List>,
    wanted: HashMap<Handle, Lacking>,
    last_serial: u64,
    new_demand: HashSet<Handle>,
    old_marks: Generations<Handle, ()>,
    /// What each gateway has used of its allowance.
    spent: BTreeMap<usize, u64>,
    /// The results that will be listed once they are computed, and those that wait for the next list.
    expected: Generations<Handle, ()>,
    unlisted: Vec<Vote>,
}

impl Subscriptions {
    /// For an operator with so many slots.
    pub fn new(class: Class, slots: u64) -> Self {
        Self {
            class,
            slots,
            subscribers: BTreeMap::new(),
            lists: HashMap::default(),
            wanted: HashMap::default(),
            last_serial: 0,
            new_demand: HashSet::default(),
            old_marks: Generations::new(MAX_EXPECTED),
            spent: BTreeMap::new(),
            expected: Generations::new(MAX_EXPECTED),
            unlisted: Vec::new(),
        }
    }

    /// The caller bounds how many streams each seat has.
    pub fn open(&mut self, seat: Option<Seat>) -> SubscriptionId {
        self.last_serial += 1;
        let id = SubscriptionId(self.last_serial);
        let gateway = if let Some(Seat::Gateway(index)) = seat { Some(index) } else { None };
        self.subscribers.insert(id, Subscriber { gateway, ..Subscriber::default() });
        id
    }

    pub fn close(&mut self, id: SubscriptionId) {
        let lists = self.subscribers.remove(&id).map(|subscriber| subscriber.lists);
        lists.into_iter().flatten().for_each(|(_, serial)| _ = self.remove(serial));
    }

    /// Returns the handles for which nobody was waiting. The caller must look them up, and pass those that are
    /// computed already to [`Self::on_computed`].
    pub fn change(
        &mut self,
        id: SubscriptionId,
        WantResults { cancel, add }: WantResults,
    ) -> Result<Vec<Handle>, MustClose> {
        let gateway = self.subscribers.get(&id).ok_or(MustClose)?.gateway;
        for name in cancel {
            let subscriber = self.subscriber(id);
            subscriber.unsent.remove(&name);
            subscriber.lists.get(&name).copied().map(|serial| self.remove(serial));
        }
        // A gateway's streams share its bound.
        let own = self
            .subscribers
            .iter()
            .filter(|(its, it)| **its == id || gateway.is_some() && it.gateway == gateway);
        let held =
            own.map(|(_, it)| it.handles + it.unsent.len()).chain(add.iter().map(Vec::len)).sum::<usize>();
        let class = if gateway.is_some() { self.class } else { Class::BestEffort };
        if held as u64 > class.part_of(MAX_WANTED_HANDLES)
            || add.iter().any(|list| !(1..=MAX_REQUEST_HANDLES).contains(&list.len()))
        {
            return Err(MustClose);
        }
        let mut unknown = Vec::new();
        for handles in add {
            self.last_serial += 1;
            let (serial, name, subscriber) = (self.last_serial, list_name(&handles), self.subscriber(id));
            if *subscriber.lists.entry(name).or_insert(serial) != serial {
                continue;
            }
            subscriber.handles += handles.len();
            for handle in distinct(&handles).map(|at| handles[at]) {
                let lacking = self.wanted.entry(handle).or_default();
                unknown.extend((lacking.count == 0).then_some(handle));
                lacking.count += 1;
                lacking.serials.push(serial);
            }
            self.new_demand.extend(handles.iter().filter(|_| class != Class::BestEffort));
            self.lists
                .insert(serial, List { subscriber: id, name, digests: vec![None; handles.len()], handles });
        }
        Ok(unknown)
    }

    /// Notes a block's marks, before they are computed. `is_new` unless the operator is still catching up.
    pub fn expect(&mut self, Listed(marked): &Listed, is_new: bool) {
        if is_new {
            self.spent.values_mut().for_each(|spent| *spent = spent.saturating_sub(self.slots));
        } else if self.class != Class::BestEffort {
            marked.iter().for_each(|&result| _ = self.old_marks.insert(result, ()));
        }
        if self.class == Class::Awaited {
            marked.iter().for_each(|&result| _ = self.expected.insert(result, ()));
        }
    }

    /// The next list to sign, which every key node should get.
    pub fn next_list(&mut self) -> Option<Vec<Vote>> {
        let count = self.unlisted.len().min(MAX_ASK);
        (count > 0).then(|| self.unlisted.drain(..count).collect())
    }

    /// How many handles are waited for.
    pub fn wanted(&self) -> usize {
        self.wanted.len()
    }

    pub fn is_wanted(&self, handle: Handle) -> bool {
        self.wanted.contains_key(&handle)
    }

    /// Whether [`Self::next_votes`] has something for any stream.
    pub fn has_votes(&self) -> bool {
        self.subscribers.values().any(|subscriber| !subscriber.unsent.is_empty())
    }

    /// Each list that these complete gets its vote, once.
    pub fn on_computed(&mut self, votes: &[Vote]) {
        for &vote @ Vote { handle, digest } in votes {
            let is_listed = self.expected.remove(&handle).is_some() && self.unlisted.len() < MAX_UNLISTED;
            self.unlisted.extend(is_listed.then_some(vote));
            let Some(lacking) = self.wanted.remove(&handle) else { continue };
            self.new_demand.remove(&handle);
            for serial in lacking.serials {
                let Some(List { handles, digests, .. }) = self.lists.get_mut(&serial) else { continue };
                let places = handles.iter().zip(&mut *digests).filter(|(its, _)| **its == handle);
                places.for_each(|(_, place)| *place = Some(digest));
                if digests.iter().all(Option::is_some) {
                    let digests = Vec::from_iter(digests.iter().flatten().copied());
                    let List { subscriber, handles, .. } = self.remove(serial);
                    let Vote { handle, digest } = Vote::on_list(&handles, &digests);
                    self.subscriber(subscriber).unsent.insert(handle, digest);
                }
            }
        }
    }

    /// The next batch to sign and send. Ask only when the stream has room, and the operator has caught up.
    pub fn next_votes(&mut self, id: SubscriptionId) -> Option<Vec<Vote>> {
        let unsent = &mut self.subscribers.get_mut(&id)?.unsent;
        let votes = std::iter::from_fn(|| unsent.pop_first()).take(MAX_ASK);
        Some(votes.map(|(handle, digest)| Vote { handle, digest }).collect::<Vec<_>>())
            .filter(|it| !it.is_empty())
    }

    /// What has come to be demanded since this was last called.
    pub fn take_demand(&mut self) -> Demand {
        let (mut demand, allowance) = (Demand::default(), ALLOWANCE_BLOCKS * self.slots);
        let mut handles = Vec::from_iter(std::mem::take(&mut self.new_demand));
        handles.sort_unstable();
        for handle in handles {
            let serials = self.wanted.get(&handle).into_iter().flat_map(|lacking| &lacking.serials);
            let mut gateways = serials
                .filter_map(|serial| self.subscribers[&self.lists.get(serial)?.subscriber].gateway)
                .peekable();
            if gateways.peek().is_none() {
                continue;
            }
            let mut pays = |gateway| {
                let spent = self.spent.entry(gateway).or_default();
                (*spent < allowance).then(|| *spent += 1).is_some()
            };
            match self.old_marks.get(&handle).is_none() || gateways.any(&mut pays) {
                true => demand.of_readers.push(handle),
                false => demand.of_stragglers.push(handle),
            }
        }
        demand
    }

    /// Gateways may see a block before this operator does, and a reorganization takes handles away for a moment.
    /// So demand for the handles that a new block covers, or pays for, counts as new.
    pub fn on_block(&mut self, handles: impl Iterator<Item = Handle>) {
        if self.class != Class::BestEffort && !self.wanted.is_empty() {
            self.new_demand.extend(handles.filter(|handle| self.wanted.contains_key(handle)));
        }
    }

    fn subscriber(&mut self, id: SubscriptionId) -> &mut Subscriber {
        self.subscribers.get_mut(&id).expect("a stream's lists go with it")
    }

    fn remove(&mut self, serial: u64) -> List {
        let list = self.lists.remove(&serial).expect("a list is removed once");
        if let Some(subscriber) = self.subscribers.get_mut(&list.subscriber) {
            subscriber.lists.remove(&list.name);
            subscriber.handles -= list.handles.len();
        }
        for handle in
            distinct(&list.handles).filter(|&at| list.digests[at].is_none()).map(|at| &list.handles[at])
        {
            let Lacking { count, serials } = self.wanted.get_mut(handle).expect("it was lacked");
            *count -= 1;
            if *count == 0 {
                self.wanted.remove(handle);
                self.new_demand.remove(handle);
            } else if serials.len() > 2 * *count {
                serials.retain(|serial| self.lists.contains_key(serial));
                serials.shrink_to_fit();
            }
        }
        list
    }
}

/// The first place of each handle.
fn distinct(handles: &[Handle]) -> impl Iterator<Item = usize> {
    (0..handles.len()).filter(|&at| !handles[..at].contains(&handles[at]))
}
