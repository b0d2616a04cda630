//! The kinds of file, and what a line of each gives.

use std::collections::HashSet;

use alloy_primitives::{Address, B256, FixedBytes};
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::{
    contents::{Problem, Row, Sheet, SheetError},
    export::unguarded,
    field::{
        Field::{
            self, Bonus, Deductions, Federal, FirstName, Garnishment, Gross, Hours, LastName, Limit,
            Medicare, Name, Net, Note, Rate, Reimbursement, Retirement, Salary, Social, StaffNumber, State,
        },
        Form, Kind,
    },
    header::Header,
    layout::Layout,
    rows::{self, Cells},
    table::Table,
};
use crate::{AMOUNT_LIMBS, Cents, Hex, Raise, Staff};

const HIRE: Form = Form { kind: Kind::Hires, required: Some(Salary), amounts: &[Limit], texts: &[] };
const PROFILE: &[Field] = &[Name, FirstName, LastName, StaffNumber];
const NAMED_HIRE: Form = Form { texts: PROFILE, ..HIRE };
const REGULAR: Form = Form { kind: Kind::Bonuses, required: Some(Bonus), amounts: &[], texts: &[] };
/// Its bonus only says what part of the gross is one. That may be negative, so it is read apart.
const ITEMISED: Form = Form {
    kind: Kind::Items,
    required: Some(Net),
    amounts: &[Gross, Federal, State, Social, Medicare, Retirement, Garnishment, Deductions, Reimbursement],
    texts: &[Bonus, Hours, Rate, Note, StaffNumber],
};

/// What a worker is hired at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Terms {
    /// For each run.
    pub salary: Cents,
    /// The most that the worker may draw in advances.
    pub limit: Option<Cents>,
}

/// Somebody to hire.
#[derive(Clone, Debug, Default, Serialize, Deserialize, TS)]
pub struct Newcomer {
    /// May be empty.
    pub name: String,
    /// The salary and the limit.
    pub terms: Terms,
    /// Its staff number. If that is empty, one who comes back keeps its own.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub number: String,
    /// One that waited at its earlier address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub raise: Option<Raise>,
    /// The last that was set there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dated: Option<Raise>,
    /// Only for one who has no address of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<NewLink>,
}

/// What is public of the link with which a worker claims its pay.
///
/// A file gives only an empty one, which no firm takes. So a caller who does not fill it in hires nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct NewLink {
    /// The worker's address follows from it.
    #[ts(as = "Hex")]
    pub seed: B256,
    /// It signs the claim.
    #[ts(as = "Hex")]
    pub key: Address,
    /// It tells the worker's links apart.
    #[ts(as = "Hex")]
    pub salt: FixedBytes<5>,
}

impl Newcomer {
    /// All that hiring it sets.
    pub fn terms_and_profile(&self) -> NewTerms {
        NewTerms {
            salary: Some(self.terms.salary),
            limit: self.terms.limit,
            name: Some(self.name.clone()),
            number: Some(self.number.clone()).filter(|it| !it.is_empty()),
            raise: self.raise,
            dated: self.dated,
            ends_raise: true,
        }
    }
}

/// What is `None` stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, TS)]
#[allow(missing_docs)]
pub struct NewTerms {
    pub salary: Option<Cents>,
    pub limit: Option<Cents>,
    pub name: Option<String>,
    /// Its staff number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<String>,
    /// It replaces any that waits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub raise: Option<Raise>,
    /// From when `salary` counts, and what it replaces. It is kept for the review of an earlier period.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dated: Option<Raise>,
    /// The raise that waits does so no more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_raise: bool,
}

impl NewTerms {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.salary.or(self.limit).is_none() && !self.touches_profile()
    }

    /// Whether it sets anything that is sealed with the name.
    pub fn touches_profile(&self) -> bool {
        self.name.is_some() || self.number.is_some() || self.raise.or(self.dated).is_some() || self.ends_raise
    }
}

/// One worker's line of a pay file.
#[derive(Clone, Debug, Serialize, Deserialize, TS)]
pub struct Pay {
    /// What is paid.
    pub amounts: Amounts,
    /// For the payslip, such as the hours and the rate. May be empty.
    pub note: String,
}

/// The two kinds of payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Amounts {
    /// The salary and this bonus, at the firm's rates.
    Bonus(Cents),
    /// Figures from the firm's own payroll system.
    Items(Items),
}

impl From<Cents> for Amounts {
    fn from(bonus: Cents) -> Self {
        Self::Bonus(bonus)
    }
}

impl Amounts {
    /// What it takes from the treasury, beside any salary.
    pub fn beyond_salary(&self) -> Cents {
        match self {
            Self::Bonus(bonus) => *bonus,
            Self::Items(items) => items.gross() + items.reimbursement,
        }
    }

    /// How much of that is a bonus.
    pub fn bonus(&self) -> Cents {
        match self {
            Self::Bonus(bonus) => *bonus,
            Self::Items(items) => Cents(items.bonus_cents.try_into().unwrap_or(0)),
        }
    }
}

