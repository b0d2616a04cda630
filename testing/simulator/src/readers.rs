//! People who are granted handles and read them through the gateways, rightly or not.

use rand::{Rng, seq::SliceRandom};
use veilpay_protocol::{Address, Event, Grantor, Handle, Identity, PermanentGrant, Program, Request, Via};

use crate::{ledger::Transaction, state::readers::PEOPLE, world::World};

impl World {
    /// Grants some of a transaction's results for ever, and often marks them, as a payment does.
    pub fn maybe_pay_out(&mut self, events: &[Event]) -> Vec<Event> {
        let Some(Event::Program(program)) = events.last().filter(|_| self.rng.gen_bool(0.4)) else {
            return Vec::new();
        };
        let count = self.rng.gen_range(1..4);
        let results = program.computations.choose_multiple(&mut self.rng, count);
        let list: Vec<_> = results.map(|it| it.result).collect();
        if list.is_empty() {
            return Vec::new();
        }
        let mark = Program { awaited: list.clone(), ..Program::default() };
        let (mark, person) = (self.rng.gen_bool(0.6).then_some(mark), self.rng.gen_range(0..PEOPLE));
        mark.map(Event::Program).into_iter().chain([self.grant_forever(person, list)]).collect()
    }

    /// Grants of handles that exist already: revocable ones, and permanent ones that may have been made before.
    pub fn offer_grants(&mut self) {
        let person = self.rng.gen_range(0..PEOPLE);
        let reader = self.readers.people[person].address();
        let Some(handle) = self.some_handle() else { return };
        let transaction = match self.rng.gen_range(0..6) {
            0 => Transaction::Emit(vec![self.grant_forever(person, vec![handle])]),
            1 => {
                let Some(list) = self.readers.lists[person].choose(&mut self.rng).cloned() else { return };
                Transaction::Emit(vec![self.grant_forever(person, list)])
            }
            2..=4 => {
                self.readers.loans[person].push(handle);
                self.read_later(person, vec![handle]);
                if self.rng.gen_bool(0.5) {
                    let delay_ms = self.rng.gen_range(0..12_000);
                    self.after(delay_ms, move |world| {
                        world.ledger.mempool.push(Transaction::Revoke { reader, handle })
                    });
                }
                Transaction::Grant { reader, handle }
            }
            _ => return,
        };
        self.ledger.mempool.push(transaction);
    }

    fn grant_forever(&mut self, person: usize, handles: Vec<Handle>) -> Event {
        self.readers.lists[person].push(handles.clone());
        let count = self.rng.gen_range(1..=handles.len());
        self.read_later(person, handles[..count].to_vec());
        let account = Address::repeat_byte(self.rng.gen_range(0..3));
        let grantor = Grantor { account, has_quota: self.rng.gen_bool(0.8) };
        Event::GrantedForever(PermanentGrant {
            reader: self.readers.people[person].address(),
            grantor,
            handles,
        })
    }

    /// Most people ask before their grant is final, and some before it is in a block.
    fn read_later(&mut self, person: usize, handles: Vec<Handle>) {
        let longest_ms = if self.rng.gen_bool(0.7) { 3000 } else { 15_000 };
        let delay_ms = self.rng.gen_range(0..longest_ms);
        self.after(delay_ms, move |world| world.read(person, handles));
    }

    fn read(&mut self, person: usize, mut handles: Vec<Handle>) {
        // One more handle: of a revocable grant, of another permanent one, or of none.
        let (lists, loans) = (self.readers.lists[person].clone(), &self.readers.loans[person]);
        handles.extend(match self.rng.gen_range(0..8) {
            0 | 1 => loans.choose(&mut self.rng).copied(),
            2 => lists.choose(&mut self.rng).map(|list| list[0]),
            3 => self.some_handle(),
            _ => None,
        });
        let grants: Vec<_> =
            lists.into_iter().filter(|list| list.iter().any(|it| handles.contains(it))).take(8).collect();
        let expiry =
            if self.rng.gen_bool(0.1) { self.now_ms / 1000 + self.rng.gen_range(0..8) } else { u64::MAX };
        let via = if self.rng.gen_bool(0.1) { Via::Ledger } else { Via::Any };
        let (reader, other) = (&self.readers.people[person], &self.readers.people[(person + 1) % PEOPLE]);
        let mut sign = |name: &Identity, signer: &Identity| {
            let public_key = self.rng.r#gen::<[u8; 32]>().into();
            let request = Request::new(name.address(), handles.clone(), public_key, expiry);
            Request { grants: grants.clone(), via, ..request }.sign(&self.network, signer)
        };
        let (signed, borrowed, forged) = (sign(reader, reader), sign(other, other), sign(reader, other));
        self.overhear(signed.clone(), true);
        match self.rng.gen_range(0..6) {
            0 => self.overhear(borrowed, true),
            1 => self.overhear(forged, false),
            _ => {}
        }
        self.start_read(signed);
    }
}
