//! A workbook's texts, which come in runs that each have a font.

use std::borrow::Cow;

use super::package::{Error, Node, Package, at_most, damaged};
use crate::sheet::table::MAX_CELLS;

/// A spreadsheet's cell holds 32,767 characters.
const MAX_TEXT_BYTES: usize = 128 << 10;

/// The text of one cell, while it is being read.
#[derive(Default)]
pub(super) struct Runs {
    pub text: String,
    pub is_struck: bool,
    is_in_text: bool,
    /// A cell with a text of its own shows that, even if it has a value too.
    is_inline: bool,
    /// A guide to pronouncing a Japanese name is no part of it.
    is_in_guide: bool,
}

impl Runs {
    pub fn clear(&mut self) {
        self.text.clear();
        (self.is_struck, self.is_inline) = (false, false);
    }

    pub fn take_in(&mut self, node: &Node) -> Result<(), Error> {
        match *node {
            Node::Open("is", _) => {
                self.text.clear();
                self.is_inline = true;
            }
            Node::Open("v", _) => self.is_in_text = !self.is_inline,
            Node::Open("t", _) => self.is_in_text = true,
            Node::Close("t" | "v") => self.is_in_text = false,
            Node::Open("rPh", _) => self.is_in_guide = true,
            Node::Close("rPh") => self.is_in_guide = false,
            Node::Open("strike", tag) => self.is_struck |= tag.is_on()?,
            Node::Text(text) if self.is_in_text && !self.is_in_guide => {
                at_most(self.text.len() + text.len(), MAX_TEXT_BYTES)?;
                self.text.push_str(text);
            }
            _ => {}
        }
        Ok(())
    }
}

/// The texts that cells refer to by number, end to end.
#[derive(Default)]
pub(super) struct Strings {
    all: String,
    /// Where each ends, and whether any of it is struck through.
    ends: Vec<(u32, bool)>,
}

impl Strings {
    pub fn read(package: &mut Package, path: &str) -> Result<Self, Error> {
        let (mut strings, mut runs) = (Self::default(), Runs::default());
        package.walk(path, |node| {
            if let Node::Close("si") = node {
                strings.all.push_str(&runs.text);
                strings.ends.push((strings.all.len() as u32, runs.is_struck));
                runs.clear();
                at_most(strings.ends.len(), MAX_CELLS)?;
            }
            runs.take_in(&node)
        })?;
        Ok(strings)
    }

    pub fn get(&self, number: &str) -> Result<(&str, bool), Error> {
        let index: usize = number.trim().parse().map_err(damaged)?;
        let &(end, is_struck) = self.ends.get(index).ok_or_else(|| damaged("a text is missing"))?;
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before].0);
        Ok((&self.all[start as usize..end as usize], is_struck))
    }
}

/// A workbook writes what XML cannot hold like `_x000D_`.
pub(super) fn unescaped(text: &str) -> Cow<'_, str> {
    if !text.contains(['_', '\r']) {
        return text.into();
    }
    let (mut plain, mut rest) = (String::new(), text);
    while let Some((before, after)) = rest.split_once('_') {
        let code = after.get(..6).and_then(|it| it.strip_prefix('x')?.strip_suffix('_'));
        let letter = code.and_then(|it| char::from_u32(u32::from_str_radix(it, 16).ok()?));
        plain.push_str(before);
        plain.push(letter.unwrap_or('_'));
        rest = if letter.is_some() { &after[6..] } else { after };
    }
    (plain + rest).replace("\r\n", "\n").replace('\r', "\n").into()
}
