//! The thread between the coordinator and the [subscriptions](veilpay_scheduler::Subscriptions). It hashes results into
//! votes, and brings back what gateways have come to wait for. So the coordinator never waits for a stream's lock.

use std::{io, sync::Arc, time::Duration};

use crossbeam_channel::{Receiver, Sender};
use veilpay_protocol::{Block, Handle, Tier};
use veilpay_scheduler::{Computed, Demand};

use crate::Operator;

/// To wake a thread costs more than to hash a job's results.
const VOTE_EVERY: Duration = Duration::from_millis(5);
const QUEUED_NOTICES: usize = 4096;
/// Further demand waits in the subscriptions, which bound it.
const QUEUED_DEMAND: usize = 16;

pub enum Notice {
    Results(Vec<Computed>),
    /// The engine has taken it in.
    Block(Arc<Block>),
    Promoted(Vec<Handle>),
    /// It only has the demand looked at, as any other does too.
    Tick,
}

/// The thread ends with the sender.
pub fn spawn(operator: Arc<Operator>) -> io::Result<(Sender<Notice>, Receiver<Demand>)> {
    let (sender, notices) = crossbeam_channel::bounded(QUEUED_NOTICES);
    let (demanded, demand) = crossbeam_channel::bounded(QUEUED_DEMAND);
    std::thread::Builder::new().name("voter".into()).spawn(move || {
        let classes = || operator.subscriptions.iter();
        while let Ok(first) = notices.recv() {
            let mut votes = Vec::new();
            for notice in [first].into_iter().chain(notices.try_iter().take(QUEUED_NOTICES)) {
                match notice {
                    Notice::Results(results) => votes.extend(results.iter().map(Computed::vote)),
                    Notice::Block(block) => {
                        classes().for_each(|it| {
                            it.lock().on_block(block.batch(Tier::Covered).map(|it| it.result))
                        });
                    }
                    Notice::Promoted(handles) => {
                        classes().for_each(|it| it.lock().on_block(handles.iter().copied()))
                    }
                    Notice::Tick => {}
                }
            }
            for subscriptions in classes() {
                let mut subscriptions = subscriptions.lock();
                subscriptions.on_computed(&votes);
                let new = (!demanded.is_full()).then(|| subscriptions.take_demand());
                _ = new.filter(|new| *new != Demand::default()).map(|new| demanded.send(new));
            }
            std::thread::sleep(VOTE_EVERY);
        }
    })?;
    Ok((sender, demand))
}
