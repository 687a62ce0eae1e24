//! Reads which files and crates import which. The tests hold the code to ARCHITECTURE.md with it.
//!
//! Test code is left out, and so are paths that appear only inside a macro's arguments.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use petgraph::algo::tarjan_scc;
use petgraph::graph::DiGraph;
use syn::visit::{self, Visit};

/// A path of modules and items, such as `["consensus", "raft", "Raft"]`.
type Name = Vec<String>;

/// Inline modules are read as part of their file, so a name can seem to be imported from itself.
const MAX_HOPS: u8 = 8;

/// What one file names, as it is written there.
#[derive(Default)]
struct Mentions {
    paths: Vec<Name>,
    /// The name under which each `use` brings a path into the file.
    imports: BTreeMap<String, Name>,
}

impl Mentions {
    fn add_use(&mut self, mut path: Name, tree: &syn::UseTree) {
        let (last, alias) = match tree {
            syn::UseTree::Path(it) => {
                path.push(it.ident.to_string());
                return self.add_use(path, &it.tree);
            }
            syn::UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.add_use(path.clone(), tree));
            }
            syn::UseTree::Glob(_) => return self.paths.push(path),
            syn::UseTree::Name(it) => (&it.ident, None),
            syn::UseTree::Rename(it) => (&it.ident, Some(it.rename.to_string())),
        };
        if last != "self" {
            path.push(last.to_string());
        }
        self.imports.insert(alias.unwrap_or_else(|| path[path.len() - 1].clone()), path.clone());
        self.paths.push(path);
    }
}

impl Visit<'_> for Mentions {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        if !is_test(&item.attrs) {
            self.add_use(vec![], &item.tree);
        }
    }

    fn visit_item_mod(&mut self, item: &syn::ItemMod) {
        if !is_test(&item.attrs) {
            visit::visit_item_mod(self, item);
        }
    }

    fn visit_item_fn(&mut self, item: &syn::ItemFn) {
        if !is_test(&item.attrs) {
            visit::visit_item_fn(self, item);
        }
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|it| it.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }
}

fn is_test(attributes: &[syn::Attribute]) -> bool {
    attributes.iter().any(|attribute| match &attribute.meta {
        syn::Meta::List(list) if list.path.is_ident("cfg") => {
            list.tokens.to_string().split(|c: char| !c.is_alphanumeric()).any(|word| word == "test")
        }
        meta => meta.path().segments.last().is_some_and(|last| last.ident == "test"),
    })
}

/// The source of one crate, by module.
#[derive(Default)]
pub struct Crate {
    modules: BTreeMap<Name, Mentions>,
}

impl Crate {
    /// Reads the crate whose manifest is in `folder`.
    pub fn read(folder: &Path) -> Self {
        let source = folder.join("src");
        let root =
            ["lib.rs", "main.rs"].map(|it| source.join(it)).into_iter().find(|it| it.exists());
        let mut this = Self::default();
        let mut unread = vec![(Name::new(), root.expect("a crate has a root"))];
        while let Some((module, file)) = unread.pop() {
            let text = fs::read_to_string(file).expect("each declared module has its file");
            for child in this.add(&module.join("::"), &text) {
                let child = [module.clone(), vec![child]].concat();
                let path = source.join(PathBuf::from_iter(&child));
                let file = if path.join("mod.rs").exists() {
                    path.join("mod.rs")
                } else {
                    path.with_extension("rs")
                };
                unread.push((child, file));
            }
        }
        this
    }

    /// Adds `text` to a module, and returns the modules that it declares in files of their own.
    pub fn add(&mut self, module: &str, text: &str) -> Vec<String> {
        let file = syn::parse_file(text).expect("the workspace compiles");
        let name = module.split_terminator("::").map(str::to_owned).collect();
        self.modules.entry(name).or_default().visit_file(&file);
        let declared = file.items.iter().filter_map(|item| match item {
            syn::Item::Mod(it) if it.content.is_none() && !is_test(&it.attrs) => Some(&it.ident),
            _ => None,
        });
        declared.map(ToString::to_string).collect()
    }

