//! Which calls are let in, in which class, and who gives way when the gateway is full.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;

use veilpay_fair::{TokenBucket, TokenBuckets};
use veilpay_protocol::gateway::{DecryptCall, Problem, ProblemKind};
use veilpay_protocol::{ANYONE, Address, Class, Network, PerClass, RequestId, Requested, SignedRequest, Via};
use veilpay_reads::{Allowed, Flow, GrantKeys};

use super::seen::Seen;
use super::unscreened::Waiting;
use super::{Answers, Asked, Basis, Entry, Phase, ReaderQueue, RequestPool, Route, Serial, rate_limited};
use crate::Settings;

/// An open call takes about as much memory as the answers for this many limbs.
const LIMBS_PER_CALL: u64 = 24;
/// An admitted request may stay open for long, so it remembers only so many of the addresses that bring it.
const REMEMBERED_CALLERS: usize = 16;
const BURST_S: u64 = 10;
const REMEMBERED_ALLOWANCES: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();
const LEAST_RETRY_AFTER_MS: u64 = 1_000;
/// Anyone can bring all of a firm's old shared requests again, so they stand this far behind its new ones.
const OLD_SHARED_SETBACK_MS: u64 = 60_000;
/// A replay stands this far behind new requests. It is short, since it may be a reader who has lost its connection.
const REPLAY_SETBACK_MS: u64 = 10_000;

/// A well-formed [`DecryptCall`]. Hashing it is slow, so that is done before the pool is entered.
#[derive(Debug)]
pub struct Call {
    pub id: RequestId,
    signed: Arc<SignedRequest>,
    grant_keys: GrantKeys,
    hedge: u8,
}

impl Call {
    pub fn new(
        network: &Network,
        DecryptCall { request, signature, hedge }: DecryptCall,
    ) -> Result<Self, Problem> {
        let signed = SignedRequest { request, signature };
        signed.check_sizes().map_err(|error| Problem::new(ProblemKind::Malformed, error))?;
        let (id, grant_keys) = (signed.request.id(network), GrantKeys::of(&signed.request));
        Ok(Self { id, signed: Arc::new(signed), grant_keys, hedge: Self::bounded_hedge(network, hedge) })
    }

    /// Whoever has seen a request can bring it with any number, so this one must not matter much.
    pub fn bounded_hedge(network: &Network, hedge: u8) -> u8 {
        hedge.min(network.gateways.len().saturating_sub(1) as u8)
    }

    pub fn verify(&self, network: &Network) -> Result<(), Problem> {
        self.signed.verify_as(self.id, network).map_err(|error| Problem::new(ProblemKind::Forged, error))
    }
}

/// Whether a call's signature must still be [verified](Call::verify) before it is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signature {
    Known,
    Unchecked,
}

#[derive(Debug)]
pub struct Admission {
    open_limbs: u64,
    /// Every admitted request, by the memory that it takes, and in the order in which it stands.
    held: PerClass<ReaderQueue<(u64, Serial)>>,
    /// Those of `held` whose callers have long had a threshold of answers. Whoever has seen a request can hold it open
    /// in its tenant's name, so these give way before any other.
    lingering: PerClass<BTreeSet<Serial>>,
    /// These bound the work that one reader can bring.
    readers: TokenBuckets<Address>,
    /// Whoever has seen a request can open it again, so it counts against an allowance once in [`BURST_S`].
    charged: TokenBuckets<RequestId>,
    /// A covered request does not count again even then, or a bad gateway could keep an allowance empty for an hour.
    seen: Seen,
    /// Those that have had a turn as replays. A reader who lost its connection while it waited has had none.
    replayed: Seen,
}

impl Admission {
    pub fn new(settings: Settings) -> Self {
        let per_s = settings.reader_handles_per_s.get().into();
        Self {
            open_limbs: settings.open_limbs,
            held: PerClass::default(),
            lingering: PerClass::default(),
            readers: TokenBuckets::new(TokenBucket::new(per_s, BURST_S * per_s), REMEMBERED_ALLOWANCES),
            charged: TokenBuckets::new(TokenBucket::new(1, 1), REMEMBERED_ALLOWANCES),
            seen: Seen::default(),
            replayed: Seen::default(),
        }
    }

