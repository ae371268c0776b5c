//! What a benchmark prints at its end: its own tables, and then each figure beside its target.

use std::fmt;

#[derive(Debug, Default)]
pub(crate) struct Report {
    text: String,
    targets: Vec<[String; 6]>,
    missed: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Target {
    AtMost(f64),
    AtLeast(f64),
    /// The figure is shown, but nothing is promised of it.
    None,
}

impl Report {
    pub(crate) fn line(&mut self, line: impl fmt::Display) {
        self.text += &format!("{line}\n");
    }

    /// The first row is the heading. The first `labels` columns are words, and the rest figures.
    pub(crate) fn table<Row: AsRef<[String]>>(&mut self, labels: usize, rows: &[Row]) {
        self.text += &table(labels, rows);
    }

    /// `figures` are in `unit`, and their ratio is held to the target.
    pub(crate) fn ratio(
        &mut self,
        subject: &str,
        what: &str,
        figures: [f64; 2],
        unit: &str,
        target: Target,
    ) {
        let from = format!("{} / {} {unit}", number(figures[0]), number(figures[1]));
        self.figure(subject, what, figures[0] / figures[1], from, target);
    }

    pub(crate) fn figure(
        &mut self,
        subject: &str,
        what: &str,
        figure: f64,
        from: String,
        target: Target,
    ) {
        let (bound, is_met) = match target {
            Target::AtMost(most) => (format!("<= {most}"), Some(figure <= most)),
            Target::AtLeast(least) => {
                (format!(">= {least}"), Some(figure >= least && figure.is_finite()))
            }
            Target::None => (String::new(), None),
        };
        self.missed += usize::from(is_met == Some(false));
        let verdict = is_met.map_or("", |is_met| if is_met { "met" } else { "MISS" });
        self.targets.push([
            verdict.into(),
            subject.into(),
            what.into(),
            number(figure),
            bound,
            from,
        ]);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.text)?;
        if self.targets.is_empty() {
            return Ok(());
        }
        let mut rows = vec![["", "", "", "measured", "target", "from"].map(String::from)];
        rows.extend_from_slice(&self.targets);
        let met = self.targets.iter().filter(|row| row[0] == "met").count();
        writeln!(out, "{}targets: {met} met, {} missed", table(3, &rows), self.missed)
    }
}

fn table<Row: AsRef<[String]>>(labels: usize, rows: &[Row]) -> String {
    let width =
        |column: usize| rows.iter().map(|row| row.as_ref()[column].len()).max().unwrap_or(0);
    let line = |row: &Row| {
        let cells = row.as_ref().iter().enumerate().map(|(column, cell)| match column < labels {
            true => format!("{cell:<0$}", width(column)),
            false => format!("{cell:>0$}", width(column)),
        });
        format!("{}\n", cells.collect::<Vec<_>>().join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

/// About three significant digits. An endless wait is `inf`, and a figure that is missing is `-`.
pub(crate) fn number(value: f64) -> String {
    if value.is_nan() {
        return "-".into();
    }
    let decimals =
        if value == 0.0 { 0.0 } else { (2.0 - value.abs().log10().floor()).clamp(0.0, 4.0) };
    format!("{value:.0$}", decimals as usize)
}

/// The least value that more than `percent` of them do not exceed, or NaN if there are none.
pub(crate) fn percentile(values: impl IntoIterator<Item = f64>, percent: usize) -> f64 {
    let mut sorted: Vec<_> = values.into_iter().collect();
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len() * percent / 100).or(sorted.last()).copied().unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_that_is_endless_or_missing_meets_no_target() {
        let mut report = Report::default();
        report.ratio("a", "quick", [1.0, 4.0], "s", Target::AtMost(0.25));
        report.ratio("b", "failed", [f64::INFINITY, 4.0], "s", Target::AtMost(0.25));
        report.ratio("c", "speed-up", [f64::INFINITY, 4.0], "s", Target::AtLeast(20.0));
        report.ratio("d", "no queries", [percentile([], 50), 4.0], "s", Target::AtMost(0.25));
        assert!(report.to_string().ends_with("targets: 1 met, 3 missed\n"), "{report}");
    }
}
