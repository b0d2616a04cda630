//! Accounts for each row of a table: it is a worker's, or a true total, or a harmless remark, or it is named.

use std::collections::HashMap;

use alloy_primitives::Address;

use super::{
    amount::Notation,
    columns::{Line, Role, Watch},
    contents::{About, Margins, Problem, Row, Sheet, SheetError},
    cuts::Seam,
    export::unguarded,
    field::{Field, Form, HAS_LEFT},
    layout::Layout,
    reader::{Amounts, Objection, Reader, add, is_mixed_case},
    table::{Record, Table, clipped, quoted},
    totals::{Sum, Sums, Total},
};
use crate::{
    AMOUNT_LIMBS, Cents,
    matching::{has_letter, is_among},
    staff::number_key,
};

const MAX_PROBLEMS: usize = 10_000;

/// What a file says of one worker.
pub(super) struct Cells<'a> {
    pub amounts: Amounts,
    /// Those of all its lines that are not empty.
    texts: Vec<(Field, &'a str)>,
    pub notation: Notation,
    /// Its staff number, if it has an address too.
    pub number: String,
    pub lacks_address: bool,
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

/// What has been read so far.
#[derive(Default)]
struct Tally<'a> {
    rows: Vec<Row<Cells<'a>>>,
    lines: Vec<Row<About>>,
    /// Each worker's first line, and its place in `rows`.
    seen: HashMap<Address, (u64, usize)>,
    /// The line that gives each staff number.
    numbers: HashMap<String, u64>,
    sums: Sums,
    watches: Vec<Watch<'a>>,
    seams: Vec<Seam<'a>>,
    problems: Vec<Problem>,
    margins: Margins,
}

impl Tally<'_> {
    fn object(&mut self, line: u64, objection: Option<Objection>) {
        match objection {
            Some(Objection::Wrong(reason)) => self.problems.push(Problem { line, reason }),
            Some(Objection::Doubt(reason)) if self.margins.doubts.len() < MAX_PROBLEMS => {
                self.margins.doubts.push(Problem { line, reason });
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
    let watches = Watch::each(header, &reader.roles);
    let seams = if table.separator == Some(',') { Seam::all(&reader, body) } else { Vec::new() };
    let mut tally = Tally { watches, seams, ..Tally::default() };
    let mut skipped = reader.read_body(body, &mut tally);
    let Tally { rows, lines, watches, sums, mut problems, mut margins, .. } = tally;

    let (empty, filled): (Vec<_>, Vec<_>) = watches.into_iter().partition(Watch::is_empty);
    let bare_headers = empty.iter().filter(|it| it.role == Role::Unknown).map(Watch::header);
    problems.extend(reader.read_margins(table, below, bare_headers, &sums, &mut margins));
    if !problems.is_empty() {
        problems.sort_by_key(|it| it.line);
        return Err(SheetError(problems));
    }
    if rows.is_empty() {
        return Err(Problem { line: header.line, reason: "there is a header but no worker".into() }.into());
    }
    skipped.extend(above.iter().chain(below).map(|it| it.line));
    skipped.sort_unstable();
    let is_unused =
        |it: &&Watch| it.only_describes() && !reader.columns.values().any(|&at| at + 1 == it.place);
    margins.descriptive = filled.iter().filter(is_unused).map(Watch::name).collect();
    let unread = filled.into_iter().filter_map(|it| it.unread(form.kind)).collect();
    Ok(Sheet { rows, unread, skipped, lines, margins })
}

impl<'a> Reader<'a> {
    /// Gives the lines that are no worker's.
    fn read_body(&self, body: &'a [Record], tally: &mut Tally<'a>) -> Vec<u64> {
        let (mut skipped, mut last_worker, mut bare_total) = (Vec::new(), None, None);
        let maybe_worker = |record: &Record| {
            let text = quoted(&record.sentence(" "));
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
                        let labels = record.filled().map(|it| it.1).filter(|it| has_letter(it)).take(4);
                        labels.for_each(|it| {
                            self.read_title(line, clipped(it, 60), quoted(it), &mut tally.margins)
                        });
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
        let (number, lacks_address) = (self.number(record)?, self.text(record, Field::Address).is_empty());
        if first != line && !(self.layout.add_up && self.form.required == Some(Field::Bonus)) {
            let who = if lacks_address { quoted(&number) } else { worker.to_string() };
            return Err(format!("{who} is already on line {first}"));
        }
        // A list of the staff has a worker's number at its former address too.
        if self.form.kind.gives_numbers()
            && !record.texts().any(|it| is_among(it, HAS_LEFT))
            && !number.is_empty()
            && let Some(other) = tally.numbers.insert(number_key(&number), line)
        {
            return Err(format!("the staff number {} is already on line {other}", quoted(&number)));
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
        tally.lines.push(Row {
            line,
            worker,
            value: About { number: number.clone(), lacks_address, ..about },
        });
        tally.sums.add(&amounts);
        if first == line {
            let number = if lacks_address { String::new() } else { number };
            tally.rows.push(Row {
                line,
                worker,
                value: Cells { amounts, texts, notation: self.notation, number, lacks_address },
            });
        } else if let Some(Row { value, .. }) = tally.rows.get_mut(index).filter(|row| row.worker == worker) {
            add(&mut value.amounts, &amounts);
            value.texts.extend(texts);
            let fits = value.amounts.values().try_for_each(|sum| sum.within(AMOUNT_LIMBS).map(drop));
            fits.map_err(|error| format!("with line {first}, the bonus {error}"))?;
        }
        Ok(())
    }

    /// Accounts for the cells of a worker's line that give no field.
    fn look_around(
        &self,
        record: &'a Record,
        amounts: &Amounts,
        tally: &mut Tally<'a>,
    ) -> Result<About, String> {
        let address = self.text(record, Field::Address);
        let name = |parts: &Vec<usize>| {
            let parts = parts.iter().map(|&column| record.cell(column).filter(|it| it.has_value()));
            unguarded(Vec::from_iter(parts.flatten().map(|it| clipped(&it.text, 200))).join(" ").trim())
        };
        let mut about = About {
            names: self.names.iter().map(name).filter(|it| !it.is_empty()).collect(),
            has_checksum: is_mixed_case(address) || Address::parse_checksummed(address, None).is_ok(),
            ..About::default()
        };
        let line = Line { number: record.line, index: tally.lines.len(), amounts, notation: self.notation };
        for (watch, cell) in tally.watches.iter_mut().zip(record.cells.iter().flatten()) {
            watch.see(cell, &line, &mut about)?;
        }
        tally.object(record.line, self.doubt_fields(record).map(Objection::Doubt));
        Ok(about)
    }
}
