//! Which remote workers are alive, and which job each one has. There is no IO or clock here.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use veilpay_scheduler::{Job, JobId};

use super::Crew;

pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(250);
/// A worker that dies at the peak costs its jobs this long, which finality still hides.
const SILENT_FOR: Duration = Duration::from_millis(1500);
/// A job may take this, and four times the pad of itself and those before it, before it goes to another.
const GRACE: Duration = Duration::from_secs(2);
const GRACE_PER_STEP: Duration = Duration::from_millis(10);
/// How often a worker that beats but does not deliver is sent a probe, which is a job without steps.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// One spare job for this many threads keeps them busy during the round trip.
const THREADS_PER_SPARE: usize = 4;
/// With the spares, this must fit into a worker's queue.
const RESERVE_PER_THREAD: usize = 2;
/// A block that keeps fewer threads busy is taken in within 10 ms, which their spares outlast.
const LEAST_THREADS_FOR_RESERVE: usize = 100;

/// No real job has this id.
pub const PROBE: JobId = JobId::MAX;

/// Drawn anew by each process.
pub type WorkerId = u64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub worker: WorkerId,
    /// Zero from a worker that is leaving.
    pub threads: usize,
    pub cpu: Duration,
}

struct Member {
    heartbeat: Heartbeat,
    heard_at: Instant,
    /// A heartbeat does not show that a worker can work. So from when it joins or misses a deadline, and until it
    /// delivers, it is not counted and gets only probes.
    next_probe: Option<Instant>,
    /// Each with its pad and its deadline.
    jobs: BTreeMap<JobId, (Duration, Instant)>,
}

impl Member {
    fn threads(&self) -> usize {
        if self.next_probe.is_some() { 0 } else { self.heartbeat.threads }
    }

    fn room(&self) -> usize {
        self.threads() + self.threads().div_ceil(THREADS_PER_SPARE)
    }
}

pub struct Roster {
    max_slots: usize,
    members: BTreeMap<WorkerId, Member>,
    cpu: Duration,
}

impl Roster {
    pub fn new(max_slots: usize) -> Self {
        Self { max_slots, members: BTreeMap::new(), cpu: Duration::ZERO }
    }

    pub fn crew(&self) -> Crew {
        let threads: usize = self.members.values().map(Member::threads).sum();
        // With more threads than slots, a spare job would not wait but run.
        let (room, reserve) = if threads > self.max_slots {
            (self.max_slots, 0)
        } else {
            let reserve = if threads < LEAST_THREADS_FOR_RESERVE { 0 } else { RESERVE_PER_THREAD * threads };
            (self.members.values().map(Member::room).sum(), reserve)
        };
        Crew {
            workers: self.members.values().filter(|member| member.threads() > 0).count(),
            slots: threads.min(self.max_slots),
            room,
            reserve,
            cpu: self.cpu,
            is_led_by_another: false,
        }
    }

    /// Returns whether to send the worker a probe.
    pub fn heard(&mut self, heartbeat: Heartbeat, now: Instant) -> bool {
        let is_known = self.members.contains_key(&heartbeat.worker);
        let member = self.members.entry(heartbeat.worker).or_insert_with(|| {
            tracing::info!(worker = heartbeat.worker, threads = heartbeat.threads, "a worker joined");
            Member { heartbeat, heard_at: now, next_probe: Some(now), jobs: BTreeMap::new() }
        });
        self.cpu += heartbeat.cpu.saturating_sub(member.heartbeat.cpu);
        (member.heartbeat, member.heard_at) = (heartbeat, now);
        let Some(next_probe) = member.next_probe.as_mut().filter(|at| now >= **at) else { return false };
        *next_probe = now + PROBE_EVERY;
        if is_known {
            tracing::warn!(
                worker = heartbeat.worker,
                "a worker delivers nothing; does it hang, or is it of another release?"
            );
        }
        true
    }

    /// Gives the job to the least busy worker that has room.
    pub fn assign(&mut self, job: &Job, now: Instant) -> Option<WorkerId> {
        let has_room = |it: &&mut Member| it.jobs.len() < it.room() + RESERVE_PER_THREAD * it.threads();
        let with_room = self.members.values_mut().filter(has_room);
        let member = with_room.min_by_key(|member| 1000 * member.jobs.len() / member.threads())?;
        let pad = Duration::from_micros(job.pad_us());
        let longest = member.jobs.values().map(|&(pad, _)| pad).max().unwrap_or_default();
        let before = longest * (member.jobs.len() / member.threads()).max(1) as u32;
        let deadline = now + GRACE + GRACE_PER_STEP * job.steps.len() as u32 + 4 * (before + pad);
        member.jobs.insert(job.id, (pad, deadline));
        Some(member.heartbeat.worker)
    }

