//! The ledger by itself, for those who want nothing else. The crash tests kill this program.

use clap::Parser;

fn main() -> anyhow::Result<()> {
    veilpay_node::init_logs("warn,veilpay_ledger=info,openraft=off");
    veilpay_node::process::raise_open_file_limit();
    veilpay_ledger::runtime()?.block_on(veilpay_ledger::run(veilpay_ledger::Args::parse()))
}
