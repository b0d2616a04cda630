//! `veilpay token`.

mod holder;

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Serialize;
use veilpay_chain::{Sender, Watcher};
use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::{Micros, Native};
use veilpay_payroll_client::{
    Error as FirmError, HostError, Worker, abi::Contract::ContractErrors as Refusal, means,
};
use veilpay_protocol::{Address, Identity};
use veilpay_token::{Error, Movement, Outcome, TestDollars, Token, is_in_use};

use self::holder::Holder;
use crate::{
    exit::Exit,
    money_arg::{Typed, recipient, shown, units},
    network_arg::NetworkArg,
    output::Output,
    parties::send_within,
    payroll::{failures::of_token, party::conclude},
    timeout_arg::TimeoutArg,
};

#[derive(Subcommand)]
pub enum Command {
    /// Create a confidential token for an ERC-20. You gain no power over it
    Create {
        /// The ERC-20, which must have six decimals
        #[arg(value_name = "ADDRESS", required_unless_present = "test_dollars")]
        asset: Option<Address>,
        // Off by default. Gain: a token can be tried on a ledger that has no ERC-20. Why off: its dollars are
        // worthless. Turn on: for trials and tests. No journal entry covers it.
        /// For a trial: create an ERC-20 too, and take its million worthless dollars
        #[arg(long, conflicts_with = "asset")]
        test_dollars: bool,
        #[command(flatten)]
        party: Party,
    },
    /// Show what you hold of the token, and of its ERC-20
    Balance(AtToken),
    /// Turn some of the ERC-20 into tokens. Anyone can see this amount
    Deposit {
        #[command(flatten)]
        order: Order,
        /// The recipient [default: you]. It needs its checksum, unless it has been used on this ledger
        #[arg(long, value_name = "ADDRESS")]
        to: Option<Typed>,
    },
    /// Send an amount that only you and the recipient can read
    Send {
        #[command(flatten)]
        order: Order,
        /// The recipient. It needs its checksum, unless it has been used on this ledger
        #[arg(long, value_name = "ADDRESS")]
        to: Typed,
    },
    /// Turn tokens back into the ERC-20. Anyone can see this amount
    Withdraw {
        #[command(flatten)]
        order: Order,
        /// The recipient [default: you]. It needs its checksum, unless it has been used on this ledger
        #[arg(long, value_name = "ADDRESS")]
        to: Option<Typed>,
    },
    /// Fetch the tokens that went to your address, or to a firm's, with one or two wrong characters
    Claim {
        /// The address as it was mistyped
        #[arg(value_name = "ADDRESS")]
        typed: Address,
        /// The address that was meant [default: you]
        #[arg(long, value_name = "ADDRESS", value_parser = recipient)]
        to: Option<Address>,
        #[command(flatten)]
        at: AtToken,
    },
    /// As a payee, fetch what a firm has set aside for you, once that has waited 35 days for a run of several workers
    Remit(AtToken),
}

#[derive(Args)]
pub struct Order {
    /// In dollars, with up to six decimals
    #[arg(value_parser = units)]
    amount: u64,
    /// Any text that you have not used before. A command that is run again with it moves nothing more
    #[arg(long, value_name = "TEXT")]
    reference: String,
    #[command(flatten)]
    at: AtToken,
}

#[derive(Args)]
#[command(next_help_heading = "Who and where")]
pub struct AtToken {
    /// The token, as `veilpay token create` printed it [default: the firm's, or else the network's]
    #[arg(long, env = "VEILPAY_TOKEN", value_name = "ADDRESS")]
    token: Option<Address>,
    /// A firm that pays in it. If you work there, your pay is collected before you spend, and you need no gas
    #[arg(long, env = "VEILPAY_PAYROLL", value_name = "ADDRESS")]
    payroll: Option<Address>,
    /// A contract wallet that your key signs for
    #[arg(long, value_name = "ADDRESS")]
    wallet: Option<Address>,
    /// First move to this wallet all that 0.2.0 paid to one key for several wallets
    #[arg(long, requires = "wallet")]
    shared_key: bool,
    /// The address that was hired, if you have recovered it and work at that firm yourself
    #[arg(long, value_name = "ADDRESS")]
    hired_as: Option<Address>,
    #[command(flatten)]
    party: Party,
}

