//! Drawing an advance, after proving that the net salary covers the whole limit.

use alloy_primitives::{B256, Bytes};
use anyhow::{Context, Result};
use veilpay_chain::Tx;
use veilpay_client::carry_inputs;
use veilpay_payroll::{
    Cents, Rate,
    first_release::contract::{Covers, Payroll, events},
};
use veilpay_protocol::Handle;

use crate::Party;

const SLACK_LIMBS: u8 = 6;
/// No limb of the difference is larger, so two inputs hold its carries.
const LIMB_BOUND: u64 = 1 << 18;

impl Party {
    pub(crate) async fn advance(&self, draw: Cents) -> Result<()> {
        let account = self.identity.address();
        if self.view(Payroll::checkCreditCall { account }).await.is_err() {
            self.prove_cover().await?;
        }
        let credit = self.view(Payroll::creditOfCall { account }).await?;
        let left = self.open(credit.headroom).await?.checked_sub(draw.0).context("that is over the limit")?;
        let request = Payroll::requestAdvanceCall {
            idempotencyKey: self.key_of("advance", draw),
            creditVersion: credit.creditVersion,
            headroom: credit.headroom,
            draw: self.amount(draw).await?,
            remainder: self.amount(Cents(left)).await?,
        };
        let logs = self.send(Tx::call(self.firm, &request)).await?;
        let check = events::<Payroll::AdvanceRequested>(self.firm, &logs).next().context("no request")?.check;
        let settlement = Payroll::settleAdvanceCall { check, signatures: self.attest(check).await? };
        self.send(Tx::call(self.firm, &settlement)).await.map(drop)
    }

    async fn prove_cover(&self) -> Result<()> {
        let account = self.identity.address();
        let (worker, rates) =
            (self.view(Payroll::workerOfCall { account }).await?, self.view(Payroll::ratesCall {}).await?);
        let (whole, salary, limit) =
            (Rate::WHOLE.0, self.open(worker.salary).await?, self.open(worker.limit).await?);
        let net_rate = whole - rates.federal - rates.state - rates.social - rates.retirement;
        let slack = (salary * u64::from(net_rate))
            .checked_sub(limit * u64::from(whole))
            .context("it is not covered")?;
        // As the cipher computes `salary * net_rate - limit * whole - slack`.
        let limb = |i: usize| {
            let byte = |value: u64| i64::from(value.to_le_bytes()[i]);
            let times =
                |value, k: u16| byte(value) * i64::from(k % 256) + byte(value << 8) * i64::from(k / 256);
            times(salary, net_rate) - times(limit, whole) - byte(slack)
        };
        let limbs = Vec::from_iter((0..SLACK_LIMBS.into()).map(limb));
        let mut carries = Vec::new();
        for value in carry_inputs(&limbs, LIMB_BOUND).context("a limb is too large")? {
            carries.push(self.encrypt(value, SLACK_LIMBS - 1).await?);
        }
        let cover = Covers::Cover { share: whole, netRate: net_rate };
        let claim = Covers::Claim { salary: worker.salary, limit: worker.limit, cover };
        let slack = self.encrypt(slack, SLACK_LIMBS).await?;
        let call = Payroll::claimCoverCall { account, claim, newSalary: Bytes::new(), slack, carries };
        let logs = self.send(Tx::call(self.firm, &call)).await?;
        let check = events::<Payroll::CoverClaimed>(self.firm, &logs).next().context("no claim")?.check;
        let confirmation = Payroll::confirmCoverCall { check, signatures: self.attest(check).await? };
        self.send(Tx::call(self.firm, &confirmation)).await.map(drop)
    }

    async fn open(&self, handle: B256) -> Result<u64> {
        Ok(self.client.decrypt(&self.identity, &[Handle(handle)]).await?.values[0].value.try_into()?)
    }

    async fn attest(&self, check: B256) -> Result<Bytes> {
        Ok(self.client.decrypt_public(&[Handle(check)]).for_app(self.firm).await?.signatures.remove(0))
    }
}
