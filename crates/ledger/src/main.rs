//! The ledger by itself, for those who want nothing else. The crash tests kill this program.

use clap::Parser;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    veilpay_ledger::run(veilpay_ledger::Args::parse()).await
}
