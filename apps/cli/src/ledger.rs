//! `veilpay ledger`, which is a node unless it is told to be a witness, or to back one up or restore one.

use anyhow::Result;
use tokio::runtime::Builder;
use veilpay_ledger::{BackupArgs, RestoreArgs, WitnessArgs, run_until, run_witness, runtime};

use crate::nodes::LOG_FILTER;
use crate::output::Output;
use crate::restarts::keep_running;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
// Clap leaves the group of a struct empty that flattens another, and would take `node` for absent.
#[command(mut_group("Args", |node| node.arg("data")))]
pub struct LedgerCommand {
    #[command(subcommand)]
    tool: Option<Tool>,
    #[command(flatten)]
    node: Option<veilpay_ledger::Args>,
}

#[derive(clap::Subcommand)]
enum Tool {
    /// Run one of the three witnesses without which no block is final
    Witness(WitnessArgs),
    /// Copy a running ledger's blocks into a folder
    Backup(BackupArgs),
    /// Make a lone node's folder from a backup. All that came after the backup is lost
    Restore(RestoreArgs),
}

impl LedgerCommand {
    pub fn run(self, output: Output) -> Result<()> {
        let is_a_node = matches!(self.tool, None | Some(Tool::Witness(_)));
        veilpay_node::init_logs(if is_a_node { LOG_FILTER } else { "warn" });
        match (self.tool, self.node) {
            (Some(Tool::Witness(args)), _) => keep_running(|stop| {
                Builder::new_current_thread().enable_all().build()?.block_on(run_witness(args, stop))
            }),
            (Some(Tool::Backup(args)), _) => {
                output.result(&runtime()?.block_on(veilpay_ledger::back_up(args))?)
            }
            (Some(Tool::Restore(mut args)), _) => {
                if args.witness.witnesses.is_empty() && args.witness.witness_beside.is_none() {
                    args.witness.witness_beside = veilpay_localnet::witness_of_ledger_in(&args.data);
                }
                output.result(&veilpay_ledger::restore(args)?)
            }
            (None, node) => {
                keep_running(|stop| runtime()?.block_on(run_until(node.expect("--data is required"), &stop)))
            }
        }
    }
}
