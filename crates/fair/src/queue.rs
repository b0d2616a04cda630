//! Self-clocked fair queuing, after Golestani.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::num::NonZeroUsize;
use std::ops::RangeBounds;
use std::sync::OnceLock;

use foldhash::HashMap;
use lru::LruCache;

/// Items in flows. Flows are served equal cost, and each flow in the order of its keys.
///
/// By default nothing is kept of an empty flow, so any number of flows may come and go. The owner bounds the queue: it
/// removes items of the [`largest`](Self::largest) flow until the [`total`](Self::total) is small enough.
#[derive(Debug)]
pub struct FairQueue<F: Hash + Eq, K> {
    flows: HashMap<F, Flow<K>>,
    /// Each flow's first item, by the virtual time at which it would be finished.
    turns: BTreeSet<(u64, K, F)>,
    /// Each flow, by the cost that it holds. Keeping that is half of all the work, and only a full queue needs it. So
    /// it is kept only from when it is asked for until the queue is empty.
    sizes: OnceLock<BTreeSet<(u64, F)>>,
    /// The finish of the item that was served last.
    now: u64,
    total: u64,
    /// The starts of flows that were emptied before their turn came, if it [keeps their places](Self::keeping_places).
    places: Option<LruCache<F, u64>>,
}

#[derive(Debug)]
struct Flow<K> {
    /// The virtual time from which its first item waits.
    start: u64,
    held: u64,
    costs: BTreeMap<K, u64>,
}

impl<F: Hash + Eq, K> Default for FairQueue<F, K> {
    fn default() -> Self {
        let (flows, turns, sizes) = Default::default();
        Self { flows, turns, sizes, now: 0, total: 0, places: None }
    }
}

impl<F: Copy + Ord + Hash, K: Copy + Ord> FairQueue<F, K> {
    /// For a queue that can be longer than anyone waits. A flow that leaves unserved and comes back stands as if it
    /// had stayed, if it is among the last so many to leave.
    pub fn keeping_places(flows: NonZeroUsize) -> Self {
        Self { places: Some(LruCache::new(flows)), ..Self::default() }
    }

    /// A key that the flow already has is replaced.
    pub fn push(&mut self, flow: F, key: K, cost: u64) {
        self.change(flow, |flow| flow.held = flow.held + cost - flow.costs.insert(key, cost).unwrap_or(0));
    }

    /// Returns whether the item was there. Its flow is not charged for it.
    pub fn remove(&mut self, flow: F, key: K) -> bool {
        let Some(its) = self.flows.get(&flow).filter(|flow| flow.costs.contains_key(&key)) else {
            return false;
        };
        if let Some(places) = self.places.as_mut().filter(|_| its.costs.len() == 1) {
            places.put(flow, its.start);
        }
        self.change(flow, |flow| flow.held -= flow.costs.remove(&key).unwrap_or(0));
        true
    }

    /// The flow whose turn it is, and the cost of its item.
    pub fn next_turn(&self) -> Option<(F, u64)> {
        self.turns.first().map(|(_, key, flow)| (*flow, self.flows[flow].costs[key]))
    }

    /// The item whose turn it is, and its cost.
    pub fn pop(&mut self) -> Option<(K, u64)> {
        self.pop_sharing(|_| [])
    }

    /// The same, for flows that share one turn with their `siblings`. A flow pays for its item once more for each
    /// sibling that waits.
    pub fn pop_sharing<const N: usize>(&mut self, siblings: impl Fn(F) -> [F; N]) -> Option<(K, u64)> {
        self.pop_instead(self.turns.first()?.1, siblings, |_| false)
    }

    /// The same for any item of the flow whose turn it is.
    pub(crate) fn pop_instead<const N: usize>(
        &mut self,
        key: K,
        siblings: impl Fn(F) -> [F; N],
        waits_elsewhere: impl Fn(F) -> bool,
    ) -> Option<(K, u64)> {
        let &(finish, first, flow) = self.turns.first()?;
        self.now = self.now.max(finish);
        let [cost, paid] = [key, first].map(|key| self.flows[&flow].costs[&key]);
        let waiting = siblings(flow)
            .into_iter()
            .filter(|&it| self.flows.contains_key(&it) || waits_elsewhere(it))
            .count();
        let start = self.now - paid + cost * (1 + waiting as u64);
        self.change(flow, |flow| {
            flow.costs.remove(&key);
            (flow.held, flow.start) = (flow.held - cost, start);
        });
        Some((key, cost))
    }

    /// Whether no flow has anything waiting.
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// How many flows have anything waiting.
    pub fn flows(&self) -> usize {
        self.flows.len()
    }

    /// The cost of all items.
    pub fn total(&self) -> u64 {
        self.total
    }

    /// The cost of all that one flow has waiting.
    pub fn held_by(&self, flow: F) -> u64 {
        self.flows.get(&flow).map_or(0, |flow| flow.held)
    }

    /// Whether a new item would take the total beyond `limit`, and its flow would then be the one to give way.
    pub fn is_full_for(&self, flow: F, cost: u64, limit: u64) -> bool {
        let most = || self.sizes().last().map_or(0, |&(held, _)| held);
        !self.is_empty() && self.total + cost > limit && self.held_by(flow) + cost >= most()
    }

