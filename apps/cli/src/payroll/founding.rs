//! `veilpay payroll create`.

use anyhow::Result;
use veilpay_client::Client;
use veilpay_payroll::first_release;
use veilpay_payroll_client::{Backing, Employer, Error, Firm, Founding, Host, abi::Rates};
use veilpay_protocol::Address;
use veilpay_token::Token;

use super::{
    command::{Command, PayeeArgs},
    failures::of_token,
    party::Party,
    results::HOW_TO_REPEAT,
    statements::Summary,
};
use crate::{exit::Exit, output::Output};

pub async fn run(command: &Command, output: Output) -> Result<()> {
    let Command::Create { year, name, token, books_only, rates, payees, spare, reference, party } = command
    else {
        unreachable!("every other command names its firm")
    };
    let (rates, reference, client) = (rates.check()?, &reference.reference, party.client().await?);
    let is_chosen = token.is_some() || payees.names_any();
    // A command from before the upgrade must not create a second firm when it is repeated.
    let Rates { federal, state, social, retirement } = rates;
    let terms = (first_release::contract::Rates { federal, state, social, retirement }, *year);
    if !is_chosen
        && let Some(old) =
            first_release::Firm::made_before_upgrade(client, party.identity()?.address(), terms, reference)
                .await?
    {
        output.progress(format!("The first release created this firm. {HOW_TO_REPEAT}"));
        return output.result(&party.old_firm(old).await?.summary().await?);
    }
    let token = token.or(client.network().token.filter(|_| !books_only));
    if token.is_none() && payees.names_any() {
        return Err(Exit::BadInput.because("this network names no token, so a payee needs --token"));
    }
    let backing = token.map(|it| (it, payees));
    party.conclude(create(party, (rates, *year, reference), name, *spare, backing, is_chosen, output).await)
}

async fn create(
    party: &Party,
    (rates, year, reference): (Rates, u16, &str),
    name: &str,
    spare: Option<Address>,
    backing: Option<(Address, &PayeeArgs)>,
    is_backing_chosen: bool,
    output: Output,
) -> Result<()> {
    if !party.has_one_key() {
        return Err(Exit::BadInput
            .because("create the firm with a key, and hand it over with `veilpay payroll officers`"));
    }
    if !(1970..2149).contains(&year) {
        return Err(Exit::BadInput.because("the year must lie between 1970 and 2148"));
    }
    let host = party.host().await?;
    let backing = backing.map(|(token, payees)| Backing { token, payees: payees.over([host.actor(); 6]) });
    if let Some(Backing { token, .. }) = backing {
        Token::open(host.client(), token).await.map_err(of_token)?;
    }
    let mut founding = Founding {
        rates,
        year,
        reader: host.reader(),
        predecessor: None,
        backing,
        reference: reference.into(),
    };
    let find = |it: &Founding| Firm::open(host.clone(), it.creation(&host.network(), host.sender()).0);
    // A command from before the network named its token must not create a second firm when it is repeated.
    if backing.is_some() && !is_backing_chosen {
        match find(&Founding { backing: None, ..founding.clone() }).await {
            Err(Error::NotAFirm(_)) => {}
            found => founding.backing = found.map(|_| None)?,
        }
    }
    Employer::refuse_twin(host, &founding, name).await.map_err(|error| match error {
        Error::OtherFirmExists { .. } => Exit::BadInput
            .because(format!("nothing was sent: {error}. For a second firm, give a new --reference")),
        other => other.into(),
    })?;
    match find(&founding).await {
        Ok(_) => output.progress(format!("This firm was created before. {HOW_TO_REPEAT}")),
        Err(Error::NotAFirm(_)) => output.progress("Creating the firm, and waiting for finality"),
        Err(_) => {}
    }
    let employer = host.found(&founding, name).await?;
    let [named, _] = employer.spares().await?;
    match spare {
        Some(_) if named != spare => {
            if let Some((other, spare)) = employer.name_spare(spare, true).await?.zip(spare) {
                output.warn(super::officers::awaited(other, spare));
            }
        }
        None if named.is_none() => output.progress(
            "If this key is lost, so is the firm's treasury. `veilpay payroll spare` names a key that can take over",
        ),
        _ => {}
    }
    output.result(&Summary::of(employer.firm()).await?)?;
    introduce(host.client(), employer.firm().address(), output).await;
    Ok(())
}

/// Shows a new firm's quota, and how to name the firm. It exists whether or not its quota can be read.
pub async fn introduce(client: &Client, payroll: Address, output: Output) {
    match client.quotas().paying_for(payroll).await.ok().flatten() {
        Some(quota) if quota.bucket.capacity_ms == 0 => output.warn(format!(
            "{quota} Until the registrar gives it one, this firm's work waits behind all covered work."
        )),
        Some(quota) => output.progress(format!("Quota       {quota}")),
        None => {}
    }
    output.progress(format!("\nFor the commands that follow:\n  export VEILPAY_PAYROLL={payroll}"));
}
