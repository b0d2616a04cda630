//! Which transactions a follower's pool may hold.
//!
//! The leader copies what it admits to the others, so that the next leader has it at once. But it also drops,
//! evicts and replaces transactions, and a copy that outlived a refusal could run after a failover. So a copy is a
//! lease. It ends with the next block, unless that block's entry lists it as still waiting. The next leader has
//! applied that entry before it runs anything, and this one refuses no transaction while a lease on it lasts.

use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;
use anyhow::ensure;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::producer::Inbox;
use crate::store::StoreError;
use crate::transaction::{Rejection, Transaction};

/// Followers forget the rest, which is always safe: senders send again until their transactions are final.
const MAX_LISTED: usize = 16_384;

/// Orders all that leaders say about their pools, since a copy travels beside the log and may be late.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    pub term: u64,
    count: u64,
}

/// What the leader's pool held when it proposed a block, apart from that block's transactions.
#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting {
    serial: Serial,
    hashes: Vec<B256>,
}

pub enum Verdict {
    Admitted(Arc<Transaction>, Serial),
    Refused(Rejection),
    /// This leader will not run it, but the next one still might.
    NotYet,
}

#[derive(Default)]
struct Leases {
    /// The last that this replica gave out as the leader.
    issued: Serial,
    /// That of the last list that was committed.
    listed: Serial,
    by_hash: B256Map<Serial>,
}

impl Leases {
    fn next_serial(&mut self) -> Serial {
        self.issued.count += 1;
        self.issued
    }

    fn extend(&mut self, hash: B256, serial: Serial) {
        let lease = self.by_hash.entry(hash).or_default();
        *lease = serial.max(*lease);
    }
}

pub struct Copies {
    inbox: Arc<Inbox>,
    leases: Mutex<Leases>,
    renewed: Notify,
}

impl Copies {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self { inbox, leases: Mutex::default(), renewed: Notify::new() }
    }

    pub fn lead_in(&self, term: u64) {
        self.leases.lock().issued.term = term;
    }

    /// For the leader.
    pub fn judge(&self, tx: Arc<Transaction>) -> Result<Verdict, StoreError> {
        let mut leases = self.leases.lock();
        // Until its own first list is committed, it does not know what an earlier leader gave to the others.
        let may_be_held = leases.listed.term != leases.issued.term || leases.by_hash.contains_key(&tx.hash);
        Ok(match self.inbox.admit(&tx)? {
            Ok(()) => {
                let serial = leases.next_serial();
                leases.extend(tx.hash, serial);
                Verdict::Admitted(tx, serial)
            }
            Err(_) if may_be_held => Verdict::NotYet,
            Err(rejection) => Verdict::Refused(rejection),
        })
    }

    /// For the leader.
    pub fn list(&self) -> Waiting {
        let mut leases = self.leases.lock();
        let waiting = Waiting { serial: leases.next_serial(), hashes: self.inbox.waiting(MAX_LISTED) };
        waiting.hashes.iter().for_each(|hash| leases.extend(*hash, waiting.serial));
        waiting
    }

    /// For a follower, which takes the leader's word: of two transactions with one nonce, the later stands.
    pub fn keep(&self, tx: Arc<Transaction>, serial: Serial) -> anyhow::Result<()> {
        let mut leases = self.leases.lock();
        let serial = leases.by_hash.get(&tx.hash).map_or(serial, |lease| serial.max(*lease));
        if self.inbox.chain().view().block_with_transaction(tx.hash)?.is_some() {
            return Ok(());
        }
        ensure!(serial >= leases.listed, "its lease has ended");
        let is_older = |rival| leases.by_hash.get(&rival).is_none_or(|lease| *lease < serial);
        self.inbox.force_in(&tx, is_older)??;
        leases.extend(tx.hash, serial);
        Ok(())
    }

    /// For every replica, once the entry that carries `waiting` is committed.
    pub fn renew(&self, waiting: &Waiting) {
        let mut leases = self.leases.lock();
        waiting.hashes.iter().for_each(|hash| leases.extend(*hash, waiting.serial));
        leases.by_hash.retain(|_, lease| *lease >= waiting.serial);
        leases.listed = waiting.serial;
        if waiting.serial.term != leases.issued.term {
            self.inbox.retain(|hash| leases.by_hash.contains_key(hash));
        }
        self.renewed.notify_waiters();
    }

    /// For a replica that has skipped entries, and their lists with them.
    pub fn forget_all(&self) {
        let mut leases = self.leases.lock();
        leases.by_hash.clear();
        self.inbox.retain(|_| false);
    }

    /// Completes at the first renewal after this call.
    pub fn next_renewal(&self) -> Notified<'_> {
        self.renewed.notified()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::Chain;
    use crate::transaction::unsigned;
    use crate::{Args, genesis, store};

    #[test]
    fn a_late_copy_neither_displaces_a_newer_one_nor_outlives_the_list_that_left_it_out() {
        let folder = tempfile::tempdir().unwrap();
        let args = Args::local(folder.path());
        let (view, ..) = store::recover(&args, genesis::block(&args).unwrap(), &Default::default()).unwrap();
        let copies = Copies::new(Arc::new(Inbox::new(Chain::new(view))));
        let serial = |count| Serial { term: 1, count };
        let [old, new] = [21_000, 22_000].map(|gas| Arc::new(unsigned(1, 0, gas, 2_000)));

        copies.keep(new.clone(), serial(2)).unwrap();
        assert!(copies.keep(old.clone(), serial(1)).is_err());
        copies.renew(&Waiting { serial: serial(3), hashes: vec![new.hash] });
        assert_eq!(copies.inbox.waiting(2), [new.hash]);

        copies.renew(&Waiting { serial: serial(4), hashes: Vec::new() });
        assert!(copies.keep(new, serial(2)).is_err());
        // One that was admitted after the list was made, and overtook it, stays.
        copies.keep(old.clone(), serial(6)).unwrap();
        copies.renew(&Waiting { serial: serial(5), hashes: Vec::new() });
        assert_eq!(copies.inbox.waiting(2), [old.hash]);
    }
}
