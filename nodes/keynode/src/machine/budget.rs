//! What one caller may have a key node do in one class, over all its streams.
//!
//! A budget pays its debts in the order in which they were made, whichever stream made them, so no stream can take all
//! of it. Debts from other classes' streams get half, while its own wait too.

use std::collections::{BTreeSet, VecDeque};

use veilpay_fair::TokenBucket;
use veilpay_protocol::Class;
use veilpay_reads::Flow;

use super::{Bounds, Caller, SubscriberId};

/// Somewhat more than four cores can seal without IFMA. With it, two gateways at this rate keep them busy.
const GATEWAY_LIMBS_PER_S: u64 = 250_000;
/// While its workers are behind, a key node gives credit this many times more slowly. It does not stop, or one
/// tenant's backlog would keep all others out.
const CONGESTION_FACTOR: u64 = 32;
/// That is still too fast for a node that lacks cores. So all callers together then also get no more than this part of
/// what the workers take on.
const CONGESTED_PERCENT: u64 = 66;
const GATEWAY_BLOCKS_PER_S: u64 = 32;
const OTHERS_BLOCKS_PER_S: u64 = 2;
/// Lets a gateway catch up at once with a node that was away.
const BURST_OF_BLOCKS_S: u64 = 8;
/// So many blocks are read at once for a gateway in one class, or a slow ledger would keep it far below its rate.
const GATEWAY_LOADS: usize = 8;
/// Each stream has one access check under way, and a gateway's covered streams share so many more. Those hold a whole
/// window, so a slow ledger costs old values its delay once, and does not limit their rate.
const GATEWAY_SPARE_CHECKS: usize = 15;
/// Other callers may have no more checkpoints' roots looked up than blocks read.
const GATEWAY_ROOTS_PER_S: u64 = 512;
/// So many bytes are charged as one more block.
const BYTES_PER_BLOCK: u64 = 2 << 20;

/// Wide covered reads are paid for apart, so that a crowd of statements does not slow the credit for single values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    Narrow,
    Wide,
}

impl Width {
    pub const ALL: [Self; 2] = [Self::Narrow, Self::Wide];

    pub fn of(class: Class, flow: Flow) -> Self {
        if class == Class::Covered && flow.is_wide() { Self::Wide } else { Self::Narrow }
    }
}

/// How the workers are getting on with requests of one width, while they are behind with those.
#[derive(Clone, Copy)]
pub struct Congestion {
    /// All that they have ever taken on.
    pub begun_limbs: u64,
    /// The most that they take on at once.
    pub batch_limbs: u64,
}

/// Debts, and the rate at which they are paid.
struct Account {
    limbs: TokenBucket,
    unpaid: VecDeque<Debt>,
    /// What streams of other classes owe, and by how much more that has been paid than `unpaid` while both waited.
    lent: VecDeque<Debt>,
    lent_ahead: i64,
    /// By [`Width`], the [`Congestion::begun_limbs`] at which it may pay for its own streams again.
    due_limbs: [u64; Width::ALL.len()],
}

pub struct Budget {
    /// A gateway has one for each [`Width`]. Other callers have one for both.
    accounts: Vec<Account>,
    pub limbs_per_s: u64,
    /// Final blocks that are read again.
    pub blocks: TokenBucket,
    /// Checkpoints' roots that are looked up.
    pub roots: TokenBucket,
    /// Bytes that have been read, and do not add up to a block yet.
    odd_bytes: u64,
    /// Those that are being read. The caller's streams share them, but none waits for another caller's read.
    pub loading: BTreeSet<u64>,
    max_loads: usize,
    pub spare_checks: usize,
}

/// A want that has been judged, and is yet to be paid for.
pub struct Debt {
    pub stream: SubscriberId,
    pub credit: u64,
    pub cost: u64,
    pub width: Width,
    pub borrower: Borrower,
}

/// The flow that a stream's debt to another class is held against. Tenants without a quota are free to make, and
/// strangers can replay anyone's requests, so all of those are one borrower.
pub type Borrower = Option<Flow>;

