//! An operator's machines, its conduct, and the disks that a crash can leave it.

use bytes::Bytes;
use veilpay_protocol::{B256, BlockId, Class, Identity, Network, PerClass, SignedVotes, stream::WantResults};
use veilpay_scheduler::{
    Capacity, Costs, Engine, LanePolicy, MemoryArchive, Policy, Recording, SubscriptionId, Subscriptions,
};

use crate::{
    state::{
        catch_up::{Process, Start},
        view::View,
    },
    stream::End,
};

pub const GENESIS: BlockId = BlockId { number: 0, hash: B256::ZERO };
const COSTS: Costs = Costs { add_us: 20_000, mul_us: 100_000, input_us: 0 };
/// What all liars say that every ciphertext is.
pub const FORGERY: Bytes = Bytes::from_static(b"forgery");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    Lies,
    Equivocates,
    Withholds,
    /// Lies in its votes and bytes, and only during the storm. One short of a quorum may do this.
    Besieges,
}

/// An operator's end of a gateway's stream, or a key node's.
pub struct VoteStream {
    pub class: Class,
    pub id: SubscriptionId,
    pub is_key_node: bool,
    pub end: End<SignedVotes, WantResults>,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub archive: MemoryArchive,
    pub settled: Option<BlockId>,
}

pub struct SimOperator {
    pub identity: Identity,
    pub conduct: Conduct,
    pub view: View,
    pub engine: Engine<MemoryArchive>,
    pub recording: Recording,
    pub process: Process,
    pub subscriptions: PerClass<Subscriptions>,
    pub streams: Vec<VoteStream>,
    pub slots: u64,
    pub ageing_blocks: u64,
    /// States that a crash can fall back to, from the empty disk on.
    pub disks: Vec<Disk>,
}

impl SimOperator {
    pub fn new(
        network: &Network,
        index: usize,
        identity: Identity,
        conduct: Conduct,
        slots: u64,
        ageing_blocks: u64,
    ) -> Self {
        let (engine, recording) = boot(network, index, slots, ageing_blocks, Disk::default());
        Self {
            identity,
            conduct,
            view: View::new(GENESIS),
            engine,
            recording,
            process: Process::new(network, index, None, Start::Chosen),
            subscriptions: PerClass::new(|class| Subscriptions::new(class, slots)),
            streams: Vec::new(),
            slots,
            ageing_blocks,
            disks: vec![Disk::default()],
        }
    }

    /// It takes effect at the next start.
    pub fn hand_seat_to(&mut self, newcomer: Identity) {
        (self.identity, self.disks) = (newcomer, vec![Disk::default()]);
    }
}

pub fn boot(
    network: &Network,
    index: usize,
    slots: u64,
    ageing_blocks: u64,
    mut disk: Disk,
) -> (Engine<MemoryArchive>, Recording) {
    disk.archive.packing_delay = index % 3;
    // Half of the operators have room for only a few best-effort programs.
    let best_effort_window_bytes = if slots.is_multiple_of(2) { 4000 } else { 1 << 20 };
    let policy = Policy {
        long_chain_ms: 500,
        ageing_blocks,
        total_lane: LanePolicy { after_blocks: 5, ..Policy::default().total_lane },
        long_total_lane: LanePolicy { after_blocks: 5, ..Policy::default().long_total_lane },
        best_effort_window_bytes,
        look_ups_per_block: [0, 4, 256][slots as usize % 3],
        has_two_executors: network.contracts.second.is_some(),
        ..Policy::default()
    };
    (
        Engine::new(
            disk.archive,
            disk.settled.unwrap_or(GENESIS).number,
            Capacity { slots, costs: COSTS },
            policy,
        )
        .unwrap(),
        Recording::new(network, index, disk.settled),
    )
}
