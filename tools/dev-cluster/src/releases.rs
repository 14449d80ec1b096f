//! The binaries of earlier releases, for tests of upgrades.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Returns the binary of the release `version`. The first call builds it from the source tree's history.
pub fn build_release(version: &str) -> Result<PathBuf> {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/build-previous-release.sh");
    let output = Command::new(&script).arg(version).stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {}", script.display()))?;
    ensure!(output.status.success(), "cannot build release {version}: {}", output.status);
    Ok(std::fs::canonicalize(String::from_utf8(output.stdout)?.trim_end())?)
}
