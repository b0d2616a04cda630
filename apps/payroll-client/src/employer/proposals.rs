//! The file that carries a proposal to the second approver and back.
//!
//! All of it that tells of amounts or names is sealed, under a key that the network keeps for the present officers.

use alloy_primitives::{Address, B256, Bytes};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use ts_rs::TS;
use veilpay_payroll_rules::Hex;

use super::Employer;
use crate::{Error, Host, Proposal, abi::Contract, bindings, secret::Secret};

/// The length of what is sealed shows only to this many bytes.
const BLOCK: usize = 4_096;

/// A [`Proposal`], as anyone may see it.
#[derive(Clone, Serialize, Deserialize, TS)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    #[ts(as = "Hex")]
    firm: Address,
    #[ts(as = "Hex")]
    root: B256,
    terms_version: u64,
    expires_at: u64,
    #[serde(default)]
    steps: u16,
    /// The second approver's. It is empty until then.
    #[ts(as = "Hex")]
    pub countersignature: Bytes,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    continues: Vec<u32>,
    #[ts(as = "Hex")]
    sealed: Bytes,
}

impl ProposalFile {
    /// What needs no key. That is enough to tell it from another, and to cancel it.
    pub fn outline(&self) -> Proposal {
        self.around(Proposal::default())
    }

    fn around(&self, sealed: Proposal) -> Proposal {
        let Self { firm, root, terms_version, expires_at, steps, .. } = *self;
        Proposal {
            firm,
            root,
            terms_version,
            expires_at,
            steps,
            countersignature: self.countersignature.clone(),
            continues: self.continues.clone(),
            ..sealed
        }
    }
}

impl<H: Host> Employer<H> {
    /// The last part of [`propose`](Self::propose). The officers' first takes a transaction.
    pub async fn seal_proposal(&self, proposal: &Proposal, order: &Value) -> Result<ProposalFile, Error> {
        let key = self.keep_proposal_key().await?;
        let sealed = key.seal_padded(self.firm.host.random(), &(proposal, order), BLOCK);
        let Proposal { firm, root, terms_version, expires_at, steps, .. } = *proposal;
        let (countersignature, continues) = (Bytes::new(), proposal.continues.clone());
        Ok(ProposalFile { firm, root, terms_version, expires_at, steps, countersignature, continues, sealed })
    }

    /// Opens the present officers' key, and first makes it if they have none.
    pub(super) async fn keep_proposal_key(&self) -> Result<Secret, Error> {
        if self.handles_of_key().await?[0].is_zero() {
            let halves = Secret::derive(self.firm.host.random().as_slice()).halves();
            let mut inputs = self.firm.encrypt(bindings::worker(self.firm.address()), halves).await?;
            self.send_as_insider(Contract::keepProposalKeyCall {
                halves: [inputs.remove(0), inputs.remove(0)],
            })
            .await?;
        }
        self.proposal_key(self.firm.host.reader()).await
    }

    /// Gives the proposal and its order. A second approver reads with its own `key`. If that is not its address, as
    /// with a contract wallet, the first time takes a transaction.
    pub async fn open_proposal(
        &self,
        file: &ProposalFile,
        key: Option<Address>,
    ) -> Result<(Proposal, Value), Error> {
        self.vet_firm(&file.outline())?;
        self.firm.host.check_version().await?;
        let key = self.proposal_key(key.unwrap_or(self.firm.host.reader())).await?;
        let (sealed, order): (Proposal, _) = key.unseal(&file.sealed).ok_or(Error::OtherProposal)?;
        Ok((file.around(Proposal { salt: key, ..sealed }), order))
    }

    async fn proposal_key(&self, reader: Address) -> Result<Secret, Error> {
        let handles = self.handles_of_key().await?;
        if handles[0].is_zero() {
            return Err(Error::OtherProposal);
        }
        if !self.firm.has_granted(reader, &handles[..1]).await? {
            self.send_as_officer(Contract::showProposalKeyCall { reader }).await?;
        }
        self.firm.open_secret(reader, &handles).await
    }

    async fn handles_of_key(&self) -> Result<[B256; 2], Error> {
        self.firm.view(Contract::secretOfCall { account: self.firm.address() }).await
    }
}
