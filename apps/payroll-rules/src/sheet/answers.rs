//! Columns that ask whether a line is to count, and the answers that say no.

use super::{
    Time,
    header::simplified,
    table::clipped,
    words::{has_any, has_only, is_among, words},
};

/// These leave a question as it is. Any other word makes it another, such as `Overtime eligible` or `Paid leave`.
const FILLERS: &str = "y n yes no is be to ok on in for by this already flag status pay payment payroll payout \
    run bonus manager mgr supervisor hr finance cfo ceo final employee employment still";

/// What a header asks about each line.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Question {
    /// Such as `Approved (Y/N)`.
    Go,
    /// Such as `Hold` or `Already paid`.
    Stop,
    /// Such as `Paid in` or `Held by`, under which only a yes stops anything.
    MaybeStop,
    Status,
}

impl Question {
    pub fn of(header: &str) -> Option<Self> {
        let asks = |list| {
            has_any(header, list) && words(header).all(|it| is_among(it, list) || is_among(it, FILLERS))
        };
        match () {
            _ if asks(
                "hold held stop exclude excluded skip void cancelled canceled rejected paid do not",
            ) =>
            {
                let is_open = words(header).next_back().is_some_and(|it| is_among(it, "in by on to for"));
                Some(if is_open { Self::MaybeStop } else { Self::Stop })
            }
            _ if has_any(header, "approved approve approval authorized authorised")
                || asks("payable include included eligible active employed") =>
            {
                Some(Self::Go)
            }
            _ if asks("status") => Some(Self::Status),
            _ => asks("pay ok").then_some(Self::Go),
        }
    }

    /// A newcomer's status may well be `Pending`, and a payment's may not.
    pub fn is_against(self, answer: &str, is_payment: bool) -> bool {
        match self {
            Self::Go => {
                is_no(answer) || answer == "0" || begins_with(answer, "no not false pending awaiting")
            }
            Self::Stop => {
                !(is_no(answer)
                    || has_only(answer, "0 00 n a none nil ok unpaid due")
                    || begins_with(answer, "no not")
                    || Time::in_title(answer).is_some())
            }
            Self::MaybeStop => is_yes(answer) || (is_payment && is_among(answer, "paid")),
            Self::Status => {
                is_payment
                    && begins_with(
                        answer,
                        "paid processed transferred sent already pending awaiting held inactive terminated left",
                    )
            }
        }
    }
}

fn begins_with(text: &str, list: &str) -> bool {
    words(text).next().is_some_and(|it| is_among(it, list))
}

pub(super) fn is_yes(text: &str) -> bool {
    is_among(text, "y x true 1 ✓ ✔ ☑ ✅ ja oui sí sì si sim wahr vrai") || begins_with(text, "yes")
}

pub(super) fn is_no(text: &str) -> bool {
    is_among(text, "n no false ✗ ✘ ❌ ☐ nein non não nee nej falsch faux")
}

/// Whether a cell says so under any header.
pub(super) fn says_to_wait(text: &str) -> bool {
    const PHRASES: &str = "hold onhold donotpay don'tpay notapproved unapproved rejected declined denied cancelled \
        canceled void voided skip exclude excluded pendingapproval";
    let is_in_sentence = || {
        let text = clipped(text, 300).to_ascii_lowercase();
        ["do not pay", "don't pay", "don’t pay", "already paid", "not approved"]
            .iter()
            .any(|it| text.contains(it))
            || text.starts_with("on hold")
    };
    ((4..20).contains(&text.len()) && is_among(&simplified(text), PHRASES))
        || (text.len() > 8 && is_in_sentence())
}
