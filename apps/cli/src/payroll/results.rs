//! The short results of commands, as text or as JSON.

use std::fmt;

use serde::Serialize;
use veilpay_client::Shortfall;
use veilpay_payroll::{Cents, Micros, Outcome, When};
use veilpay_payroll_client::Funds;
use veilpay_protocol::Address;

use crate::output::Output;

pub const HOW_TO_REPEAT: &str = "To do it once more on purpose, give a new --reference.";

#[derive(Serialize)]
pub struct Done {
    pub done: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub when: Option<When>,
}

impl Done {
    pub fn of_deposit(amount: Cents, restart: bool, when: When) -> Self {
        let done = match (restart, when) {
            (true, When::Now) => format!("The treasury is now {amount}."),
            (false, When::Now) => {
                format!("Deposited {amount}. `veilpay payroll treasury` shows the sum.")
            }
            (true, When::Before) => format!(
                "The treasury was restarted at {amount} before, and is left as it is. {HOW_TO_REPEAT}"
            ),
            (false, When::Before) => {
                format!("{amount} was deposited before, and nothing was added now. {HOW_TO_REPEAT}")
            }
        };
        Self { done, when: Some(when) }
    }

    pub fn new(done: String) -> Self {
        Self { done, when: None }
    }
}

impl fmt::Display for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.done)
    }
}

#[derive(Serialize)]
pub struct Treasury {
    pub treasury: Micros,
    /// Only in a firm with a token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub set_aside: Option<Micros>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub withdrawing: Option<Micros>,
}

impl fmt::Display for Treasury {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { treasury, set_aside, withdrawing } = *self;
        write!(
            f,
            "The treasury is {}.",
            Funds { treasury, set_aside: set_aside.unwrap_or_default(), withdrawing }
        )?;
        withdrawing
            .map_or(Ok(()), |it| write!(f, " Another {it} has left it, for a withdrawal that is unfinished."))
    }
}

#[derive(Serialize)]
pub struct Forecast {
    pub shortfall: Option<Shortfall>,
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.shortfall {
            Some(shortfall) => shortfall.fmt(f),
            None => f.write_str("The quota covers this."),
        }
    }
}

#[derive(Serialize)]
pub struct Counted {
    #[serde(skip)]
    pub verb: &'static str,
    #[serde(flatten)]
    pub outcome: Outcome,
}

impl fmt::Display for Counted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { now, before } = self.outcome;
        write!(f, "{} {now} of the file's {} workers.", self.verb, now + before)?;
        if before > 0 {
            write!(f, " The other {before} were done before, as the file says.")?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
pub struct Rostered {
    pub hired: usize,
    pub changed: usize,
    pub dismissed: usize,
}

impl fmt::Display for Rostered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { hired: 0, changed: 0, dismissed: 0 } => f.write_str("There was nothing to change."),
            Self { hired, changed, dismissed } => {
                write!(f, "Hired {hired}, changed {changed} and dismissed {dismissed}.")
            }
        }
    }
}

#[derive(Serialize)]
pub struct Credit {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drawn: Option<Micros>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub when: Option<When>,
    pub headroom: Micros,
}

impl fmt::Display for Credit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.drawn.zip(self.when) {
            Some((drawn, When::Now)) => writeln!(f, "Drew {drawn}. It will be repaid from your next pay.")?,
            Some((drawn, When::Before)) => {
                writeln!(f, "You drew {drawn} before, and nothing was drawn now. {HOW_TO_REPEAT}")?
            }
            None => {}
        }
        write!(f, "You can still draw {}.", self.headroom.max(Micros(0)))
    }
}

#[derive(Serialize)]
pub struct Collected {
    pub collected: Micros,
    pub token: Address,
    /// A contract wallet, with its firm.
    #[serde(skip)]
    pub wallet: Option<(Address, Address)>,
}

impl fmt::Display for Collected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { collected, token, wallet } = self;
        let options =
            wallet.map_or(format!("--token {token}"), |(it, firm)| format!("--payroll {firm} --wallet {it}"));
        write!(f, "Collected {collected}. `veilpay token balance {options}` shows all that you hold.")
    }
}

/// Anyone can create a genuine payroll and hire anyone, so a worker is told whose it is.
pub fn name_employer(employer: Address, output: Output) {
    output.progress(format!("This is the payroll of {employer}"));
}
