//! The handles on which subscribers of one class wait for this operator's vote, and the list that they get unasked.
//!
//! A result that somebody may read goes into one list for all key nodes, so it takes one signature, and usually comes
//! before anyone has asked. Only the other results get a vote for each subscriber that wants them.
//!
//! Wants are also its demand, since a direct read leaves nothing on the ledger. Some key nodes may lie, and could have
//! any work put first. So a handle counts as demanded once more of them want it than may be bad. One of them must
//! lack its digest, or a gateway could have served payslips put first by bringing their requests again. Unless more lack it
//! than may be bad, it is only the demand of **stragglers**, which cannot put much ahead of other payslips.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::map::{HashMap, HashSet};
use veilpay_protocol::stream::{MAX_WANTED_HANDLES, WantResults};
use veilpay_protocol::wire::MAX_ASK;
use veilpay_protocol::{Block, Class, Digest, Handle, Network, Tier, Vote};
use veilpay_reads::Generations;

/// A key node's slot is its index. Strangers have those from here on.
const FIRST_STRANGER: u32 = 64;
/// Beyond these bounds, a result is not listed, and key nodes ask for it. The first covers minutes of a rush's backlog.
const MAX_EXPECTED: usize = 7 << 18;
const MAX_UNLISTED: usize = 16 * MAX_ASK;
/// Of a block with more granted results, only the marked ones are listed. Every key node would have to count every
/// operator's vote on each, though most are never read. It goes by the block, so that all operators list the same.
const MAX_GRANTED: usize = 1 << 14;

/// Those of a block's covered results that may go into lists.
pub struct Listed {
    marked: Vec<Handle>,
    granted: Vec<Handle>,
}

impl Listed {
    /// It reads the whole block, so hold no lock meanwhile.
    pub fn of(block: &Block) -> Self {
        let results_in = |readable: HashSet<&Handle>| -> Vec<Handle> {
            let results = block.batch(Tier::Covered).map(|computation| computation.result);
            results.filter(|result| readable.contains(result)).collect()
        };
        Self {
            marked: results_in(block.programs().flat_map(|program| &program.awaited).collect()),
            granted: results_in(block.permanent_grants().flat_map(|grant| &grant.handles).collect()),
        }
    }
}

/// Names one stream. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriptionId {
    slot: u32,
    serial: u64,
}

/// The stream wants more than it may, or a newer one has taken its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MustClose;

struct Subscriber {
    serial: u64,
    waiting: usize,
    unsent: BTreeMap<Handle, Digest>,
}

#[derive(Clone, Copy, Default)]
struct Waiting {
    /// A bit for each slot that waits for the handle.
    slots: u128,
    /// The key nodes among them that do not just stand by.
    lacking: u64,
}

impl Waiting {
    /// Returns whether anyone is left.
    fn leave(&mut self, bit: u128) -> bool {
        (self.slots, self.lacking) = (self.slots & !bit, self.lacking & !key_nodes_in(bit));
        self.slots != 0
    }

    fn is_demand(self, key_nodes: u32) -> bool {
        self.lacking != 0 && key_nodes_in(self.slots).count_ones() >= key_nodes
    }

    fn is_of_readers(self, key_nodes: u32) -> bool {
        self.lacking.count_ones() >= key_nodes
    }
}

pub struct Subscriptions {
    class: Class,
    key_nodes_for_demand: u32,
    wanted: HashMap<Handle, Waiting>,
    subscribers: BTreeMap<u32, Subscriber>,
    last_serial: u64,
    new_demand: BTreeSet<Handle>,
    /// The results that will be listed once they are computed, and those that wait for the next list.
    expected: Generations<Handle, ()>,
    unlisted: Vec<Vote>,
}

impl Subscriptions {
    pub fn new(network: &Network, class: Class) -> Self {
        Self {
            class,
            key_nodes_for_demand: (network.key_nodes.len() - network.key_nodes.threshold + 1) as u32,
            wanted: HashMap::default(),
            subscribers: BTreeMap::new(),
            last_serial: 0,
            new_demand: BTreeSet::new(),
            expected: Generations::new(MAX_EXPECTED),
            unlisted: Vec::new(),
        }
    }

    /// A key node's new stream replaces its old one. `None` if there are too many strangers.
    pub fn open(&mut self, key_node: Option<usize>) -> Option<SubscriptionId> {
        let free = || (FIRST_STRANGER..u128::BITS).find(|slot| !self.subscribers.contains_key(slot));
        let slot = key_node.map(|index| index as u32).or_else(free)?;
        self.vacate(slot);
        self.last_serial += 1;
        self.subscribers
            .insert(slot, Subscriber { serial: self.last_serial, waiting: 0, unsent: BTreeMap::new() });
        Some(SubscriptionId { slot, serial: self.last_serial })
    }

    pub fn close(&mut self, id: SubscriptionId) {
        if self.subscriber(id).is_some() {
            self.vacate(id.slot);
        }
    }

