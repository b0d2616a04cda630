//! The tokens that a reader holds for an employer that is a contract wallet (`Purses.sol`).

use alloy_primitives::Address;
use alloy_sol_types::SolCall;

use super::Employer;
use crate::{Error, Host, Step, abi::Contract};

impl<H: Host> Employer<H> {
    /// Has all tokens of the firm's reader follow the wallet to its next one, if that is among `derived`, which are nobody's own keys.
    pub async fn dedicate_purse(&self, derived: &[Address]) -> Result<(), Error> {
        let Some(purses) = self.purses().await? else { return Ok(()) };
        let reader = self.reader().await?;
        if !purses.isDedicated && derived.contains(&reader) {
            self.firm.send_as(reader, Contract::dedicatePurseCall {}).await?;
        }
        self.recover_purses().await
    }

    /// The same, only if that reader holds any.
    pub async fn secure_purse(&self, derived: &[Address]) -> Result<(), Error> {
        let (token, reader) = (self.firm.summary().await?.token, self.reader().await?);
        if derived.contains(&reader)
            && self.purses().await?.is_some()
            && self.firm.holds(token, reader).await?
        {
            self.dedicate_purse(derived).await?;
        }
        Ok(())
    }

    /// Only a reader itself can say that its tokens follow the wallet, so none go to one that is not at hand.
    pub(super) async fn check_heir(&self, employer: Address, reader: Address) -> Result<(), Error> {
        let (host, now) = (&self.firm.host, self.firm.summary().await?.officers);
        let is_absent = employer == now.employer && ![now.reader, host.reader()].contains(&reader);
        match is_absent && self.purses().await?.is_some_and(|it| it.isDedicated || !it.formers.is_empty()) {
            true => Err(Error::OtherSignersReader(reader)),
            false => Ok(()),
        }
    }

    /// A change of officers that takes the wallet's tokens along, so that a closed tab leaves none behind.
    pub(super) async fn handover_step(&self, call: Contract::setOfficersCall) -> Result<Step, Error> {
        let now = self.firm.summary().await?;
        let is_new_reader =
            call.next.employer == now.officers.employer && call.next.reader != now.officers.reader;
        let mut step = Step::of(call, None);
        if is_new_reader && !now.token.is_zero() {
            step.calls.push(Contract::recoverLatestPurseCall {}.abi_encode().into());
        }
        Ok(step)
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
        {
            return Ok(None);
        }
        firm.view(Contract::pursesCall {}).await.map(Some)
    }
}
