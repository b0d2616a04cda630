//! From a want to the block that allows it. Nothing enters a pool but through [`Requests::judge`].

use std::ops::RangeInclusive;

use veilpay_protocol::stream::Refused;
use veilpay_protocol::{Block, Class, Grantor, PerClass, RequestId, Requested};
use veilpay_reads::Allowed;

use super::budget::Budget;
use super::subscriber::{Place, Subscriber, Unproven, Wait};
use super::want::{Basis, CheckedWant};
use super::{AccessCheck, Action, Caller, Load, NoCredit, Requests, SubscriberId};

/// An event or operation is charged as this many bytes, if that comes to more than the block's receipts took.
const BYTES_PER_EVENT: usize = 256;

impl Caller {
    /// A stranger names any class that it likes, and must not get a block read once for each. So its classes share
    /// their reads under way, and each pays for the size of all.
    fn loads_in(self, class: Class) -> Class {
        if self == Self::Other { Class::BestEffort } else { class }
    }
}

impl Requests {
    /// Opens a stream. Its wants are served in `class`, or in a less urgent one if that is what they have.
    pub fn subscribe(&mut self, caller: Caller, class: Class) -> SubscriberId {
        self.last_subscriber += 1;
        let (id, bounds) = (SubscriberId(self.last_subscriber), self.bounds);
        let budgets = self
            .budgets
            .entry(caller)
            .or_insert_with(|| PerClass::new(|class| Budget::new(caller, class, bounds)));
        self.subscribers.insert(id, Subscriber::new(id, caller, class, &mut budgets[class]));
        self.load_order.push(id);
        id
    }

    pub fn unsubscribe(&mut self, id: SubscriberId) {
        let Some(subscriber) = self.subscribers.get(&id) else { return };
        let mut wanted = subscriber.wanted();
        let answered = self.open_payslips.get(&subscriber.caller).into_iter().flatten();
        wanted.extend(answered.filter_map(|(&(stream, request), _)| (stream == id).then_some(request)));
        wanted.into_iter().for_each(|request| self.cancel(id, request));
        self.load_order.retain(|&other| other != id);
        if let Some(subscriber) = self.subscribers.remove(&id) {
            let budgets = self.budgets.get_mut(&subscriber.caller).expect("a caller's budgets are kept");
            subscriber.settle(budgets);
        }
    }

    /// It replaces the subscriber's earlier want of the same request. After an error the stream must be closed.
    pub fn add(&mut self, id: SubscriberId, want: CheckedWant) -> Result<(), NoCredit> {
        self.asked += 1;
        self.subscribers.get_mut(&id).ok_or(NoCredit)?.take_credit(want.credit)?;
        self.cancel(id, want.id);
        self.judge(
            id,
            Box::new(Unproven { want, has_loaded: false, failed_loads: 0, denied_at: None }),
            None,
        );
        Ok(())
    }

    pub fn cancel(&mut self, id: SubscriberId, request: RequestId) {
        let Some(subscriber) = self.subscribers.get_mut(&id) else { return };
        match subscriber.take(request) {
            Some(Place::Unproven(_, unproven)) => self.charge(id, &unproven.want, None),
            Some(Place::Pool { class, path, .. }) => self.pools[class].leave((request, path), id),
            Some(Place::Held { .. }) => {}
            None => {
                let open = self.open_payslips.get_mut(&subscriber.caller);
                if let Some(handle) = open.and_then(|open| open.pop(&(id, request))) {
                    self.pools[Class::Awaited].stand_down(handle);
                }
            }
        }
    }

    /// For each request of `check`: its handles' grantors, if permanent grants alone allow it at `check.block`, or if it is
    /// [shared](AccessCheck::shared) and the ledger took it in the block that was named. `None` if the ledger gave no answer.
    pub fn on_access(&mut self, check: &AccessCheck, verdicts: Option<Vec<Option<Vec<Grantor>>>>) {
        self.on_access_at(check.block.number, check, verdicts);
    }

    /// The same from a final block that may be later than `check.block`. The answers wait until this node holds it final.
    pub fn on_access_at(
        &mut self,
        block: u64,
        check: &AccessCheck,
        verdicts: Option<Vec<Option<Vec<Grantor>>>>,
    ) {
        let budgets = self.budgets.get_mut(&check.caller).expect("a caller's budgets are kept");
        budgets[check.class].spare_checks += usize::from(check.is_spare);
        let Some(subscriber) = self.subscribers.get_mut(&check.subscriber) else { return };
        subscriber.is_checking &= check.is_spare;
        let mut verdicts = verdicts.into_iter().flatten();
        for (id, signed, shared_in) in &check.requests {
            let (subscriber, verdict) = (self.subscriber(check.subscriber), verdicts.next());
            let Some(mut unproven) = subscriber.take_unproven(*id, Wait::Verdict) else { continue };
            let Some(grantors) = verdict else {
                subscriber.place(*id, Place::Unproven(Wait::Access, unproven));
                continue;
            };
            let allowed =
                grantors.filter(|grantors| grantors.len() == signed.request.handles.len()).map(|grantors| {
                    match *shared_in {
                        Some(taken_in) => Allowed::publicly(*id, &signed.request, grantors, taken_in),
                        None => Allowed::directly(*id, &signed.request, grantors, block),
                    }
                });
            match &allowed {
                Some(_) if shared_in.is_some() => {}
                Some(allowed) => self.looked_up.confirm(allowed),
                None => unproven.denied_at = Some(check.block.number),
            }
            self.judge(check.subscriber, unproven, allowed);
        }
    }

