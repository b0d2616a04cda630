//! The firm's reader, and the officers' spares (`Offices.sol`).

use alloy_primitives::Address;

use super::Employer;
use crate::{
    Error, Host, Wallet,
    abi::{Contract, Contract::ContractErrors as Refusal},
    means,
};

impl<H: Host> Employer<H> {
    /// As the employer, makes `reader` the key that reads for the firm, unless it is. That voids every open proposal.
    pub async fn name_reader(&self, reader: Address) -> Result<(), Error> {
        if self.reader().await? != reader || self.has_earlier_reader().await? {
            self.send_as_officer(Contract::nameReaderCall { reader }).await?;
        }
        Ok(())
    }

    /// Whether a wallet named the reader under an earlier release. The firm then does nothing until it is replaced.
    pub async fn has_earlier_reader(&self) -> Result<bool, Error> {
        let call = Contract::earlierReaderOfCall { party: self.firm.address() };
        Ok(self.firm.view_if_known(call).await?.is_some_and(|it| !it.is_zero()))
    }

    /// The employer's account at the firm's token, if that is a contract wallet.
    pub async fn wallet(&self, reader: Address) -> Result<Option<Wallet<H>>, Error> {
        Wallet::at(&self.firm, self.firm.address(), reader).await
    }

    /// Names the address that may take the office of the host's actor at any time. If `tokens_follow`, an employer's spare
    /// then gets all its tokens too.
    pub async fn name_spare(&self, spare: Option<Address>, tokens_follow: bool) -> Result<(), Error> {
        self.firm.refuse_dead_ends(spare.as_slice()).await?;
        if spare.is_some() && self.firm.summary().await?.officers.employer == self.firm.host.actor() {
            self.carry(&Default::default()).await?;
        }
        let call = Contract::nameSpareCall { spare: spare.unwrap_or_default(), takesTokens: tokens_follow };
        self.send_as_officer(call).await
    }

    /// The employer's and the second approver's.
    pub async fn spares(&self) -> Result<[Option<Address>; 2], Error> {
        let officers = self.firm.summary().await?.officers;
        let spare_of = async |officer| {
            let spare = self.firm.view_if_known(Contract::spareOfCall { officer }).await?;
            Ok::<_, Error>(spare.map(|it| it.key).filter(|it| !it.is_zero()))
        };
        Ok([spare_of(officers.employer).await?, spare_of(officers.approver).await?])
    }

    /// Puts the host's actor in the place of the officer who named it, unless it is there. As the employer it reads with
    /// `reader`, and gets the tokens that it was left.
    pub async fn take_over(&self, reader: Address) -> Result<(), Error> {
        let (firm, actor) = (&self.firm, self.firm.host.actor());
        let offices = async || firm.summary().await.map(|it| [it.officers.employer, it.officers.approver]);
        if !offices().await?.contains(&actor) {
            let mut named = offices().await?.into_iter().zip(self.spares().await?);
            let officer =
                named.find(|(_, spare)| spare.is_some_and(|it| means(it, actor))).unwrap_or_default().0;
            match self.send_as_officer(Contract::takeOverCall { officer, reader }).await {
                // An earlier try was still on its way.
                Err(Error::Refused(Refusal::NotTheSpare(_))) if offices().await?.contains(&actor) => {}
                sent => sent?,
            }
        }
        while offices().await?[0] == actor && !firm.view(Contract::creditsToFetchCall {}).await?.is_zero() {
            self.send_as_insider(Contract::fetchCreditsCall {}).await?;
        }
        Ok(())
    }
}
