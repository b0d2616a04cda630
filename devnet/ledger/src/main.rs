//! The ledger by itself, for those who want nothing else. The crash tests kill this program.

use std::io::{Write, stderr};
use std::process::ExitCode;

use clap::Parser;
use veilpay_node::{Alarm, BadConfig};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<ExitCode> {
    veilpay_node::init_logs("warn,veilpay_ledger=info,openraft=off");
    veilpay_node::process::raise_open_file_limit();
    let ended = veilpay_ledger::runtime()?.block_on(veilpay_ledger::run(Parser::parse()));
    veilpay_node::flush_logs();
    // The codes are those of `veilpay ledger`.
    let (code, error) = match ended {
        Err(error) if error.is::<BadConfig>() => (3, error),
        Err(error) if error.is::<Alarm>() => (7, error),
        ended => return ended.map(|()| ExitCode::SUCCESS),
    };
    _ = writeln!(stderr(), "Error: {error:?}");
    Ok(ExitCode::from(code))
}
