//! The firm's reader, and the officers' spares (`Offices.sol`).

use alloy_primitives::Address;

use super::Employer;
use crate::{
    Error, Host, SpareOf, Wallet,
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
    /// then gets all its tokens too. Gives the other officer, if that must [agree](Self::agree_to_spare) first.
    pub async fn name_spare(
        &self,
        spare: Option<Address>,
        tokens_follow: bool,
    ) -> Result<Option<Address>, Error> {
        self.firm.refuse_dead_ends(spare.as_slice()).await?;
        let officers = self.firm.summary().await?.officers;
        let is_employer = officers.employer == self.firm.host.actor();
        if spare.is_some() && is_employer {
            self.carry(&Default::default()).await?;
        }
        let call = Contract::nameSpareCall { spare: spare.unwrap_or_default(), takesTokens: tokens_follow };
        self.send_as_officer(call).await?;
        let other = if is_employer { officers.approver } else { officers.employer };
        Ok(self.waiting_spares().await?[usize::from(!is_employer)].map(|_| other))
    }

    /// Agrees to the spare that the other officer has named, unless that is done.
    pub async fn agree_to_spare(&self, spare: Address) -> Result<(), Error> {
        let other = usize::from(self.firm.summary().await?.officers.employer == self.firm.host.actor());
        let is_done =
            self.spares().await?[other] == Some(spare) && self.waiting_spares().await?[other].is_none();
        if is_done { Ok(()) } else { self.send_as_officer(Contract::agreeToSpareCall { spare }).await }
    }

    /// The employer's and the second approver's.
    pub async fn spares(&self) -> Result<[Option<Address>; 2], Error> {
        self.spares_by(|it| it.named).await
    }

    /// Those that the other officer has yet to agree to.
    pub async fn waiting_spares(&self) -> Result<[Option<Address>; 2], Error> {
        self.spares_by(|it| it.waiting).await
    }

    async fn spares_by(
        &self,
        pick: fn(Contract::spareOfReturn) -> Address,
    ) -> Result<[Option<Address>; 2], Error> {
        let officers = self.firm.summary().await?.officers;
        let spare_of = async |officer| {
            let spare = self.firm.view_if_known(Contract::spareOfCall { officer }).await?;
            Ok::<_, Error>(spare.map(pick).filter(|it| !it.is_zero()))
        };
        Ok([spare_of(officers.employer).await?, spare_of(officers.approver).await?])
    }

    /// Puts the host's actor in the place of the officer who named it, unless it is there. As the employer it reads with
    /// `reader`, and gets the tokens that it was left. A [revived](crate::Revival) spare only announces that at first.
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
            self.firm.refuse_announced(SpareOf::Officer(officer)).await?;
        }
        while offices().await?[0] == actor
            && !firm.view_if_known(Contract::creditsToFetchCall {}).await?.unwrap_or_default().is_zero()
        {
            self.send_as_insider(Contract::fetchCreditsCall {}).await?;
        }
        Ok(())
    }
}
