//! What the flood can ask for: every handle that a finalized grant lets one of this shard's readers read.

use std::{collections::HashMap, sync::Arc};

use alloy_primitives::{Log, map::B256Set};
use rand::Rng;
use tokio::time::Instant;
use veilpay_protocol::{
    BatchId, Handle, Identity, Tier,
    abi::Executor::{Granted, GrantedForever},
    table::{FOOTER, TableGrants},
};

use super::zipf::Ranking;
use crate::{
    apps,
    population::{Population, Shard},
};

/// One handle of a grant.
#[derive(Clone)]
pub struct Grant {
    event: Arc<GrantEvent>,
    place: usize,
}

struct GrantEvent {
    reader: Arc<Identity>,
    handles: Box<[Handle]>,
    /// They were granted for ever as this list, and not revocably or by a table's rule.
    is_list: bool,
    /// The handles' block too, except that a funded treasury is older than its grant.
    block: u64,
}

impl Grant {
    /// The grants that a log of the executor gives to this shard's readers.
    pub fn all_in(
        log: &Log,
        block: u64,
        population: &Population,
    ) -> Option<impl Iterator<Item = Self> + use<>> {
        let (reader, handles, is_list) = match apps::event(log) {
            Some(Granted { handle, account, .. }) => (account, vec![handle], false),
            None => apps::event(log).map(|GrantedForever { reader, handles, .. }| (reader, handles, true))?,
        };
        let (reader, handles) =
            (population.own_reader(reader)?.clone(), handles.into_iter().map(Handle).collect());
        Some(Self::each_of(GrantEvent { reader, handles, is_list, block }))
    }

    /// The same for a table's rule.
    pub fn all_of<'a>(
        grants: &'a TableGrants,
        block: u64,
        population: &'a Population,
    ) -> impl Iterator<Item = Self> + 'a {
        let (table, header) = (&grants.table, grants.table.header());
        let rows = (0..).zip(&grants.rows).filter_map(|(row, it)| {
            Some((population.own_reader(it.account)?, grants.readable(row).collect()))
        });
        let of_firm = population.own_reader(header.reader).map(|reader| {
            let rows = (0..header.rows).chain([FOOTER]);
            (reader, rows.flat_map(|row| table.handles(row, header.reader_grants)).collect())
        });
        rows.chain(of_firm).flat_map(move |(reader, handles)| {
            Self::each_of(GrantEvent { reader: reader.clone(), handles, is_list: false, block })
        })
    }

    fn each_of(event: GrantEvent) -> impl Iterator<Item = Self> + use<> {
        let event = Arc::new(event);
        (0..event.handles.len()).map(move |place| Self { event: event.clone(), place })
    }

    pub fn handle(&self) -> Handle {
        self.event.handles[self.place]
    }

    pub fn reader(&self) -> &Arc<Identity> {
        &self.event.reader
    }

    /// The list that it was granted in, if a read must show that.
    pub fn list(&self) -> Option<&[Handle]> {
        self.event.is_list.then_some(&self.event.handles)
    }
}

pub struct Readable {
    grants: Ranking<Grant>,
    /// When each batch's checkpoint appeared on the ledger, unless a reorganization took it away again.
    recorded_at: HashMap<BatchId, Instant>,
    pub finalized: u64,
}

impl Readable {
    /// With room for so many handles. To move a list of millions would hold up the flood for a moment.
    pub fn expecting(handles: usize) -> Self {
        Self { grants: Ranking::with_capacity(handles), recorded_at: HashMap::new(), finalized: 0 }
    }

    pub fn pick(&self, zipf: f64, shard: Shard, rng: &mut impl Rng) -> Option<Grant> {
        self.grants.pick(zipf, shard, rng).cloned()
    }

    /// Whether the handle had its checkpoint before `time`. All of set-up has, when the clock starts.
    pub fn was_recorded_before(&self, grant: &Grant, time: Instant) -> bool {
        // Firms stay within their quotas, so their work is covered.
        self.recorded_at.get(&BatchId::new(grant.event.block, Tier::Covered)).is_some_and(|&at| at < time)
    }

    pub fn commit(&mut self, recorded: &[BatchId]) {
        self.recorded_at.extend(recorded.iter().map(|&batch| (batch, Instant::now())));
    }

    pub fn revert(&mut self, recorded: &[BatchId]) {
        recorded.iter().for_each(|batch| _ = self.recorded_at.remove(batch));
    }

    pub fn finalize(&mut self, number: u64, mut grants: Vec<Grant>, rng: &mut impl Rng) {
        // A salary or a bonus has two readers, and still only one rank.
        let mut ranked = B256Set::default();
        grants.retain(|grant| ranked.insert(grant.handle().0));
        grants.into_iter().for_each(|grant| self.grants.insert(grant, rng));
        self.finalized = number;
    }
}
