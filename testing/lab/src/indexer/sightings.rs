//! What the ledger shows just now about the things that people are waiting for.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};
use veilpay_protocol::{Handle, RequestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    Payslip {
        worker: usize,
        run: usize,
    },
    /// The payment's amounts other than the net pay.
    Statement {
        worker: usize,
        run: usize,
    },
    /// Seen only once the whole firm is paid.
    Totals {
        firm: usize,
        run: usize,
    },
    ChainSum(u32),
    Account(u32),
    /// Seen only if the ledger allowed it.
    Request(RequestId),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Sighting {
    handles: Vec<Handle>,
    /// The list in which they were granted for ever, if they were.
    grant: Option<Vec<Handle>>,
    final_at: Option<Instant>,
}

/// What one block changed, and what was there before.
#[derive(Default)]
pub struct Changes(Vec<(Subject, Option<Sighting>)>);

/// Holds only what someone watches, so it does not grow with the payday.
#[derive(Clone, Default)]
pub struct Sightings(Arc<Mutex<HashMap<Subject, watch::Sender<Option<Sighting>>>>>);

impl Sightings {
    /// Watch a subject only once at a time, and before sending what causes it, unless it is [kept](Self::keep).
    pub fn watch(&self, subject: Subject) -> Watch {
        let receiver = self.0.lock().entry(subject).or_default().subscribe();
        Watch { subject, receiver, sightings: self.clone() }
    }

    /// Holds a subject for someone who will watch it. What another shard sends can be in a block before this one is ready.
    pub fn keep(&self, subject: Subject) {
        self.0.lock().entry(subject).or_default();
    }

    pub fn see(
        &self,
        subject: Subject,
        handles: Vec<Handle>,
        grant: Option<Vec<Handle>>,
        changes: &mut Changes,
    ) {
        if let Some(sender) = self.0.lock().get(&subject) {
            changes.0.push((subject, sender.send_replace(Some(Sighting { handles, grant, final_at: None }))));
        }
    }

    pub fn revert(&self, changes: Changes) {
        let watched = self.0.lock();
        for (subject, before) in changes.0.into_iter().rev() {
            watched.get(&subject).inspect(|sender| drop(sender.send_replace(before)));
        }
    }

    pub fn finalize(&self, changes: Changes, now: Instant) {
        let watched = self.0.lock();
        for sender in changes.0.iter().filter_map(|(subject, _)| watched.get(subject)) {
            sender.send_modify(|seen| seen.iter_mut().for_each(|seen| seen.final_at = Some(now)));
        }
    }
}

pub struct Watch {
    subject: Subject,
    receiver: watch::Receiver<Option<Sighting>>,
    sightings: Sightings,
}

impl Watch {
    pub fn now(&self) -> Option<Vec<Handle>> {
        self.receiver.borrow().as_ref().map(|seen| seen.handles.clone())
    }

    pub fn grant(&self) -> Option<Vec<Handle>> {
        self.receiver.borrow().as_ref()?.grant.clone()
    }

    /// Waits until a block shows the subject.
    pub async fn seen(&self) -> Vec<Handle> {
        self.until(|seen| Some(seen.handles.clone())).await
    }

    /// Waits until a block shows the subject with other handles. A replay shows the same ones.
    pub async fn replaced(&self, handles: &[Handle]) {
        self.until(|seen| (seen.handles != handles).then_some(())).await
    }

    /// Waits until the block that shows the subject is final, and says when it became so.
    pub fn final_at(&self) -> impl Future<Output = Instant> + use<> {
        self.until(|seen| seen.final_at)
    }

    fn until<T, F: Fn(&Sighting) -> Option<T>>(&self, test: F) -> impl Future<Output = T> + use<T, F> {
        let mut receiver = self.receiver.clone();
        async move {
            loop {
                if let Some(found) = receiver.borrow_and_update().as_ref().and_then(&test) {
                    return found;
                }
                receiver
                    .changed()
                    .await
                    .expect("a subject stays in the map for as long as its one watch lives");
            }
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.sightings.0.lock().remove(&self.subject);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use veilpay_protocol::B256;

    use super::*;

    const ACCOUNT: Subject = Subject::Account(0);

    fn block(sightings: &Sightings, balances: &[u8]) -> Changes {
        let mut changes = Changes::default();
        balances.iter().for_each(|&byte| sightings.see(ACCOUNT, handles(byte), None, &mut changes));
        changes
    }

    fn handles(byte: u8) -> Vec<Handle> {
        vec![Handle(B256::repeat_byte(byte))]
    }

    #[test]
    fn a_revert_brings_back_what_the_block_before_showed() {
        let sightings = Sightings::default();
        let watch = sightings.watch(ACCOUNT);
        let (first, second) = (block(&sightings, &[1]), block(&sightings, &[2, 3]));
        sightings.revert(second);
        assert_eq!(watch.now(), Some(handles(1)));
        sightings.revert(first);
        assert_eq!(watch.now(), None);
    }

    #[test]
    fn a_replay_replaces_nothing_but_a_fresh_payment_does() {
        let sightings = Sightings::default();
        let watch = sightings.watch(ACCOUNT);
        let is_replaced = || watch.replaced(&handles(1)).now_or_never().is_some();
        sightings.revert(block(&sightings, &[1]));
        assert!(!is_replaced());
        let replayed = block(&sightings, &[1]);
        assert!(!is_replaced());
        sightings.revert(replayed);
        block(&sightings, &[2]);
        assert!(is_replaced());
    }
}
