//! Advances against a credit limit, from honest workers and from cheats.

use std::{collections::HashMap, sync::Arc, time::Duration};

use alloy_sol_types::SolCall;
use anyhow::{Context, Result, bail};
use rand::Rng;
use tokio::{
    sync::{Mutex, OnceCell},
    time::{sleep, timeout_at},
};
use veilpay_chain::{Pending, RpcError, SendError, Status, Tag};
use veilpay_client::carry_inputs;
use veilpay_payroll_client::{
    Claim,
    abi::{Contract, Credit::AdvanceRequest},
    bindings,
};
use veilpay_payroll_rules::{Cents, Rate};
use veilpay_protocol::{Handle, Identity, abi::Committees::UnknownSigner};

use crate::{apps, context::LoadContext, fixtures::Fixtures, measure::Class, prover::Destination};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A draw may go stale because a pay restores the headroom. More failures than pays can explain are an error.
const SPARE_ATTEMPTS: usize = 16;
/// Enough for a draw, its settlement and their checkpoint to become final, one after another.
const LAST_CALL_BLOCKS: u64 = 30;

#[derive(Clone, Copy, Debug)]
enum Conduct {
    Honest,
    OverTheLimit,
    /// Two draws, each of which the headroom covers, but not both.
    Racing,
}

/// A worker draws one advance at a time, since each names the headroom that the one before left.
struct Borrower {
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    identity: Arc<Identity>,
    to: Destination,
    salary_cents: u64,
    limit_cents: u64,
    net_rate: u16,
    /// What the worker knows of its own headrooms: the remainders that it encrypted.
    remainders: parking_lot::Mutex<HashMap<Handle, u64>>,
    turn: Mutex<()>,
    /// When the limit was proved to be covered.
    covered_at_s: OnceCell<f64>,
}

pub async fn play(ctx: Arc<LoadContext>, fixtures: Arc<Fixtures>) -> Result<()> {
    let population = &ctx.population;
    let borrower = |&index: &usize| {
        let worker = &population.workers[index];
        population.plays_firm(worker.firm).then(|| {
            Arc::new(Borrower {
                ctx: ctx.clone(),
                fixtures: fixtures.clone(),
                identity: worker.identity().clone(),
                to: Destination {
                    app: fixtures.apps.payrolls[worker.firm],
                    sender: bindings::worker(worker.identity().address()),
                },
                salary_cents: worker.salary_cents,
                limit_cents: worker.limit_cents.unwrap_or(0),
                net_rate: Rate::WHOLE.0 - population.firms[worker.firm].rates.iter().sum::<u16>(),
                remainders: Default::default(),
                turn: Mutex::default(),
                covered_at_s: OnceCell::new(),
            })
        })
    };
    let borrowers: Vec<_> = population.borrowers.iter().map(borrower).collect();
    let credits = population.scenario.credits.iter();
    let mut draws: Vec<_> = credits
        .flat_map(|credit| credit.stream().due_times_s().map(|due_s| (due_s, credit.over_limit_share)))
        .collect();
    draws.sort_by(|a, b| a.0.total_cmp(&b.0));

    let mut rng = population.rng("credit");
    for ((due_s, cheat_share), borrower) in draws.into_iter().zip(borrowers.iter().cycle()) {
        ctx.until(due_s).await;
        let cheat = if rng.r#gen() { Conduct::OverTheLimit } else { Conduct::Racing };
        let conduct = if rng.gen_bool(cheat_share) { cheat } else { Conduct::Honest };
        let appetite = rng.r#gen();
        borrower.iter().for_each(|borrower| ctx.spawn(borrower.clone().borrow(conduct, appetite, due_s)));
    }
    Ok(())
}

impl Borrower {
    /// `appetite` is the share of the headroom that is wanted.
    async fn borrow(self: Arc<Self>, conduct: Conduct, appetite: f64, due_s: f64) -> Result<()> {
        let share_of = |cents: u64| (cents as f64 * appetite) as u64;
        if let Conduct::Honest = conduct {
            return self.borrow_honestly(share_of, due_s).await;
        }
        self.covered_at_s.get_or_try_init(|| self.prove_cover()).await?;
        // With few workers, cheats that all waited their turn would still be sending when the run ends.
        let scenario = &self.ctx.population.scenario;
        let needed_s = (LAST_CALL_BLOCKS * scenario.ledger.block_ms) as f64 / 1e3;
        let last_call_s = (self.ctx.deadline_s - needed_s).max(scenario.last_due_s());
        let _turn = timeout_at(self.ctx.clock().instant(last_call_s), self.turn.lock()).await;
        let (credit, cents) = self.credit().await;
        // What a cheat gets is for the model to judge.
        let cheat = async |drawn, left| drop(self.draw(&credit, drawn, left, None).await);
        if let Conduct::Racing = conduct {
            let most = (cents / 2 + 1 + share_of(cents / 2)).min(cents);
            tokio::join!(cheat(most, cents - most), cheat(most, cents - most));
        } else {
            cheat(cents + 1 + share_of(cents), 0).await;
        }
        Ok(())
    }

