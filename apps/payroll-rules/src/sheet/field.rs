//! What a column may hold, and the headers that say so.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use ts_rs::TS;

pub(super) const NAMES: &[Field] = &[Field::Name, Field::FirstName, Field::LastName];
/// The statuses of a leaver.
pub(super) const HAS_LEFT: &str = "dismissed owes terminated left resigned retired";

/// What a column may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/files.md describes each")]
pub enum Field {
    Address,
    Name,
    FirstName,
    LastName,
    Salary,
    Limit,
    Bonus,
    Note,
    Hours,
    Rate,
    Gross,
    Net,
    Federal,
    State,
    Social,
    Medicare,
    Retirement,
    Garnishment,
    Deductions,
    Reimbursement,
    StaffNumber,
    Status,
    EffectiveDate,
    LastDay,
}

/// In the enum's order, each with its name and the headers that can mean nothing else. `amount` and `annual salary` can.
const FIELDS: [(Field, &str, &[&str]); 24] = [
    (
        Field::Address,
        "address",
        &["walletaddress", "wallet", "ethaddress", "ethereumaddress", "employeewallet"],
    ),
    (Field::Name, "name", &["fullname", "employeename"]),
    (Field::FirstName, "first_name", &["firstname", "givenname"]),
    (Field::LastName, "last_name", &["lastname", "surname", "familyname"]),
    (Field::Salary, "salary", &["salaryamount"]),
    (Field::Limit, "limit", &["creditlimit", "advancelimit"]),
    (Field::Bonus, "bonus", &["bonuses", "bonusamount", "bonuspay"]),
    (Field::Note, "payslip_note", &["payslipnote"]),
    (Field::Hours, "hours", &["hoursworked"]),
    (Field::Rate, "rate", &["hourlyrate"]),
    (Field::Gross, "gross", &["grosspay"]),
    (Field::Net, "net", &["netpay"]),
    (Field::Federal, "federal", &["federaltax", "federalincometax"]),
    (Field::State, "state", &["statetax", "stateincometax"]),
    (Field::Social, "social", &["socialsecurity", "socialsecuritytax"]),
    (Field::Medicare, "medicare", &["medicaretax"]),
    (Field::Retirement, "retirement", &["401k"]),
    (Field::Garnishment, "garnishment", &["garnishments"]),
    (Field::Deductions, "deductions", &["otherdeductions"]),
    (Field::Reimbursement, "reimbursement", &["reimbursements"]),
    (
        Field::StaffNumber,
        "staff_number",
        &[
            "staffnumber",
            "staffno",
            "staffid",
            "employeeid",
            "employeeno",
            "employeenumber",
            "employee#",
            "empid",
            "empno",
            "emp#",
            "workerid",
        ],
    ),
    (Field::Status, "status", &["employmentstatus", "employeestatus"]),
    (Field::EffectiveDate, "effective_date", &["effectivedate", "effectivefrom", "salaryeffectivedate"]),
    (Field::LastDay, "last_day", &["lastday", "lastdayworked", "terminationdate", "leavingdate"]),
];

impl Field {
    pub(super) fn all() -> impl Iterator<Item = Self> {
        FIELDS.into_iter().map(|(field, ..)| field)
    }

    pub(super) fn name(self) -> &'static str {
        FIELDS[self as usize].1
    }

    pub(super) fn is_number(self) -> bool {
        use Field::*;
        !matches!(self, Address | Note | StaffNumber | Status | EffectiveDate | LastDay)
            && !NAMES.contains(&self)
    }

    /// `simplified` is a header in small letters, without spaces or punctuation.
    pub(super) fn is_called(self, simplified: &str) -> bool {
        self.name() == simplified || FIELDS[self as usize].2.contains(&simplified)
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Field {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let field = Self::all().find(|field| field.name().eq_ignore_ascii_case(text));
        field.ok_or("that is no field, such as address, salary, limit or bonus")
    }
}

/// A column that is idle in one kind of file may matter in another, so a firm ignores it for each apart.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Hires,
    Terms,
    Bonuses,
    Items,
    /// Of workers, with no amounts.
    List,
    Roster,
}

impl Kind {
    /// In the enum's order. Firms have these on their ledgers, so they never change.
    pub const NAMES: [&str; 6] = ["hires", "terms", "bonuses", "items", "list", "roster"];

    pub fn pays(self) -> bool {
        matches!(self, Self::Bonuses | Self::Items)
    }

    /// Whether its staff numbers are new ones, where a line has an address too.
    pub fn gives_numbers(self) -> bool {
        matches!(self, Self::Hires | Self::Terms | Self::Roster)
    }
}

/// The fields of one kind of file. Every kind has the address too, but a staff number may stand for that.
#[derive(Clone, Copy)]
pub(super) struct Form {
    pub kind: Kind,
    /// An amount that must have a column.
    pub required: Option<Field>,
    /// The amounts that may have one.
    pub amounts: &'static [Field],
    pub texts: &'static [Field],
}

impl Form {
    pub fn fields(self) -> impl Iterator<Item = Field> {
        [Field::Address].into_iter().chain(self.required).chain([self.amounts, self.texts].concat())
    }

    pub fn needs(self, field: Field) -> bool {
        field == Field::Address || Some(field) == self.required
    }

    pub fn has_amounts(self) -> bool {
        self.required.is_some() || !self.amounts.is_empty()
    }

    pub fn is_amount(self, field: Field) -> bool {
        Some(field) == self.required || self.amounts.contains(&field)
    }
}
