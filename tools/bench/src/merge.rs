//! `bench merge`: combines the reports of several load generators.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::report::Report;

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// Output of `bench ... --json`, from runs with equal parameters and a common --start-at
    #[arg(required = true, value_name = "FILE")]
    paths: Vec<PathBuf>,
}

pub fn run(args: MergeArgs) -> Result<Report> {
    let mut merged: Option<Report> = None;
    for path in &args.paths {
        let report = fs::read_to_string(path).map_err(Into::into).and_then(|text| Report::from_json(&text));
        let report = report.with_context(|| format!("cannot read the report {}", path.display()))?;
        match &mut merged {
            Some(merged) => merged.merge(report).with_context(|| format!("cannot merge {}", path.display()))?,
            None => merged = Some(report),
        }
    }
    merged.context("no report was given")
}
