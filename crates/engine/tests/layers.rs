//! The structure of the source code of the engine and of the host.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};

/// A top-level module may refer only to the modules of earlier rows.
type Layers = &'static [&'static [&'static str]];

const ENGINE_LAYERS: Layers = &[
    &["config", "error", "metrics"],
    &["util"],
    &["protocol"],
    &["pacing"],
    &["bucket"],
    &["tenants"],
    &["packs", "quota"],
    &["log"],
    &["prefetch", "takeover"],
    &["disk"],
    &["gc"],
    &["lifecycle", "fsck"],
    &["engine"],
];

const HOST_LAYERS: Layers = &[
    &["error", "metrics", "operation_queue", "runtime", "signals", "sockets"],
    &["config", "settings"],
    &["auth", "cluster"],
    &["export", "transfers"],
    &["daemon"],
    &["api"],
    &["process"],
];

/// The items of `wakedisk_format::keys` whose names start with these are reserved to `bucket`.
const BUCKET_KEY_PREFIXES: &[&str] = &[
    "format_head_",
    "format_incarnations_",
    "format_descriptor_",
    "format_slot_",
    "format_lane_",
    "format_pin_",
    "format_disk_pins_",
    "format_snapshot_pins_",
    "format_log_",
    "HEADS_PREFIX",
    "LOG_MARKERS_PREFIX",
];

/// The segments of a path from the crate root.
type ItemPath = Vec<String>;
/// A module, and a path that occurs in it.
type Reference = (ItemPath, ItemPath);

fn append_segment(path: &[String], segment: impl ToString) -> ItemPath {
    [path, &[segment.to_string()]].concat()
}

fn read_modules(directory: &Path, module: &[String]) -> BTreeMap<ItemPath, String> {
    let mut sources = BTreeMap::new();
    for entry in std::fs::read_dir(directory).unwrap() {
        let file_path = entry.unwrap().path();
        let name = file_path.file_stem().unwrap().to_str().unwrap();
        let child = if matches!(name, "mod" | "lib") { module.to_vec() } else { append_segment(module, name) };
        if file_path.is_dir() {
            sources.extend(read_modules(&file_path, &child));
        } else if file_path.extension().is_some_and(|extension| extension == "rs") {
            sources.insert(child, std::fs::read_to_string(&file_path).unwrap());
        }
    }
    sources
}

fn read_crate_modules(crate_name: &str) -> BTreeMap<ItemPath, String> {
    read_modules(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(crate_name).join("src"), &[])
}

/// Resolves the path or `use` tree at the start of `tokens`, relative to `base`.
fn resolve_paths(base: &[String], tokens: &[TokenTree]) -> Vec<ItemPath> {
    match tokens {
        [TokenTree::Group(group), ..] => {
            let tokens = Vec::from_iter(group.stream());
            tokens.split(|token| token.to_string() == ",").flat_map(|tree| resolve_paths(base, tree)).collect()
        }
        [TokenTree::Ident(segment), rest @ ..] => {
            let path = match segment.to_string().as_str() {
                "crate" => Vec::new(),
                "super" => base[..base.len() - 1].to_vec(),
                "self" => base.to_vec(),
                name => append_segment(base, name),
            };
            if is_path_separator(rest.first_chunk()) { resolve_paths(&path, &rest[2..]) } else { vec![path] }
        }
        [] => Vec::new(),
        _ => vec![base.to_vec()],
    }
}

fn is_path_separator(tokens: Option<&[TokenTree; 2]>) -> bool {
    matches!(tokens, Some([TokenTree::Punct(first), TokenTree::Punct(second)]) if [first.as_char(), second.as_char()] == [':'; 2])
}

/// Finds the paths that start with `crate`, `super` or `self`, also inside macro calls.
fn find_references(module: &[String], source: TokenStream) -> Vec<Reference> {
    let (tokens, mut references) = (Vec::from_iter(source), Vec::new());
    for index in 0..tokens.len() {
        match tokens.split_at(index) {
            ([.., TokenTree::Ident(keyword), name], [TokenTree::Group(body), ..]) if keyword == "mod" => {
                references.extend(find_references(&append_segment(module, name), body.stream()));
            }
            (_, [TokenTree::Group(group), ..]) => references.extend(find_references(module, group.stream())),
            (before, path @ [TokenTree::Ident(first), rest @ ..])
                if ["crate", "super", "self"].iter().any(|keyword| first == keyword)
                    && is_path_separator(rest.first_chunk())
                    && !is_path_separator(before.last_chunk()) =>
            {
                references.extend(resolve_paths(module, path).into_iter().map(|target| (module.to_vec(), target)));
            }
            _ => {}
        }
    }
    references
}

fn parse_references(sources: BTreeMap<ItemPath, String>) -> Vec<Reference> {
    sources.iter().flat_map(|(module, source)| find_references(module, source.parse().unwrap())).collect()
}

fn describe_reference((module, target): &Reference) -> String {
    format!("{} -> {}", module.join("::"), target.join("::"))
}

/// A module that `layers` lacks is a violation too, and so is the use of a re-export of the crate root.
fn find_layer_violations(layers: Layers, references: &[Reference]) -> Vec<String> {
    let find_layer = |path: &ItemPath| {
        let name = path.first()?;
        layers.iter().position(|layer| layer.contains(&name.as_str()))
    };
    let is_allowed = |(module, target): &Reference| {
        module.is_empty()
            || module.first() == target.first()
            || find_layer(target).is_some_and(|layer| Some(layer) < find_layer(module))
    };
    references.iter().filter(|reference| !is_allowed(reference)).map(describe_reference).collect()
}

/// Returns the dependencies between sibling modules, at any depth, that form cycles. A module includes its descendants,
/// so a child may use the items that its parent defines. Unit tests may use any sibling, since nothing depends on them.
fn find_cycles(references: &[Reference]) -> Vec<String> {
    let mut re_exports = BTreeMap::new();
    for (module, target) in
        references.iter().filter(|(module, target)| target.len() > module.len() + 1 && target.starts_with(module))
    {
        re_exports.insert(append_segment(module, target.last().unwrap()), target);
    }
    let find_siblings = |(module, target): &Reference| {
        let target = re_exports.get(target).copied().unwrap_or(target);
        let depth = module.iter().zip(target).position(|(left, right)| left != right)?;
        Some((module[..=depth].to_vec(), target[..=depth].to_vec()))
    };
    let mut edges: BTreeSet<Reference> = references
        .iter()
        .filter(|(module, _)| module.last().is_none_or(|name| name != "tests"))
        .filter_map(find_siblings)
        .collect();
    loop {
        let edge_count = edges.len();
        let (sources, targets): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
        edges.retain(|(source, target)| targets.contains(source) && sources.contains(target));
        if edges.len() == edge_count {
            return edges.iter().map(describe_reference).collect();
        }
    }
}

#[test]
fn modules_refer_only_to_lower_layers() {
    for (crate_name, layers) in [("engine", ENGINE_LAYERS), ("host", HOST_LAYERS)] {
        let references = parse_references(read_crate_modules(crate_name));
        assert!(references.len() > 50, "found only {} references in {crate_name}", references.len());
        assert_eq!(find_layer_violations(layers, &references), [""; 0], "the layers of {crate_name} are {layers:?}");
    }
}

#[test]
fn only_bucket_builds_the_keys_of_heads_pins_descriptors_and_slots() {
    for (module, source) in read_crate_modules("engine") {
        let prefix = BUCKET_KEY_PREFIXES.iter().find(|prefix| source.contains(**prefix));
        assert!(prefix.is_none() || module[0] == "bucket", "module {module:?} uses {prefix:?}");
    }
}

#[test]
fn detects_upward_references_and_cycles_in_sample_modules() {
    let sources = [
        ("util", "use crate::{error::Result, log::{Log}}; fn run() { select! { _ = crate::Engine::start() } }"),
        ("log", "use self::queue::Queue; mod tests { use super::*; } // crate::disk::Disk"),
        ("log::queue", "use super::committer::Batch;"),
        ("log::committer", "use super::Queue;"),
        ("log::heartbeat", "use crate::log::queue::Queue;"),
    ];
    let references = parse_references(
        sources.map(|(module, source)| (module.split("::").map(String::from).collect(), source.to_owned())).into(),
    );
    assert_eq!(find_layer_violations(ENGINE_LAYERS, &references), ["util -> log::Log", "util -> Engine::start"]);
    assert_eq!(find_cycles(&references), ["log::committer -> log::queue", "log::queue -> log::committer"]);
}

#[test]
fn modules_form_no_cycle() {
    for crate_name in ["engine", "host"] {
        assert_eq!(find_cycles(&parse_references(read_crate_modules(crate_name))), [""; 0], "{crate_name}");
    }
}
