//! The calls, events and errors of a firm, and the few of the network's that a client needs.
#![allow(missing_docs, clippy::too_many_arguments)]

use alloy_sol_types::sol;

sol!(
    #[sol(all_derives)]
    Contract,
    "../../contracts/artifacts/Firm.abi.json"
);

pub use Contract::{
    Claim, Cover, Entry, Link, Officers, Payment, Period, Posting as Row, Rates, Request, Run, Worker,
};
pub use {Payments::Batch, Records::Standing};

pub(crate) mod first_release {
    alloy_sol_types::sol!(Payroll, "../../contracts/released/b170554/Payroll.abi.json");
}

pub(crate) mod network {
    pub use Executor::{
        GrantedForever, ProgramRan, Table, TableRan, accessOfCall, appThatGrantedCall, namedSponsorOfCall,
        tableOfCall,
    };

    alloy_sol_types::sol!(Executor, "../../contracts/artifacts/Executor.abi.json");

    alloy_sol_types::sol! {
        function checkSignatures(bytes32 handle, int256 value, bytes signatures);
        function codeOf(bytes32 name) returns (address);
        function originOf(address app) returns (address creator, bytes32 codeHash);
        function create(bytes code, bytes arguments, bytes32 salt) returns (address);
    }
}

pub(crate) mod token {
    alloy_sol_types::sol! {
        function confidentialBalanceOf(address account) returns (bytes32);
        function creditsOf(address account, uint256 first, uint256 count)
            returns (uint64 deposited, uint256 total, bytes32[] page);
        function readerOf(address account) returns (address);
        function setReader(address reader);
        function dedicate(address wallet);
        function moveToWallet(address key, uint256 end);
        function nonceOf(address signer) returns (uint256);
        function relay(address signer, bytes call, uint64 expiresAt, bytes signature);
        event ConfidentialTransfer(address indexed from, address indexed to, bytes32 indexed amount);
        function dedicatedTo(address key) returns (address);
        function formersOf(address account) returns (Former[]);
        struct Former {
            address key;
            uint64 until;
        }
        /// In place of `creditsOf`, while a network still runs the code of 0.2.0.
        function pendingOf(address account) returns (bytes32[]);
    }
}

impl Rates {
    /// What they leave of a pay, in basis points.
    pub fn net(&self) -> u16 {
        [self.federal, self.state, self.social, self.retirement].into_iter().fold(10_000, u16::saturating_sub)
    }
}
