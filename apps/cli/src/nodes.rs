//! The commands that are a node, and run until they are stopped.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use veilpay_localnet::Role;
use veilpay_node::{CancellationToken, Context};

use crate::{
    exit::Exit,
    restarts::{is_of_the_machine, keep_running},
    seat,
};

/// Many nodes may share a machine, and each role has threads of its own for heavy work.
const IO_THREADS: usize = 4;
pub const LOG_FILTER: &str = "info,fjall=warn,lsm_tree=warn,openraft=off";

#[derive(Subcommand)]
pub enum Command {
    /// Run an operator, which evaluates the ledger's encrypted operations
    Operator(RoleArgs),
    /// Run a worker, which lends this machine's cores to an operator
    Worker(veilpay_operator::WorkerArgs),
    /// Run a key node, which holds one share of the decryption key
    Keynode(RoleArgs),
    /// Run a gateway, which carries clients' requests to the ledger and the key nodes
    Gateway(RoleArgs),
    /// Run a registrar that gives a quota to whoever asks
    Registrar(RoleArgs),
}

#[derive(Args)]
pub struct RoleArgs {
    /// The node's configuration, as docs/operating.md describes it
    #[arg(long, default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<()> {
        veilpay_node::init_logs(LOG_FILTER);
        keep_running(|stop| match self {
            Self::Operator(args) => run_member(args, Role::Operator, "operator", stop, veilpay_operator::run),
            Self::Keynode(args) => run_member(args, Role::Key, "keynode", stop, veilpay_keynode::run),
            Self::Gateway(args) => run_member(args, Role::Gateway, "gateway", stop, veilpay_gateway::run),
            // Like a gateway, it has no seat.
            Self::Registrar(args) => {
                run_member(args, Role::Gateway, "registrar", stop, veilpay_registrar::run)
            }
            Self::Worker(args) => run_on_threads(IO_THREADS, veilpay_operator::run_worker(args, stop)),
        })
    }
}

fn run_member(
    args: RoleArgs,
    role: Role,
    table: &'static str,
    stop: CancellationToken,
    run: impl AsyncFnOnce(Context) -> Result<()>,
) -> Result<()> {
    run_role(args, table, async |context: Context| {
        let shutdown = context.shutdown.clone();
        tokio::spawn(async move {
            stop.cancelled().await;
            shutdown.cancel();
        });
        seat::follow(context, role, run).await
    })
}

fn run_role(args: RoleArgs, role: &'static str, run: impl AsyncFnOnce(Context) -> Result<()>) -> Result<()> {
    let context = Context::load(&args.config, role)
        .map_err(|error| if is_of_the_machine(&error) { error } else { Exit::BadInput.because(error) })?;
    let threads = context.config().io_threads.unwrap_or(IO_THREADS);
    let ended = run_on_threads(threads, run(context.clone()));
    context.alarm().map_or(ended, |alarm| Err(Exit::Alarm.because(alarm)))
}

fn run_on_threads(threads: usize, node: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let ended = runtime.block_on(node);
    // The node has saved what it must. Dropping the runtime would wait for every blocked thread.
    runtime.shutdown_background();
    ended
}
