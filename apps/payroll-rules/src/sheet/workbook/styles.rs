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
    /// For each style that a condition can give, whether it strikes a cell through, hides it or has a number format.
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
    color: Color,
}

/// Enough of a colour to tell whether two are the same.
#[derive(Clone, Copy, Default, PartialEq)]
struct Color {
    /// Red, green and blue, or above those a place in the theme or the palette. By default, black.
    code: u32,
    tint: f32,
}

const WHITE: Color = Color { code: 0xff_ffff, tint: 0.0 };

impl Styles {
    pub fn read(package: &mut Package, path: &str) -> Result<Self, Error> {
        const LISTS: [&str; 5] = ["numFmts", "fonts", "fills", "cellXfs", "dxfs"];
        let (mut styles, mut list, mut fonts, mut cells) =
            (Self::default(), "", Vec::<Font>::new(), Vec::new());
        let (mut formats, mut parsed) = (HashMap::<u32, Format>::new(), HashMap::<String, Format>::new());
        let (mut fills, mut is_solid, mut is_white) = (Vec::new(), false, false);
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
                ("fonts", Node::Open("color", tag), Some(font), _) => font.color = color(tag)?,
                ("fills", Node::Open("fill", _), ..) => fills.push(None),
                ("fills", Node::Open("patternFill", tag), ..) => {
                    let pattern = tag.get("patternType")?;
                    is_solid = pattern.as_deref() == Some("solid");
                    if let Some(fill) = fills.last_mut() {
                        let is_none = matches!(pattern.as_deref(), None | Some("none"));
                        *fill = is_none.then_some(WHITE).or(is_solid.then(Color::default));
                    }
                }
                ("fills", Node::Open("fgColor", tag), ..) if is_solid => {
                    if let Some(fill) = fills.last_mut() {
                        *fill = Some(color(tag)?);
                    }
                }
                ("dxfs", Node::Open("color", tag), ..) => is_white |= color(tag)? == WHITE,
                ("dxfs", Node::Open("bgColor", tag), ..) => is_white &= color(tag)? == WHITE,
                ("dxfs", Node::Close("dxf"), _, Some(matters)) => *matters |= std::mem::take(&mut is_white),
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
            at_most(
                formats.len() + fonts.len() + fills.len() + cells.len() + styles.conditional.len(),
                MAX_STYLES,
            )
        })?;
        for [format, font, fill] in cells {
            let flaw = match fonts.get(font as usize) {
                Some(Font { is_struck: true, .. }) => Some(Flaw::Struck),
                // The first fill is always none.
                Some(font)
                    if Some(font.color)
                        == if fill == 0 {
                            Some(WHITE)
                        } else {
                            fills.get(fill as usize).copied().flatten()
                        } =>
                {
                    Some(Flaw::Invisible)
                }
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

fn color(tag: Tag) -> Result<Color, Error> {
    let [rgb, theme, indexed, tint] =
        tag.get_each(["rgb", "theme", "indexed", "tint"])?.map(Option::unwrap_or_default);
    let code = match (theme.parse::<u8>(), indexed.parse::<u8>()) {
        (Ok(0), _) | (_, Ok(1 | 9)) => WHITE.code,
        (Ok(1), _) | (_, Ok(0 | 8)) => 0,
        (Ok(place), _) => 1 << 24 | u32::from(place),
        (_, Ok(place)) => 2 << 24 | u32::from(place),
        _ => u32::from_str_radix(&rgb, 16).map_or(u32::MAX, |it| it & WHITE.code),
    };
    Ok(Color { code, tint: tint.parse().unwrap_or(0.0) })
}