#[derive(Args)]
pub struct Party {
    /// Your own key, as `veilpay keygen` made it
    #[arg(long, env = "VEILPAY_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    network: NetworkArg,
    #[command(flatten)]
    timeout: TimeoutArg,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Report {
    Created {
        token: Address,
        asset: Address,
    },
    Balance {
        balance: Micros,
        plain: Micros,
        asset: Address,
        #[serde(skip_serializing_if = "Option::is_none")]
        uncollected: Option<Micros>,
    },
    Remitted {
        remitted: bool,
    },
    Claimed {
        claimed: bool,
        to: Address,
    },
    Moved {
        /// What arrived.
        amount: Micros,
        #[serde(skip_serializing_if = "Option::is_none")]
        fee: Option<Micros>,
        to: Address,
        done_before: bool,
    },
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Created { token, asset } => {
                write!(f, "The token wraps {asset}. To use it, run:\n\n  export VEILPAY_TOKEN={token}")
            }
            Self::Balance { balance, plain, asset, uncollected } => {
                writeln!(f, "Confidential  {balance}")?;
                uncollected.map_or(Ok(()), |pay| {
                    writeln!(f, "Uncollected   {pay} of pay, which you can spend too")
                })?;
                write!(f, "Plain         {plain}, at {asset}")
            }
            Self::Remitted { remitted: true } => {
                write!(f, "What was set aside for you is now in your balance.")
            }
            Self::Remitted { remitted: false } => write!(f, "Nothing is set aside for you."),
            Self::Claimed { claimed: true, to } => write!(f, "All that it held went to {to}."),
            Self::Claimed { claimed: false, .. } => write!(f, "That address holds nothing."),
            Self::Moved { amount, fee, to, done_before } => {
                let when = match done_before {
                    true => " earlier, and nothing was sent now. To do it once more, give a new --reference",
                    false => "",
                };
                write!(f, "{amount} went to {to}{when}.")?;
                fee.map_or(Ok(()), |fee| write!(f, " The ERC-20 kept another {fee} as its fee."))
            }
        }
    }
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (movement, order, to) = match command {
        Command::Create { asset, party, .. } => return output.result(&create(asset, &party, output).await?),
        Command::Balance(at) => {
            at.party.timeout.skip_catching_up();
            let holder = at.open(output).await?;
            let (account, Holder { token, worker, .. }) = (holder.account(&at).await?, holder);
            let held = async || account.balance().await.map_err(of_token);
            let (balance, uncollected) = match &worker {
                Some(it) => {
                    it.between_collections(async || anyhow::Ok((held().await?, Some(uncollected(it).await?))))
                        .await?
                }
                None => (held().await?, None),
            };
            let (balance, plain) = (shown(balance.confidential), Micros(balance.plain.saturating_to()));
            if uncollected == Some(None) {
                output.warn("you also have uncollected pay. `veilpay collect` shows how much");
            }
            let uncollected = uncollected.flatten();
            return output.figures(&Report::Balance { balance, plain, asset: token.asset(), uncollected });
        }
        Command::Remit(at) => return output.result(&remit(&at, output).await?),
        Command::Deposit { order, to } => (Movement::Wrap, order, to),
        Command::Send { order, to } => (Movement::Transfer, order, Some(to)),
        Command::Claim { typed, to, at } => return output.result(&claim(&at, typed, to, output).await?),
        Command::Withdraw { order, to } => (Movement::Unwrap, order, to),
    };
    let holder = order.at.open(output).await?;
    let host = holder.host.clone();
    let moved = move_money(holder, movement, &order, to, output).await.and_then(|it| output.result(&it));
    conclude(&host, moved)
}

