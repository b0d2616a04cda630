//! Whole stories of firms, below the network.

mod holds;
mod interruptions;
mod renewals;
mod rig;
mod upgrading;
