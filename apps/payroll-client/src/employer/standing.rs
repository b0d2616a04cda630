//! What has become of a proposal. It is read from the ledger each time, and needs no key.

use alloy_primitives::B256;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::Hex;

use super::{Employer, ProposalFile};
use crate::{Error, Host, abi::Contract};

/// Only an open proposal, or one that has begun, can be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum ProposalState {
    /// None of its steps was taken.
    Open,
    /// Some were.
    Begun,
    /// All were.
    Sent,
    /// Whether or not it was sent before that.
    Cancelled,
    /// Its time ran out before all of it was sent.
    Expired,
    /// The firm has changed.
    Overtaken,
}

/// A proposal's state, as of the newest final block.
#[derive(Debug, Serialize, TS)]
#[allow(missing_docs)]
pub struct ProposalStatus {
    /// The hash that the officers sign.
    #[ts(as = "Hex")]
    pub id: B256,
    pub state: ProposalState,
    /// Any of its steps was taken.
    pub was_sent: bool,
    /// All were.
    pub is_whole: bool,
    pub words: String,
}

/// What cancelling a proposal has brought about.
#[derive(Debug, Serialize, TS)]
#[allow(missing_docs)]
pub struct Cancellation {
    /// Some of what it did is not undone, or may not be.
    pub leaves_some: bool,
    pub words: String,
}

impl ProposalStatus {
    /// For one whose steps are not those that its order now gives.
    pub(super) fn unfit(self) -> Self {
        let words = match self.state {
            ProposalState::Open => {
                "That request does not do what it says: the firm has changed since it was made, or the file was altered. \
                 It takes a new one."
            }
            ProposalState::Begun => {
                "That request was sent in part. The rest takes a new one, from the same file."
            }
            _ => return self,
        };
        Self { state: ProposalState::Overtaken, words: words.into(), ..self }
    }
}

impl<H: Host> Employer<H> {
    /// What has become of a proposal.
    pub async fn status_of(&self, file: &ProposalFile) -> Result<ProposalStatus, Error> {
        use ProposalState::*;
        let (firm, proposal) = (&self.firm, file.outline());
        self.vet_firm(&proposal)?;
        let id = self.message(&proposal).digest;
        // In this order, a step that lands meanwhile is never taken for another's change.
        let (version, now) = (firm.summary().await?.termsVersion, firm.host.now().await?);
        let own = firm.view(Contract::progressOfCall { id }).await?;
        let steps = (0..proposal.steps.max(1).into()).map(|index| Contract::isDoneCall { id, index });
        let done = firm.view_each(steps).await?;
        let (was_sent, is_whole) = (done.contains(&true), !done.contains(&false));
        let is_overtaken = version > proposal.terms_version.saturating_add(own.changes);
        let (state, words) = match was_sent {
            true if own.isCancelled => (
                Cancelled,
                "That request was sent, and was cancelled afterwards. What was final by then stands.",
            ),
            false if own.isCancelled => {
                (Cancelled, "That request was cancelled, and nothing of it was sent.")
            }
            _ if is_whole => (Sent, "That request has been carried out."),
            true if is_overtaken => (Overtaken, "That request was sent in part. The rest takes a new one."),
            false if is_overtaken => {
                (Overtaken, "That request is void, since the firm has changed. Nothing of it was sent.")
            }
            true if proposal.expires_at < now => (Expired, "That request was sent in part, and has expired."),
            false if proposal.expires_at < now => {
                (Expired, "That request has expired, and nothing of it was sent.")
            }
            true => (Begun, "That request has been sent in part."),
            false => (Open, "Nothing was sent yet."),
        };
        Ok(ProposalStatus { id, state, was_sent, is_whole, words: words.into() })
    }

    /// [`cancel`](Self::cancel), and what came of it. It fails if all was carried out, and nothing could be stopped.
    pub async fn cancel_file(&self, file: &ProposalFile) -> Result<Cancellation, Error> {
        let firm = &self.firm;
        let (was_cancelled, before) =
            (self.status_of(file).await?.state == ProposalState::Cancelled, firm.due().await?);
        self.cancel(&file.outline()).await?;
        let (status, after) = (self.status_of(file).await?, firm.due().await?);
        let is_called_off = match before.withdrawal {
            Some(it) => after.withdrawal != Some(it) && !self.is_done(it.key).await?,
            None => false,
        };
        let is_held = after.version != before.version && !firm.dues().await?.stoppedRun.is_zero();
        let (leaves_some, words) = match status.was_sent {
            true if is_called_off => (false, "That request is cancelled, and its withdrawal is called off."),
            true if is_held => (
                true,
                "That request had been sent. Its payments that are still due are held now, and stand until they are reversed.",
            ),
            true if was_cancelled => (true, status.words.as_str()),
            true if status.is_whole => return Err(Error::TooLateToCancel),
            true => (true, "That request had been sent in part, which stands. The rest is cancelled."),
            false => (false, "That request is cancelled. Nothing of it was sent, and nothing can be."),
        };
        Ok(Cancellation { leaves_some, words: words.into() })
    }
}
