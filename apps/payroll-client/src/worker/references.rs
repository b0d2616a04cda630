//! The secret that keys a worker's references, so that nobody can guess an advance from its idempotency key.
//!
//! It follows from a signature of the worker's key. Once the worker has both drawn and named a spare, the firm keeps it
//! too, for the spare.

use super::Worker;
use crate::{
    Error, Host, Message,
    abi::{self, Contract, Contract::ContractErrors as Refusal},
    bindings,
    message::PayrollKey,
    reader_secret,
    secret::Secret,
};

impl<H: Host> Worker<H> {
    pub(super) async fn own_secret(&self, worker: &abi::Worker) -> Result<Secret, Error> {
        let firm = &self.firm;
        match firm.view(Contract::secretOfCall { account: self.account }).await {
            Ok(kept) if !kept[0].is_zero() => {
                let halves = firm.open_list(worker.reader, &kept).await?;
                return Ok(Secret::from_halves(halves[0], halves[1]));
            }
            Ok(_) | Err(Error::Refused(Refusal::UnknownFunction(_))) => {}
            Err(error) => return Err(error),
        }
        let purpose =
            "Recognize my advances at this firm. Sign this only on a payroll page that you trust.".into();
        let message = Message::new(&firm.host.network(), firm.address(), &PayrollKey { purpose });
        Ok(Secret::derive(reader_secret(&firm.host.sign(worker.owner, &message).await?).as_slice()))
    }

    /// Has the firm keep it, unless it does already, or its code cannot yet.
    pub(super) async fn keep_secret(&self, worker: &abi::Worker) -> Result<(), Error> {
        let (firm, account) = (&self.firm, self.account);
        match firm.view(Contract::secretOfCall { account }).await {
            Ok(kept) if kept[0].is_zero() => {}
            Ok(_) | Err(Error::Refused(Refusal::UnknownFunction(_))) => return Ok(()),
            Err(error) => return Err(error),
        }
        let mut inputs =
            firm.encrypt(bindings::worker(account), self.own_secret(worker).await?.halves()).await?;
        let halves = [inputs.remove(0), inputs.remove(0)];
        firm.send_as(worker.owner, Contract::keepSecretCall { account, halves }).await.map(drop)
    }
}
