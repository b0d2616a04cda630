//! What a number format shows (ECMA-376, part 1, 18.8.31).
//!
//! Digits, literal text, currencies, percentages, conditions, dates and times are understood. Fractions and
//! exponents are not, and nothing is guessed for them.

use std::{cmp::Ordering, fmt::Write, rc::Rc};

use jiff::{SignedDuration, civil::date};

/// Excel's own limit.
const MAX_LETTERS: usize = 255;
const SIGNS: [char; 3] = ['<', '=', '>'];
/// Those of the United States, Puerto Rico, Ecuador and El Salvador.
const US_DOLLAR_LOCALES: [&str; 10] =
    ["409", "540a", "45c", "475", "500a", "300a", "440a", "es-pr", "es-ec", "es-sv"];
const COLORS: [&str; 9] = ["black", "blue", "cyan", "green", "magenta", "red", "white", "yellow", "color"];

#[derive(Clone, Default)]
pub(super) enum Format {
    #[default]
    General,
    /// For positive numbers, and optionally for negative ones, zero and text.
    Sections(Rc<[Vec<Part>]>),
    Unknown,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    Literal(char),
    /// With whether a zero is shown there.
    Digit(bool),
    Point,
    Comma,
    Percent,
    General,
    Text,
    /// One of `ymdhs`, and how often it is repeated.
    Time(char, usize),
    /// The whole time in units of so many seconds, as in `[h]`.
    Elapsed(u16),
    HalfOfDay,
    /// Shows nothing. The `$` after it is not that of the United States.
    OtherDollar,
    /// Whether the section is for numbers below a bound, at it and above it, as in `[>=100]`.
    When([bool; 3], f64),
}

impl Format {
    pub fn is_general(code: &str) -> bool {
        ["", "general", "@"].iter().any(|it| it.eq_ignore_ascii_case(code))
    }

    pub fn parse(code: &str) -> Self {
        match code {
            _ if Self::is_general(code) => Self::General,
            _ if code.chars().nth(MAX_LETTERS).is_some() => Self::Unknown,
            _ => sections(code).map_or(Self::Unknown, |it| Self::Sections(it.into())),
        }
    }

    /// A short date follows the settings of whoever opens the file, so it is written in the way that nobody misreads.
    pub fn built_in(id: u32) -> Self {
        Self::parse(match id {
            0 | 49 => "General",
            1 => "0",
            2 => "0.00",
            3 | 37 | 38 | 41 => "#,##0",
            4 | 39 | 40 | 43 => "#,##0.00",
            5 | 6 | 42 => "$#,##0",
            7 | 8 | 44 => "$#,##0.00",
            9 => "0%",
            10 => "0.00%",
            14 | 27..=31 | 36 | 50..=54 | 57 | 58 => "yyyy-mm-dd",
            15 => "d-mmm-yy",
            16 => "d-mmm",
            17 => "mmm-yy",
            18 => "h:mm AM/PM",
            19 => "h:mm:ss AM/PM",
            20 => "h:mm",
            21 => "h:mm:ss",
            22 => "yyyy-mm-dd h:mm",
            45 => "mm:ss",
            46 => "[h]:mm:ss",
            _ => return Self::Unknown,
        })
    }

    fn sections(&self) -> &[Vec<Part>] {
        if let Self::Sections(sections) = self { sections } else { &[] }
    }

    /// What applying it takes.
    pub fn cost(&self) -> usize {
        self.sections().iter().map(Vec::len).max().unwrap_or(0)
    }

    pub fn has_other_dollar(&self) -> bool {
        self.sections().first().is_some_and(|parts| parts.contains(&Part::OtherDollar))
    }

    pub fn is_of_time(&self) -> bool {
        self.sections().first().is_some_and(|parts| parts.iter().any(is_time))
    }

    pub fn show_number(&self, number: f64, counts_from_1904: bool) -> Option<String> {
        let for_numbers = self.sections().iter().take(3).take_while(|it| !it.contains(&Part::Text)).count();
        let (parts, sign) = match &self.sections()[..for_numbers] {
            _ if matches!(self, Self::Unknown) => return None,
            // A spreadsheet keeps 15 digits.
            _ if number.abs() >= 1e15 => return Some(format!("{number:E}")),
            [] => return Some(number.to_string()),
            all if all.iter().any(|it| is_met(it, number).is_some()) => (by_condition(all, number)?, ""),
            [_, negative, ..] if number < 0.0 => (negative, ""),
            [_, _, zero] if number == 0.0 => (zero, ""),
            [first, ..] => (first, if number < 0.0 { "-" } else { "" }),
        };
        let mut shown = String::from(sign);
        match parts.iter().any(is_time) {
            true => write_time(&mut shown, parts, number.abs(), counts_from_1904)?,
            false => write_number(&mut shown, parts, number.abs())?,
        }
        Some(shown)
    }