/// The lines of an itemised payment. Its gross is the sum of the first seven.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(default)]
#[allow(missing_docs)]
pub struct Items {
    /// Before reimbursements, and before an advance is repaid.
    pub net: Cents,
    pub federal: Cents,
    pub state: Cents,
    pub social: Cents,
    pub retirement: Cents,
    pub garnishment: Cents,
    pub deductions: Cents,
    pub reimbursement: Cents,
    /// The cents of the gross that are a bonus. Negative if the lines are lowered to recover an earlier one.
    pub bonus_cents: i32,
}

impl Items {
    /// The net, the withholdings and the deductions together.
    pub fn gross(&self) -> Cents {
        self.net
            + self.federal
            + self.state
            + self.social
            + self.retirement
            + self.garnishment
            + self.deductions
    }
}

impl Layout {
    /// Reads the address, the salary and, if it is there, the limit. An empty limit gives no credit.
    pub fn hires(&self, file: &[u8]) -> Result<Sheet<Terms>, SheetError> {
        self.read(&self.open(file)?, HIRE, |cells| Ok(terms(cells)))
    }

    /// Like [`hires`](Self::hires), with the names.
    pub fn newcomers(&self, file: &[u8]) -> Result<Sheet<Newcomer>, SheetError> {
        self.read(&self.open(file)?, NAMED_HIRE, newcomer)
    }

    /// Reads new salaries, limits and names. An empty cell changes nothing.
    pub fn new_terms(&self, file: &[u8]) -> Result<Sheet<NewTerms>, SheetError> {
        let sheet = self.read(
            &self.open(file)?,
            Form { kind: Kind::Terms, required: None, amounts: &[Salary, Limit], texts: PROFILE },
            |cells| Ok(new_terms(cells)),
        )?;
        // A single such line may be a leaver's, which only the firm can tell.
        if sheet.rows.iter().all(|row| row.value.is_empty()) {
            SheetError::of_all(&sheet.rows, |_| "it has no salary, limit or name".into())?;
        }
        Ok(sheet)
    }

    /// Reads the address and the bonus. An empty bonus is zero.
    pub fn bonuses(&self, file: &[u8]) -> Result<Sheet<Cents>, SheetError> {
        self.read(&self.open(file)?, REGULAR, |cells| Ok(cells.amount(Bonus)))
    }

    /// Reads itemised payments if the file has a column for the net, and otherwise bonuses.
    pub fn payments(&self, file: &[u8]) -> Result<Sheet<Pay>, SheetError> {
        let table = self.open(file)?;
        let header = Header::new(table.parts().1, self);
        let has = |field| {
            self.columns.get(&field).is_some_and(|it| !it.is_empty()) || !header.named(field).is_empty()
        };
        if !has(Net) {
            return self.read(&table, Form { texts: &[Note, StaffNumber], ..REGULAR }, |cells| {
                Ok(Pay { amounts: Amounts::Bonus(cells.amount(Bonus)), note: note(cells) })
            });
        }
        let mut sheet = self.read(&table, ITEMISED, |cells| {
            Ok(Pay { amounts: Amounts::Items(items(cells)?), note: note(cells) })
        })?;
        // A list of bonuses may show each worker's net for information.
        if has(Bonus) && !ITEMISED.amounts.iter().any(|&field| has(field)) {
            let reason =
                "with a column for the net, just that is paid: no salary is added, and nothing is withheld";
            sheet.margins.doubts.insert(0, Problem { line: table.parts().1.line, reason: reason.into() });
        }
        Ok(sheet)
    }

    /// Reads the workers alone, for a review of dismissals.
    pub fn leavers(&self, file: &[u8]) -> Result<Sheet<()>, SheetError> {
        self.read(
            &self.open(file)?,
            Form { kind: Kind::List, required: None, amounts: &[], texts: &[StaffNumber] },
            |_| Ok(()),
        )
    }

    /// Like [`listed`](Self::listed), for a firm that has no staff numbers.
    pub fn workers(&self, file: &[u8]) -> Result<Vec<Address>, SheetError> {
        Ok(self.listed(file)?.identified(&Staff::new([]))?.rows.iter().map(|row| row.worker).collect())
    }

    /// Reads the workers alone. No review follows, so what one would ask about is refused.
    pub fn listed(&self, file: &[u8]) -> Result<Sheet<()>, SheetError> {
        let sheet = self.leavers(file)?;
        let margins = sheet.margins.clone();
        let unread = sheet.unread.iter().filter(|it| it.ignored_by.is_none()).map(|it| Problem {
            line: it.cells[0].0,
            reason: format!("the column {:?} is not read. Delete it, or say to ignore it", it.name),
        });
        let outside = margins.outside.into_iter();
        let outside =
            outside.map(|it| Problem { reason: format!("{} is not read. Delete it", it.reason), ..it });
        match Vec::from_iter(unread.chain(outside).chain(margins.doubts)) {
            none if none.is_empty() => Ok(sheet),
            problems => Err(SheetError(problems)),
        }
    }