    /// Returns the handles for which nobody was waiting. The caller must look them up, and pass those that are
    /// computed already to [`Self::on_computed`]. So the store is searched once for a handle, and not for each key node.
    pub fn change(
        &mut self,
        id: SubscriptionId,
        WantResults { cancel, stand_by, add, .. }: &WantResults,
    ) -> Result<Vec<Handle>, MustClose> {
        let subscriber =
            self.subscribers.get_mut(&id.slot).filter(|it| it.serial == id.serial).ok_or(MustClose)?;
        let bit = 1 << id.slot;
        for handle in cancel {
            subscriber.unsent.remove(handle);
            if let Some(waiting) = self.wanted.get_mut(handle).filter(|it| it.slots & bit != 0) {
                subscriber.waiting -= 1;
                if !waiting.leave(bit) {
                    self.wanted.remove(handle);
                    self.new_demand.remove(handle);
                }
            }
        }
        let class = if id.slot < FIRST_STRANGER { self.class } else { Class::BestEffort };
        if (subscriber.waiting + subscriber.unsent.len() + stand_by.len() + add.len()) as u64
            > class.part_of(MAX_WANTED_HANDLES)
        {
            return Err(MustClose);
        }
        let mut unknown = Vec::new();
        let lacked = add.iter().map(|handle| (handle, key_nodes_in(bit)));
        for (&handle, lacking) in stand_by.iter().map(|handle| (handle, 0)).chain(lacked) {
            let waiting = self.wanted.entry(handle).or_default();
            let enough = self.key_nodes_for_demand;
            let strength = |it: &Waiting| (it.is_demand(enough), it.is_of_readers(enough));
            let before = strength(waiting);
            unknown.extend((waiting.slots == 0).then_some(handle));
            subscriber.waiting += usize::from(waiting.slots & bit == 0);
            waiting.slots |= bit;
            waiting.lacking |= lacking;
            if self.class != Class::BestEffort && strength(waiting) > before {
                self.new_demand.insert(handle);
            }
        }
        Ok(unknown)
    }

    /// Notes which results will belong in this class's lists. It must come before they are computed.
    pub fn expect(&mut self, Listed { marked, granted }: &Listed) {
        let listed = match self.class {
            Class::Covered if granted.len() <= MAX_GRANTED => granted,
            Class::Awaited | Class::Covered => marked,
            Class::BestEffort => return,
        };
        listed.iter().for_each(|&result| _ = self.expected.insert(result, ()));
    }

    /// The next list to sign. Every open stream of a key node must get it, or else be closed.
    pub fn next_list(&mut self) -> Option<Vec<Vote>> {
        let count = self.unlisted.len().min(MAX_ASK);
        (count > 0).then(|| self.unlisted.drain(..count).collect())
    }

    /// How many handles are waited for.
    pub fn wanted(&self) -> usize {
        self.wanted.len()
    }

    /// Whether [`Self::next_votes`] has something for any stream.
    pub fn has_votes(&self) -> bool {
        self.subscribers.values().any(|subscriber| !subscriber.unsent.is_empty())
    }

    /// Each subscriber that waits for one of these gets its vote, once.
    pub fn on_computed(&mut self, votes: &[Vote]) {
        for &Vote { handle, digest } in votes {
            let is_listed = self.expected.remove(&handle).is_some() && self.unlisted.len() < MAX_UNLISTED;
            self.unlisted.extend(is_listed.then_some(Vote { handle, digest }));
            let Some(Waiting { slots, .. }) = self.wanted.remove(&handle) else { continue };
            self.new_demand.remove(&handle);
            for (&slot, subscriber) in self.subscribers.iter_mut().filter(|&(slot, _)| slots >> slot & 1 == 1)
            {
                subscriber.waiting -= 1;
                if !is_listed || slot >= FIRST_STRANGER {
                    subscriber.unsent.insert(handle, digest);
                }
            }
        }
    }

    /// The next batch to sign and send. Ask only when the stream has room, and the operator has caught up.
    pub fn next_votes(&mut self, id: SubscriptionId) -> Option<Vec<Vote>> {
        let unsent = &mut self.subscriber(id)?.unsent;
        let votes = std::iter::from_fn(|| unsent.pop_first()).take(MAX_ASK);
        Some(votes.map(|(handle, digest)| Vote { handle, digest }).collect::<Vec<_>>())
            .filter(|it| !it.is_empty())
    }

    /// The handles that have come to be demanded for readers since this was last called.
    pub fn take_demand(&mut self) -> Vec<Handle> {
        self.take_new_demand(true)
    }

    /// The same for stragglers.
    pub fn take_stragglers_demand(&mut self) -> Vec<Handle> {
        self.take_new_demand(false)
    }

    fn take_new_demand(&mut self, of_readers: bool) -> Vec<Handle> {
        let is_of_readers = |handle: &Handle| {
            self.wanted.get(handle).is_some_and(|it| it.is_of_readers(self.key_nodes_for_demand))
        };
        self.new_demand.extract_if(.., |handle| is_of_readers(handle) == of_readers).collect()
    }

    /// Key nodes may see a block before this operator does, and a reorganization takes handles away for a moment.
    /// So demand for the handles that a new block covers, or pays for, counts as new.
    pub fn on_block(&mut self, handles: impl Iterator<Item = Handle>) {
        if self.class != Class::BestEffort && !self.wanted.is_empty() {
            let is_demand = |waiting: &Waiting| waiting.is_demand(self.key_nodes_for_demand);
            self.new_demand.extend(handles.filter(|handle| self.wanted.get(handle).is_some_and(is_demand)));
        }
    }

    fn subscriber(&mut self, id: SubscriptionId) -> Option<&mut Subscriber> {
        self.subscribers.get_mut(&id.slot).filter(|subscriber| subscriber.serial == id.serial)
    }

    fn vacate(&mut self, slot: u32) {
        if self.subscribers.remove(&slot).is_some_and(|subscriber| subscriber.waiting > 0) {
            self.wanted.retain(|_, waiting| waiting.leave(1 << slot));
            self.new_demand.retain(|handle| self.wanted.contains_key(handle));
        }
    }
}

fn key_nodes_in(slots: u128) -> u64 {
    (slots & ((1 << FIRST_STRANGER) - 1)) as u64
}