    pub fn remove(&mut self, route: Route, serial: Serial) {
        self.held[route.class].remove(route.flow, route.reader, (route.stands_ms, serial));
        self.lingering[route.class].remove(&serial);
    }

    /// The request goes to the key nodes.
    pub fn on_turn(&mut self, Entry { id, route, .. }: &Entry, now_ms: u64) {
        if route.is_some_and(|route| route.is_replay) {
            self.replayed.insert(*id, now_ms);
        }
    }

    /// A request that has yet to go on the ledger costs gas each time, and one that has just come may be a hedge.
    fn is_replay(&mut self, id: RequestId, basis: Basis, now_ms: u64) -> bool {
        basis != Basis::Ledger(None) && self.seen.contains(id) && self.charged.wait_ms(&id, now_ms) == 0
    }

    fn charge(&mut self, request: &Requested, route: Route, now_ms: u64) {
        if route.class == Class::Covered {
            self.seen.insert(request.id, now_ms);
        }
        // Anyone can sign in that name, and so could use up the allowance of all.
        if route.is_free() || request.reader == ANYONE || self.charged.wait_ms(&request.id, now_ms) > 0 {
            return;
        }
        self.charged.spend(request.id, BURST_S, now_ms);
        self.readers.spend(request.reader, request.handles.len() as u64, now_ms);
    }
}

impl Route {
    /// Anyone can replay a request from the ledger, and that must not use up its reader's allowance.
    fn is_free(self) -> bool {
        self.class == Class::Awaited || self.is_replay || matches!(self.basis, Basis::Ledger(Some(_)))
    }
}

impl RequestPool {
    /// Refuses a call that would be refused anyway, before its signature has cost anything.
    pub fn precheck(&mut self, call: &Call, now_ms: u64) -> Result<Signature, Problem> {
        if let Some(serial) = self.serials.get(&call.id) {
            let is_same = self.entries[serial].signed.signature == call.signed.signature;
            return Ok(if is_same { Signature::Known } else { Signature::Unchecked });
        }
        let (reader, size) = (call.signed.request.reader, size_of(&call.signed));
        let problem = match self.look_up(call.id, &call.signed, &call.grant_keys, true) {
            Some((request, basis)) => {
                let route = self.route(&call.signed, &request, basis, now_ms, now_ms);
                self.objection(&request, route, size, now_ms)
            }
            None => self.over_allowance(reader, now_ms),
        };
        problem.map_or(Ok(Signature::Unchecked), Err).inspect_err(|problem| self.stats.refused(problem.error))
    }

    /// Opens a request whose signature is right, or joins it if it is open. It may be refused later, or at once.
    pub fn open(&mut self, Call { id, signed, grant_keys, hedge }: Call, caller: IpAddr, now_ms: u64) {
        let Some(&serial) = self.serials.get(&id) else {
            let entry = Entry {
                id,
                cost: signed.request.cost(),
                answers: Answers::new(&signed.request, self.key_nodes),
                signed,
                grant_keys,
                callers: [caller].into(),
                hedge,
                opened_ms: now_ms,
                since_ms: now_ms,
                screening_ms: 0,
                late_as: None,
                phase: Phase::Screening,
                route: None,
                values: Vec::new(),
                tries: Default::default(),
                asked: Asked::default(),
                reviews: 0,
                denials: 0,
                review_ms: None,
            };
            return self.arrive(entry, now_ms);
        };
        let entry = self.entries.get_mut(&serial).expect("a serial names an entry");
        if entry.route.is_none() || entry.callers.len() < REMEMBERED_CALLERS {
            entry.callers.insert(caller);
            self.screener.queue.join(serial, caller, hedge > 0);
        }
        // A flow that is emptied, even for a moment, loses its place. So a mere copy of a call must move nothing.
        if hedge >= entry.hedge {
            return;
        }
        let (route, place) = (entry.route, entry.place_in_backlog(serial));
        entry.hedge = hedge;
        match entry.phase {
            Phase::Subscribed if route.is_some_and(|it| self.backlogs[it.lane()].remove(it, place)) => {
                self.join_backlog(serial);
            }
            Phase::Fetching
                if route.is_some_and(|it| self.fetcher.queues[it.class].remove(it.flow, place)) =>
            {
                self.queue_fetch(serial);
            }
            Phase::Relaying if hedge == 0 => self.relayer.stop_watching(serial),
            Phase::Hedging if hedge == 0 => self.subscribe(serial),
            _ => {}
        }
    }

