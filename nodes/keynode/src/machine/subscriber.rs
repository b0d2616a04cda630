//! One stream of wants: its credit, the wants that nothing is known to allow yet, and what is to be pushed to it.
//!
//! Credit is the only bound on what a caller can make a key node do. A want's credit comes back once the want has been
//! judged, and its cost paid from the caller's [`Budget`]. A want that turns out to have a less urgent class leaves a debt
//! in that class, which holds no credit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use veilpay_protocol::stream::{MAX_MESSAGE_BYTES, Refused, Shares};
use veilpay_protocol::wire::{Answer, MAX_ASK};
use veilpay_protocol::{B256, Class, PerClass, RequestId, Requested, SignedRequest, cost_of_reading};
use veilpay_reads::Flow;

use super::budget::{Borrower, Budget, Debt, Width};
use super::want::{Basis, CheckedWant, ReadPath};
use super::{Caller, NoCredit, SubscriberId};

/// What a gateway may have under way on its covered stream. It is about half a second of a key node's work.
const WINDOW_LIMBS: u64 = 1 << 16;
/// On a busy stream, so much credit waits so long for the next outcome, and thus takes no message of its own.
const UNANNOUNCED_LIMBS: u64 = WINDOW_LIMBS / 16;
const UNANNOUNCED_MS: u64 = 50;
/// Keeps one check within the gas that ledger clients allow an `eth_call`.
const LIMBS_PER_CHECK: u64 = 4_096;

/// What an unproven want waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// Its block to come.
    Head,
    /// Its block to be final.
    Finality,
    /// Its block, which is final, to be read again.
    Load,
    /// Its turn to be held against the ledger's access list.
    Access,
    /// The ledger's reply to that.
    Verdict,
    /// The ledger's roots for the values that came with it.
    Roots,
}

/// A want that nothing is known to allow yet.
pub struct Unproven {
    pub want: CheckedWant,
    pub has_loaded: bool,
    /// How often the ledger did not give its block.
    pub failed_loads: u8,
    /// The final block at which the ledger knew of no grant.
    pub denied_at: Option<u64>,
}

/// Where a want is.
pub enum Place {
    Unproven(Wait, Box<Unproven>),
    Pool {
        class: Class,
        path: ReadPath,
        omits_ciphertexts: bool,
    },
    /// Answered, but another gateway has a head start.
    Held {
        until_ms: u64,
        answer: Box<Answer>,
    },
}

pub struct Subscriber {
    id: SubscriberId,
    pub caller: Caller,
    pub class: Class,
    /// The block whose reading it began last.
    last_loaded: u64,
    pub is_checking: bool,
    pub is_asking_roots: bool,
    places: BTreeMap<RequestId, Place>,
    /// The unproven wants, by the blocks that they name.
    waits: BTreeSet<(Wait, u64, RequestId)>,
    held: BTreeSet<(u64, RequestId)>,
    credit: i64,
    /// Credit that has been paid for, and is yet to be pushed.
    earned: u64,
    pushed_ms: u64,
    /// The credit that is unpaid in each class but its own.
    borrowed: PerClass<HashMap<Borrower, u64>>,
    outcomes: VecDeque<(RequestId, Result<Answer, Refused>)>,
}

