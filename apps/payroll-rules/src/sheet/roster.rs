//! A list of the staff as it is to be, such as an HR system exports.

use super::{
    contents::{Sheet, SheetError},
    field::{
        Field::{
            self, EffectiveDate, FirstName, LastDay, LastName, Limit, Name, Salary, StaffNumber, Status,
        },
        Form, HAS_LEFT, Kind,
    },
    header::simplified,
    kinds::{NewTerms, new_terms},
    layout::Layout,
    rows::Cells,
    table::quoted,
};
use crate::{dates::Day, matching::is_among};

const ROSTER: Form = Form {
    kind: Kind::Roster,
    required: None,
    amounts: &[Salary, Limit],
    texts: &[Name, FirstName, LastName, StaffNumber, Status, EffectiveDate, LastDay],
};
const STAYS: &str = "employed active onleave";

/// What a roster says of one worker.
#[derive(Clone, Debug)]
pub struct Listing {
    pub(crate) terms: NewTerms,
    /// From when its salary counts.
    pub(crate) from: Option<Day>,
    pub(crate) last_day: Option<Day>,
    pub(crate) has_left: bool,
}

impl Layout {
    /// Reads a roster. An empty cell changes nothing.
    pub fn roster(&self, file: &[u8]) -> Result<Sheet<Listing>, SheetError> {
        let mut sheet = self.read(&self.open(file)?, ROSTER, listing)?;
        let days = sheet.rows.iter_mut().flat_map(|row| [&mut row.value.from, &mut row.value.last_day]);
        Day::settle(days.flatten().collect());
        Ok(sheet)
    }
}

fn listing(cells: &Cells) -> Result<Listing, String> {
    let day = |field: Field, words| match cells.text(field) {
        "" => Ok(None),
        text => Day::read(text)
            .map(Some)
            .ok_or_else(|| format!("the {words} {} is not a day, such as 2027-04-01", quoted(text))),
    };
    let status = simplified(cells.text(Status));
    let has_left = is_among(&status, HAS_LEFT);
    if !has_left && !status.is_empty() && !is_among(&status, STAYS) {
        return Err(format!("the status {} must be active or terminated", quoted(cells.text(Status))));
    }
    Ok(Listing {
        terms: new_terms(cells),
        from: day(EffectiveDate, "effective date")?,
        last_day: day(LastDay, "last day")?,
        has_left,
    })
}
