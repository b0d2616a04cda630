//! The time that a title says a salary is for.

use crate::matching::{has_any, is_among, words};

/// Each with its nouns, which count after `per`, and with the words that say the same alone.
const TIMES: [(u32, &str, &str); 7] = [
    (0, "hour hr h stunde heure hora ora uur", "hourly stündlich horaire"),
    (1, "day diem tag jour día dia giorno dag", "daily täglich journalier diario"),
    (
        7,
        "week weeks wk w woche semaine semana settimana",
        "weekly wkly wöchentlich hebdomadaire semanal settimanale wekelijks",
    ),
    (14, "fortnight", "biweekly fortnightly semimonthly quincenal quinzenal"),
    (
        30,
        "month months mo mth m monat mois mes mês mese maand",
        "monthly pcm monatlich mensuel mensuelle mensual mensal mensile maandelijks",
    ),
    (91, "quarter qtr quartal trimestre", "quarterly vierteljährlich trimestriel trimestral"),
    (
        365,
        "year yr y a annum jahr an année año ano anno jaar",
        "annual annually annualized annualised yearly jährlich annuel annuelle anual annuo annuale jaarlijks annuels anuales anuais annui",
    ),
];
/// Some languages join these to what follows, as in `Jahreslohn`.
const PREFIXES: [(u32, &[&str]); 3] = [
    (0, &["stunden", "uurl", "時給"]),
    (7, &["wochenl", "wochengeh", "weekloon"]),
    (365, &["jahres", "jaarsal", "jaarl", "årsl", "年薪", "年収", "年俸", "연봉"]),
];
/// `p` is that of `p.a.` and `p/h`.
const PER: &str = "per p every each pro par por al";
/// A slash after one of these says `per`.
const PAY: &str = "salary salaries wage wages pay paid rate amount figure gross";

/// From such as `Weekly wages`, `p.a.` or `every two weeks`. An hour counts as no day.
pub(super) fn days_in(text: &str) -> Option<u32> {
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
            && let Some(&(days, ..)) = TIMES.iter().find(is_it)
        {
            return Some(match () {
                _ if is_among(before, "bi two 2 other") => 2 * days,
                _ if is_among(before, "semi half twice") || is_among(earlier, "twice") => days / 2,
                _ => days,
            });
        }
        if (is_among(word, "year") && is_among(before, "full whole the"))
            || (is_among(word, "months") && before == "12")
        {
            return Some(365);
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
