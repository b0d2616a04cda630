//! The options that give a local network its size and pace.

use std::{
    env, fs,
    path::{Path, PathBuf},
    thread::available_parallelism,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use veilpay_localnet::{Ledger, Options, Pad, PadMode, Plan, Registrar, Role};
use veilpay_node::{identity_file, whole_file};
use veilpay_protocol::most_spares;

use crate::exit::Exit;

const PACE_FILE: &str = "pace.toml";

/// What the next `up` must know, and the network file does not say.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Pace {
    block_ms: u64,
    pad_scale: f64,
}

#[derive(Args)]
#[command(next_help_heading = "Size and pace")]
pub struct Shape {
    /// Operators to start [default: 20, or as many as the network already has]
    #[arg(long, value_name = "COUNT")]
    operators: Option<usize>,
    /// Matching votes that accept a ciphertext [default: the fewest above two thirds]
    #[arg(long, value_name = "COUNT")]
    operator_quorum: Option<usize>,
    // Off by default. Gain: a dead or lying operator is replaced with nobody awake. Why off: on one machine, spares
    // share the operators' fate, and admitting them makes the start some 20 blocks longer. Turn on: to try a swap. See
    // journal/spares.md.
    /// Further operators to start, which take the seats of absent or lying ones
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub spares: usize,
    /// Key nodes to start [default: 13, or as many as the network already has]
    #[arg(long, value_name = "COUNT")]
    key_nodes: Option<usize>,
    /// Shares that open a ciphertext [default: the fewest above two thirds]
    #[arg(long, value_name = "COUNT")]
    key_threshold: Option<usize>,
    /// Gateways to start [default: 3, or as many as the network already has]
    #[arg(long, value_name = "COUNT")]
    gateways: Option<usize>,
    // Off by default. Gain: nobody has to get a quota first. Not measured. Why off: anyone's work is then
    // covered, so a stranger can hold up payslips. So it can with the registrar that `up` starts, which
    // grants on request, but that one lets quotas be tried. Turn on: on a private network that has no use for
    // quotas. See journal/bugs/free-sponsors.md and journal/best-effort.md.
    /// Deploy without a registrar: there are then no quotas, and all work is covered
    #[arg(long)]
    no_registrar: bool,
    /// Scales the CPU cost of each operation (add 5 ms, multiply 25 ms, input 50 ms); 0 is unpadded [default: 1, or what
    /// the network already has]
    #[arg(long, value_name = "FACTOR")]
    pad_scale: Option<f64>,
    /// The bundled ledger's block interval [default: 1000, or what the network already has]
    #[arg(long, value_name = "MS")]
    block_ms: Option<u64>,
    // Replicas are off by default. Gain: blocks go on when a ledger node dies; `--replicas` of the ledger has
    // the figures. Why off: on one machine, replicas cost two more processes and share its fate. Turn on: at
    // a network's first `up`, to try a failover. See journal/replicating-the-ledger.md and
    // journal/bugs/up-forgets-its-shape.md.
    /// Nodes of the bundled ledger: 1, or 3 replicas that survive the loss of one [default: 1, or as many as the
    /// network already has]
    #[arg(long, value_name = "COUNT")]
    ledger_nodes: Option<usize>,
    // Off by default. Gain: the network runs on a chain that exists already. Not measured. Why off: it needs
    // that chain, and an account with gas on it. Turn on: to try another EVM chain that has a `finalized`
    // tag. See journal/baseline.md, for payday on anvil, and journal/bugs/osaka-gas-cap.md.
    /// Use this EVM chain instead of the bundled ledger
    #[arg(long, requires = "funder", conflicts_with_all = ["block_ms", "ledger_nodes"], value_name = "URL")]
    ledger: Option<String>,
    /// The key of an account on that chain, which pays for deployment and every node's gas
    #[arg(long, requires = "ledger", value_name = "FILE")]
    funder: Option<PathBuf>,
}

impl Shape {
    /// What is not given is taken from the network in `dir`, if any.
    pub fn options(&self, dir: &Path) -> Result<Options> {
        self.read(dir).map_err(|error| Exit::BadInput.because(error))
    }

