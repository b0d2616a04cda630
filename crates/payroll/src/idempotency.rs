//! Tells a repeat of a deposit or an advance from a new one, on any machine that has the account's key.

use alloy_primitives::{B256, eip191_hash_message, keccak256};
use serde::Serialize;
use veilpay_protocol::{Address, Identity};

use crate::Cents;

/// Whether a call did something, or found that an earlier one had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum When {
    Now,
    Before,
}

/// What a person asked for. Equal intents take effect once; `reference` is how to ask for a second equal amount.
pub(crate) struct Intent<'a> {
    pub action: &'static str,
    pub amount: Cents,
    pub reference: &'a str,
}

impl Intent<'_> {
    /// The key is public, and a plain hash would let anyone guess the amount. A signature is secret and the same
    /// each time, and a browser's wallet can make it too, so the pages derive the same keys.
    pub fn key(&self, identity: &Identity, chain_id: u64, firm: Address) -> B256 {
        let Self { action, amount: Cents(cents), reference } = self;
        let message = format!(
            "Veilpay idempotency key, version 1\n{action} of {cents} cents\nat {firm} on chain {chain_id}"
        );
        keccak256([&identity.sign(eip191_hash_message(message)).0[..64], reference.as_bytes()].concat())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn key(secret: u8, chain_id: u64, firm: u8, action: &'static str, cents: u64, reference: &str) -> B256 {
        let identity = Identity::from_secret(&[secret; 32]).unwrap();
        Intent { action, amount: Cents(cents), reference }.key(
            &identity,
            chain_id,
            Address::repeat_byte(firm),
        )
    }

    #[test]
    fn a_key_depends_on_the_secret_and_on_every_part_of_what_was_asked() {
        let keys = [
            key(1, 1, 1, "advance", 100, ""),
            key(2, 1, 1, "advance", 100, ""),
            key(1, 2, 1, "advance", 100, ""),
            key(1, 1, 2, "advance", 100, ""),
            key(1, 1, 1, "deposit", 100, ""),
            key(1, 1, 1, "advance", 101, ""),
            key(1, 1, 1, "advance", 100, "2"),
        ];
        assert_eq!(HashSet::from(keys).len(), keys.len());
    }

    /// The pages' tests hold the same bytes.
    #[test]
    fn a_key_is_the_same_on_every_machine() {
        assert_eq!(
            key(1, 7, 0xab, "advance", 15_000, "2").to_string(),
            "0x039a300a3276cf13e71de643c2a115a53345f1e3a706a0fbde2595f4e9f8fc30"
        );
    }
}
