//! `[regions]` on one machine.
//!
//! It is a [spread](crate::spread) run whose machines are network [`namespace`]s, joined packet by packet by [`links`].
//! So faults, fronts and shards of people work as they do on many machines, and the same probes measure the distance.

mod links;
mod namespace;

use std::{
    fs::{self, File},
    io,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::{task::block_in_place, time::sleep};
use veilpay_localnet::{Process, ProcessGroup};
use veilpay_scenario::{Regions, Scenario};

use self::{
    links::Links,
    namespace::{Namespace, Site},
};
use crate::{
    args::NetworkArgs,
    layout::Layout,
    measure::{Sampled, Sampler},
    milestone::Milestone,
    plan::{Emulation, Plan},
    records::LEAD,
    spread::RECORDS_DIR,
};

/// These addresses exist only in the namespaces, which have no other way out.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 88, 0, 1);
const FIRST_PORT: u16 = 7000;
/// The role under which the report shows this process.
const LINKS: &str = "links";
const POLL: Duration = Duration::from_millis(100);
const STOP_PATIENCE: Duration = Duration::from_secs(20);

struct Machine {
    /// The name under which it writes its records.
    writer: String,
    records: PathBuf,
    log: PathBuf,
    process: Process,
    _namespace: Namespace,
}

/// Plays the scenario, and leaves its history and measurements in the folder `history`.
pub async fn run(args: &NetworkArgs, scenario: Scenario, regions: Regions, history: &Path) -> Result<()> {
    ensure!(
        args.elsewhere.read()?.is_none()
            && args.start.start_file.is_none()
            && args.gateway_tls.is_none()
            && args.junk_input_bytes == 0,
        "`[regions]` cannot be played with --network, --start-file, --tls or --junk-input-bytes"
    );
    let layout = match &args.regions.layout {
        Some(file) => Layout::read(file)?,
        None => Layout::one_machine_each(&scenario),
    };
    let count = layout.machines.iter().map(|group| group.count).sum();
    let addresses: Vec<_> = (FIRST_ADDRESS.to_bits()..).map(Ipv4Addr::from_bits).take(count).collect();
    let hosts: Vec<_> = addresses.iter().map(Ipv4Addr::to_string).collect();
    let folder = TempDir::with_prefix("veilpay-bench-")?;
    let (plan_dir, history) = (folder.path().join("plan"), std::path::absolute(history)?);
    let congestion_control = &args.regions.congestion_control;
    let mut plan = Plan::new(scenario, &layout, &hosts, FIRST_PORT)?;
    plan.emulation = Some(Emulation { congestion_control: congestion_control.clone() });
    let plan = plan.save(&plan_dir)?;

    let logs = history.join("logs");
    fs::create_dir_all(&history)?;
    fs::create_dir(&logs)
        .with_context(|| format!("cannot start a history in {}; use a new folder", history.display()))?;
    eprintln!("starting {count} machines in three regions, and generating the network's key");
    let site = |(&address, machine): (_, &crate::plan::Machine)| Site {
        address,
        region: machine.region.unwrap_or(0),
    };
    let sites: Vec<_> = addresses.iter().zip(&plan.machines).map(site).collect();
    let (group, mut machines, mut devices) = (ProcessGroup::new()?, Vec::new(), Vec::new());
    for (&site, host) in sites.iter().zip(&hosts) {
        let (dir, writer) = (folder.path().join(host), plan.writer(host));
        let (records, log) = (dir.join(RECORDS_DIR), logs.join(format!("{writer}.log")));
        fs::create_dir(&dir)?;
        if writer == LEAD {
            std::os::unix::fs::symlink(&history, &records)?;
        }
        let namespace = block_in_place(Namespace::new)?;
        let mut command = namespace.command(std::env::current_exe()?);
        command
            .args(["spread", "run", "--host", host])
            .arg(&plan_dir)
            .arg("--dir")
            .arg(&dir)
            .arg("--logs")
            .arg(&logs);
        command.env("VEILPAY_TRUSTED_NETWORK", "1").env("XDG_STATE_HOME", dir.join("state"));
        devices.push((site, block_in_place(|| namespace.connect(site, &sites, congestion_control))?));
        let process = group.spawn(&mut command, &log)?;
        machines.push(Machine { writer, records, log, process, _namespace: namespace });
    }

    let links = Links::join(devices, regions, FIRST_PORT)?;
    let sampler = Sampler::new(&history, LINKS);
    let own = Sampled { pid: Box::new(|| Some(std::process::id())), data_dir: plan_dir, url: None };
    sampler.process(LINKS.into(), LINKS, own);
    let outcome = watch(&mut machines, &links).await;
    sampler.stop().await;
    join_all(machines.into_iter().map(|machine| machine.process.terminate(STOP_PATIENCE))).await;
    outcome
}

/// Shows the lead's progress until it has saved the history.
///
/// Set-up and saving are untimed, so the links lose packets and are capped only between the two. They always delay.
async fn watch(machines: &mut [Machine], links: &Links) -> Result<()> {
    let lead = machines.iter().position(|machine| machine.writer == LEAD).context("no machine has load")?;
    let mut progress = File::open(&machines[lead].log)?;
    loop {
        let has_reached = |milestone| machines[lead].noted(milestone).is_some();
        links.set_impaired(has_reached(Milestone::Accepted) && !has_reached(Milestone::Ended));
        let is_saved = has_reached(Milestone::Saved);
        io::copy(&mut progress, &mut io::stderr())?;
        if is_saved {
            return Ok(());
        }
        machines.iter_mut().try_for_each(Machine::check)?;
        sleep(POLL).await;
    }
}

impl Machine {
    fn noted(&self, milestone: Milestone) -> Option<serde_json::Value> {
        serde_json::from_slice(&fs::read(self.records.join(milestone.file_of(&self.writer))).ok()?).ok()
    }

    fn check(&mut self) -> Result<()> {
        if let Some(reason) = self.noted(Milestone::Failed) {
            bail!("{} has failed: {}", self.writer, reason.as_str().unwrap_or_default());
        }
        let ended = self.process.exit_status();
        ended.map_or(Ok(()), |status| {
            bail!("{} has ended with {status}; see {}", self.writer, self.log.display())
        })
    }
}
