//! A contract wallet's account at a token: its reader, and the tokens of its earlier readers (`EarlierReaders.sol`).

use std::collections::BTreeSet;

use alloy_primitives::{Address, Bytes};
use alloy_sol_types::{SolCall, SolEvent};
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::Hex;

use crate::{
    Error, Firm, Host, HostError, Message, TxLog,
    abi::{
        Contract,
        token::{self, ConfidentialTransfer},
    },
    firm::{VALIDITY_S, decode, events},
    handover::handover_rounds,
    log_search::any_log,
    message::TokenCall,
};

/// The host's actor, which is a contract wallet, at one token.
pub struct Wallet<H> {
    host: H,
    token: Address,
    reader: Address,
    /// A firm that pays it in this token, with the worker that it acts for, or else the firm's own address.
    at: Option<(Firm<H>, Address)>,
}

/// An earlier reader that still holds tokens, some of which may be the wallet's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct Left {
    #[ts(as = "Hex")]
    pub key: Address,
    pub why: Why,
}

/// Why they have not moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// Only that key can say that they are the wallet's. It may be a signer's own.
    NeedsKey,
    /// It got money for these others too, and nothing tells it apart.
    Shared(#[ts(as = "Vec<Hex>")] Vec<Address>),
    /// The ledger does not show whose they are: no firm paid them, or that history is pruned.
    Unchecked,
}

impl<H: Host> Wallet<H> {
    /// The host must be able to sign as `reader`.
    pub fn new(host: H, token: Address, reader: Address) -> Self {
        Self { host, token, reader, at: None }
    }

    /// The same for the employer or the worker `party` of a firm. `None` for a plain key, or if there is no token.
    pub(crate) async fn at(firm: &Firm<H>, party: Address, reader: Address) -> Result<Option<Self>, Error> {
        let token = firm.summary().await?.token;
        let has_one = !token.is_zero() && firm.is_wallet(firm.host.actor()).await?;
        Ok(has_one.then(|| Self { host: firm.host.clone(), token, reader, at: Some((firm.clone(), party)) }))
    }

    /// Names the reader unless it is named. Then it moves what the firm's earlier readers hold for this wallet alone,
    /// and so it does for `at_hand`: keys that the host can sign as, and that are nobody's own.
    pub async fn sign_in(&self, at_hand: &[Address]) -> Result<Vec<Left>, Error> {
        let wallet = self.host.actor();
        if self.view(token::readerOfCall { account: wallet }).await? != self.reader {
            self.send_as(wallet, token::setReaderCall { reader: self.reader }).await?;
        }
        let mut keys = BTreeSet::from_iter(at_hand.iter().copied());
        if let Some((firm, party)) = &self.at {
            keys.extend(firm.view(Contract::earlierReadersOfCall { party: *party }).await?);
        }
        let mut left = Vec::new();
        for key in keys.into_iter().filter(|it| !it.is_zero()) {
            if handover_rounds(&self.host, self.token, key).await?.is_empty() {
                continue;
            }
            let needs_key =
                !at_hand.contains(&key) && self.view(token::dedicatedToCall { key }).await?.is_zero();
            let why = match needs_key {
                true => Some(Why::NeedsKey),
                false => doubt(&self.host, self.token, key, &[wallet]).await?,
            };
            match why {
                Some(why) => left.push(Left { key, why }),
                None => self.fetch(key).await?,
            }
        }
        Ok(left)
    }

    /// Moves all tokens of an earlier reader to this wallet, whoever else they may be meant for. If it has never said
    /// whose they are, the host must be able to sign as it.
    pub async fn fetch(&self, key: Address) -> Result<(), Error> {
        let (wallet, rounds) = (self.host.actor(), handover_rounds(&self.host, self.token, key).await?);
        if rounds.is_empty() {
            return Ok(());
        }
        if self.view(token::dedicatedToCall { key }).await?.is_zero() {
            self.send_as(key, token::dedicateCall { wallet }).await?;
        }
        let said = self.view(token::dedicatedToCall { key }).await?;
        for end in rounds {
            match &self.at {
                _ if said == wallet => {
                    self.send_as(self.reader, token::moveToWalletCall { key, end }).await?
                }
                _ if said != self.token => return Err(Error::HeldForAnother { key, wallet: said }),
                None => return Err(Error::SharedReader(key)),
                Some((firm, party)) if *party == firm.address => {
                    firm.send_as(self.reader, Contract::moveSharedTokensCall { key, end }).await.map(drop)?
                }
                Some((firm, account)) => {
                    let call =
                        Contract::recoverTokensCall { account: *account, former: key, to: wallet, end };
                    firm.send_as(wallet, call).await.map(drop)?
                }
            }
        }
        Ok(())
    }

