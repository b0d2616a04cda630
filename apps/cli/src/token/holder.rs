//! Whose tokens a command means.

use std::sync::Arc;

use anyhow::Result;
use futures::future::OptionFuture;
use veilpay_payroll::{Employee, Keys, Native};
use veilpay_payroll_client::{Error as FirmError, Firm, Worker};
use veilpay_protocol::{Address, Identity};
use veilpay_token::{Account, Token};

use super::{AtToken, watch};
use crate::{exit::Exit, payroll::failures::of_token};

pub(super) struct Holder {
    pub token: Token,
    pub host: Native,
    pub signer: Arc<Identity>,
    /// The key that has the tokens: the signer's, or the one that it derives for a contract wallet.
    pub owner: Arc<Identity>,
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
            .of(owner.clone())
            .through(host.token_relayer(token.address(), owner.address(), employee)))
    }
}

impl AtToken {
    pub(super) async fn open(&self) -> Result<Holder> {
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
        // A wallet's money goes to the key that reads for it.
        let purse = match firm {
            Some(firm) if self.wallet == Some(firm.summary().await?.officers.employer) => {
                Some(firm.employers_purse().await?)
            }
            _ => None,
        };
        let paid_to = match (self.wallet, &worker) {
            (None, _) => Some(actor),
            (_, Some(worker)) => Some(worker.record().await?.reader),
            _ => None,
        };
        // The derived key comes first, since the signer's own can be reached without a wallet.
        let readers @ [present, earlier] = host.readers();
        let named = purse.filter(|it| readers.contains(it)).or(paid_to).or(purse).unwrap_or(present);
        let key = if self.shared_key { earlier } else { named };
        if key == earlier
            && !self.shared_key
            && token.is_held_for_others(key, actor).await.map_err(of_token)?
        {
            return Err(Exit::Refused.because(format!(
                "{key} holds tokens of another wallet of yours too, and nothing tells them apart. --shared-key uses \
                 them all. `veilpay payroll consent` and `officers` give an employer's wallet a key of its own"
            )));
        }
        // Neither key's balance would be the wallet's, and a reference would count under each.
        if key == earlier
            && key != present
            && !self.shared_key
            && token.has_credited(present).await.map_err(of_token)?
        {
            return Err(Exit::Refused.because(format!(
                "this firm still pays that wallet's earlier key, {key}, and {present} holds its other tokens. Replace the \
                 earlier one on this firm's page. Until then --shared-key uses it, and --token without --payroll the other"
            )));
        }
        let worker = worker.filter(|_| paid_to == Some(key));
        let owner = host.key_of(key).cloned().map_err(|_| {
            let step =
                if worker.is_some() { format!("recovery use {actor}") } else { "payroll officers".into() };
            Exit::Refused.because(format!(
                "that wallet's tokens go to {key}, which is no key of yours. `veilpay {step}` names yours"
            ))
        })?;
        Ok(Holder { token, host, signer, owner, worker })
    }

    /// With its token. The environment may name any firm, so one without a token is no mistake.
    pub(super) async fn firm(&self, host: Native) -> Result<Option<(Firm<Native>, Address)>> {
        let Some(address) = self.payroll else { return Ok(None) };
        let firm = match Firm::open(host.clone(), address).await {
            Err(FirmError::NotAFirm(_)) => {
                // One of the first release has no token, and anything else is a slip.
                veilpay_payroll::Firm::open(host.client(), &watch(host.client()).await?, address).await?;
                return Ok(None);
            }
            firm => firm?,
        };
        let token = firm.summary().await?.token;
        Ok((!token.is_zero()).then_some((firm, token)))
    }
}
