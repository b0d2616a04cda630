//! Accounts for each row of a table: it is a worker's, or a true total, or a harmless remark, or it is named.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use alloy_primitives::Address;

use super::{
    About, Field, Layout, Problem, Row, Sheet, SheetError, Time, Timing,
    amount::Notation,
    cuts::Seam,
    export::unguarded,
    field::Form,
    header::{Header, before_domain},
    remarks::sentence,
    role::Role,
    table::{Flaw, Record, Stands, Table, clipped, quoted},
    totals::{Sum, Sums, Total},
    unused::{Line, MAX_DATE_COLUMNS, Objection, Watch},
    used::is_mixed_case,
    words::has_letter,
};
use crate::{AMOUNT_LIMBS, Cents};

const MAX_PROBLEMS: usize = 10_000;
/// Words cost far more to judge than numbers, so this bounds the time that a file takes.
const MAX_PROSE_BYTES: usize = 6 << 20;
/// A shorter cell costs as much.
const LEAST_PROSE_BYTES: usize = 6;

/// A field whose cell is empty is left out.
pub(super) type Amounts = BTreeMap<Field, Cents>;

pub(super) fn add(sums: &mut Amounts, amounts: &Amounts) {
    for (&field, cents) in amounts {
        sums.entry(field).or_default().0 += cents.0;
    }
}

/// What a file says of one worker.
pub(super) struct Cells<'a> {
    pub amounts: Amounts,
    /// Those of all its lines that are not empty.
    texts: Vec<(Field, &'a str)>,
    pub notation: Notation,
}

impl Cells<'_> {
    pub fn amount(&self, field: Field) -> Cents {
        self.amounts.get(&field).copied().unwrap_or_default()
    }

    pub fn texts(&self, field: Field) -> impl Iterator<Item = &str> {
        self.texts.iter().filter(move |(it, _)| *it == field).map(|&(_, text)| text)
    }

    pub fn text(&self, field: Field) -> &str {
        self.texts(field).next().unwrap_or_default()
    }
}

/// How the rows of one table are read.
pub(super) struct Reader<'a> {
    pub header: &'a Record,
    pub form: Form,
    pub layout: &'a Layout,
    pub columns: BTreeMap<Field, usize>,
    /// Of each column, also of those that are used.
    pub roles: Vec<Role>,
    pub names: Vec<Vec<usize>>,
    maybe_names: Vec<usize>,
    pub notation: Notation,
    /// In text, an unquoted `1,500.00` shows only by its extra cell. A workbook's rows end at their last value.
    pub is_text: bool,
}

/// What has been read so far.
#[derive(Default)]
struct Tally<'a> {
    rows: Vec<Row<Cells<'a>>>,
    lines: Vec<Row<About>>,
    /// Each worker's first line, and its place in `rows`.
    seen: HashMap<Address, (u64, usize)>,
    sums: Sums,
    watches: Vec<Option<Watch>>,
    seams: Vec<Seam<'a>>,
    problems: Vec<Problem>,
    doubts: Vec<Problem>,
    claims: Vec<(u64, String, Time)>,
    prose_bytes: usize,
}

impl Tally<'_> {
    fn object(&mut self, line: u64, objection: Option<Objection>) {
        match objection {
            Some(Objection::Wrong(reason)) => self.problems.push(Problem { line, reason }),
            Some(Objection::Doubt(reason)) if self.doubts.len() < MAX_PROBLEMS => {
                self.doubts.push(Problem { line, reason });
            }
            // Beyond what anybody would read, one of each time is enough.
            Some(Objection::Claim(place, time))
                if self.claims.len() < MAX_PROBLEMS
                    || self.claims[MAX_PROBLEMS - 1..].iter().all(|it| it.2 != time) =>
            {
                self.claims.push((line, place, time));
            }
            _ => {}
        }
    }

    fn unless_wrong(&mut self, line: u64, objection: Option<Objection>) -> Result<(), String> {
        if let Some(Objection::Wrong(reason)) = objection {
            return Err(reason);
        }
        self.object(line, objection);
        Ok(())
    }
}

