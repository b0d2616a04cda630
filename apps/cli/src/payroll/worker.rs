//! `veilpay payslip`, `veilpay advance` and `veilpay recovery`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use veilpay_payroll::{Cents, Micros, Native, When};
use veilpay_payroll_client::{Error, Firm, Holder, SpareOf, WholeYear, Worker};
use veilpay_protocol::{Address, Handle};

use super::{
    failures::needs_move,
    first_release::{self, earlier},
    officers::warn_of_revival,
    party::{AtFirm, ReferenceArg},
    periods::{Found, label},
    results::{Collected, Credit, Done, name_employer},
    selection::Selection,
    statements::{Payslip, Year},
    wallets,
};
use crate::{exit::Exit, money_arg::recipient, output::Output};

#[derive(Args)]
pub struct PayslipArgs {
    #[command(flatten)]
    which: Selection,
    /// Show the sums of this whole tax year instead
    #[arg(long, conflicts_with_all = ["period", "off_cycle", "run"])]
    year: Option<u16>,
    #[command(flatten)]
    who: WorkerArgs,
}

#[derive(Args)]
pub struct AdvanceArgs {
    /// How much to draw, such as 250.00. Without it, shows how much you could
    #[arg(value_name = "DOLLARS")]
    amount: Option<Cents>,
    #[command(flatten)]
    reference: ReferenceArg,
    #[command(flatten)]
    who: WorkerArgs,
}

#[derive(Subcommand)]
pub enum RecoveryCommand {
    /// Name the address that may take over your history, year to date and debts. Whoever has its key can, at any time
    Set {
        /// Without it, nobody may
        #[arg(value_parser = recipient)]
        address: Option<Address>,
        /// All of this key's tokens are the worker's, and go to that address when it takes over. That is the default only for the key that was hired
        #[arg(long)]
        with_tokens: bool,
        /// This key only stands in for the worker, or has been replaced, and keeps its tokens
        #[arg(long, conflicts_with = "with_tokens")]
        without_tokens: bool,
        #[command(flatten)]
        who: WorkerArgs,
    },
    /// Take over a worker, with the key of the address that it named. Its old key can then do nothing more
    Use {
        /// The address whose key is lost, or that your employer typed in place of yours
        lost: Address,
        /// Also fetch what the worker's former keys have got since they were replaced. Only if nobody uses them
        #[arg(long)]
        keys_are_lost: bool,
        #[command(flatten)]
        who: WorkerArgs,
    },
}

#[derive(Args)]
pub struct WorkerArgs {
    /// The address that you were hired as, if this key acts for two
    #[arg(long, value_name = "ADDRESS")]
    hired_as: Option<Address>,
    /// Another account's key, which sends your signed requests and pays for their gas. It can read nothing
    #[arg(long, value_name = "FILE")]
    payer: Option<PathBuf>,
    #[command(flatten)]
    at: AtFirm,
}

impl WorkerArgs {
    async fn host(&mut self) -> Result<&Native> {
        self.at.party.payer.clone_from(&self.payer);
        self.at.party.host().await
    }

    async fn firm(&mut self) -> Result<Option<Firm<Native>>> {
        self.host().await?;
        self.checked_firm().await
    }

    /// Even a payslip may take a call, after a recovery. The [host](Self::host) must have been made.
    async fn checked_firm(&self) -> Result<Option<Firm<Native>>> {
        let host = self.at.party.host().await?;
        let (firm, relays) = tokio::join!(self.at.firm(), host.relay_without_gas());
        Ok(firm?.map(|it| relays.map(|()| it)).transpose()?)
    }

    /// A contract wallet has no key to read with, so its signer's does.
    async fn worker(&self, firm: &Firm<Native>, output: Output) -> Result<Worker<Native>> {
        let (host, worker) = (self.at.party.host().await?, self.open(firm, output).await?);
        let reader = worker.record().await?.reader;
        if host.key_of(reader).is_err() || wallets::is_outdated(reader, host).await {
            let key = self.at.party.identity()?.address();
            output.progress(format!("Naming {key} as the key that reads for you"));
            worker.name_reader(key).await?;
            wallets::sign_in(worker.wallet(key).await?.as_ref(), host, output).await?;
        }
        Ok(worker)
    }

    async fn open(&self, firm: &Firm<Native>, output: Output) -> Result<Worker<Native>> {
        let host = self.at.party.host().await?;
        name_employer(employer_of(firm).await?, output);
        let worker = Worker::open(firm.clone(), self.hired_as.unwrap_or(host.actor())).await;
        if let Err(Error::NotAWorker(key)) = worker
            && let Some(typed) = firm.mistyped(key).await?
        {
            return Err(Exit::Refused.because(format!(
                "this firm hired {typed}, which is {key} mistyped. `veilpay recovery use {typed}` makes its pay yours"
            )));
        }
        let worker = worker?;
        let warning = warn_of_revival(firm, SpareOf::Worker(worker.account()), output);
        let record = tokio::join!(worker.record(), warning).0?;
        if record.owner != host.actor() {
            return Err(Exit::Refused.because(format!(
                "only {} acts for {} now",
                record.owner,
                worker.account()
            )));
        }
        Ok(worker)
    }
}

