//! Files that grow by one JSON value a line, so that what was measured outlasts the process that measured it.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

/// It stays open from the first write on, since the load may leave no file to open it with.
pub struct JsonLines {
    path: PathBuf,
    file: Mutex<Option<File>>,
}

impl JsonLines {
    pub fn new(path: PathBuf) -> Self {
        Self { path, file: Mutex::default() }
    }

    pub fn append<T: Serialize>(&self, values: &[T]) -> Result<()> {
        let mut lines = Vec::new();
        for value in values {
            serde_json::to_writer(&mut lines, value)?;
            lines.push(b'\n');
        }
        let write = || match &mut *self.file.lock() {
            Some(file) => file.write_all(&lines),
            none => {
                none.insert(File::options().create(true).append(true).open(&self.path)?).write_all(&lines)
            }
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// The values in all of a folder's files whose names have this ending. A last line that was cut short is left out.
pub fn read_all<T: DeserializeOwned>(dir: &Path, ending: &str) -> Result<Vec<T>> {
    let mut all = Vec::new();
    for file in fs::read_dir(dir)? {
        let path = file?.path();
        if path.to_string_lossy().ends_with(ending) {
            read(&path, &mut all).with_context(|| format!("cannot read {}", path.display()))?;
        }
    }
    Ok(all)
}

fn read<T: DeserializeOwned>(path: &Path, all: &mut Vec<T>) -> Result<()> {
    let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        all.push(serde_json::from_slice(&line)?);
        line.clear();
    }
    Ok(())
}
