//! `veilpay ledger`, which is a node unless it is told to back one up or restore one.

use anyhow::Result;
use veilpay_ledger::{BackupArgs, RestoreArgs, run_until, runtime};

use crate::nodes::LOG_FILTER;
use crate::output::Output;
use crate::restarts::keep_running;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct LedgerCommand {
    #[command(subcommand)]
    tool: Option<Tool>,
    #[command(flatten)]
    node: Option<veilpay_ledger::Args>,
}

#[derive(clap::Subcommand)]
enum Tool {
    /// Copy a running ledger's blocks into a folder
    Backup(BackupArgs),
    /// Make a lone node's folder from a backup. All that came after the backup is lost
    Restore(RestoreArgs),
}

impl LedgerCommand {
    pub fn run(self, output: Output) -> Result<()> {
        veilpay_node::init_logs(if self.tool.is_some() { "warn" } else { LOG_FILTER });
        match (self.tool, self.node) {
            (Some(Tool::Backup(args)), _) => {
                output.result(&runtime()?.block_on(veilpay_ledger::back_up(args))?)
            }
            (Some(Tool::Restore(args)), _) => output.result(&veilpay_ledger::restore(args)?),
            (None, node) => {
                keep_running(|stop| runtime()?.block_on(run_until(node.expect("--data is required"), &stop)))
            }
        }
    }
}