async fn employer_of(firm: &Firm<Native>) -> Result<Address> {
    Ok(firm.summary().await?.officers.employer)
}

pub async fn payslip(mut args: PayslipArgs, output: Output) -> Result<()> {
    args.who.at.party.timeout.skip_catching_up();
    let (host, at) = (args.who.host().await?.clone(), &args.who.at);
    host.read_one_block();
    let views = match host.may_be_firm(at.payroll).await.map_err(Error::Host)? {
        true => {
            Worker::<Native>::payslip_views(args.who.hired_as.unwrap_or(host.actor()), args.which.is_empty())
        }
        false => Vec::new(),
    };
    let (firm, ()) = tokio::join!(args.who.checked_firm(), host.look_ahead(at.payroll, &views));
    let firm = firm?;
    match firm {
        Some(firm) => at.party.conclude(open_payslip(&firm, &args, output).await),
        None => open_old_payslip(at.payroll, &args, output).await,
    }
}

async fn open_old_payslip(
    firm: Address,
    PayslipArgs { which, year, who }: &PayslipArgs,
    output: Output,
) -> Result<()> {
    let &Some(year) = year else {
        return first_release::worker::payslip(&who.at.party, firm, which.of_first_release()?, output).await;
    };
    let (amounts, _) = first_release::worker::year(&who.at.party, firm, year).await?;
    let employer = first_release::worker::payslips(&who.at.party, firm).await?.employer();
    name_employer(employer, output);
    output.result_at(employer, &Year { year, amounts, is_due: false, lacks_pay_before_move: false })
}

async fn open_payslip(
    firm: &Firm<Native>,
    args @ PayslipArgs { which, year, who }: &PayslipArgs,
    output: Output,
) -> Result<()> {
    let worker = who.worker(firm, output).await;
    if let Err(Some(&Error::NotAWorker(account))) = worker.as_ref().map_err(|error| error.downcast_ref())
        && account == who.at.party.identity()?.address()
        && let Some(old) = earlier::former_employer(firm, &who.at.party, account).await?
    {
        return match year {
            Some(_) => open_old_payslip(old, args, output).await,
            None => {
                let run = earlier::run(firm, &who.at.party, which, Some(account)).await?;
                earlier::payslip(run, &who.at.party, account, output).await
            }
        };
    }
    let worker = worker?;
    if let &Some(year) = year {
        let has_due = async || firm.payments_due(worker.account(), year).await.map(|it| !it.is_empty());
        let was_due = has_due().await?;
        let WholeYear { lines: amounts, lacks_pay_before_move } = worker.whole_year(year).await?;
        return output.result_at(
            employer_of(firm).await?,
            &Year { year, is_due: was_due || has_due().await?, amounts, lacks_pay_before_move },
        );
    }

    let (party, account) = (&who.at.party, worker.account());
    let (posting, earlier) = match which.is_empty() {
        true => match worker.postings(1).await?.into_iter().next() {
            None => (None, earlier::run(firm, party, which, Some(account)).await?),
            latest => (latest, None),
        },
        false => match which.find(firm, party, Some(account)).await? {
            Found::Here(runs) => (worker.latest_in(&runs.numbers()).await?, None),
            Found::BeforeMove(run) => (None, Some(run)),
            Found::Nowhere => (None, None),
        },
    };
    let Some(posting) = posting else { return earlier::payslip(earlier, party, account, output).await };
    output.progress("Asking the key nodes");
    // On a busy payday the net pay is served ahead of the other amounts.
    let show_net = async {
        if !output.is_json() && !posting.is_reversal {
            let list = posting.handles().iter().copied().map(Handle).collect();
            let key = who.at.party.host().await?.key_of(worker.record().await?.reader)?;
            let net = who.at.party.client().await?.decrypt(key, &[Handle(posting.net())]).grants([list]);
            if let Ok(opened) = net.await {
                output.progress(format!("Net pay: {}", Micros(opened.values[0].value)));
            }
        }
        std::future::pending().await
    };
    let slip = tokio::select! {
        biased;
        failed = show_net => return failed,
        slip = worker.payslip(&posting) => slip?,
    };
    output.result_at(
        employer_of(firm).await?,
        &Payslip::new(label(&(posting.run, firm.run_of(&posting).await?)), slip),
    )
}

