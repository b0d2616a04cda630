//! How many jobs wait at the workers, for the times when the coordinator hears of no result or hands out no job.
//!
//! Every such job delays more urgent ones that come later. So there are only enough for a pause as long as the recent
//! ones, which grow with the load, and when the machine is shared. A small operator has none.
//! There is no IO or clock here.

use std::{collections::VecDeque, time::Duration};

use veilpay_scheduler::LARGE_JOB_US;

use super::Crew;

/// The most that a job waits behind the reserve.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
const HALF_LIFE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Reserve {
    /// The longest recent pause, which fades.
    pause: Duration,
    /// The work of the newest jobs. Workers take jobs in order, so these are the ones that wait.
    waiting_us: VecDeque<u64>,
    total_us: u64,
}

impl Reserve {
    pub fn note_pause(&mut self, pause: Duration) {
        self.pause = self.pause.max(pause).min(LONGEST_PAUSE);
    }

    pub fn fade(&mut self, elapsed: Duration) {
        self.pause = self.pause.mul_f64(0.5_f64.powf(elapsed.div_duration_f64(HALF_LIFE)));
    }

    /// Whether to add to the jobs that are `out`.
    pub fn wants_job(&mut self, crew: &Crew, out: usize) -> bool {
        let started = self.waiting_us.len().saturating_sub(out.saturating_sub(crew.room));
        self.total_us -= self.waiting_us.drain(..started).sum::<u64>();
        let wanted_us = self.pause.as_micros() as u64 * crew.slots as u64;
        out < crew.room || out < crew.room + crew.reserve && self.total_us + LARGE_JOB_US <= wanted_us
    }

    pub fn note_job(&mut self, work_us: u64) {
        self.waiting_us.push_back(work_us);
        self.total_us += work_us;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many jobs of 100 ms are then out.
    fn fill(reserve: &mut Reserve, slots: usize, mut out: usize) -> usize {
        let crew = Crew { slots, room: slots, reserve: 4 * slots, ..Crew::default() };
        while reserve.wants_job(&crew, out) {
            reserve.note_job(100_000);
            out += 1;
        }
        out
    }

    #[test]
    fn the_reserve_follows_the_pauses_up_to_its_bounds() {
        let mut reserve = Reserve::default();
        assert_eq!(fill(&mut reserve, 1000, 0), 1000);
        reserve.note_pause(Duration::from_millis(50));
        assert_eq!(fill(&mut reserve, 1000, 1000), 1498);
        assert_eq!(fill(&mut reserve, 1000, 1200), 1498, "what has been used is replaced");
        reserve.note_pause(Duration::from_secs(60));
        assert_eq!(fill(&mut reserve, 1000, 0), 3498);
        assert!(!reserve.wants_job(&Crew { slots: 1000, room: 1000, reserve: 5, ..Crew::default() }, 1005));
        assert_eq!(fill(&mut reserve, 1, 0), 1, "nothing stands between a lone slot and a payslip");
        reserve.fade(10 * HALF_LIFE);
        assert_eq!(fill(&mut reserve, 1000, 0), 1000);
    }
}
