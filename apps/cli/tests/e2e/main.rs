//! Tests of the whole system: real processes of the `veilpay` binary, used as their clients use them.

mod alarm;
mod alerts;
mod anvil;
mod bad_input;
mod books;
mod checkpoints;
mod delays;
mod direct;
mod disk_errors;
mod employer;
mod endpoints;
mod files;
mod first_push;
mod frozen;
mod gateways;
mod graphs;
mod impostors;
mod key_nodes;
mod ledger_calls;
mod ledger_limits;
mod local;
mod long_outage;
mod long_replies;
mod malformed;
mod onlookers;
mod outdated;
mod parties;
mod payday;
#[allow(dead_code)]
#[path = "../../../../crates/chain/tests/ledgers/proxy.rs"]
mod proxy;
mod public_handles;
mod quorums;
mod quotas;
mod registrar;
mod repeats;
mod review;
mod revocations;
mod runs;
mod slow_copy;
mod status;
mod support;
mod tally;
mod terms;
mod unreadable_row;
mod workers;
