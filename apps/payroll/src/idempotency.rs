//! Tells a repeat of a deposit or an advance from a new one, on any machine that has the account's key.

use alloy_primitives::B256;
use serde::Serialize;
pub(crate) use veilpay_payroll_client::Intent;
use veilpay_protocol::{Address, Identity};

use crate::{Error, Firm, contract::Payroll};

/// Whether a call did something, or found that an earlier one had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum When {
    /// This call did it.
    Now,
    /// An earlier call did.
    Before,
}

fn key_of(intent: Intent, identity: &Identity, chain_id: u64, firm: Address) -> B256 {
    let signatures = intent.messages(chain_id, firm).map(|it| identity.sign(it.digest));
    intent.key(signatures.each_ref().map(|it| it.0.as_slice()))
}

impl Firm {
    pub(crate) fn idempotency_key(&self, identity: &Identity, intent: Intent) -> B256 {
        key_of(intent, identity, self.client.network().chain_id, self.address())
    }

    /// For a deposit or an advance whose key is used up. Only a reference shows that the caller does not mean a second one.
    pub(crate) async fn refuse_without_reference(
        &self,
        intent: Intent<'_>,
        account: Address,
        key: B256,
    ) -> Result<(), Error> {
        if !intent.reference.is_empty() {
            return Ok(());
        }
        let block = self.view_final(Payroll::doneAtCall { account, idempotencyKey: key }).await?;
        Err(Error::DoneLongAgo { action: intent.action, amount: intent.amount, block })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::Cents;

    fn key(secret: u8, chain_id: u64, firm: u8, action: &'static str, cents: u64, reference: &str) -> B256 {
        let identity = Identity::from_secret(&[secret; 32]).unwrap();
        key_of(
            Intent { action, amount: Cents(cents), reference },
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

    #[test]
    fn two_amounts_share_the_first_half_of_their_keys_only_under_one_reference() {
        let half = |cents, reference| key(1, 1, 1, "deposit", cents, reference)[..16].to_vec();
        assert_eq!(half(100, "march"), half(250, "march"));
        assert_ne!(key(1, 1, 1, "deposit", 100, "march"), key(1, 1, 1, "deposit", 250, "march"));
        assert_ne!(half(100, "march"), half(100, "april"));
        assert_ne!(half(100, ""), half(250, ""));
    }

    /// The pages' tests hold the same bytes.
    #[test]
    fn a_key_is_the_same_on_every_machine() {
        assert_eq!(
            key(1, 7, 0xab, "advance", 15_000, "").to_string(),
            "0x75e69aaf304826c1022a5721b6a57f25edd9a4a6f68cb37117a6131d1df42e21"
        );
        assert_eq!(
            key(1, 7, 0xab, "advance", 15_000, "2").to_string(),
            "0x030b3ff2ad139307e455771d00180f473345f1e3a706a0fbde2595f4e9f8fc30"
        );
    }
}
