//! One stream of wants: its credit, the wants that nothing is known to allow yet, and what is to be pushed to it.
//!
//! Credit is the only bound on what a caller can make a key node do. A want's credit comes back once the want has been
//! judged, and its cost paid from the caller's [`Budget`]. A want that turns out to have a less urgent class leaves a debt
//! in that class, which holds no credit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use veilpay_fair::TokenBucket;
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, Refused, Shares};
use veilpay_protocol::wire::{Answer, MAX_ASK};
use veilpay_protocol::{B256, Class, PerClass, RequestId};

use super::want::{CheckedWant, ReadPath};
use super::{Bounds, Caller, NoCredit};

/// What a gateway may have under way on its covered stream. It is about half a second of a key node's work.
const WINDOW_LIMBS: u64 = 1 << 16;
/// Somewhat more than four cores can seal.
const GATEWAY_LIMBS_PER_S: u64 = 250_000;
/// While its workers are behind, a key node gives credit this many times more slowly. It does not stop, or one
/// tenant's backlog would keep all others out.
const CONGESTION_FACTOR: u64 = 32;
const GATEWAY_BLOCKS_PER_S: u64 = 32;
const OTHERS_BLOCKS_PER_S: u64 = 2;
/// Lets a gateway catch up at once with a node that was away.
const BURST_OF_BLOCKS_S: u64 = 8;
/// So many blocks are read at once for a gateway in one class, or a slow ledger would keep it far below its rate.
const GATEWAY_LOADS: usize = 8;

/// What one caller may have done in one class, over all its streams.
pub struct Budget {
    pub limbs: TokenBucket,
    limbs_per_s: u64,
    /// Final blocks that are read again.
    pub blocks: TokenBucket,
    /// Those that are being read. The caller's streams share them, but none waits for another caller's read.
    pub loading: BTreeSet<u64>,
    max_loads: usize,
}

impl Budget {
    pub fn new(caller: Caller, class: Class, bounds: Bounds) -> Self {
        let (limbs_per_s, blocks_per_s) = match (caller, class) {
            (Caller::Other, _) => (bounds.best_effort_limbs_per_s, OTHERS_BLOCKS_PER_S),
            (_, Class::BestEffort) => (bounds.best_effort_limbs_per_s, GATEWAY_BLOCKS_PER_S),
            _ => (GATEWAY_LIMBS_PER_S, GATEWAY_BLOCKS_PER_S),
        };
        Self {
            limbs: TokenBucket::new(limbs_per_s, limbs_per_s / 8),
            limbs_per_s: limbs_per_s.max(1),
            blocks: TokenBucket::new(blocks_per_s, BURST_OF_BLOCKS_S * blocks_per_s),
            loading: BTreeSet::new(),
            max_loads: if caller == Caller::Other { 1 } else { GATEWAY_LOADS },
        }
    }

    pub fn may_load(&self) -> bool {
        self.loading.len() < self.max_loads
    }
}

/// What an unproven want waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// Its block to come.
    Head,
    /// Its block to be final.
    Finality,
    /// Its block, which is final, to be read again.
    Load,
    /// The ledger's word on its grants.
    Access,
}

/// A want that nothing is known to allow yet.
pub struct Unproven {
    pub want: CheckedWant,
    pub has_loaded: bool,
    /// The final block at which the ledger knew of no grant.
    pub denied_at: Option<u64>,
}

/// Where a want is.
pub enum Place {
    Unproven(Wait, Box<Unproven>),
    Pool(Class, ReadPath),
}

pub struct Subscriber {
    pub caller: Caller,
    pub class: Class,
    /// The block whose reading it began last.
    last_loaded: u64,
    pub is_checking: bool,
    places: BTreeMap<RequestId, Place>,
    /// The unproven wants, by the blocks that they name.
    waits: BTreeSet<(Wait, u64, RequestId)>,
    credit: i64,
    /// The credit and the cost of each judged want, by the budget that pays for it.
    unpaid: PerClass<VecDeque<(u64, u64)>>,
    /// The credit that is unpaid in each class but its own.
    borrowed: PerClass<u64>,
    outcomes: VecDeque<(RequestId, Result<Answer, Refused>)>,
}

impl Subscriber {
    pub fn new(caller: Caller, class: Class) -> Self {
        let mut unpaid = PerClass::<VecDeque<_>>::default();
        unpaid[class].push_back((window(caller, class), 0));
        Self {
            caller,
            class,
            last_loaded: 0,
            is_checking: false,
            places: BTreeMap::new(),
            waits: BTreeSet::new(),
            credit: 0,
            unpaid,
            borrowed: PerClass::default(),
            outcomes: VecDeque::new(),
        }
    }

    pub fn take_credit(&mut self, credit: u64) -> Result<(), NoCredit> {
        if self.credit <= 0 {
            return Err(NoCredit);
        }
        self.credit = self.credit.saturating_sub_unsigned(credit);
        Ok(())
    }

