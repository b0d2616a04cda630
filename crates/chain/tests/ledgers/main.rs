//! Following and sending against real ledgers: the bundled one, and anvil.

mod anvil;
mod connections;
mod failing_over;
mod following;
mod harness;
mod other_clients;
mod proxy;
mod recovering;
mod refusals;
mod restored;
mod sending;
