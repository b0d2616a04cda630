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

/// The secret key of a reader, from a signature of [`Message::sign_in`] by a plain key, or by a contract `wallet`.
/// One key may sign alike for several wallets, and a multisig's signature is secret only as a whole.
pub fn reader_secret(signature: &[u8], wallet: Option<Address>) -> B256 {
    // Wallets differ in how they write a key's last byte.
    let signed = if signature.len() == KEY_SIGNATURE { &signature[..KEY_SIGNATURE - 1] } else { signature };
    keccak256([wallet.as_ref().map_or(&[][..], |it| it.as_slice()), signed].concat())
}

/// The one that 0.2.0 derived, which firms may still name. For a plain key it is the same.
pub fn earlier_reader_secret(signature: &[u8]) -> B256 {
    reader_secret(&signature[..signature.len().min(KEY_SIGNATURE)], None)
}

/// Whether [that one](earlier_reader_secret) follows from less than this signature, or from public data.
pub fn exposes_earlier_reader(signature: &[u8]) -> bool {
    signature.len() > KEY_SIGNATURE || !has_secret(signature)
}

/// Whether some key's signature is in it. A wallet that approves on the chain gives nothing, or only addresses and
/// offsets, each of which is padded with 12 zeros or more.
pub fn has_secret(signature: &[u8]) -> bool {
    signature.windows(KEY_SIGNATURE - 1).any(|it| it.iter().filter(|&&byte| byte == 0).count() < 12)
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
    fn a_wallets_reader_takes_its_address_and_every_owners_signature() {
        let [one, two] = [1, 2].map(|it| Some(Address::repeat_byte(it)));
        let pair = |second| [[7; 65], [second; 65]].concat();
        assert_ne!(reader_secret(&[7; 65], one), reader_secret(&[7; 65], two));
        assert_ne!(reader_secret(&pair(8), one), reader_secret(&pair(9), one));
        assert_ne!(reader_secret(&pair(8), one), reader_secret(&[7; 65], one));
    }

    #[test]
    fn an_approval_on_the_chain_holds_no_secret() {
        let approval = [&Address::repeat_byte(1).into_word()[..], &[0; 32], &[1]].concat();
        assert!(!has_secret(&[]) && !has_secret(&approval.repeat(3)));
        assert!(has_secret(&[7; 64]) && has_secret(&[approval, vec![7; 65]].concat()));
    }

    #[test]
    fn the_readers_of_0_2_0_can_still_be_derived() {
        let ending_in = |last| [&[7; 64][..], &[last]].concat();
        let then = keccak256([7; 64]);
        assert_eq!([0, 27].map(|it| reader_secret(&ending_in(it), None)), [then; 2]);
        assert_eq!([64, 65, 130].map(|length| earlier_reader_secret(&vec![7; length])), [then; 3]);
    }
}
