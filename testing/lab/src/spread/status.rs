//! Shows how far a spread run has come, and what waits where.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    clock::unix_s,
    measure::{Metric, Sample},
    milestone::Milestone,
    plan::Plan,
    records::Remote,
    report::Outcome,
};

/// The time between the two samples from which rates are worked out.
const RATES_OVER: Duration = Duration::from_secs(2);
const RATES: [(Metric, &str); 5] = [
    (Metric::MachineBusyS, "busy"),
    (Metric::MachineStolenS, "stolen"),
    (Metric::SentMb, "MB/s sent"),
    (Metric::CpuS, "cores"),
    (Metric::SlotsBusyS, "of slots"),
];
const LEVELS: [(Metric, &str); 8] = [
    (Metric::RssMb, "MB"),
    (Metric::DiskMb, "MB of disk"),
    (Metric::Backlog, "to compute"),
    (Metric::Unrecorded, "not recorded"),
    (Metric::NotIncluded, "not included"),
    (Metric::Waiting, "waiting"),
    (Metric::PayslipS, "s for a payslip"),
    (Metric::QueueS, "s in its own queues"),
];

/// First waits so long for the run to end.
pub async fn show(plan: &Plan, wait: Duration) -> Result<Outcome> {
    let remotes = plan.remotes();
    let lead = remotes.lead();
    let _ = timeout(wait, lead.reached::<Outcome>(Milestone::Checked)).await;
    for (remote, line) in
        remotes.all.iter().zip(join_all(remotes.all.iter().map(|remote| describe(remote))).await)
    {
        veilpay_node::process::print(format!(
            "{:<20} {}",
            remote.writer,
            line.unwrap_or_else(|_| "DOES NOT ANSWER".into())
        ))?;
    }
    if let Some(start_unix_s) = lead.noted::<f64>(Milestone::Started).await? {
        veilpay_node::process::print(format!(
            "the clock reads {:.0} s, and the last load is due at {:.0} s",
            unix_s() - start_unix_s,
            plan.scenario.last_due_s()
        ))?;
    }
    if let Some(reason) = lead.noted::<String>(Milestone::Failed).await? {
        bail!("the run has failed: {reason}");
    }
    Ok(lead.noted(Milestone::Checked).await?.unwrap_or(Outcome::Running))
}

async fn describe(remote: &Remote) -> Result<String> {
    if let Some(reason) = remote.noted::<String>(Milestone::Failed).await? {
        return Ok(format!("FAILED: {reason}"));
    }
    let milestone = remote.last_milestone().await?.unwrap_or_else(|| "starting".into());
    let earlier = remote.latest_samples().await?;
    sleep(RATES_OVER).await;
    let describe = |now: &Sample| describe_process(now, earlier.iter().find(|it| it.name == now.name));
    let processes: Vec<_> = remote.latest_samples().await?.iter().filter_map(describe).collect();
    Ok(format!("{milestone:<9} {}", processes.join("; ")))
}

fn describe_process(
    Sample { name, values, unix_s, .. }: &Sample,
    earlier: Option<&Sample>,
) -> Option<String> {
    let is_running = values.contains_key(&Metric::RssMb);
    let trouble = (values.get(&Metric::Ready) == Some(&0.0))
        .then(|| if is_running { "NOT READY" } else { "DOWN" }.into());
    let rates = RATES.iter().filter_map(|(metric, unit)| {
        let earlier = earlier.filter(|earlier| earlier.unix_s < *unix_s)?;
        Some(((values.get(metric)? - earlier.values.get(metric)?) / (unix_s - earlier.unix_s), unit))
    });
    let levels = LEVELS.iter().filter_map(|(metric, unit)| Some((*values.get(metric)?, unit)));
    let figures = rates.chain(levels).filter_map(|(value, unit)| {
        let value = (value * 10.0).round() / 10.0;
        (value > 0.0).then(|| format!("{value} {unit}"))
    });
    let unrecorded = values.get(&Metric::Head).zip(values.get(&Metric::RecordedThrough));
    let unrecorded = unrecorded.map(|(head, recorded)| format!("recorded {recorded} of {head} blocks"));
    let all: Vec<String> = trouble.into_iter().chain(figures).chain(unrecorded).collect();
    // The line begins with the machine's name already.
    let name = name
        .split(" of ")
        .next()
        .filter(|_| !values.contains_key(&Metric::MachineBusyS))
        .unwrap_or("machine");
    (!all.is_empty()).then(|| format!("{name}: {}", all.join(", ")))
}
