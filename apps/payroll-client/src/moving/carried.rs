//! What a key knew of the old firm, as it leaves that for the keys that take over from it (`Carried.sol`).

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, FixedBytes};
use serde::{Deserialize, Serialize};

use super::{Intent, OldFirm};
use crate::{
    Error, Firm, Host,
    abi::Contract::{self, ContractErrors as Refusal},
    secret::Secret,
};

/// More than any sum takes in a text, so that its length shows nothing of one.
const BYTES_PER_SUM: usize = 21;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Carried {
    /// The key that the old firm knew.
    #[serde(default, skip_serializing_if = "is_nobody")]
    pub signer: Address,
    /// For each action, the signature from which the old firm's references follow.
    pub signatures: BTreeMap<String, Bytes>,
    /// The sums of each year, with a hash of the handle that its gross had then.
    years: BTreeMap<u16, (FixedBytes<4>, Vec<i128>)>,
}

impl Carried {
    /// `None`, too, if another program has paid in the old firm since.
    pub fn year(&self, year: u16, gross: B256) -> Option<Vec<i128>> {
        self.years.get(&year).filter(|(it, _)| *it == mark_of(gross)).map(|(_, sums)| sums.clone())
    }

    pub fn add_year(&mut self, year: u16, gross: B256, sums: Vec<i128>) {
        self.years.insert(year, (mark_of(gross), sums));
    }

    /// The host has the key of `account`.
    pub async fn add_signature<H: Host>(
        &mut self,
        OldFirm(old): &OldFirm<H>,
        account: Address,
        action: &'static str,
    ) -> Result<(), Error> {
        let intent = Intent { action, amount: Default::default(), reference: "any" };
        let [of_references, _] = intent.messages(old.host.network().chain_id, old.address);
        self.signer = account;
        self.signatures.insert(action.into(), old.host.sign(account, &of_references).await?);
        Ok(())
    }

    pub fn seal(&self, secret: Secret, seed: B256) -> Bytes {
        let mut blank = self.clone();
        let sums: usize = blank.years.values_mut().map(|(_, sums)| sums.drain(..).count()).sum();
        let length = serde_json::to_vec(&blank).expect("its keys are plain").len() + BYTES_PER_SUM * sums;
        secret.seal_padded(seed, self, length)
    }
}

fn is_nobody(key: &Address) -> bool {
    key.is_zero()
}

fn mark_of(gross: B256) -> FixedBytes<4> {
    FixedBytes::from_slice(&alloy_primitives::keccak256(gross)[..4])
}

impl<H: Host> Firm<H> {
    /// The workers' own texts, or the employer's about them. `None` while the network runs code that keeps none.
    pub(crate) async fn carried(
        &self,
        accounts: &[Address],
        are_own: bool,
    ) -> Result<Option<Vec<Bytes>>, Error> {
        match self.view_list(accounts, |accounts| Contract::carriedOfCall { accounts, areOwn: are_own }).await
        {
            Err(Error::Refused(Refusal::UnknownFunction(_))) => Ok(None),
            texts => texts.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_texts_length_shows_nothing_of_its_sums_and_later_pay_voids_them() {
        let secret = Secret::derive(b"");
        let [small, large] = [0, i128::from(u64::MAX)].map(|sum| {
            let mut carried = Carried::default();
            carried.add_year(2027, B256::ZERO, vec![sum; 7]);
            carried.seal(secret, B256::ZERO)
        });
        assert_eq!(small.len(), large.len());
        let opened: Carried = secret.unseal(&large).unwrap();
        assert_eq!(opened.year(2027, B256::ZERO), Some(vec![u64::MAX.into(); 7]));
        assert_eq!(opened.year(2027, B256::repeat_byte(1)), None);
    }
}
