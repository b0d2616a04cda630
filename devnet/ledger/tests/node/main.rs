//! The node as its clients see it: over its ports, and across crashes.

mod age;
mod backups;
#[cfg(target_os = "linux")]
mod bad_disks;
#[cfg(target_os = "linux")]
mod clocks;
mod crowding;
mod damage;
mod durability;
mod elections;
mod forgetting;
mod forwarding;
mod harness;
mod large_blocks;
mod link;
mod malformed;
mod mirrors;
mod narrow_links;
mod network;
mod observer;
mod old_copies;
mod panel;
mod read_index;
mod refusals;
mod reorgs;
mod replicas;
mod restores;
mod rpc;
mod side_disks;
mod stuffing;
mod tools;
mod wallets;
mod witnesses;
