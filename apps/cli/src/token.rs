//! `veilpay token`.

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use alloy_primitives::utils::parse_units;
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use veilpay_chain::{Sender, Watcher};
use veilpay_client::Client;
use veilpay_node::identity_file;
use veilpay_payroll::Micros;
use veilpay_protocol::{Address, Identity};
use veilpay_token::{Account, Error, Movement, Outcome, Token, create_test_dollars};

use crate::{exit::Exit, network_arg::NetworkArg, output::Output, parties::send_within};

const DECIMALS: u8 = 6;

#[derive(Subcommand)]
pub enum Command {
    /// Create a confidential token for an ERC-20. You gain no power over it
    Create {
        /// The ERC-20, which must have six decimals
        #[arg(value_name = "ADDRESS", required_unless_present = "test_dollars")]
        asset: Option<Address>,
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
        #[command(flatten)]
        to: Recipient,
    },
    /// Send an amount that only you and the recipient can read
    Send {
        #[command(flatten)]
        order: Order,
        /// The recipient
        #[arg(long, value_name = "ADDRESS", value_parser = recipient)]
        to: Address,
    },
    /// Turn tokens back into the ERC-20. Anyone can see this amount
    Withdraw {
        #[command(flatten)]
        order: Order,
        #[command(flatten)]
        to: Recipient,
    },
}

#[derive(Args)]
pub struct Order {
    /// In dollars, with up to six decimals
    #[arg(value_parser = units)]
    amount: u64,
    /// Any text that you have not used before. A command that is run again with it moves nothing more. Its hash is public
    #[arg(long, value_name = "TEXT")]
    reference: String,
    #[command(flatten)]
    at: AtToken,
}

#[derive(Args)]
pub struct Recipient {
    /// The recipient [default: you]
    #[arg(long, value_name = "ADDRESS", value_parser = recipient)]
    to: Option<Address>,
}

#[derive(Args)]
#[command(next_help_heading = "Who and where")]
pub struct AtToken {
    /// The token, as `veilpay token create` printed it
    #[arg(long, env = "VEILPAY_TOKEN", value_name = "ADDRESS")]
    token: Address,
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
    /// How long to wait
    #[arg(long, default_value_t = 180, value_name = "SECONDS")]
    timeout: u64,
}

fn units(dollars: &str) -> Result<u64> {
    let (whole, fraction) = dollars.split_once('.').unwrap_or((dollars, "0"));
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    ensure!(
        is_number(whole) && is_number(fraction) && fraction.len() <= DECIMALS.into(),
        "it must be a plain number with at most six decimals, such as 1234.50"
    );
    let units = parse_units(dollars, DECIMALS).ok().and_then(|units| units.get_absolute().try_into().ok());
    units
        .filter(|&units| units > 0)
        .with_context(|| format!("it must be above zero, and at most {}", shown(u64::MAX)))
}

/// Nobody has the key of a mistyped address. One that is all in one case has no checksum.
fn recipient(text: &str) -> Result<Address> {
    let (address, digits): (Address, _) = (text.parse()?, text.trim_start_matches("0x"));
    ensure!(
        [digits.to_lowercase(), digits.to_uppercase(), address.to_checksum(None).split_off(2)]
            .iter()
            .any(|spelling| spelling == digits),
        "it fails its checksum, so it was probably mistyped"
    );
    Ok(address)
}

fn shown(units: u64) -> Micros {
    Micros(units.into())
}

