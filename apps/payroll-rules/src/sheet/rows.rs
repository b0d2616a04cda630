//! Turns the rows under a header into workers and their amounts.

use std::collections::{BTreeMap, HashMap};

use alloy_primitives::Address;

use super::{
    Column, Field, Layout, Problem, Row, Sheet, SheetError,
    amount::Notation,
    field::Form,
    header,
    table::{Record, Table, may_hold_address, quoted},
    unused::{is_label, is_quantity},
};
use crate::{AMOUNT_LIMBS, Cents};

const MAX_PROBLEMS: usize = 10_000;

/// A field whose cell is empty is left out.
type Amounts = BTreeMap<Field, Cents>;

/// What a file says of one worker.
pub(super) struct Cells<'a> {
    pub amounts: Amounts,
    texts: BTreeMap<Field, &'a str>,
    pub notation: Notation,
}

impl Cells<'_> {
    pub fn amount(&self, field: Field) -> Cents {
        self.amounts.get(&field).copied().unwrap_or_default()
    }

    pub fn text(&self, field: Field) -> &str {
        self.texts.get(&field).unwrap_or(&"")
    }
}

struct Reader<'a> {
    header: &'a Record,
    form: Form,
    columns: BTreeMap<Field, usize>,
    notation: Notation,
    /// In text, an unquoted `1,500.00` shows only by its extra cell. A workbook's rows end at their last value.
    counts_cells: bool,
}

pub(super) fn read<'a>(
    table: &'a Table,
    form: Form,
    layout: &Layout,
) -> Result<Sheet<Cells<'a>>, SheetError> {
    let (above, header, body) = table.parts();
    let columns = header::columns(above, header, form, layout)?;
    let amounts = columns.iter().filter(|(field, _)| form.is_amount(**field));
    let amounts = amounts.flat_map(|(_, &column)| body.iter().map(move |record| record.text(column)));
    let notation = Notation::of(table.separator, amounts);
    let reader = Reader { header, form, columns, notation, counts_cells: table.separator.is_some() };

    let width = body.iter().chain([header]).map(|record| record.texts().count()).max().unwrap_or(0);
    let unused = (0..width).filter(|column| !reader.columns.values().any(|used| used == column));
    let mut unused: BTreeMap<_, _> = unused.map(|it| (it, Column::new(it, header.text(it)))).collect();
    let (mut rows, mut problems) = (Vec::<Row<Cells>>::new(), Vec::new());
    let (mut seen, mut sums) = (HashMap::new(), Sums::default());
    let footer = reader.footer(body);
    let mut skipped: Vec<_> = above.iter().chain(&body[footer..]).map(|record| record.line).collect();

    for record in &body[..footer] {
        let line = record.line;
        let mut take = || {
            if record.texts().eq(header.texts()) || reader.is_total(record, &mut sums, problems.is_empty())? {
                skipped.push(line);
                return Ok(());
            }
            let worker = reader.worker(record)?;
            let (first, index) = *seen.entry(worker).or_insert((line, rows.len()));
            if first != line && !(layout.add_up && form.required == Some(Field::Bonus)) {
                return Err(format!("{worker} is already on line {first}"));
            }
            let value = reader.amounts(record)?;
            if let Some(field) = form.required.filter(|it| *it != Field::Bonus && !value.contains_key(it)) {
                return Err(format!("the {field} is missing"));
            }
            sums.add(&value);
            for (column, text) in record.texts().enumerate() {
                unused.entry(column).and_modify(|column| column.note(line, text, notation));
            }
            if first == line {
                rows.push(Row {
                    line,
                    worker,
                    value: Cells { amounts: value, texts: reader.texts(record)?, notation },
                });
            } else if let Some(row) = rows.get_mut(index).filter(|row| row.worker == worker) {
                add(&mut row.value.amounts, &value);
                let fits = row.value.amounts.values().try_for_each(|sum| sum.within(AMOUNT_LIMBS).map(drop));
                fits.map_err(|error| format!("with line {first}, the bonus {error}"))?;
            }
            Ok(())
        };
        if let Err(reason) = take() {
            problems.push(Problem { line, reason });
        }
        if problems.len() == MAX_PROBLEMS {
            problems.push(Problem { line: line + 1, reason: "the rest of the file was not read".into() });
            break;
        }
    }
    if !problems.is_empty() {
        return Err(SheetError(problems));
    }
    if rows.is_empty() {
        return Err(Problem { line: header.line, reason: "there is a header but no worker".into() }.into());
    }
    unused.retain(|&position, column| !(header.text(position).is_empty() && column.numbers.is_empty()));
    skipped.sort_unstable();
    Ok(Sheet { rows, unused: unused.into_values().collect(), skipped })
}

