//! Which version of the code is being measured.

use std::{env, process::Command};

/// `$VEILPAY_COMMIT`, else the commit of the checkout that holds this program, else "unknown".
pub fn current() -> String {
    let from_git = || {
        let head = git(&["rev-parse", "HEAD"])?;
        let is_clean = git(&["status", "--porcelain", "--untracked-files=no"])?.is_empty();
        Some(if is_clean { head } else { head + "-modified" })
    };
    env::var("VEILPAY_COMMIT").ok().or_else(from_git).unwrap_or_else(|| "unknown".into())
}

fn git(args: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(args).current_dir(env::current_exe().ok()?.parent()?).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
