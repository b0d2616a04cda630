//! The time that a text says a salary is for.

use super::{
    table::clipped,
    vocabulary::without_names,
    words::{has_any, is_among, words},
};

/// A salary is for so many days. An hour counts as none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Time(pub u32);

/// Each with its nouns, which count after `per`, and with the words that say the same alone.
const TIMES: [(Time, &str, &str); 7] = [
    (Time(0), "hour hr h stunde heure hora ora uur", "hourly stündlich horaire"),
    (Time(1), "day diem tag jour día dia giorno dag", "daily täglich journalier diario"),
    (
        Time(7),
        "week weeks wk w woche semaine semana settimana",
        "weekly wkly wöchentlich hebdomadaire semanal settimanale wekelijks",
    ),
    (Time(14), "fortnight", "biweekly fortnightly semimonthly quincenal quinzenal"),
    (
        Time::MONTH,
        "month months mo mth m monat mois mes mês mese maand",
        "monthly pcm monatlich mensuel mensuelle mensual mensal mensile maandelijks",
    ),
    (Time(91), "quarter qtr quartal trimestre", "quarterly vierteljährlich trimestriel trimestral"),
    (
        Time::YEAR,
        "year yr y a annum jahr an année año ano anno jaar",
        "annual annually annualized annualised yearly jährlich annuel annuelle anual annuo annuale jaarlijks annuels anuales anuais annui",
    ),
];
/// Some languages join these to what follows, as in `Jahreslohn`.
const PREFIXES: [(Time, &[&str]); 3] = [
    (Time(0), &["stunden", "uurl", "時給"]),
    (Time(7), &["wochenl", "wochengeh", "weekloon"]),
    (Time::YEAR, &["jahres", "jaarsal", "jaarl", "årsl", "年薪", "年収", "年俸", "연봉"]),
];
/// `p` is that of `p.a.` and `p/h`.
const PER: &str = "per p every each pro par por al";
/// With one of these, a longer text is about the pay.
const PAY: &str = "salary salaries wage wages pay paid rate amount figure gross";

impl Time {
    pub const MONTH: Self = Self(30);
    pub const YEAR: Self = Self(365);

    /// Such as `Weekly wages`, `p.a.` or `every two weeks`.
    pub fn in_title(text: &str) -> Option<Self> {
        let (mut before, mut earlier, is_alone) = ("", "", words(text).nth(1).is_none());
        for (word, next) in words(text).zip(words(text).skip(1).chain([""])) {
            // As in `Annual review`.
            if is_among(word, "annual") && !is_among(next, "salaries") && has_any(text, "review appraisal") {
                continue;
            }
            let follows_per = is_among(before, PER)
                || (is_among(before, PAY) && text.contains(&format!("/{word}")))
                || (word.len() > 2 && is_among(next, "rate rates"))
                || (is_among(before, "two 2 other") && is_among(earlier, PER))
                || (is_among(before, "a an") && (earlier.is_empty() || is_among(earlier, "once twice")));
            let is_noun = follows_per || (is_alone && (word.len() > 2 || text.starts_with('/')));
            let is_it = |(_, nouns, alone): &&(_, &str, &str)| {
                is_among(word, alone) || (is_noun && is_among(word, nouns))
            };
            if (is_noun || word.len() > 2)
                && let Some(&(Self(days), ..)) = TIMES.iter().find(is_it)
            {
                return Some(Self(match () {
                    _ if is_among(before, "bi two 2 other") => 2 * days,
                    _ if is_among(before, "semi half twice") || is_among(earlier, "twice") => days / 2,
                    _ => days,
                }));
            }
            if (is_among(word, "year") && is_among(before, "full whole the"))
                || (is_among(word, "months") && before == "12")
            {
                return Some(Self::YEAR);
            }
            if word.len() > 5 {
                let word = word.to_lowercase();
                if let Some(&(time, _)) =
                    PREFIXES.iter().find(|(_, all)| all.iter().any(|it| word.starts_with(it)))
                {
                    return Some(time);
                }
            }
            (earlier, before) = (before, word);
        }
        None
    }

    /// The same, but not in such as `Runs our weekly newsletter`.
    pub fn in_cell(text: &str) -> Option<Self> {
        let is_of_salary =
            || (clipped(text, 19) == text || has_any(text, PAY)) && !has_any(text, "bonus commission");
        Self::in_title(text)
            .filter(|_| is_of_salary())
            .and_then(|_| Self::in_title(&without_names(clipped(text, 300))))
    }

    /// Nobody has a payday each hour, day or year.
    pub fn is_no_period(self) -> bool {
        !(7..=200).contains(&self.0)
    }

    /// Months have 28 to 31 days and their halves 13 to 16, so a half more or less is another kind of period.
    pub fn is_like(self, other: Self) -> bool {
        2 * self.0.max(other.0) <= 3 * self.0.min(other.0)
    }
}
