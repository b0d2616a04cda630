//! One read's part of a call to a gateway. A reader's first few reads travel alone, and any more share calls.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use veilpay_protocol::gateway::{
    Ask, DecryptCall, DecryptLine, DecryptUpdate, MAX_CALL_HANDLES, MAX_CALL_READS, Problem, ProblemKind,
    Stage,
};
use veilpay_protocol::{Read, SignedRequest};

use crate::gateways::{Reply, Route};
use crate::permits::ReadSession;
use crate::query::{Query, Way};

/// Far more than a read has stages and answers. Each line can cost its reader a verification.
const MAX_LINES: usize = 64;
/// While a session has no more reads than this open at gateways, each goes at once.
const READS_ALONE: usize = 8;
/// How long a further read waits for others to share its call.
const GATHERING: Duration = Duration::from_millis(2);
/// The lines that may wait for one read of a shared call, before the rest of the reply waits too.
const LINES_AHEAD: usize = 4;

/// What reads must have in common to share a call.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Terms {
    pub gateway: usize,
    pub skip: Vec<u8>,
    pub hedge: u8,
    /// The read is not for a payment that has just been made.
    pub can_wait: bool,
}

type Lines = mpsc::Sender<Result<DecryptLine, Problem>>;

/// One session's reads that are about to be sent.
#[derive(Default)]
pub(crate) struct Outbox {
    gathering: Mutex<HashMap<Terms, Vec<(Read, Lines)>>>,
    /// Each open [`Updates`] holds a clone.
    open: Arc<()>,
}

/// The lines about one read. The call is hung up when all its reads have dropped theirs.
pub(crate) struct Updates {
    source: Source,
    lines: usize,
    is_over: bool,
    _open: Option<Arc<()>>,
}

enum Source {
    Alone(Box<Reply>),
    Shared(mpsc::Receiver<Result<DecryptLine, Problem>>),
}

impl Updates {
    pub fn open(route: Route, query: &Query, terms: Terms) -> Self {
        let alone = |ask, terms: Terms| Source::Alone(Box::new(terms.call(&route, ask)));
        let (source, open) = match &query.way {
            Way::Ledger(signed) => (alone(Ask::Ledger(SignedRequest::clone(signed)), terms), None),
            Way::Direct(session) => {
                let (open, read) = (session.outbox.open.clone(), query.read.clone());
                // A gateway lets a payslip pass only in a call of its own.
                let may_be_payslip = !terms.can_wait && read.handles.len() == 1;
                let source = if may_be_payslip || Arc::strong_count(&open) <= 1 + READS_ALONE {
                    alone(session.ask(terms.gateway, vec![read]), terms)
                } else {
                    share_a_call(route, session, read, terms)
                };
                (source, Some(open))
            }
        };
        Self { source, lines: 0, is_over: false, _open: open }
    }

    /// `None` once the gateway has given all that it will.
    pub async fn next(&mut self) -> Result<Option<DecryptUpdate>, Problem> {
        let line = match &mut self.source {
            _ if self.is_over => None,
            Source::Alone(reply) => reply.next().await?,
            Source::Shared(lines) => lines.recv().await.transpose()?,
        };
        self.lines += 1;
        match line {
            None => Ok(None),
            _ if self.lines > MAX_LINES => Err(too_many_lines()),
            Some(DecryptLine::Problem(problem)) => Err(problem),
            Some(DecryptLine::Update(update)) => {
                self.is_over = update.stage == Stage::Ready;
                Ok(Some(update))
            }
        }
    }
}

impl Terms {
    fn call(self, route: &Route, ask: Ask) -> Reply {
        route.decrypt(&DecryptCall { ask, skip: self.skip, hedge: self.hedge }, self.can_wait)
    }
}

fn share_a_call(route: Route, session: &Arc<ReadSession>, read: Read, terms: Terms) -> Source {
    let (sender, lines) = mpsc::channel(LINES_AHEAD);
    let mut gathering = session.outbox.gathering.lock();
    let members = gathering.entry(terms.clone()).or_default();
    if members.is_empty() {
        tokio::spawn(send_gathered(route, session.clone(), terms));
    }
    members.push((read, sender));
    Source::Shared(lines)
}

async fn send_gathered(route: Route, session: Arc<ReadSession>, terms: Terms) {
    tokio::time::sleep(GATHERING).await;
    let mut members = session.outbox.gathering.lock().remove(&terms).unwrap_or_default();
    while !members.is_empty() {
        let count = fitting(members.iter().map(|(read, _)| read));
        let (reads, senders): (_, Vec<_>) = members.drain(..count).unzip();
        let reply = terms.clone().call(&route, session.ask(terms.gateway, reads));
        tokio::spawn(async move {
            let outcome = tokio::select! {
                outcome = hand_out(reply, &senders) => outcome,
                _ = join_all(senders.iter().map(Lines::closed)) => Ok(()),
            };
            if let Err(problem) = outcome {
                join_all(senders.iter().map(|sender| sender.send(Err(problem.clone())))).await;
            }
        });
    }
}

/// How many of these go in the next call.
fn fitting<'a>(reads: impl Iterator<Item = &'a Read>) -> usize {
    let mut named = 0;
    let fits = |read: &&Read| {
        named += read.grants.iter().chain([&read.handles]).map(Vec::len).sum::<usize>();
        named <= MAX_CALL_HANDLES
    };
    reads.take(MAX_CALL_READS).take_while(fits).count().max(1)
}

/// Gives each line to its read. An error ends them all.
async fn hand_out(mut reply: Reply, reads: &[Lines]) -> Result<(), Problem> {
    for _ in 0..=MAX_LINES * reads.len() {
        let Some(line) = reply.next().await? else { return Ok(()) };
        let read = match &line {
            DecryptLine::Update(update) => update.read,
            DecryptLine::Problem(problem) => problem.read.ok_or_else(|| problem.clone())?,
        };
        if let Some(lines) = reads.get(usize::from(read)) {
            _ = lines.send(Ok(line)).await;
        }
    }
    Err(too_many_lines())
}

fn too_many_lines() -> Problem {
    Problem::new(ProblemKind::Unavailable, "the reply has too many lines")
}
