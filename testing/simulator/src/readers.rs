//! People who are granted handles and read them through the gateways, rightly or not.

use rand::{Rng, seq::SliceRandom};
use veilpay_protocol::permit::Permit;
use veilpay_protocol::{Address, B256, Event, Grantor, Handle, PermanentGrant, Program, Read, Request};

use crate::{
    ledger::Transaction,
    state::{readers::PEOPLE, session::Signed},
    world::World,
};

/// In seconds. No run lasts so long.
pub const LASTING: u64 = 3000;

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
            if self.rng.gen_bool(0.1) { self.now_ms / 1000 + self.rng.gen_range(0..8) } else { LASTING };
        let is_lent = handles.iter().any(|handle| self.readers.loans[person].contains(handle));
        let (read, other) = (Read { handles, grants, ..Read::default() }, (person + 1) % PEOPLE);
        let direct = self.permit(person, person, read.clone(), expiry);
        self.overhear(direct.warrant(), true);
        if let which @ 0..2 = self.rng.gen_range(0..6) {
            let borrowed_or_forged = self.permit([other, person][which], other, read.clone(), expiry);
            self.overhear(borrowed_or_forged.warrant(), which == 0);
        }
        let is_on_ledger = self.rng.gen_bool(if is_lent { 0.9 } else { 0.1 });
        let signed = if is_on_ledger { self.signed_request(person, read, expiry) } else { direct };
        self.start_read(signed);
    }

    /// In the name of `person`, with a session key of its own.
    pub fn permit(&mut self, person: usize, signer: usize, read: Read, expires_at: u64) -> Signed {
        let (account, session_key) = (self.readers.people[person].address(), B256::new(self.rng.r#gen()));
        let permit = Permit { account, session_key, expires_at, ..Permit::default() }
            .after(self.ledger.tips().finalized);
        Signed::Permit(permit.sign(&self.network, &self.readers.people[signer]), read)
    }

    pub fn signed_request(
        &mut self,
        person: usize,
        Read { handles, grants, .. }: Read,
        expiry: u64,
    ) -> Signed {
        let reader = &self.readers.people[person];
        let request = Request::new(reader.address(), handles, B256::new(self.rng.r#gen()), expiry);
        Signed::Request(Request { grants, ..request }.sign(&self.network, reader))
    }

    /// The first person begins to read under a permit.
    pub fn read_directly(&mut self, handles: Vec<Handle>) -> Signed {
        let signed = self.permit(0, 0, Read { handles, ..Read::default() }, LASTING);
        self.start_read(signed.clone());
        signed
    }
}
