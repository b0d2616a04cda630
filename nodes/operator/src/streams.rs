//! The streams on which gateways wait for this operator's votes, and key nodes get those on marked values.

use std::{io, sync::Arc, time::Duration, time::Instant};

use axum::Router;
use bytes::Bytes;
use tokio::sync::broadcast;
use tokio::time::{MissedTickBehavior, interval};
use veilpay_node::{Account, Refusal, Subscriber, Subscribers, TimeShare};
use veilpay_protocol::{Class, Digest, Handle, PerClass, Seat, SignedVotes, Vote, stream::WantResults};
use veilpay_scheduler::{MustClose, SubscriptionId};

use crate::Operator;

/// Each batch costs a signature here and a check of it there, so new results are sent no more often than this.
const BATCH_EVERY: Duration = Duration::from_millis(100);
/// A stream that falls this many rounds behind is closed. Gateways bring its key node what that has missed.
const MAX_ROUNDS_BEHIND: usize = 256;
const STREAMS_OF_STRANGERS: usize = 16;
/// Several processes may serve in one gateway's name.
const STREAMS_OF_A_GATEWAY: usize = 4;

/// The lists that were signed at one tick. With none, it only says that some subscribers have votes of their own.
type Round = Arc<[SignedVotes]>;

/// Each class has its own threads and accounts, so a gateway that has overdrawn one is still served the others.
pub fn router(operator: Arc<Operator>, scale: u32) -> Router {
    let shares = PerClass::new(|class| {
        TimeShare::new(class.name(), 1 + scale as usize, move |seat| match (class, seat) {
            (Class::Awaited, Some(Seat::Gateway(_))) => 10 * scale,
            (Class::Covered, Some(Seat::Gateway(_))) => 25 * scale,
            _ => 1,
        })
    });
    let rounds = PerClass::new(|class| {
        let rounds = broadcast::Sender::new(MAX_ROUNDS_BEHIND);
        tokio::spawn(publish(operator.clone(), class, rounds.downgrade()));
        rounds
    });
    // An operator that is catching up takes streams too, so that it knows what to start on. It sends nothing.
    Subscribers::router(
        |seat| match seat {
            Some(Seat::Gateway(_)) => STREAMS_OF_A_GATEWAY,
            Some(_) => 1,
            None => STREAMS_OF_STRANGERS,
        },
        move || Ok(operator.clone()),
        move |operator, subscriber: Subscriber<_>| {
            let account = shares[subscriber.class].account(subscriber.caller);
            serve(operator, account, rounds[subscriber.class].subscribe(), subscriber)
        },
    )
}

/// Signs one class's lists, for as long as its streams are served.
async fn publish(operator: Arc<Operator>, class: Class, rounds: broadcast::WeakSender<Round>) {
    let (Operator { ctx, subscriptions, .. }, mut ticks) = (&*operator, interval(BATCH_EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let Some(rounds) = rounds.upgrade() else { return };
        let next_list = || ctx.is_serving().then(|| subscriptions[class].lock().next_list())?;
        let sign = |votes| SignedVotes::sign(&ctx.network, &ctx.identity, votes);
        let round: Round = std::iter::from_fn(next_list).map(sign).collect();
        if !round.is_empty() {
            operator.status.lock().note_push();
        } else if !subscriptions[class].lock().has_votes() {
            continue;
        }
        _ = rounds.send(round);
    }
}

async fn serve(
    operator: Arc<Operator>,
    account: Account,
    mut rounds: broadcast::Receiver<Round>,
    subscriber: Subscriber<WantResults>,
) {
    let Subscriber { caller, class, outbox, mut inbox, replaced } = subscriber;
    // A caller that is overdrawn must not pile up streams that wait to be closed at its expense.
    let Some(Ok(())) = replaced.run_until_cancelled(account.run(|| Ok(()))).await else { return };
    let id = operator.subscriptions[class].lock().open(caller.seat());
    let (stream, is_key_node) =
        (Stream { operator, class, id }, matches!(caller.seat(), Some(Seat::KeyNode(_))));
    let answer = async {
        loop {
            let taking_in = stream.clone();
            if let Some(votes) = inbox.recv_metered(&account, move |wants| taking_in.take_in(wants)).await? {
                outbox.send(votes).await.then_some(())?;
            }
        }
    };
    let push = async {
        loop {
            for list in rounds.recv().await.ok()?.iter().filter(|_| is_key_node) {
                outbox.send(list.clone()).await.then_some(())?;
            }
            outbox.fill(|| stream.next_votes());
        }
    };
    let _: Option<()> = tokio::select! {
        ended = answer => ended,
        ended = push => ended,
        () = replaced.cancelled() => None,
    };
    drop((outbox, inbox));
    let close = move || {
        stream.operator.subscriptions[class].lock().close(id);
        Ok(())
    };
    _ = account.run(close).await;
}

#[derive(Clone)]
struct Stream {
    operator: Arc<Operator>,
    class: Class,
    id: SubscriptionId,
}

impl Stream {
    /// Returns the votes that can go at once.
    fn take_in(&self, wants: WantResults) -> Result<Option<SignedVotes>, Refusal> {
        let subscriptions = &self.operator.subscriptions[self.class];
        // The store is read only afterwards, so a result that comes in between is found one way or the other.
        let changed = subscriptions.lock().change(self.id, wants);
        let unknown = changed.map_err(|MustClose| Refusal::bad_call("the stream wants too much"))?;
        // Other streams rely on this look-up, and would wait for ever if the operator carried on without it.
        let computed =
            votes(&self.operator, &unknown, |it| self.operator.store.value(it)).map_err(|error| {
                let refusal = Refusal::unavailable(&error);
                _ = self.operator.failures.try_send(error);
                refusal
            })?;
        subscriptions.lock().on_computed(&computed);
        Ok(if computed.is_empty() { None } else { self.next_votes() })
    }

    fn next_votes(&self) -> Option<SignedVotes> {
        let Operator { ctx, subscriptions, .. } = &*self.operator;
        let votes = ctx.is_serving().then(|| subscriptions[self.class].lock().next_votes(self.id))??;
        self.operator.status.lock().note_push();
        Some(SignedVotes::sign(&ctx.network, &ctx.identity, votes))
    }
}

/// This operator's votes on those of `handles` that `read` gives.
pub fn votes(
    operator: &Operator,
    handles: &[Handle],
    read: impl Fn(Handle) -> io::Result<Option<Bytes>>,
) -> io::Result<Vec<Vote>> {
    let (mut votes, now) = (Vec::new(), Instant::now());
    for &handle in handles {
        let read = || Ok(read(handle)?.map(|bytes| Digest::of(&bytes)));
        votes.extend(operator.digests.get(handle, now, read)?.map(|digest| Vote { handle, digest }));
    }
    Ok(votes)
}
