//! The options that several commands share.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use veilpay_node::{TlsFiles, identity_file, network_file};
use veilpay_protocol::{Identity, Network};
use veilpay_scenario::Scenario;

use crate::start::StartArgs;

#[derive(Debug, Args)]
pub struct BenchArgs {
    #[command(flatten)]
    pub scenario: ScenarioArgs,
    /// Where to write the report. The plot goes beside it, as .svg
    #[arg(long, value_name = "FILE")]
    pub report: PathBuf,
    // Off by default. Gain: a run that passes can be checked again, and its waits explained. Not measured.
    // Why off: it takes disk. Turn on: to look into a wait, or to merge several machines' records. See
    // journal/bugs/too-few-want-a-payslip.md, where a kept history showed the cause.
    /// Keep the history and the nodes' logs in this new folder. Otherwise they are kept only after a failure
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
    #[command(flatten)]
    pub target: NetworkArgs,
}

/// Where and how a scenario is played. The default is a new network on this machine.
#[derive(Debug, Default, Args)]
pub struct NetworkArgs {
    // Off by default. Gain: the junk that is worst for memory. At 8,192 bytes an operator peaked at 971 MB,
    // against 306 MB with none. It was not measured again under the present limit of 1,536. Why off: a whole
    // scenario of that size needed about 40 GB on one machine. Turn on: to test an operator's memory and
    // disk. See journal/attacks.md.
    /// Give each of a `junk` attack's inputs this many random bytes, which every operator has to keep on its disk
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1536))]
    pub junk_input_bytes: u16,
    /// Gateways serve with this certificate, and every person connects to them anew.
    #[arg(skip)]
    pub gateway_tls: Option<TlsFiles>,
    #[command(flatten)]
    pub start: StartArgs,
    #[command(flatten, next_help_heading = "A scenario with [regions]")]
    pub regions: RegionsArgs,
    #[command(flatten, next_help_heading = "A network that was started elsewhere")]
    pub elsewhere: ElsewhereArgs,
    // Off by default. Gain: a network that was started elsewhere gets the scenario's prices and quotas. Not
    // measured. Why off: it may have no registrar. Turn on: when it has one. No journal entry covers the
    // flag; journal/attacks.md says how the benchmark sets quotas.
    /// The key file of its registrar, if it has one. The benchmark sets the prices and the quotas
    #[arg(long, value_name = "FILE", requires = "network")]
    pub registrar: Option<PathBuf>,
    // Off by default. Gain: the scenario's reorganizations are played on such a network. An order took 0.2 to
    // 0.8 s. Why off: its ledger may have no control port. Turn on: when the scenario has a `[[reorg]]`. See
    // journal/many-machines.md.
    /// The ledger's control port, through which to force the scenario's reorganizations
    #[arg(long, value_name = "URL", requires = "network")]
    pub control: Option<String>,
    /// How many machines the network has, for the report
    #[arg(long, value_name = "N", requires = "network")]
    pub machines: Option<usize>,
    /// How many cores they have in all, for the report
    #[arg(long, value_name = "N", requires = "network")]
    pub cores: Option<usize>,
}

const LINUX_DEFAULT: &str = "cubic";

#[derive(Debug, Args)]
pub struct RegionsArgs {
    // Off by default. Gain: smaller committees, or mirrors. Not measured. Why off: scenarios are defined for 20 operators
    // and 13 key nodes. Turn on: on few cores. See journal/regions-on-one-machine.md.
    /// Make the machines of this file, which is like those in scenarios/layouts, and not one for each node
    #[arg(long, value_name = "FILE")]
    pub layout: Option<PathBuf>,
    /// TCP's congestion control between the machines, whatever this machine's own is
    #[arg(long, value_name = "NAME", default_value = LINUX_DEFAULT, value_parser = ["cubic", "bbr", "reno"])]
    pub congestion_control: String,
}

impl Default for RegionsArgs {
    fn default() -> Self {
        Self { layout: None, congestion_control: LINUX_DEFAULT.into() }
    }
}

#[derive(Debug, Args)]
pub struct CheckArgs {
    /// The history's folder. To merge the records of several machines, copy their files into it
    pub history: PathBuf,
    /// Also write the report here, and the plot beside it
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    // Off by default. Gain: figures and a plot in seconds, even while the run is going. Why off: no promise is checked.
    // Turn on: to watch a long run. See journal/a-benchmark-for-the-whole-payday.md.
    /// Only write the report of what has been measured so far
    #[arg(long, requires = "report")]
    pub figures_only: bool,
}

#[derive(Debug, Args)]
pub struct ScenarioArgs {
    /// A file in the format of scenarios/README.md
    #[arg(long = "scenario", value_name = "FILE")]
    file: PathBuf,
    /// Use this seed instead of the file's
    #[arg(long, allow_negative_numbers = true)]
    seed: Option<i64>,
}

#[derive(Debug, Default, Args)]
pub struct ElsewhereArgs {
    // Off by default. Gain: measures a network on many machines, such as the 209 that ran `payday-slice` with
    // the real pad. Why off: the nodes must then be started and harmed from outside. Turn on: when one
    // machine is too small. See journal/many-machines.md.
    /// Its network file. The benchmark then starts no node and inflicts no fault
    #[arg(long, value_name = "FILE", requires = "funder")]
    network: Option<PathBuf>,
    /// The key file of an account that pays for everyone's gas
    #[arg(long, value_name = "FILE", requires = "network")]
    funder: Option<PathBuf>,
}

impl ScenarioArgs {
    pub fn read(&self) -> Result<Scenario> {
        let name = self.file.display();
        let text = fs::read_to_string(&self.file).with_context(|| format!("cannot read {name}"))?;
        let scenario: Scenario = text.parse().with_context(|| format!("{name} is not a valid scenario"))?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }
}

impl ElsewhereArgs {
    pub fn read(&self) -> Result<Option<(Network, Identity)>> {
        let (Some(network), Some(funder)) = (&self.network, &self.funder) else { return Ok(None) };
        Ok(Some((network_file::read(network)?, identity_file::read(funder)?)))
    }
}
