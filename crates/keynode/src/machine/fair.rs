//! Sharing among grantors: [`FairQueue`] says whose turn it is, and [`Holdings`] who must give way.
//!
//! Neither looks at the order of arrival, which differs between key nodes. Within a grantor, and between
//! grantors that are level, the keys decide. So nodes that are short of time serve and shed the same requests.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use veilpay_protocol::Address;

/// An account. Anyone may ask for a grantor's public handles, so these are kept apart from its readers' requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Share {
    pub grantor: Address,
    pub is_public: bool,
}

/// Start-time fair queuing: the account that has been served least goes next, with its lowest key.
pub struct FairQueue<K> {
    accounts: HashMap<Share, Account<K>>,
    /// Each account's usage and lowest key.
    turns: BTreeSet<(u64, K, Share)>,
    /// Accounts with nothing queued, by usage. They are kept while ahead, or a pause would wipe out what they used.
    idle: BTreeSet<(u64, Share)>,
    /// The usage of the account that was served last. An idle account saves up nothing below it.
    level: u64,
}

struct Account<K> {
    usage: u64,
    costs: BTreeMap<K, u64>,
}

/// A stream of new accounts holds the level still, and must not fill the memory.
const MAX_IDLE_ACCOUNTS: usize = 4_096;

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self { accounts: HashMap::new(), turns: BTreeSet::new(), idle: BTreeSet::new(), level: 0 }
    }
}

impl<K: Copy + Ord> FairQueue<K> {
    pub fn push(&mut self, account: Share, key: K, cost: u64) {
        self.change(account, |queued| _ = queued.costs.insert(key, cost));
    }

    pub fn remove(&mut self, account: Share, key: K) {
        if self.accounts.get(&account).is_some_and(|queued| queued.costs.contains_key(&key)) {
            self.change(account, |queued| _ = queued.costs.remove(&key));
        }
    }

    /// The next key, and its cost.
    pub fn pop(&mut self) -> Option<(K, u64)> {
        let &(usage, key, account) = self.turns.first()?;
        self.level = usage;
        let cost = self.accounts[&account].costs[&key];
        self.change(account, |queued| {
            queued.costs.remove(&key);
            queued.usage += cost;
        });
        Some((key, cost))
    }

    fn change(&mut self, share: Share, change: impl FnOnce(&mut Account<K>)) {
        let account = self.accounts.entry(share).or_insert(Account { usage: 0, costs: BTreeMap::new() });
        match account.costs.keys().next() {
            Some(&first) => self.turns.remove(&(account.usage, first, share)),
            None => self.idle.remove(&(account.usage, share)),
        };
        account.usage = account.usage.max(self.level);
        change(account);
        match account.costs.keys().next() {
            Some(&first) => self.turns.insert((account.usage, first, share)),
            None => self.idle.insert((account.usage, share)),
        };
        while let Some(&(usage, idle)) = self.idle.first()
            && (usage <= self.level || self.idle.len() > MAX_IDLE_ACCOUNTS)
        {
            self.idle.pop_first();
            self.accounts.remove(&idle);
        }
    }
}

/// What each account holds of a bounded store.
pub struct Holdings<K> {
    accounts: HashMap<Share, (usize, BTreeSet<K>)>,
    /// Each account's total and highest key.
    ranking: BTreeSet<(usize, K)>,
    total: usize,
}

impl<K> Default for Holdings<K> {
    fn default() -> Self {
        Self { accounts: HashMap::new(), ranking: BTreeSet::new(), total: 0 }
    }
}

impl<K: Copy + Ord> Holdings<K> {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn of(&self, account: Share) -> usize {
        self.accounts.get(&account).map_or(0, |&(held, _)| held)
    }

    /// The highest key of the account that holds most.
    pub fn last(&self) -> Option<K> {
        self.ranking.last().map(|&(_, key)| key)
    }

    pub fn insert(&mut self, account: Share, key: K, size: usize) {
        self.change(account, |held, keys| *held += if keys.insert(key) { size } else { 0 });
    }

    pub fn remove(&mut self, account: Share, key: K, size: usize) {
        self.change(account, |held, keys| *held -= if keys.remove(&key) { size } else { 0 });
    }

    fn change(&mut self, account: Share, change: impl FnOnce(&mut usize, &mut BTreeSet<K>)) {
        let (held, keys) = self.accounts.entry(account).or_default();
        if let Some(&last) = keys.last() {
            self.ranking.remove(&(*held, last));
        }
        self.total -= *held;
        change(held, keys);
        self.total += *held;
        match keys.last() {
            Some(&last) => _ = self.ranking.insert((*held, last)),
            None => _ = self.accounts.remove(&account),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Share = Share { grantor: Address::repeat_byte(1), is_public: false };
    const B: Share = Share { grantor: Address::repeat_byte(2), is_public: false };

    fn pop(queue: &mut FairQueue<u32>, count: usize) -> Vec<u32> {
        (0..count).map_while(|_| Some(queue.pop()?.0)).collect()
    }

    #[test]
    fn accounts_get_equal_cost_and_each_is_served_in_the_order_of_its_keys() {
        let mut queue = FairQueue::default();
        (0..9).rev().for_each(|key| queue.push(A, key, 3));
        (10..19).for_each(|key| queue.push(B, key, 1));
        assert_eq!(pop(&mut queue, 8), [0, 10, 11, 12, 1, 13, 14, 15]);
    }

    #[test]
    fn a_pause_neither_saves_up_turns_nor_wipes_out_what_was_used() {
        let mut queue = FairQueue::default();
        (10..30).for_each(|key| queue.push(B, key, 1));
        pop(&mut queue, 10);
        queue.push(A, 0, 3);
        assert_eq!(pop(&mut queue, 1), [0]);
        queue.push(A, 1, 3);
        assert_eq!(pop(&mut queue, 4), [20, 21, 1, 22]);
    }
}
