//! Whose tokens a command means.

use std::sync::Arc;

use anyhow::Result;
use futures::future::OptionFuture;
use veilpay_payroll::{Employee, Keys, Native};
use veilpay_payroll_client::{Employer, Error as FirmError, Firm, Host, Wallet, Why, Worker};
use veilpay_protocol::{Address, Identity};
use veilpay_token::{Account, Token};

use super::{AtToken, watch};
use crate::{
    exit::Exit,
    output::Output,
    payroll::{failures::of_token, wallets},
};

pub(super) struct Holder {
    pub token: Token,
    pub host: Native,
    pub signer: Arc<Identity>,
    /// The signer, or the contract wallet that it signs for.
    pub owner: Address,
    /// The owner, if the firm that was named pays it in this token.
    pub worker: Option<Worker<Native>>,
}

impl Holder {
    pub async fn account(&self, at: &AtToken) -> Result<Account> {
        let Self { token, host, signer, owner, worker } = self;
        host.relay_without_gas().await?;
        let employee =
            at.payroll.zip(worker.as_ref()).map(|(firm, it)| Employee { firm, account: it.account() });
        Ok(Account::new(token.clone(), &watch(host.client()).await?, signer.clone())
            .of(*owner)
            .through(host.token_relayer(token.address(), employee)))
    }
}

impl AtToken {
    pub(super) async fn open(&self, output: Output) -> Result<Holder> {
        let (client, signer, timeout) = self.party.connect().await?;
        let host = Native::new(
            client.clone(),
            Keys { own: signer.clone(), wallet: self.wallet, payer: None },
            timeout,
        );
        let firm = self.firm(host.clone()).await?;
        let address = self.token.or(firm.as_ref().map(|(_, token)| *token)).or(client.network().token);
        let address = address.ok_or_else(|| {
            Exit::BadInput.because("neither a firm nor the network names a token, so give --token")
        })?;
        let token = Token::open(&client, address).await.map_err(of_token)?.with_timeout(timeout);
        let actor = self.wallet.unwrap_or(signer.address());
        let firm = firm.filter(|(_, token)| *token == address).map(|(firm, _)| firm);
        let opening = firm.clone().map(|firm| Worker::open(firm, self.hired_as.unwrap_or(actor)));
        let worker = match OptionFuture::from(opening).await {
            Some(Ok(worker)) if worker.record().await?.owner == actor => Some(worker),
            None | Some(Ok(_) | Err(FirmError::NotAWorker(_))) => None,
            Some(Err(error)) => return Err(error.into()),
        };
        if actor != signer.address() {
            self.sign_in(&host, address, firm, worker.as_ref(), output).await?;
        }
        Ok(Holder { token, host, signer, owner: actor, worker })
    }

    async fn sign_in(
        &self,
        host: &Native,
        token: Address,
        firm: Option<Firm<Native>>,
        worker: Option<&Worker<Native>>,
        output: Output,
    ) -> Result<()> {
        let (reader, mut found) = (host.reader(), None);
        host.check_version().await.map_err(FirmError::from)?;
        if let Some(worker) = worker {
            host.relay_without_gas().await?;
            worker.name_reader(reader).await?;
            found = worker.wallet(reader).await?;
        } else if let Some(firm) = firm
            && firm.summary().await?.officers.employer == host.actor()
        {
            let employer = Employer::new(firm);
            if employer.has_earlier_reader().await? {
                employer.name_reader(reader).await?;
            }
            found = employer.wallet(reader).await?;
        }
        let wallet = found.unwrap_or_else(|| Wallet::new(host.clone(), token, reader));
        if self.shared_key {
            for left in wallet.sign_in(&host.earlier_readers()).await? {
                if left.why != Why::NeedsKey {
                    wallet.fetch(left.key).await?;
                }
            }
        }
        wallets::sign_in(Some(&wallet), host, output).await
    }

    /// With its token. The environment may name any firm, so one without a token is no mistake.
    pub(super) async fn firm(&self, host: Native) -> Result<Option<(Firm<Native>, Address)>> {
        let Some(address) = self.payroll else { return Ok(None) };
        let firm = match Firm::open(host.clone(), address).await {
            Err(FirmError::NotAFirm(_)) => {
                // One of the first release has no token, and anything else is a slip.
                veilpay_payroll::first_release::Firm::open(
                    host.client(),
                    &watch(host.client()).await?,
                    address,
                )
                .await?;
                return Ok(None);
            }
            firm => firm?,
        };
        let token = firm.summary().await?.token;
        Ok((!token.is_zero()).then_some((firm, token)))
    }
}
