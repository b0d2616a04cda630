//! The lines of a hire file that have no address.

use super::{
    contents::{Problem, Sheet, SheetError},
    kinds::Newcomer,
};
use crate::Staff;

impl Sheet<Newcomer> {
    /// The same file, with the address of each staff number that stands alone and that somebody has. The others are new.
    pub fn among(self, staff: &Staff) -> Result<Self, SheetError> {
        let accounts = self.accounts_by(|number| staff.find(number).ok().map(|it| it.worker));
        let (mut sheet, mut problems) = (self.under(&accounts), Vec::new());
        for (row, about) in sheet.rows.iter_mut().zip(&sheet.lines).filter(|(_, it)| it.value.lacks_address) {
            let number = &about.value.number;
            let taken = match staff.bearers(number) {
                [] => refuse_nameless(number, &row.value.name).map(|()| row.value.number.clone_from(number)),
                _ => staff.find(number).map(|_| row.value.link = None),
            };
            problems.extend(taken.err().map(|reason| Problem { line: row.line, reason }));
        }
        if problems.is_empty() { Ok(sheet) } else { Err(SheetError(problems)) }
    }
}

/// A number alone may be a mistyped one, and says nothing of whom to give the link.
pub(crate) fn refuse_nameless(number: &str, name: &str) -> Result<(), String> {
    match name {
        "" => Err(format!(
            "no worker has the staff number {number:?}, and a new one needs an address or a name"
        )),
        _ => Ok(()),
    }
}
