//! Line charts as inline SVG.

use super::summary::number;

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 260.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = HEIGHT - 40.0;

/// A chart whose axes start at 0. All its text is the program's own.
pub struct Chart {
    /// What is plotted, with its unit.
    pub title: String,
    /// The horizontal axis.
    pub axis: &'static str,
    /// Each line's name and points.
    pub lines: Vec<(&'static str, Vec<(f64, f64)>)>,
    /// Named places on the horizontal axis.
    pub marks: Vec<(f64, String)>,
}

impl Chart {
    /// The chart as an HTML figure.
    pub fn render(&self) -> String {
        let points = || self.lines.iter().flat_map(|(_, points)| points);
        let across = ticks(points().map(|point| point.0).fold(0.0, f64::max));
        let up = ticks(points().map(|point| point.1).fold(0.0, f64::max));
        let x = |value: f64| LEFT + value / across[across.len() - 1] * (RIGHT - LEFT);
        let y = |value: f64| BOTTOM - value / up[up.len() - 1] * (BOTTOM - TOP);
        let text = |x: f64, y: f64, anchor: &str, text: &str| {
            format!("<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}'>{text}</text>")
        };
        let mut svg = text((LEFT + RIGHT) / 2.0, HEIGHT - 4.0, "middle", self.axis);
        for &value in &up {
            svg += &format!("<path class='grid' d='M{LEFT} {:.1}H{RIGHT}'/>", y(value));
            svg += &text(LEFT - 6.0, y(value) + 4.0, "end", &label(value));
        }
        for &value in &across {
            svg += &text(x(value), BOTTOM + 16.0, "middle", &label(value));
        }
        for (value, name) in self.marks.iter().filter(|(value, _)| x(*value) <= RIGHT) {
            svg += &format!("<path class='mark' d='M{:.1} {TOP}V{BOTTOM}'/>", x(*value));
            svg += &text(x(*value), TOP - 5.0, "middle", name);
        }
        let mut legend = String::new();
        for (index, (name, points)) in self.lines.iter().enumerate() {
            let points: String =
                points.iter().map(|it| format!("{:.1},{:.1} ", x(it.0), y(it.1))).collect();
            svg += &format!("<polyline class='line{index}' points='{points}'/>");
            legend += &format!(" <span class='line{index}'>{name}</span>");
        }
        let title = &self.title;
        format!(
            "<figure><figcaption>{title}{legend}</figcaption>\
             <svg role='img' aria-label='{title}' viewBox='0 0 {WIDTH} {HEIGHT}'>{svg}</svg></figure>"
        )
    }
}

/// Round numbers from 0 to `most` or just past it.
fn ticks(most: f64) -> Vec<f64> {
    let most = if most > 0.0 { most } else { 1.0 };
    let power = 10_f64.powf((most / 6.0).log10().floor());
    let step = [1.0, 2.0, 5.0].map(|it| it * power).into_iter().find(|step| most / step <= 6.0);
    let step = step.unwrap_or(10.0 * power);
    (0..=(most / step).ceil() as u32).map(|count| f64::from(count) * step).collect()
}

fn label(value: f64) -> String {
    let text = number(value);
    if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.').into() } else { text }
}
