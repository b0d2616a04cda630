//! The client of the confidential token (`contracts/src/token/Token.sol`). Amounts are in the asset's units, of which
//! a dollar has a million.
#![warn(missing_docs)]

mod account;
mod error;
mod token;

pub use account::{Account, Movement, Outcome};
pub use error::Error;
pub use token::{Balance, Token, create_test_dollars, give_test_dollars};

/// The contracts' calls and events.
#[allow(missing_docs, reason = "generated")]
pub mod abi {
    alloy_sol_types::sol!(Token, "../../contracts/artifacts/Token.abi.json");
    alloy_sol_types::sol!(TestDollar, "../../contracts/artifacts/TestDollar.abi.json");
}
