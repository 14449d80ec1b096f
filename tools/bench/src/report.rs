//! A benchmark's figures: printed as a table or as JSON, and mergeable across load generators.

use std::fmt;

use anyhow::{Result, bail, ensure};
use az::CheckedAs;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::histogram::{LatencyHistogram, LatencySummary};

/// One measurement, with the rule that merges it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Figure {
    Sum(f64),
    Max(f64),
    /// The quotient of two other figures, evaluated after merging.
    Ratio {
        numerator: String,
        denominator: String,
    },
    Latency(LatencyHistogram),
}

/// Named figures in display order. A name ends with its unit, as in `flush_latency_ms`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    title: String,
    figures: Vec<(String, Figure)>,
}

impl Report {
    /// `title` states the benchmark and its parameters. Only reports with equal titles can be merged.
    pub fn new(title: impl Into<String>) -> Self {
        Self { title: title.into(), figures: Vec::new() }
    }

    /// Adds a count or rate that belongs to this load generator alone. Merging sums it.
    pub fn add_value(&mut self, name: &str, value: f64) {
        self.figures.push((name.to_owned(), Figure::Sum(value)));
    }

    /// Adds a peak, an elapsed time, or a global value that all load generators observe. Merging keeps the maximum.
    pub fn add_maximum(&mut self, name: &str, value: f64) {
        self.figures.push((name.to_owned(), Figure::Max(value)));
    }

    /// Adds the quotient of the figures named `numerator` and `denominator`, if both exist.
    pub fn add_ratio(&mut self, name: &str, numerator: &str, denominator: &str) {
        if self.get_value(numerator).is_some() && self.get_value(denominator).is_some() {
            let figure = Figure::Ratio { numerator: numerator.to_owned(), denominator: denominator.to_owned() };
            self.figures.push((name.to_owned(), figure));
        }
    }

    /// Adds a distribution, which is shown in milliseconds.
    pub fn add_latency(&mut self, name: &str, histogram: LatencyHistogram) {
        self.figures.push((name.to_owned(), Figure::Latency(histogram)));
    }

    /// Adds the figures of `other`, which has no ratios, with `prefix` before their names.
    pub fn add_figures(&mut self, prefix: &str, other: Report) {
        self.figures.extend(other.figures.into_iter().map(|(name, figure)| (format!("{prefix}{name}"), figure)));
    }

    /// Adds those figures of `other` that are in `names` and are no ratios, with `prefix` before their names.
    pub fn add_selection(&mut self, prefix: &str, other: Report, names: &[&str]) {
        let selected = other
            .figures
            .into_iter()
            .filter(|(name, figure)| names.contains(&name.as_str()) && !matches!(figure, Figure::Ratio { .. }));
        self.figures.extend(selected.map(|(name, figure)| (format!("{prefix}{name}"), figure)));
    }

    /// Returns a value or a maximum.
    pub fn get_value(&self, name: &str) -> Option<f64> {
        self.figures.iter().find_map(|(figure_name, figure)| match figure {
            Figure::Sum(value) | Figure::Max(value) if figure_name == name => Some(*value),
            _ => None,
        })
    }

    pub fn get_latency(&self, name: &str) -> Option<LatencySummary> {
        self.figures.iter().find_map(|(figure_name, figure)| match figure {
            Figure::Latency(histogram) if figure_name == name => Some(histogram.summarize()),
            _ => None,
        })
    }

    pub fn merge(&mut self, other: Report) -> Result<()> {
        ensure!(self.title == other.title, "the benchmarks differ: {:?} and {:?}", self.title, other.title);
        for (name, figure) in other.figures {
            let Some((_, merged)) = self.figures.iter_mut().find(|(existing_name, _)| *existing_name == name) else {
                self.figures.push((name, figure));
                continue;
            };
            match (merged, figure) {
                (Figure::Sum(sum), Figure::Sum(value)) => *sum += value,
                (Figure::Max(maximum), Figure::Max(value)) => *maximum = maximum.max(value),
                (Figure::Latency(merged), Figure::Latency(histogram)) => merged.merge(&histogram),
                (Figure::Ratio { .. }, Figure::Ratio { .. }) => {}
                _ => bail!("figure {name} has different types in the two reports"),
            }
        }
        Ok(())
    }

