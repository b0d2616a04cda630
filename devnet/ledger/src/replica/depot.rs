//! Holds the messages that another replica is sending here, or fetching from here, [in parts](super::parts).

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::parts::Label;

/// Several entries, each of which may be a reorganization of full blocks.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// Each other replica moves one message at a time, and has asked for a few more.
const LEAST_KEPT: usize = 3;
const OUTGOING_BYTES: usize = 256 << 20;
const KEPT_IDLE_FOR: Duration = Duration::from_secs(120);

/// A reply's first part. The caller fetches the others.
#[derive(Serialize, Deserialize)]
pub struct Opening {
    pub label: Label,
    pub first: Bytes,
}

#[derive(Default)]
pub struct Depot {
    /// A whole one stays too, since the answer to its last part may get lost.
    incoming: Mutex<Shelf<Incoming>>,
    outgoing: Mutex<Shelf<Bytes>>,
}

enum Incoming {
    Partial { bytes: BytesMut, missing: BTreeSet<usize> },
    Whole(Bytes),
}

/// The one that was used last comes last.
struct Shelf<T>(VecDeque<(Label, Instant, T)>);

impl<T> Default for Shelf<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Shelf<T> {
    fn take(&mut self, label: Label) -> Option<T> {
        Some(self.0.remove(self.0.iter().position(|it| it.0 == label)?)?.2)
    }

    fn put(&mut self, label: Label, message: T, room_bytes: usize) {
        self.0.push_back((label, Instant::now(), message));
        while self.0.len() > LEAST_KEPT && self.0.iter().map(|it| it.0.bytes).sum::<usize>() > room_bytes {
            self.0.pop_front();
        }
    }

    fn drop_idle(&mut self) {
        self.0.retain(|(_, used_at, _)| used_at.elapsed() < KEPT_IDLE_FOR);
    }
}

impl Depot {
    /// Gives the whole message once it has every part.
    pub fn receive(&self, label: Label, part: usize, content: &[u8]) -> anyhow::Result<Option<Bytes>> {
        ensure!(
            label.bytes <= MAX_MESSAGE_BYTES && content.len() == label.range(part).len(),
            "a malformed part"
        );
        let mut shelf = self.incoming.lock();
        let empty = || Incoming::Partial {
            bytes: BytesMut::zeroed(label.bytes),
            missing: (0..label.parts()).collect(),
        };
        let mut message = shelf.take(label).unwrap_or_else(empty);
        if let Incoming::Partial { bytes, missing } = &mut message {
            bytes[label.range(part)].copy_from_slice(content);
            missing.remove(&part);
            if missing.is_empty() {
                message = Incoming::Whole(std::mem::take(bytes).freeze());
            }
        }
        let whole = if let Incoming::Whole(bytes) = &message { Some(bytes.clone()) } else { None };
        shelf.put(label, message, 0);
        Ok(whole)
    }

    pub fn offer(&self, reply: Vec<u8>) -> Opening {
        let (label, reply) = (Label::new(reply.len()), Bytes::from(reply));
        let first = reply.slice(label.range(0));
        if label.parts() > 1 {
            self.outgoing.lock().put(label, reply, OUTGOING_BYTES);
        }
        Opening { label, first }
    }

    pub fn part(&self, label: Label, part: usize) -> anyhow::Result<Bytes> {
        let mut shelf = self.outgoing.lock();
        let reply = shelf.take(label).context("that reply is gone")?;
        shelf.put(label, reply.clone(), OUTGOING_BYTES);
        Ok(reply.slice(label.range(part)))
    }

    pub async fn drop_when_idle(&self) -> anyhow::Result<()> {
        loop {
            sleep(KEPT_IDLE_FOR / 4).await;
            self.incoming.lock().drop_idle();
            self.outgoing.lock().drop_idle();
        }
    }
}
