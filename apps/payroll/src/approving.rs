//! Approving steps, for a program that sends them at a pace of its own.

use std::time::SystemTime;

use alloy_primitives::{Address, Bytes};
use veilpay_chain::Tx;
use veilpay_payroll_client::{Approval, Proposal, Step};
use veilpay_protocol::{Identity, Network};

use crate::network_of;

/// A transaction for each step, under one signature of the employer of a firm that has no second approver.
pub fn approve(
    network: &Network,
    employer: &Identity,
    firm: Address,
    terms_version: u64,
    steps: &[Step],
) -> Vec<Tx> {
    let expires_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + Proposal::VALID_S;
    let approval = Approval::new(steps, terms_version, expires_at);
    let signature = employer.sign(approval.message(&network_of(network), firm).digest).0.into();
    let transaction = |(data, gas): (Bytes, Option<u64>)| {
        gas.into_iter().fold(Tx::raw(firm, data).known_widths().pipelined(), Tx::gas)
    };
    approval.transactions([signature, Bytes::new()]).map(transaction).collect()
}
