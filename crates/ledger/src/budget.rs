//! Something scarce that no one address can use up.
//!
//! A caller may hold no more than it leaves free, so one caller gets half and n callers leave 1/(n+1).
//! Switches share their buffers in this way, under the name of dynamic thresholds.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Clone)]
pub struct Budget(Arc<Mutex<Books>>);

struct Books {
    free: usize,
    held: HashMap<IpAddr, usize>,
}

/// Some of one caller's holdings, given back when it is dropped.
pub struct Charge {
    budget: Budget,
    caller: IpAddr,
    amount: usize,
}

impl Budget {
    pub fn new(free: usize) -> Self {
        Self(Arc::new(Mutex::new(Books { free, held: HashMap::new() })))
    }

    pub fn charge_to(&self, caller: IpAddr) -> Charge {
        Charge { budget: self.clone(), caller, amount: 0 }
    }

    #[cfg(test)]
    pub fn free(&self) -> usize {
        self.0.lock().free
    }
}

impl Charge {
    #[must_use = "the caller may have had its share"]
    pub fn add(&mut self, amount: usize) -> bool {
        if amount == 0 {
            return true;
        }
        let books = &mut *self.budget.0.lock();
        let held = books.held.get(&self.caller).unwrap_or(&0) + amount;
        let Some(free) = books.free.checked_sub(amount).filter(|free| held <= *free) else { return false };
        books.free = free;
        books.held.insert(self.caller, held);
        self.amount += amount;
        true
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let books = &mut *self.budget.0.lock();
        books.free += self.amount;
        if let Some(held) = books.held.remove(&self.caller).filter(|held| *held > self.amount) {
            books.held.insert(self.caller, held - self.amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_caller_leaves_as_much_as_it_takes_and_gives_it_all_back() {
        let budget = Budget::new(64);
        let take_all = |host| {
            let mut charge = budget.charge_to([10, 0, 0, host].into());
            while charge.add(1) {}
            charge
        };
        let charges = [1, 1, 2, 3].map(take_all);
        assert_eq!(charges.each_ref().map(|charge| charge.amount), [32, 0, 16, 8]);
        drop(charges);
        assert_eq!((budget.free(), budget.0.lock().held.len()), (64, 0));
    }
}
