//! What people sign, as EIP-712 defines it.

use alloy_primitives::{Address, B256, Bytes, U256, eip191_hash_message, keccak256};
use alloy_sol_types::{Eip712Domain, SolStruct, eip712_domain, sol};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// In bytes.
const KEY_SIGNATURE: usize = 65;

/// Where a network's contracts are.
#[derive(Clone, Copy, Debug, Deserialize)]
#[allow(missing_docs)]
pub struct Network {
    pub chain_id: u64,
    /// The one that every hash and signature names.
    pub executor: Address,
    /// The one that runs tables, on a network that began without it.
    pub second_executor: Option<Address>,
    pub decryption: Address,
    pub app_registry: Address,
    pub releases: Address,
}

impl Network {
    pub(crate) fn newest_executor(&self) -> Address {
        self.second_executor.unwrap_or(self.executor)
    }
}

sol! {
    #[derive(Serialize)]
    struct PayrollApproval { bytes32 steps; uint64 termsVersion; uint64 expiresAt; }
    #[derive(Serialize)]
    struct PayrollCall { address signer; bytes call; uint256 nonce; uint64 expiresAt; }
    #[derive(Serialize)]
    struct TokenCall { address signer; bytes call; uint256 nonce; uint64 expiresAt; }
    #[derive(Serialize)]
    struct PayrollOffice { address employer; address approver; address reader; uint64 termsVersion; }
    #[derive(Serialize)]
    struct PayrollReader { address account; address owner; }
    #[derive(Serialize)]
    struct PayrollClaim { address account; address owner; }
    #[derive(Serialize)]
    struct PayrollKey { string purpose; }
}

/// Something to sign.
#[derive(Clone, Debug, Serialize)]
pub struct Message {
    /// For a bare key.
    pub digest: B256,
    /// For a wallet's `eth_signTypedData_v4`. A string is for its `personal_sign`.
    pub typed_data: Value,
}

impl Message {
    /// What an employer with a plain key signs once in a session. [`reader_secret`] makes its firms' reader from the signature.
    pub fn sign_in(network: &Network) -> Self {
        let purpose = "Read all figures of my firms. Sign this only on a payroll page that you trust.".into();
        Self::new(network, network.executor, &PayrollKey { purpose })
    }

    pub(crate) fn call(
        network: &Network,
        firm: Address,
        signer: Address,
        call: Bytes,
        nonce: U256,
        expires_at: u64,
    ) -> Self {
        Self::new(network, firm, &PayrollCall { signer, call, nonce, expiresAt: expires_at })
    }

    pub(crate) fn text(text: String) -> Self {
        Self { digest: eip191_hash_message(&text), typed_data: text.into() }
    }

    pub(crate) fn new<T: SolStruct + Serialize>(network: &Network, verifier: Address, message: &T) -> Self {
        let chain_id = network.chain_id;
        let domain: Eip712Domain = eip712_domain! { name: "Veilpay", version: "1", chain_id: chain_id, verifying_contract: verifier, };
        let typed_data = json!({
            "types": { "EIP712Domain": fields(&domain.encode_type()), T::NAME: fields(&T::eip712_root_type()) },
            "domain": { "name": "Veilpay", "version": "1", "chainId": chain_id, "verifyingContract": verifier },
            "primaryType": T::NAME,
            "message": message,
        });
        Self { digest: message.eip712_signing_hash(&domain), typed_data }
    }
}

/// The secret key of a reader, from a plain key's signature of [`Message::sign_in`]. A contract wallet's signature may be
/// public, or differ each time, so its reader is a random key.
pub fn reader_secret(signature: &[u8]) -> B256 {
    // Wallets differ in how they write a key's last byte.
    keccak256(&signature[..signature.len().min(KEY_SIGNATURE - 1)])
}

/// Those that 45467612 and 0.2.0 derived from a contract wallet's signature. They only serve to hand it their tokens.
pub fn earlier_reader_secrets(signature: &[u8], wallet: Address) -> [B256; 2] {
    let signed = if signature.len() == KEY_SIGNATURE { &signature[..KEY_SIGNATURE - 1] } else { signature };
    [keccak256([wallet.as_slice(), signed].concat()), reader_secret(signature)]
}

/// From `Name(type name,type name)`.
fn fields(declaration: &str) -> Vec<Value> {
    let fields = declaration.split(['(', ',', ')']).filter_map(|field| field.split_once(' '));
    fields.map(|(kind, name)| json!({ "name": name, "type": kind })).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_readers_of_earlier_releases_can_still_be_derived() {
        let (wallet, then) = (Address::repeat_byte(7), keccak256([7; 64]));
        let ending_in = |last| [&[7; 64][..], &[last]].concat();
        assert_eq!([0, 27].map(|it| reader_secret(&ending_in(it))), [then; 2]);
        for (length, signed) in [(64, 64), (65, 64), (130, 130)] {
            assert_eq!(
                earlier_reader_secrets(&vec![7; length], wallet),
                [keccak256(vec![7; 20 + signed]), then]
            );
        }
    }
}