    /// Returns `figures`, for people and scripts, and `raw`, which [`Report::from_json`] reads.
    pub fn to_json(&self) -> Value {
        let figures = self.figures.iter().map(|(name, figure)| {
            let value = match figure {
                Figure::Latency(histogram) => json!(histogram.summarize()),
                _ => json!(self.evaluate_scalar(figure)),
            };
            (name.clone(), value)
        });
        json!({ "benchmark": self.title, "figures": Value::from_iter(figures), "raw": self })
    }

    pub fn from_json(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Document {
            raw: Report,
        }
        Ok(serde_json::from_str::<Document>(text)?.raw)
    }

    fn evaluate_scalar(&self, figure: &Figure) -> Option<f64> {
        match figure {
            Figure::Sum(value) | Figure::Max(value) => Some(*value),
            Figure::Ratio { numerator, denominator } => {
                Some(self.get_value(numerator)? / self.get_value(denominator)?).filter(|ratio| ratio.is_finite())
            }
            Figure::Latency(_) => None,
        }
    }
}

/// Formats at least three significant digits.
fn format_number(value: f64) -> String {
    let decimal_count = if value.fract() == 0.0 { 0.0 } else { (2.0 - value.abs().log10().floor()).clamp(0.0, 6.0) };
    format!("{value:.*}", decimal_count.checked_as::<usize>().unwrap_or(0))
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.title)?;
        let width = self.figures.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        for (name, figure) in &self.figures {
            write!(formatter, "\n  {name:width$}  ")?;
            if let Figure::Latency(histogram) = figure {
                let summary = histogram.summarize();
                let values = [summary.mean, summary.p50, summary.p90, summary.p99, summary.p999, summary.max];
                for (label, value) in ["mean", "p50", "p90", "p99", "p99.9", "max"].into_iter().zip(values) {
                    write!(formatter, "{label} {}  ", format_number(value))?;
                }
                write!(formatter, "count {}", summary.count)?;
            } else {
                write!(formatter, "{}", self.evaluate_scalar(figure).map_or("-".to_owned(), format_number))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn build_saved_report(flush_count: usize, latency_ms: u64) -> Report {
        let mut report = Report::new("flush");
        report.add_latency("latency_ms", std::iter::repeat_n(Duration::from_millis(latency_ms), flush_count).collect());
        report.add_value("flush_count", flush_count as f64);
        report.add_maximum("put_count", 50.0);
        report.add_ratio("puts_per_flush", "put_count", "flush_count");
        Report::from_json(&report.to_json().to_string()).unwrap()
    }

    #[test]
    fn merges_histograms_and_counts_the_shared_store_once() {
        let mut report = build_saved_report(980, 10);
        report.merge(build_saved_report(20, 90_000)).unwrap();
        let figures = &report.to_json()["figures"];
        assert_eq!(figures["flush_count"], 1000.0);
        assert_eq!(figures["puts_per_flush"], 0.05);
        assert!((figures["latency_ms"]["p90"].as_f64().unwrap() - 10.0).abs() < 0.02);
        assert!((figures["latency_ms"]["p99"].as_f64().unwrap() - 90_000.0).abs() < 100.0);
    }

    #[test]
    fn refuses_to_merge_different_benchmarks() {
        let error = build_saved_report(1, 1).merge(Report::new("jobs")).unwrap_err();
        assert!(error.to_string().contains("benchmarks differ"));
    }

    #[test]
    fn formats_three_significant_digits() {
        assert_eq!([0.0, 0.02341, 1.5, 93.27, 4999.6].map(format_number), ["0", "0.0234", "1.50", "93.3", "5000"]);
    }
}
