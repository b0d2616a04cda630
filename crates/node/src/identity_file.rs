//! A party's secret key on disk: one line of hex that only its owner can read.

use std::{fs::File, io::Read, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context as _, Result, ensure};
use veilpay_protocol::Identity;
use zeroize::Zeroizing;

use crate::whole_file::{self, SECRET};

/// Writes a new key file. It never replaces one, since a lost key cannot be rebuilt.
pub fn write(path: &Path, identity: &Identity) -> Result<()> {
    let line = Zeroizing::new([identity.reveal().as_bytes(), b"\n"].concat());
    whole_file::create(path, SECRET, &line)
        .with_context(|| format!("cannot create the key file {}", path.display()))
}

/// Reads a key file, unless other users could have read it too.
pub fn read(path: &Path) -> Result<Identity> {
    let name = path.display();
    let mut file = File::open(path).with_context(|| format!("cannot read the key file {name}"))?;
    let mode = file.metadata()?.permissions().mode();
    ensure!(mode & 0o077 == 0, "other users may read the key file; run `chmod 600 {name}`");
    let mut text = Zeroizing::new(String::new());
    file.read_to_string(&mut text).with_context(|| format!("cannot read the key file {name}"))?;
    text.parse().with_context(|| format!("{name} is not a key file"))
}

/// Reads a key file, making a new key first if there is none.
pub fn read_or_create(path: &Path) -> Result<Identity> {
    if !path.exists() {
        write(path, &Identity::generate(&mut rand::rngs::OsRng))?;
    }
    read(path)
}
