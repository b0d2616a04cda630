//! Keeping somebody's text from running as a formula when a spreadsheet opens an export, and reading it back.

/// A spreadsheet may part the cells at any of these, whatever the quotation marks say.
const SEPARATORS: [char; 6] = [',', ';', '\t', '|', '\r', '\n'];

/// Puts an apostrophe wherever a formula could begin. The pages' `download.ts` does the same.
pub fn guarded(text: &str) -> String {
    text.split_inclusive(SEPARATORS)
        .flat_map(|part| [if is_formula(part) { "'" } else { "" }, part])
        .collect()
}

/// Undoes [`guarded`], so that an export can be given back.
pub(super) fn unguarded(text: &str) -> String {
    let parts = text.split_inclusive(SEPARATORS);
    parts.map(|part| part.strip_prefix('\'').filter(|rest| is_formula(rest)).unwrap_or(part)).collect()
}

fn is_formula(part: &str) -> bool {
    part.trim_start_matches([' ', '"', '\'']).starts_with(['=', '+', '-', '@'])
}
