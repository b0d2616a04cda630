//! The file of workers that a command reads, and what its user says about it.

use std::{
    any::Any,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    sync::Mutex,
};

use anyhow::{Context, Result};
use clap::Args;
use veilpay_payroll::{
    Error,
    sheet::{Field, Layout, MAX_BYTES, SheetError},
};

use crate::exit::Exit;

#[derive(Args, Default)]
pub struct FileArgs {
    /// CSV or .xlsx, in dollars. It has the column address or staff_number. To hire, address, salary and optionally limit,
    /// name and staff_number. To pay, either
    /// bonus, or net with what is withheld
    file: PathBuf,
    /// Read a field from another column, such as address=Receiver or 'bonus=#3'. May be repeated
    #[arg(long = "column", value_name = "FIELD=HEADER", value_parser = parse_column)]
    columns: Vec<(Field, String)>,
    /// Let a column that is not read count for nothing, by its header or as '#5'. The firm remembers a header for
    /// this kind of file. May be repeated
    #[arg(long, value_name = "HEADER")]
    ignore: Vec<String>,
    /// The sheet of a workbook. The others count for nothing
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// The encoding of a CSV file that is not in UTF-8, such as windows-1252
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
    // Off by default, for the reason that `Layout::add_up` gives.
    /// In a pay file, add up the bonuses of a worker who has several lines
    #[arg(long)]
    add_up: bool,
    #[arg(skip)]
    kept: Mutex<Option<Box<dyn Any + Send>>>,
}

fn parse_column(text: &str) -> Result<(Field, String), &'static str> {
    let (field, header) = text.split_once('=').ok_or("write it like address=Receiver")?;
    Ok((field.trim().parse()?, header.into()))
}

impl FileArgs {
    pub fn plain(file: &Path) -> Self {
        Self { file: file.into(), ..Self::default() }
    }

    /// Has the next [`read`](Self::read) of this kind give `parsed`, since a large file takes seconds, and a pipe can be read only once.
    pub fn keep(&self, parsed: impl Any + Send) {
        *self.kept.lock().unwrap() = Some(Box::new(parsed));
    }

    pub fn read<T: Any>(&self, parse: fn(&Layout, &[u8]) -> Result<T, SheetError>) -> Result<T> {
        if let Some(Ok(kept)) = self.kept.lock().unwrap().take().map(|it| it.downcast()) {
            return Ok(*kept);
        }
        let (name, mut bytes) = (self.file.display(), Vec::new());
        // One byte too many is enough to have it refused.
        File::open(&self.file)
            .and_then(|file| file.take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes))
            .map_err(|error| Exit::BadInput.because(format!("cannot read {name}: {error}")))?;
        let layout = Layout {
            columns: self.columns.iter().cloned().collect(),
            ignore: self.ignore.clone(),
            sheet: self.sheet.clone(),
            encoding: self.encoding.clone(),
            add_up: self.add_up,
        };
        parse(&layout, &bytes).map_err(Error::from).with_context(|| name.to_string())
    }
}
