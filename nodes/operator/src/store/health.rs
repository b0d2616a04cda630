//! The packs that readers are waiting for, their repair, and what happens when there is none.

use std::{collections::BTreeMap, io, ops::Range, time::Duration};

use veilpay_scheduler::CompleteBatch;

use super::{
    catalog::{Pack, is_lost},
    pack::Packer,
    packed::Packed,
    record::{Record, closed, is_damage},
};

#[derive(Default)]
pub struct Health {
    damaged: BTreeMap<u32, Pack>,
    is_closed: bool,
    has_no_repairs: bool,
}

/// A pack that readers are waiting for.
#[derive(Clone, Copy)]
pub struct Damaged {
    number: u32,
    pack: Pack,
}

impl Damaged {
    pub fn batch(&self) -> CompleteBatch {
        self.pack.complete()
    }

    pub fn values(&self) -> usize {
        self.pack.values as usize
    }
}

impl Packed {
    /// Has the pack repaired on the disk if it is not whole there, whether or not the bucket has its segment.
    pub(super) fn check_on_disk(&self, number: u32) -> io::Result<()> {
        let pack = self.pack(number)?;
        if pack.is_dropped() {
            Ok(())
        } else {
            self.once_repaired(number, || self.on_disk(&pack, |it| it.scan().map(drop)))
        }
    }

    pub fn next_damaged(&self) -> Option<Damaged> {
        self.health.lock().damaged.last_key_value().map(|(&number, &pack)| Damaged { number, pack })
    }

    /// Returns at once if damage was found since the last call. Only one task may wait.
    pub async fn damage_found(&self) {
        self.damage_found.notified().await;
    }

    pub fn salvage(&self, damaged: &Damaged) -> Vec<Record> {
        self.on_disk(&damaged.pack, |it| it.salvage())
    }

    /// `records` are all of the batch, in the manifest's order.
    pub fn repair(&self, damaged: &Damaged, records: &[Record]) -> io::Result<()> {
        let mut packer = Packer::new(damaged.pack, self.catalog.seed);
        packer.add(records);
        let (pack, bytes) = packer.finish();
        if pack != damaged.pack {
            return Err(self.cut(damaged.number, format!("its {} is not the ledger's", pack.batch)));
        }
        self.segments.write(&pack, &bytes)?;
        self.health.lock().damaged.remove(&damaged.number);
        self.changed.notify_all();
        Ok(())
    }

    /// A lost file damages thousands of packs in a row. They go together, or each would cost a wait and a restart.
    pub fn give_up(&self, damaged: &Damaged, reason: &str) -> io::Error {
        let mut are_lost = BTreeMap::new();
        let is_damaged = |number: u32| match self.catalog.get(number) {
            Ok(pack) if pack.is_dropped() => true,
            Ok(pack) => match self.window.as_ref().zip(self.moved(pack.segment)) {
                Some((window, moved)) if pack.segment != damaged.pack.segment => *are_lost
                    .entry(pack.segment)
                    .or_insert_with(|| window.probe(&moved).is_err_and(|it| is_damage(&it))),
                _ => self.on_disk(&pack, |it| it.scan()).is_err_and(|it| is_lost(&it)),
            },
            Err(error) => is_lost(&error),
        };
        self.drop_around(
            damaged.number,
            is_damaged,
            format!("{} cannot be repaired: {reason}", damaged.pack.batch),
        )
    }

    /// While a store is being moved, nothing repairs it. A pack that stays damaged is then given up, to be moved again.
    pub(super) fn forgo_repairs(&self) {
        self.health.lock().has_no_repairs = true;
    }

    /// Ends every wait with an error.
    pub(super) fn close(&self) {
        self.health.lock().is_closed = true;
        self.changed.notify_all();
        self.window.iter().for_each(|window| window.bucket.close());
    }

    pub(super) fn wait_until_closed(&self) -> io::Error {
        self.changed.wait_while(&mut self.health.lock(), |health| !health.is_closed);
        closed()
    }

    /// Fails if the store is closed before the time is up.
    pub(super) fn pause(&self, time: Duration) -> io::Result<()> {
        let mut health = self.health.lock();
        self.changed.wait_while_for(&mut health, |health| !health.is_closed, time);
        if health.is_closed { Err(closed()) } else { Ok(()) }
    }

    pub(super) fn once_repaired<T>(&self, number: u32, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let error = match read() {
            Err(error) if is_damage(&error) => error,
            outcome => return outcome,
        };
        let pack = self.pack(number)?;
        if self.health.lock().has_no_repairs {
            return read().map_err(|error| self.give_up(&Damaged { number, pack }, &error.to_string()));
        }
        if self.health.lock().damaged.insert(number, pack).is_none() {
            tracing::error!(%error, "a pack is damaged, and is being repaired; check the disk");
            self.damage_found.notify_one();
        }
        self.changed
            .wait_while(&mut self.health.lock(), |it| it.damaged.contains_key(&number) && !it.is_closed);
        self.pause(Duration::ZERO).and_then(|()| read())
    }

    pub(super) fn pack(&self, number: u32) -> io::Result<Pack> {
        let is_entry_lost = |number| self.catalog.get(number).is_err_and(|it| is_lost(&it));
        self.catalog.get(number).map_err(|error| {
            if is_lost(&error) { self.drop_around(number, is_entry_lost, error) } else { error }
        })
    }

    /// The last resort: the operator starts again without this pack and its lost neighbours, and catches up.
    fn drop_around(
        &self,
        number: u32,
        mut is_lost: impl FnMut(u32) -> bool,
        reason: impl std::fmt::Display,
    ) -> io::Error {
        let packs = Range {
            start: (0..number).rev().take_while(|&it| is_lost(it)).last().unwrap_or(number),
            end: (number + 1..self.catalog.len()).take_while(|&it| is_lost(it)).last().unwrap_or(number) + 1,
        };
        self.catalog.drop_at_next_start(packs).err().unwrap_or_else(|| self.integrity.condemn(reason))
    }

    /// The same for a pack of a history that is gone, which takes all later ones with it.
    pub(super) fn cut(&self, number: u32, reason: impl std::fmt::Display) -> io::Error {
        self.catalog.cut_at_next_start(number).err().unwrap_or_else(|| self.integrity.condemn(reason))
    }
}
