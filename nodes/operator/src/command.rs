//! What the operator's other tasks ask of the coordinator, which alone touches the scheduler.

use tokio::sync::oneshot;
use veilpay_protocol::{Handle, wire::HandleReport};
use veilpay_scheduler::{CheckedOperands, Computed, OldBlock, PageSearch, Round};

use crate::settings::Settings;

pub enum Command {
    Recalibrate(Settings),
    /// What is still to be adopted, and from which peer, once all earlier commands have had their effect?
    BeginRound(oneshot::Sender<(usize, Vec<PageSearch>)>),
    EndRound(Vec<PageSearch>, Round),
    /// These match a recorded checkpoint.
    Adopt(Vec<Computed>),
    /// The end of a call to this peer.
    Operands(usize, CheckedOperands),
    WantedBlocks(oneshot::Sender<Vec<u64>>),
    /// Nothing more of the past is being copied newest first.
    ReadInOrder,
    OldBlock(OldBlock),
    /// The ledger is up, and cannot give this wanted block.
    MissedBlock(u64),
    /// The reply is `None` if the handle may be of a block that has not been taken in yet.
    Locate(Handle, oneshot::Sender<Option<HandleReport>>),
}
