//! What the header of a column announces.

use super::{
    Field,
    header::simplified,
    table::clipped,
    units::CURRENCY,
    vocabulary::{Sense, has_sense, sense},
    words::{has_any, has_only, is_among, words},
};

/// A header that ends in one of these words announces numbers that are no money.
const IDENTIFIERS: &str = "id no nr num number code ref reference";
/// These do so unless the header also has a quantity, as `Commission Call Center` does.
const LABELS: &str = "zip postcode ssn tin ein iban dept department center centre grade badge initials";
/// Under these, a phone number or `1 Mill Lane` is in its place, but a lone 50 may be an allowance or a tax.
const PLACES: &str =
    "phone mobile tel telephone fax address street city email team division location office title position";
/// These do so only as the whole header, since `Hours this month` is none.
const WHOLE_LABELS: &str = "employee worker run batch page";
const QUANTITIES: [&str; 9] =
    ["salary", "limit", "bonus", "hours", "commission", "overtime", "amount", "total", "allowance"];
/// Dates under these are not those of the pay.
pub(super) const OTHER_TIMES: &str =
    "birth hire hired joined joining probation notice review anniversary vesting leave";
/// Dates under any other unknown header are doubted too, but only if some lines have none.
const LEAVING: &str = "termination terminated term termed separation separated leaving leaver left exit resignation \
    resigned dismissal dismissed austritt austrittsdatum sortie baja";
/// Any other word makes it another date, as in `Term start`.
const BESIDE_LEAVING: &str =
    "last final leave day date dt fecha de of on effective work working worked employment employed employee";
const REMARKS: &str = "reason description note notes comment comments remark remarks memo instruction instructions message bemerkung \
    bemerkungen anmerkung kommentar hinweis notiz remarque remarques commentaire nota notas comentario comentarios \
    observaciones observações opmerking";

/// What a date in a worker's line is the date of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dated {
    /// The days that are paid for, or one end of them.
    Period,
    /// Of the period, or of the employment.
    Start,
    End,
    Payday,
    /// A column `Date`, which is the payday if all lines have the same.
    Unnamed,
    /// A month, which may be given by its number.
    Month,
    Year,
    /// The worker's first day.
    Joined,
    /// The worker's last day.
    Left,
}

/// What a header announces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Salary,
    Quantity,
    /// Such as `Employee ID` or `File #`.
    Label,
    /// Such as `Phone` or `Home address`.
    Place,
    Name,
    Date(Dated),
    Currency,
    /// A yes or a no, such as `Approved`.
    Approval,
    /// Addresses that are not meant to be paid, such as `Old wallet`.
    OtherParty,
    Unknown,
}

impl Role {
    pub fn of(header: &str) -> Self {
        let header = without_occasion(clipped(header, 100));
        let lower = simplified(header);
        let last = words(header).next_back().unwrap_or_default();
        let is_quantity = QUANTITIES.iter().any(|it| lower.contains(it)) || has_any(header, "rate");
        let has_days = ["period", "month", "week"].iter().any(|it| lower.contains(it));
        match &*lower {
            _ if Field::Salary.is_called(&lower) => Self::Salary,
            _ if is_among(lower.trim_end_matches("code"), CURRENCY) => Self::Currency,
            _ if is_among(
                &lower,
                "paycurrency paymentcurrency payoutcurrency salarycurrency bonuscurrency",
            ) =>
            {
                Self::Currency
            }
            _ if words(header).next().is_some_and(|it| is_among(it, REMARKS))
                && !is_among(last, IDENTIFIERS) =>
            {
                Self::Unknown
            }
            _ if is_among(last, IDENTIFIERS) || ["#", "Id", "eID"].iter().any(|it| header.ends_with(it)) => {
                Self::Label
            }
            "paydate" | "paymentdate" | "payrolldate" | "checkdate" | "chequedate" | "payday" | "paidon"
            | "datepaid" => Self::Date(Dated::Payday),
            "date" => Self::Date(Dated::Unnamed),
            "month" | "paymonth" | "payrollmonth" => Self::Date(Dated::Month),
            "year" | "taxyear" | "payyear" => Self::Date(Dated::Year),
            "start" | "startdate" | "begindate" | "from" | "fromdate" | "datefrom" | "von" | "desde"
            | "du" => Self::Date(Dated::Start),
            "end" | "enddate" | "to" | "todate" | "dateto" | "through" | "until" | "bis" | "hasta" | "au" => {
                Self::Date(Dated::End)
            }
            _ if has_days
                && !has_any(header, OTHER_TIMES)
                && (!is_quantity || is_among(last, "period month week")) =>
            {
                Self::Date(Dated::Period)
            }
            _ if is_quantity => Self::Quantity,
            _ if has_any(
                header,
                "token contract manager approver old previous recovery backup sender employer firm",
            ) && has_any(header, "address wallet") =>
            {
                Self::OtherParty
            }
            _ if is_among(last, LABELS) || is_among(&lower, WHOLE_LABELS) => Self::Label,
            _ if is_among(last, PLACES) || lower.starts_with("address") => Self::Place,
            _ if is_among(
                lower.trim_end_matches('?'),
                "approved approve approval pay topay payable include included eligible active",
            ) =>
            {
                Self::Approval
            }
            _ => Self::Unknown,
        }
    }
}

/// How the words in a column are to be taken.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Speech {
    /// Under `Notes`, they are said of the line.
    Remarks,
    /// Under `Payment status` or `Action`, they say whether it counts.
    Statuses,
    /// Under `Job` or `Union member`, they describe the worker.
    Labels,
    /// The header does not tell. They are remarks if only some lines have any.
    Unknown,
}

impl Speech {
    pub fn of(header: &str) -> Self {
        let is_of_pay = words(header).all(|it| {
            matches!(sense(it), Some(Sense::Subject | Sense::Neutral)) || is_among(it, "employee employment")
        });
        let is_aspect = has_any(header, "status action")
            || (has_any(header, "basis method") && has_sense(header, Sense::Subject));
        match () {
            _ if has_any(header, REMARKS) => Self::Remarks,
            _ if is_of_pay && is_aspect => Self::Statuses,
            _ if has_sense(header, Sense::Plain) || names_others(header) => Self::Labels,
            _ => Self::Unknown,
        }
    }
}

/// Whether it announces other people than the workers, such as `Reports to`.
pub(super) fn names_others(header: &str) -> bool {
    words(header).next_back().is_some_and(|it| is_among(it, "by to"))
        || has_any(
            header,
            "manager supervisor approver reviewer lead mentor buddy referrer referred contact spouse",
        )
}

/// Whether its dates are those on which people were let go, or resigned.
pub(super) fn names_leaving(header: &str) -> bool {
    let says_leaving = has_any(header, LEAVING)
        || (has_any(header, "last final") && has_any(header, "day"))
        || simplified(header) == "leavedate";
    says_leaving && words(header).all(|it| is_among(it, LEAVING) || is_among(it, BESIDE_LEAVING))
}

pub(super) fn names_joining(header: &str) -> bool {
    has_any(header, "hire hired joined joining") && has_only(header, "hire hired joined joining date of on")
}

/// Whether its dates end contracts, which a newcomer may well have.
pub(super) fn names_expiry(header: &str) -> bool {
    has_any(header, "end ends ended") && has_any(header, "contract employment")
}

/// `Skip this month?` asks what `Skip` does, and announces no date.
pub(super) fn without_occasion(header: &str) -> &str {
    let at = header.to_ascii_lowercase().rfind(" this ");
    at.filter(|&at| has_only(&header[at..], "this month week period run time"))
        .map_or(header, |at| &header[..at])
}
