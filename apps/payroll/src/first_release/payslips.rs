//! Opening payslips. Every worker does it on payday, so it follows no blocks and searches for nothing.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{Address, B256, Log, U64};
use alloy_sol_types::SolEvent;
use serde_json::json;
use veilpay_chain::{Rpc, Tag};
use veilpay_client::{App, Client};
use veilpay_protocol::{Handle, Identity};

use super::{
    Payslip, Split,
    contract::{self, Payroll, WorkerRecord},
    firm::{DEFAULT_TIMEOUT, open_own, verify_payroll},
};
use crate::{Error, Micros};

/// Where the net pay is among a payslip's handles.
const NET: usize = 5;

/// One worker's payslips at a genuine payroll. Reading them needs no gas.
#[derive(Clone)]
pub struct Payslips {
    client: Client,
    rpc: Rpc,
    app: App,
    identity: Arc<Identity>,
    timeout: Duration,
}

impl Payslips {
    /// Checks that `payroll` is a genuine payroll of this network, with one call that never reaches it.
    pub async fn at(client: &Client, payroll: Address, identity: Arc<Identity>) -> Result<Self, Error> {
        let app = verify_payroll(client, payroll).await?;
        Ok(Self {
            client: client.clone(),
            rpc: client.rpc().clone(),
            app,
            identity,
            timeout: DEFAULT_TIMEOUT,
        })
    }

    /// Sets how long each decryption may take.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The account that runs the firm.
    pub fn employer(&self) -> Address {
        self.app.creator()
    }

    /// Opens the last payslip of a tax year, which has that year's sums.
    pub async fn open_last_of(&self, year: u16) -> Result<Payslip, Error> {
        let call = Payroll::taxesOfCall { account: self.identity.address(), year_: year };
        let [gross, ..] = self.rpc.call(self.app.address(), &call, Tag::Finalized).await?;
        open_own(self.timeout, || self.open_once(|paid| paid.payslip.yearToDate.gross == gross, |_, _| ()))
            .await
    }

    /// Opens the payslip of a run, by default the latest, and gives `on_net` the run and its net pay as soon as
    /// that is verified. On a busy payday the net pay is computed and served ahead of the other amounts.
    ///
    /// The payment need not be final yet: the answer comes only once it is, and this saves a round of waiting.
    pub async fn open(&self, run: Option<u32>, on_net: impl Fn(u32, Micros)) -> Result<Payslip, Error> {
        open_own(self.timeout, || self.open_once(is_of(run), &on_net)).await
    }

    /// The latest takes three calls. Each payment names the block of the one before.
    async fn find_with_block(
        &self,
        is_wanted: impl Fn(&Payroll::Paid) -> bool + Copy,
    ) -> Result<(Payroll::Paid, u64), Error> {
        let (payroll, account) = (self.app.address(), self.identity.address());
        let head = self.rpc.header(Tag::Latest).await?;
        let record = self.rpc.call(payroll, &Payroll::workerOfCall { account }, head.tag()).await?;
        if let Some(latest) = self.latest(&record).await.filter(is_wanted) {
            return Ok((latest, record.paidAt));
        }

        let mut block = record.paidAt;
        while block != 0 {
            let logs =
                self.rpc.logs(&self.rpc.ancestor(&head, block).await?, payroll, &self.topics()).await?;
            let payments: Vec<Payroll::Paid> = contract::events(payroll, &logs).collect();
            let earlier = payments.first().map(|paid| paid.previousPaidAt).filter(|&earlier| earlier < block);
            if let Some(paid) = payments.into_iter().rfind(is_wanted) {
                return Ok((paid, block));
            }
            block = earlier.unwrap_or(0);
        }
        Err(Error::NoPayslip(account))
    }

    /// Asks by height, which saves walking down from the head to the block's hash. A stale backend may answer from
    /// another fork. But a balance's handle hashes every payment before it, so the right answer can be recognized.
    async fn latest(&self, record: &WorkerRecord) -> Option<Payroll::Paid> {
        let (payroll, block) = (self.app.address(), U64::from(record.paidAt));
        let filter =
            json!([{ "address": payroll, "fromBlock": block, "toBlock": block, "topics": self.topics() }]);
        let logs: Vec<Log> = self.rpc.request("eth_getLogs", filter).await.ok()?;
        let balance = if record.isBalanceAdvanced { record.balanceBefore } else { record.balance };
        contract::events::<Payroll::Paid>(payroll, &logs)
            .last()
            .filter(|paid| paid.payslip.balance == balance)
    }

    fn topics(&self) -> [Option<B256>; 3] {
        [Some(Payroll::Paid::SIGNATURE_HASH), None, Some(self.identity.address().into_word())]
    }

    async fn open_once(
        &self,
        is_wanted: impl Fn(&Payroll::Paid) -> bool + Copy,
        on_net: impl Fn(u32, Micros),
    ) -> Result<Payslip, Error> {
        let (paid, block) = self.find_with_block(is_wanted).await?;
        let (granted, finality) = (paid.payslip.handles(), self.client.until_final(block));
        let open = async |handles: &[Handle]| {
            let request = self.client.decrypt(&self.identity, handles).grants([granted.to_vec()]);
            let opened = request.final_after(finality.clone()).timeout(self.timeout).await?.values;
            Ok::<Vec<_>, Error>(opened.into_iter().map(|opened| opened.value).collect())
        };
        let net = async {
            let net = open(&[granted[NET]]).await?[0];
            on_net(paid.run, Micros(net));
            Ok(net)
        };
        let others = [&granted[..NET], &granted[NET + 1..]].concat();
        // The net pay is still shown if the other amounts fail first.
        let (net, values): (Result<_, Error>, _) = tokio::join!(biased; net, open(&others));
        let (net, mut values) = (net?, values?);
        values.insert(NET, net);
        let split = |start: usize| Split::new(std::array::from_fn(|index| values[start + index]));
        let (balance, bonus_cents) = (values[6], values[13]);
        Ok(Payslip {
            run: paid.run,
            amounts: split(0),
            year_to_date: split(7),
            bonus_to_date: Micros::from_cents(bonus_cents),
            balance: Micros(balance),
        })
    }
}

fn is_of(run: Option<u32>) -> impl Fn(&Payroll::Paid) -> bool + Copy {
    move |paid| run.is_none_or(|run| run == paid.run)
}