    /// The flow that holds the most.
    pub fn largest(&self) -> Option<F> {
        self.sizes().last().map(|&(_, flow)| flow)
    }

    /// A flow's keys, in the order in which they would be served.
    pub fn keys(&self, flow: F) -> impl DoubleEndedIterator<Item = K> {
        self.keys_in(flow, ..)
    }

    /// The keys within `range` that one flow has waiting, in order.
    pub fn keys_in(&self, flow: F, range: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = K> {
        self.flows.get(&flow).map(|flow| flow.costs.range(range)).into_iter().flatten().map(|(&key, _)| key)
    }

    fn sizes(&self) -> &BTreeSet<(u64, F)> {
        self.sizes.get_or_init(|| self.flows.iter().map(|(&id, flow)| (flow.held, id)).collect())
    }

    fn change(&mut self, id: F, change: impl FnOnce(&mut Flow<K>)) {
        let flow = self.flows.entry(id).or_insert_with(|| {
            let start = self.places.as_mut().and_then(|places| places.pop(&id)).unwrap_or(self.now);
            Flow { start, held: 0, costs: BTreeMap::new() }
        });
        let turn =
            |flow: &Flow<K>| flow.costs.first_key_value().map(|(&key, cost)| (flow.start + cost, key, id));
        let (turn_before, held_before) = (turn(flow), flow.held);
        change(flow);
        let (turn_after, held_after) = (turn(flow), flow.held);

        self.total = self.total + held_after - held_before;
        if let Some(sizes) = self.sizes.get_mut() {
            sizes.remove(&(held_before, id));
            sizes.extend(turn_after.map(|_| (held_after, id)));
        }
        if turn_after != turn_before {
            turn_before.inspect(|turn| _ = self.turns.remove(turn));
            self.turns.extend(turn_after);
        }
        if turn_after.is_none() {
            self.flows.remove(&id);
        }
        if self.flows.is_empty() {
            self.sizes.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pop(queue: &mut FairQueue<char, u32>, count: usize) -> Vec<u32> {
        (0..count).map_while(|_| Some(queue.pop()?.0)).collect()
    }

    #[test]
    fn flows_get_equal_cost_and_each_is_served_in_the_order_of_its_keys() {
        let mut queue = FairQueue::default();
        (20..29).rev().for_each(|key| queue.push('a', key, 3));
        (10..19).for_each(|key| queue.push('b', key, 1));
        assert_eq!(pop(&mut queue, 8), [10, 11, 12, 20, 13, 14, 15, 21]);
    }

    #[test]
    fn a_flow_gains_nothing_by_coming_late_or_by_bringing_one_wide_item_at_a_time() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|key| queue.push('b', key, 1));
        pop(&mut queue, 10);
        for (wide, before) in [(1_000, [10, 11, 12]), (1_001, [13, 14, 15])] {
            queue.push('a', wide, 3);
            assert_eq!(pop(&mut queue, 4), [&before[..], &[wide]].concat());
        }
    }

    #[test]
    fn a_place_that_is_kept_is_good_for_one_turn() {
        let mut queue = FairQueue::keeping_places(NonZeroUsize::MIN);
        (10..30).for_each(|key| queue.push('b', key, 1));
        queue.push('a', 100, 3);
        queue.remove('a', 100);
        assert_eq!(pop(&mut queue, 5), [10, 11, 12, 13, 14]);
        [101, 102].into_iter().for_each(|key| queue.push('a', key, 3));
        queue.remove('a', 102);
        assert_eq!(pop(&mut queue, 1), [101]);
        queue.push('a', 103, 3);
        assert_eq!(pop(&mut queue, 4), [15, 16, 17, 103]);
    }

    #[test]
    fn the_largest_flow_is_the_one_that_holds_the_most_cost_and_not_the_most_items() {
        let mut queue = FairQueue::default();
        (0..5).for_each(|key| queue.push('a', key, 1));
        (5..7).for_each(|key| queue.push('b', key, 4));
        assert_eq!((queue.largest(), queue.keys('b').collect(), queue.total()), (Some('b'), vec![5, 6], 13));
        assert!(queue.remove('b', 6) && !queue.remove('b', 6));
        assert_eq!((queue.largest(), queue.held_by('b')), (Some('a'), 4));
    }

    proptest! {
        #[test]
        fn whatever_is_pushed_and_not_removed_comes_out_once_and_leaves_nothing_behind(
            steps in prop::collection::vec((0..3_u8, 0..40_u32, 0..9_u64), 0..200),
        ) {
            let (mut queue, mut held) = (FairQueue::default(), BTreeMap::new());
            for (step, key, cost) in steps {
                match step {
                    0 => prop_assert_eq!(queue.remove(key % 5, key), held.remove(&key).is_some()),
                    1 => {
                        queue.push(key % 5, key, cost);
                        held.insert(key, cost);
                    }
                    _ => match queue.pop() {
                        Some((key, cost)) => prop_assert_eq!(held.remove(&key), Some(cost)),
                        None => prop_assert!(held.is_empty()),
                    },
                }
                prop_assert_eq!(queue.total(), held.values().sum::<u64>());
            }
            prop_assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<BTreeMap<_, _>>(), held);
            prop_assert!(queue.flows.is_empty() && queue.sizes().is_empty());
        }
    }
}
