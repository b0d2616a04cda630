//! Which witnesses a ledger or a restore has.

use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anyhow::{Context, bail, ensure};
use reqwest::Url;
use veilpay_node::cleartext::is_on_this_machine;

use super::file::Witness;
use super::wire::{Key, Link};
use crate::Args;
use crate::secret::read_secret;

/// Where the witnesses are.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct WitnessOptions {
    /// Three witnesses on other machines, which `veilpay ledger witness` runs. No block is final without two
    #[arg(long, value_name = "URL,URL,URL", value_delimiter = ',', requires = "witness_secret_file")]
    pub witnesses: Vec<Url>,

    /// A file with a secret that only the ledger and its witnesses know
    #[arg(long, value_name = "FILE", requires = "witnesses")]
    pub witness_secret_file: Option<PathBuf>,

    // Off by default. Gain: no further machine or process. Why off: a machine that is taken back whole takes this
    // witness along, and then replaces final blocks. Turn on: for a network on one machine, as `veilpay up` does, and
    // in tests. See journal/witnesses.md.
    /// In place of those, keep a witness in this folder. Only for a ledger that serves no other machine
    #[arg(long, value_name = "DIR", conflicts_with = "witnesses")]
    pub witness_beside: Option<PathBuf>,
}

impl WitnessOptions {
    pub fn beside(folder: impl Into<PathBuf>) -> Self {
        Self { witness_beside: Some(folder.into()), ..Self::default() }
    }

    pub(crate) fn names_any(&self) -> bool {
        !self.witnesses.is_empty() || self.witness_beside.is_some()
    }

    fn remote_links(&self) -> anyhow::Result<Vec<Link>> {
        let Self { witnesses, witness_secret_file, .. } = self;
        let key = Key::of(read_secret(witness_secret_file.as_deref().context("witnesses need a secret")?)?);
        let has_twins = (1..witnesses.len()).any(|at| witnesses[..at].contains(&witnesses[at]));
        ensure!(witnesses.len() == 3 && !has_twins, "--witnesses takes three different URLs");
        witnesses.iter().map(|url| Link::remote(url, key)).collect()
    }

    /// Whether taking this one machine back would take a majority of them along.
    pub(crate) fn are_on_this_machine(&self) -> bool {
        self.witness_beside.is_some()
            || self.witnesses.iter().filter(|url| is_on_this_machine(url)).count() > 1
    }

    /// A restore opens every seat's file itself, since no replica need run.
    pub(crate) fn links_for_a_restore(&self, genesis: B256) -> anyhow::Result<Vec<Link>> {
        let Some(folder) = &self.witness_beside else { return self.remote_links() };
        let files = (0..).map(|seat| (seat, file_of(folder, genesis, seat)));
        let files = files.take_while(|(seat, file)| *seat == 0 || file.exists());
        files.map(|(_, file)| Ok(Link::Beside(Witness::open(file)?))).collect()
    }
}

fn file_of(folder: &Path, genesis: B256, seat: u64) -> PathBuf {
    folder.join(format!("{genesis:x}.{seat}"))
}

/// A node's witnesses, and the one that it serves to the other replicas, if they keep theirs beside them.
#[derive(Default)]
pub struct Links {
    pub all: Vec<Link>,
    pub served: Option<(Witness, Key)>,
}

impl Links {
    /// `membership` is a replica's seat and secret.
    pub fn of(args: &Args, genesis: B256, membership: Option<(u64, B256)>) -> anyhow::Result<Self> {
        let options = &args.witness;
        if !args.mirror_of.is_empty() {
            return Ok(Self::default());
        }
        if !options.names_any() {
            bail!(
                "a ledger needs --witnesses and --witness-secret-file, as docs/ledger.md describes. To try one out on \
                 this machine alone, name a folder with --witness-beside"
            );
        }
        // Whoever opens the control port runs a test.
        ensure!(
            !options.are_on_this_machine() || args.listen.ip().is_loopback() || args.control.is_some(),
            "a ledger that serves other machines needs --witnesses on other machines"
        );
        let Some(folder) = &options.witness_beside else {
            return Ok(Self { all: options.remote_links()?, served: None });
        };
        let own = Witness::open(file_of(folder, genesis, args.seat.unwrap_or(0)))?;
        let Some((seat, secret)) = membership else {
            return Ok(Self { all: vec![Link::Beside(own)], served: None });
        };
        let key = Key::of(secret);
        let link =
            |(at, url)| if at == seat { Ok(Link::Beside(own.clone())) } else { Link::remote(url, key) };
        Ok(Self {
            all: (0..).zip(&args.replicas).map(link).collect::<Result<_, _>>()?,
            served: Some((own, key)),
        })
    }
}
