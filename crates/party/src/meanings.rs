//! Which weights a model's name means.
//!
//! A name with no precision has meant other weights in earlier releases, and a market may have registered the same
//! files in several meanings. A party must not go from one to another at a restart: it would leave its seat, or its
//! pending answers. Nor should it import weights that it will not run, which takes minutes and gigabytes.

use std::cell::OnceCell;

use tollgate_model::{Model, Revision};
use tollgate_model_import::ModelName;
use tollgate_protocol::{AccountView, Manifest, Root};

/// What `name` means in a market that has registered these `models`.
pub fn name_among<'a>(
    name: &ModelName,
    models: impl IntoIterator<Item = &'a Manifest>,
) -> ModelName {
    let models = Vec::from_iter(models);
    let name = name.in_market(models.iter().map(|it| (it.name.as_str(), it.root(), revision(it))));
    let own = match models[..] {
        [only] => Some(only),
        _ => models.into_iter().find(|manifest| manifest.name == name.title()),
    };
    match own {
        Some(manifest) if !Model::has_byte_inputs(&manifest.graph) => name.before_byte_inputs(),
        _ => name,
    }
}

/// The revision of a registered model's routines.
pub fn revision(manifest: &Manifest) -> Revision {
    Model::revision_of(&manifest.graph, manifest.vocabulary, manifest.context)
}

/// What `name` would mean if its files were those of `manifest`. None if they cannot be.
fn meaning(name: &ModelName, manifest: &Manifest) -> Option<ModelName> {
    let meaning = name_among(name, [manifest]);
    match (revision(manifest), name.before_the_hub()) {
        (Revision::First, legacy @ ModelName::LegacyGguf(_)) => Some(legacy),
        (Revision::First, legacy) => (meaning == legacy && legacy != *name).then_some(legacy),
        _ => Some(meaning),
    }
}

/// Whether two models are alike in all that no precision changes.
fn could_share_files(a: &Manifest, b: &Manifest) -> bool {
    let layers = |it: &Manifest| it.graph.stages.iter().map(|stage| stage.repeat).max();
    (a.vocabulary, layers(a)) == (b.vocabulary, layers(b))
}

/// The models on which a key has a seat, an offer, answers or games.
pub(crate) fn held_by(account: &AccountView) -> Vec<Root> {
    let seats = account.seats.iter().filter(|seat| seat.is_held()).map(|seat| seat.model);
    let open = account.obligations.iter().map(|obligation| obligation.model);
    seats.chain(open).chain(account.offer.iter().map(|offer| offer.model)).collect()
}

/// A market, as one key finds it.
pub(crate) struct Market {
    /// In the order in which they were registered.
    pub models: Vec<Manifest>,
    pub held: Vec<Root>,
    /// The retired models on which nothing is left for it to do.
    pub closed: Vec<Root>,
}

