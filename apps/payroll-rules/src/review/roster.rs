//! What it takes to bring a firm's staff in line with a roster, and the review of that.
//!
//! Only the differences are kept, so a file that was carried out, in whole or in part, can be given again.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;
use jiff::{ToSpan, civil::Date};
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use unicode_normalization::UnicodeNormalization;

use super::{
    Finding, HireFacts, Line, Review, Summary,
    names::{Directory, Fit, Names},
    numbers::new_numbers,
    passed_over, review_hire, review_terms, some, unread,
};
use crate::{
    Cents, Hex, Raise, Staff, StaffMember,
    dates::Day,
    sheet::{
        About, Listing, NewLink, NewTerms, Newcomer, Problem, Row, Sheet, SheetError, Terms, refuse_nameless,
    },
    staff::number_key,
};

/// Hires, new terms and dismissals, each of other workers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, TS)]
#[allow(missing_docs)]
pub struct Roster {
    pub hires: Vec<Row<Newcomer>>,
    /// Dismissed workers may be among the hires.
    pub takes_back: bool,
    pub changes: Vec<Row<NewTerms>>,
    #[ts(as = "Vec<Hex>")]
    pub leavers: Vec<Address>,
}

/// What a clerk says about a roster.
#[derive(Clone, Copy, Debug, Default, Deserialize, TS)]
pub struct RosterOptions {
    /// Former staff whom it lists as working here come back.
    pub takes_back: bool,
    // Off by default. Gain: a list of all the staff needs no status column. Why off: a list of one department would
    // dismiss the others. Turn on: for a whole export. See journal/staff-numbers-and-rosters.md.
    /// Staff whom it does not list are dismissed.
    pub dismisses_absent: bool,
}

/// Somebody who was ever hired, as the ledger has it.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Hired {
    pub member: StaffMember,
    pub terms: Terms,
    /// The last day that it was paid for, if any.
    pub paid_through: Option<Date>,
}

/// What the ledger says of a firm.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct RosterFacts {
    /// In order of hiring.
    pub staff: Vec<Hired>,
    /// The file's addresses that have no key.
    pub contracts: Vec<Address>,
    pub today: Date,
}

struct Planner<'a> {
    facts: &'a RosterFacts,
    staff: Staff<'a>,
    hired: BTreeMap<Address, &'a Hired>,
    roster: Roster,
    /// Each has a line, or is replaced by one.
    listed: BTreeSet<Address>,
    leaving: Vec<Line>,
    staying: Vec<Line>,
    backdated: Vec<Line>,
    lost: Vec<Line>,
}

/// `sheet` has each address as it was hired. It fails for the lines that say too little, or that cannot be done.
pub fn plan_roster(
    sheet: &Sheet<Listing>,
    facts: &RosterFacts,
    RosterOptions { takes_back, dismisses_absent }: RosterOptions,
) -> Result<(Roster, Review), SheetError> {
    let mut planner = Planner {
        facts,
        staff: Staff::new(facts.staff.iter().map(|it| &it.member)),
        hired: facts.staff.iter().map(|it| (it.member.worker, it)).collect(),
        roster: Roster { takes_back, ..Roster::default() },
        listed: BTreeSet::new(),
        leaving: Vec::new(),
        staying: Vec::new(),
        backdated: Vec::new(),
        lost: Vec::new(),
    };
    let find = |number: &str| planner.staff.find(number).ok().map(|it| it.worker);
    let sheet = sheet.clone().under(&sheet.accounts_by(find));
    let (mut firsts, mut problems) = (BTreeMap::new(), Vec::new());
    for (row, about) in sheet.rows.iter().zip(&sheet.lines) {
        let taken = match firsts.insert(row.worker, row.line) {
            Some(line) => Err(format!("it is the same worker as on line {line}")),
            None => planner.take(row, &about.value),
        };
        problems.extend(taken.err().map(|reason| Problem { line: row.line, reason }));
    }
    if !problems.is_empty() {
        return Err(SheetError(problems));
    }
    let members = facts.staff.iter().map(|it| &it.member);
    let absent = members.filter(|it| it.is_employed && !planner.listed.contains(&it.worker));
    let mut absent = Vec::from_iter(absent.map(|it| it.worker));
    if dismisses_absent {
        absent.drain(..).for_each(|it| planner.dismiss(0, it, "is not in the file".into()));
    }
    let review = planner.review(&sheet, absent);
    Ok((planner.roster, review))
}

