//! Looking for exact words in a text.

/// Nobody reads further than so many words of a title or a header.
const MAX_WORDS: usize = 100;

/// The runs of letters and digits in a text.
pub(crate) fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty()).take(MAX_WORDS)
}

/// `list` has words in small letters, with spaces between them.
pub(crate) fn is_among(word: &str, list: &str) -> bool {
    list.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}

pub(crate) fn has_any(text: &str, list: &str) -> bool {
    words(text).any(|word| is_among(word, list))
}

pub(crate) fn has_only(text: &str, list: &str) -> bool {
    words(text).all(|word| is_among(word, list))
}

pub(crate) fn has_letter(text: &str) -> bool {
    text.contains(char::is_alphabetic)
}

pub(crate) fn has_digit(text: &str) -> bool {
    text.bytes().any(|byte| byte.is_ascii_digit())
}
