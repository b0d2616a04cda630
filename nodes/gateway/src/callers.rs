//! Where callers leave their calls for the pool, and find its news.
//!
//! The pool works in batches, and is locked for milliseconds at a time. Callers that waited for it would leave most
//! threads asleep. So calls and hang-ups wait here for its next poll, before which nothing would be sent anyway.

use std::net::IpAddr;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;
use veilpay_protocol::gateway::Problem;

use crate::pool::{Call, Progress, ReadKey, RequestPool};

/// The latest that is known of a request.
#[derive(Clone, Default)]
pub enum News {
    #[default]
    None,
    /// With the number of the pool's use that it stems from, since threads may pass each other on the way here.
    Open(u64, Progress),
    Refused(Problem),
}

#[derive(Default)]
pub struct Callers(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    news: HashMap<ReadKey, watch::Sender<News>>,
    arrived: Vec<(Call, IpAddr)>,
    /// Requests that have lost a caller.
    hung_up: Vec<ReadKey>,
}

impl Callers {
    /// The call's signature must be right. Also returns whether the request has another caller.
    pub fn join(&self, call: Call, address: IpAddr) -> (watch::Receiver<News>, bool) {
        let new = watch::Sender::default();
        let tables = &mut *self.0.lock();
        let callers = tables.news.entry(call.key).or_insert(new);
        let (is_copy, mut news) = (!callers.is_closed(), callers.subscribe());
        // A reader who comes back finds the answers that have gathered.
        news.mark_changed();
        tables.arrived.push((call, address));
        (news, is_copy)
    }

    /// The caller's receiver must have been dropped.
    pub fn hang_up(&self, id: ReadKey) {
        self.0.lock().hung_up.push(id);
    }

    /// Opens and closes requests in the pool. The result has the answers of those that were closed, which are slow to free.
    pub fn hand_to(&self, pool: &mut RequestPool, now_ms: u64) -> impl Sized + use<> {
        let (arrived, deserted) = {
            let Tables { news, arrived, hung_up } = &mut *self.0.lock();
            hung_up.retain(|id| news.get(id).is_none_or(watch::Sender::is_closed));
            let deserted: Vec<_> = hung_up.drain(..).map(|id| (id, news.remove(&id))).collect();
            // The others have hung up, or were refused with an earlier caller.
            arrived.retain(|(call, _)| news.contains_key(&call.key));
            (std::mem::take(arrived), deserted)
        };
        deserted.iter().for_each(|&(id, _)| pool.close(id));
        for (call, address) in arrived {
            pool.open(call, address, now_ms);
        }
        deserted
    }

    /// Call it before the pool is used again, or it could end the request's next call too.
    pub fn refuse(&self, id: ReadKey, problem: Problem) {
        let callers = self.0.lock().news.remove(&id);
        callers.inspect(|callers| drop(callers.send_replace(News::Refused(problem))));
    }

    /// Call it before the pool is used again. The result wakes the callers, which is slow, and may be run later.
    pub fn notify(&self, id: ReadKey, version: u64, progress: Progress) -> Option<impl FnOnce() + use<>> {
        let callers = self.0.lock().news.get(&id)?.clone();
        Some(move || {
            callers.send_if_modified(|news| {
                let is_new = match news {
                    News::None => true,
                    News::Open(known, before) if *known < version => progress.differs_from(before),
                    News::Open(..) | News::Refused(_) => return false,
                };
                *news = News::Open(version, progress);
                is_new
            });
        })
    }
}