    /// Whether any want still waits for this block. Another caller's read of it may have ended since it was asked for.
    pub fn needs(&self, load: Load) -> bool {
        let first = |subscriber: &Subscriber| {
            subscriber.waiting(Wait::Load, load.block).next().map(|want| want.block)
        };
        self.subscribers.values().any(|subscriber| first(subscriber) == Some(load.block))
    }

    /// `loaded` must be the final block that `load` names, with the bytes that its receipts took. It is `None` if
    /// the ledger gave no answer, or the node no longer [needs](Self::needs) it.
    pub fn on_loaded(&mut self, load: Load, loaded: Option<(&Block, usize)>) {
        let budgets = self.budgets.get_mut(&load.caller).expect("a caller's budgets are kept");
        budgets[load.class].loading.remove(&load.block);
        let Some((block, size_bytes)) = loaded else {
            for (id, mut unproven) in self.take_unproven(Wait::Load, load.block..=load.block) {
                unproven.failed_loads = unproven.failed_loads.saturating_add(1);
                self.judge(id, unproven, None);
            }
            return;
        };
        let events = block.events.len() + block.computations().count();
        let size_bytes = size_bytes.max(events * BYTES_PER_EVENT) as u64;
        for class in Class::ALL.into_iter().filter(|&class| load.caller.loads_in(class) == load.class) {
            budgets[class].charge_bytes(size_bytes);
        }
        self.loaded += 1;
        self.looked_up.learn(block);
        // The block may hold more requests than the index does.
        let requests: foldhash::HashMap<_, _> =
            block.requests().map(|request| (request.id, request)).collect();
        for (id, mut unproven) in self.take_unproven(Wait::Load, block.number..=block.number) {
            unproven.has_loaded = true;
            let request =
                requests.get(&unproven.want.id).filter(|_| matches!(unproven.want.basis, Basis::Ledger));
            let allowed =
                request.map(|&request| Allowed { request: request.clone().into(), block: block.number });
            self.judge(id, unproven, allowed);
        }
    }

    /// Judges again the wants that waited for the chain to reach `block`.
    pub(super) fn wake(&mut self, wait: Wait, block: u64) {
        for (id, unproven) in self.take_unproven(wait, 0..=block) {
            self.judge(id, unproven, None);
        }
    }

    /// Each stream has only a few questions at the ledger, so none can hold up another's.
    pub(super) fn poll_intake(&mut self, now_ms: u64, actions: &mut Vec<Action>) {
        actions.extend(std::iter::from_fn(|| self.next_load(now_ms)).map(Action::Load));
        for (&id, subscriber) in &mut self.subscribers {
            let (caller, class) = (subscriber.caller, subscriber.class);
            let budget = &mut self.budgets.get_mut(&caller).expect("a caller's budgets are kept")[class];
            while (!subscriber.is_checking || budget.spare_checks > 0)
                && subscriber.waiting(Wait::Access, 0).next().is_some()
            {
                let is_spare = std::mem::replace(&mut subscriber.is_checking, true);
                budget.spare_checks -= usize::from(is_spare);
                let (block, requests) = (self.finalized, subscriber.next_check());
                let check = AccessCheck { block, caller, class, requests, subscriber: id, is_spare };
                actions.push(Action::CheckAccess(check));
            }
        }
    }

    /// Streams take turns, since those of one caller share its reads of old blocks.
    fn next_load(&mut self, now_ms: u64) -> Option<Load> {
        let (at, load) = self.load_order.iter().enumerate().find_map(|(at, id)| {
            let subscriber = self.subscribers.get_mut(id)?;
            let budgets = self.budgets.get_mut(&subscriber.caller)?;
            let class = subscriber.caller.loads_in(subscriber.class);
            if !budgets[subscriber.class].blocks.has_any(now_ms) || !budgets[class].may_load() {
                return None;
            }
            let block = subscriber.next_load(&budgets[class].loading)?;
            budgets[subscriber.class].blocks.spend(1);
            budgets[class].loading.insert(block);
            Some((at, Load { block, class, caller: subscriber.caller }))
        })?;
        self.load_order[at..].rotate_left(1);
        Some(load)
    }

