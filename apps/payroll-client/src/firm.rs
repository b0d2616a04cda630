//! One firm's contract, as anyone can read and call it.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, Bytes, Log, U256, aliases::U24, hex, keccak256};
use alloy_sol_types::{SolCall, SolEvent, SolValue};
use futures::{StreamExt, TryStreamExt, stream};
use ts_rs::TS;
use veilpay_payroll_rules::{Cents, Hex, Micros};

use crate::{
    Error, Host, HostError, Message, Names, Network, Opening, PayPeriod, PaymentId,
    abi::{
        Contract, Contract::ContractErrors as Refusal, Holds, Rates, Run, Standing, Views, network, token,
    },
    approval::LONGEST_VALIDITY_S,
    bindings,
    earlier_code::{self, if_known},
    lineage::Lineage,
    secret::Secret,
};

const PROXY: &str = include_str!("../../../contracts/artifacts/Proxy.bin");
pub(crate) const CALLS_PER_QUERY: usize = 64;
pub(crate) const ACCOUNTS_PER_CALL: usize = 250;
pub(crate) const HANDLES_PER_REQUEST: usize = 32;
const IN_FLIGHT: usize = 32;
/// So often something is begun again that another change has spoiled, each time for gas.
pub(crate) const TRIES_UNDER_CHANGE: usize = 16;
const READS_UNDER_CHANGE: usize = 5;
/// How long a signature that is sent at once stays good.
pub(crate) const VALIDITY_S: u64 = 3_600;
/// So often an approval may wait for finality before its last step is sent: for deposits, covers and renewals.
const FINALITIES_PER_APPROVAL: u64 = 8;

/// A genuine firm, and the host that reaches it.
#[derive(Clone)]
pub struct Firm<H> {
    pub(crate) host: H,
    pub(crate) address: Address,
}

/// What is public about one worker.
pub(crate) struct Record {
    pub worker: crate::abi::Worker,
    pub salary: B256,
    /// The payments of earlier code from which its sums must still be worked out.
    pub unsummed: u16,
}

/// The firm that an employer wants to have. Its address follows from these and the employer's.
#[derive(Clone, Debug)]
pub struct Founding {
    /// Those of regular pay.
    pub rates: Rates,
    /// The first tax year.
    pub year: u16,
    /// The key that reads for the firm.
    pub reader: Address,
    /// The firm of the first release that it takes over from.
    pub predecessor: Option<Address>,
    /// Tells it from another firm that began in the same way. It may be empty.
    pub reference: String,
    /// `None` for a firm that only keeps books.
    pub backing: Option<Backing>,
}

/// What makes a firm's pay money.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize, TS)]
pub struct Backing {
    /// A confidential token of this network.
    #[ts(as = "Hex")]
    pub token: Address,
    /// Who gets federal, state and social tax, retirement savings, garnishments and other deductions.
    #[ts(as = "Vec<Hex>")]
    pub payees: [Address; 6],
}

impl Founding {
    /// The firm's address, and the call to the app registry with which `employer` creates it. A repeat does nothing.
    pub fn creation(&self, network: &Network, employer: Address) -> (Address, Bytes) {
        let code = hex::decode(PROXY).expect("the artifact is hex");
        let own = (self.rates.clone(), self.year, self.reader, self.predecessor.unwrap_or_default());
        let backing = self.backing.map(|it| (it.token, it.payees).abi_encode_params());
        let own = Bytes::from([own.abi_encode_params(), backing.unwrap_or_default()].concat());
        let name = B256::right_padding_from(b"payroll");
        let arguments = (network.decryption, network.releases, name, own).abi_encode_params();
        let salt = keccak256(&self.reference);
        let own_salt = keccak256((employer, keccak256(&code), salt).abi_encode());
        let address = network.app_registry.create2_from_code(own_salt, [&code[..], &arguments].concat());
        (
            address,
            network::createCall { code: code.into(), arguments: arguments.into(), salt }.abi_encode().into(),
        )
    }
}

