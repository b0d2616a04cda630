//! The link with which a worker who was hired without an address makes its pay its own (`Links.sol`).

use std::{fmt, str::FromStr};

use alloy_primitives::{Address, B128, B256, Bytes, hex, keccak256};
use alloy_sol_types::{SolStruct, SolValue};
use jiff::Timestamp;
use k256::ecdsa::SigningKey;

use crate::{
    Error, Firm, Host, Message, Worker,
    abi::{self, Contract},
    message::PayrollClaim,
    revival::time,
};

/// What comes between the pages' address and the code. A browser sends no server any of it.
const FRAGMENT: &str = "/#/claim/";
const CHECK_BYTES: usize = 4;

/// All that a worker needs to claim its pay. It can do nothing else.
#[derive(Clone, Copy)]
pub struct Link {
    /// The firm's contract.
    pub firm: Address,
    /// The address that the worker was hired at, for which nobody has a key.
    pub account: Address,
    pub(crate) secret: B128,
}

/// What the ledger has of a worker's link.
pub(crate) struct Stored {
    pub link: abi::Link,
    pub is_open: bool,
}

impl Stored {
    pub fn exists(&self) -> bool {
        !self.link.key.is_zero()
    }

    pub fn claimed_at(&self) -> Option<Timestamp> {
        (!self.link.claimedAt.is_zero()).then(|| time(self.link.claimedAt.to()))
    }
}

impl Link {
    /// What a worker opens, if the pages are served at `pages`.
    pub fn url(&self, pages: &str) -> String {
        format!("{}{FRAGMENT}{self}", pages.trim_end_matches('/'))
    }

    /// Fails with the reason, unless it can be claimed now.
    pub async fn check<H: Host>(&self, firm: &Firm<H>) -> Result<(), Error> {
        let stored = firm.links(&[self.account]).await?.remove(0);
        match (stored.claimed_at(), stored.link.key == self.key()) {
            (Some(time), _) => Err(Error::LinkClaimed(time)),
            (None, true) if stored.is_open => Ok(()),
            (None, _) => Err(Error::LinkVoid),
        }
    }

    /// Makes the host's actor the worker's owner, and says whether this call did. `reader` is the same, unless that is a
    /// contract wallet.
    pub async fn claim<H: Host>(&self, firm: &Firm<H>, reader: Address) -> Result<bool, Error> {
        let (account, owner) = (self.account, firm.host.actor());
        let worker = Worker::at(firm.clone(), account);
        let attempt = async {
            self.check(firm).await?;
            let message = Message::new(&firm.host.network(), firm.address, &PayrollClaim { account, owner });
            let (signature, consent) = (self.sign(message.digest), worker.consent_of(reader, owner).await?);
            firm.send_as(owner, Contract::claimLinkCall { account, signature, reader, consent }).await
        };
        let Err(error) = attempt.await else { return Ok(true) };
        // Whatever came first may be an earlier try of this very key.
        match self.check(firm).await {
            Err(Error::LinkClaimed(_)) if worker.record().await?.owner == owner => Ok(false),
            Err(verdict @ (Error::LinkClaimed(_) | Error::LinkVoid)) => Err(verdict),
            _ => Err(error),
        }
    }

    /// The address that its signatures give.
    pub(crate) fn key(&self) -> Address {
        let point = self.signer().verifying_key().to_encoded_point(false);
        Address::from_raw_public_key(&point.as_bytes()[1..])
    }

    fn signer(&self) -> SigningKey {
        SigningKey::from_slice(keccak256(self.secret).as_slice()).expect("one hash in 2^127 is no key")
    }

    fn sign(&self, digest: B256) -> Bytes {
        let signed = self.signer().sign_prehash_recoverable(digest.as_slice());
        let (signature, recovery) = signed.expect("the digest has 32 bytes");
        [&signature.to_bytes()[..], &[27 + recovery.to_byte()]].concat().into()
    }
}

/// The address that a firm can give a link with this seed.
pub(crate) fn keyless(firm: Address, seed: B256) -> Address {
    Address::from_word(keccak256((keccak256(&*PayrollClaim::eip712_root_type()), firm, seed).abi_encode()))
}

impl<H: Host> Firm<H> {
    /// How many workers need a new link, as all who have not claimed do after a change of the firm's keys.
    pub async fn void_links(&self) -> Result<usize, Error> {
        let links = self.links(&Vec::from_iter(self.members().await?.iter().map(|it| it.account))).await?;
        Ok(links.iter().filter(|it| it.exists() && !it.is_open && it.claimed_at().is_none()).count())
    }

    /// Under an earlier release's code, nobody has one.
    pub(crate) async fn links(&self, accounts: &[Address]) -> Result<Vec<Stored>, Error> {
        let page = async |some: &[Address]| {
            let found = self.view_if_known(Contract::linksOfCall { accounts: some.to_vec() }).await?;
            let none = || (vec![abi::Link::default(); some.len()], vec![false; some.len()]);
            let (links, are_open) = found.map_or_else(none, |it| (it.links, it.areOpen));
            Ok(links.into_iter().zip(are_open).map(|(link, is_open)| Stored { link, is_open }))
        };
        let pages = Vec::from_iter(accounts.chunks(crate::firm::ACCOUNTS_PER_CALL).map(page));
        Ok(crate::firm::in_parallel(pages.into_iter()).await?.into_iter().flatten().collect())
    }
}

/// Its code, in hex. The check at its end tells a link that a mail program has damaged from one that was replaced.
impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let body = [self.firm.as_slice(), self.account.as_slice(), self.secret.as_slice()].concat();
        write!(f, "{}{}", hex::encode(&body), hex::encode(&keccak256(&body)[..CHECK_BYTES]))
    }
}

/// From a whole link or its code, also with the breaks and brackets that a mail has put in.
impl FromStr for Link {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = String::from_iter(text.split_whitespace());
        let code = text.trim_matches(|it: char| !it.is_ascii_alphanumeric()).rsplit('/').next();
        let bytes = code.and_then(|it| hex::decode(it).ok()).unwrap_or_default();
        let (body, check) = bytes.split_first_chunk::<56>().ok_or(Error::LinkDamaged)?;
        if *check != keccak256(body)[..CHECK_BYTES] {
            return Err(Error::LinkDamaged);
        }
        Ok(Self {
            firm: Address::from_slice(&body[..20]),
            account: Address::from_slice(&body[20..40]),
            secret: B128::from_slice(&body[40..]),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_survives_a_mail_and_any_damage_shows() {
        let [firm, account] = [1, 2].map(Address::repeat_byte);
        let link = Link { firm, account, secret: B128::repeat_byte(0xab) };
        let url = link.url("https://pay.example/");
        assert!(url.starts_with("https://pay.example/#/claim/0101"));
        let (head, tail) = url.split_at(76);
        for text in [format!("<{url}>."), format!("{head}\r\n {tail}"), url.to_uppercase(), link.to_string()]
        {
            assert_eq!(text.parse::<Link>().unwrap().to_string(), link.to_string());
        }
        for text in [head, &url.replace("abab", "abac"), &format!("{url}00"), "", "é"] {
            assert!(matches!(text.parse::<Link>(), Err(Error::LinkDamaged)), "{text}");
        }
    }
}
