//! No files of the node or of Raft use each other in a circle, so each can be read after those that it uses.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

/// A path from the crate's root, such as `storage::wal`.
type Module = Vec<String>;

/// The source of each file, by its module.
fn read_files(folder: &Path, parent: &[String], files: &mut BTreeMap<Module, String>) {
    for entry in folder.read_dir().unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let module =
            if ["lib", "mod"].contains(&&*name) { parent.to_vec() } else { [parent, &[name]].concat() };
        if path.is_dir() {
            read_files(&path, &module, files);
        } else {
            files.insert(module, std::fs::read_to_string(path).unwrap());
        }
    }
}

/// Every path that a file names, in a `use` or anywhere else.
struct Paths {
    module: Module,
    found: Vec<Module>,
}

impl Paths {
    fn add(&mut self, written: &[String]) {
        let mut path = self.module.clone();
        for segment in written {
            match segment.as_str() {
                "crate" => path.clear(),
                "super" => drop(path.pop()),
                "self" => {}
                _ => path.push(segment.clone()),
            }
        }
        self.found.push(path);
    }

    fn add_tree(&mut self, prefix: &[String], tree: &UseTree) {
        let then = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.add_tree(&then(&path.ident), &path.tree),
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.add_tree(prefix, tree)),
            UseTree::Name(name) => self.add(&then(&name.ident)),
            UseTree::Rename(rename) => self.add(&then(&rename.ident)),
            UseTree::Glob(_) => self.add(prefix),
        }
    }
}

impl Visit<'_> for Paths {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.add(&path.segments.iter().map(|segment| segment.ident.to_string()).collect::<Vec<_>>());
        visit::visit_path(self, path);
    }

    /// `pub(crate)` names no file.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_item_mod(&mut self, item: &ItemMod) {
        self.module.push(item.ident.to_string());
        visit::visit_item_mod(self, item);
        self.module.pop();
    }
}

/// The files that are in a circle, or between two.
fn in_circles(files: &BTreeMap<Module, String>) -> Vec<String> {
    let used_by = |(module, source): (&Module, &String)| {
        let mut paths = Paths { module: module.clone(), found: Vec::new() };
        paths.visit_file(&syn::parse_file(source).unwrap());
        let file_of = |path: &Module| files.keys().filter(|file| path.starts_with(file)).max().cloned();
        (module.clone(), paths.found.iter().filter_map(file_of).filter(|used| used != module).collect())
    };
    let mut uses: BTreeMap<Module, BTreeSet<Module>> = files.iter().map(used_by).collect();
    for _ in files {
        let left = uses.clone();
        uses.retain(|file, used| {
            used.iter().any(|it| left.contains_key(it)) && left.values().any(|used| used.contains(file))
        });
    }
    uses.into_keys().map(|module| module.join("::")).collect()
}

#[test]
fn no_files_use_each_other_in_a_circle() {
    for source in ["src", "../raft/src"] {
        let mut files = BTreeMap::new();
        read_files(source.as_ref(), &[], &mut files);
        assert!(files.len() > 5);
        assert_eq!(in_circles(&files), [""; 0], "in {source}");
    }
}

#[test]
fn a_circle_is_found_however_it_is_written() {
    let files = [
        ("", "pub use a::A;"),
        ("a", "use crate::{b::{c::C}, e::E};"),
        ("b c", "pub fn f() -> Vec<super::d::D> {}"),
        ("b d", "use crate::A as D;"),
        ("e", "pub(crate) struct E; mod tests { use super::*; }"),
    ];
    let files =
        files.map(|(path, source)| (path.split_whitespace().map(Into::into).collect(), source.into()));
    assert_eq!(in_circles(&files.into()), ["", "a", "b::c", "b::d"]);
}
