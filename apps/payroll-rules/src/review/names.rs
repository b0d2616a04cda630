//! Holding a file's names against its addresses. They part when a clerk sorts only some of the columns.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;

use super::{Finding, Review, about};
use crate::sheet::{Row, Sheet};

impl Review {
    /// Adds a doubt about the rows that have one worker's name and another's address. A name that is nobody's
    /// passes, since files spell names in many ways.
    pub fn doubt_names<T>(&mut self, sheet: &Sheet<T>, staff: &BTreeMap<Address, String>) {
        let mut given = BTreeMap::<u64, BTreeSet<String>>::new();
        for (line, part) in sheet.unused.iter().flat_map(|column| column.names.iter().flatten()) {
            given.entry(*line).or_default().extend(words(part));
        }
        let known: BTreeMap<_, _> = staff.values().map(|name| (words(name), name)).collect();
        let remark = |row: &Row<T>| {
            let name = given.get(&row.line).filter(|it| !it.is_empty())?;
            let other = known.get(name)?;
            (!name.is_subset(&words(staff.get(&row.worker)?))).then(|| format!("is called {other:?} there"))
        };
        self.add(about(&Vec::from_iter(&sheet.rows), remark, |lines| Finding::OtherName { lines }));
    }
}

/// `LEE, Ann` has the same as `Ann Lee`.
fn words(name: &str) -> BTreeSet<String> {
    name.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}
