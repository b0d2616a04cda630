//! Amounts and rates as people write them, with no floating point anywhere.

use std::{fmt, iter::Sum, ops::Add, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use ts_rs::TS;

/// The width in bytes of salaries, bonuses, limits and draws.
pub const AMOUNT_LIMBS: u8 = 4;

const MICROS_PER_CENT: i128 = 10_000;
const MICROS_PER_DOLLAR: u128 = 1_000_000;

/// What goes in: a salary, bonus, limit, draw or deposit. Written in dollars, as `1234.50`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, TS)]
#[ts(type = "string")]
pub struct Cents(pub u64);

/// What comes out: cents times basis points, so that nothing was rounded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, TS)]
#[ts(type = "string")]
pub struct Micros(pub i128);

/// A share of gross pay in basis points. Written in percent, as `6.2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate(pub u16);

/// Why a text is no amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum AmountError {
    #[error("{0:?} is not a plain number with at most two decimals, such as 1234.50")]
    Malformed(String),
    #[error("{given} is out of range: the most is {most}")]
    TooLarge { given: String, most: String },
}

impl Cents {
    /// Refuses an amount that an input of this width cannot hold.
    pub fn within(self, limbs: u8) -> Result<Self, AmountError> {
        let most = Self(u64::MAX >> (64 - 8 * u32::from(limbs.clamp(1, 8))));
        if self > most {
            return Err(AmountError::TooLarge { given: self.to_string(), most: most.to_string() });
        }
        Ok(self)
    }
}

impl Add for Cents {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sum for Cents {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self(0), Add::add)
    }
}

impl FromStr for Cents {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        parse_hundredths(text).map(Self)
    }
}

impl Rate {
    /// 100 percent.
    pub const WHOLE: Self = Self(10_000);
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = format!("{}.{:02}", self.0 / 100, self.0 % 100);
        f.pad(percent.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl Serialize for Rate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl FromStr for Rate {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        match parse_hundredths(text)? {
            points if points <= Self::WHOLE.0.into() => Ok(Self(points as u16)),
            _ => Err(AmountError::TooLarge { given: text.to_owned(), most: "100".to_owned() }),
        }
    }
}

fn parse_hundredths(text: &str) -> Result<u64, AmountError> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !is_number(whole) || !is_number(fraction) || fraction.len() > 2 {
        return Err(AmountError::Malformed(text.to_owned()));
    }
    format!("{whole}{fraction:0<2}").parse().map_err(|_| AmountError::Malformed(text.to_owned()))
}

impl Micros {
    /// For the few values that the contract keeps in cents.
    pub fn from_cents(cents: i128) -> Self {
        Self(cents * MICROS_PER_CENT)
    }

    /// Whether it has no fraction of a cent.
    pub fn is_whole_cents(self) -> bool {
        self.0 % MICROS_PER_CENT == 0
    }

    /// Dollars with every digit that is not zero, and at least two decimals.
    fn parts(self) -> (&'static str, u128, String) {
        let micros = self.0.unsigned_abs();
        let fraction = format!("{:06}", micros % MICROS_PER_DOLLAR);
        let fraction = format!("{:0<2}", fraction.trim_end_matches('0'));
        (if self.0 < 0 { "-" } else { "" }, micros / MICROS_PER_DOLLAR, fraction)
    }
}

impl From<Cents> for Micros {
    fn from(cents: Cents) -> Self {
        Self::from_cents(cents.0.into())
    }
}

impl fmt::Display for Micros {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, dollars, fraction) = self.parts();
        let mut dollars = dollars.to_string();
        for comma in (1..dollars.len()).rev().skip(2).step_by(3) {
            dollars.insert(comma, ',');
        }
        f.pad(&format!("{sign}${dollars}.{fraction}"))
    }
}

impl fmt::Display for Cents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Micros::from(*self).fmt(f)
    }
}

/// A decimal string of dollars, since many readers of JSON would round a number.
impl Serialize for Micros {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (sign, dollars, fraction) = self.parts();
        serializer.collect_str(&format_args!("{sign}{dollars}.{fraction}"))
    }
}

impl<'de> Deserialize<'de> for Micros {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let micros = format!("{whole}{fraction:0<6}")
            .parse()
            .ok()
            .filter(|_| !whole.is_empty() && fraction.len() <= 6);
        micros.map(Self).ok_or_else(|| de::Error::custom(format!("{text:?} is not an amount of dollars")))
    }
}

impl Serialize for Cents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Micros::from(*self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cents {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn dollars_are_read_exactly() {
        assert_eq!("12".parse(), Ok(Cents(1_200)));
        assert_eq!("12.5".parse(), Ok(Cents(1_250)));
        assert_eq!("0.07".parse(), Ok(Cents(7)));
        assert_eq!("6.2".parse(), Ok(Rate(620)));
    }

    #[test]
    fn what_would_have_to_be_guessed_or_rounded_is_refused() {
        for text in ["", ".", "1.", ".5", "-1", "+1", "1.005", "1,000", "1e3", "$5", "99999999999999999999"] {
            assert_eq!(text.parse::<Cents>(), Err(AmountError::Malformed(text.into())));
        }
        assert!("100.01".parse::<Rate>().is_err());
    }

    #[test]
    fn four_limbs_hold_just_under_forty_three_million_dollars() {
        assert!(Cents(u32::MAX.into()).within(4).is_ok());
        let error = Cents(1 << 32).within(4).unwrap_err();
        assert_eq!(error.to_string(), "$42,949,672.96 is out of range: the most is $42,949,672.95");
    }

    #[test]
    fn fractions_of_a_cent_are_shown_not_rounded() {
        assert_eq!(Micros(123_456_700_000).to_string(), "$123,456.70");
        assert_eq!(Micros(-1_000_000_620).to_string(), "-$1,000.00062");
        assert_eq!(Micros(0).to_string(), "$0.00");
    }

    proptest! {
        #[test]
        fn what_is_shown_reads_back(cents: u64) {
            prop_assert_eq!(Cents(cents).to_string().replace(['$', ','], "").parse(), Ok(Cents(cents)));
        }
    }
}