/// What a row of totals may say: the sums of all workers so far, or of those since the last such row.
#[derive(Default)]
struct Sums {
    workers: usize,
    of_all: Amounts,
    of_section: Amounts,
}

impl Sums {
    fn add(&mut self, amounts: &Amounts) {
        self.workers += 1;
        add(&mut self.of_all, amounts);
        add(&mut self.of_section, amounts);
    }
}

fn add(sums: &mut Amounts, amounts: &Amounts) {
    for (&field, cents) in amounts {
        sums.entry(field).or_default().0 += cents.0;
    }
}

impl Reader<'_> {
    /// Where the closing remarks begin, such as `Printed on…`. They are lone cells after a gap or a total. A lone
    /// cell right under the workers may be the name of one whose address is missing.
    fn footer(&self, body: &[Record]) -> usize {
        let is_remark = |it: &Record| {
            let is_data = |text: &str| may_hold_address(text) || self.notation.read(text).is_ok();
            it.filled() == 1 && !it.texts().any(is_data)
        };
        let remarks = body.iter().rposition(|record| !is_remark(record)).map_or(body.len(), |last| last + 1);
        let is_apart =
            |&next: &usize| body[next].line > body[next - 1].line + 1 || says_total(&body[next - 1]);
        (remarks..body.len()).find(is_apart).unwrap_or(body.len())
    }

    /// A row of totals checks the file: if it differs, a worker's line was lost or is misread.
    fn is_total(&self, record: &Record, sums: &mut Sums, are_sums_whole: bool) -> Result<bool, String> {
        let is_bare = || {
            let address = record.text(self.columns[&Field::Address]);
            let is_number =
                |text| self.notation.read(text).is_ok() || !str::contains(text, char::is_alphabetic);
            record.cells.is_ok() && sums.workers > 1 && address.is_empty() && record.texts().all(is_number)
        };
        // Quotation marks around a whole line make one cell of it, with the address anywhere.
        if record.texts().any(may_hold_address) || !(says_total(record) || is_bare()) {
            return Ok(false);
        }
        let mut checked = 0;
        for (field, column) in self.amount_columns().filter(|&(_, it)| !record.text(it).is_empty()) {
            let (text, sum) =
                (record.text(column), |sums: &Amounts| sums.get(&field).copied().unwrap_or_default());
            let stated = self.notation.read(text);
            if stated == Ok(sum(&sums.of_all)) || stated == Ok(sum(&sums.of_section)) {
                checked += 1;
            } else if !says_total(record) {
                return Ok(false);
            } else if are_sums_whole {
                let (text, sum) = (quoted(text), sum(&sums.of_all));
                return Err(format!("the total {field} is {text}, but the lines above add up to {sum}"));
            }
        }
        sums.of_section.clear();
        Ok(checked > 0 || says_total(record))
    }

    fn worker(&self, record: &Record) -> Result<Address, String> {
        let (cells, width) = (record.cells.as_ref()?.len(), self.header.texts().count());
        if self.counts_cells && cells != width {
            return Err(format!("it has {cells} cells, and the header has {width}"));
        }
        let text = record.text(self.columns[&Field::Address]);
        if text.is_empty() {
            return Err("the address is missing".into());
        }
        let address = text.parse::<Address>().ok().filter(|_| text.starts_with("0x"));
        let address = address.ok_or_else(|| format!("{} is not an address", quoted(text)))?;
        let digits = &text[2..];
        let is_mixed_case = digits != digits.to_lowercase() && digits != digits.to_uppercase();
        if is_mixed_case && address.to_checksum(None) != text {
            return Err(format!("{text} fails its checksum, so it was probably mistyped"));
        }
        Ok(address)
    }

    fn amount_columns(&self) -> impl Iterator<Item = (Field, usize)> {
        self.columns
            .iter()
            .map(|(&field, &column)| (field, column))
            .filter(|(field, _)| self.form.is_amount(*field))
    }

    fn texts<'a>(&self, record: &'a Record) -> Result<BTreeMap<Field, &'a str>, String> {
        let text = |&field| match record.text(*self.columns.get(&field)?) {
            text if text.contains(char::REPLACEMENT_CHARACTER) => Some(Err(format!(
                "the {field} {} has lost letters. Save the file as .xlsx, or as CSV in UTF-8",
                quoted(text)
            ))),
            text => Some(Ok((field, text))),
        };
        self.form.texts.iter().filter_map(text).collect()
    }

    fn amounts(&self, record: &Record) -> Result<Amounts, String> {
        let read = |(field, column)| {
            let text = record.text(column);
            if let Some(tail) = self.severed_tail(record, column) {
                return Err(format!(
                    "the {field} may be {text},{tail}, cut in two at its comma. Write it without the comma, or \
                     write {text}.00 if that is meant"
                ));
            }
            let cents = self.notation.read(text).map_err(|why| format!("the {field} {why}"))?;
            Ok((field, cents.within(AMOUNT_LIMBS).map_err(|error| format!("the {field} {error}"))?))
        };
        self.amount_columns().filter(|&(_, column)| !record.text(column).is_empty()).map(read).collect()
    }

    /// The next cell, if it may be the end of this amount. A line that leaves its last cell out has the right number
    /// of cells even with an unquoted `1,250.50` or `12,50`.
    fn severed_tail<'a>(&self, record: &'a Record, column: usize) -> Option<&'a str> {
        let [head, tail] = record.cells.as_ref().ok()?.get(column..)?.first_chunk()?;
        let touch = head.precedes_comma && tail.follows_comma;
        let (head, tail) = (head.text.trim_start_matches(['U', 'S', 'D', '$', ' ']), tail.text.as_str());
        let (group, cents) = tail.split_once('.').map_or((tail, None), |(group, cents)| (group, Some(cents)));
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_thousands = head.len() <= 3 && !head.starts_with('0') && group.len() == 3;
        let is_decimals = group.len() <= 2 && cents.is_none();
        let joins = touch
            && head.ends_with(|it: char| it.is_ascii_digit())
            && !head.contains('.')
            && is_digits(group)
            && cents.is_none_or(is_digits)
            && (is_thousands || is_decimals);
        // A limit of 500 after a salary of 900 is in its place, and so is department 205, unless the bonus is $1.
        let next = self.header.text(column + 1);
        let is_used = self.columns.values().any(|&used| used == column + 1);
        let is_in_place = match is_used || is_quantity(next) {
            true => group == "0" || !group.starts_with('0'),
            false => {
                group == "0"
                    || (is_label(next)
                        && cents.is_none()
                        && group != "000"
                        && !(is_thousands && head.len() == 1))
            }
        };
        (joins && !is_in_place).then_some(tail)
    }
}

fn says_total(record: &Record) -> bool {
    let is_word = |word: &str| ["total", "totals", "subtotal"].iter().any(|it| it.eq_ignore_ascii_case(word));
    record.texts().any(|text| {
        text.eq_ignore_ascii_case("sum") || text.split(|it: char| !it.is_alphabetic()).any(is_word)
    })
}
