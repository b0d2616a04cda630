//! Addresses that were mistyped. The key that was meant can take such a worker over (`Typos.sol`).

use alloy_primitives::Address;

use crate::{Error, Firm, Host};

/// As in `Typos.sol`.
const MAX_WRONG_DIGITS: usize = 2;

/// Whether `typed` is `key`, or `key` mistyped.
pub fn means(typed: Address, key: Address) -> bool {
    let digits = (typed ^ key).into_iter().flat_map(|byte| [byte >> 4, byte & 0xf]);
    digits.filter(|&it| it != 0).count() <= MAX_WRONG_DIGITS
}

impl<H: Host> Firm<H> {
    /// The address that this firm hired when it meant `key`, if it made that mistake.
    pub async fn mistyped(&self, key: Address) -> Result<Option<Address>, Error> {
        Ok(self.members().await?.iter().map(|it| it.account).find(|&it| it != key && means(it, key)))
    }
}
