//! The key of proposals, until the network has released the code with which a firm keeps it (`ProposalKeeper.sol`).

use alloy_primitives::{Address, B256, Bytes, hex};
use alloy_sol_types::{SolCall, SolValue, sol};
use serde::Serialize;

use super::Employer;
use crate::{Error, Firm, Host, Message, abi::network, secret::Secret};

const CODE: &str = include_str!("../../../../contracts/artifacts/ProposalKeeper.bin");

sol!(Keeper, "../../contracts/artifacts/ProposalKeeper.abi.json");
sol! {
    #[derive(Serialize)]
    struct PayrollProposalReader { address reader; }
}

impl<H: Host> Employer<H> {
    /// Gives the present officers a key, unless the sender has.
    pub(super) async fn fill_keeper(&self) -> Result<(), Error> {
        let (host, network) = (&self.firm.host, self.firm.host.network());
        let (keeper, creation) = self.keeper_of(host.sender()).await?;
        if kept_in(&keeper).await?.is_some() {
            return Ok(());
        }
        host.send(network.app_registry, creation, None).await?;
        let of_firm = [network::sponsorOfCall { app: self.firm.address() }];
        let sponsor = self.firm.view_at(network.executor, &of_firm).await?[0];
        let agreement = [network::hasAgreedToSponsorCall { sponsor, app: keeper.address }];
        if sponsor == host.actor() && !self.firm.view_at(network.executor, &agreement).await?[0] {
            let call = network::setSponsorshipCall { app: keeper.address, isAgreed: true };
            host.send_as_actor(network.executor, call.abi_encode().into()).await?;
        }
        let mut halves =
            keeper.encrypt(host.sender(), Secret::derive(host.random().as_slice()).halves()).await?;
        keeper
            .send(Keeper::keepCall { halves: [halves.remove(0), halves.remove(0)], sponsor })
            .await
            .map(drop)
    }

    pub(super) async fn keepers_key(&self, creator: Address, reader: Address) -> Result<Secret, Error> {
        let (host, (keeper, _)) = (&self.firm.host, self.keeper_of(creator).await?);
        let handles = kept_in(&keeper).await?.ok_or(Error::OtherProposal)?;
        if !keeper.has_granted(reader, &handles[..1]).await? {
            let message = Message::new(&host.network(), keeper.address, &PayrollProposalReader { reader });
            keeper
                .send(Keeper::showCall { reader, signature: host.sign(host.actor(), &message).await? })
                .await?;
        }
        keeper.open_secret(reader, &handles).await
    }

    /// With the call that creates it. Its creator knows the key, and so must be one who reads the firm anyway.
    async fn keeper_of(&self, creator: Address) -> Result<(Firm<H>, Bytes), Error> {
        let (host, officers) = (self.firm.host.clone(), self.firm.summary().await?.officers);
        if ![officers.employer, officers.reader].contains(&creator) {
            return Err(Error::OtherProposal);
        }
        let (network, code) = (host.network(), hex::decode(CODE).expect("the artifact is hex"));
        let arguments = (network.decryption, officers.reader, officers.approver).abi_encode();
        let (address, creation) = network.creation(creator, code, arguments, self.firm.address().into_word());
        Ok((Firm { host, address }, creation))
    }
}

async fn kept_in<H: Host>(keeper: &Firm<H>) -> Result<Option<[B256; 2]>, Error> {
    let output = keeper.host.view(keeper.address, vec![Keeper::keyCall {}.abi_encode().into()]).await?;
    // An address without code answers with nothing.
    Ok(Keeper::keyCall::abi_decode_returns(&output[0]).ok().filter(|it| !it[0].is_zero()))
}
