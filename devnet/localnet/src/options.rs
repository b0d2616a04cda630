//! What kind of network to run.

use std::{env, path::PathBuf};

use anyhow::{Result, ensure};
use veilpay_node::TlsFiles;
use veilpay_protocol::{Address, Identity, Network};

use crate::{Pad, PadMode};

/// The default is the full network, unpadded, on the bundled ledger.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `veilpay` binary. By default `$VEILPAY_BIN`, or the one that was built with the running program.
    pub binary: PathBuf,
    pub operators: usize,
    pub operator_quorum: usize,
    pub key_nodes: usize,
    pub key_threshold: usize,
    pub gateways: usize,
    // Off by default. Gain: readers' handshakes can be measured. Why off: every caller must trust the certificate.
    // Turn on: to measure; `veilpay-lab costs --tls` does. See journal/what-a-read-costs.md.
    /// Gateways serve with this certificate, which must be for 127.0.0.1.
    pub gateway_tls: Option<TlsFiles>,
    // Off by default. Gain: quotas; `CommitteeFile` has the figures. Why off: most tests need none, and each
    // sponsor would have to get one. Turn on: to test quotas. `veilpay up` does. See journal/best-effort.md.
    pub registrar: Registrar,
    // Off by default. Gain: new firms pay money unasked. Why off: most tests have no firm. Turn on: to test that
    // default. `veilpay up` does. See journal/money-by-default.md.
    /// The network names a token of the funder's test dollars.
    pub test_dollars: bool,
    // Off by default. Gain: operations have their full cost, which at payday is 58 cores of each operator.
    // Why off: tests would only wait longer. Turn on: to measure. `veilpay up` and the benchmark set their
    // own. See journal/many-machines.md.
    /// What an operator's `node.toml` says already is kept.
    pub pad: Pad,
    // Replicas, `control` and an external chain are off by default. Gain: failovers, forced reorganizations
    // and other chains can be tested; the ledger's `--replicas` and `--control` have the figures. Why off:
    // most tests need none of them. Turn on: in a test of one. See journal/replicating-the-ledger.md and
    // journal/many-machines.md.
    pub ledger: Ledger,
    /// The bundled ledger's block interval.
    pub block_ms: u64,
}

/// Who gives out quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Registrar {
    /// Every program is covered.
    None,
    /// Someone outside the network, with a key and gas of their own.
    Account(Address),
    /// A process of the network, which grants to whoever asks.
    OnRequest,
}

#[derive(Clone, Debug)]
pub enum Ledger {
    /// `control` opens the port through which the ledger can be told to reorganize.
    Bundled { nodes: usize, control: bool },
    /// Any EVM chain with a `finalized` tag, and an account on it that pays for everything.
    External { url: String, funder: Identity },
}

impl Default for Options {
    fn default() -> Self {
        Self {
            binary: default_binary(),
            operators: 20,
            operator_quorum: 14,
            key_nodes: 13,
            key_threshold: 9,
            gateways: 3,
            gateway_tls: None,
            registrar: Registrar::None,
            test_dollars: false,
            pad: Pad { mode: PadMode::Cpu, slots: 2, add_ms: 0.0, mul_ms: 0.0, input_ms: 0.0 },
            ledger: Ledger::Bundled { nodes: 1, control: false },
            block_ms: 1000,
        }
    }
}

impl Options {
    /// The smallest network that survives the loss of a node of each kind, with quick blocks.
    pub fn small() -> Self {
        Self {
            operators: 4,
            operator_quorum: 3,
            key_nodes: 4,
            key_threshold: 3,
            gateways: 2,
            block_ms: 200,
            ..Self::default()
        }
    }

    /// Refuses committees that would be unsafe.
    pub fn validate(&self) -> Result<()> {
        Network::check_committee("operators", self.operator_quorum, self.operators)?;
        Network::check_committee("key nodes", self.key_threshold, self.key_nodes)?;
        if let Ledger::Bundled { nodes, .. } = self.ledger {
            ensure!(nodes == 1 || nodes == 3, "the ledger runs as 1 node or as 3");
        }
        ensure!(self.gateways > 0, "a network needs a gateway");
        Ok(())
    }
}

/// Cargo puts programs in `target/<profile>`, and tests in its subfolder `deps`.
fn default_binary() -> PathBuf {
    let built = || {
        let running = env::current_exe().ok()?;
        running.ancestors().skip(1).take(2).map(|folder| folder.join("veilpay")).find(|file| file.is_file())
    };
    env::var_os("VEILPAY_BIN").map(PathBuf::from).or_else(built).unwrap_or_else(|| "veilpay".into())
}
