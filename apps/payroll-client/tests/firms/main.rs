//! Whole stories of firms, below the network.

mod holds;
mod interruptions;
mod rig;
mod upgrading;
