//! The payslip reader who starts with nothing but a key, the network file and the firm's address.

use std::sync::Arc;

use tokio::time::sleep;
use veilpay_client::Client;
use veilpay_payroll::{Error, Payslips};
use veilpay_protocol::{Address, Identity};

use super::reading::{PAUSE, Person};
use crate::{context::LoadContext, indexer::Watch};

/// Does what `veilpay payslip` does before it asks for plaintext: it makes connections of its own, checks the
/// network and the firm, and finds the payment on the ledger. It starts when a block shows `payslip`, and starts
/// anew after a failure, as a person would run the command again.
pub async fn arrive(
    ctx: &LoadContext,
    identity: &Arc<Identity>,
    payroll: Address,
    run: u32,
    payslip: &Watch,
) -> Person {
    loop {
        payslip.seen().await;
        let attempt = async {
            let client = Client::connect(ctx.network.clone()).await?;
            let paid = Payslips::at(&client, payroll, identity.clone()).await?.find(Some(run)).await?;
            Ok::<_, Error>((client, paid.payslip.handles().to_vec()))
        };
        match attempt.await {
            // Its requests enter the history like everyone's, for the very handles that it has found.
            Ok((client, found)) if payslip.grant().as_ref() == Some(&found) => {
                return ctx.person(identity).through(client);
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "a cold reader cannot find its payslip; trying again"),
        }
        sleep(PAUSE).await;
    }
}