    /// Returns whether the job was still this worker's.
    pub fn delivered(&mut self, worker: WorkerId, job: JobId) -> bool {
        self.members.get_mut(&worker).is_some_and(|member| {
            member.next_probe = None;
            member.jobs.remove(&job).is_some()
        })
    }

    /// Gives up the jobs that are overdue, and all those of workers that fell silent.
    pub fn sweep(&mut self, now: Instant) -> Vec<JobId> {
        let mut lost = Vec::new();
        for (worker, member) in self.members.extract_if(.., |_, member| now > member.heard_at + SILENT_FOR) {
            tracing::warn!(worker, jobs = member.jobs.len(), "a worker is gone");
            lost.extend(member.jobs.into_keys());
        }
        for member in self.members.values_mut() {
            for (job, _) in member.jobs.extract_if(.., |_, (_, deadline)| now > *deadline) {
                member.next_probe = Some(now + PROBE_EVERY);
                lost.push(job);
            }
        }
        lost
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::{B256, Handle, Operation};
    use veilpay_scheduler::Step;

    use super::*;

    fn job(id: JobId) -> Job {
        Job { id, operands: Vec::new(), steps: Vec::new() }
    }

    fn beat(worker: WorkerId, threads: usize) -> Heartbeat {
        Heartbeat { worker, threads, cpu: Duration::ZERO }
    }

    fn join(roster: &mut Roster, heartbeat: Heartbeat, now: Instant) {
        assert!(roster.heard(heartbeat, now), "it is probed at once");
        roster.delivered(heartbeat.worker, PROBE);
    }

    #[test]
    fn only_a_delivery_makes_a_worker_count_at_first_and_after_a_missed_deadline() {
        let (mut roster, mut now) = (Roster::new(8), Instant::now());
        for _ in 0..2 {
            for _ in 0..3 {
                now += PROBE_EVERY;
                assert!(roster.heard(beat(1, 1), now) && !roster.heard(beat(1, 1), now));
                assert!(roster.sweep(now).is_empty());
                assert_eq!((roster.crew(), roster.assign(&job(7), now)), (Crew::default(), None));
            }
            roster.delivered(1, PROBE);
            assert_eq!((roster.crew().workers, roster.assign(&job(7), now)), (1, Some(1)));
            now += 2 * GRACE;
            assert!(!roster.heard(beat(1, 1), now));
            assert_eq!(roster.sweep(now), [7]);
        }
    }

    #[test]
    fn a_worker_that_beats_but_hangs_loses_its_job_and_gets_no_more() {
        let (mut roster, start) = (Roster::new(8), Instant::now());
        join(&mut roster, beat(1, 1), start);
        assert_eq!(roster.assign(&job(7), start), Some(1));

        let later = start + 2 * GRACE;
        roster.heard(beat(1, 1), later);
        assert_eq!(roster.sweep(later), [7]);
        assert_eq!(roster.assign(&job(8), later), None);
        assert!(!roster.delivered(1, 7), "the job was already given up");
        assert_eq!(roster.assign(&job(8), later), Some(1));
    }

    #[test]
    fn no_more_jobs_can_run_than_the_operator_has_slots() {
        let (mut roster, now) = (Roster::new(12), Instant::now());
        join(&mut roster, beat(1, 8), now);
        assert_eq!((roster.crew().slots, roster.crew().room), (8, 10));
        join(&mut roster, beat(2, 8), now);
        assert_eq!((roster.crew().slots, roster.crew().room), (12, 12));
        join(&mut roster, beat(3, 100), now);
        assert_eq!((roster.crew().room, roster.crew().reserve), (12, 0));
    }

    #[test]
    fn a_worker_takes_the_reserve_too_and_has_time_for_all_that_is_ahead_of_each_job() {
        let (mut roster, now) = (Roster::new(100), Instant::now());
        join(&mut roster, beat(1, 100), now);
        let step = Step { result: Handle(B256::ZERO), operation: Operation::Constant(0), pad_us: 1_000_000 };
        let taken = (0..).map_while(|id| roster.assign(&Job { steps: vec![step.clone()], ..job(id) }, now));
        assert_eq!((taken.count(), roster.crew().room + roster.crew().reserve), (325, 325));
        let later = now + Duration::from_secs(16);
        roster.heard(beat(1, 100), later);
        assert_eq!(roster.sweep(later), Vec::from_iter(0..300));
    }
}
