//! Whole stories of firms, below the network.

mod figures;
mod holds;
mod interruptions;
mod pruned;
mod renewals;
mod restores;
mod rig;
mod upgrading;
