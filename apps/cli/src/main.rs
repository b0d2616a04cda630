//! The `veilpay` command.

mod committee;
mod demo;
mod exit;
mod failure;
mod ledger;
mod local;
mod money_arg;
mod network_arg;
mod nodes;
mod output;
mod pages;
mod parties;
mod payroll;
mod quota;
mod restarts;
mod sample;
mod seat;
mod status;
mod timeout_arg;
mod token;
mod upgrade;

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::output::Output;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A network that lets ledger contracts compute on encrypted numbers, and payroll on top of it.
#[derive(Parser)]
#[command(name = "veilpay", version, after_help = exit::HELP)]
struct Cli {
    /// Print the result as JSON
    #[arg(long, global = true, help_heading = "For every command")]
    json: bool,
    // Off by default. Gain: TLS to nodes whose certificates come from a private authority. Not measured. Why
    // off: each authority that is trusted can vouch for any host. Turn on: when the network has an authority
    // of its own. See journal/bugs/two-authorities.md.
    /// Trust the authorities in this PEM file for https URLs, beside the system's
    #[arg(long, global = true, help_heading = "For every command", env = "VEILPAY_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// The most to pay for a unit of gas. A suggested tip is followed up to a twentieth of it
    #[arg(long, global = true, help_heading = "For every command", env = "VEILPAY_MAX_FEE_GWEI")]
    #[arg(value_name = "GWEI", default_value_t = veilpay_chain::DEFAULT_MAX_FEE_GWEI)]
    max_fee_gwei: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Task(Box<Task>),
    #[command(flatten)]
    Node(nodes::Command),
    /// Run the bundled EVM ledger, a replica or a mirror of it, or back it up
    Ledger(Box<ledger::LedgerCommand>),
}

/// Commands that do something for a person, as opposed to being a node.
#[derive(Subcommand)]
enum Task {
    /// Start a whole network, show a small payday on it, and stop it again
    Demo(demo::Args),
    /// Start a whole network on this machine, with its web pages
    Up(local::UpArgs),
    /// Show which nodes are up, and whether each committee has its quorum
    Status(status::Args),
    /// Stop the network that `up` started, keeping its data
    Down(local::DownArgs),
    /// Run a firm: hire, pay, read totals, grant auditors
    #[command(subcommand)]
    Payroll(payroll::command::Command),
    /// Make the pay that your employer's link stands for yours
    Claim(payroll::links::ClaimArgs),
    /// Open your payslip
    Payslip(payroll::worker::PayslipArgs),
    /// Take an advance against your credit limit, or see how much is left
    Advance(payroll::worker::AdvanceArgs),
    /// Move your pay from a firm into its token, where you can spend it
    Collect(payroll::worker::WorkerArgs),
    /// As a worker, name an address that can take over if you lose your key, or take over with it
    #[command(subcommand)]
    Recovery(payroll::worker::RecoveryCommand),
    /// Hold and send an ERC-20 with encrypted amounts
    #[command(subcommand)]
    Token(token::Command),
    /// See or ask for a quota of computation; as the registrar, set quotas and prices
    #[command(subcommand)]
    Quota(quota::Command),
    /// Make an identity key, and print its public half
    Keygen(parties::KeygenArgs),
    /// Deploy the contracts for a committee file, and write the network file
    Deploy(parties::DeployArgs),
    /// Serve the web pages for a deployed network
    Pages(pages::Args),
    /// Top up the gas money of accounts, or of every node of a network. For a trial, give test dollars too
    Fund(parties::FundArgs),
    /// See who sits in the committees; as a key node, approve new members, fresh shares or new code
    #[command(subcommand)]
    Committee(committee::Command),
    /// Look after a network as a whole
    #[command(subcommand)]
    Network(upgrade::Command),
}

impl Task {
    async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Demo(args) => demo::run(args, output).await,
            Self::Up(args) => local::up(args, output).await,
            Self::Status(args) => status::run(args, output).await,
            Self::Down(args) => local::down(args, output).await,
            Self::Payroll(command) => payroll::run(command, output).await,
            Self::Claim(args) => payroll::links::claim(args, output).await,
            Self::Payslip(args) => payroll::worker::payslip(args, output).await,
            Self::Advance(args) => payroll::worker::advance(args, output).await,
            Self::Collect(args) => payroll::worker::collect(args, output).await,
            Self::Recovery(command) => payroll::worker::recovery(command, output).await,
            Self::Token(command) => token::run(command, output).await,
            Self::Quota(command) => quota::run(command, output).await,
            Self::Keygen(args) => parties::keygen(args, output),
            Self::Deploy(args) => parties::deploy(args, output).await,
            Self::Pages(args) => pages::run(args, output).await,
            Self::Fund(args) => parties::fund(args, output).await,
            Self::Committee(command) => committee::run(command, output).await,
            Self::Network(command) => upgrade::run(command, output).await,
        }
    }
}

fn main() -> ExitCode {
    let Cli { json, ca, max_fee_gwei, command } = Cli::parse();
    let output = Output::new(json);
    let run = || {
        veilpay_node::process::raise_open_file_limit();
        veilpay_chain::set_max_fee_gwei(max_fee_gwei);
        ca.as_deref()
            .map(veilpay_node::tls::trust)
            .transpose()
            .map_err(|error| exit::Exit::BadInput.because(error))?;
        match command {
            Command::Node(node) => node.run(),
            Command::Ledger(command) => command.run(output),
            Command::Task(task) => {
                veilpay_node::init_logs("error");
                tokio::runtime::Runtime::new()?.block_on(task.run(output))
            }
        }
    };
    let ended = run();
    veilpay_node::flush_logs();
    ended.map_or_else(|error| failure::report(&error, output), |()| ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn every_command_and_option_is_explained() {
        fn check(command: &clap::Command) {
            assert!(command.get_about().is_some(), "{command} has no help");
            for option in command.get_arguments() {
                assert!(option.get_help().is_some(), "{command} does not explain {}", option.get_id());
            }
            command.get_subcommands().for_each(check);
        }
        super::Cli::command().debug_assert();
        check(&super::Cli::command());
    }
}