    /// `None` if the format leaves it as it is.
    pub fn show_text(&self, text: &str) -> Option<String> {
        let sections = self.sections();
        let mut shown = String::new();
        for part in sections.get(3).or(sections.last().filter(|it| it.contains(&Part::Text)))? {
            match *part {
                Part::Text | Part::General => shown.push_str(text),
                Part::Literal(letter) => shown.push(letter),
                _ => {}
            }
        }
        Some(shown)
    }
}

/// `None` if the section has no condition.
fn is_met(parts: &[Part], number: f64) -> Option<bool> {
    let &Part::When([below, at, above], bound) = parts.first()? else { return None };
    Some(match number.partial_cmp(&bound)? {
        Ordering::Less => below,
        Ordering::Equal => at,
        Ordering::Greater => above,
    })
}

/// Nothing is guessed for the sign of a negative number, or for a first section without a condition.
fn by_condition(sections: &[Vec<Part>], number: f64) -> Option<&Vec<Part>> {
    is_met(&sections[0], number).filter(|_| number >= 0.0)?;
    let applies =
        |&(index, parts): &(usize, &Vec<Part>)| is_met(parts, number).unwrap_or(index + 1 == sections.len());
    sections.iter().enumerate().find(applies).map(|(_, parts)| parts)
}

fn is_time(part: &Part) -> bool {
    matches!(part, Part::Time(..) | Part::Elapsed(_))
}

fn is_digit(part: &Part) -> bool {
    matches!(part, Part::Digit(_))
}

fn sections(mut code: &str) -> Option<Vec<Vec<Part>>> {
    let (mut sections, mut parts) = (Vec::new(), Vec::new());
    while let Some(first) = code.chars().next() {
        let after =
            |word: &str| code.split_at_checked(word.len()).filter(|it| it.0.eq_ignore_ascii_case(word));
        let mut named = [("general", Part::General), ("am/pm", Part::HalfOfDay)].into_iter();
        if let Some((rest, part)) = named.find_map(|(word, part)| Some((after(word)?.1, part))) {
            parts.push(part);
            code = rest;
            continue;
        }
        code = &code[first.len_utf8()..];
        let mut literal = "";
        match first.to_ascii_lowercase() {
            ';' => sections.push(std::mem::take(&mut parts)),
            '"' => (literal, code) = code.split_once('"')?,
            '\\' => (literal, code) = code.split_at(code.chars().next()?.len_utf8()),
            // These only make room: as much as the next character takes, or all that is left.
            '_' | '*' => code = code.strip_prefix(|it: char| first == '_' || !it.is_ascii_digit())?,
            '[' => {
                let inner;
                (inner, code) = code.split_once(']')?;
                match &*inner.to_ascii_lowercase() {
                    "h" | "hh" => parts.push(Part::Elapsed(3600)),
                    "m" | "mm" => parts.push(Part::Elapsed(60)),
                    "s" | "ss" => parts.push(Part::Elapsed(1)),
                    test if test.starts_with(SIGNS) && parts.is_empty() => {
                        let bound = test.trim_start_matches(SIGNS).trim().parse().ok()?;
                        parts.push(Part::When(SIGNS.map(|it| test.contains(it)), bound));
                    }
                    // Whether that shows depends on the fill.
                    "white" | "color2" | "color 2" if sections.is_empty() => return None,
                    name if COLORS.iter().any(|color| name.starts_with(color)) => {}
                    tag => {
                        literal = inner.strip_prefix('$')?.split('-').next()?;
                        let locale = tag.strip_prefix("$$-").map(|it| it.trim_start_matches('0'));
                        let is_other =
                            locale.is_some_and(|it| !it.ends_with("-us") && !US_DOLLAR_LOCALES.contains(&it));
                        parts.extend(is_other.then_some(Part::OtherDollar));
                    }
                }
            }
            '0' | '#' | '?' => parts.push(Part::Digit(first == '0')),
            '.' => parts.push(Part::Point),
            ',' => parts.push(Part::Comma),
            '%' => parts.push(Part::Percent),
            '@' => parts.push(Part::Text),
            unit @ ('y' | 'm' | 'd' | 'h' | 's') => match parts.last_mut() {
                Some(Part::Time(last, count)) if *last == unit => *count += 1,
                _ => parts.push(Part::Time(unit, 1)),
            },
            '/' if parts.iter().any(is_digit) => return None,
            letter if letter.is_ascii_alphabetic() => return None,
            _ => parts.push(Part::Literal(first)),
        }
        parts.extend(literal.chars().map(Part::Literal));
    }
    sections.push(parts);
    (sections.len() <= 4).then_some(sections)
}

