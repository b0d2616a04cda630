//! A fair queue whose flows are each shared by many members.

use std::collections::BTreeSet;
use std::hash::Hash;

use foldhash::HashMap;

use crate::FairQueue;

/// A member crowds its flow if it has several items, and over one in so many of all.
const CROWDING_DIVISOR: usize = 16;

/// Flows take turns as in a [`FairQueue`]. A flow's turns go alternately to its first key, and to the first key of the
/// member that has the fewest items.
///
/// So no member's flood stands ahead of the others, and no item waits over twice as many turns as the order of keys
/// would have it. Equal turns for all members would starve one that has many items for as long as new ones keep coming.
#[derive(Debug)]
pub struct MemberQueue<F: Hash + Eq, M, K> {
    queue: FairQueue<F, (K, M)>,
    members: HashMap<F, Members<M, K>>,
}

#[derive(Debug)]
struct Members<M, K> {
    keys: HashMap<M, BTreeSet<K>>,
    /// By how many keys each has, and then by its first.
    by_size: BTreeSet<(usize, K, M)>,
    items: usize,
    is_smallest_next: bool,
}

impl<F: Hash + Eq, M, K> Default for MemberQueue<F, M, K> {
    fn default() -> Self {
        Self { queue: FairQueue::default(), members: HashMap::default() }
    }
}

impl<F: Copy + Ord + Hash, M: Copy + Ord + Hash, K: Copy + Ord> MemberQueue<F, M, K> {
    /// The same items, in the order of their keys alone.
    pub fn by_key(&self) -> &FairQueue<F, (K, M)> {
        &self.queue
    }

    /// A key that the member already has is replaced.
    pub fn push(&mut self, flow: F, member: M, key: K, cost: u64) {
        self.queue.push(flow, (key, member), cost);
        self.change(flow, member, |keys| keys.insert(key));
    }

    /// Returns whether the item was there. Its flow is not charged for it.
    pub fn remove(&mut self, flow: F, member: M, key: K) -> bool {
        self.queue.remove(flow, (key, member)) && self.change(flow, member, |keys| keys.remove(&key))
    }

    /// The item whose turn it is.
    pub fn pop(&mut self) -> Option<K> {
        self.pop_sharing(|_| [], |_| false)
    }

    /// See [`FairQueue::pop_sharing`]. Here a sibling may also be waiting in another queue.
    pub fn pop_sharing<const N: usize>(
        &mut self,
        siblings: impl Fn(F) -> [F; N],
        waits_elsewhere: impl Fn(F) -> bool,
    ) -> Option<K> {
        let (flow, _) = self.queue.next_turn()?;
        let Members { by_size, is_smallest_next, .. } = self.members.get_mut(&flow)?;
        let (key, member) = match by_size.first()? {
            &(_, key, member) if *is_smallest_next => (key, member),
            _ => self.queue.keys(flow).next()?,
        };
        *is_smallest_next = !*is_smallest_next;
        self.queue.pop_instead((key, member), siblings, waits_elsewhere);
        self.change(flow, member, |keys| keys.remove(&key));
        Some(key)
    }

    /// The item that a flow gives up first: the last of the member that crowds it most, or else the last of all.
    pub fn first_to_go(&self, flow: F) -> Option<K> {
        match self.crowder(flow) {
            Some(member) => self.members[&flow].keys[&member].last().copied(),
            None => self.queue.keys(flow).next_back().map(|(key, _)| key),
        }
    }

    /// Whether a new item would stay, if its flow then had to give one up.
    pub fn would_displace(&self, flow: F, member: M, key: K) -> bool {
        self.first_to_go(flow).is_some_and(|other| key < other)
            || self.crowder(flow).is_some() && !self.members[&flow].is_crowded_by(member)
    }

    fn crowder(&self, flow: F) -> Option<M> {
        let members = self.members.get(&flow)?;
        members.by_size.last().map(|&(.., member)| member).filter(|&member| members.is_crowded_by(member))
    }

    fn change(&mut self, flow: F, member: M, change: impl FnOnce(&mut BTreeSet<K>) -> bool) -> bool {
        let members = self.members.entry(flow).or_insert_with(|| {
            let (keys, by_size) = Default::default();
            Members { keys, by_size, items: 0, is_smallest_next: false }
        });
        let keys = members.keys.entry(member).or_default();
        let rank = |keys: &BTreeSet<K>| keys.first().map(|&first| (keys.len(), first, member));
        rank(keys).inspect(|before| _ = members.by_size.remove(before));
        members.items -= keys.len();
        let has_changed = change(keys);
        members.items += keys.len();
        members.by_size.extend(rank(keys));
        if members.items == 0 {
            self.members.remove(&flow);
        } else if keys.is_empty() {
            members.keys.remove(&member);
        }
        has_changed
    }
}

impl<M: Hash + Eq, K> Members<M, K> {
    fn is_crowded_by(&self, member: M) -> bool {
        self.keys.get(&member).is_some_and(|keys| keys.len() > (self.items / CROWDING_DIVISOR).max(1))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type Queue = MemberQueue<char, u32, u32>;

    fn pop(queue: &mut Queue, count: usize) -> Vec<u32> {
        (0..count).map_while(|_| queue.pop()).collect()
    }

    #[test]
    fn a_member_with_many_items_has_every_second_turn_however_many_others_keep_coming() {
        let mut queue = Queue::default();
        (0..100).for_each(|key| queue.push('a', 0, key, 1));
        (100..200).for_each(|key| queue.push('a', key, key, 1));
        assert_eq!(pop(&mut queue, 6), [0, 100, 1, 101, 2, 102]);
    }

    #[test]
    fn a_flow_pays_for_the_item_that_goes_and_not_for_its_first() {
        let mut queue = Queue::default();
        (0..1_000).for_each(|key| queue.push('a', 0, key, 1));
        (1_000..1_100).for_each(|key| queue.push('a', key, key, 9));
        (2_000..3_000).for_each(|key| queue.push('b', 0, key, 1));
        assert_eq!(pop(&mut queue, 120).iter().filter(|&&key| key >= 2_000).count(), 100);
    }

    #[test]
    fn only_a_member_that_crowds_its_flow_gives_way_to_a_later_item() {
        let mut queue = Queue::default();
        (0..5).for_each(|key| queue.push('a', 0, key, 1));
        (5..50).for_each(|key| queue.push('a', key, key, 1));
        let verdicts =
            |it: &Queue| (it.first_to_go('a'), [0, 999].map(|who| it.would_displace('a', who, 999)));
        assert_eq!(verdicts(&queue), (Some(4), [false, true]));
        (50..100).for_each(|key| queue.push('a', key, key, 1));
        assert_eq!(verdicts(&queue), (Some(99), [false, false]));
    }

    proptest! {
        #[test]
        fn each_item_that_is_not_removed_comes_out_once_and_within_twice_its_place(
            items in prop::collection::btree_map(0..200_u32, (0..9_u32, any::<bool>()), 0..100),
        ) {
            let (mut queue, mut kept) = (Queue::default(), Vec::new());
            items.iter().for_each(|(&key, &(member, _))| queue.push('a', member, key, 1));
            for (key, (member, stays)) in items {
                if stays { kept.push(key) } else { prop_assert!(queue.remove('a', member, key)) }
            }
            let popped = pop(&mut queue, usize::MAX);
            prop_assert!(popped.len() == kept.len() && queue.members.is_empty());
            for (place, key) in kept.iter().enumerate() {
                prop_assert!(popped.iter().take(2 * place + 1).any(|it| it == key));
            }
        }
    }
}
