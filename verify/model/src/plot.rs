//! Draws the funnel's results: a panel for each set of nodes, and a line for each case.

use crate::funnel::Row;

const PANEL_WIDTH: f64 = 300.0;
const PLOT_WIDTH: f64 = 245.0;
const LEFT: f64 = 45.0;
const TOP: f64 = 55.0;
const PLOT_HEIGHT: f64 = 260.0;
/// The vertical axis is logarithmic, between these multiples of chance.
const LOWEST: f64 = 0.8;
const HIGHEST: f64 = 8.0;
/// One for each case. Readers with colour blindness can tell these apart.
const COLOURS: [&str; 6] = ["#009e73", "#56b4e9", "#0072b2", "#e69f00", "#d55e00", "#555555"];

fn height_of(multiple: f64) -> f64 {
    TOP + PLOT_HEIGHT * (HIGHEST / multiple.clamp(LOWEST, HIGHEST)).ln() / (HIGHEST / LOWEST).ln()
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    format!(r#"<text x="{x:.0}" y="{y:.0}" text-anchor="{anchor}">{words}</text>"#)
}

pub fn svg(rows: &[Row]) -> String {
    let panels: Vec<&[Row]> = rows.chunk_by(|a, b| a.nodes == b.nodes).collect();
    let (width, height) = (PANEL_WIDTH * panels.len().max(3) as f64, TOP + PLOT_HEIGHT + 100.0);
    let mut parts = vec![
        format!(
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="12">"#
        ),
        r#"<rect width="100%" height="100%" fill="white"/>"#.to_owned(),
        text(
            width / 2.0,
            20.0,
            "middle",
            "Ranges with a majority on the attacker's nodes, as a multiple of chance",
        ),
    ];
    for (index, panel) in panels.iter().enumerate() {
        draw_panel(&mut parts, LEFT + PANEL_WIDTH * index as f64, panel);
    }
    let names = panels[0].iter().map(|row| row.case.title());
    for (index, (name, colour)) in names.zip(COLOURS).enumerate() {
        let (x, y) = (LEFT + PANEL_WIDTH * (index % 3) as f64, height - 38.0 + 20.0 * (index / 3) as f64);
        parts.push(format!(r#"<path d="M{x} {y}h20" stroke="{colour}" stroke-width="3"/>"#));
        parts.push(text(x + 26.0, y + 4.0, "start", name));
    }
    parts.join("\n") + "\n</svg>\n"
}

fn draw_panel(parts: &mut Vec<String>, left: f64, panel: &[Row]) {
    let days = panel[0].runs[0].daily.len() - 1;
    let x_of = |day: usize| left + PLOT_WIDTH * day as f64 / days.max(1) as f64;
    parts.push(text(left + PLOT_WIDTH / 2.0, TOP - 10.0, "middle", &format!("{} nodes", panel[0].nodes)));
    for multiple in [1.0, 1.25, 1.5, 2.0, 4.0, 8.0] {
        let y = height_of(multiple);
        parts.push(format!(r##"<path d="M{left} {y:.1}h{PLOT_WIDTH}" stroke="#dddddd"/>"##));
        parts.push(text(left - 5.0, y + 4.0, "end", &format!("{multiple}×")));
    }
    for day in (0..=days).step_by(days.div_ceil(3).max(1)) {
        parts.push(text(x_of(day), TOP + PLOT_HEIGHT + 16.0, "middle", &day.to_string()));
    }
    parts.push(text(left + PLOT_WIDTH / 2.0, TOP + PLOT_HEIGHT + 32.0, "middle", "day"));

    for (daily, colour) in panel.iter().map(|row| &row.runs[0].daily).zip(COLOURS) {
        let point = |(day, &multiple)| format!("{:.1},{:.1}", x_of(day), height_of(multiple));
        let points = daily.iter().enumerate().map(point).collect::<Vec<_>>().join(" ");
        parts
            .push(format!(r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>"#));
    }
}
