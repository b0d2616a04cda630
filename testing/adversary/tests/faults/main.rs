//! Faults on real processes, one at a time. Each test ends by handing its history to the checker.
//!
//! They run the `veilpay` binary, which `cargo build -p veilpay-cli` makes.

mod crowds;
mod damage;
mod demand;
mod direct;
mod disks;
mod folders;
mod liars;
mod nuisances;
mod outages;
mod returning;
mod scene;
#[allow(dead_code)]
#[path = "../../../../apps/cli/tests/e2e/support/shares.rs"]
mod shares;
mod spares;
mod stale;
mod stale_payroll;
mod standalone;
mod standby;
