//! Whole stories of firms, below the network.

mod approver;
mod batches;
mod figures;
mod former_keys;
mod holds;
mod interruptions;
mod journal;
mod links;
mod names;
mod payslips;
mod pruned;
mod references;
mod renewals;
mod repeats;
mod restores;
mod rig;
mod rosters;
mod slow_finality;
mod terms;
mod upgrading;
