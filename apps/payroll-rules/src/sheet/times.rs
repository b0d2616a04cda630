//! The time that a text says a salary is for.

use super::{
    prose::without_names,
    table::clipped,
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
        Time(365),
        "year yr y a annum jahr an année año ano anno jaar",
        "annual annually annualized annualised yearly jährlich annuel annuelle anual annuo annuale jaarlijks \
        jahresgehalt jahresgehälter",
    ),
];
/// `p` is that of `p.a.` and `p/h`.
const PER: &str = "per p every each pro par por al";
/// With one of these, a longer text is about the pay.
const PAY: &str = "salary salaries wage wages pay paid rate amount figure gross";

impl Time {
    pub const MONTH: Self = Self(30);

    /// Such as `Weekly wages`, `p.a.` or `every two weeks`.
    pub fn in_title(text: &str) -> Option<Self> {
        let (mut before, mut earlier, is_alone) = ("", "", words(text).nth(1).is_none());
        for word in words(text) {
            let follows_per = is_among(before, PER)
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