    async fn view<C: SolCall>(&self, call: C) -> Result<C::Return, Error> {
        view(&self.host, self.token, call).await
    }

    async fn send_as(&self, signer: Address, call: impl SolCall) -> Result<(), Error> {
        let (host, mut data) = (&self.host, Bytes::from(call.abi_encode()));
        if signer != host.sender() {
            let (nonce, until) =
                (self.view(token::nonceOfCall { signer }).await?, host.now().await? + VALIDITY_S);
            let call = TokenCall { signer, call: data, nonce, expiresAt: until };
            let signature = host.sign(signer, &Message::new(&host.network(), self.token, &call)).await?;
            data =
                token::relayCall { signer, call: call.call, expiresAt: until, signature }.abi_encode().into();
        }
        let worker = self.at.as_ref().map(|(firm, party)| (firm.address, *party)).filter(|it| it.0 != it.1);
        Ok(host.send_to_token(self.token, data, worker).await.map(drop)?)
    }
}

/// Why an earlier reader's tokens may not all be those of `owners`. Under 0.2.0 a signer's wallets had one reader, and no
/// state says which firms have credited it. So this goes through the logs of every credit that it got.
pub(crate) async fn doubt<H: Host>(
    host: &H,
    token: Address,
    key: Address,
    owners: &[Address],
) -> Result<Option<Why>, Error> {
    let said = view(host, token, token::dedicatedToCall { key }).await?;
    let mut parties = BTreeSet::from([said]);
    let note = async |_, it: TxLog| {
        let from =
            events::<ConfidentialTransfer>(token, [&it.log]).next().map(|it| it.from).unwrap_or_default();
        if !host.codes(&[from]).await?[0].is_empty() && host.is_firm(from).await? {
            parties.insert(party_paid(&Firm { host: host.clone(), address: from }, &it).await?);
        }
        Ok(false)
    };
    let credits = vec![Some(ConfidentialTransfer::SIGNATURE_HASH), None, Some(key.into_word())];
    let search = async { any_log(host, token, credits, host.final_blocks().await?, note).await };
    match search.await {
        Err(Error::Host(HostError::Pruned)) => return Ok(Some(Why::Unchecked)),
        searched => _ = searched?,
    }
    let is_theirs = owners.iter().any(|it| !it.is_zero() && parties.contains(it));
    parties.retain(|it| !it.is_zero() && *it != token && !owners.contains(it));
    Ok(match parties.is_empty() && said != token {
        true => (!is_theirs).then_some(Why::Unchecked),
        false => Some(Why::Shared(parties.into_iter().collect())),
    })
}

/// For whom a firm made a credit: the worker who collected, drew or was dismissed, or else its employer.
async fn party_paid<H: Host>(firm: &Firm<H>, credit: &TxLog) -> Result<Address, Error> {
    let (logs, at) = (firm.host.receipt(credit.transaction_hash).await?, firm.address);
    let later = Vec::from_iter(logs.iter().skip_while(|it| **it != credit.log));
    let worker = (events::<Contract::Collected>(at, later.iter().copied()).map(|it| it.account))
        .chain(events::<Contract::AdvanceSettled>(at, later.iter().copied()).map(|it| it.account))
        .chain(events::<Contract::DebtCharged>(at, later.iter().copied()).map(|it| it.account))
        .next();
    Ok(match worker {
        Some(account) => firm.view(Contract::workerOfCall { account }).await?.worker.owner,
        None => firm.summary().await?.officers.employer,
    })
}

pub(crate) async fn view<C: SolCall>(host: &impl Host, to: Address, call: C) -> Result<C::Return, Error> {
    decode::<C>(&host.view(to, vec![call.abi_encode().into()]).await?[0])
}