async fn move_money(
    mut holder: Holder,
    movement: Movement,
    order: &Order,
    typed: Option<Typed>,
    output: Output,
) -> Result<Report> {
    let to = typed.map_or(holder.owner, |it| it.address);
    let is_vouched_for = typed.is_none_or(|it| it.has_checksum) || to == holder.signer.address();
    if movement == Movement::Wrap {
        holder.owner = holder.signer.address();
    }
    let account = holder.account(&order.at).await?;
    let Holder { token, worker, host, .. } = holder;
    if !is_vouched_for && !account.has_used(&order.reference).await.map_err(of_token)? {
        refuse_unused(host.client(), to).await?;
    }
    output.progress("Waiting for finality");
    // Whether or not the spend needs the pay, or the ledger would show a bound on its amount.
    if let Some(worker) = worker.filter(|_| movement != Movement::Wrap)
        && !account.has_used(&order.reference).await.map_err(of_token)?
        && token.can_reach(movement, to).await.map_err(of_token)?
    {
        // In this order, no pay is missed that another process collects meanwhile.
        let pay = uncollected(&worker).await?;
        let held = account.balance().await.map_err(of_token)?.confidential;
        if let Some(has) = pay.map(|pay| held.saturating_add(pay.0 as u64)).filter(|&has| has < order.amount)
        {
            return Err(of_token(Error::TooLittle { has }));
        }
        if pay != Some(Micros(0)) {
            output.progress(format!("Collected {} of pay", worker.collect().await?));
        }
    }
    let outcome = account.make(movement, to, order.amount, &order.reference).await.map_err(of_token)?;
    let fee = match movement {
        Movement::Unwrap => account
            .fee_of(&order.reference)
            .await
            .map_err(|error| of_token(Error::Unknown(error.to_string())))?,
        _ => 0,
    };
    let (amount, fee) = (shown(order.amount - fee), (fee != 0).then(|| shown(fee)));
    Ok(Report::Moved { amount, fee, to, done_before: outcome == Outcome::DoneBefore })
}

/// No ERC-20 lets anybody claim what went to a mistyped address, and a token only for two wrong characters.
async fn refuse_unused(client: &Client, to: Address) -> Result<()> {
    if is_in_use(client.rpc(), to).await.map_err(of_token)? {
        return Ok(());
    }
    Err(Exit::BadInput.because(format!(
        "nothing was sent now: {to:#x} has no checksum, and has sent nothing on this ledger, so a wrong character in it \
         would lose the money. Copy it from its owner's wallet, or compare each character and give it as {to}"
    )))
}

async fn claim(at: &AtToken, typed: Address, to: Option<Address>, output: Output) -> Result<Report> {
    let holder = at.open(output).await?;
    let to = to.unwrap_or(holder.owner);
    if typed == to || !means(typed, to) {
        return Err(Exit::BadInput.because(format!("{typed} is not {to} with one or two wrong characters")));
    }
    let account = holder.account(at).await?;
    if let Some((firm, _)) = at.firm(holder.host.clone()).await? {
        match firm.remit(typed).await {
            Err(waits @ FirmError::Refused(Refusal::NotRemittable(_))) => {
                output.warn(format!("more is to come: {waits}"))
            }
            remitted => _ = remitted?,
        }
    }
    output.progress("Waiting for finality");
    Ok(Report::Claimed { claimed: account.claim(typed, to).await.map_err(of_token)?, to })
}

async fn remit(at: &AtToken, output: Output) -> Result<Report> {
    let Holder { host, owner, .. } = at.open(output).await?;
    let (firm, _) = at
        .firm(host)
        .await?
        .ok_or_else(|| Exit::BadInput.because("give --payroll, with a firm that pays in a token"))?;
    Ok(Report::Remitted { remitted: firm.remit(owner).await? })
}

/// `None` if there is some, whose payslips this key cannot open.
async fn uncollected(worker: &Worker<Native>) -> Result<Option<Micros>> {
    match worker.uncollected().await {
        Err(FirmError::Unreadable(_) | FirmError::Host(HostError::Pruned)) => Ok(None),
        pay => Ok(Some(pay?)),
    }
}

async fn create(asset: Option<Address>, party: &Party, output: Output) -> Result<Report> {
    let (client, identity, timeout) = party.connect().await?;
    let creator = Sender::new(&watch(&client).await?, identity);
    output.progress("Waiting for finality");
    let create = async {
        let asset = match asset {
            Some(asset) => asset,
            None => {
                let dollars = TestDollars::of(&client.network().contracts, creator.address());
                dollars.create(&creator).await?;
                dollars.asset
            }
        };
        Token::create(&client, &creator, asset).await
    };
    let created =
        send_within(timeout.as_secs(), "Run the same command again", async { Ok(create.await) }).await?;
    let token = created.map_err(of_token)?;
    Ok(Report::Created { token: token.address(), asset: token.asset() })
}

async fn watch(client: &Client) -> Result<Watcher> {
    Watcher::start(client.rpc().clone()).await.map_err(|error| of_token(error.into()))
}

impl Party {
    async fn connect(&self) -> Result<(Client, Arc<Identity>, Duration)> {
        let identity = identity_file::read(&self.key).map_err(|error| Exit::BadInput.because(error))?;
        let (client, timeout) =
            self.timeout.connect(self.network.read()?, 180).await.map_err(|error| of_token(error.into()))?;
        Ok((client, Arc::new(identity), timeout))
    }
}
