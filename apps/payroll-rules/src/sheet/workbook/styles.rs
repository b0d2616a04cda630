//! What a cell's style does to what a reader sees of it.

use std::collections::HashMap;

use super::{
    format::Format,
    package::{Error, Node, Package, Tag, at_most},
};
use crate::sheet::table::Flaw;

/// These are well above what Excel allows.
const MAX_STYLES: usize = 1 << 20;
const MAX_FORMATS: usize = 1 << 12;

#[derive(Default)]
pub(super) struct Styles {
    of_cells: Vec<Style>,
    /// For each style that a condition can give, whether it strikes a cell through or has a number format.
    conditional: Vec<bool>,
    plain: Style,
}

#[derive(Default)]
pub(super) struct Style {
    pub format: Format,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Default)]
struct Font {
    is_struck: bool,
    is_white: bool,
}

impl Styles {
    pub fn read(package: &mut Package, path: &str) -> Result<Self, Error> {
        const LISTS: [&str; 4] = ["numFmts", "fonts", "cellXfs", "dxfs"];
        let (mut styles, mut list, mut fonts, mut cells) =
            (Self::default(), "", Vec::<Font>::new(), Vec::new());
        let (mut formats, mut parsed) = (HashMap::<u32, Format>::new(), HashMap::<String, Format>::new());
        package.walk(path, |node| {
            match (list, node, fonts.last_mut(), styles.conditional.last_mut()) {
                ("", Node::Open(name, _), ..) => {
                    list = LISTS.into_iter().find(|it| *it == name).unwrap_or("")
                }
                (_, Node::Close(name), ..) if name == list => list = "",
                ("numFmts", Node::Open("numFmt", tag), ..) => {
                    let code = tag.get("formatCode")?.unwrap_or_default();
                    let format = parsed.entry(code.into()).or_insert_with_key(|code| Format::parse(code));
                    formats.insert(tag.number("numFmtId")?.unwrap_or(0), format.clone());
                }
                ("fonts", Node::Open("font", _), ..) => fonts.push(Font::default()),
                ("fonts", Node::Open("strike", tag), Some(font), _) => font.is_struck = tag.is_on()?,
                ("fonts", Node::Open("color", tag), Some(font), _) => font.is_white = is_white(tag)?,
                ("cellXfs", Node::Open("xf", tag), ..) => {
                    let id = |name| tag.number::<u32>(name).map(Option::unwrap_or_default);
                    cells.push([id("numFmtId")?, id("fontId")?, id("fillId")?]);
                }
                ("dxfs", Node::Open("dxf", _), ..) => styles.conditional.push(false),
                ("dxfs", Node::Open("strike", tag), _, Some(matters)) => *matters |= tag.is_on()?,
                ("dxfs", Node::Open("numFmt", tag), _, Some(matters)) => {
                    *matters |= !Format::is_general(&tag.get("formatCode")?.unwrap_or_default());
                }
                _ => {}
            }
            at_most(parsed.len(), MAX_FORMATS)?;
            at_most(formats.len() + fonts.len() + cells.len() + styles.conditional.len(), MAX_STYLES)
        })?;
        for [format, font, fill] in cells {
            let flaw = match fonts.get(font as usize) {
                Some(Font { is_struck: true, .. }) => Some(Flaw::Struck),
                // The first fill is always none.
                Some(Font { is_white: true, .. }) if fill == 0 => Some(Flaw::Invisible),
                _ => None,
            };
            let format = formats.entry(format).or_insert_with(|| Format::built_in(format)).clone();
            styles.of_cells.push(Style { format, flaw });
        }
        Ok(styles)
    }

    pub fn of_cell(&self, index: usize) -> &Style {
        self.of_cells.get(index).unwrap_or(&self.plain)
    }

    pub fn condition_matters(&self, index: usize) -> bool {
        self.conditional.get(index) == Some(&true)
    }
}

fn is_white(color: Tag) -> Result<bool, Error> {
    let [rgb, theme, indexed, tint] =
        color.get_each(["rgb", "theme", "indexed", "tint"])?.map(Option::unwrap_or_default);
    Ok(tint.is_empty() && (rgb.to_ascii_uppercase().ends_with("FFFFFF") || theme == "0" || indexed == "9"))
}
