//! Finds the web pages that the program embeds. Where nobody has built them, as under `cargo install`, it does.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    process::Command,
};

const SOURCES: [&str; 8] = [
    ".npmrc",
    "package.json",
    "package-lock.json",
    "tsconfig.base.json",
    "contracts",
    "sdk",
    "apps/web",
    "testing/audit/package.json",
];
const PAGES: &str = "apps/web/dist";

fn main() -> io::Result<()> {
    let root = Path::new("../..").canonicalize()?;
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let mut pages = root.join(PAGES);
    println!("cargo::rerun-if-changed=build.rs");
    // A debug build embeds nothing, and reads the checkout's pages when it is asked for one.
    if env::var_os("CARGO_CFG_DEBUG_ASSERTIONS").is_none() {
        for source in SOURCES {
            println!("cargo::rerun-if-changed={}", root.join(source).display());
        }
        if !pages.is_dir() && Command::new("npm").arg("--version").output().is_ok() {
            pages = build_pages(&root, &out)?;
        } else {
            println!("cargo::rerun-if-changed={}", pages.display());
        }
        if !pages.is_dir() {
            println!("cargo::warning=npm is missing, so this program will have no web pages");
        }
    }
    let embed =
        format!("#[derive(rust_embed::Embed)] #[folder = {pages:?}] #[allow_missing = true] struct BuiltIn;");
    fs::write(out.join("pages.rs"), embed)
}

/// In a copy, since a build script must leave the source tree as it is.
fn build_pages(root: &Path, out: &Path) -> io::Result<PathBuf> {
    let (scratch, pages) = (out.join("sources"), out.join("pages"));
    fs::remove_dir_all(out)?;
    SOURCES.iter().try_for_each(|source| copy(&root.join(source), &scratch.join(source)))?;
    for arguments in ["ci --include=dev --no-audit --no-fund", "run build -w sdk -w apps/web"] {
        let mut npm = Command::new("npm");
        if !npm.args(arguments.split(' ')).current_dir(&scratch).stdout(io::stderr()).status()?.success() {
            return Err(io::Error::other(format!("cannot build the web pages: `npm {arguments}` failed")));
        }
    }
    fs::rename(scratch.join(PAGES), &pages)?;
    fs::remove_dir_all(scratch)?;
    Ok(pages)
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_file() {
        fs::create_dir_all(to.with_file_name(""))?;
        return fs::copy(from, to).map(drop);
    }
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        if name != "node_modules" {
            copy(&from.join(&name), &to.join(&name))?;
        }
    }
    Ok(())
}
