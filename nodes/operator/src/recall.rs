//! Brings back the values that have left the disk, for the work and the streams that wait for them.
//!
//! They come from this operator's bucket. If that is slow or fails, they come from peers with proofs. Nothing else
//! waits meanwhile: work that lacks an operand holds no slot.

use std::{
    convert::Infallible,
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use alloy_primitives::map::HashSet;
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use veilpay_protocol::{
    Handle,
    wire::{AskOperands, MAX_OPERANDS},
};
use veilpay_scheduler::Computed;

use crate::{
    Operator,
    adopter::CALL_TIMEOUT,
    catch_up::checked,
    command::Command,
    repair::{is_said_rejected, others},
    store::{Found, Purpose, Record},
};

/// So many searches for operands go on at once, and one for votes.
const SEARCHES_FOR_OPERANDS: usize = 4;
const AFTER_FAILURE: Duration = Duration::from_secs(1);
/// Streams come and go, so a longer line is cleared of what none waits for.
const LONG_LINE: usize = 1 << 16;

struct Search<'a> {
    operator: &'a Operator,
    purpose: Purpose,
    left: Mutex<HashSet<Handle>>,
}

pub async fn run(operator: &Operator, purpose: Purpose) -> io::Result<Infallible> {
    let (wanted, favourite) = (operator.store.wanted(purpose), AtomicUsize::new(operator.index));
    let is_wanted = |handle| {
        purpose == Purpose::Operand || operator.subscriptions.iter().any(|it| it.lock().is_wanted(handle))
    };
    let searches = async || loop {
        let left = wanted.take(MAX_OPERANDS).await.into_iter().collect();
        let search = Search { operator, purpose, left: Mutex::new(left) };
        search.run(&favourite).await?;
        let left = search.left.into_inner();
        if !left.is_empty() {
            sleep(AFTER_FAILURE).await;
        }
        for handle in left {
            wanted.release(handle);
            is_wanted(handle).then(|| wanted.push(handle));
        }
        if purpose == Purpose::Vote {
            wanted.shorten(LONG_LINE, is_wanted);
        }
    };
    let at_once = if purpose == Purpose::Operand { SEARCHES_FOR_OPERANDS } else { 1 };
    select_all((0..at_once).map(|_| Box::pin(searches()))).await.0
}

impl Search<'_> {
    async fn run(&self, favourite: &AtomicUsize) -> io::Result<()> {
        let reader = self.operator.store.reader();
        let read = async || {
            let (reader, handles, are_operands) =
                (reader.clone(), self.left(), self.purpose == Purpose::Operand);
            let read = move || Ok::<_, io::Error>((reader.records(&handles, are_operands)?, handles));
            let ((found, handles), mut records) = (spawn_blocking(read).await??, Vec::new());
            for (found, handle) in found.into_iter().zip(handles) {
                match found {
                    Found::Here(record) => records.push(record),
                    Found::Away => {}
                    // The index took another handle for this one.
                    Found::Absent => self.end(handle),
                }
            }
            self.hand_over(records).await;
            io::Result::Ok(())
        };
        let mut has_asked_peers = false;
        loop {
            read().await?;
            // The bucket's requests go on while peers are asked.
            let mut waiting = std::pin::pin!(reader.wait());
            let in_time = timeout(reader.patience(), &mut waiting).await;
            if in_time != Ok(true) && !std::mem::replace(&mut has_asked_peers, true) {
                self.ask_peers(favourite).await;
            }
            if self.left.lock().is_empty() || !(in_time == Ok(true) || in_time.is_err() && waiting.await) {
                return Ok(());
            }
        }
    }

    async fn ask_peers(&self, favourite: &AtomicUsize) {
        let (operator, first) = (self.operator, favourite.load(Relaxed));
        let peers = others(operator).enumerate().cycle().skip(first).take(operator.peers.len() - 1);
        for (place, peer) in peers.collect::<Vec<_>>() {
            let call = AskOperands(self.left());
            if call.0.is_empty() {
                return;
            }
            let reply = peer.call(&call, CALL_TIMEOUT).await.unwrap_or_default();
            let given = checked(operator, call, reply).await;
            let record = async |Computed { handle, ciphertext }: &Computed| {
                // An operand may be packed again, and a pack says which inputs were rejected.
                let is_rejected = async {
                    self.purpose == Purpose::Operand && is_said_rejected(operator, *handle, ciphertext).await
                };
                let rejected = timeout(CALL_TIMEOUT, is_rejected).await.ok()?;
                Some(Record { handle: *handle, rejected, ciphertext: ciphertext.clone() })
            };
            self.hand_over(join_all(given.values().iter().map(record)).await.into_iter().flatten().collect())
                .await;
            // A peer that gives a little each time must not stay the first.
            if self.left.lock().is_empty() {
                favourite.store(place, Relaxed);
            }
        }
    }

    async fn hand_over(&self, records: Vec<Record>) {
        let Operator { store, subscriptions, commands, .. } = self.operator;
        let mut values = Vec::new();
        for record in records {
            if self.purpose == Purpose::Operand {
                store.put_recalled(&record);
            }
            self.end(record.handle);
            values.push(Computed { handle: record.handle, ciphertext: record.ciphertext });
        }
        match self.purpose {
            _ if values.is_empty() => {}
            Purpose::Operand => _ = commands.send(Command::Adopt(values)).await,
            Purpose::Vote => {
                let votes = Vec::from_iter(values.iter().map(Computed::vote));
                subscriptions.iter().for_each(|it| it.lock().on_computed(&votes));
            }
        }
    }

    fn end(&self, handle: Handle) {
        self.left.lock().remove(&handle);
        self.operator.store.wanted(self.purpose).release(handle);
    }

    fn left(&self) -> Vec<Handle> {
        self.left.lock().iter().copied().collect()
    }
}
