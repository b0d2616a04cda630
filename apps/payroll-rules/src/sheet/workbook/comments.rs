//! The words that a sheet shows outside its cells: comments, text boxes, and the margins of its printed pages.

use super::{
    cells::place,
    links::links,
    package::{Error, Node, Package, at_most},
    strings::{Runs, unescaped},
};
use crate::{
    matching::has_only,
    sheet::table::{Aside, Stands, clipped},
};

/// In all sheets together.
pub(super) const MAX_ASIDES: usize = 50_000;

/// Those of the sheet at `path`, which may have `most`.
pub(super) fn read(package: &mut Package, path: &str, most: usize) -> Result<Vec<Aside>, Error> {
    let mut asides = Vec::new();
    for link in links(package, path)?.into_values() {
        let stands = match &*link.kind {
            _ if !package.has(&link.path) => continue,
            "comments" => Stands::InComment,
            "drawing" => Stands::InBox,
            _ => continue,
        };
        let (mut line, mut runs) = (1, Runs::default());
        package.walk(&link.path, |node| {
            match node {
                Node::Open("comment", tag) => {
                    line = place(&tag.get("ref")?.unwrap_or_default())?.0.unwrap_or(1)
                }
                Node::Close("p") if runs.text.ends_with(|it| it != '\n') => runs.text.push('\n'),
                Node::Close("comment" | "sp") => {
                    let text = clipped(without_preamble(&unescaped(&runs.text)).trim(), 300).to_owned();
                    asides.extend((!text.is_empty()).then_some(Aside { line: line.into(), text, stands }));
                    runs.clear();
                }
                _ => runs.take_in(&node)?,
            }
            at_most(asides.len(), most)
        })?;
    }
    Ok(asides)
}

/// In those an `&` begins a code, such as `&C` for the middle, `&12` for a size and `&"Arial"` for a font.
pub(super) fn of_margins(coded: &str) -> Option<Aside> {
    let plain = coded.split('&').enumerate().filter_map(|(index, part)| match part.chars().next()? {
        _ if index == 0 => Some(part),
        '"' => part.splitn(3, '"').nth(2),
        'K' => part.get(7..),
        '0'..='9' => Some(part.trim_start_matches(|it: char| it.is_ascii_digit())),
        code => part.strip_prefix(code),
    });
    let text = Vec::from_iter(plain.map(str::trim).filter(|it| !has_only(it, "page of"))).join(" | ");
    (!text.is_empty()).then_some(Aside { line: 1, text, stands: Stands::InMargin })
}

/// Excel begins a thread with an explanation for older programs.
fn without_preamble(text: &str) -> &str {
    text.split_once(":\n").filter(|_| text.starts_with("[Threaded")).map_or(text, |(_, rest)| rest)
}
