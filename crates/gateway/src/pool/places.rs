//! The gateway's memory, counted in limbs. When it is full, whoever holds the most gives way, not whoever came last.

use std::collections::{BTreeSet, HashMap};

use super::EntryId;
use super::admission::{Charge, Class, Share};
use crate::Settings;

/// Best effort may hold what it is given in this time: enough to wait for finality, and to queue for a while.
const BEST_EFFORT_SECONDS: u64 = 30;

#[derive(Debug)]
pub struct Places {
    covered: Budget,
    best_effort: Budget,
}

#[derive(Debug, Default)]
struct Budget {
    max_limbs: u64,
    limbs: u64,
    holdings: HashMap<Share, Holding>,
    by_size: BTreeSet<(u64, Share)>,
}

#[derive(Debug, Default)]
struct Holding {
    limbs: u64,
    /// The last is the newest of the lowest class.
    entries: BTreeSet<(Class, EntryId)>,
}

impl Places {
    pub fn new(settings: Settings) -> Self {
        let budget = |max_limbs| Budget { max_limbs, ..Budget::default() };
        Self {
            covered: budget(settings.open_limbs),
            best_effort: budget(settings.best_effort_limbs_per_s.get().saturating_mul(BEST_EFFORT_SECONDS)),
        }
    }

    pub fn take(&mut self, id: EntryId, charge: Charge) {
        self.budget(charge.class).change(charge.share, |holding| {
            holding.limbs += charge.limbs;
            holding.entries.insert((charge.class, id));
        });
    }

    pub fn release(&mut self, id: EntryId, charge: Charge) {
        self.budget(charge.class).change(charge.share, |holding| {
            holding.limbs -= charge.limbs;
            holding.entries.remove(&(charge.class, id));
        });
    }

    /// The entry to shed, if this class's budget is exceeded.
    pub fn excess(&mut self, class: Class) -> Option<EntryId> {
        let budget = self.budget(class);
        let (_, largest) = budget.by_size.last().filter(|_| budget.limbs > budget.max_limbs)?;
        budget.holdings[largest].entries.last().map(|&(_, id)| id)
    }

    fn budget(&mut self, class: Class) -> &mut Budget {
        if class == Class::BestEffort { &mut self.best_effort } else { &mut self.covered }
    }
}

impl Budget {
    fn change(&mut self, share: Share, change: impl FnOnce(&mut Holding)) {
        let holding = self.holdings.entry(share).or_default();
        self.by_size.remove(&(holding.limbs, share));
        self.limbs -= holding.limbs;
        change(holding);
        self.limbs += holding.limbs;
        if holding.entries.is_empty() {
            self.holdings.remove(&share);
        } else {
            self.by_size.insert((holding.limbs, share));
        }
    }
}
