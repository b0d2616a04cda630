//! Changing the employer's key, its reader and the second approver, and the spares of both.

use std::collections::BTreeMap;

use alloy_primitives::Bytes;
use anyhow::Result;
use veilpay_payroll::Native;
use veilpay_payroll_client::{Employer, Error, Firm, Host, Job, SpareOf};
use veilpay_protocol::Address;

use super::{command::OfficerArgs, links::warn_of_void_links, office::Office, party::AtFirm, results::Done};
use crate::{exit::Exit, failure::exit_of, output::Output};

/// Prints this party's address, the key that would read for it, and its signature.
pub async fn consent(firm: Firm<Native>, at: &AtFirm, next: &OfficerArgs, output: Output) -> Result<()> {
    let host = at.party.host().await?;
    if next.employer != host.actor() && next.approver != Some(host.actor()) {
        return Err(
            Exit::BadInput.because(format!("this key is {}, which is neither of the two", host.actor()))
        );
    }
    let reader = (next.employer == host.actor()).then(|| host.reader());
    let message = Employer::new(firm).consent(next.employer, next.approver, reader).await?;
    let signature = host.sign(host.actor(), &message).await.map_err(Error::from)?;
    output.progress("Give this to the present employer. It holds until the firm next changes.");
    output.result(&Bytes::from([host.actor().as_slice(), host.reader().as_slice(), &signature].concat()))
}

/// The change ends the very terms on which it was asked for, so a repeat would be refused although it is done.
pub async fn set(
    firm: Firm<Native>,
    at: &AtFirm,
    next: &OfficerArgs,
    consents: &[Bytes],
    output: Output,
) -> Result<()> {
    let (host, (reader, consents)) = (at.party.host().await?, read_consents(next.employer, consents)?);
    let is_done = async || {
        let now = firm.summary().await?.officers;
        let wanted = (next.employer, next.approver.unwrap_or_default(), reader.unwrap_or(now.reader));
        anyhow::Ok((now.employer, now.approver, now.reader) == wanted)
    };
    host.wait_for_earlier().await?;
    // A handover may be held up on its way. A key that has left office can do nothing about that.
    if is_done().await? && [Some(next.employer), next.approver].contains(&Some(host.actor())) {
        Employer::new(firm.clone()).void_approvals().await?;
    }
    if !is_done().await? {
        match async {
            Office::open(firm.clone(), at, output).await?.set_officers(next, reader, consents).await
        }
        .await
        {
            Err(error) if matches!(exit_of(&error), Exit::BadInput | Exit::Refused) && is_done().await? => {}
            outcome => return outcome,
        }
    }
    let reader = firm.summary().await?.officers.reader;
    if host.actor() == next.employer && host.key_of(reader).is_err() {
        output.warn(format!(
            "{reader} still reads for the firm. To read with this key, run `veilpay payroll reader`"
        ));
    }
    output.result(&Done::new(describe(next)))
}

/// The reader that the employer's consent names, if that is among them, and each signature by its signer.
fn read_consents(employer: Address, given: &[Bytes]) -> Result<(Option<Address>, BTreeMap<Address, Bytes>)> {
    let (mut reader, mut consents) = (None, BTreeMap::new());
    for consent in given {
        let bad =
            || Exit::BadInput.because(format!("{consent} is not what `veilpay payroll consent` prints"));
        let (signer, rest) = consent.split_first_chunk().ok_or_else(bad)?;
        let (its_reader, signature) = rest.split_first_chunk().ok_or_else(bad)?;
        reader = reader.or((Address::new(*signer) == employer).then_some(Address::new(*its_reader)));
        consents.insert(Address::new(*signer), Bytes::copy_from_slice(signature));
    }
    Ok((reader, consents))
}

fn describe(OfficerArgs { employer, approver }: &OfficerArgs) -> String {
    let second = approver.map_or("no second approver".into(), |it| format!("{it} must approve each change"));
    format!("The employer is now {employer}, and {second}.")
}

pub async fn take_over(firm: Firm<Native>, at: &AtFirm, output: Output) -> Result<()> {
    let host = at.party.host().await?;
    host.wait_for_earlier().await?;
    Employer::new(firm.clone()).take_over(host.reader()).await?;
    warn_of_void_links(&firm, output).await;
    let now = firm.summary().await?.officers;
    let next =
        OfficerArgs { employer: now.employer, approver: Some(now.approver).filter(|it| !it.is_zero()) };
    output.result(&Done::new(format!("{} Name a new spare, with `veilpay payroll spare`.", describe(&next))))
}

/// It never fails, since the command itself may still be possible.
pub async fn warn_of_revival(firm: &Firm<Native>, of: SpareOf, output: Output) {
    let command = match of {
        SpareOf::Officer(_) => "payroll spare",
        SpareOf::Worker(_) => "recovery set",
    };
    if let Ok(Some(revival)) = firm.revival(of).await {
        output.warn(format!("{revival} `veilpay {command}` does that"));
    }
}

pub fn awaited(other: Address, spare: Address) -> String {
    format!("that spare waits for {other}, who agrees with `veilpay payroll spare {spare} --agree`")
}

fn describe_spare(spare: Option<Address>, takes_tokens: bool) -> String {
    let tokens = if takes_tokens { "with" } else { "but not" };
    spare.map_or("Nobody may take your office over.".into(), |it| {
        format!("{it} may take your office over, {tokens} your tokens. Keep its key safe.")
    })
}

impl Office<'_> {
    pub async fn name_spare(&self, spare: Option<Address>, tokens_follow: bool) -> Result<()> {
        self.host.wait_for_earlier().await?;
        if let Some((other, spare)) = self.employer.name_spare(spare, tokens_follow).await?.zip(spare) {
            return Err(Exit::Delayed.because(awaited(other, spare)));
        }
        self.output.result(&Done::new(describe_spare(spare, tokens_follow && !self.is_approver())))
    }

    pub async fn agree_to_spare(&self, spare: Address) -> Result<()> {
        self.host.wait_for_earlier().await?;
        self.employer.agree_to_spare(spare).await?;
        self.output.result(&Done::new(format!("{spare} may take the other officer's place.")))
    }

    pub async fn name_reader(&self) -> Result<()> {
        self.host.wait_for_earlier().await?;
        self.employer.name_reader(self.host.reader()).await?;
        warn_of_void_links(self.firm(), self.output).await;
        self.output.result(&Done::new(format!("{} reads for the firm.", self.host.reader())))
    }

    async fn set_officers(
        &self,
        next @ &OfficerArgs { employer, approver }: &OfficerArgs,
        reader: Option<Address>,
        consents: BTreeMap<Address, Bytes>,
    ) -> Result<()> {
        let now = &self.summary.officers;
        let reader = reader.or((employer == now.employer).then_some(now.reader));
        let lacks_consent = |it: &Address| *it != now.employer && !consents.contains_key(it);
        let (None, Some(reader)) = ([employer].iter().chain(&approver).find(|it| lacks_consent(it)), reader)
        else {
            return Err(Exit::BadInput.because(
                "nothing was sent: each of the two, but for the present employer, must run `veilpay payroll consent` \
                 with the same addresses. Give what that prints as --consent",
            ));
        };
        if reader != now.reader {
            self.output.warn(format!(
                "the present key keeps all that it could read, and its quota pays until `veilpay payroll sponsor` names \
                 another. {reader} reads from now on, and any unfinished withdrawal is called off"
            ));
        }
        let job = Job::Officers { employer, approver, reader, consents };
        self.change(&job, describe(next)).await?;
        warn_of_void_links(self.firm(), self.output).await;
        Ok(())
    }
}
