//! Editions and retired models.

use tollgate_protocol::{
    Decision, Edition, Manifest, Offer, Query, Refusal, Reply, Root, Status, Transaction,
};
use tollgate_rules::default_tariff;

use crate::harness::*;
use crate::toy::{OUTPUT, Run, TOY, task};

impl Harness {
    fn decision(&self, decision: Decision) -> Transaction {
        Transaction::Decide { version: ask!(self, Charter).version + 1, decision: decision.into() }
    }

    pub fn decide(&mut self, decision: Decision) {
        let transaction = self.decision(decision);
        self.must(OPERATOR, transaction.clone());
        assert_eq!(self.refusal(OPERATOR, &transaction), Refusal::Repeated);
    }
}

fn edition(name: &str, model: Root, tokenizer: u8) -> Decision {
    let tokenizer = Root::from([tokenizer; 32]);
    Decision::Describe(Edition { name: name.into(), model, tokenizer, source: String::new() })
}

#[test]
fn a_name_may_get_another_template_and_never_other_weights() {
    let mut room = Harness::new();
    let (model, own) = (TOY.manifest.root(), &TOY.manifest.name);
    let tokenizer = |room: &Harness| ask!(room, Models)[0].tokenizer;
    room.decide(edition("mended", model, 1));
    assert_eq!(tokenizer(&room), TOY.manifest.tokenizer);
    room.decide(edition(own, model, 2));
    room.restart();
    assert_eq!(tokenizer(&room), Some(Root::from([2; 32])));

    let mut other = Manifest { name: "mended".into(), ..TOY.manifest.clone() };
    other.image.root = Root::from([9; 32]);
    let unknown = room.decision(edition("new", other.root(), 1));
    assert_eq!(room.refusal(OPERATOR, &unknown), Refusal::UnknownModel);
    let taken = Refusal::malformed("another model has this name; choose a new one");
    assert_eq!(room.refusal(OPERATOR, &Transaction::Register(other.clone().into())), taken);
    let renamed = Manifest { name: "other".into(), ..other.clone() };
    room.must(OPERATOR, Transaction::Register(renamed.into()));
    for name in ["mended", own] {
        assert_eq!(room.refusal(OPERATOR, &room.decision(edition(name, other.root(), 1))), taken);
    }
}

#[test]
fn a_retired_model_loses_its_offers_at_once_and_its_runs_under_way_are_paid() {
    let mut room = Harness::new();
    let model = TOY.manifest.root();
    let tariff = default_tariff(room.overview().terms, &TOY.manifest);
    let tariff = tollgate_protocol::Tariff {
        prompt_token: tariff.prompt_token.times(10),
        output_token: tariff.output_token.times(10),
    };
    let offer = Offer { name: "a".into(), endpoint: "b".into(), model, tariff, cache_discount: 0 };
    let offer = |version| Transaction::Offer { version, offer: Some(offer.clone().into()) };
    let listed = |room: &Harness| ask!(room, Offers { from: 0 }).items.len();
    room.must(SERVER, offer(1));
    room.decide(Decision::Retire { model, is_retired: true });
    room.restart();
    assert_eq!((listed(&room), room.refusal(SERVER, &offer(2))), (0, Refusal::Retired));
    let last = room.sell(&Run::honest());

    room.wait_until(ask!(room, Charter).closes_at(model).unwrap());
    assert_eq!(room.status(last), Status::Final);
    let late = claim(room.order(task()), &OUTPUT, &Run::honest());
    assert_eq!(room.refusal(SERVER, &late), Refusal::Retired);
    room.decide(Decision::Retire { model, is_retired: false });
    room.must(SERVER, late);
    assert_eq!(listed(&room), 1);
}