impl<H: Host> Firm<H> {
    /// Checks that `address` is a genuine firm, without calling it. Anyone can create one, so show who its employer is.
    pub async fn open(host: H, address: Address) -> Result<Self, Error> {
        if host.is_firm(address).await? { Ok(Self { host, address }) } else { Err(Error::NotAFirm(address)) }
    }

    /// The contract's address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// What is public about the firm.
    pub async fn summary(&self) -> Result<Views::Summary, Error> {
        self.view(Contract::summaryCall {}).await
    }

    /// The holds, and the version that a release names.
    pub async fn dues(&self) -> Result<Holds::Dues, Error> {
        self.view(Contract::duesCall {}).await
    }

    /// What waits for `account` at a token: the sum that was wrapped for it, and how many secret credits.
    pub async fn credits_of(&self, token: Address, account: Address) -> Result<(Micros, usize), Error> {
        match self
            .view_at(token, &[token::creditsOfCall { account, first: U256::ZERO, count: U256::ZERO }])
            .await
        {
            Err(Error::Host(HostError::Reverted(_))) => {
                Ok((Micros(0), self.view_at(token, &[token::pendingOfCall { account }]).await?[0].len()))
            }
            found => found.map(|it| (Micros(it[0].deposited.into()), it[0].total.saturating_to())),
        }
    }

    /// Credits a payee what has waited its full time for a run of several workers. Says whether there was any.
    pub async fn remit(&self, payee: Address) -> Result<bool, Error> {
        if self.view(Contract::remittableAtCall { payee }).await?.is_zero() {
            return Ok(false);
        }
        self.send(Contract::remitCall { payee }).await.map(|_| true)
    }

    /// How long an approval that is sent at once stays good: an hour, or longer where finality is slow.
    pub(crate) async fn validity_s(&self) -> Result<u64, Error> {
        Ok((FINALITIES_PER_APPROVAL * self.host.finality_s().await?).clamp(VALIDITY_S, LONGEST_VALIDITY_S))
    }

    /// Whether its creation is final. An address without code answers every call with nothing.
    pub(crate) async fn exists(&self) -> Result<bool, Error> {
        let call = Contract::summaryCall {}.abi_encode().into();
        Ok(!self.host.view(self.address, vec![call]).await?[0].is_empty())
    }

    /// Runs `read` again if the staff or the terms changed while it ran, so that all of its result was true at once.
    pub async fn under_one_version<T>(&self, read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        for _ in 0..READS_UNDER_CHANGE {
            let (version, found) = (self.summary().await?.termsVersion, read().await?);
            if self.summary().await?.termsVersion == version {
                return Ok(found);
            }
        }
        Err(Error::KeepsChanging)
    }

    /// Everyone who was ever hired.
    pub async fn members(&self) -> Result<Vec<Views::Member>, Error> {
        let firsts = (0..self.summary().await?.members.to()).step_by(ACCOUNTS_PER_CALL);
        let number = |it: usize| alloy_primitives::U256::from(it);
        let page = |first| {
            self.view(Contract::membersCall { first: number(first), count: number(ACCOUNTS_PER_CALL) })
        };
        Ok(in_parallel(firsts.map(page)).await?.concat())
    }

    /// A run's public record. Runs are numbered from 1.
    pub async fn run(&self, run: u32) -> Result<Run, Error> {
        let record = self.view(Contract::runOfCall { number: U24::saturating_from(run) }).await?;
        if record.year == 0 { Err(Error::NoRun(run)) } else { Ok(record) }
    }

    /// The worker that `address` was hired as, or has recovered.
    pub async fn account_of(&self, address: Address) -> Result<Address, Error> {
        let account = self.view(Contract::accountsOfCall { owners: vec![address] }).await?[0];
        if account.is_zero() { Err(Error::NotAWorker(address)) } else { Ok(account) }
    }

