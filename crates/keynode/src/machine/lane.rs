//! Which requests go first, and who is charged for each. All of it follows from the ledger, so key nodes agree.

use std::num::NonZeroUsize;
use std::ops::{Index, IndexMut};

use lru::LruCache;
use veilpay_protocol::{Address, Block, Grantor, Handle, Requested, Tier};

use super::fair::Share;

/// Some minutes of payments at payday's peak.
const MARKS: NonZeroUsize = NonZeroUsize::new(1 << 17).unwrap();
/// A person may lose a reply or reload a page. A script that reads one payslip for ever is not waiting for it.
const READS_OF_A_MARK: u8 = 4;
/// Sealing and signing an answer, and proving one handle's share, cost about as much as this many limbs.
const LIMBS_PER_ANSWER: u64 = 3;
const LIMBS_PER_PROOF: u64 = 2;

/// Each lane has its own memory and its own queues. They are in order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The first few reads of handles that covered programs marked: payslips.
    Awaited,
    /// Other reads whose grantors all have a quota.
    Covered,
    BestEffort,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Awaited, Self::Covered, Self::BestEffort];
}

#[derive(Default)]
pub struct PerLane<T>([T; 3]);

impl<T> PerLane<T> {
    pub fn new(each: impl FnMut(Lane) -> T) -> Self {
        Self(Lane::ALL.map(each))
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }
}

impl<T> Index<Lane> for PerLane<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self.0[lane as usize]
    }
}

impl<T> IndexMut<Lane> for PerLane<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self.0[lane as usize]
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Charge {
    pub lane: Lane,
    /// That of the grantor with most of the request's limbs.
    pub account: Share,
    pub cost_limbs: u64,
}

/// The handles that contracts have lately said people wait for, and how often each has been read.
pub struct Marks(LruCache<Handle, u8>);

impl Marks {
    pub fn new() -> Self {
        let mut marks = LruCache::unbounded();
        marks.resize(MARKS);
        Self(marks)
    }

    /// A reorganization need not undo this: a mark allows nothing.
    pub fn learn(&mut self, block: &Block) {
        let covered = block.programs().filter(|program| program.tier() == Tier::Covered);
        for &handle in covered.flat_map(|program| &program.awaited) {
            self.0.get_or_insert(handle, || 0);
        }
    }

    pub fn charge(&self, request: &Requested) -> Charge {
        let cost = |handle: &Handle| u64::from(handle.limbs()) + LIMBS_PER_PROOF;
        let mut costs: Vec<(u64, Address)> = Vec::new();
        for (handle, &Grantor { account, .. }) in request.handles.iter().zip(&request.grantors) {
            match costs.iter_mut().find(|(_, charged)| *charged == account) {
                Some((total, _)) => *total += cost(handle),
                None => costs.push((cost(handle), account)),
            }
        }
        let is_awaited = |handle| self.0.peek(handle).is_some_and(|&reads| reads < READS_OF_A_MARK);
        let lane = if !request.grantors.iter().all(|grantor| grantor.has_quota) {
            Lane::BestEffort
        } else if request.handles.iter().all(is_awaited) {
            Lane::Awaited
        } else {
            Lane::Covered
        };
        let grantor = costs.into_iter().max().unwrap_or_default().1;
        let account = Share { grantor, is_public: request.is_public };
        Charge { lane, account, cost_limbs: LIMBS_PER_ANSWER + request.handles.iter().map(cost).sum::<u64>() }
    }

    pub fn count_read(&mut self, handles: &[Handle]) {
        for handle in handles {
            if let Some(reads) = self.0.peek_mut(handle) {
                *reads = reads.saturating_add(1);
            }
        }
    }
}
