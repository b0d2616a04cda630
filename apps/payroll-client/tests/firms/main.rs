//! Whole stories of firms, below the network.

mod approver;
mod figures;
mod former_keys;
mod holds;
mod interruptions;
mod names;
mod payslips;
mod pruned;
mod references;
mod renewals;
mod restores;
mod rig;
mod slow_finality;
mod terms;
mod upgrading;
