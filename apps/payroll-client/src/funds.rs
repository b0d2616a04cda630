//! A firm's money.

use ts_rs::TS;
use veilpay_payroll_rules::Micros;

/// What a firm has, after all payments that are due.
#[derive(Clone, Copy, Debug, serde::Serialize, TS)]
pub struct Funds {
    /// All of it.
    pub treasury: Micros,
    /// What backs the credit limits. Nothing, in a firm that only keeps books.
    pub set_aside: Micros,
    /// What has left the treasury for a withdrawal that waits. `None` also if the code of 0.2.0 showed it to nobody.
    pub withdrawing: Option<Micros>,
}

impl Funds {
    /// What can be paid or withdrawn.
    pub fn free(self) -> Micros {
        Micros(self.treasury.0 - self.set_aside.0)
    }
}

impl std::fmt::Display for Funds {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.set_aside {
            Micros(0) => self.treasury.fmt(f),
            some => write!(f, "{}, with {some} set aside for advances", self.treasury),
        }
    }
}
