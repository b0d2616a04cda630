//! Which reads are let in, in which class, and who gives way when the gateway is full.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::num::NonZeroUsize;

use veilpay_fair::{TokenBucket, TokenBuckets};
use veilpay_protocol::gateway::{Problem, ProblemKind};
use veilpay_protocol::stream::MAX_WANTED_HANDLES;
use veilpay_protocol::{ANYONE, Address, Class, Fold, Grantor, PerClass, RequestId, Requested};
use veilpay_reads::{Allowed, Flow, Granted};

use super::unscreened::Waiting;
use super::{
    Action, Asked, Basis, Call, Entry, Phase, ReaderQueue, RequestPool, Route, Serial, Way, rate_limited,
};
use crate::Settings;

/// An open call takes about as much memory as the answers for this many limbs.
const LIMBS_PER_CALL: u64 = 24;
/// A handle counts as at least so many, which keeps a gateway within what it may want of an operator.
const LIMBS_PER_HANDLE: u64 = 8;
/// An admitted read may stay open for long, so it remembers only so many of the addresses that bring it.
const REMEMBERED_CALLERS: usize = 16;
const BURST_S: u64 = 10;
const REMEMBERED_ALLOWANCES: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();
const LEAST_RETRY_AFTER_MS: u64 = 1_000;
/// Anyone can bring all of a firm's old shared requests again, so they stand this far behind its new ones.
const OLD_SHARED_SETBACK_MS: u64 = 60_000;
/// Any other that is final on the ledger stands this far behind. It is short, since it may be a reader who has lost its
/// connection.
const REPLAY_SETBACK_MS: u64 = 10_000;

#[derive(Debug)]
pub struct Admission {
    open_limbs: u64,
    /// Every admitted read, by the memory that it takes, and in the order in which it stands.
    held: PerClass<ReaderQueue<(u64, Serial)>>,
    /// Those of `held` that have been served, and whose callers are slow to take the shares. They give way first.
    served: PerClass<BTreeSet<Serial>>,
    /// Copies that wait for operators. Within a flow they give way next, or they would keep out reads that can be served.
    searching_copies: BTreeSet<(Class, Flow, Serial)>,
    /// These bound the work that one reader can bring.
    readers: TokenBuckets<Address>,
    /// Whoever has seen a signed request can open it again, so it counts against an allowance once in [`BURST_S`].
    charged: TokenBuckets<RequestId>,
}

impl Admission {
    pub fn new(settings: Settings) -> Self {
        let per_s = settings.reader_handles_per_s.get().into();
        Self {
            open_limbs: settings.open_limbs.min(LIMBS_PER_HANDLE * MAX_WANTED_HANDLES),
            held: PerClass::default(),
            served: PerClass::default(),
            searching_copies: BTreeSet::new(),
            readers: TokenBuckets::new(TokenBucket::new(per_s, BURST_S * per_s), REMEMBERED_ALLOWANCES),
            charged: TokenBuckets::new(TokenBucket::new(1, 1), REMEMBERED_ALLOWANCES),
        }
    }

    pub(super) fn remove(&mut self, route: Route, serial: Serial) {
        self.held[route.class].remove(route.flow, route.reader, (route.stands_ms, serial));
        self.served[route.class].remove(&serial);
        self.set_searching_copy(route, serial, false);
    }

    pub(super) fn set_searching_copy(
        &mut self,
        Route { class, flow, .. }: Route,
        serial: Serial,
        is_one: bool,
    ) {
        let (copies, key) = (&mut self.searching_copies, (class, flow, serial));
        _ = if is_one && class != Class::Awaited { copies.insert(key) } else { copies.remove(&key) };
    }

    fn newest_searching_copy(&self, class: Class, flow: Flow) -> Option<Serial> {
        self.searching_copies.range((class, flow, 0)..(class, flow, Serial::MAX)).next_back().map(|it| it.2)
    }

    pub(super) fn on_served(&mut self, route: Route, serial: Serial) {
        self.served[route.class].insert(serial);
    }

    fn charge(&mut self, way: &Way, route: Route, now_ms: u64) {
        // Anyone can sign in that name, and so could use up the allowance of all.
        if route.is_free() || way.reader() == ANYONE {
            return;
        }
        if let Some(id) = way.request_id() {
            if self.charged.wait_ms(&id, now_ms) > 0 {
                return;
            }
            self.charged.spend(id, BURST_S, now_ms);
        }
        self.readers.spend(way.reader(), way.handles().len() as u64, now_ms);
    }
}

impl Route {
    /// Anyone can replay a request from the ledger, and that must not use up its reader's allowance.
    fn is_free(self) -> bool {
        self.class == Class::Awaited || matches!(self.basis, Basis::Ledger(Some(_)))
    }
}

