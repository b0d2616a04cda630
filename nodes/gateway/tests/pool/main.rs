//! The gateway's pool against scripted callers, key nodes and ledger, on a virtual clock.

mod admission;
mod colleagues;
mod direct;
mod funds;
mod hedging;
mod ledger;
mod payslips;
mod replays;
mod restarts;
mod serving;
mod shares;
mod stalls;
mod statements;
mod values;
mod world;
