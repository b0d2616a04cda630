//! How people ask for plaintext. Every request and its outcome go into the history.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use alloy_primitives::{Address, Bytes};
use anyhow::Result;
use futures::FutureExt;
use tokio::{sync::oneshot, time::sleep};
use veilpay_adversary::{Flaw, warrant_of};
use veilpay_chain::{Pending, Tx};
use veilpay_checker::{Opened, Record};
use veilpay_client::{Client, Decrypt, Decrypted, Error};
use veilpay_protocol::{ANYONE, Handle, Identity, RequestId, abi::Decryption};

use crate::{context::LoadContext, indexer::Watch, measure::Class};

/// After a refusal, before asking again.
pub const PAUSE: Duration = Duration::from_millis(250);
const SUBMIT_GAS: u64 = 300_000;

/// Someone with the page open. Their client learns from their own requests, and from nobody else's.
pub struct Person {
    identity: Arc<Identity>,
    client: Client,
    is_via_ledger: bool,
}

impl Person {
    pub fn new(identity: &Arc<Identity>, client: Client) -> Self {
        Self { identity: identity.clone(), client, is_via_ledger: false }
    }

    /// Has every request put on the ledger, as an auditor's must be.
    pub fn via_ledger(self, is_via_ledger: bool) -> Self {
        Self { is_via_ledger, ..self }
    }
}

impl LoadContext {
    pub fn person(&self, identity: &Arc<Identity>) -> Person {
        Person::new(identity, self.new_client())
    }

    /// The same person, whose answers are verified apart from payslips.
    pub fn in_bulk(&self, person: &Person) -> Person {
        let client = person.client.clone().verifying_on(self.bulk_verifiers.clone());
        Person { identity: person.identity.clone(), client, ..*person }
    }

    /// A read of someone who has just arrived, and is owed an answer only if the ledger allows it.
    pub fn request(&self, reader: &Identity, handles: &[Handle]) -> Decrypt {
        self.request_through(&self.new_strangers_client(), reader, handles, None, false, false)
    }

    /// The same, for values that no permanent grant covers.
    pub fn request_on_ledger(&self, reader: &Identity, handles: &[Handle]) -> Decrypt {
        self.request_through(&self.new_strangers_client(), reader, handles, None, true, false)
    }

    /// Has the probe ask key nodes for these directly, under a permit of the reader.
    pub fn probe_revocable(&self, reader: &Identity, handles: &[Handle]) {
        self.probe.offer(Flaw::Revocable, || warrant_of(self.new_client().decrypt(reader, handles).call(0)));
    }

    fn request_through(
        &self,
        client: &Client,
        reader: &Identity,
        handles: &[Handle],
        grant: Option<Vec<Handle>>,
        is_via_ledger: bool,
        entitled: bool,
    ) -> Decrypt {
        // A table's rule needs no list.
        let grant = grant.filter(|list| list.iter().all(|it| it.table().is_none()));
        // Nobody gives up: the end of the run cuts off whoever still waits.
        let request = client.decrypt(reader, handles).grants(grant).timeout(Duration::MAX);
        let request = if is_via_ledger { request.via_ledger() } else { request };
        self.asked(request.id(), reader.address(), handles, entitled);
        request
    }

    /// Whether the request ends with verified plaintext. After a refusal its reader no longer waits for it,
    /// even if a reorganization then lets it through.
    pub async fn answer(&self, request: Decrypt) -> bool {
        let (id, reader) = (request.id(), request.reader());
        self.outcome(id, reader, request.await.as_ref())
    }

    /// A read that is due and allowed. It is for whatever `handles` gives at the time of each attempt.
    pub async fn read(
        &self,
        class: Class,
        due_s: f64,
        reader: &Person,
        grant: Option<&[Handle]>,
        handles: impl Fn() -> Vec<Handle>,
    ) {
        let wait = self.waits.begin(class, due_s);
        let client = self.in_bulk(reader).client;
        loop {
            let grant = grant.map(<[_]>::to_vec);
            let request = self.request_through(
                &client,
                &reader.identity,
                &handles(),
                grant,
                reader.is_via_ledger,
                true,
            );
            if self.answer(request).await {
                break;
            }
            sleep(PAUSE).await;
        }
        self.waits.end(wait, self.now_s());
    }

    /// Asks as soon as a block shows the subject, and asks again whenever a reorganization replaces it.
    /// Returns what `on_request` made of the request that was answered.
    pub async fn read_seen<T>(
        &self,
        reader: &Person,
        subject: &Watch,
        on_request: impl Fn(RequestId) -> T,
    ) -> T {
        loop {
            let handles = subject.seen().await;
            let request = self.request_through(
                &reader.client,
                &reader.identity,
                &handles,
                subject.grant(),
                subject.grant().is_none(),
                true,
            );
            let request = request.final_after(subject.final_at().map(drop));
            match subject.grant() {
                Some(_) => self.probe.offer(Flaw::Early, || warrant_of(request.call(0))),
                None => self.probe_revocable(&reader.identity, &handles),
            }
            let id = request.id();
            let made = on_request(id);
            tokio::select! {
                is_answered = self.answer(request) => match is_answered {
                    true => return made,
                    false => sleep(PAUSE).await,
                },
                () = subject.replaced(&handles) => self.recorder.record(Record::Withdrawn { request: id }),
            }
        }
    }

