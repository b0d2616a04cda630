//! One worker, as a clerk names it on the command line.

use std::str::FromStr;

use anyhow::Result;
use veilpay_payroll_rules::sheet::MAX_NUMBER_BYTES;
use veilpay_protocol::Address;

use super::{failures::needs_move, office::Office};

#[derive(Clone)]
pub enum WorkerArg {
    Address(Address),
    Number(String),
}

impl FromStr for WorkerArg {
    type Err = <Address as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.starts_with("0x") || text.len() > MAX_NUMBER_BYTES {
            true => text.parse().map(Self::Address),
            false => Ok(Self::Number(text.into())),
        }
    }
}

impl WorkerArg {
    /// For a firm of the first release, which has no staff numbers.
    pub fn address(&self) -> Result<Address> {
        match self {
            Self::Address(address) => Ok(*address),
            Self::Number(_) => Err(needs_move()),
        }
    }
}

impl Office<'_> {
    pub async fn find(&self, worker: &WorkerArg) -> Result<Address> {
        match worker {
            WorkerArg::Address(address) => Ok(*address),
            WorkerArg::Number(number) => {
                self.host.wait_for_earlier().await?;
                Ok(self.employer.worker_numbered(number).await?)
            }
        }
    }
}
