//! Names and notes, which no ledger and no node sees in the clear.
//!
//! The network keeps a firm's secret as two inputs that only the firm's reader may open. Each worker's secret follows
//! from it, and is kept in the same way for that worker. So one decryption opens all the names of a firm, from any
//! machine, and a worker opens only its own.

use alloy_primitives::{Address, B128, B256, Bytes, keccak256};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, aead::Aead};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use ts_rs::TS;
use veilpay_payroll_rules::{Cents, Raise, sheet::NewTerms};

use crate::Error;

/// The length of a text shows only to this many bytes.
const BLOCK: usize = 88;
const MAX_TEXT: usize = 4 * BLOCK;
const NONCE: usize = 24;

/// What a profile says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Names {
    /// The firm's name.
    pub firm: String,
    /// The worker's name. It is empty in the firm's own profile.
    pub worker: String,
    /// The worker's staff number.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub number: String,
    /// A salary that waits for its date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub raise: Option<Raise>,
    /// The last that was set. Its key is as long as the other's, so a raise that could wait can be set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dated: Option<Raise>,
}

impl Names {
    pub(crate) fn of_firm(firm: String) -> Self {
        Self { firm, ..Self::default() }
    }

    /// A worker's profile, once it has these terms.
    pub(crate) fn after(self, firm: String, new: &NewTerms) -> Self {
        Self {
            firm,
            worker: new.name.clone().unwrap_or(self.worker),
            number: new.number.clone().unwrap_or(self.number),
            raise: new.raise.or(self.raise.filter(|_| !new.ends_raise)),
            dated: new.dated.or(self.dated),
        }
    }
}

/// By how much a text is too long to be sealed.
pub(crate) fn excess_bytes(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("it is made of strings").len().saturating_sub(MAX_TEXT)
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Secret(pub B128);

impl Secret {
    pub fn derive(material: &[u8]) -> Self {
        Self(B128::from_slice(&keccak256([b"secret", material].concat())[..16]))
    }

    pub fn from_halves(high: i128, low: i128) -> Self {
        Self(((high as u128) << 64 | low as u128).into())
    }

    /// Each with its width.
    pub fn halves(self) -> [(u64, u8); 2] {
        let whole = u128::from(self.0);
        [((whole >> 64) as u64, 8), (whole as u64, 8)]
    }

    /// A worker's secret, after so many renewals.
    pub fn of_worker(self, account: Address, renewals: usize) -> Self {
        let count = if renewals == 0 { String::new() } else { renewals.to_string() };
        Self::derive(self.mac(b"work", &[account.as_slice(), count.as_bytes()].concat()).as_slice())
    }

    /// Gives the address of a worker who has none. It allows no guess at the staff number.
    pub fn seed_of_account(self, number: &str, attempt: u32) -> B256 {
        self.mac(b"hire", &[&attempt.to_be_bytes(), number.as_bytes()].concat())
    }

    /// The secret in a worker's link.
    pub fn of_link(self, account: Address, salt: &[u8]) -> B128 {
        B128::from_slice(&self.mac(b"join", &[account.as_slice(), salt].concat())[..16])
    }

    /// Hides the secret that this one replaces from all who lack this one. Applied again, it gives that back.
    pub fn mask(self, earlier: Self) -> Self {
        Self(earlier.0 ^ B128::from_slice(&self.mac(b"link", &[])[..16]))
    }

    /// The first half stands for the reference and the second for the amount, so the contract can refuse a second
    /// amount under one reference. Without a reference, each amount is its own.
    pub fn idempotency_key(self, action: &str, Cents(cents): Cents, reference: &str) -> B256 {
        let mut key = self.mac(b"once", format!("{action}\n{cents}\n{reference}").as_bytes());
        if !reference.is_empty() {
            key[..16]
                .copy_from_slice(&self.mac(b"once", format!("{action}\n\n{reference}").as_bytes())[..16]);
        }
        key
    }

    /// Stands for a text on the ledger, and allows no guess at it.
    pub fn memo_key(self, text: &str) -> B256 {
        self.mac(b"memo", text.as_bytes())
    }

    /// The nonce follows from `seed` and the text, so that an approver gets the same bytes.
    pub fn seal(self, seed: B256, value: &impl Serialize) -> Result<Bytes, Error> {
        match excess_bytes(value) {
            0 => Ok(self.seal_padded(seed, value, BLOCK)),
            _ => Err(Error::TextTooLong(MAX_TEXT)),
        }
    }

    /// For a value of any length, which then shows only to `block` bytes.
    pub fn seal_padded(self, seed: B256, value: &impl Serialize, block: usize) -> Bytes {
        let mut text = serde_json::to_vec(value).expect("its keys are strings");
        text.resize(text.len().next_multiple_of(block), b' ');
        let nonce = &self.mac(b"salt", &[seed.as_slice(), &text].concat())[..NONCE];
        let sealed = self.cipher().encrypt(nonce.into(), &text[..]).expect("it fits in memory");
        [nonce, &sealed].concat().into()
    }

    /// `None` if it was not sealed under this secret.
    pub fn unseal<T: DeserializeOwned>(self, sealed: &[u8]) -> Option<T> {
        let (nonce, sealed) = sealed.split_at_checked(NONCE)?;
        serde_json::from_slice(&self.cipher().decrypt(nonce.into(), sealed).ok()?).ok()
    }

    fn cipher(self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new(&self.mac(b"seal", &[]).0.into())
    }

    /// Keccak cannot be extended, so a key in front makes it a MAC.
    fn mac(self, label: &[u8; 4], data: &[u8]) -> B256 {
        keccak256([self.0.as_slice(), label, data].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_opens_only_under_its_workers_secret_and_its_length_does_not_show() {
        let firm = Secret::derive(b"firm");
        let [(high, _), (low, _)] = firm.of_worker(Address::ZERO, 0).halves();
        let (ann, bob) =
            (Secret::from_halves(high.into(), low.into()), firm.of_worker(Address::repeat_byte(1), 0));
        let seal = |name| firm.of_worker(Address::ZERO, 0).seal(B256::ZERO, &name).unwrap();
        let (short, long) = (seal("Al"), seal("Zoë \"Ann\" Müller-Lüdenscheidt"));
        assert_eq!(short.len(), long.len());
        assert_ne!(short[..NONCE], long[..NONCE]);
        assert_eq!(ann.unseal(&short), Some("Al".to_owned()));
        assert_eq!([bob, firm].map(|other| other.unseal::<String>(&short)), [None, None]);
    }

    #[test]
    fn a_key_allows_no_guess_without_the_secret() {
        for reference in ["", "may"] {
            let [own, guess] =
                [b"a", b"b"].map(|it| Secret::derive(it).idempotency_key("restart", Cents(1), reference));
            assert!(own[..16] != guess[..16] && own[16..] != guess[16..]);
        }
    }

    #[test]
    fn a_reference_fixes_half_of_a_key_whatever_the_amount() {
        let key = |cents, reference| Secret::derive(b"").idempotency_key("deposit", Cents(cents), reference);
        assert!(key(1, "may")[..16] == key(2, "may")[..16] && key(1, "may") != key(2, "may"));
        assert!(key(1, "")[..16] != key(2, "")[..16] && key(1, "may")[..16] != key(1, "june")[..16]);
    }
}