    /// The same for many. An address that is no worker's stays as it is.
    pub async fn resolve(&self, owners: &[Address]) -> Result<Vec<Address>, Error> {
        let known = self.view_list(owners, |owners| Contract::accountsOfCall { owners }).await?;
        Ok(known
            .into_iter()
            .zip(owners)
            .map(|(known, &owner)| if known.is_zero() { owner } else { known })
            .collect())
    }

    /// What is public about that worker.
    pub async fn worker(&self, address: Address) -> Result<crate::abi::Worker, Error> {
        Ok(self.view(Contract::workerOfCall { account: self.account_of(address).await? }).await?.worker)
    }

    /// The run of a worker's first payment in a year, if it has any.
    pub async fn first_run_in(&self, account: Address, year: u16) -> Result<Option<u32>, Error> {
        Ok(self.view(Contract::entriesOfCall { account, year }).await?.entries.first().map(|it| it.run.to()))
    }

    /// A worker's payments in a year, oldest first, each with whether it was reversed.
    pub async fn payments_in(&self, account: Address, year: u16) -> Result<Vec<(PaymentId, bool)>, Error> {
        let year = self.view(Contract::entriesOfCall { account, year }).await?;
        let ids = (0..).zip(&year.entries).map(|(index, it)| PaymentId { run: it.run.to(), index });
        Ok(ids.zip(year.areReversed).collect())
    }

    /// Those of them that stand, and are not paid yet.
    pub async fn payments_due(&self, account: Address, year: u16) -> Result<Vec<PaymentId>, Error> {
        let funded: u32 = self.summary().await?.fundedRuns.to();
        let payments = self.payments_in(account, year).await?.into_iter();
        Ok(payments.filter(|(it, is_reversed)| it.run > funded && !is_reversed).map(|(it, _)| it).collect())
    }

    /// Every run with its number, oldest first.
    pub async fn runs(&self) -> Result<Vec<(u32, Run)>, Error> {
        let numbers = 1..=self.summary().await?.runs.to();
        let records = self.view_each(numbers.clone().map(|it| Contract::runOfCall { number: U24::from(it) }));
        Ok(numbers.zip(records.await?).collect())
    }

    pub(crate) async fn standings(
        &self,
        period: &PayPeriod,
        accounts: &[Address],
    ) -> Result<Vec<Standing>, Error> {
        let period = period.encode()?;
        let call = |accounts| Contract::standingsForCall { period: period.clone(), accounts };
        match if_known(self.view_list(accounts, call).await)? {
            Some(standings) => Ok(standings),
            None => self.earlier_standings(period, accounts).await,
        }
    }

    /// Reads the final state.
    pub async fn view<C: SolCall>(&self, call: C) -> Result<C::Return, Error> {
        Ok(self.view_at(self.address, &[call]).await?.remove(0))
    }

    /// The same for a reader, who must not be stopped by a view that an earlier release's code lacks.
    pub async fn view_if_known<C: SolCall>(&self, call: C) -> Result<Option<C::Return>, Error> {
        if_known(self.view(call).await)
    }

    /// For calls of several kinds, which are all answered at one block.
    pub(crate) async fn view_raw(&self, calls: Vec<Bytes>) -> Result<Vec<Bytes>, Error> {
        Ok(self.host.view(self.address, calls).await?)
    }

    pub(crate) async fn view_each<C: SolCall>(
        &self,
        calls: impl Iterator<Item = C>,
    ) -> Result<Vec<C::Return>, Error> {
        let calls: Vec<_> = calls.collect();
        let pages =
            in_parallel(calls.chunks(CALLS_PER_QUERY).map(|calls| self.view_at(self.address, calls))).await?;
        Ok(pages.into_iter().flatten().collect())
    }

    /// For a call that answers for a list of accounts.
    pub(crate) async fn view_list<T, C: SolCall<Return = Vec<T>>>(
        &self,
        accounts: &[Address],
        call: impl Fn(Vec<Address>) -> C,
    ) -> Result<Vec<T>, Error> {
        let pages = accounts.chunks(ACCOUNTS_PER_CALL).map(|some| self.view(call(some.to_vec())));
        Ok(in_parallel(pages).await?.into_iter().flatten().collect())
    }

