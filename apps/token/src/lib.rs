//! The client of the confidential token (`contracts/src/token/Token.sol`). Amounts are in the asset's units, of which
//! a dollar has a million.
#![warn(missing_docs)]

mod account;
mod credits;
mod error;
mod recipient;
mod references;
mod relayed;
mod test_dollars;
mod token;

pub use account::{Account, Movement, Outcome};
pub use error::Error;
pub use recipient::{is_in_use, is_keyless};
pub use references::Reference;
pub use relayed::Relayer;
pub use test_dollars::TestDollars;
pub use token::{Balance, Token};

/// The contracts' calls and events.
#[allow(missing_docs, reason = "generated")]
pub mod abi {
    alloy_sol_types::sol!(
        #[sol(all_derives)]
        Token,
        "../../contracts/artifacts/Token.abi.json"
    );
    alloy_sol_types::sol!(TestDollar, "../../contracts/artifacts/TestDollar.abi.json");
}
