//! Notices an operator that answers the roll call, and lists no votes on payslips as the others do.
//!
//! It only informs. An operator that has finished a backlog long before the others looks the same.

use super::Attendance;
use super::values::GRACE_MS;

/// Operators work through a backlog at their own pace, so one that has listed is given this long.
const PATIENCE_MS: u64 = 300_000;

/// Who has a stream on which it lists its votes on marked values, and uses it.
pub struct Listing {
    quorum: usize,
    /// By seat. `None` without a stream.
    streams: Vec<Option<Stream>>,
}

#[derive(Clone, Copy)]
struct Stream {
    listed_at_ms: Option<u64>,
    /// It should have listed again by the time that a quorum does so after this.
    due_ms: u64,
}

impl Listing {
    pub fn new(seats: usize, quorum: usize) -> Self {
        Self { quorum, streams: vec![None; seats] }
    }

    pub fn on_stream(&mut self, seat: usize, is_open: bool, now_ms: u64) {
        self.streams[seat] = is_open.then_some(Stream { listed_at_ms: None, due_ms: now_ms + GRACE_MS });
    }

    pub fn on_list(&mut self, seat: usize, now_ms: u64) {
        self.streams[seat] = Some(Stream { listed_at_ms: Some(now_ms), due_ms: now_ms + PATIENCE_MS });
    }

    /// Adds what it knows to what the roll call has found.
    pub fn amend(&self, attendance: &mut [Attendance]) {
        let mut times = Vec::from_iter(self.streams.iter().flatten().filter_map(|it| it.listed_at_ms));
        times.sort_unstable_by(|a, b| b.cmp(a));
        let quorum_at_ms = times.get(self.quorum - 1).copied();
        for (found, stream) in attendance.iter_mut().zip(&self.streams) {
            *found = match (*found, stream) {
                // A proxy may pass calls and drop streams.
                (Attendance::Voting | Attendance::Silent, None) => Attendance::Unreached,
                (Attendance::Voting, Some(stream)) if quorum_at_ms > Some(stream.due_ms) => {
                    Attendance::Silent
                }
                (found, _) => found,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Attendance::{Silent, Unreached, Voting};

    #[test]
    fn an_operator_that_answers_only_the_roll_call_is_silent_once_a_quorum_has_listed_without_it() {
        let mut listing = Listing::new(5, 3);
        let shown = |listing: &Listing| {
            let mut attendance = [Voting; 5];
            listing.amend(&mut attendance);
            attendance
        };
        (0..4).for_each(|seat| listing.on_stream(seat, true, 0));
        (0..2).for_each(|seat| listing.on_list(seat, 60_000));
        assert_eq!(shown(&listing), [Voting, Voting, Voting, Voting, Unreached]);
        listing.on_list(2, 60_000);
        assert_eq!(shown(&listing), [Voting, Voting, Voting, Silent, Unreached]);
        listing.on_stream(4, true, 70_000);
        listing.on_list(3, 70_000);
        assert_eq!(shown(&listing), [Voting; 5], "a newcomer owes nothing from before its time");
    }
}