#[derive(Serialize)]
#[serde(untagged)]
enum Report {
    Created { token: Address, asset: Address },
    Balance { balance: Micros, plain: Micros, asset: Address },
    Moved { amount: Micros, to: Address, done_before: bool },
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Created { token, asset } => {
                write!(f, "The token wraps {asset}. To use it, run:\n\n  export VEILPAY_TOKEN={token}")
            }
            Self::Balance { balance, plain, asset } => {
                write!(f, "Confidential  {balance}\nPlain         {plain}, at {asset}")
            }
            Self::Moved { amount, to, done_before: false } => write!(f, "{amount} went to {to}."),
            Self::Moved { amount, to, done_before: true } => write!(
                f,
                "{amount} went to {to} earlier, and nothing was sent now. To do it once more, give a new --reference."
            ),
        }
    }
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (movement, order, to) = match command {
        Command::Create { asset, party, .. } => return output.result(&create(asset, &party, output).await?),
        Command::Balance(at) => {
            let (token, _, owner) = at.open().await?;
            let balance = token.balance(&owner).await.map_err(explain)?;
            let (balance, plain) = (shown(balance.confidential), Micros(balance.plain.saturating_to()));
            return output.result(&Report::Balance { balance, plain, asset: token.asset() });
        }
        Command::Deposit { order, to } => (Movement::Wrap, order, to.to),
        Command::Send { order, to } => (Movement::Transfer, order, Some(to)),
        Command::Withdraw { order, to } => (Movement::Unwrap, order, to.to),
    };
    let (token, client, owner) = order.at.open().await?;
    let to = to.unwrap_or(owner.address());
    let account = Account::new(token, &watch(&client).await?, owner);
    output.progress("Waiting for finality");
    let outcome = account.make(movement, to, order.amount, &order.reference).await.map_err(explain)?;
    output.result(&Report::Moved {
        amount: shown(order.amount),
        to,
        done_before: outcome == Outcome::DoneBefore,
    })
}

async fn create(asset: Option<Address>, party: &Party, output: Output) -> Result<Report> {
    let (client, identity) = party.connect().await?;
    let creator = Sender::new(&watch(&client).await?, identity);
    output.progress("Waiting for finality");
    let create = async {
        let asset = match asset {
            Some(asset) => asset,
            None => create_test_dollars(&client, &creator).await?,
        };
        Token::create(&client, &creator, asset).await
    };
    let created =
        send_within(party.timeout, "Run the same command again", async { Ok(create.await) }).await?;
    let token = created.map_err(explain)?;
    // Without one its work is best effort, which is slower only while others crowd it out.
    _ = client.quotas().request(token.address()).await;
    Ok(Report::Created { token: token.address(), asset: token.asset() })
}

async fn watch(client: &Client) -> Result<Watcher> {
    Watcher::start(client.rpc().clone()).await.map_err(|error| explain(error.into()))
}

impl Party {
    async fn connect(&self) -> Result<(Client, Arc<Identity>)> {
        let identity = identity_file::read(&self.key).map_err(|error| Exit::BadInput.because(error))?;
        let client = Client::connect(self.network.read()?).await.map_err(|error| explain(error.into()))?;
        Ok((client, Arc::new(identity)))
    }
}

impl AtToken {
    async fn open(&self) -> Result<(Token, Client, Arc<Identity>)> {
        let (client, identity) = self.party.connect().await?;
        let token = Token::open(&client, self.token).await.map_err(explain)?;
        Ok((token.with_timeout(Duration::from_secs(self.party.timeout)), client, identity))
    }
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::TooLittle { has } => Exit::Refused.because(format!("{error}: it is {}", shown(has))),
        Error::Unknown(_) => Exit::Unknown.because(error),
        // These end with the same codes as in a payroll's commands.
        Error::Client(error) => veilpay_payroll::Error::from(error).into(),
        Error::Send(error) => veilpay_payroll::Error::from(error).into(),
        Error::NoToken(_) | Error::UnfitAsset(_) | Error::InvalidRecipient(_) | Error::ReferenceUsed => {
            Exit::BadInput.because(error)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::units;

    #[test]
    fn an_amount_is_never_rounded_or_guessed() {
        let exact = ["1", "0.000001", "1234.5", "18446744073709.551615"].map(|text| units(text).unwrap());
        assert_eq!(exact, [1_000_000, 1, 1_234_500_000, u64::MAX]);
        for text in ["", "0", "-1", "1,000", "1.", ".5", "1e3", "0x10", "0.0000001", "18446744073709.551616"]
        {
            assert!(units(text).is_err(), "{text}");
        }
    }
}
