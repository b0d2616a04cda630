//! Amounts of a token, and their recipients, as they are typed.

use std::str::FromStr;

use alloy_primitives::utils::parse_units;
use anyhow::{Context, Result, ensure};
use veilpay_payroll::Micros;
use veilpay_protocol::Address;

const DECIMALS: u8 = 6;

pub fn units(dollars: &str) -> Result<u64> {
    let units = u64::try_from(micros(dollars)?.0)?;
    ensure!(units > 0, "it must be above zero");
    Ok(units)
}

/// It may be zero.
pub fn micros(dollars: &str) -> Result<Micros> {
    let (whole, fraction) = dollars.split_once('.').unwrap_or((dollars, "0"));
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    ensure!(
        is_number(whole) && is_number(fraction) && fraction.len() <= DECIMALS.into(),
        "it must be a plain number with at most six decimals, such as 1234.50"
    );
    let units = parse_units(dollars, DECIMALS).ok().and_then(|units| units.get_absolute().try_into().ok());
    units.map(shown).with_context(|| format!("it must be at most {}", shown(u64::MAX)))
}

/// Nobody has the key of a mistyped address. One that is all in one case has no checksum.
pub fn checksummed(text: &str) -> Result<Address> {
    let (address, digits): (Address, _) = (text.parse()?, text.trim_start_matches("0x"));
    ensure!(
        [digits.to_lowercase(), digits.to_uppercase(), address.to_checksum(None).split_off(2)]
            .iter()
            .any(|spelling| spelling == digits),
        "it fails its checksum, so it was probably mistyped"
    );
    Ok(address)
}

pub fn recipient(text: &str) -> Result<Address> {
    let address = checksummed(text)?;
    ensure!(!veilpay_token::is_keyless(address), "nobody has its key");
    Ok(address)
}

/// A recipient that no review looks at, and that is to get a firm's money.
pub fn payee(text: &str) -> Result<Address> {
    let Typed { address, has_checksum } = text.parse()?;
    ensure!(
        has_checksum,
        "it has no checksum, so a wrong character in it would lose the money. Copy it from its owner's wallet, or \
         compare each character and give it as {address}"
    );
    Ok(address)
}

/// A recipient, and whether a wrong character in it would have shown.
#[derive(Clone, Copy)]
pub struct Typed {
    pub address: Address,
    pub has_checksum: bool,
}

impl FromStr for Typed {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let address = recipient(text)?;
        Ok(Self { address, has_checksum: address.to_checksum(None).ends_with(text) })
    }
}

pub fn shown(units: u64) -> Micros {
    Micros(units.into())
}

#[cfg(test)]
mod tests {
    use super::units;

    #[test]
    fn an_amount_is_never_rounded_or_guessed() {
        let exact = ["1", "0.000001", "1234.5", "18446744073709.551615"].map(|text| units(text).unwrap());
        assert_eq!(exact, [1_000_000, 1, 1_234_500_000, u64::MAX]);
        for text in ["", "0", "-1", "1,000", "1.", ".5", "1e3", "0x10", "0.0000001", "18446744073709.551616"]
        {
            assert!(units(text).is_err(), "{text}");
        }
    }
}