    pub(super) fn read<T>(
        &self,
        table: &Table,
        form: Form,
        value: impl Fn(&Cells) -> Result<T, String>,
    ) -> Result<Sheet<T>, SheetError> {
        let Sheet { rows: cells, unread, skipped, lines, margins } = rows::read(table, form, self)?;
        let (mut rows, mut problems) = (Vec::new(), Vec::new());
        for Row { line, worker, value: cells } in cells {
            match value(&cells) {
                Ok(value) => rows.push(Row { line, worker, value }),
                Err(reason) => problems.push(Problem { line, reason }),
            }
        }
        if !problems.is_empty() {
            return Err(SheetError(problems));
        }
        Ok(Sheet { rows, unread, skipped, lines, margins })
    }
}

/// [`Layout::hires`], for a file of which nothing is said.
pub fn hires(file: &[u8]) -> Result<Sheet<Terms>, SheetError> {
    Layout::default().hires(file)
}

/// [`Layout::bonuses`], for a file of which nothing is said.
pub fn bonuses(file: &[u8]) -> Result<Sheet<Cents>, SheetError> {
    Layout::default().bonuses(file)
}

fn terms(cells: &Cells) -> Terms {
    Terms { salary: cells.amount(Salary), limit: cells.amounts.get(&Limit).copied() }
}

fn newcomer(cells: &Cells) -> Result<Newcomer, String> {
    Ok(Newcomer {
        name: name(cells),
        terms: terms(cells),
        number: cells.number.clone(),
        raise: None,
        dated: None,
        link: cells.lacks_address.then(NewLink::default),
    })
}

pub(super) fn new_terms(cells: &Cells) -> NewTerms {
    let [salary, limit] = [Salary, Limit].map(|field| cells.amounts.get(&field).copied());
    let [name, number] = [name(cells), cells.number.clone()].map(|it| Some(it).filter(|it| !it.is_empty()));
    NewTerms { salary, limit, name, number, ..NewTerms::default() }
}

fn name(cells: &Cells) -> String {
    let fields = if cells.text(Name).is_empty() { &[FirstName, LastName][..] } else { &[Name] };
    unguarded(
        &fields.iter().flat_map(|&field| cells.text(field).split_whitespace()).collect::<Vec<_>>().join(" "),
    )
}

fn note(cells: &Cells) -> String {
    let time = match (cells.text(Hours), cells.text(Rate)) {
        ("", "") => String::new(),
        ("", rate) => format!("At a rate of {rate}."),
        (hours, "") => format!("{hours} hours."),
        (hours, rate) => format!("{hours} hours at {rate}."),
    };
    // A worker has several notes if its lines are added up.
    let mut seen = HashSet::new();
    let notes = Vec::from_iter(cells.texts(Note).filter(|&note| seen.insert(note)));
    format!("{time} {}", notes.join("; ")).trim().into()
}

/// Payroll systems print the sum of all that they take off under `Deductions`.
fn may_be_their_sum(items: &Items) -> bool {
    let others = [items.federal, items.state, items.social, items.retirement, items.garnishment];
    (3..=others.len()).any(|count| others[..count].iter().copied().sum::<Cents>() == items.deductions)
        && !others.contains(&items.deductions)
}

fn items(cells: &Cells) -> Result<Items, String> {
    let social = cells.amount(Social) + cells.amount(Medicare);
    let mut items = Items {
        net: cells.amount(Net),
        federal: cells.amount(Federal),
        state: cells.amount(State),
        social: social.within(AMOUNT_LIMBS).map_err(|error| error.to_string())?,
        retirement: cells.amount(Retirement),
        garnishment: cells.amount(Garnishment),
        deductions: cells.amount(Deductions),
        reimbursement: cells.amount(Reimbursement),
        bonus_cents: cells
            .notation
            .read_signed(cells.text(Bonus))
            .map_err(|why| format!("the bonus {why}"))?,
    };
    match cells.amounts.get(&Gross) {
        Some(&gross) if gross == items.gross() => {}
        // Most payroll systems count a reimbursement into the net.
        Some(&gross) if gross + items.reimbursement == items.gross() && items.net >= items.reimbursement => {
            items.net.0 -= items.reimbursement.0;
        }
        Some(gross) => {
            return Err(format!(
                "the gross is {gross}, but the net and all that is withheld make {}",
                items.gross()
            ));
        }
        None if items.reimbursement.0 != 0 && items.net >= items.reimbursement => {
            return Err(
                "only the gross can show whether the net includes the reimbursement, so give that too".into(),
            );
        }
        None if may_be_their_sum(&items) => {
            return Err(
                "only the gross can show whether the deductions include the taxes, so give that too".into()
            );
        }
        None => {}
    }
    if i64::from(items.bonus_cents) > items.gross().0 as i64 {
        return Err(format!("the bonus must be a part of the gross, which is only {}", items.gross()));
    }
    Ok(items)
}
