//! The columns that give no field. Each is held against the firm's facts, or only describes the workers, or is unread.
//!
//! Nothing here guesses what a header or a cell means. A header counts only if it is exactly one of those below, and
//! only for the cells that fit it. All else is unread, so a word that these lists lack costs a question and no money.

use std::collections::{BTreeMap, HashSet};

use super::{
    amount::{Notation, is_written_as_money, says_dollars},
    contents::{About, Column, Dated, IgnoredBy},
    field::{Field, Kind},
    header::simplified,
    table::{Cell, Record, begins_as_address, clipped, quoted},
};
use crate::{Cents, dates::names_days, matching::is_among, period::year};

const IDENTIFIERS: &str =
    "id file# ssn department dept costcenter costcentre zip zipcode postcode postalcode";
const DESCRIPTIONS: &str = "email emailaddress workemail phone phonenumber mobile title jobtitle position role team \
    division manager location address homeaddress street city state country dateofbirth birthdate dob";
const CURRENCIES: &str = "currency currencycode ccy paycurrency";
const DATES: [(Dated, &str); 4] = [
    (
        Dated::Period,
        "period payperiod periodstart periodend payperiodstart payperiodend periodending weekending",
    ),
    (Dated::Month, "month paymonth"),
    (Dated::Year, "year taxyear"),
    (Dated::Payday, "paydate paymentdate checkdate payday"),
];
/// How the headers of our own registers begin, and the columns of theirs that are no field.
const REGISTERS: [&str; 2] = [
    "name address gross federal state social retirement garnishment deductions reimbursement net status",
    "name address first_day last_day run gross",
];
const OF_REGISTERS: &str = "status first_day last_day run";
/// Our own list of the staff shows the raises that wait. They stay as they are.
const OF_STAFF_LISTS: &str = "waiting_raise";

/// Each date costs far more to read than a number.
const MAX_DATE_COLUMNS: usize = 8;
const CELLS_QUOTED: usize = 200;

/// What a column is taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Field,
    Name,
    /// In a pay file.
    Salary,
    Currency,
    Date(Dated),
    /// Such as a department's number.
    Identifier,
    /// Such as an e-mail address. A lone number under `Phone` may be an allowance.
    Description,
    /// As in the list of the staff.
    Employment,
    /// Of one of our own files or exports, in a file whose amounts it cannot change.
    Exported,
    /// In a file that pays nothing, where only a zero is as its author means it.
    Bonus,
    /// Numbers the lines.
    Counter,
    Ignored,
    Unknown,
}

impl Role {
    /// For each of `width` columns, as if none were a field's.
    pub fn each(header: &Record, width: usize, kind: Kind, is_ignored: impl Fn(usize) -> bool) -> Vec<Self> {
        let is_register =
            REGISTERS.iter().any(|it| it.split(' ').enumerate().all(|(at, it)| header.text(at) == it));
        let mut dates = 0;
        let role = |column| match Self::of(header.text(column), kind) {
            _ if is_ignored(column) => Self::Ignored,
            _ if is_register && is_among(header.text(column), OF_REGISTERS) => Self::Exported,
            Self::Date(_) if dates == MAX_DATE_COLUMNS => Self::Unknown,
            role => {
                dates += usize::from(matches!(role, Self::Date(_)));
                role
            }
        };
        (0..width).map(role).collect()
    }

    pub fn of(header: &str, kind: Kind) -> Self {
        let name = simplified(header);
        let dated = DATES.iter().find(|(_, headers)| is_among(&name, headers));
        match dated {
            Some(&(dated, _)) if kind.pays() => Self::Date(dated),
            _ if kind.pays() && Field::Salary.is_called(&name) => Self::Salary,
            _ if kind == Kind::List
                && (name == "year" || Field::all().any(|it| it.is_number() && it.is_called(&name))) =>
            {
                Self::Exported
            }
            // One file may serve to hire and to pay.
            _ if kind.pays() && Field::Limit.is_called(&name) => Self::Exported,
            _ if !kind.pays() && Field::Bonus.is_called(&name) => Self::Bonus,
            _ if is_among(header, OF_STAFF_LISTS) => Self::Exported,
            _ if name == "status" => Self::Employment,
            _ if header.is_empty() || is_among(&name, "# no row index") => Self::Counter,
            _ if is_among(&name, CURRENCIES) => Self::Currency,
            _ if is_among(&name, IDENTIFIERS) || Field::StaffNumber.is_called(&name) => Self::Identifier,
            _ if is_among(&name, DESCRIPTIONS) => Self::Description,
            _ => Self::Unknown,
        }
    }
}

/// What a firm remembers a column with this header by, for each kind of file.
pub fn column_keys(header: &str) -> Vec<String> {
    Kind::NAMES.iter().filter_map(|kind| key(kind, header)).collect()
}

fn key(kind: &str, header: &str) -> Option<String> {
    Some(simplified(header)).filter(|it| !it.is_empty()).map(|it| format!("{kind}\n{it}"))
}

