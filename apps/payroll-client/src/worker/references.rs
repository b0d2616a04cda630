//! The secret that keys a worker's references, so that nobody can guess an advance from its idempotency key.
//!
//! The firm keeps it from the first advance on, so it outlives a key, and a wallet need not sign alike twice. For a plain
//! key it begins as a signature, as did that of every advance under 0.2.0.

use alloy_primitives::B256;
use veilpay_payroll_rules::Cents;

use super::{Worker, remainder};
use crate::{
    Error, Host, Message,
    abi::{self, Contract},
    bindings,
    message::PayrollKey,
    reader_secret,
    secret::Secret,
};

impl<H: Host> Worker<H> {
    pub(super) async fn key_of_advance(
        &self,
        worker: &abi::Worker,
        cents: Cents,
        reference: &str,
    ) -> Result<B256, Error> {
        let (firm, account) = (&self.firm, self.account);
        let key = |secret: Secret| secret.idempotency_key("advance", cents, reference);
        if let Some(kept) = self.kept_secret().await? {
            return firm.open_secret(worker.reader, &kept).await.map(key);
        }
        let derived = self.derived_secret(worker).await?;
        // Nothing is sent for an advance that is done, or that does not fit.
        let fits = async { remainder(self.credit().await?.1, cents) }.await;
        if firm.view(Contract::doneAtCall { account, idempotencyKey: key(derived) }).await? != 0 {
            return Ok(key(derived));
        }
        if self.may_have_lost_secret(worker).await? {
            // Every draw and every recovery raises that version, so no former key has used this one. Pages give the same.
            let unused = format!("page-{}", worker.creditVersion);
            return if reference == unused { Ok(key(derived)) } else { Err(Error::MayBeDrawn(unused)) };
        }
        fits?;
        self.keep_secret(worker, derived).await?;
        // Another process may have come first.
        let Some(kept) = self.kept_secret().await? else { return Ok(key(derived)) };
        firm.open_secret(worker.reader, &kept).await.map(key)
    }

    /// For a worker with no kept secret: whether another key, or another signer of its wallet, may have drawn under 0.2.0.
    /// It never keeps a new one, which would hide that.
    async fn may_have_lost_secret(&self, worker: &abi::Worker) -> Result<bool, Error> {
        let account = self.account;
        if worker.drawnUnder.is_zero() {
            return Ok(false);
        }
        Ok(self.firm.view(Contract::wasRecoveredCall { account }).await? || worker.reader != account)
    }

    pub(super) async fn kept_secret(&self) -> Result<Option<[B256; 2]>, Error> {
        let kept = self.firm.view(Contract::secretOfCall { account: self.account }).await?;
        Ok(Some(kept).filter(|it| !it[0].is_zero()))
    }

    pub(super) async fn derived_secret(&self, worker: &abi::Worker) -> Result<Secret, Error> {
        let host = &self.firm.host;
        // A wallet's signature may be public.
        if self.firm.is_wallet(worker.owner).await? {
            return Ok(Secret::derive(host.random().as_slice()));
        }
        let purpose =
            "Recognize my advances at this firm. Sign this only on a payroll page that you trust.".into();
        let message = Message::new(&host.network(), self.firm.address(), &PayrollKey { purpose });
        let signature = host.sign(worker.owner, &message).await?;
        Ok(Secret::derive(reader_secret(&signature).as_slice()))
    }

    /// Has the firm keep it, unless it has one already.
    pub(super) async fn keep_secret(&self, worker: &abi::Worker, secret: Secret) -> Result<(), Error> {
        let (firm, account) = (&self.firm, self.account);
        if self.may_have_lost_secret(worker).await? {
            return Ok(());
        }
        let mut inputs = firm.encrypt(bindings::worker(account), secret.halves()).await?;
        let halves = [inputs.remove(0), inputs.remove(0)];
        firm.send_as(worker.owner, Contract::keepSecretCall { account, halves }).await.map(drop)
    }
}