/// What is known of an allowed read.
pub(super) struct Allowance {
    pub grantors: Vec<Grantor>,
    pub is_public: bool,
    pub basis: Basis,
}

impl RequestPool {
    /// Opens a read, or joins it if it is open. It may be refused later, or at once.
    pub fn open(&mut self, call: Call, caller: IpAddr, now_ms: u64) {
        let Some(&serial) = self.serials.get(&call.key) else {
            let entry = Entry {
                cost: call.way.cost(),
                call,
                callers: [caller].into(),
                opened_ms: now_ms,
                since_ms: now_ms,
                screening_ms: 0,
                phase: Phase::Screening,
                route: None,
                values: None,
                released_ms: None,
                asked: Asked::default(),
                shares: Vec::new(),
                reviews: 0,
                review_ms: None,
            };
            return self.arrive(entry, now_ms);
        };
        // It may have missed the news.
        self.actions.push(Action::Notify(call.key));
        let entry = self.entries.get_mut(&serial).expect("a serial names an entry");
        if entry.route.is_none() || entry.callers.len() < REMEMBERED_CALLERS {
            entry.callers.insert(caller);
            self.screener.queue.join(serial, caller, call.hedge > 0);
        }
        // Whoever has seen a request can bring it first as a copy, and that must not hold up its reader.
        if call.hedge == 0 && std::mem::take(&mut entry.call.hedge) > 0 {
            match (entry.phase, entry.call.way.request_id()) {
                (Phase::Relaying, Some(id)) => self.hurry_relaying(id),
                (Phase::Held, _) => {
                    self.copies[entry.route().lane()].forget(entry, serial);
                    self.go_on(serial, now_ms);
                }
                (Phase::Searching(_), _) => self.admission.set_searching_copy(entry.route(), serial, false),
                _ => {}
            }
        }
    }

    pub(super) fn arrive(&mut self, entry: Entry, now_ms: u64) {
        self.last_serial += 1;
        let (serial, reader, size) = (self.last_serial, entry.call.way.reader(), entry.size());
        let caller = entry.callers.iter().copied().min_by_key(|&it| self.screener.queue.held_at(it));
        let (caller, is_hedged) = (caller.expect("an entry has a caller"), entry.call.hedge > 0);
        let is_current = match &entry.call.way {
            Way::Direct(direct) => {
                self.expiries[0].insert((entry.expiry().0, serial));
                direct.permit.permit.is_current(self.time_s)
            }
            Way::Ledger(..) => true,
        };
        self.serials.insert(entry.call.key, serial);
        self.entries.insert(serial, entry);
        self.review_soon(serial, now_ms);
        if !is_current {
            self.refuse(serial, Problem::new(ProblemKind::Expired, "the permit is not in its last hour"));
        } else if !self.admit_if_known(serial, now_ms) {
            match self.over_allowance(reader, now_ms) {
                Some(problem) => self.refuse(serial, problem),
                None => self.screener.queue.push(serial, Waiting { caller, reader, cost: size, is_hedged }),
            }
        }
    }

    /// Admits a read without the ledger, if recent blocks allow it. So no crowd of strangers can stand in a new
    /// payslip's way.
    pub(super) fn admit_if_known(&mut self, serial: Serial, now_ms: u64) -> bool {
        let known = match &self.entries[&serial].call.way {
            Way::Direct(direct) => {
                self.index.granted(&direct.grant_keys).map(|Granted { grantors, block }| Allowance {
                    grantors,
                    is_public: false,
                    basis: Basis::Grant(block),
                })
            }
            Way::Ledger(id, _) => self.index.requested(*id).map(|Allowed { request, block }| Allowance {
                grantors: request.grantors.clone(),
                is_public: request.is_public,
                basis: Basis::Ledger(Some(block)),
            }),
        };
        known.map(|allowance| self.admit(serial, allowance, now_ms)).is_some()
    }

    pub(super) fn admit(&mut self, serial: Serial, allowance: Allowance, now_ms: u64) {
        let (entry, Allowance { grantors, is_public, basis }) = (&self.entries[&serial], allowance);
        let (way, size, id) = (entry.call.way.clone(), entry.size(), entry.call.key);
        let (reader, handles) = (way.reader(), way.handles().to_vec());
        let request =
            Requested { id, reader, public_key: id, is_public, handles, grantors, fold: Fold::High };
        let route = self.route(entry, &request, basis, now_ms);
        if let Some(problem) = self.objection(reader, route, size, now_ms) {
            // Otherwise a reader without a quota could have any number of calls screened for nothing.
            if route.class == Class::BestEffort {
                self.admission.charge(&way, route, now_ms);
            }
            return self.refuse(serial, problem);
        }
        self.admission.charge(&way, route, now_ms);
        if route.class == Class::Awaited {
            self.index.count_read(&request);
        }
        let entry = self.entries.get_mut(&serial).expect("only an open entry is admitted");
        (entry.route, entry.screening_ms) = (Some(route), now_ms - entry.opened_ms);
        self.admission.held[route.class].push(route.flow, route.reader, (route.stands_ms, serial), size);
        match basis {
            Basis::Ledger(None) => self.relay(serial),
            _ => self.on_allowed(serial, now_ms),
        }
        let limit = route.class.part_of(self.admission.open_limbs);
        while self.admission.held[route.class].by_key().total() > limit
            && let Some(&oldest) = self.admission.served[route.class].first()
        {
            self.refuse(oldest, rate_limited("this read has had its answers", LEAST_RETRY_AFTER_MS));
        }
        while let Some((newest, problem)) = self.excess(route.class, limit, now_ms) {
            self.refuse(newest, problem);
        }
    }