/// The worker's line that a cell is in.
pub(super) struct Line<'a> {
    pub number: u64,
    /// Among the workers' lines, from 0.
    pub index: usize,
    pub amounts: &'a BTreeMap<Field, Cents>,
    pub notation: Notation,
}

/// Looks at each cell of one column.
pub(super) struct Watch<'a> {
    pub role: Role,
    header: &'a str,
    pub place: usize,
    filled: usize,
    /// Where a counter begins.
    first: Option<usize>,
    seen: HashSet<&'a str>,
    cells: Vec<(u64, String)>,
    more: usize,
    amounts: Vec<(u64, String)>,
}

impl<'a> Watch<'a> {
    pub fn each(header: &'a Record, roles: &[Role]) -> Vec<Self> {
        let watch = |(column, &role)| Self {
            role,
            header: clipped(header.text(column), 100),
            place: column + 1,
            filled: 0,
            first: None,
            seen: HashSet::new(),
            cells: Vec::new(),
            more: 0,
            amounts: Vec::new(),
        };
        roles.iter().enumerate().map(watch).collect()
    }

    /// Passes on what a review holds against the firm's facts, and keeps what is not read.
    pub fn see(&mut self, cell: &'a Cell, on: &Line, about: &mut About) -> Result<(), String> {
        let text = clipped(&cell.text, 200);
        if text.is_empty() {
            return Ok(());
        }
        self.filled += 1;
        let is_label = || cell.has_value() && !begins_as_address(text);
        let fits = match self.role {
            Role::Field | Role::Exported => true,
            // `Employee` may have staff numbers, but under `Name` a number has slipped from its own column.
            Role::Name => on.notation.cents(text).is_none() || !self.header.to_lowercase().contains("name"),
            Role::Salary => {
                // A review knows neither the file's notation nor its formats.
                let salary = on.notation.held(cell).filter(|&it| Some(it) != Notation::Point.cents(text));
                about
                    .salaries
                    .push(salary.map_or_else(|| clipped(text, 60).into(), |it| it.to_string().into()));
                true
            }
            Role::Currency if says_dollars(text) || on.amounts.is_empty() => true,
            Role::Currency => {
                let (text, header) = (quoted(text), quoted(self.header));
                return Err(format!("{text} under {header} says that the amounts are not in dollars"));
            }
            Role::Date(dated) => {
                let is_date = match dated {
                    Dated::Year => year(text).is_some(),
                    Dated::Month if text.parse().is_ok_and(|it: u8| (1..=12).contains(&it)) => true,
                    _ => names_days(text),
                };
                about.dates.extend(is_date.then(|| (dated, text.into())));
                is_date
            }
            Role::Bonus => cell.has_value() && on.notation.cents(text) == Some(Cents(0)),
            Role::Identifier => is_label() && !is_written_as_money(text),
            Role::Description => is_label() && on.notation.cents(text).is_none_or(|it| it.0 >= 100_000_000),
            Role::Employment => {
                is_among(text, "employed active")
                    || (on.amounts.is_empty() && is_among(text, "dismissed owes"))
            }
            // From 0 or from 1, and in the first column only, since a `1` further right may be an answer.
            Role::Counter => {
                self.place == 1
                    && text
                        .parse()
                        .is_ok_and(|it: usize| it == *self.first.get_or_insert(it.min(1)) + on.index)
            }
            Role::Ignored | Role::Unknown => false,
        };
        if !fits {
            self.keep(text, on);
        }
        Ok(())
    }

    fn keep(&mut self, text: &'a str, on: &Line) {
        if self.cells.len() < CELLS_QUOTED {
            self.cells.extend(self.seen.insert(text).then(|| (on.number, text.into())));
        } else {
            self.more += usize::from(!self.seen.contains(text));
        }
        let is_amount = || on.notation.cents(text).is_some_and(|it| it.0 != 0);
        if self.amounts.len() < CELLS_QUOTED && on.amounts.values().all(|it| it.0 == 0) && is_amount() {
            self.amounts.push((on.number, text.into()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.filled == 0
    }

    pub fn header(&self) -> &'a str {
        self.header
    }

    pub fn name(&self) -> String {
        if self.header.is_empty() { format!("#{}", self.place) } else { self.header.into() }
    }

    pub fn only_describes(&self) -> bool {
        self.cells.is_empty() && matches!(self.role, Role::Identifier | Role::Description | Role::Counter)
    }

    pub fn unread(self, kind: Kind) -> Option<Column> {
        (!self.cells.is_empty()).then(|| Column {
            name: self.name(),
            place: self.place,
            ignored_by: (self.role == Role::Ignored).then_some(IgnoredBy::Clerk),
            key: key(Kind::NAMES[kind as usize], self.header),
            cells: self.cells,
            more: self.more,
            amounts: self.amounts,
        })
    }
}