    pub(super) fn arrive(&mut self, entry: Entry, now_ms: u64) {
        self.last_serial += 1;
        let (serial, reader, size) = (self.last_serial, entry.signed.request.reader, size_of(&entry.signed));
        let caller = entry.callers.iter().copied().min_by_key(|&it| self.screener.queue.held_at(it));
        let (caller, is_hedged) = (caller.expect("an entry has a caller"), entry.hedge > 0);
        self.serials.insert(entry.id, serial);
        self.entries.insert(serial, entry);
        self.review_soon(serial, now_ms);
        if !self.admit_if_known(serial, true, now_ms) {
            self.screener.queue.push(serial, Waiting { caller, reader, cost: size, is_hedged });
        }
    }

    /// Admits a request without the ledger, if recent blocks allow it. So no crowd of strangers can stand in a new
    /// payslip's way.
    pub(super) fn admit_if_known(&mut self, serial: Serial, may_be_permanent: bool, now_ms: u64) -> bool {
        let Entry { id, signed, grant_keys, .. } = &self.entries[&serial];
        let known = self.look_up(*id, &signed.clone(), &grant_keys.clone(), may_be_permanent);
        known.map(|(request, basis)| self.admit(serial, &request, basis, now_ms)).is_some()
    }

    pub(super) fn admit(&mut self, serial: Serial, request: &Requested, basis: Basis, now_ms: u64) {
        let Entry { signed, opened_ms, .. } = &self.entries[&serial];
        let (signed, opened_ms) = (signed.clone(), *opened_ms);
        let (route, size) = (self.route(&signed, request, basis, opened_ms, now_ms), size_of(&signed));
        if let Some(problem) = self.objection(request, route, size, now_ms) {
            // Otherwise a reader without a quota could have any number of calls screened for nothing.
            if route.class == Class::BestEffort {
                self.admission.charge(request, route, now_ms);
            }
            return self.refuse(serial, problem);
        }
        self.admission.charge(request, route, now_ms);
        if route.class == Class::Awaited {
            self.index.count_read(request);
        }
        let entry = self.entries.get_mut(&serial).expect("only an open entry is admitted");
        (entry.route, entry.screening_ms) = (Some(route), now_ms - opened_ms);
        if !matches!(basis, Basis::Ledger(Some(_))) {
            self.expiries.insert((entry.signed.request.expiry, serial));
        }
        match basis {
            Basis::Ledger(None) => self.relay(serial, route),
            _ => self.on_allowed(serial, now_ms),
        }
        self.admission.held[route.class].push(route.flow, route.reader, (route.stands_ms, serial), size);
        let limit = route.class.part_of(self.admission.open_limbs);
        while self.admission.held[route.class].by_key().total() > limit
            && let Some(&oldest) = self.admission.lingering[route.class].first()
        {
            self.refuse(oldest, rate_limited("this request has had its answers", LEAST_RETRY_AFTER_MS));
        }
        while let Some((newest, problem)) = self.excess(route.class, limit, now_ms) {
            self.refuse(newest, problem);
        }
    }

    pub(super) fn on_lingering(&mut self, serial: Serial) {
        if let Some(route) = self.entries[&serial].route {
            self.admission.lingering[route.class].insert(serial);
        }
    }

    /// Only the ledger can still allow an expired request, by having taken it in time.
    pub(super) fn may_go_directly(&self, SignedRequest { request, .. }: &SignedRequest) -> bool {
        request.via == Via::Any && request.expiry >= self.head_timestamp
    }

