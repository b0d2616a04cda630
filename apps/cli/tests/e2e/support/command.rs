//! Runs the `veilpay` binary as a person would.

use std::{
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_veilpay");

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

/// `arguments` are split at spaces.
pub fn command(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(dir).args(arguments.split_whitespace()).stdin(Stdio::null());
    command
}

/// Says yes to the review of a file. Most tests pay from an empty treasury, or leave staff out, and each refusal that
/// they expect must hold even so. `review.rs` tests what happens without a yes.
pub fn with_yes(arguments: &str) -> String {
    let is_reviewed =
        ["payroll pay ", "payroll hire ", "payroll salary "].iter().any(|it| arguments.starts_with(it));
    format!("{arguments}{}", if is_reviewed { " --yes" } else { "" })
}

/// Compiles a C file, whose path starts at this crate, into a library in `dir` that a command can preload.
pub fn build_library(source: &str, dir: &Path) -> PathBuf {
    let (source, library) = (Path::new(env!("CARGO_MANIFEST_DIR")).join(source), dir.join("shim.so"));
    let built = Command::new("cc").args(["-shared", "-fPIC", "-w", "-o"]).args([&library, &source]).status();
    assert!(built.unwrap().success());
    library
}

pub async fn veilpay(dir: &Path, arguments: &str) -> Ran {
    let output =
        tokio::process::Command::from(command(dir, arguments)).kill_on_drop(true).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Ran { code: output.status.code().unwrap(), stdout: text(output.stdout), stderr: text(output.stderr) }
}

impl Ran {
    #[track_caller]
    pub fn succeeded(self) -> String {
        assert_eq!(self.code, 0, "{}{}", self.stdout, self.stderr);
        self.stdout
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.succeeded()).unwrap()
    }

    /// Without the block and time as of which they hold, so that two readings can be compared.
    #[track_caller]
    pub fn figures(self) -> Value {
        let mut figures = self.json();
        figures.as_object_mut().unwrap().retain(|name, _| !name.starts_with("as_of_"));
        figures
    }

    #[track_caller]
    pub fn failed(self, code: i32, reason: &str) {
        assert!(
            self.code == code && self.stderr.contains(reason),
            "expected {code} and `{reason}`: {self:#?}"
        );
    }
}

/// The ids of the processes that have `dir` in their command line or as their working folder.
pub fn processes_in(dir: &Path) -> Vec<String> {
    let mentions_dir = |process: &Path| {
        let line = std::fs::read(process.join("cmdline")).unwrap_or_default();
        String::from_utf8_lossy(&line).contains(dir.to_str().unwrap())
            || process.join("cwd").read_link().is_ok_and(|cwd| cwd.starts_with(dir))
    };
    let processes = std::fs::read_dir("/proc").unwrap().flatten().filter(|entry| mentions_dir(&entry.path()));
    processes.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect()
}
