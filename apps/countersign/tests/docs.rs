//! The manual's links lead somewhere: to a file, to a heading in it, or to the code that they name.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn pages_under(path: PathBuf) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| pages_under(entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.extension().is_some_and(|it| it == "md").then_some(path)),
    }
}

fn pages() -> Vec<PathBuf> {
    let places = ["README.md", "CHANGELOG.md", "docs", "journal"];
    places.into_iter().flat_map(|place| pages_under(root().join(place))).collect()
}

/// Each link's target, and its text if that is code.
fn links(page: &Path) -> Vec<(String, Option<String>)> {
    let text = read_to_string(page).unwrap();
    let events: Vec<_> = Parser::new_ext(&text, Options::ENABLE_TABLES).collect();
    let link = |pair: &[Event]| match pair {
        [Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }), label] => {
            let code = if let Event::Code(code) = label { Some(code.to_string()) } else { None };
            Some((dest_url.to_string(), code))
        }
        _ => None,
    };
    events.windows(2).filter_map(link).filter(|(target, _)| !target.contains("://")).collect()
}

fn anchors(page: &Path) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(&read_to_string(page).unwrap()) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|letter| letter.is_alphanumeric() || " -_".contains(letter));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

/// Of a path such as `Router::submit`, only the last part counts.
fn defines(file: &Path, path: &str) -> bool {
    let (source, name) = (read_to_string(file).unwrap(), path.rsplit("::").next().unwrap());
    let words: Vec<_> = source.split(|letter: char| !letter.is_alphanumeric() && letter != '_').collect();
    words
        .windows(2)
        .any(|pair| ["fn", "struct", "enum", "trait", "const"].contains(&pair[0]) && pair[1] == name)
}

fn leads_somewhere(page: &Path, target: &str, code: Option<&str>) -> bool {
    let (file, anchor) = target.split_once('#').unwrap_or((target, ""));
    let path = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    let item = code.filter(|code| file.ends_with(".rs") && !code.ends_with(".rs"));
    path.exists()
        && (anchor.is_empty() || anchors(&path).iter().any(|it| it == anchor))
        && item.is_none_or(|item| defines(&path, item))
}

#[test]
fn every_link_leads_to_its_file_heading_or_function() {
    let mut broken = Vec::new();
    for page in pages() {
        for (target, code) in links(&page) {
            if !leads_somewhere(&page, &target, code.as_deref()) {
                let page = page.strip_prefix(root()).unwrap().display();
                broken.push(format!("{page}: {target} {}", code.unwrap_or_default()));
            }
        }
    }
    assert!(broken.is_empty(), "these lead nowhere:\n{}", broken.join("\n"));
}

#[test]
fn a_missing_file_heading_or_function_is_noticed() {
    let tour = root().join("docs/internals/tour.md");
    assert!(
        links(&tour).contains(&("../../data/raft/src/raft/leading.rs".into(), Some("Raft::propose".into())))
    );
    assert!(!leads_somewhere(&tour, "nothing.md", None));
    assert!(!leads_somewhere(&tour, "architecture.md#nothing", None));
    assert!(!leads_somewhere(&tour, "../../data/raft/src/raft.rs", Some("Raft::nothing")));
}

#[test]
fn the_readme_lists_every_page_of_the_manual() {
    let listed: Vec<_> = links(&root().join("README.md")).iter().map(|(it, _)| root().join(it)).collect();
    let mut unlisted = pages_under(root().join("docs"));
    unlisted.retain(|page| !listed.contains(page));
    assert!(unlisted.is_empty(), "the README lacks {unlisted:?}");
}
