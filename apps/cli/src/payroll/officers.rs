//! Changing the employer's key, and the second approver.

use std::collections::BTreeMap;

use alloy_primitives::Bytes;
use anyhow::Result;
use veilpay_payroll::Native;
use veilpay_payroll_client::{Employer, Error, Firm, Host, Job};
use veilpay_protocol::Address;

use super::{command::OfficerArgs, office::Office, party::AtFirm, results::Done};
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
    let is_done = async || {
        let now = firm.summary().await?.officers;
        anyhow::Ok((now.employer, now.approver) == (next.employer, next.approver.unwrap_or_default()))
    };
    at.party.host().await?.wait_for_earlier().await?;
    // An employer who is alone sends it anyway, which voids a handover that is held up on its way.
    if next.approver.is_none() || !is_done().await? {
        match async { Office::open(firm.clone(), at, output).await?.set_officers(next, consents).await }.await
        {
            Err(error) if matches!(exit_of(&error), Exit::BadInput | Exit::Refused) && is_done().await? => {}
            outcome => return outcome,
        }
    }
    output.result(&Done::new(describe(next)))
}

fn describe(OfficerArgs { employer, approver }: &OfficerArgs) -> String {
    let second = approver.map_or("no second approver".into(), |it| format!("{it} must approve each change"));
    format!("The employer is now {employer}, and {second}.")
}

impl Office<'_> {
    async fn set_officers(
        &self,
        next @ &OfficerArgs { employer, approver }: &OfficerArgs,
        given: &[Bytes],
    ) -> Result<()> {
        let now = &self.summary.officers;
        let (mut reader, mut consents) = ((employer == now.employer).then_some(now.reader), BTreeMap::new());
        for consent in given {
            let bad =
                || Exit::BadInput.because(format!("{consent} is not what `veilpay payroll consent` prints"));
            let (signer, rest) = consent.split_first_chunk().ok_or_else(bad)?;
            let (its_reader, signature) = rest.split_first_chunk().ok_or_else(bad)?;
            reader = reader.or((Address::new(*signer) == employer).then_some(Address::new(*its_reader)));
            consents.insert(Address::new(*signer), Bytes::copy_from_slice(signature));
        }
        let lacks_consent = |it: &Address| *it != now.employer && !consents.contains_key(it);
        let (None, Some(reader)) = ([employer].iter().chain(&approver).find(|it| lacks_consent(it)), reader)
        else {
            return Err(Exit::BadInput.because(
                "nothing was sent: each of the two, but for the present employer, must run `veilpay payroll consent` \
                 with the same addresses. Give what that prints as --consent",
            ));
        };
        if employer != now.employer {
            self.output.warn(format!(
                "the present key keeps all that it could read, and its quota pays until `veilpay payroll sponsor` names \
                 another. {reader} reads from now on, but not the registers of earlier runs, so save those first"
            ));
        }
        self.change(&Job::Officers { employer, approver, reader, consents }, describe(next)).await
    }
}