    pub(crate) async fn workers(&self, accounts: &[Address]) -> Result<Vec<Record>, Error> {
        let page = |some: &[Address]| self.view(Contract::workersOfCall { accounts: some.to_vec() });
        let pages = Vec::from_iter(accounts.chunks(ACCOUNTS_PER_CALL).map(page));
        let Some(pages) = if_known(in_parallel(pages.into_iter()).await)? else {
            return self.earlier_workers(accounts).await;
        };
        let all = pages.into_iter().flat_map(|it| it.workers.into_iter().zip(it.salaries).zip(it.unsummed));
        Ok(all.map(|((worker, salary), unsummed)| Record { worker, salary, unsummed }).collect())
    }

    /// A worker's sums and extras for a year, both as one block has them.
    pub(crate) async fn year_of(&self, account: Address, year: u16) -> Result<(Vec<B256>, Vec<B256>), Error> {
        let calls = [
            Contract::sumsOfCall { account, year }.abi_encode(),
            Contract::extrasOfCall { account, year }.abi_encode(),
        ];
        let outputs = self.host.view(self.address, calls.map(Bytes::from).to_vec()).await?;
        let (sums, extras) =
            (decode::<Contract::sumsOfCall>(&outputs[0])?, decode::<Contract::extrasOfCall>(&outputs[1])?);
        if sums.is_empty() { Err(Error::NoPayment(account)) } else { Ok((sums, extras)) }
    }

    pub(crate) async fn view_at<C: SolCall>(
        &self,
        to: Address,
        calls: &[C],
    ) -> Result<Vec<C::Return>, Error> {
        let outputs = self.host.view(to, calls.iter().map(|call| call.abi_encode().into()).collect()).await?;
        outputs.iter().map(decode::<C>).collect()
    }

    /// Makes a call that takes no prompt. If a wallet's signer is not the firm's reader, it sends an officer's call
    /// under the wallet's signature.
    pub(crate) async fn send(&self, call: impl SolCall) -> Result<Vec<Log>, Error> {
        let (call, actor) = (Bytes::from(call.abi_encode()), self.host.actor());
        match self.send_itself(call.clone()).await {
            // Once the hour is over in which anyone may finish a request, only its maker may.
            Err(Error::Refused(
                Refusal::NotAnOfficer(_) | Refusal::FundingExpired(_) | Refusal::AdvanceExpired(_),
            )) if actor != self.host.sender() => self.relay(actor, call).await,
            sent => sent,
        }
    }

    /// Makes a call as `signer`, who needs no gas if the host sends from another account.
    pub(crate) async fn send_as(&self, signer: Address, call: impl SolCall) -> Result<Vec<Log>, Error> {
        let call = call.abi_encode().into();
        if signer == self.host.sender() {
            self.send_itself(call).await
        } else {
            self.relay(signer, call).await
        }
    }

    async fn send_itself(&self, call: Bytes) -> Result<Vec<Log>, Error> {
        Ok(self.host.send(self.address, call, None).await?)
    }

    async fn relay(&self, signer: Address, call: Bytes) -> Result<Vec<Log>, Error> {
        let expires_at = self.host.now().await? + VALIDITY_S;
        loop {
            let nonce = self.view(Contract::nonceOfCall { signer }).await?;
            let message =
                Message::call(&self.host.network(), self.address, signer, call.clone(), nonce, expires_at);
            let (call, signature) = (call.clone(), self.host.sign(signer, &message).await?);
            let relayed = Contract::relayCall { signer, call, expiresAt: expires_at, signature };
            match self.send_itself(relayed.abi_encode().into()).await {
                // A call of another process, or of one that was interrupted, has taken the nonce.
                Err(Error::Refused(Contract::ContractErrors::NotSignedBy(_)))
                    if self.view(Contract::nonceOfCall { signer }).await? != nonce => {}
                sent => return sent,
            }
        }
    }