    async fn borrow_honestly(&self, share_of: impl Fn(u64) -> u64, due_s: f64) -> Result<()> {
        let waits = &self.ctx.waits;
        let wait = waits.begin(Class::Credit, due_s);
        // The worker waits for the proof too, but no draw is due in a block before it.
        let due_s = due_s.max(*self.covered_at_s.get_or_try_init(|| self.prove_cover()).await?);
        for attempt in 0..self.ctx.population.scenario.pay.runs + SPARE_ATTEMPTS {
            let settled_at_s = async {
                let turn = self.turn.lock().await;
                self.repayment_funded().await;
                let (credit, cents) = self.credit().await;
                let (wanted, due_s) = (share_of(cents), (attempt == 0).then_some(due_s));
                let settlement = self.draw(&credit, wanted, cents - wanted, due_s).await?;
                drop(turn);
                self.last_included_s(settlement).await
            };
            match settled_at_s.await {
                Ok(at_s) => waits.end(wait, at_s),
                // A draw that a reorganization dropped never returns.
                Err(SendError::Dropped) => waits.withdraw(wait),
                Err(SendError::Reverted(_)) => continue,
                Err(error) => return Err(error.into()),
            }
            return Ok(());
        }
        bail!("the honest draws of {} are refused again and again", self.identity.address())
    }

    /// The present headroom, and the cents that it holds.
    async fn credit(&self) -> (Contract::creditOfReturn, u64) {
        let credit = self.view(Contract::creditOfCall { account: self.identity.address() }).await;
        let cents = self.remainders.lock().get(&Handle(credit.headroom)).copied();
        (credit, cents.unwrap_or(self.limit_cents))
    }

    /// After a pay has repaid a debt, nothing can be drawn until that pay is funded.
    async fn repayment_funded(&self) {
        let call = Contract::checkCreditCall { account: self.identity.address() };
        while let Err(RpcError::Reverted(revert)) = self.ctx.rpc().call(self.to.app, &call, Tag::Latest).await
            && revert.is::<Contract::RepaymentDue>()
        {
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn view<C: SolCall>(&self, call: C) -> C::Return {
        loop {
            if let Ok(answer) = self.ctx.rpc().call(self.to.app, &call, Tag::Latest).await {
                return answer;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Proves that the net salary covers the limit, as every worker must before its first draw. Gives the time.
    async fn prove_cover(&self) -> Result<f64> {
        let (ctx, to) = (&self.ctx, self.to);
        let account = self.identity.address();
        let record = self.view(Contract::workerOfCall { account }).await;
        let claim = Claim {
            account,
            pay: (record.salary, Cents(self.salary_cents)),
            limit: (record.worker.limit, Cents(self.limit_cents)),
            net_rate: self.net_rate,
            net: None,
        };
        let values = claim.values(carry_inputs).context("a cover has no carries")?;
        let values = values.into_iter().map(|(value, limbs)| (to, value, limbs)).collect();
        let inputs = self.fixtures.prover.inputs(values).await;
        let claimed = ctx.send(&self.identity, apps::call(to.app, &claim.call(inputs))).await;
        let receipt = claimed.included().await?;
        let event = receipt.logs.iter().find_map(apps::event::<Contract::CoverClaimed>);
        let check = Handle(event.expect("a claim that succeeds names its check").check);
        loop {
            let (_, signatures) = ctx.read_public(check, drop).await;
            let confirmation = apps::call(to.app, &Contract::confirmCoverCall { check: check.0, signatures });
            match ctx.send(&self.identity, confirmation).await.included().await {
                // The key nodes changed while it was on its way. A person would run the command again.
                Err(SendError::Reverted(revert)) if revert.is::<UnknownSigner>() => {}
                confirmed => return Ok(confirmed.map(|_| ctx.now_s())?),
            }
        }
    }

    /// Asks for an advance, has its check decrypted, and tries to settle it whatever the check says. Gives the
    /// settlement once it is in a block.
    async fn draw(
        &self,
        credit: &Contract::creditOfReturn,
        cents: u64,
        left_cents: u64,
        due_s: Option<f64>,
    ) -> Result<Pending, SendError> {
        let (ctx, prover) = (&self.ctx, &self.fixtures.prover);
        let (draw, remainder) =
            tokio::join!(prover.amount(self.to, cents), prover.amount(self.to, left_cents));
        self.remainders.lock().insert(remainder.handle, left_cents);
        self.fixtures.indexer.model.lock().drawing(draw.handle, cents);
        let request = AdvanceRequest {
            account: self.identity.address(),
            // Every draw is a new one, and so is its handle.
            idempotencyKey: draw.handle.0,
            creditVersion: credit.creditVersion,
            headroom: credit.headroom,
            draw: draw.bytes,
            remainder: remainder.bytes,
        };
        let tx = apps::call(self.to.app, &Contract::requestAdvanceCall { request }).once();
        let requested = match due_s {
            Some(due_s) => ctx.send_due(&self.identity, tx, due_s).await,
            None => ctx.send(&self.identity, tx).await,
        };

        let attested = async {
            let receipt = requested.included().await?;
            let event = receipt.logs.iter().find_map(apps::event::<Contract::AdvanceRequested>);
            let check = Handle(event.expect("a draw that succeeds names its check").check);
            Ok::<_, SendError>((check.0, ctx.read_public(check, drop).await.1))
        };
        let undone = async {
            requested.finalized().await?;
            std::future::pending().await
        };
        let (check, signatures) = tokio::select! { done = attested => done, failed = undone => failed }?;
        let settlement = ctx
            .send(&self.identity, apps::call(self.to.app, &Contract::settleAdvanceCall { check, signatures }))
            .await;
        settlement.included().await?;
        Ok(settlement)
    }

    /// When the settlement appeared in the block that became final.
    async fn last_included_s(&self, mut settlement: Pending) -> Result<f64, SendError> {
        let mut at_s = self.ctx.now_s();
        while let Some(status) = settlement.changed().await {
            if let Status::Included(_) = status {
                at_s = self.ctx.now_s();
            }
        }
        settlement.finalized().await.map(|_| at_s)
    }
}
