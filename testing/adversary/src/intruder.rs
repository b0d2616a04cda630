//! Streams to key nodes, for those who go around the gateways. They keep within their credit, since a stream that
//! does not is closed before its wants are looked at.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use veilpay_node::{Inbox, Outbox, Peer};
use veilpay_protocol::stream::{Shares, Want, WantShares};
use veilpay_protocol::{Class, PerClass, RequestId};

const RECONNECT_PAUSE: Duration = Duration::from_millis(300);
/// Wants that may wait for credit. Beyond that the oldest gives way.
const BACKLOG: usize = 256;

/// How many wants the test rig itself has sent to key nodes. Clones count together.
#[derive(Clone, Debug, Default)]
pub struct RigAsks(Arc<AtomicU64>);

impl RigAsks {
    pub fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// One stream, and the credit that it has left.
pub(crate) struct ShareStream {
    outbox: Outbox<WantShares>,
    inbox: Inbox<Shares>,
    credit: i64,
    asks: RigAsks,
}

impl ShareStream {
    pub async fn open(key_node: &Peer, class: Class, asks: &RigAsks) -> Option<Self> {
        let (outbox, inbox) = key_node.subscribe(class).await.ok()?;
        Some(Self { outbox, inbox, credit: 0, asks: asks.clone() })
    }

    /// Adds as many of `wants` as there is credit for. `None` once the stream has ended.
    pub async fn send(
        &mut self,
        cancel: Vec<RequestId>,
        mut wants: impl FnMut() -> Option<Want>,
    ) -> Option<()> {
        let mut message = WantShares { cancel, add: Vec::new() };
        while self.credit > 0
            && let Some(want) = wants()
        {
            self.credit = self.credit.saturating_sub_unsigned(want.credit());
            message.add.push(want);
        }
        let added = message.add.len() as u64;
        if message != WantShares::default() {
            self.outbox.send(message).await.then_some(())?;
        }
        self.asks.0.fetch_add(added, Ordering::Relaxed);
        Some(())
    }

    pub async fn recv(&mut self) -> Option<Shares> {
        let push = self.inbox.recv().await?;
        self.credit = self.credit.saturating_add_unsigned(push.credit);
        Some(push)
    }
}

/// Keeps one stream open to one key node, until it is dropped.
struct Intruder {
    messages: mpsc::Sender<WantShares>,
    _task: AbortOnDropHandle<()>,
}

impl Intruder {
    pub fn start(
        key_node: Peer,
        class: Class,
        asks: RigAsks,
        mut on_answer: impl FnMut(RequestId) + Send + 'static,
    ) -> Self {
        let (messages, mut queued) = mpsc::channel(BACKLOG);
        let task = tokio::spawn(async move {
            loop {
                if let Some(stream) = ShareStream::open(&key_node, class, &asks).await {
                    converse(stream, &mut queued, &mut on_answer).await;
                }
                sleep(RECONNECT_PAUSE).await;
            }
        });
        Self { messages, _task: AbortOnDropHandle::new(task) }
    }

    /// It never waits. What a key node that is away has no room for is lost.
    pub fn send(&self, message: WantShares) {
        _ = self.messages.try_send(message);
    }
}

async fn converse(
    mut stream: ShareStream,
    queued: &mut mpsc::Receiver<WantShares>,
    on_answer: &mut impl FnMut(RequestId),
) -> Option<()> {
    let mut backlog = VecDeque::new();
    loop {
        let cancel = tokio::select! {
            push = stream.recv() => {
                push?.answers.iter().for_each(|&(id, _)| on_answer(id));
                Vec::new()
            }
            message = queued.recv() => {
                let WantShares { cancel, add } = message?;
                backlog.extend(add);
                backlog.drain(..backlog.len().saturating_sub(BACKLOG));
                cancel
            }
        };
        stream.send(cancel, || backlog.pop_front()).await?;
    }
}

/// One stream of each class to each key node.
pub struct Intruders(PerClass<Vec<Intruder>>);

impl Intruders {
    /// `on_answer` is told which key node answered which request.
    pub fn start(
        key_nodes: &[Peer],
        asks: &RigAsks,
        on_answer: impl Fn(usize, RequestId) + Clone + Send + 'static,
    ) -> Self {
        Self(PerClass::new(|class| {
            let start = |(index, key_node): (usize, &Peer)| {
                let on_answer = on_answer.clone();
                Intruder::start(key_node.clone(), class, asks.clone(), move |id| on_answer(index, id))
            };
            key_nodes.iter().enumerate().map(start).collect()
        }))
    }

    pub fn send(&self, class: Class, message: &WantShares) {
        self.0[class].iter().for_each(|intruder| intruder.send(message.clone()));
    }

    pub fn send_to(&self, key_node: usize, class: Class, message: WantShares) {
        self.0[class][key_node].send(message);
    }
}