pub(super) fn read<'a>(
    table: &'a Table,
    form: Form,
    layout: &'a Layout,
) -> Result<Sheet<Cells<'a>>, SheetError> {
    let (above, header, body) = table.parts();
    let reader = Reader::new(table, form, layout)?;
    for record in above {
        let reason = match record.cells {
            Err(reason) => reason.into(),
            _ if record.has_address() => {
                format!("a worker stands above the header, which is line {}", header.line)
            }
            _ => continue,
        };
        return Err(Problem { line: record.line, reason }.into());
    }
    let (body, below) = body.split_at(reader.footer(body));
    let watches =
        Watch::each(header, &reader.roles, |column| reader.columns.values().any(|&it| it == column));
    let seams = if table.separator == Some(',') { Seam::all(&reader, &watches, body) } else { Vec::new() };
    let mut tally = Tally { watches, seams, ..Tally::default() };
    let mut skipped = reader.read_body(body, &mut tally);

    let mut top = header.line;
    for record in above.iter().rev().chain(below).filter(|it| !it.is_hidden) {
        let is_stacked = record.last_line(reader.is_text) + 1 == top;
        top = if is_stacked { record.line } else { 0 };
        let objection = is_stacked.then(|| reader.judge_upper_header(record)).flatten();
        tally.object(record.line, objection.or_else(|| reader.judge_remark(record, &tally.sums)));
    }
    reader.judge_chosen_headers().for_each(|it| tally.object(header.line, Some(it)));
    let beside = reader.titles_beside_header(body);
    beside.iter().for_each(|it| tally.object(header.line, reader.judge_words(it, quoted(it))));
    for aside in &table.asides {
        let is_on_worker = tally.lines.binary_search_by_key(&aside.line, |it| it.line).is_ok();
        tally.object(aside.line, reader.judge_aside(aside, is_on_worker));
    }
    let tab = table.tab.as_deref().map(|it| clipped(it, 100));
    tally.object(1, tab.and_then(|it| reader.judge_words(it, format!("the sheet's name {}", quoted(it)))));
    let Tally { rows, lines, watches, mut problems, mut doubts, claims, .. } = tally;
    if !problems.is_empty() {
        problems.sort_by_key(|it| it.line);
        return Err(SheetError(problems));
    }
    if rows.is_empty() {
        return Err(Problem { line: header.line, reason: "there is a header but no worker".into() }.into());
    }
    doubts.extend(watches.iter().flatten().filter_map(|it| it.unanswered(lines.iter().map(|row| row.line))));
    doubts.extend(watches.iter().flatten().filter_map(|it| it.peers.doubt(&it.column.name)));
    let apart = Vec::from_iter(watches.iter().flatten().filter_map(|it| it.set_apart(lines.len())));
    let doubted = BTreeSet::from_iter(doubts.iter().map(|it| it.line));
    doubts.extend(apart.into_iter().filter(|it| !doubted.contains(&it.line)));
    let refrains = watches.iter().flatten().filter_map(|it| it.refrain(lines.len())).collect();
    let odd_dates = watches.iter().flatten().flat_map(|it| it.odd_dates(lines.len())).collect();
    let mut unread = Vec::from_iter(watches.iter().flatten().filter_map(Watch::unread));
    let watches = watches.into_iter().flatten().filter(|it| it.has_header || !it.column.numbers.is_empty());
    let mut remarks: Vec<_> = above.iter().chain(below).map(|it| (it.line, sentence(it))).collect();
    skipped.extend(remarks.iter().map(|(line, _)| line));
    skipped.sort_unstable();
    unread.extend(
        remarks
            .iter()
            .map(|(line, text)| Problem { line: *line, reason: format!("{:?}", clipped(text, 200)) }),
    );
    let asides = table.asides.iter().filter(|it| it.stands != Stands::OnOtherSheet);
    unread.extend(asides.map(|it| Problem { line: it.line, reason: it.place() }));
    let boxes = table.asides.iter().filter(|it| matches!(it.stands, Stands::InBox | Stands::InMargin));
    remarks.extend(
        boxes.map(|it| (it.line, it.text.clone())).chain(beside.iter().map(|&it| (header.line, it.into()))),
    );
    unread.sort_by_key(|it| it.line);
    doubts.sort_by_key(|it| it.line);
    let timing = Timing { tab: tab.map(String::from), refrains, odd_dates, claims, period: None };
    Ok(Sheet {
        rows,
        unused: watches.map(|it| it.column).collect(),
        skipped,
        lines,
        remarks,
        doubts,
        unread,
        timing,
    })
}

