//! The tokens that a reader holds for an employer that is a contract wallet (`Purses.sol`).

use super::Employer;
use crate::{Error, Host, abi::Contract};

impl<H: Host> Employer<H> {
    /// Has all of the sender's tokens follow the wallet to its next reader. Only for a sender that is nobody's own key.
    pub async fn dedicate_purse(&self) -> Result<(), Error> {
        match self.purses().await? {
            Some(it) if !it.isDedicated && self.firm.host.sender() == self.reader().await? => {
                self.firm.send(Contract::dedicatePurseCall {}).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Fetches what former readers still hold.
    pub(super) async fn recover_purses(&self) -> Result<(), Error> {
        for former in self.purses().await?.map(|it| it.formers).unwrap_or_default() {
            for end in self.firm.handover_rounds(self.firm.summary().await?.token, former).await? {
                self.send_as_insider(Contract::recoverPurseCall { former, end }).await?;
            }
        }
        Ok(())
    }

    /// `None` unless the host acts for such an employer.
    async fn purses(&self) -> Result<Option<Contract::pursesReturn>, Error> {
        let (firm, summary) = (&self.firm, self.firm.summary().await?);
        let employer = summary.officers.employer;
        if summary.token.is_zero()
            || employer != firm.host.actor()
            || employer == firm.employers_purse().await?
            || firm.dues().await?.is_none()
        {
            return Ok(None);
        }
        firm.view(Contract::pursesCall {}).await.map(Some)
    }
}
