//! The name of what a run pays for.

use std::str::FromStr;

use alloy_primitives::B256;

/// Such as `2027-01`. It is public on the ledger. Capitals do not count and `2027-1` is `2027-01`, so that one
/// month has fewer spellings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeriodName(pub B256);

impl FromStr for PeriodName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let pad = |part: &str| match part.as_bytes() {
            [b'0'..=b'9'] => format!("0{part}"),
            _ => part.to_owned(),
        };
        let text = text.split('-').map(pad).collect::<Vec<_>>().join("-");
        let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        match is_plain && (1..=B256::len_bytes()).contains(&text.len()) {
            true => Ok(Self(B256::right_padding_from(text.to_ascii_lowercase().as_bytes()))),
            false => Err("a period's name has up to 32 letters, digits and hyphens, such as 2027-01"),
        }
    }
}
