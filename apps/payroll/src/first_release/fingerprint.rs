//! The evidence, on the ledger, of which file a run is paid from.
//!
//! A plain hash would let anyone try guesses of the bonuses, so the fingerprint is keyed. The key is a signature
//! of the employer, which a browser wallet can make too. The run is part of it, so that the ledger does not show
//! which runs had equal files.

use alloy_primitives::{Address, B256, FixedBytes, keccak256};
use alloy_sol_types::{SolStruct, eip712_domain, sol};
use veilpay_protocol::Identity;

use super::contract::PayFile;
use crate::{Cents, sheet::Row};

const PURPOSE: &str = "Recognize this firm's pay files. Sign this only on a payroll page that you trust.";
/// The first bytes depend on the key alone, which tells "another file" from "another key, so nobody can say".
const KEY_CHECK_BYTES: usize = 4;

sol! {
    struct PayFileKey {
        string purpose;
    }
}

/// Makes the fingerprints of one firm's pay files.
#[derive(Clone)]
pub struct FingerprintKey(FixedBytes<64>);

impl FingerprintKey {
    /// Derives the key from a signature of the employer.
    pub fn new(employer: &Identity, chain_id: u64, payroll: Address) -> Self {
        let domain = eip712_domain! { name: "Veilpay Payroll", version: "1", chain_id: chain_id, verifying_contract: payroll, };
        let signature = employer.sign(PayFileKey { purpose: PURPOSE.into() }.eip712_signing_hash(&domain));
        // Wallets differ in how they write the last byte.
        Self(FixedBytes::from_slice(&signature.0[..64]))
    }

    /// Only workers and bonuses count: not their order, their spelling, or other columns.
    pub fn pay_file(&self, run: u32, rows: &[Row<Cents>]) -> PayFile {
        let mut payments: Vec<_> = rows.iter().map(|row| (row.worker, row.value)).collect();
        payments.sort_unstable();
        let mut file = Vec::new();
        for (worker, bonus) in payments {
            file.extend(worker);
            file.extend(bonus.0.to_be_bytes());
        }
        let mut fingerprint = FixedBytes::<16>::from_slice(&self.mac(b"file", run, &file)[..16]);
        fingerprint[..KEY_CHECK_BYTES].copy_from_slice(&self.key_check(run));
        PayFile { fingerprint, size: rows.len() as u32 }
    }

    fn key_check(&self, run: u32) -> Vec<u8> {
        self.mac(b"key ", run, &[])[..KEY_CHECK_BYTES].to_vec()
    }

    /// Keccak cannot be extended, so a key in front makes it a MAC.
    fn mac(&self, label: &[u8; 4], run: u32, data: &[u8]) -> B256 {
        keccak256([self.0.as_slice(), label, &run.to_be_bytes(), data].concat())
    }
}