    /// Anyone can put a request on the ledger. So one that may have old permanent grants does not wait for that block.
    fn look_up(
        &mut self,
        id: RequestId,
        signed: &SignedRequest,
        keys: &GrantKeys,
        may_be_permanent: bool,
    ) -> Option<(Arc<Requested>, Basis)> {
        let is_direct = self.may_go_directly(signed);
        if let Some(allowed) = is_direct.then(|| self.index.granted(id, &signed.request, keys)).flatten() {
            return Some((allowed.request, Basis::Grant(allowed.block)));
        }
        let Allowed { request, block } = self.index.requested(id)?;
        (block <= self.stats.finalized || !(is_direct && may_be_permanent))
            .then_some((request, Basis::Ledger(Some(block))))
    }

    fn route(
        &mut self,
        signed: &SignedRequest,
        request: &Requested,
        basis: Basis,
        opened_ms: u64,
        now_ms: u64,
    ) -> Route {
        // Anyone can make up any number of these. The ledger charges nobody for them either, once it has them.
        if request.is_public && !signed.request.is_shared() {
            let (class, flow) = (Class::BestEffort, Flow::STRANGERS);
            return Route { class, flow, reader: None, basis, stands_ms: opened_ms, is_replay: false };
        }
        let class = self.index.class_of(request);
        let is_replay = class == Class::Covered && self.admission.is_replay(request.id, basis, now_ms);
        let marked_at = self.index.marked_at(&request.handles).filter(|_| class == Class::Awaited);
        let age_ms = match (marked_at, basis) {
            (Some(at), _) => self.head_timestamp.saturating_sub(at).saturating_mul(1_000),
            (None, Basis::Ledger(Some(_)))
                if request.is_public && self.index.requested(request.id).is_none() =>
            {
                OLD_SHARED_SETBACK_MS
            }
            (None, _) if is_replay => REPLAY_SETBACK_MS,
            (None, _) => 0,
        };
        let stands_ms = opened_ms.saturating_add(age_ms.saturating_sub(now_ms - opened_ms));
        let is_nobodys = class == Class::Awaited || is_replay && self.admission.replayed.contains(request.id);
        let reader = (!is_nobodys).then_some(request.reader);
        Route { class, flow: Flow::of(request), reader, basis, stands_ms, is_replay }
    }

    fn objection(&mut self, request: &Requested, route: Route, size: u64, now_ms: u64) -> Option<Problem> {
        let over_allowance = if route.is_free() { None } else { self.over_allowance(request.reader, now_ms) };
        let (held, limit) =
            (&self.admission.held[route.class], route.class.part_of(self.admission.open_limbs));
        let is_crowded = held.by_key().is_full_for(route.flow, size, limit)
            && self.admission.lingering[route.class].is_empty()
            && !held.would_displace(route.flow, route.reader, (route.stands_ms, Serial::MAX));
        over_allowance.or_else(|| is_crowded.then(|| self.full(route.class, now_ms)))
    }

    fn over_allowance(&mut self, reader: Address, now_ms: u64) -> Option<Problem> {
        let wait_ms = self.admission.readers.wait_ms(&reader, now_ms);
        (wait_ms > 0).then(|| rate_limited("this reader asks too often", wait_ms))
    }

    /// The request that must give way, if any must. It is of the flow that holds most.
    fn excess(&self, class: Class, limit: u64, now_ms: u64) -> Option<(Serial, Problem)> {
        let (held, queue) = (&self.admission.held[class], self.admission.held[class].by_key());
        let (_, newest) = held.first_to_go((queue.total() > limit).then(|| queue.largest())??)?;
        // A bound too small for one request still lets one in at a time.
        (size_of(&self.entries[&newest].signed) < queue.total()).then(|| (newest, self.full(class, now_ms)))
    }

    fn full(&self, class: Class, now_ms: u64) -> Problem {
        let queue = self.admission.held[class].by_key();
        let oldest = queue.largest().and_then(|flow| queue.keys(flow).next());
        too_many(oldest.map_or(0, |((_, serial), _)| now_ms - self.entries[&serial].opened_ms))
    }
}

/// A caller is sent away for as long as those who are inside have waited. So the worse things get, the fewer come
/// back each second.
pub fn too_many(waited_ms: u64) -> Problem {
    rate_limited("too many requests are waiting", waited_ms.max(LEAST_RETRY_AFTER_MS))
}

fn size_of(signed: &SignedRequest) -> u64 {
    LIMBS_PER_CALL + signed.request.cost()
}
