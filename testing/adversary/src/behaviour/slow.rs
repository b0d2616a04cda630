//! A `slow` node's operations take four times as long, and all that it sends arrives five seconds late. A `late` one
//! computes at full speed, and only its callers hear it late, by nine seconds.

use std::time::Duration;

use tokio::time::Instant;
use veilpay_scenario::Pad;

use crate::conduct::Conduct;
use crate::relay::Link;

const SLOW_BY: Duration = Duration::from_secs(5);
const LATE_BY: Duration = Duration::from_secs(9);
const FACTOR: f64 = 4.0;

/// When bytes that the node sends now may be delivered.
pub fn arrival(conduct: Conduct, link: Link) -> Option<Instant> {
    let late = (conduct.late && link == Link::Inward).then_some(LATE_BY);
    late.or(conduct.slow.then_some(SLOW_BY)).map(|delay| Instant::now() + delay)
}

pub fn pad(normal: Pad) -> Pad {
    Pad {
        add_ms: normal.add_ms * FACTOR,
        mul_ms: normal.mul_ms * FACTOR,
        input_ms: normal.input_ms * FACTOR,
        ..normal
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_callers_hear_a_late_node_late() {
        let delays_s = |conduct| {
            let before = Instant::now();
            [Link::Inward, Link::Outward, Link::OperatorToLedger]
                .map(|link| arrival(conduct, link).map(|at| (at - before).as_secs()))
        };
        let late = Conduct { late: true, ..Conduct::default() };
        assert_eq!(delays_s(late), [Some(9), None, None]);
        assert_eq!(delays_s(Conduct { slow: true, ..late }), [Some(9), Some(5), Some(5)]);
    }
}
