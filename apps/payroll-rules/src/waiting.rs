//! Withholdings that a firm has set aside for a payee, and not credited yet.

use std::fmt;

use alloy_primitives::Address;
use jiff::civil::Date;
use serde::Serialize;
use ts_rs::TS;

use crate::Hex;

/// A withholding waits while its payee could work out one worker's pay from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
pub struct WaitingTax {
    /// Such as `state tax`.
    pub line: &'static str,
    /// Who is to get it.
    #[ts(as = "Hex")]
    pub payee: Address,
    /// From this day on, in UTC, the payee can fetch the oldest of what waits for it.
    #[ts(as = "String")]
    pub until: Date,
}

impl fmt::Display for WaitingTax {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { line, payee, until } = self;
        write!(
            f,
            "Any {line} that was withheld from a single worker is waiting, and {payee} does not have it yet. It goes \
             with the next payday at which several workers have some, or from {until} on with `veilpay token remit`."
        )
    }
}
