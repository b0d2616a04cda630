//! Finding a worker who was hired again at a new address, and would be paid at both.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;

use super::{
    Finding, about,
    names::{Names, Words, likeness, words},
};
use crate::sheet::{Row, quoted};

/// Each newcomer is held against so many leavers, the last hired first. An equal name is found among all.
const LEAVERS_TRIED: usize = 200;

/// Somebody who was ever hired.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Member {
    pub worker: Address,
    pub is_employed: bool,
    /// Has had pay for the days, or under the reference, that are to be paid.
    pub has_this_pay: bool,
    /// Has never had any.
    pub is_new: bool,
    /// Two who both have a staff number are told apart by that.
    pub has_number: bool,
}

/// Doubts each row whose worker may be one who was hired earlier and has had this pay. `members` are in order of hiring.
///
/// Two who both work here under one name are asked about only once, at the first pay of the second.
pub fn second_wallets<T>(rows: &[Row<T>], members: &[Member], names: &Names) -> Option<Finding> {
    let name = |worker| names.get(&worker).map_or("", String::as_str);
    let in_file = BTreeSet::from_iter(rows.iter().map(|row| row.worker));
    let (mut namesakes, mut leavers) = (BTreeMap::<Words, &Member>::new(), Vec::<(Words, &Member)>::new());
    let mut earlier = BTreeMap::new();
    for member in members {
        let own = words(name(member.worker));
        if member.has_this_pay {
            // A file that lists both means two people, and may be repeated after an interruption.
            let is_listed_too = member.is_employed && in_file.contains(&member.worker);
            if !own.is_empty() && !is_listed_too {
                namesakes.insert(own.clone(), member);
            }
            leavers.extend((!member.is_employed).then_some((own, member)));
        } else if in_file.contains(&member.worker) {
            let may_be = |(other, _): &&(Words, _)| match own.is_empty() || other.is_empty() {
                true => member.is_new,
                false => likeness(&own, other) >= 5 || own.is_subset(other) || other.is_subset(&own),
            };
            let namesake = namesakes.get(&own).filter(|it| member.is_new || !it.is_employed);
            let other = namesake.or_else(|| Some(&leavers.iter().rev().take(LEAVERS_TRIED).find(may_be)?.1));
            let other = other.filter(|it| !(it.has_number && member.has_number));
            earlier.extend(other.map(|it| (member.worker, it.worker)));
        }
    }
    let remark = |row: &Row<T>| {
        let &other = earlier.get(&row.worker)?;
        Some(match name(other) {
            "" => format!("may be the worker who was paid as {other}"),
            name => format!("may be the {} who was paid as {other}", quoted(name)),
        })
    };
    about(&Vec::from_iter(rows), remark, |lines| Finding::MaybePaidAtOtherAddress { lines })
}
