//! A firm of the first release is read and settled. `clerks/moved.rs` has its move.

mod outdated;
mod reading;
mod revocations;
mod settling;

use std::path::Path;

use serde_json::Value;

use crate::{
    employer::{CREATE, Office},
    support::network::TestNet,
};

/// Runs a command of that release's program.
pub async fn as_released(dir: &Path, line: &str) -> Value {
    let ran = veilpay_first_release::run(dir, line.split_whitespace().map(String::from)).await;
    ran.unwrap_or_else(|error| panic!("{line}: {error:#}"))
}

impl Office {
    pub async fn of_first_release(net: TestNet) -> Self {
        let mut office = Self::without_a_firm(net).await;
        office.payroll = office.as_released("boss", CREATE).await["payroll"].as_str().unwrap().into();
        office
    }

    /// With so many workers in `all.csv`, and an empty treasury.
    async fn old_with_staff(count: u8) -> Self {
        let office = Self::of_first_release(Self::network().await).await;
        office.list_staff(count);
        office.as_released("boss", "payroll hire hire.csv").await;
        office
    }

    pub async fn as_released(&self, party: &str, arguments: &str) -> Value {
        as_released(self.dir.path(), &self.line(party, arguments)).await
    }
}
