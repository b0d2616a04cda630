//! Whole stories of firms, below the network.

mod figures;
mod holds;
mod interruptions;
mod pruned;
mod references;
mod renewals;
mod restores;
mod rig;
mod upgrading;