    pub async fn read_when_seen(
        self: Arc<Self>,
        class: Class,
        due_s: f64,
        reader: Arc<Identity>,
        subject: Watch,
    ) -> Result<()> {
        let wait = self.waits.begin(class, due_s);
        self.read_seen(&self.in_bulk(&self.person(&reader)), &subject, drop).await;
        self.waits.end(wait, self.now_s());
        Ok(())
    }

    /// Plays a read to its end, even if its caller gives it up, as the shipped client does when a call beside it fails.
    /// The network owes the answer all the same, and the history must show whether it came.
    pub async fn to_its_end<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (ctx, (mut caller, answer)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            let mut read = pin!(read);
            tokio::select! {
                biased;
                value = &mut read => drop(caller.send(value)),
                () = caller.closed() => {
                    // When the load ends, every caller does.
                    ctx.reads_given_up.fetch_add((!ctx.is_closed()).into(), Relaxed);
                    read.await;
                }
            }
            Ok(())
        });
        match answer.await {
            Ok(value) => value,
            // The load has ended, and its caller ends with it.
            Err(_) => std::future::pending().await,
        }
    }

    /// Handles whose grants are final.
    pub async fn read_final(&self, reader: &Arc<Identity>, handles: &[Handle]) -> Decrypted {
        let client = self.in_bulk(&self.person(reader)).client;
        loop {
            let request = client.decrypt(reader, handles).grants([]).timeout(Duration::MAX);
            let id = request.id();
            self.asked(id, reader.address(), handles, true);
            let answer = request.await;
            self.outcome(id, reader.address(), answer.as_ref());
            match answer {
                Ok(decrypted) => return decrypted,
                Err(_) => sleep(PAUSE).await,
            }
        }
    }

    /// The value of a publicly decryptable handle, with the key nodes' signatures. Whether that is owed depends
    /// on a transaction that may yet be dropped, so the ledger decides.
    pub async fn read_public(&self, handle: Handle, on_request: impl Fn(RequestId)) -> (i128, Bytes) {
        let client = self.new_client();
        loop {
            let request = client.decrypt_public(&[handle]).timeout(Duration::MAX);
            let id = request.id();
            self.asked(id, ANYONE, &[handle], false);
            on_request(id);
            let attested = request.await;
            self.outcome(id, ANYONE, attested.as_ref().map(|attested| &attested.decrypted));
            match attested.map(|mut attested| (attested.decrypted.values.pop(), attested.signatures.pop())) {
                Ok((Some(opened), Some(signatures))) => return (opened.value, signatures),
                _ => sleep(PAUSE).await,
            }
        }
    }

    /// Goes around the gateways, which would turn a forbidden request away before the ledger could.
    pub async fn submit_directly(&self, courier: &Arc<Identity>, request: &Decrypt) -> Pending {
        let call = Decryption::submitCall { requests: vec![request.request().to_abi()] };
        self.send(courier, Tx::call(self.network.contracts.decryption, &call).gas(SUBMIT_GAS)).await
    }

    fn asked(&self, request: RequestId, reader: Address, handles: &[Handle], entitled: bool) {
        let handles = handles.iter().map(|handle| handle.0).collect();
        self.recorder.record(Record::Asked { request, reader, handles, entitled });
    }

    fn outcome(&self, request: RequestId, reader: Address, outcome: Result<&Decrypted, &Error>) -> bool {
        match outcome {
            Ok(&Decrypted { id, ref values }) => {
                // The client has gone by the ledger, or has renewed its permit.
                if id != request {
                    self.recorder.record(Record::Withdrawn { request });
                    self.asked(id, reader, &Vec::from_iter(values.iter().map(|opened| opened.handle)), true);
                }
                self.plaintexts.add(self.now_s(), values.len());
                let opened = values.iter().map(|opened| Opened {
                    value: opened.value,
                    digest: opened.digest.0,
                    key_nodes: opened.key_nodes.clone(),
                });
                self.recorder.record(Record::Answered { request: id, opened: opened.collect() });
            }
            Err(error) => {
                self.recorder.record(Record::Refused { request, reason: error.to_string() });
                // The client has seen for itself that the ledger denies it. Any other refusal stays owed.
                if let Error::Denied = error {
                    self.recorder.record(Record::Withdrawn { request });
                }
            }
        }
        outcome.is_ok()
    }
}