pub async fn advance(mut args: AdvanceArgs, output: Output) -> Result<()> {
    if args.amount.is_none() {
        args.who.at.party.timeout.skip_catching_up();
    }
    let (firm, at) = (args.who.firm().await?, &args.who.at);
    match firm {
        Some(firm) => at.party.conclude(draw(&firm, &args, output).await),
        None => first_release::worker::advance(at, args.amount, output).await,
    }
}

async fn draw(
    firm: &Firm<Native>,
    AdvanceArgs { amount, reference, who }: &AdvanceArgs,
    output: Output,
) -> Result<()> {
    let &Some(amount) = amount else {
        let worker = who.worker(firm, output).await?;
        return output.result_at(
            employer_of(firm).await?,
            &Credit { drawn: None, when: None, headroom: worker.headroom().await? },
        );
    };
    let (host, worker) = (who.at.party.host().await?, who.worker(firm, output).await?);
    output.progress(
        "The key nodes check that the amount fits, without seeing it. If you interrupt, run this again",
    );
    host.wait_for_earlier().await?;
    let reference = &reference.reference;
    let was_drawn = worker.drew_before_move(amount, reference).await?;
    let when = if !was_drawn && worker.advance(amount, reference).await? { When::Now } else { When::Before };
    let headroom = match worker.headroom().await {
        // The credit has ended since, which does not undo the advance.
        Err(Error::Refused(_)) => Micros(0),
        headroom => headroom?,
    };
    output.result_at(
        employer_of(firm).await?,
        &Credit { drawn: Some(amount.into()), when: Some(when), headroom },
    )
}

pub async fn collect(mut who: WorkerArgs, output: Output) -> Result<()> {
    let firm = who.firm().await?.ok_or_else(needs_move)?;
    let collect = async {
        let worker = who.worker(&firm, output).await?;
        let collected = worker.collect().await?;
        let token = firm.summary().await?.token;
        let actor = who.at.party.host().await?.actor();
        let wallet = (actor != who.at.party.identity()?.address()).then_some((actor, firm.address()));
        output.result_at(employer_of(&firm).await?, &Collected { collected, token, wallet })
    };
    who.at.party.conclude(collect.await)
}

pub async fn recovery(mut command: RecoveryCommand, output: Output) -> Result<()> {
    let (RecoveryCommand::Set { who, .. } | RecoveryCommand::Use { who, .. }) = &mut command;
    let firm = who.firm().await?.ok_or_else(needs_move)?;
    let (RecoveryCommand::Set { who, .. } | RecoveryCommand::Use { who, .. }) = &command;
    let done = async {
        let done = match command {
            RecoveryCommand::Set { address, with_tokens, without_tokens, .. } => {
                let key = who.at.party.identity()?.address();
                if without_tokens
                    && address.is_none()
                    && key == who.at.party.host().await?.actor()
                    && Worker::open(firm.clone(), who.hired_as.unwrap_or(key))
                        .await?
                        .keep_tokens_of(key)
                        .await?
                {
                    return output.result(&Done::new(format!(
                        "Nobody can fetch the tokens of {key} for this worker any more."
                    )));
                }
                let worker = who.worker(&firm, output).await?;
                let tokens_follow = with_tokens.then_some(true).or(without_tokens.then_some(false));
                match worker.name_spare(address, tokens_follow).await {
                    Err(error @ veilpay_payroll_client::Error::UndeclaredKey) => {
                        return Err(Exit::BadInput.because(format!(
                            "{error}. Give --with-tokens if they are all the worker's, or --without-tokens if you only stand in"
                        )));
                    }
                    named => named?,
                }
                let tokens = if worker.holder().await? == Some(Holder::Helper) { "but not" } else { "with" };
                address.map_or("Nobody may take over.".into(), |it| {
                    format!("{it} may take over, {tokens} your tokens. Keep its key safe.")
                })
            }
            RecoveryCommand::Use { lost, keys_are_lost, .. } => {
                let actor = who.at.party.host().await?.actor();
                let worker = Worker::open(firm.clone(), lost).await?;
                let reader = who.at.party.identity()?.address();
                let left = worker.recover(actor, reader, keys_are_lost).await?;
                let mut done = format!(
                    "{actor} now acts for {lost}. Name a new recovery address, with `veilpay recovery set`."
                );
                for key in left {
                    done += &match keys_are_lost {
                        true => format!(
                            " Nothing was fetched from {key}: it has not agreed to that, or may have been used since it was replaced."
                        ),
                        false => format!(
                            " {key} may still hold tokens. If nobody uses that key, run this again with --keys-are-lost."
                        ),
                    };
                }
                done
            }
        };
        output.result(&Done::new(done))
    };
    who.at.party.conclude(done.await)
}