impl<'a> Reader<'a> {
    fn new(table: &'a Table, form: Form, layout: &'a Layout) -> Result<Self, Problem> {
        let (_, header, body) = table.parts();
        let named = Header::new(header, layout);
        let (columns, names) = (named.columns(body, form)?, named.name_columns());
        let amounts = columns.iter().filter(|(field, _)| form.is_amount(**field));
        let amounts = amounts.flat_map(|(_, &column)| body.iter().map(move |record| record.text(column)));
        let notation = Notation::of(table.separator, amounts);
        let width = body.iter().chain([header]).map(Record::width).max().unwrap_or(0);
        let mut roles: Vec<_> = (0..width).map(|column| Role::of(header.text(column))).collect();
        names.iter().flatten().for_each(|&column| roles[column] = Role::Name);
        let maybe_names = named.maybe_name_columns(body, &roles);
        Ok(Self {
            header,
            form,
            layout,
            columns,
            roles,
            names,
            maybe_names,
            notation,
            is_text: table.separator.is_some(),
        })
    }

    /// Gives the lines that are no worker's.
    fn read_body(&self, body: &'a [Record], tally: &mut Tally<'a>) -> Vec<u64> {
        let (mut skipped, mut last_worker, mut bare_total) = (Vec::new(), None, None);
        let maybe_worker = |record| {
            let text = quoted(&sentence(record));
            Some(Objection::Doubt(format!(
                "{text} is taken for a total, but may be a worker whose address is missing"
            )))
        };
        for record in body {
            let line = record.line;
            if record.cells.is_ok() && record.filled().eq(self.header.filled())
                || tally.sums.is_head_count(record)
            {
                skipped.push(line);
                continue;
            }
            let taken = match self.total(record, last_worker, &tally.sums, tally.problems.is_empty()) {
                Ok(Some(total)) => {
                    skipped.push(line);
                    if tally.sums.section.workers > 0 {
                        let mut labels = record.filled().map(|it| it.1).filter(|it| has_letter(it)).take(4);
                        tally.object(
                            line,
                            labels.find_map(|it| self.judge_words(clipped(it, 60), quoted(it))),
                        );
                    }
                    tally.sums.section = Sum::default();
                    bare_total = (total == Total::Bare).then_some(record);
                    tally.unless_wrong(
                        line,
                        (total == Total::Doubtful).then(|| maybe_worker(record)).flatten(),
                    )
                }
                Ok(None) => {
                    last_worker = Some(record);
                    self.take_worker(record, tally)
                }
                Err(reason) => Err(reason),
            };
            tally.object(line, taken.err().map(Objection::Wrong));
            if tally.problems.len() == MAX_PROBLEMS {
                tally
                    .problems
                    .push(Problem { line: line + 1, reason: "the rest of the file was not read".into() });
                break;
            }
        }
        // Had it been the total of a section, the last section would have one too.
        if let Some(record) = bare_total.filter(|_| tally.sums.section.workers > 0) {
            tally.object(record.line, maybe_worker(record));
        }
        skipped
    }

