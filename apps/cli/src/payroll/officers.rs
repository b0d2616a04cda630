//! Changing the employer's key, and the second approver.

use std::collections::BTreeMap;

use alloy_primitives::Bytes;
use anyhow::Result;
use veilpay_payroll::Native;
use veilpay_payroll_client::{Employer, Error, Firm, Host, Job};
use veilpay_protocol::Address;

use super::{command::OfficerArgs, office::Office, party::AtFirm};
use crate::{exit::Exit, output::Output};

/// Prints this party's address, the key that would read for it, and its signature.
pub async fn consent(firm: Firm<Native>, at: &AtFirm, next: &OfficerArgs, output: Output) -> Result<()> {
    let host = at.party.host().await?;
    if next.employer != host.actor() && next.approver != Some(host.actor()) {
        return Err(
            Exit::BadInput.because(format!("this key is {}, which is neither of the two", host.actor()))
        );
    }
    let message = Employer::new(firm).consent(next.employer, next.approver).await?;
    let signature = host.sign(host.actor(), &message).await.map_err(Error::from)?;
    output.progress("Give this to the present employer. It holds until the firm next changes.");
    output.result(&Bytes::from([host.actor().as_slice(), host.reader().as_slice(), &signature].concat()))
}

impl Office<'_> {
    pub async fn set_officers(
        &self,
        &OfficerArgs { employer, approver }: &OfficerArgs,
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
        let second =
            approver.map_or("no second approver".into(), |it| format!("{it} must approve each change"));
        if employer != now.employer {
            self.output.warn(format!(
                "the present key keeps all that it could read, and its quota pays until `veilpay payroll sponsor` names \
                 another. {reader} reads from now on, but not the registers of earlier runs, so save those first"
            ));
        }
        let done = format!("The employer is now {employer}, and {second}.");
        self.change(&Job::Officers { employer, approver, reader, consents }, done).await
    }
}