    /// For inputs that nobody has to make again.
    pub(crate) async fn encrypt(
        &self,
        sender: Address,
        values: impl IntoIterator<Item = (u64, u8)>,
    ) -> Result<Vec<Bytes>, Error> {
        let values = bindings::plaintexts(self.host.random(), sender, values).collect();
        Ok(self.host.encrypt(self.address, values).await?)
    }

    pub(crate) async fn open_list(&self, reader: Address, list: &[B256]) -> Result<Vec<i128>, Error> {
        Ok(self.host.open(reader, list, Opening::Values).await?.iter().map(|it| it.value).collect())
    }

    /// Opens handles that were each granted alone or by a table's rule. One that is unset is zero.
    pub(crate) async fn open_each(
        &self,
        reader: Address,
        handles: impl IntoIterator<Item = B256>,
    ) -> Result<BTreeMap<B256, i128>, Error> {
        let handles = Vec::from_iter(handles.into_iter().filter(|it| !it.is_zero()).collect::<BTreeSet<_>>());
        let reads =
            Vec::from_iter(handles.chunks(HANDLES_PER_REQUEST).map(|some| self.open_list(reader, some)));
        let values = in_parallel(reads.into_iter()).await?.concat();
        Ok(handles.into_iter().zip(values).chain([Default::default()]).collect())
    }

    /// The same for salaries and limits.
    pub(crate) async fn open_terms(
        &self,
        reader: Address,
        handles: impl IntoIterator<Item = B256>,
    ) -> Result<BTreeMap<B256, Cents>, Error> {
        Ok(self
            .open_each(reader, handles)
            .await?
            .into_iter()
            .map(|(it, value)| (it, Cents(value as u64)))
            .collect())
    }

    /// The secret and the names of a worker, or of the firm itself.
    pub(crate) async fn profile(
        &self,
        reader: Address,
        account: Address,
    ) -> Result<Option<(Lineage, Names)>, Error> {
        let profile = self.stored_profile(account).await?;
        if profile.secret[0].is_zero() {
            return Ok(None);
        }
        let secret = self.open_secret(reader, &profile.secret).await?;
        Ok(Some(Lineage::open(secret, &profile.text).unwrap_or((Lineage::first(secret), Names::default()))))
    }

    pub(crate) async fn stored_profile(&self, account: Address) -> Result<Contract::Profile, Error> {
        match self.view(Contract::profilesOfCall { accounts: vec![account] }).await {
            Err(Error::Refused(Refusal::ProgramOutdated(_))) => self.view(Contract::ownProfileCall {}).await,
            found => Ok(found?.remove(0)),
        }
    }

    pub(crate) async fn open_secret(&self, reader: Address, halves: &[B256; 2]) -> Result<Secret, Error> {
        self.open_list(reader, halves).await.map(|it| Secret::from_halves(it[0], it[1]))
    }
}

pub(crate) fn decode<C: SolCall>(output: &Bytes) -> Result<C::Return, Error> {
    C::abi_decode_returns(&earlier_code::padded::<C>(output))
        .map_err(|error| HostError::Other(error.into()).into())
}

/// The events of one kind that `emitter` has among `logs`.
pub(crate) fn events<'a, E: SolEvent>(
    emitter: Address,
    logs: impl IntoIterator<Item = &'a Log>,
) -> impl Iterator<Item = E> {
    logs.into_iter()
        .filter(move |log| log.address == emitter && log.topics().first() == Some(&E::SIGNATURE_HASH))
        .filter_map(|log| E::decode_log_data(&log.data).ok())
}

/// Runs a few at a time, and gives their results in order.
pub(crate) async fn in_parallel<T>(
    work: impl Iterator<Item = impl Future<Output = Result<T, Error>>>,
) -> Result<Vec<T>, Error> {
    stream::iter(work).buffered(IN_FLIGHT).try_collect().await
}
