//! The crate's modules form layers, so that each can be read knowing only those below it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// A path from the crate's root, such as `raft::log::LogStore`.
type Name = Vec<String>;
/// Each module, and the modules beside it that it or its descendants name.
type Graph = BTreeMap<Name, BTreeSet<Name>>;

/// The paths that each module under `directory` names, leaving out tests.
fn read(directory: &Path, parent: &[String], modules: &mut BTreeMap<Name, Vec<Name>>) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let module = match path.file_stem().unwrap().to_str().unwrap() {
            "tests" => continue,
            "lib" | "mod" => parent.to_vec(),
            stem => [parent, &[stem.to_owned()]].concat(),
        };
        if path.is_dir() {
            read(&path, &module, modules);
        } else {
            let paths = paths_in(&fs::read_to_string(path).unwrap(), &module);
            modules.insert(module, paths);
        }
    }
}

fn paths_in(source: &str, module: &[String]) -> Vec<Name> {
    let is_code = |line: &&str| !["mod tests {", "#[test]", "#[tokio::test]"].contains(line);
    let lines = source.lines().take_while(is_code).filter_map(|line| line.split("//").next());
    let mut code = Vec::from_iter(lines).join(" ");
    if module.is_empty() {
        code = code.replace("use ", "use self::");
    }
    let is_word = |c: char| c.is_alphanumeric() || c == '_';
    let spaced = code.replace("::", "@").chars().fold(String::new(), |text, c| {
        if is_word(c) { text + &c.to_string() } else { text + &format!(" {c} ") }
    });
    let mut tokens = spaced.split_whitespace().peekable();
    let mut paths = vec![];
    while let Some(&token) = tokens.peek() {
        match token {
            "crate" | "super" | "self" => expand(&mut tokens, module.to_vec(), &mut paths),
            _ => drop(tokens.next()),
        }
    }
    paths
}

/// Reads one path, or a tree of them as in `a::{b, c::d}`.
fn expand<'a>(
    tokens: &mut std::iter::Peekable<impl Iterator<Item = &'a str>>,
    mut path: Name,
    paths: &mut Vec<Name>,
) {
    match tokens.next().unwrap() {
        "{" => {
            while tokens.next_if_eq(&"}").is_none() {
                expand(tokens, path.clone(), paths);
                while tokens.next_if(|&token| token != "," && token != "}").is_some() {}
                tokens.next_if_eq(&",");
            }
            return;
        }
        "crate" => path.clear(),
        "super" => drop(path.pop()),
        "self" => {}
        name => path.push(name.to_owned()),
    }
    match tokens.next_if_eq(&"@") {
        Some(_) => expand(tokens, path, paths),
        None => paths.push(path),
    }
}

fn siblings(modules: &BTreeMap<Name, Vec<Name>>) -> Graph {
    let mut graph = Graph::new();
    for (module, paths) in modules {
        for path in paths {
            let shared = module.iter().zip(path).take_while(|(a, b)| a == b).count();
            let (Some(user), Some(named)) = (module.get(..=shared), path.get(..=shared)) else {
                continue;
            };
            // What is not a module may be something that the common parent exports from one.
            let parent = &module[..shared];
            let exports = modules[parent].iter().filter(|it| it.starts_with(parent));
            let mut homes = exports.filter(|it| it.last() == named.last()).map(|it| &it[..=shared]);
            let used = if modules.contains_key(named) { Some(named) } else { homes.next() };
            if let Some(used) = used.filter(|&used| used != user) {
                graph.entry(user.to_vec()).or_default().insert(used.to_vec());
            }
        }
    }
    graph
}

/// What is left once every module that uses none of the rest, or that none uses, has been taken away.
fn circles(mut graph: Graph) -> Graph {
    loop {
        let before = graph.clone();
        graph.values_mut().for_each(|used| used.retain(|it| before.contains_key(it)));
        graph.retain(|user, used| !used.is_empty() && before.values().any(|it| it.contains(user)));
        if graph == before {
            return graph;
        }
    }
}

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let mut modules = BTreeMap::new();
    read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &[], &mut modules);
    assert_eq!(circles(siblings(&modules)), Graph::new());

    let state = vec!["state".to_owned()];
    modules.get_mut(&state).unwrap().extend(paths_in("use crate::{Host, Replica};", &state));
    assert!(circles(siblings(&modules)).contains_key(&state), "a planted circle went unseen");
}