fn write_number(shown: &mut String, parts: &[Part], number: f64) -> Option<()> {
    let point = parts.iter().position(|it| *it == Part::Point).unwrap_or(parts.len());
    let [mut places, decimals] =
        [&parts[..point], &parts[point..]].map(|it| it.iter().filter(|it| is_digit(it)).count());
    // A comma between digits groups them, and any other after a digit divides by a thousand.
    let (mut power, mut is_grouped, mut follows_digit) = (0, false, false);
    for (index, part) in parts.iter().enumerate() {
        match part {
            Part::Percent => power += 2,
            Part::Comma if !follows_digit => return None,
            Part::Comma if parts.get(index + 1).is_some_and(is_digit) => is_grouped = true,
            Part::Comma => power -= 3,
            _ => follows_digit = is_digit(part),
        }
    }
    if decimals > 15 || i32::abs(power) > 9 {
        return None;
    }
    let digits = format!("{:0decimals$}", (number * 10_f64.powi(power + decimals as i32)).round() as u128);
    let (whole, mut fraction) = digits.split_at(digits.len() - decimals);
    let (whole, mut has_begun) = (whole.trim_start_matches('0').as_bytes(), false);
    let write_digit = |shown: &mut String, place: usize| {
        shown.push(whole.len().checked_sub(place).map_or('0', |index| whole[index].into()));
        shown.extend((is_grouped && place > 1 && place % 3 == 1).then_some(','));
    };
    for (index, &part) in parts.iter().enumerate() {
        // The first place also takes all digits that have none of their own.
        if (is_digit(&part) || index == point) && !std::mem::replace(&mut has_begun, true) {
            (places + 1..=whole.len()).rev().for_each(|place| write_digit(shown, place));
        }
        match part {
            Part::Digit(shows_zero) if index < point => {
                if shows_zero || places <= whole.len() {
                    write_digit(shown, places);
                }
                places -= 1;
            }
            Part::Digit(shows_zero) => {
                if shows_zero || fraction.bytes().any(|digit| digit != b'0') {
                    shown.push_str(&fraction[..1]);
                }
                fraction = &fraction[1..];
            }
            Part::Literal(letter) => shown.push(letter),
            Part::Point => shown.push('.'),
            Part::Percent => shown.push('%'),
            Part::General => write!(shown, "{number}").ok()?,
            _ => {}
        }
    }
    Some(())
}

fn write_time(shown: &mut String, parts: &[Part], days: f64, counts_from_1904: bool) -> Option<()> {
    let seconds = (days * 86_400.0).round() as i64;
    let day_zero = if counts_from_1904 { date(1904, 1, 1) } else { date(1899, 12, 30) };
    let time = day_zero.at(0, 0, 0, 0).checked_add(SignedDuration::from_secs(seconds)).ok()?;
    let hour = if parts.contains(&Part::HalfOfDay) { (time.hour() + 11) % 12 + 1 } else { time.hour() };
    for (index, &part) in parts.iter().enumerate() {
        // An `m` is a minute only beside an hour or a second.
        let is_minute = || {
            matches!(
                parts[..index].iter().rfind(|it| is_time(it)),
                Some(Part::Time('h', _) | Part::Elapsed(_))
            ) || matches!(parts[index + 1..].iter().find(|it| is_time(it)), Some(Part::Time('s', _)))
        };
        let written = match part {
            Part::Time('y', ..=2) => write!(shown, "{:02}", time.year() % 100),
            Part::Time('y', _) => write!(shown, "{}", time.year()),
            Part::Time('m', width @ ..=2) if is_minute() => write!(shown, "{:0width$}", time.minute()),
            Part::Time('m', width @ ..=2) => write!(shown, "{:0width$}", time.month()),
            Part::Time('d', width @ ..=2) => write!(shown, "{:0width$}", time.day()),
            Part::Time('m', count) => {
                write!(shown, "{}", time.strftime(if count == 3 { "%b" } else { "%B" }))
            }
            Part::Time('d', count) => {
                write!(shown, "{}", time.strftime(if count == 3 { "%a" } else { "%A" }))
            }
            Part::Time('h', width) => write!(shown, "{hour:0width$}"),
            Part::Time(_, width) => write!(shown, "{:0width$}", time.second()),
            Part::Elapsed(unit) => write!(shown, "{}", seconds / i64::from(unit)),
            Part::HalfOfDay => shown.write_str(if time.hour() < 12 { "AM" } else { "PM" }),
            Part::Literal(letter) => shown.write_char(letter),
            Part::Point => shown.write_char('.'),
            Part::Comma => shown.write_char(','),
            _ => return None,
        };
        written.ok()?;
    }
    Some(())
}
