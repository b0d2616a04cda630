//! The payslip reader who starts with nothing but a key, the network file and the firm's address.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use veilpay_client::Client;
use veilpay_payroll::{Keys, Native};
use veilpay_payroll_client::{Firm, Worker};
use veilpay_protocol::{Address, Handle, Identity};

use super::reading::{PAUSE, Person};
use crate::{context::LoadContext, indexer::Watch};

/// Does what `veilpay payslip` does before it asks for plaintext: it makes connections of its own, checks the
/// network and the firm, and finds the payment on the ledger. That command sees only final payments, so it starts when
/// `payslip` is final, and starts anew after a failure, as a person would run it again.
pub async fn arrive(
    ctx: &LoadContext,
    identity: &Arc<Identity>,
    payroll: Address,
    payslip: &Watch,
) -> Person {
    let final_at = payslip.final_at().await;
    loop {
        let attempt = async {
            let client = Client::connect(ctx.network.clone()).await?;
            let keys = Keys { own: identity.clone(), wallet: None, payer: None };
            let host = Native::new(client.clone(), keys, Duration::MAX);
            host.read_one_block();
            let views = Worker::<Native>::payslip_views(identity.address(), true);
            let (firm, ()) =
                tokio::join!(Firm::open(host.clone(), payroll), host.look_ahead(payroll, &views));
            let worker = Worker::open(firm?, identity.address()).await?;
            anyhow::Ok((client, worker.postings(ctx.population.scenario.pay.runs).await?))
        };
        match attempt.await {
            // Its requests enter the history like everyone's, for the very handles that it has found.
            Ok((client, found))
                if found.iter().any(|it| {
                    payslip.grant() == Some(it.handles().iter().copied().map(Handle).collect())
                }) =>
            {
                let mut longest_s = ctx.cold_arrival_s.lock();
                *longest_s = longest_s.max(final_at.elapsed().as_secs_f64());
                return Person::new(identity, client);
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "a cold reader cannot find its payslip; trying again"),
        }
        sleep(PAUSE).await;
    }
}
