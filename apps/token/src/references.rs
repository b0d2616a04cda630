//! From a reference to the idempotency key that the ledger shows. It depends on a secret that the token keeps
//! (`References.sol`), so nobody can test a guess. `sdk/src/actions/token/reference.ts` does the same.

use alloy_primitives::{Address, B256, Bytes, keccak256};
use veilpay_chain::Tag;
use veilpay_protocol::{Handle, Identity};

use crate::abi::Token::{keepSecretCall, secretsOfCall};
use crate::{Error, Token};

const SECRET_LIMBS: u8 = 8;

/// What a firm's deposit happens once for.
#[derive(Clone, Copy, Debug)]
pub enum Reference<'a> {
    /// Only the firm's officers can tell it from its key.
    Secret(&'a str),
    /// It says nothing that the deposit does not show anyway, and so takes no secret.
    Public(&'a str),
}

/// The keys under which one reference may have been used.
#[derive(Clone)]
pub(crate) struct Keys {
    /// The one to use now. There is none until a secret is kept.
    pub present: Option<B256>,
    /// Those of the account's former keys, and the plain hash that earlier releases used.
    pub earlier: Vec<B256>,
}

impl Keys {
    pub fn public(key: B256) -> Self {
        Self { present: Some(key), earlier: Vec::new() }
    }

    pub fn all(&self) -> Vec<B256> {
        [self.present.as_slice(), &self.earlier].concat()
    }
}

/// Keccak cannot be extended, so a key in front makes it a MAC.
fn key_of(halves: &[u64], reference: &str) -> B256 {
    keccak256(Vec::from_iter(halves.iter().flat_map(|it| it.to_be_bytes()).chain(reference.bytes())))
}

impl Token {
    /// The halves of the secret of an account or a firm, if it has one, and those of its former keys.
    pub(crate) async fn secrets(&self, account: Address, block: Tag) -> Result<[Vec<Handle>; 2], Error> {
        let found = self.read(&secretsOfCall { account }, block).await?;
        let kept = |halves: &[B256]| halves.iter().filter(|it| !it.is_zero()).copied().map(Handle).collect();
        Ok([kept(&found.own), kept(found.inherited.as_flattened())])
    }

    pub(crate) async fn keys(
        &self,
        reader: &Identity,
        [own, inherited]: &[Vec<Handle>; 2],
        reference: &str,
    ) -> Result<Keys, Error> {
        let halves = self.open_each(reader, &[&own[..], inherited].concat()).await?;
        let mut keys = halves.chunks(2).map(|it| key_of(it, reference));
        let present = if own.is_empty() { None } else { keys.next() };
        Ok(Keys { present, earlier: keys.chain([keccak256(reference)]).collect() })
    }

    /// The token keeps the first secret that it is given for `account`, and grants that one to `sender`.
    pub(crate) async fn offer_secret(
        &self,
        account: Address,
        sender: Address,
    ) -> Result<keepSecretCall, Error> {
        let half = async |value: u64| -> Result<Bytes, Error> {
            Ok(self.client.encrypt(value, SECRET_LIMBS, self.address(), sender).await?.bytes)
        };
        let [high, low] = rand::random::<[u64; 2]>();
        Ok(keepSecretCall { account, halves: [half(high).await?, half(low).await?] })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    #[test]
    fn a_reference_gives_the_key_of_the_vectors() {
        let vectors: Value = serde_json::from_str(include_str!("../../../vectors/token.json")).unwrap();
        for it in vectors["references"].as_array().unwrap() {
            let halves = [0, 1].map(|i| it["halves"][i].as_str().unwrap().parse().unwrap());
            assert_eq!(super::key_of(&halves, it["reference"].as_str().unwrap()).to_string(), it["key"]);
        }
    }
}
