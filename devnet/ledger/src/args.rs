//! How a node is configured.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU8, NonZeroU32};
use std::path::PathBuf;

use alloy_primitives::Address;
use clap::{Parser, value_parser};
use reqwest::Url;

use crate::WitnessOptions;

const DEFAULT_BLOCK_MS: u64 = 1_000;
const DEFAULT_BUFFERED_MB: u32 = 1_024;
const DEFAULT_CHAIN_ID: u64 = 31_337;
const DEFAULT_FINALITY_DEPTH: u64 = 6;
const DEFAULT_MIN_FREE_MB: u64 = 256;
const MAX_DEFAULT_THREADS: usize = 16;

/// Run a ledger node: alone, as one of three replicas, or as a mirror.
#[derive(Clone, Debug, Parser)]
pub struct Args {
    /// Folder for the block log and its index.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,

    #[command(flatten)]
    pub witness: WitnessOptions,

    /// Where to serve JSON-RPC, over HTTP and WebSocket.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8545")]
    pub listen: SocketAddr,

    // Off by default. Gain: nobody on the path can read or change calls, or see the replicas' secret. Its
    // cost in time was not measured. Why off: it needs a certificate. Turn on: whenever calls leave the
    // machine and no proxy ends TLS. See journal/bugs/caller-memory.md for memory under attack with TLS.
    /// Serve over TLS, with this PEM certificate chain.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,

    /// The certificate's PEM private key.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,

    /// Time between blocks.
    #[arg(long, default_value_t = DEFAULT_BLOCK_MS, value_parser = value_parser!(u64).range(1..=3_600_000))]
    pub block_ms: u64,

    /// The chain id that transactions must be signed for.
    #[arg(long, default_value_t = DEFAULT_CHAIN_ID)]
    pub chain_id: u64,

    /// JSON file of initial accounts: {"alloc": {"0x..": {"balance", "nonce", "code", "storage"}}}.
    #[arg(long, value_name = "FILE")]
    pub genesis: Option<PathBuf>,

    /// Accounts that start with a billion ether each.
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
    pub fund: Vec<Address>,

    /// Block n is final once this many blocks follow it.
    #[arg(long, default_value_t = DEFAULT_FINALITY_DEPTH, value_parser = value_parser!(u64).range(1..=64))]
    pub finality_depth: u64,

    // Off by default. Gain: a test can force a reorganization. At payday's rate, the order to replay six
    // blocks took 0.2 to 0.8 s. Why off: whoever reaches the port can replace the blocks that are not final.
    // Turn on: only in fault tests and benchmarks. See journal/many-machines.md.
    /// Serve `ledger_reorg` on this loopback address. For fault tests only.
    #[arg(long, value_name = "ADDR")]
    pub control: Option<SocketAddr>,

    // Off by default. Gain: the ledger survives the loss of a node. With three replicas, `failures-at-peak`
    // had a payslip p99 of 8.62 s (journal/early-figures/round-2.md), where it had been 30 s before the ledger had them
    // (single runs, of different code). Why off: it takes three nodes and a shared secret, and a block is
    // shown only once it is committed. Turn on: from the first block of any ledger that payday depends on,
    // since a lone node's chain gets replicas later only by a restore. See journal/replicating-the-ledger.md.
    /// Be one of these replicas. All must have the same list, and the same genesis options.
    #[arg(long, value_name = "URL,URL,URL", value_delimiter = ',', requires_all = ["seat", "secret_file"])]
    pub replicas: Vec<Url>,

    /// Which of the replicas this is, counting from 0.
    #[arg(long, requires = "replicas")]
    pub seat: Option<u64>,

    /// A file with a secret that only the replicas know. Whoever has it can write blocks.
    #[arg(long, value_name = "FILE", requires = "replicas")]
    pub secret_file: Option<PathBuf>,

    // Off by default. Gain: a party reads from a node of its own, and the source sends each block once for it, and
    // not once for each follower. Why off: it needs a ledger to follow. Turn on: beside each party's nodes. See
    // journal/a-ledger-for-years.md.
    /// Be a read-only copy of this ledger, whose genesis options it takes. Transactions are passed on to it.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["replicas", "control", "genesis", "fund", "chain_id", "finality_depth"])]
    #[arg(conflicts_with_all = ["witnesses", "witness_beside"])]
    pub mirror_of: Vec<Url>,

    /// How many transactions to run at once [default: one for each core, up to 16]
    #[arg(long, value_name = "COUNT")]
    pub execution_threads: Option<NonZeroU8>,

    // Off by default. Gain: old blocks can move to a cheaper disk. Why off: a script that backs up `blocks.log`
    // alone, as the first release advised, would then miss the newer blocks in silence. Turn on: once backups are made
    // with `veilpay ledger backup`. See journal/a-ledger-for-years.md.
    /// Begin another file of the block log whenever the last has reached this size.
    #[arg(long, value_name = "MIB")]
    pub segment_mb: Option<NonZeroU32>,

    /// Write nothing while the disk has less room than this. A lone node pauses, and a replica exits.
    #[arg(long, default_value_t = DEFAULT_MIN_FREE_MB)]
    pub min_free_mb: u64,

    /// The memory of callers' connections, requests and unsent replies. Beyond it, new requests get status 503.
    #[arg(long, default_value_t = DEFAULT_BUFFERED_MB, value_parser = value_parser!(u32).range(1..))]
    pub buffered_mb: u32,
}

impl Args {
    pub(crate) fn is_alone(&self) -> bool {
        self.replicas.is_empty() && self.mirror_of.is_empty()
    }

    pub(crate) fn execution_thread_count(&self) -> usize {
        let by_cores =
            || std::thread::available_parallelism().map_or(1, usize::from).min(MAX_DEFAULT_THREADS);
        self.execution_threads.map_or_else(by_cores, |count| count.get().into())
    }

    pub(crate) fn min_free_bytes(&self) -> u64 {
        self.min_free_mb.saturating_mul(1 << 20)
    }

    /// A lone node on a free loopback port, with every default. Even its witness is within its folder.
    pub fn local(data: impl Into<PathBuf>) -> Self {
        let data = data.into();
        Self {
            witness: WitnessOptions::beside(data.join("witness")),
            data,
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            tls_certificate: None,
            tls_key: None,
            block_ms: DEFAULT_BLOCK_MS,
            chain_id: DEFAULT_CHAIN_ID,
            genesis: None,
            fund: Vec::new(),
            finality_depth: DEFAULT_FINALITY_DEPTH,
            control: None,
            replicas: Vec::new(),
            seat: None,
            secret_file: None,
            mirror_of: Vec::new(),
            execution_threads: None,
            segment_mb: None,
            min_free_mb: DEFAULT_MIN_FREE_MB,
            buffered_mb: DEFAULT_BUFFERED_MB,
        }
    }
}