    /// Admits a want, refuses it, or has it wait for what could still allow it. `found` is the ledger's own word.
    pub(super) fn judge(&mut self, id: SubscriberId, unproven: Box<Unproven>, found: Option<Allowed>) {
        let (want, claimed) = (&unproven.want, self.subscribers[&id].class);
        let held = self.pools[claimed].allowed(want.key());
        let is_held = held.is_some();
        let allowed = match &want.basis {
            Basis::Nothing => return self.refuse(id, want, Refused::NotAllowed),
            _ if self.timestamp > want.expiry() => return self.refuse(id, want, Refused::NotAllowed),
            _ if self.lacks_roots(want) => {
                return self.subscriber(id).place(want.id, Place::Unproven(Wait::Roots, unproven));
            }
            Basis::Grants(signed, keys) => held.or(found).or_else(|| {
                let indexes = [&mut self.index, &mut self.looked_up].into_iter();
                let granted = indexes.filter_map(|index| index.granted(want.id, &signed.request, keys));
                granted.min_by_key(|allowed| allowed.block)
            }),
            Basis::Ledger | Basis::Shared(_) => held
                .or(found)
                .or_else(|| self.index.requested(want.id))
                .or_else(|| self.looked_up.requested(want.id)),
        };
        let is_final = want.block <= self.finalized();
        let state_may_allow = match want.basis {
            Basis::Grants(..) => true,
            Basis::Shared(_) => is_final,
            Basis::Ledger | Basis::Nothing => false,
        };
        // Only its block tells a payslip from another read, and this node may have started since.
        let lacks_marks = |handles| {
            claimed == Class::Awaited
                && !self.index.are_marked(handles)
                && !self.looked_up.are_marked(handles)
        };
        // A ledger that shows the grant, and fails to give the block both before and after, is not down but has pruned
        // it. The read then goes without its mark.
        let may_get_block = unproven.failed_loads <= u8::from(allowed.is_some());
        // The ledger answers for hundreds of grants at once, and reading a block is slow.
        let needs_block = match &want.basis {
            Basis::Grants(signed, _) => may_get_block && lacks_marks(&signed.request.handles),
            Basis::Shared(_) => false,
            Basis::Ledger | Basis::Nothing => true,
        };
        let wait = match allowed {
            Some(allowed) if is_held => return self.admit(id, want, allowed, claimed),
            Some(allowed) if !lacks_marks(&allowed.request.handles) => {
                return self.classify(id, want, allowed);
            }
            _ if want.block > self.head => Wait::Head,
            _ if is_final && !unproven.has_loaded && needs_block => Wait::Load,
            Some(allowed) => return self.classify(id, want, allowed),
            None if state_may_allow && unproven.denied_at.is_none_or(|at| is_final && at < want.block) => {
                Wait::Access
            }
            None if !is_final => Wait::Finality,
            None => return self.refuse(id, want, Refused::NotAllowed),
        };
        self.subscriber(id).place(want.id, Place::Unproven(wait, unproven));
    }

    fn classify(&mut self, id: SubscriberId, want: &CheckedWant, allowed: Allowed) {
        let is_recent = self.index.are_marked(&allowed.request.handles);
        let index = if is_recent { &mut self.index } else { &mut self.looked_up };
        let class = index.class_of(&allowed.request).max(self.subscribers[&id].class);
        if !self.subscribers[&id].has_room_in(class, &allowed.request) {
            return self.refuse(id, want, Refused::Shed);
        }
        if class == Class::Awaited {
            index.count_read(&allowed.request);
        }
        self.admit(id, want, allowed, class);
    }

    fn admit(&mut self, id: SubscriberId, want: &CheckedWant, allowed: Allowed, class: Class) {
        self.charge(id, want, Some((class, &allowed.request)));
        let place = Place::Pool { class, path: want.key().1, omits_ciphertexts: want.omits_ciphertexts };
        self.subscriber(id).place(want.id, place);
        self.take_offers(want, class);
        self.pools[class].admit(want.key(), allowed, want.expiry(), id, self.head);
        self.deliver(class);
    }

    fn refuse(&mut self, id: SubscriberId, want: &CheckedWant, refused: Refused) {
        self.charge(id, want, None);
        self.subscriber(id).conclude(want.id, Err(refused), None);
    }

    fn charge(&mut self, id: SubscriberId, want: &CheckedWant, served: Option<(Class, &Requested)>) {
        let subscriber = self.subscribers.get_mut(&id).expect("a stream's wants go with it");
        let budgets = self.budgets.get_mut(&subscriber.caller).expect("a caller's budgets are kept");
        subscriber.charge(budgets, want, served);
    }

    fn take_unproven(
        &mut self,
        wait: Wait,
        blocks: RangeInclusive<u64>,
    ) -> Vec<(SubscriberId, Box<Unproven>)> {
        let mut taken = Vec::new();
        for (&id, subscriber) in &mut self.subscribers {
            let due =
                subscriber.waiting(wait, *blocks.start()).take_while(|want| blocks.contains(&want.block));
            let due: Vec<_> = due.map(|want| want.id).collect();
            taken.extend(
                due.into_iter().filter_map(|request| Some((id, subscriber.take_unproven(request, wait)?))),
            );
        }
        taken
    }

    pub(super) fn subscriber(&mut self, id: SubscriberId) -> &mut Subscriber {
        self.subscribers.get_mut(&id).expect("a stream's wants go with it")
    }
}