impl Market {
    /// The weights that `name` means: those that the key holds, or else the first of its files that were registered
    /// and are not closed. No later registration changes that, whatever its title. Only an `import` can show which
    /// weights some files are, so their title and the digest of their `tokenizer` say which to try. Weights that are
    /// not registered are given only if no others are found.
    pub fn find<T, E>(
        &self,
        name: &ModelName,
        tokenizer: impl Fn(&ModelName) -> Option<Root>,
        mut import: impl FnMut(&ModelName) -> Result<(Root, T), E>,
    ) -> Result<T, E> {
        let namesake = self.models.iter().find(|it| it.name == name.title());
        let digest = OnceCell::new();
        let mut candidates = Vec::from_iter(self.models.iter().filter_map(|manifest| {
            let is_held = self.held.contains(&manifest.root());
            let meaning = match namesake {
                Some(namesake) if namesake == manifest => name_among(name, [manifest]),
                Some(namesake) if !could_share_files(namesake, manifest) => return None,
                _ => meaning(name, manifest)?,
            };
            Some((meaning, manifest, is_held))
        }));
        if candidates.iter().any(|it| it.0 != candidates[0].0) {
            candidates.sort_by_cached_key(|&(_, manifest, is_held)| {
                let is_closed = self.closed.contains(&manifest.root());
                let is_unlike = || manifest.tokenizer != *digest.get_or_init(|| tokenizer(name));
                (!is_held, is_closed, namesake.is_none() && is_unlike())
            });
        }
        let mut imports: Vec<(&ModelName, Result<_, E>)> = Vec::new();
        for (meaning, manifest, is_held) in &candidates {
            let known = imports.iter().position(|(it, _)| *it == meaning);
            let place = known.unwrap_or_else(|| {
                imports.push((meaning, import(meaning)));
                imports.len() - 1
            });
            // Weights that the key holds must not give way to others because they cannot be opened just now.
            let is_found = match &imports[place].1 {
                Ok((root, _)) => *root == manifest.root(),
                Err(_) => *is_held,
            };
            if is_found {
                return imports.swap_remove(place).1.map(|(_, weights)| weights);
            }
        }
        // A failure says more than weights that nobody has registered.
        imports.sort_by_key(|(_, imported)| imported.is_err());
        let last = imports.pop().map_or_else(|| import(name), |(_, imported)| imported);
        last.map(|(_, weights)| weights)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_model::{Precision, Shape};

    use super::*;

    fn registered(name: &str, precision: Precision) -> Manifest {
        let shape = Shape { precision, revision: Revision::Second, ..Shape::TINY };
        let mut manifest = tollgate_player::outline(&shape, name).unwrap();
        manifest.image.root = Root::from([name.bytes().fold(0, u8::wrapping_add); 32]);
        manifest
    }

    #[test]
    fn a_name_keeps_the_precision_that_its_market_registered() {
        let earlier = registered("hf:a/b", Precision::Blocks);
        let later = registered("hf:a/c", Precision::ByteInputs);
        for (name, models, meaning) in [
            ("hf:a/b", vec![&later, &earlier], "hf:a/b+q8"),
            ("hf:a/c", vec![&earlier, &later], "hf:a/c"),
            ("hf:a/b+q4", vec![&earlier], "hf:a/b+q4"),
            ("renamed.gguf", vec![&earlier], "renamed.gguf+q8"),
            ("hf:a/new", vec![], "hf:a/new"),
        ] {
            assert_eq!(name_among(&name.parse().unwrap(), models).to_string(), meaning);
        }
    }

    /// What `hf:a/b` is taken for, and all that is imported. `own` are its files with inputs of 16 and of 8 bits.
    fn find(
        models: &[&Manifest],
        own: [&Manifest; 2],
        held: &[&Manifest],
    ) -> (String, Vec<String>) {
        let market = Market {
            models: models.iter().copied().cloned().collect(),
            held: held.iter().map(|it| it.root()).collect(),
            closed: Vec::from_iter(
                models.iter().filter(|it| it.name == "closed").map(|it| it.root()),
            ),
        };
        let mut imported = vec![];
        let import = |name: &ModelName| {
            imported.push(name.to_string());
            let manifest = own[usize::from(!name.to_string().ends_with("+q8"))];
            Ok::<_, ()>((manifest.root(), manifest.name.clone()))
        };
        let found = market.find(&"hf:a/b".parse().unwrap(), |_| None, import);
        (found.unwrap(), imported)
    }

    #[test]
    fn a_key_keeps_its_weights_whatever_is_registered_later_and_imports_no_others() {
        let chat = registered("chat", Precision::Blocks);
        for title in ["chat-fast", "hf:a/b"] {
            let fast = registered(title, Precision::ByteInputs);
            let both = [&chat, &fast];
            let on_chat = ("chat".to_owned(), vec!["hf:a/b+q8".to_owned()]);
            let on_fast = (title.to_owned(), vec!["hf:a/b".to_owned()]);
            assert_eq!(find(&[&chat], both, &[]), on_chat);
            assert_eq!(find(&both, both, &[&chat]), on_chat);
            assert_eq!(find(&both, both, &[&fast]), on_fast);
            assert_eq!(find(&both, both, &[]), on_chat);
            assert_eq!(find(&[&fast, &chat], both, &[]), on_fast);
            let closed = registered("closed", Precision::Blocks);
            assert_eq!(find(&[&closed, &fast], [&closed, &fast], &[]), on_fast);
        }
    }

    #[test]
    fn a_key_that_holds_another_model_can_still_change_to_the_one_that_is_named() {
        let other = registered("other", Precision::Blocks);
        let own =
            [registered("unregistered", Precision::Blocks), registered("b", Precision::ByteInputs)];
        assert_eq!(find(&[&other, &own[1]], own.each_ref(), &[&other]).0, "b");
    }
}