    fn take_worker(&self, record: &'a Record, tally: &mut Tally<'a>) -> Result<(), String> {
        let (line, worker) = (record.line, self.worker(record)?);
        let (first, index) = *tally.seen.entry(worker).or_insert((line, tally.rows.len()));
        if first != line && !(self.layout.add_up && self.form.required == Some(Field::Bonus)) {
            return Err(format!("{worker} is already on line {first}"));
        }
        // A gross is held against all the other amounts, which shows any cut.
        if self.columns.get(&Field::Gross).is_none_or(|&column| record.text(column).is_empty()) {
            let cuts: Vec<_> = tally.seams.iter().filter_map(|seam| seam.judge(record)).collect();
            cuts.into_iter().try_for_each(|cut| tally.unless_wrong(line, Some(cut)))?;
        }
        let (amounts, texts) = (self.amounts(record)?, self.texts(record)?);
        if let Some(field) = self.form.required.filter(|it| *it != Field::Bonus && !amounts.contains_key(it))
        {
            return Err(format!("the {field} is missing"));
        }
        let about = self.look_around(record, &amounts, tally)?;
        tally.lines.push(Row { line, worker, value: about });
        tally.sums.add(&amounts);
        if first == line {
            tally.rows.push(Row { line, worker, value: Cells { amounts, texts, notation: self.notation } });
        } else if let Some(Row { value, .. }) = tally.rows.get_mut(index).filter(|row| row.worker == worker) {
            add(&mut value.amounts, &amounts);
            value.texts.extend(texts);
            let fits = value.amounts.values().try_for_each(|sum| sum.within(AMOUNT_LIMBS).map(drop));
            fits.map_err(|error| format!("with line {first}, the bonus {error}"))?;
        }
        Ok(())
    }

    /// Accounts for the cells of a worker's line that give no field.
    fn look_around(&self, record: &Record, amounts: &Amounts, tally: &mut Tally) -> Result<About, String> {
        let (line, mut dates) = (record.line, Vec::new());
        let context = Line {
            number: line,
            address: record.text(self.columns[&Field::Address]),
            // A line of new terms may have none, as a leaver's in a list of staff.
            has_amounts: self.form.required.is_some() || !amounts.is_empty(),
            has_salary: amounts.get(&Field::Salary).is_some_and(|it| it.0 != 0),
            amounts,
            notation: self.notation,
            wants_doubts: tally.doubts.len() < MAX_PROBLEMS,
        };
        for (column, cell) in record.cells.iter().flatten().enumerate() {
            let Some(watch) = &mut tally.watches[column] else { continue };
            if cell.flaw == Some(Flaw::Covered) {
                watch.peers.count_covered();
            }
            if cell.text.is_empty() {
                continue;
            }
            if let Some(dated) = watch.dated(&cell.text).filter(|_| dates.len() < MAX_DATE_COLUMNS) {
                dates.push((dated, clipped(&cell.text, 80).into()));
            }
            let is_prose = matches!(watch.role, Role::Unknown | Role::Quantity) && has_letter(&cell.text);
            let read_before = tally.prose_bytes;
            tally.prose_bytes +=
                if is_prose { clipped(&cell.text, 300).len().max(LEAST_PROSE_BYTES) } else { 0 };
            let objection = match is_prose && tally.prose_bytes > MAX_PROSE_BYTES {
                true if read_before > MAX_PROSE_BYTES => None,
                true => Some(Objection::Doubt(
                    "the unused columns have too much text, so it was not read from here on".into(),
                )),
                false => watch.see(cell, &context),
            };
            tally.unless_wrong(line, objection)?;
        }
        tally.object(line, self.doubt_fields(record).map(Objection::Doubt));
        let name = |parts: &Vec<usize>| {
            let parts = parts.iter().map(|&column| record.cell(column).filter(|it| it.has_value()));
            unguarded(Vec::from_iter(parts.flatten().map(|it| clipped(&it.text, 200))).join(" ").trim())
        };
        let address = record.text(self.columns[&Field::Address]);
        Ok(About {
            names: self.names.iter().map(name).filter(|it| !it.is_empty()).collect(),
            maybe_names: self
                .maybe_names
                .iter()
                .map(|&it| clipped(before_domain(record.text(it)), 60).into())
                .collect(),
            dates: dates.into(),
            has_checksum: is_mixed_case(address) || Address::parse_checksummed(address, None).is_ok(),
        })
    }
}
