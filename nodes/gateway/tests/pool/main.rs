//! The gateway's pool against scripted callers, operators, key nodes and ledger, on a virtual clock.

mod admission;
mod colleagues;
mod direct;
mod funds;
mod hedging;
mod ledger;
mod operators;
mod payslips;
mod replays;
mod restarts;
mod serving;
mod shares;
mod values;
mod votes;
mod world;