    /// Notes that a want has been judged, and that serving it in `class` takes `cost`.
    pub fn charge(&mut self, want: &CheckedWant, class: Class, cost: u64) {
        self.unpaid[class].push_back((want.credit, cost.max(want.credit)));
        // An insider can make an honest gateway mistake a request's class. If its credit came back at the slower
        // class's pace, so would that of all else on the stream.
        if class != self.class {
            self.borrowed[class] += want.credit;
            self.unpaid[self.class].push_back((want.credit, want.credit));
        }
    }

    /// A stream may owe another class as much as a stream of that class could.
    pub fn has_room_in(&self, class: Class) -> bool {
        self.borrowed[class] < window(self.caller, class)
    }

    pub fn place(&mut self, id: RequestId, place: Place) {
        if let Place::Unproven(wait, unproven) = &place {
            self.waits.insert((*wait, unproven.want.block, id));
        }
        self.places.insert(id, place);
    }

    pub fn take(&mut self, id: RequestId) -> Option<Place> {
        let place = self.places.remove(&id)?;
        if let Place::Unproven(wait, unproven) = &place {
            self.waits.remove(&(*wait, unproven.want.block, id));
        }
        Some(place)
    }

    /// Takes the want only if it is waiting for this.
    pub fn take_unproven(&mut self, id: RequestId, wait: Wait) -> Option<Box<Unproven>> {
        self.places.get(&id).filter(|place| matches!(place, Place::Unproven(its, _) if *its == wait))?;
        if let Some(Place::Unproven(_, unproven)) = self.take(id) { Some(unproven) } else { None }
    }

    pub fn wants(&self, id: RequestId) -> bool {
        self.places.contains_key(&id)
    }

    pub fn wanted(&self) -> Vec<RequestId> {
        self.places.keys().copied().collect()
    }

    /// Those that wait for this and name no block before `from`, the oldest block first.
    pub fn waiting(&self, wait: Wait, from: u64) -> impl Iterator<Item = &CheckedWant> {
        let waits = self.waits.range((wait, from, B256::ZERO)..).take_while(move |(its, ..)| *its == wait);
        waits.filter_map(|(.., id)| match &self.places[id] {
            Place::Unproven(_, unproven) => Some(&unproven.want),
            Place::Pool(..) => None,
        })
    }

    /// Blocks are read in rotation, so that no stream of wants for other blocks can starve one. It runs downward, since
    /// there is always a newer block.
    pub fn next_load(&mut self, loading: &BTreeSet<u64>) -> Option<u64> {
        let below = |block| {
            let mut waits = self.waits.range((Wait::Load, 0, B256::ZERO)..(Wait::Load, block, B256::ZERO));
            waits.next_back().map(|&(_, block, _)| block)
        };
        let downward = |from| std::iter::successors(below(from), |&block| below(block));
        let mut blocks = downward(self.last_loaded).chain(downward(u64::MAX));
        let block = blocks.find(|block| !loading.contains(block))?;
        self.last_loaded = block;
        Some(block)
    }

    pub fn conclude(&mut self, id: RequestId, outcome: Result<Answer, Refused>) {
        self.places.remove(&id);
        self.outcomes.push_back((id, outcome));
    }

    /// Credit comes only after all outcomes, so a subscriber that does not read cannot make them pile up.
    pub fn next_push(
        &mut self,
        budgets: &mut PerClass<Budget>,
        is_congested: impl Fn(Class) -> bool,
        now_ms: u64,
    ) -> Option<Shares> {
        let (mut push, mut size_bytes) = (Shares::default(), 0);
        while size_bytes < MAX_MESSAGE_BYTES / 2
            && push.answers.len() + push.refused.len() < MAX_ASK
            && let Some((id, outcome)) = self.outcomes.pop_front()
        {
            match outcome {
                Ok(answer) => {
                    size_bytes += answer.size_bytes();
                    push.answers.push((id, answer));
                }
                Err(refused) => push.refused.push((id, refused)),
            }
        }
        for class in Class::ALL.into_iter().filter(|_| self.outcomes.is_empty()) {
            let (limbs, factor) =
                (&mut budgets[class].limbs, if is_congested(class) { CONGESTION_FACTOR } else { 1 });
            while let Some((credit, cost)) = self.unpaid[class].pop_front_if(|_| limbs.has_any(now_ms)) {
                limbs.spend(cost * factor);
                if class == self.class {
                    push.credit += credit;
                } else {
                    self.borrowed[class] -= credit;
                }
            }
        }
        self.credit = self.credit.saturating_add_unsigned(push.credit);
        (push != Shares::default()).then_some(push)
    }

    /// Leaving does not clear a caller's debts. The next stream gets its window from its own class's budget, so that
    /// is charged for as long as this one would have taken to pay.
    pub fn settle(self, budgets: &mut PerClass<Budget>) {
        let own_per_s = budgets[self.class].limbs_per_s;
        for class in Class::ALL {
            let debt: u64 = self.unpaid[class].iter().map(|&(_, cost)| cost).sum();
            let scaled = debt.saturating_mul(own_per_s) / budgets[class].limbs_per_s;
            budgets[self.class].limbs.spend(scaled);
        }
    }
}

fn window(caller: Caller, class: Class) -> u64 {
    if caller == Caller::Other { Class::BestEffort } else { class }.part_of(WINDOW_LIMBS)
}