    /// Where `path` leads from `module`, through any re-exports: to `crate` and then a module, or
    /// into another crate.
    fn resolve(&self, module: &[String], path: &[String], hops_left: u8) -> Name {
        let mut at = module.to_vec();
        for (place, step) in path.iter().enumerate() {
            let child = [&at[..], std::slice::from_ref(step)].concat();
            let import =
                self.modules[&at].imports.get(step).filter(|it| it[0] != *step && hops_left > 0);
            match step.as_str() {
                "crate" => at.clear(),
                "super" => drop(at.pop()),
                "self" => {}
                _ if self.modules.contains_key(&child) => at = child,
                _ => match import {
                    Some(import) => {
                        return self.resolve(
                            &at,
                            &[import, &path[place + 1..]].concat(),
                            hops_left - 1,
                        );
                    }
                    None if place == 0 => return path.to_vec(),
                    None => break,
                },
            }
        }
        [vec!["crate".to_owned()], at].concat()
    }

    /// Each module with each thing that it names, such as `("api::http", "crate::consensus::reads")`
    /// or `("api::http", "axum::Router")`.
    pub fn imports(&self) -> BTreeSet<(String, String)> {
        let pairs = self.modules.iter().flat_map(|(module, mentions)| {
            let named = mentions.paths.iter().map(|path| self.resolve(module, path, MAX_HOPS));
            named.map(|named| (module.join("::"), named.join("::")))
        });
        pairs.collect()
    }

    /// What each module of `circle` takes from each of the others, a line for each pair.
    pub fn describe(&self, circle: &BTreeSet<String>) -> String {
        let mut taken = BTreeMap::<_, BTreeSet<_>>::new();
        for (module, mentions) in self.modules.iter().filter(|it| circle.contains(&it.0.join("::")))
        {
            for path in &mentions.paths {
                let (user, used) =
                    (module.join("::"), self.resolve(module, path, MAX_HOPS)[1..].join("::"));
                let item =
                    path.iter().find(|it| it.starts_with(char::is_uppercase)).or(path.last());
                if circle.contains(&used) && !is_within(&user, &used) {
                    taken.entry((user, used)).or_default().extend(item.cloned());
                }
            }
        }
        let lines = taken.into_iter().map(|((user, used), items)| {
            format!("  {user} -> {used}: {}\n", Vec::from_iter(items).join(" "))
        });
        lines.collect()
    }

    /// The groups of modules that import each other in a circle.
    ///
    /// A folder's root file re-exports its children, and may share a type with them, so an import
    /// from a module's own ancestor does not count.
    pub fn circles(&self) -> Vec<BTreeSet<String>> {
        let mut graph = DiGraph::<String, ()>::default();
        let names = self.modules.keys().map(|module| module.join("::"));
        let nodes = BTreeMap::from_iter(names.map(|name| (name.clone(), graph.add_node(name))));
        for (user, named) in self.imports() {
            if let Some(used) = named.strip_prefix("crate::").filter(|used| !is_within(&user, used))
            {
                graph.add_edge(nodes[&user], nodes[used], ());
            }
        }
        let groups = tarjan_scc(&graph).into_iter().filter(|group| group.len() > 1);
        groups.map(|group| group.iter().map(|&node| graph[node].clone()).collect()).collect()
    }
}

/// Whether `path` is `folder`, or something in it. Every module is within the root, `""`.
pub fn is_within(path: &str, folder: &str) -> bool {
    path.strip_prefix(folder)
        .is_some_and(|rest| folder.is_empty() || rest.is_empty() || rest.starts_with("::"))
}

/// The folder of each crate of the workspace, by the folder's name.
pub fn workspace() -> BTreeMap<String, PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let entries =
        ["crates", "testing"].into_iter().flat_map(|it| fs::read_dir(root.join(it)).unwrap());
    let folders = entries.map(|entry| entry.unwrap()).filter(|it| it.path().join("src").exists());
    let named = folders.map(|it| (it.file_name().into_string().unwrap(), it.path()));
    named.filter(|(name, _)| name != "fuzz").collect()
}

/// What the crate `name` depends on, but for its tests: the workspace's crates, however indirectly,
/// and the libraries that it or those name. The workspace's go by their folders' names.
pub fn dependencies(name: &str) -> BTreeSet<String> {
    let workspace = workspace();
    let mut found = BTreeSet::new();
    let mut unread = vec![name.to_owned()];
    while let Some(name) = unread.pop() {
        let Some(folder) = workspace.get(&name) else { continue };
        let manifest = fs::read_to_string(folder.join("Cargo.toml")).unwrap();
        let manifest: toml::Table = manifest.parse().unwrap();
        let listed = manifest.get("dependencies").and_then(toml::Value::as_table);
        let names = listed.into_iter().flat_map(toml::Table::keys);
        let names = names.map(|it| it.trim_start_matches("tollgate-").to_owned());
        unread.extend(names.filter(|it| found.insert(it.clone())));
    }
    found
}