impl<'a> Planner<'a> {
    fn employed(&self, worker: Address) -> Option<&'a Hired> {
        self.hired.get(&worker).copied().filter(|it| it.member.is_employed)
    }

    fn take(&mut self, row: &Row<Listing>, about: &About) -> Result<(), String> {
        let &Row { line, worker, value: ref listing } = row;
        let Some(now) = self.employed(worker) else { return self.take_outsider(row, about) };
        self.listed.insert(worker);
        // A change of address may have been interrupted between its hire and its dismissal.
        let earlier = self.staff.bearers(&now.member.number).iter().take_while(|it| it.worker != worker);
        for other in Vec::from_iter(earlier.filter(|it| it.is_employed).map(|it| it.worker)) {
            self.dismiss(line, other, "leaves its old address".into());
        }
        let last_day = listing.last_day.as_ref().or(listing.from.as_ref().filter(|_| listing.has_left));
        let last_day = last_day.map(Day::known).transpose()?;
        if let Some(day) = last_day.filter(|&day| now.paid_through < Some(day)) {
            self.staying.push(Line { line, worker, remark: format!("leaves on {day}") });
        } else if last_day.is_some() || listing.has_left {
            self.dismiss(
                line,
                worker,
                last_day.map_or("has left".into(), |day| format!("has left on {day}")),
            );
            return Ok(());
        }
        let value = self.change(row, now)?;
        self.roster.changes.extend((!value.is_empty()).then_some(Row { line, worker, value }));
        Ok(())
    }

    /// For an address that does not work here.
    fn take_outsider(&mut self, row: &Row<Listing>, about: &About) -> Result<(), String> {
        let &Row { line, worker, value: ref listing } = row;
        let former = self.hired.get(&worker).map(|it| &it.member);
        let has_ended =
            |day: &Day| former.is_some() && !self.roster.takes_back || day.is_before(self.facts.today);
        let bearer = self.staff.bearers(&about.number).iter().find_map(|it| self.employed(it.worker));
        if about.lacks_address && bearer.is_some() {
            return self.staff.find(&about.number).map(drop);
        }
        if listing.has_left || listing.last_day.as_ref().is_some_and(has_ended) {
            return match bearer.filter(|_| former.is_none()) {
                Some(it) => Err(format!("{:?} works here as {}", about.number, it.member.worker)),
                None => Ok(()),
            };
        }
        if former.is_some() && !self.roster.takes_back {
            return Err(
                "this worker was dismissed. Mark the line terminated, or say that former staff come back"
                    .into(),
            );
        }
        let needs_link = former.is_none() && about.lacks_address;
        if needs_link {
            refuse_nameless(&about.number, listing.terms.name.as_deref().unwrap_or_default())?;
        }
        let value = match bearer {
            Some(now) => {
                self.dismiss(line, now.member.worker, "leaves its old address".into());
                let (change, Terms { salary, limit }) = (self.change(row, now)?, now.terms);
                let kept = now.member.next_salary(salary).filter(|_| !change.ends_raise);
                Newcomer {
                    name: change.name.unwrap_or_else(|| now.member.name.clone()),
                    number: now.member.number.clone(),
                    terms: Terms { salary: change.salary.unwrap_or(salary), limit: change.limit.or(limit) },
                    raise: change.raise.or(kept),
                    dated: change.dated.or(now.member.dated),
                    link: None,
                }
            }
            None => Newcomer {
                name: listing.terms.name.clone().or(former.map(|it| it.name.clone())).unwrap_or_default(),
                number: about.number.clone(),
                terms: Terms {
                    salary: listing.terms.salary.ok_or("a new worker needs a salary")?,
                    limit: listing.terms.limit,
                },
                raise: None,
                dated: None,
                link: needs_link.then(NewLink::default),
            },
        };
        self.roster.hires.push(Row { line, worker, value });
        Ok(())
    }

    /// What a line has that differs from the ledger.
    fn change(&mut self, row: &Row<Listing>, now: &Hired) -> Result<NewTerms, String> {
        let (Listing { terms: new, from, has_left, .. }, member, old) =
            (&row.value, &now.member, now.terms.salary);
        let mut change = NewTerms {
            limit: new.limit.filter(|&it| it != now.terms.limit.unwrap_or_default()),
            name: new.name.clone().filter(|it| it.nfc().ne(member.name.nfc())),
            number: new.number.clone().filter(|it| number_key(it) != number_key(&member.number)),
            ..NewTerms::default()
        };
        let (Some(salary), waiting) = (new.salary, member.next_salary(old)) else { return Ok(change) };
        // A leaver's effective date is its last day. An old one beside the present salary need not even be clear.
        let from = from.as_ref().filter(|_| !has_left && (salary != old || waiting.is_some()));
        match from.map(Day::known).transpose()? {
            // An export of today's salaries says nothing of a later one.
            day if salary == old => change.ends_raise = waiting.is_some_and(|it| day >= Some(it.from)),
            Some(from) if now.paid_through.is_none_or(|it| it + 1.day() < from) => {
                change.raise = Some(Raise { from, salary, replaces: old }).filter(|&it| Some(it) != waiting);
            }
            day => {
                (change.salary, change.ends_raise) = (Some(salary), waiting.is_some());
                change.dated = day.map(|from| Raise { from, salary, replaces: old });
                if let Some((day, paid)) = day.zip(now.paid_through).filter(|(day, paid)| day <= paid) {
                    let remark = format!("has {salary} from {day}, and was paid {old} up to {paid}");
                    self.backdated.push(Line { line: row.line, worker: row.worker, remark });
                }
            }
        }
        let lost = waiting.and_then(|it| it.lost_to(&change));
        self.lost.extend(lost.map(|remark| Line { line: row.line, worker: row.worker, remark }));
        Ok(change)
    }

    fn dismiss(&mut self, line: u64, worker: Address, remark: String) {
        self.listed.insert(worker);
        self.roster.leavers.push(worker);
        self.leaving.push(Line { line, worker, remark });
    }

    fn review(&self, sheet: &Sheet<Listing>, absent: Vec<Address>) -> Review {
        let Roster { hires, changes, leavers, .. } = &self.roster;
        let names: Names = self.hired.iter().map(|(&worker, it)| (worker, it.member.name.clone())).collect();
        let employed = self.facts.staff.iter().filter(|it| it.member.is_employed);
        let salaries = Vec::from_iter(employed.map(|it| it.terms.salary));
        let leavers = BTreeSet::from_iter(leavers.iter().copied());

        let facts = HireFacts {
            employed: Vec::new(),
            contracts: self.facts.contracts.clone(),
            names: names.clone(),
            salaries: salaries.clone(),
        };
        let of_hires = sheet.part(hires, |row| row.value.terms);
        let of_changes = sheet.part(changes, |row| (self.hired[&row.worker].terms, row.value.clone()));
        let mut findings = review_hire(&of_hires, &facts).findings;
        findings.extend(review_terms(&of_changes, &names, &salaries).findings);
        findings.extend(new_numbers(&of_hires, &self.staff, &leavers));
        findings.extend(new_numbers(&of_changes, &self.staff, &leavers));
        let named = sheet.lines.iter().filter(|it| leavers.contains(&it.worker));
        let misnamed = Directory::new(&names).lines(named, |fit| fit >= Fit::Unlike);
        findings.extend(some(misnamed, |lines| Finding::WrongName { lines }));
        findings.extend(some(self.leaving.clone(), |lines| Finding::Leavers { lines }));
        findings.extend(some(self.backdated.clone(), |lines| Finding::Backdated { lines }));
        findings.extend(some(self.lost.clone(), |lines| Finding::RaiseLost { lines }));
        findings.extend(some(self.staying.clone(), |lines| Finding::LeavesLater { lines }));
        findings.extend(some(absent, |workers| Finding::NotInRoster { workers }));
        findings.extend(unread(sheet));
        let workers = hires.len() + changes.len() + leavers.len();
        if workers != 0 {
            findings.extend(passed_over(sheet));
        }

        let mut next: BTreeMap<_, _> =
            self.hired.iter().map(|(&worker, it)| (worker, it.terms.salary)).collect();
        next.retain(|&worker, _| self.employed(worker).is_some() && !leavers.contains(&worker));
        next.extend(hires.iter().map(|row| (row.worker, row.value.terms.salary)));
        next.extend(changes.iter().filter_map(|row| Some((row.worker, row.value.salary?))));
        let summary = Summary::Roster {
            workers,
            hires: hires.len(),
            changes: changes.len(),
            leavers: leavers.len(),
            before: salaries.into_iter().sum(),
            after: next.into_values().sum::<Cents>(),
        };
        Review::new(summary, findings).with_numbers_of(&of_hires).labelled(&self.staff)
    }
}