impl Budget {
    pub fn new(caller: Caller, class: Class, bounds: Bounds) -> Self {
        let (limbs_per_s, blocks_per_s) = match (caller, class) {
            (Caller::Other, _) => (bounds.best_effort_limbs_per_s, OTHERS_BLOCKS_PER_S),
            (_, Class::BestEffort) => (bounds.best_effort_limbs_per_s, GATEWAY_BLOCKS_PER_S),
            _ => (bounds.for_cores(GATEWAY_LIMBS_PER_S), GATEWAY_BLOCKS_PER_S),
        };
        let roots_per_s = if caller == Caller::Other { blocks_per_s } else { GATEWAY_ROOTS_PER_S };
        let account = |_| Account {
            limbs: TokenBucket::new(limbs_per_s, limbs_per_s / 8),
            unpaid: VecDeque::new(),
            lent: VecDeque::new(),
            lent_ahead: 0,
            due_limbs: Default::default(),
        };
        Self {
            accounts: (0..if caller == Caller::Other { 1 } else { Width::ALL.len() }).map(account).collect(),
            limbs_per_s: limbs_per_s.max(1),
            blocks: TokenBucket::new(blocks_per_s, BURST_OF_BLOCKS_S * blocks_per_s),
            roots: TokenBucket::new(roots_per_s, BURST_OF_BLOCKS_S * roots_per_s),
            odd_bytes: 0,
            loading: BTreeSet::new(),
            max_loads: if caller == Caller::Other { 1 } else { GATEWAY_LOADS },
            spare_checks: if caller != Caller::Other && class == Class::Covered {
                GATEWAY_SPARE_CHECKS
            } else {
                0
            },
        }
    }

    pub fn may_load(&self) -> bool {
        self.loading.len() < self.max_loads
    }

    pub fn charge_bytes(&mut self, size_bytes: u64) {
        self.odd_bytes += size_bytes;
        self.blocks.spend(self.odd_bytes / BYTES_PER_BLOCK);
        self.odd_bytes %= BYTES_PER_BLOCK;
    }

    /// A new stream gets its window as soon as the caller is not overdrawn.
    pub fn open(&mut self, stream: SubscriberId, credit: u64) {
        let debt = Debt { stream, credit, cost: 0, width: Width::Narrow, borrower: None };
        self.account(debt.width).unpaid.push_front(debt);
    }

    pub fn owe(&mut self, debt: Debt) {
        self.account(debt.width).unpaid.push_back(debt);
    }

    /// For a stream of another class.
    pub fn lend(&mut self, debt: Debt) {
        self.account(debt.width).lent.push_back(debt);
    }

    /// So many `callers` have debts in this class.
    pub fn pay(
        &mut self,
        congestion: impl Fn(Width) -> Option<Congestion>,
        callers: u64,
        now_ms: u64,
    ) -> Option<Debt> {
        self.accounts.iter_mut().find_map(|account| account.pay(&congestion, callers, now_ms))
    }

    pub fn debts(&self) -> usize {
        self.accounts.iter().map(|account| account.unpaid.len() + account.lent.len()).sum()
    }

    /// Drops a stream's debts, and gives their cost.
    pub fn write_off(&mut self, stream: SubscriberId) -> u64 {
        let mut cost = 0;
        for debts in self.accounts.iter_mut().flat_map(|it| [&mut it.unpaid, &mut it.lent]) {
            cost += debts.iter().filter(|debt| debt.stream == stream).map(|debt| debt.cost).sum::<u64>();
            debts.retain(|debt| debt.stream != stream);
        }
        cost
    }

    /// Puts off the next window by as long as it takes to pay `cost` at another rate.
    pub fn spend_time_of(&mut self, cost: u64, limbs_per_s: u64) {
        let scaled = cost.saturating_mul(self.limbs_per_s) / limbs_per_s;
        self.account(Width::Narrow).limbs.spend(scaled);
    }

    fn account(&mut self, width: Width) -> &mut Account {
        let last = self.accounts.len() - 1;
        &mut self.accounts[last.min(width as usize)]
    }
}

impl Account {
    /// Pays the oldest debt of the kind whose turn it is, if it can.
    fn pay(
        &mut self,
        congestion: impl Fn(Width) -> Option<Congestion>,
        callers: u64,
        now_ms: u64,
    ) -> Option<Debt> {
        let both_wait = !self.unpaid.is_empty() && !self.lent.is_empty();
        let is_lent = if both_wait { self.lent_ahead < 0 } else { self.unpaid.is_empty() };
        let (debts, sign) = if is_lent { (&mut self.lent, 1) } else { (&mut self.unpaid, -1) };
        let width = debts.front()?.width;
        let (congestion, due_limbs) = (congestion(width), &mut self.due_limbs[width as usize]);
        let pace = congestion.filter(|_| !is_lent);
        let is_due = pace.is_none_or(|it| *due_limbs <= it.begun_limbs);
        let debt = debts.pop_front_if(|_| is_due && self.limbs.has_any(now_ms))?;
        if let Some(Congestion { begun_limbs, batch_limbs }) = pace {
            *due_limbs = begun_limbs.saturating_sub(batch_limbs).max(*due_limbs)
                + debt.cost * callers * 100 / CONGESTED_PERCENT;
        }
        if both_wait {
            self.lent_ahead += sign * debt.cost as i64;
        }
        self.limbs.spend(debt.cost * if congestion.is_some() { CONGESTION_FACTOR } else { 1 });
        Some(debt)
    }
}