    fn route(
        &self,
        Entry { call, opened_ms, .. }: &Entry,
        request: &Requested,
        basis: Basis,
        now_ms: u64,
    ) -> Route {
        // Anyone can make up any number of these. The ledger charges nobody for them either, once it has them.
        if request.is_public && !matches!(&call.way, Way::Ledger(_, signed) if signed.request.is_shared()) {
            let (class, flow) = (Class::BestEffort, Flow::STRANGERS);
            return Route { class, flow, reader: None, basis, stands_ms: *opened_ms };
        }
        let class = self.index.class_of(request);
        let marked_at = self.index.marked_at(&request.handles).filter(|_| class == Class::Awaited);
        let is_recent = || call.way.request_id().and_then(|id| self.index.requested(id)).is_some();
        let age_ms = match (marked_at, basis) {
            (Some(at), _) => self.head_timestamp.saturating_sub(at).saturating_mul(1_000),
            (None, Basis::Ledger(Some(_))) if request.is_public => {
                u64::from(!is_recent()) * OLD_SHARED_SETBACK_MS
            }
            (None, Basis::Ledger(Some(block))) if block <= self.stats.finalized => REPLAY_SETBACK_MS,
            (None, _) => 0,
        };
        let stands_ms = opened_ms.saturating_add(age_ms.saturating_sub(now_ms - opened_ms));
        let is_nobodys = class == Class::Awaited || matches!(basis, Basis::Ledger(Some(_)));
        Route {
            class,
            flow: Flow::of(request),
            reader: (!is_nobodys).then_some(request.reader),
            basis,
            stands_ms,
        }
    }

    fn objection(&mut self, reader: Address, route: Route, size: u64, now_ms: u64) -> Option<Problem> {
        let over_allowance = if route.is_free() { None } else { self.over_allowance(reader, now_ms) };
        let (held, limit) =
            (&self.admission.held[route.class], route.class.part_of(self.admission.open_limbs));
        let is_crowded = held.by_key().is_full_for(route.flow, size, limit)
            && self.admission.served[route.class].is_empty()
            && self.admission.newest_searching_copy(route.class, route.flow).is_none()
            && !held.would_displace(route.flow, route.reader, (route.stands_ms, Serial::MAX));
        over_allowance.or_else(|| is_crowded.then(|| self.full(route.class, now_ms)))
    }

    fn over_allowance(&mut self, reader: Address, now_ms: u64) -> Option<Problem> {
        let wait_ms = self.admission.readers.wait_ms(&reader, now_ms);
        (wait_ms > 0).then(|| rate_limited("this reader asks too often", wait_ms))
    }

    /// The read that must give way, if any must. It is of the flow that holds most.
    fn excess(&self, class: Class, limit: u64, now_ms: u64) -> Option<(Serial, Problem)> {
        let (held, queue) = (&self.admission.held[class], self.admission.held[class].by_key());
        let flow = (queue.total() > limit).then(|| queue.largest())??;
        let newest = self.admission.newest_searching_copy(class, flow).or(Some(held.first_to_go(flow)?.1))?;
        // A bound too small for one read still lets one in at a time.
        (self.entries[&newest].size() < queue.total()).then(|| (newest, self.full(class, now_ms)))
    }

    fn full(&self, class: Class, now_ms: u64) -> Problem {
        let queue = self.admission.held[class].by_key();
        let oldest = queue.largest().and_then(|flow| queue.keys(flow).next());
        too_many(oldest.map_or(0, |((_, serial), _)| now_ms - self.entries[&serial].opened_ms))
    }
}

/// A read stays away for as long as those who are inside have waited. So the worse things get, the fewer come back each
/// second.
pub fn too_many(waited_ms: u64) -> Problem {
    rate_limited("too many requests are waiting", waited_ms.max(LEAST_RETRY_AFTER_MS))
}

impl Entry {
    fn size(&self) -> u64 {
        (LIMBS_PER_CALL + self.cost).max(LIMBS_PER_HANDLE * self.call.way.handles().len() as u64)
    }
}
