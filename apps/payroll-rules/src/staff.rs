//! Staff numbers, and raises that wait for their date. A firm seals both beside a worker's name.

use std::collections::HashMap;

use alloy_primitives::Address;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use unicode_normalization::UnicodeNormalization;

use crate::{Cents, Hex, sheet::NewTerms};

/// Somebody who was ever hired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct StaffMember {
    #[ts(as = "Hex")]
    pub worker: Address,
    pub name: String,
    /// Its staff number, or nothing.
    pub number: String,
    pub is_employed: bool,
    /// It was dismissed with a debt that is not closed.
    pub owes: bool,
    /// As it was sealed. [`next_salary`](Self::next_salary) says whether it still counts.
    #[serde(skip)]
    pub raise: Option<Raise>,
    /// The last change of its salary that had a date, and was set.
    #[serde(skip)]
    pub dated: Option<Raise>,
}

/// A salary that counts from the first period which begins on or after a day. It may be a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[allow(missing_docs)]
pub struct Raise {
    #[ts(as = "String")]
    pub from: Date,
    pub salary: Cents,
    /// The salary when it was entered.
    pub replaces: Cents,
}

impl Raise {
    /// Says so if these terms would end it while it waits, and not by setting it.
    pub fn lost_to(self, new: &NewTerms) -> Option<String> {
        let ends = new.ends_raise || new.raise.is_some() || new.salary.is_some_and(|it| it != self.replaces);
        (ends && new.raise.or(new.dated) != Some(self))
            .then(|| format!("was to have {} from {}", self.salary, self.from))
    }
}

impl StaffMember {
    /// The raise that waits, given the present salary. One that was set by hand since has ended it.
    pub fn next_salary(&self, salary: Cents) -> Option<Raise> {
        self.raise.filter(|it| self.is_employed && it.replaces == salary)
    }
}

/// Spreadsheets drop leading zeros, so neither those nor capitals tell two staff numbers apart.
pub fn number_key(number: &str) -> String {
    let zeros = number.bytes().take_while(|&it| it == b'0').count();
    number[zeros.min(number.len().saturating_sub(1))..].to_lowercase().nfc().collect()
}

/// A firm's staff, by address and by staff number.
///
/// A number stands for a person. One who was hired again at a new address has it at both.
pub struct Staff<'a> {
    by_worker: HashMap<Address, &'a StaffMember>,
    by_number: HashMap<String, Vec<&'a StaffMember>>,
}

impl<'a> Staff<'a> {
    /// `members` are in order of hiring.
    pub fn new(members: impl IntoIterator<Item = &'a StaffMember>) -> Self {
        let (mut by_worker, mut by_number) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for member in members {
            by_worker.insert(member.worker, member);
            if !member.number.is_empty() {
                by_number.entry(number_key(&member.number)).or_default().push(member);
            }
        }
        Self { by_worker, by_number }
    }

    /// The worker with this number who works here, or else the last that did.
    pub fn find(&self, number: &str) -> Result<&'a StaffMember, String> {
        let all = self.bearers(number);
        match Vec::from_iter(all.iter().filter(|it| it.is_employed))[..] {
            [only] => Ok(only),
            [] => all.last().copied().ok_or_else(|| format!("no worker has the staff number {number:?}")),
            [one, other, ..] => {
                Err(format!("{} and {} both have the staff number {number:?}", one.worker, other.worker))
            }
        }
    }

    /// Whoever was hired at this address.
    pub fn get(&self, worker: Address) -> Option<&'a StaffMember> {
        self.by_worker.get(&worker).copied()
    }

    /// Empty for a worker who has none.
    pub fn number_of(&self, worker: Address) -> &'a str {
        self.get(worker).map_or("", |it| &it.number)
    }

    /// All who have this number, in order of hiring.
    pub fn bearers(&self, number: &str) -> &[&'a StaffMember] {
        self.by_number.get(&number_key(number)).map_or(&[], Vec::as_slice)
    }

    /// What a clerk knows each worker by that has a number.
    pub(crate) fn labels(&self) -> impl Iterator<Item = (Address, String)> {
        self.by_number.values().flatten().map(|it| match it.name.as_str() {
            "" => (it.worker, it.number.clone()),
            name => (it.worker, format!("{} ({name})", it.number)),
        })
    }
}