    /// An operator keeps the costs in its `node.toml`, unless `--pad-scale` is given.
    pub fn plan(&self, dir: &Path) -> Result<Plan> {
        let mut plan = Plan::new(dir, self.options(dir)?)?;
        plan.is_lasting = true;
        while plan.nodes_of(Role::Operator).filter(|node| plan.is_newcomer(node.id)).count() < self.spares {
            plan.add_newcomer(Role::Operator)?;
        }
        if self.pad_scale.is_some() {
            let pad = plan.options().pad;
            let costs = [("add_ms", pad.add_ms), ("mul_ms", pad.mul_ms), ("input_ms", pad.input_ms)];
            for id in Vec::from_iter(plan.nodes_of(Role::Operator).map(|node| node.id)) {
                plan.node_mut(id).settings.extend(costs.map(|(name, ms)| (name.into(), ms.into())));
            }
        }
        Ok(plan)
    }

    pub fn remember_pace(&self, dir: &Path) -> Result<()> {
        let (file, text) = (dir.join(PACE_FILE), toml::to_string(&self.pace(dir)?)?);
        whole_file::replace(&file, whole_file::PUBLIC, text.as_bytes())
            .with_context(|| format!("cannot write {}", file.display()))
    }

    fn pace(&self, dir: &Path) -> Result<Pace> {
        let file = dir.join(PACE_FILE);
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(&file)?)?);
        let old = match file.exists() {
            true => read().with_context(|| format!("cannot read {}", file.display()))?,
            false => Pace { block_ms: Options::default().block_ms, pad_scale: 1.0 },
        };
        Ok(Pace {
            block_ms: self.block_ms.unwrap_or(old.block_ms),
            pad_scale: self.pad_scale.unwrap_or(old.pad_scale),
        })
    }

    fn read(&self, dir: &Path) -> Result<Options> {
        let mut options = Options { registrar: Registrar::OnRequest, ..Options::default() };
        let mut ledger_nodes = 1;
        if let Some(old) = Plan::earlier_network(dir)? {
            (options.gateways, ledger_nodes) = (old.gateways.len(), old.ledger.split(',').count());
            (options.operators, options.operator_quorum) = (old.operators.len(), old.operators.threshold);
            (options.key_nodes, options.key_threshold) = (old.key_nodes.len(), old.key_nodes.threshold);
            options.registrar = old.registrar.map_or(Registrar::None, |_| Registrar::OnRequest);
        }
        let fewest_safe = |size: usize| size * 2 / 3 + 1;
        let operators = self.operators.unwrap_or(options.operators);
        let Pace { block_ms, pad_scale: scale } = self.pace(dir)?;
        ensure!((0.0..=100.0).contains(&scale), "--pad-scale must be from 0 to 100");
        let options = Options {
            gateway_tls: None,
            binary: env::current_exe()?,
            operators,
            operator_quorum: (self.operator_quorum.or(self.operators.map(fewest_safe)))
                .unwrap_or(options.operator_quorum),
            key_nodes: self.key_nodes.unwrap_or(options.key_nodes),
            key_threshold: (self.key_threshold.or(self.key_nodes.map(fewest_safe)))
                .unwrap_or(options.key_threshold),
            gateways: self.gateways.unwrap_or(options.gateways),
            registrar: if self.no_registrar { Registrar::None } else { options.registrar },
            test_dollars: true,
            pad: Pad {
                mode: PadMode::Cpu,
                slots: available_parallelism()?.get().div_ceil(operators.max(1)),
                add_ms: 5.0 * scale,
                mul_ms: 25.0 * scale,
                input_ms: 50.0 * scale,
            },
            ledger: match self.ledger.clone().zip(self.funder.as_ref()) {
                Some((url, funder)) => Ledger::External { url, funder: identity_file::read(funder)? },
                None => Ledger::Bundled { nodes: self.ledger_nodes.unwrap_or(ledger_nodes), control: false },
            },
            block_ms,
        };
        options.validate()?;
        let most = most_spares(options.operators, options.operator_quorum);
        ensure!(self.spares <= most, "{} operators can have at most {most} spares", options.operators);
        Ok(options)
    }
}
