//! EIP-712 hashes, and who signed them.

use alloy_primitives::{Address, B256, U256, keccak256};
use secp256k1::Message;
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};

pub fn word(number: u64) -> B256 {
    U256::from(number).into()
}

pub fn hash_words(words: &[B256]) -> B256 {
    keccak256(words.iter().flat_map(|word| word.0).collect::<Vec<u8>>())
}

/// What is signed for one contract.
pub struct Domain(B256);

impl Domain {
    pub fn new(chain_id: u64, contract: Address) -> Self {
        Self(hash_words(&[
            keccak256("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"),
            keccak256("Veilpay"),
            keccak256("1"),
            word(chain_id),
            contract.into_word(),
        ]))
    }

    /// `message` is the hash of its type, and then a word for each field.
    pub fn hash(&self, message: &[B256]) -> B256 {
        keccak256([&[0x19, 0x01], &self.0[..], &hash_words(message)[..]].concat())
    }
}

pub fn signer(hash: B256, signature: &[u8; 65]) -> Option<Address> {
    let id = RecoveryId::try_from(i32::from(signature[64]) - 27).ok()?;
    let signature = RecoverableSignature::from_compact(&signature[..64], id).ok()?;
    let key = signature.recover(Message::from_digest(hash.0)).ok()?;
    Some(Address::from_raw_public_key(&key.serialize_uncompressed()[1..]))
}
