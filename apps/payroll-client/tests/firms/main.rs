//! Whole stories of firms, below the network.

mod figures;
mod former_keys;
mod holds;
mod interruptions;
mod names;
mod pruned;
mod references;
mod renewals;
mod restores;
mod rig;
mod slow_finality;
mod upgrading;
