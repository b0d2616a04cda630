//! The process that owns a local network.

use anyhow::Result;
use veilpay_client::Quotas;
use veilpay_localnet::{Localnet, Plan, Role};
use veilpay_node::{CancellationToken, Server, process::cancel_on_signal};

use super::{UpArgs, folder::Summary};
use crate::{
    output::Output,
    pages,
    sample::{Accounts, Sample},
};

const SAMPLE_WORKERS: usize = 4;

/// Starts the network, serves its pages until SIGTERM or Ctrl-C, and stops it again.
pub async fn run(args: UpArgs, output: Output) -> Result<()> {
    let _claim = args.folder.claim()?;
    let stop = CancellationToken::new();
    cancel_on_signal(stop.clone())?;

    let plan = args.shape.plan(&args.folder.path)?;
    output.progress(format!("Starting {} processes in {}", plan.processes(), plan.dir().display()));
    if !plan.network_file().exists() {
        output
            .progress("The first start deploys the contracts and makes the key, which takes some 30 blocks");
    }
    if Plan::earlier_network(plan.dir())?.is_some_and(|network| network.needs_upgrade()) {
        output.progress("This network is of the first release. It is being upgraded, and keeps all its data");
    }
    let Some(net) = stop.run_until_cancelled(plan.start()).await.transpose()? else { return Ok(()) };

    let served = stop.run_until_cancelled(serve(&args, &net, output)).await;
    args.folder.forget_summary();
    net.stop().await;
    served.unwrap_or(Ok(()))
}

async fn serve(args: &UpArgs, net: &Localnet, output: Output) -> Result<()> {
    // Only now, so that a pace at which the network cannot start is not kept.
    args.shape.remember_pace(&args.folder.path)?;
    // They wait for a seat, which the key nodes give back to one that a restore has unseated.
    let newcomers = net.plan().nodes().map(|node| node.id).filter(|&id| net.plan().is_newcomer(id));
    newcomers.filter(|&id| net.pid(id).is_none()).try_for_each(|id| net.start(id))?;
    if !net.runs_own_code().await? {
        output
            .progress("Releasing this program's code for the contracts. Every firm and token keeps its data");
        // The network is of use without it, and the next start tries again.
        if let Err(error) = net.release_own_code().await {
            output.warn(format!("the contracts still run their earlier code: {error:#}"));
        }
    }
    if args.shape.spares > 0 {
        output.progress("Admitting the spares");
        let operators = net.plan().nodes_of(Role::Operator).map(|node| node.id);
        net.admit_spares(&Vec::from_iter(operators.filter(|&id| net.plan().is_newcomer(id)))).await?;
    }
    if let Some(token) = net.network().token {
        // Without one its work is best effort, which is slower only while others crowd it out.
        _ = Quotas::new(net.rpc().clone(), net.network()).request(token).await;
    }
    let sample = if args.sample { Some(sample_firm(net, output).await?) } else { Accounts::read(net) };
    let server = Server::bind(net.plan().free_address()?).await?;
    let summary = Summary {
        pages: format!("http://{}", server.address()),
        ledger: net.network().ledger.clone(),
        gateways: net.network().gateways.iter().map(|gateway| gateway.url.clone()).collect(),
        registrar: net.network().registrar_url.clone(),
        network_file: net.network_file(),
        payroll: sample.as_ref().map(|sample| sample.payroll),
        started_without: net.absent().iter().map(ToString::to_string).collect(),
    };
    args.folder.publish(&summary)?;
    output.result(&summary)?;
    server
        .run(
            pages::routes(args.pages.clone(), net.network().clone(), Some(net.plan().dir().into())),
            CancellationToken::new(),
        )
        .await;
    Ok(())
}

async fn sample_firm(net: &Localnet, output: Output) -> Result<Accounts> {
    if let Some(accounts) = Accounts::read(net) {
        return Ok(accounts);
    }
    output.progress("Creating a sample firm, and paying its workers once");
    let sample = Sample::gather(net, SAMPLE_WORKERS).await?;
    let employer = sample.found(net).await?;
    sample.hire(&employer).await?;
    sample.pay(&employer).await?;
    employer.fund().await?;
    sample.publish(employer.firm().address())
}
