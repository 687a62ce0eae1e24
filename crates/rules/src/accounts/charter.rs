//! The operator's decisions about editions, retired models and issuers.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{
    Charter, Credits, Decision, Edition, Issuer, PartyKey, Refusal, Retirement, Root,
};

use crate::state::State;

/// How long a retired model's claims are still taken. Few runs last longer.
const CLOSING_MS: u64 = 600_000;

impl State {
    pub fn decide(
        &mut self,
        signer: PartyKey,
        version: u64,
        decision: &Decision,
    ) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        if version <= self.charter.version {
            return Err(Refusal::Repeated);
        }
        charge(Unit::CopiedByte, 64 * (self.charter.editions.len() + self.charter.issuers.len()));
        match *decision {
            Decision::Describe(ref edition) => self.describe(edition),
            Decision::Retire { model, is_retired } => self.retire(model, is_retired),
            Decision::Appoint { key, cap } => self.appoint(key, cap),
            Decision::Window { epoch, is_open } => self.set_window(epoch, is_open),
            Decision::Reopen { epoch } => self.reopen(epoch),
        }?;
        self.charter.version = version;
        Ok(())
    }

    /// The weights that buyers get if they ask for `name`.
    pub fn model_called(&self, name: &str) -> Option<Root> {
        let own = self.head.models.iter().find(|manifest| manifest.name == name);
        own.map(|manifest| manifest.root()).or(self.charter.edition(name).map(|it| it.model))
    }

    fn describe(&mut self, edition: &Edition) -> Result<(), Refusal> {
        let model = self.find_model(edition.model)?;
        if self.model_called(&edition.name).is_some_and(|root| root != edition.model) {
            return Err(Refusal::malformed("another model has this name; choose a new one"));
        }
        let editions = &mut self.charter.editions;
        match editions.iter().position(|it| it.name == edition.name) {
            Some(place) => editions[place] = edition.clone(),
            None => add(editions, edition.clone(), "editions")?,
        }
        if self.manifest(model).name == edition.name {
            self.set_tokenizer(model, Some(edition.tokenizer));
        }
        Ok(())
    }

    fn retire(&mut self, model: Root, is_retired: bool) -> Result<(), Refusal> {
        self.find_model(model)?;
        if !is_retired {
            self.charter.retired.retain(|it| it.model != model);
        } else if self.charter.closes_at(model).is_none() {
            let closes_at = self.head.now.after(CLOSING_MS);
            self.charter.retired.push(Retirement { model, closes_at });
        }
        Ok(())
    }

    fn appoint(&mut self, key: PartyKey, cap: Credits) -> Result<(), Refusal> {
        let issuers = &mut self.charter.issuers;
        match issuers.iter().position(|issuer| issuer.key == key) {
            Some(place) => issuers[place].cap = cap,
            None => add(issuers, Issuer { key, cap, issued: Credits::ZERO }, "issuers")?,
        }
        // A key with an account does not wait in line with strangers.
        self.ledger.issue(key, Credits::ZERO);
        Ok(())
    }
}

fn add<T>(list: &mut Vec<T>, entry: T, what: &str) -> Result<(), Refusal> {
    const MOST: usize = Charter::MOST_ENTRIES;
    if list.len() >= MOST {
        return Err(Refusal::Malformed(format!("a market has at most {MOST} {what}")));
    }
    list.push(entry);
    Ok(())
}