impl Subscriber {
    pub fn new(id: SubscriberId, caller: Caller, class: Class, budget: &mut Budget) -> Self {
        budget.open(id, window(caller, class));
        Self {
            id,
            caller,
            class,
            last_loaded: 0,
            is_checking: false,
            is_asking_roots: false,
            places: BTreeMap::new(),
            waits: BTreeSet::new(),
            held: BTreeSet::new(),
            credit: 0,
            earned: 0,
            pushed_ms: 0,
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

    /// Notes that a want has been judged, and the class and the request that it is served as, if it is.
    pub fn charge(
        &mut self,
        budgets: &mut PerClass<Budget>,
        want: &CheckedWant,
        served: Option<(Class, &Requested)>,
    ) {
        let own = Debt {
            stream: self.id,
            credit: want.credit,
            cost: want.credit,
            width: Width::Narrow,
            borrower: None,
        };
        let Some((class, request)) = served else { return budgets[self.class].owe(own) };
        let width = Width::of(class, Flow::of(request));
        let mut debt = Debt { cost: cost_of_reading(&request.handles).max(want.credit), width, ..own };
        // An insider can make an honest gateway mistake a request's class. If its credit came back at the slower
        // class's pace, so would that of all else on the stream.
        if class != self.class {
            debt.borrower = self.borrower(class, request);
            *self.borrowed[class].entry(debt.borrower).or_default() += want.credit;
            budgets[self.class].owe(own);
            budgets[class].lend(debt);
        } else {
            budgets[class].owe(debt);
        }
    }

    /// The budget of this class has paid one of the stream's debts.
    pub fn on_paid(&mut self, class: Class, debt: &Debt) {
        if class == self.class {
            self.earned += debt.credit;
        } else if let Some(owed) = self.borrowed[class].remove(&debt.borrower)
            && owed > debt.credit
        {
            self.borrowed[class].insert(debt.borrower, owed - debt.credit);
        }
    }

    /// Those who owe another class have equal parts of what a stream of that class could owe.
    pub fn has_room_in(&self, class: Class, request: &Requested) -> bool {
        let borrowed = &self.borrowed[class];
        borrowed.is_empty()
            || borrowed
                .get(&self.borrower(class, request))
                .is_none_or(|owed| owed * (borrowed.len() as u64) < window(self.caller, class))
    }

    fn borrower(&self, class: Class, request: &Requested) -> Borrower {
        (self.caller != Caller::Other && class != Class::BestEffort).then(|| Flow::of(request))
    }

    pub fn place(&mut self, id: RequestId, place: Place) {
        match &place {
            Place::Unproven(wait, unproven) => _ = self.waits.insert((*wait, unproven.want.block, id)),
            Place::Held { until_ms, .. } => _ = self.held.insert((*until_ms, id)),
            Place::Pool { .. } => {}
        }
        self.places.insert(id, place);
    }

    pub fn take(&mut self, id: RequestId) -> Option<Place> {
        let place = self.places.remove(&id)?;
        match &place {
            Place::Unproven(wait, unproven) => _ = self.waits.remove(&(*wait, unproven.want.block, id)),
            Place::Held { until_ms, .. } => _ = self.held.remove(&(*until_ms, id)),
            Place::Pool { .. } => {}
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

    pub fn unproven(&self) -> usize {
        self.waits.len()
    }

    pub fn unsent(&self) -> usize {
        self.outcomes.len()
    }

    pub fn wanted(&self) -> Vec<RequestId> {
        self.places.keys().copied().collect()
    }

    /// Those that wait for this and name no block before `from`, the oldest block first.
    pub fn waiting(&self, wait: Wait, from: u64) -> impl Iterator<Item = &CheckedWant> {
        let waits = self.waits.range((wait, from, B256::ZERO)..).take_while(move |(its, ..)| *its == wait);
        waits.filter_map(|(.., id)| match &self.places[id] {
            Place::Unproven(_, unproven) => Some(&unproven.want),
            Place::Pool { .. } | Place::Held { .. } => None,
        })
    }

    /// The requests of one access check. Their wants then wait for its verdict.
    pub fn next_check(&mut self) -> Vec<(RequestId, Arc<SignedRequest>, Option<u64>)> {
        let (mut requests, mut limbs) = (Vec::new(), 0);
        while limbs < LIMBS_PER_CHECK {
            let Some(id) = self.waiting(Wait::Access, 0).next().map(|want| want.id) else { break };
            let unproven = self.take_unproven(id, Wait::Access).expect("it waits for that");
            requests.push(match &unproven.want.basis {
                Basis::Grants(signed, _) => (id, signed.clone(), None),
                Basis::Shared(signed) => (id, signed.clone(), Some(unproven.want.block)),
                Basis::Ledger | Basis::Nothing => unreachable!("the ledger's state can allow neither"),
            });
            limbs += unproven.want.credit;
            self.place(id, Place::Unproven(Wait::Verdict, unproven));
        }
        requests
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

    /// An answer that is held is never sent if its want is cancelled meanwhile.
    pub fn conclude(
        &mut self,
        id: RequestId,
        mut outcome: Result<Answer, Refused>,
        held_until_ms: Option<u64>,
    ) {
        if let Some(Place::Pool { omits_ciphertexts: true, .. }) = self.places.remove(&id) {
            outcome.iter_mut().for_each(Answer::omit_ciphertexts);
        }
        match (outcome, held_until_ms) {
            (Ok(answer), Some(until_ms)) => self.place(id, Place::Held { until_ms, answer: answer.into() }),
            (outcome, _) => self.outcomes.push_back((id, outcome)),
        }
    }

    /// Credit comes only after all outcomes, so a subscriber that does not read cannot make them pile up.
    pub fn next_push(&mut self, now_ms: u64) -> Option<Shares> {
        while let Some(&(_, id)) = self.held.first().filter(|(until_ms, _)| *until_ms <= now_ms)
            && let Some(Place::Held { answer, .. }) = self.take(id)
        {
            self.outcomes.push_back((id, Ok(*answer)));
        }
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
        let has_plenty = self.credit.saturating_add_unsigned(UNANNOUNCED_LIMBS) > WINDOW_LIMBS as i64;
        let may_wait = has_plenty && push == Shares::default() && now_ms < self.pushed_ms + UNANNOUNCED_MS;
        if self.outcomes.is_empty() && !may_wait {
            push.credit = std::mem::take(&mut self.earned);
        }
        self.credit = self.credit.saturating_add_unsigned(push.credit);
        (push != Shares::default()).then_some(push).inspect(|_| self.pushed_ms = now_ms)
    }

    /// Leaving does not clear a caller's debts. The next stream gets its window from its own class's budget, so that
    /// is charged for as long as this one would have taken to pay.
    pub fn settle(self, budgets: &mut PerClass<Budget>) {
        for class in Class::ALL {
            let (cost, per_s) = (budgets[class].write_off(self.id), budgets[class].limbs_per_s);
            budgets[self.class].spend_time_of(cost, per_s);
        }
    }
}

fn window(caller: Caller, class: Class) -> u64 {
    if caller == Caller::Other { Class::BestEffort } else { class }.part_of(WINDOW_LIMBS)
}
