//! What people sign, as EIP-712 defines it.

use alloy_primitives::{Address, B256, Bytes, U256, eip191_hash_message, keccak256};
use alloy_sol_types::{Eip712Domain, SolStruct, eip712_domain, sol};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Where a network's contracts are.
#[derive(Clone, Copy, Debug, Deserialize)]
#[allow(missing_docs)]
pub struct Network {
    pub chain_id: u64,
    pub executor: Address,
    pub decryption: Address,
    pub app_registry: Address,
    pub releases: Address,
}

sol! {
    #[derive(Serialize)]
    struct PayrollApproval { bytes32 steps; uint64 termsVersion; uint64 expiresAt; }
    #[derive(Serialize)]
    struct PayrollCall { address signer; bytes call; uint256 nonce; uint64 expiresAt; }
    #[derive(Serialize)]
    struct PayrollOffice { address employer; address approver; address reader; uint64 termsVersion; }
    #[derive(Serialize)]
    struct PayrollReader { address account; address owner; }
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
    /// What an employer signs once in a session. [`reader_secret`] makes its firms' reader from the signature.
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

/// The secret key of a reader, from a signature of [`Message::sign_in`].
pub fn reader_secret(signature: &[u8]) -> B256 {
    // Wallets differ in how they write the last byte.
    keccak256(&signature[..signature.len().min(64)])
}

/// From `Name(type name,type name)`.
fn fields(declaration: &str) -> Vec<Value> {
    let fields = declaration.split(['(', ',', ')']).filter_map(|field| field.split_once(' '));
    fields.map(|(kind, name)| json!({ "name": name, "type": kind })).collect()
}
