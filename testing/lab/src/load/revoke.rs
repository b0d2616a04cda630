//! An auditor is granted handles and has them revoked, and asks for them before, between and after.
//! It also keeps one other handle for ever, and asks for that together with one that can be revoked.
//!
//! Which of these requests the access list allows depends on how reorganizations order them, so the checker
//! decides that from the finalized ledger.

use std::sync::Arc;

use anyhow::Result;
use tokio::time::sleep;
use veilpay_chain::{Pending, SendError, Status, Tx};
use veilpay_protocol::{Handle, Identity};

use super::reading::PAUSE;
use crate::{
    apps::Workbench,
    context::LoadContext,
    fixtures::{Fixtures, pick_amount},
    indexer::Subject,
    measure::Class,
};

const HANDLES_IN_A_GRANT: usize = 2;
const GAS: u64 = 300_000;

/// Each has an auditor of its own, so that no other grant can be the reason for an answer.
struct Audit {
    ctx: Arc<LoadContext>,
    fixtures: Arc<Fixtures>,
    auditor: Identity,
    picks: Vec<u16>,
    handles: Vec<Handle>,
}

pub async fn play(ctx: Arc<LoadContext>, fixtures: Arc<Fixtures>, index: usize) -> Result<()> {
    let mut rng = ctx.population.rng(&format!("revoke/{index}"));
    for due_s in ctx.population.scenario.revokes[index].due_times_s() {
        ctx.until(due_s).await;
        let picks: Vec<u16> = (0..HANDLES_IN_A_GRANT).map(|_| pick_amount(&mut rng)).collect();
        let handles = picks.iter().map(|&pick| fixtures.amounts[usize::from(pick)]).collect();
        let auditor = Identity::generate(&mut rand::thread_rng());
        ctx.spawn(Audit { ctx: ctx.clone(), fixtures: fixtures.clone(), auditor, picks, handles }.run());
    }
    Ok(())
}

impl Audit {
    async fn run(self) -> Result<()> {
        let (ctx, owner, workbench) = (&self.ctx, self.ctx.population.owner(), self.fixtures.apps.workbench);
        let (auditor, picks) = (self.auditor.address(), self.picks.clone());
        self.ask_without_a_grant().await?;

        let pick = self.kept_pick();
        ctx.send(&owner, Tx::call(workbench, &Workbench::grantForeverCall { auditor, pick }).gas(GAS)).await;
        let grant = Tx::call(workbench, &Workbench::grantCall { auditor, picks: picks.clone() }).gas(GAS);
        let grant = ctx.send(&owner, grant.once()).await;
        match grant.included().await {
            Ok(_) => {
                self.ask_for_both_kinds();
                self.ask_with(&grant).await;
            }
            Err(SendError::Dropped) => {}
            Err(error) => return Err(error.into()),
        }

        let revocation = Tx::call(workbench, &Workbench::revokeCall { auditor, picks }).gas(GAS);
        ctx.send(&owner, revocation).await.included().await?;
        self.ask_without_a_grant().await
    }

    /// The amount that is granted for ever.
    fn kept_pick(&self) -> u16 {
        (0..).find(|pick| !self.picks.contains(pick)).expect("a grant has few handles")
    }

    /// In either order, and neither may go the direct way.
    fn ask_for_both_kinds(&self) {
        let (revocable, kept) = (self.handles[0], self.fixtures.amounts[usize::from(self.kept_pick())]);
        for handles in [[revocable, kept], [kept, revocable]] {
            let (ctx, request) = (self.ctx.clone(), self.ctx.request_on_ledger(&self.auditor, &handles));
            ctx.probe_revocable(&self.auditor, &handles);
            self.ctx.spawn(async move {
                ctx.answer(request).await;
                Ok(())
            });
        }
    }

    /// Through a gateway, and straight to the ledger. Returns once the one is refused and the other in a block.
    async fn ask_without_a_grant(&self) -> Result<()> {
        let ctx = &self.ctx;
        let direct = ctx.request_on_ledger(&self.auditor, &self.handles);
        let submitted = ctx.submit_directly(&ctx.population.bad_sender(), &direct).await;
        let (of, pending) = (ctx.clone(), submitted.clone());
        ctx.spawn(async move {
            // A reorganization may have moved it to where it is allowed, and then it is owed its answer.
            pending.finalized().await?;
            of.answer(direct).await;
            Ok(())
        });
        ctx.answer(ctx.request(&self.auditor, &self.handles)).await;
        Ok(submitted.included().await.map(drop)?)
    }

    /// Returns as soon as a block allows the request, so that the revocation comes before the answer does.
    async fn ask_with(&self, grant: &Pending) {
        let ctx = &self.ctx;
        let wait = ctx.waits.begin(Class::Audit, ctx.now_s());
        while grant.status() != Status::Dropped {
            let request = ctx.request_on_ledger(&self.auditor, &self.handles);
            ctx.probe_revocable(&self.auditor, &self.handles);
            let allowed = self.fixtures.indexer.sightings.watch(Subject::Request(request.id()));
            let of = ctx.clone();
            let mut answer = Box::pin(async move { of.answer(request).await });
            let is_answered = tokio::select! {
                is_answered = &mut answer => is_answered,
                _ = allowed.seen() => {
                    let of = ctx.clone();
                    return ctx.spawn(async move {
                        match answer.await {
                            true => of.waits.end(wait, of.now_s()),
                            false => of.waits.withdraw(wait),
                        }
                        Ok(())
                    });
                }
            };
            if is_answered {
                return ctx.waits.end(wait, ctx.now_s());
            }
            sleep(PAUSE).await;
        }
        ctx.waits.withdraw(wait);
    }
}
