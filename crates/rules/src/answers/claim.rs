//! Filing a claim.
//!
//! The rules see only its header. No replica stores a claim before it has checked a payload with the id that
//! the header gives, so the roots are those of a finished run.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{
    AnswerNo, Claim, ClaimSummary, Credits, Economics, Effect, Event, Expiry, Fund, Lengths,
    Manifest, OrderHeader, PayloadFacts, PayloadId, Refusal, Side, Status, Work,
};

use crate::accounts::ledger::Sells;
use crate::answers::answer::{Answer, Flags, Sealed};
use crate::audit::stage::{Cause, Commission, Undrawn};
use crate::rows::numbers::AccountNo;
use crate::state::State;
use crate::{Quote, audit_price, pays_for_a_replay};

impl State {
    pub fn claim(&mut self, signer: Option<AccountNo>, claim: &Claim) -> Result<Effect, Refusal> {
        let (order, id) = (&claim.order.body, claim.id());
        // A retry must get its receipt even if the order has expired or the funds have gone since.
        if let Some(earlier) = self.purchased(id)? {
            return if (earlier.id, Some(earlier.server), earlier.root) == (id, signer, claim.root) {
                Ok(Effect::Claimed(Box::new(earlier.receipt())))
            } else {
                Err(Refusal::Superseded { by: earlier.id })
            };
        }
        let (now, server) = (self.head.now, self.bonded(signer)?);
        self.check_may_sell(server)?;
        if self.has_passed(Expiry { at: order.expires_at, epoch: order.epoch }) {
            return Err(Refusal::Expired);
        }
        let model = self.find_model(order.model)?;
        if self.charter.closes_at(order.model).is_some_and(|closes_at| now >= closes_at) {
            return Err(Refusal::Retired);
        }
        if matches!(self.ledger[server].sells, Sells::Only(only) if only != Some(model)) {
            return Err(Refusal::malformed(
                "this server no longer sells this model; offer it first",
            ));
        }
        let manifest = self.manifest(model);
        check_against(manifest, claim)?;

        let (settings, lengths) = (&self.genesis.settings, claim.lengths());
        let price = order.tariff.price_with(lengths, claim.cached);
        let no = AnswerNo(self.head.counts.claimed);
        let terms = self.head.terms.of(no);
        let audit_terms =
            if order.audit { self.agreed_terms(terms, order, manifest)? } else { terms };
        let commission = (order.audit || terms.audit_share_ppm > 0).then(|| Commission {
            unused: [0; 32],
            price: audit_price(audit_terms, manifest, lengths),
            cause: if order.audit { Cause::Ordered } else { Cause::Drawn },
            refunded_by: None,
        });
        let for_audit = commission.filter(|_| order.audit).map_or(Credits::ZERO, |it| it.price);
        let user = self.ledger.find(claim.order.signer);
        let least = if claim.takes_less { Credits::ZERO } else { price };
        let user = self.ledger.covering(user, Fund::Balance, least + for_audit)?;
        let speed = claim.speed.unwrap_or(self.ledger[server].clock.speed);
        let least_move = self.ledger[server].least_move.of_next(manifest);
        let collateral =
            Quote::with_least_move(settings, terms, manifest, lengths, speed, least_move)
                .collateral_for(order.tariff.price(lengths), order.audit);
        self.ledger.covering(Some(server), Fund::Stake, collateral)?;

        let answer = Answer {
            no,
            id,
            user,
            server,
            model,
            lengths,
            worst_moves: [Side::Server, Side::Challenger]
                .map(|side| manifest.worst_move(side, lengths)),
            start_root: claim.start_root,
            root: claim.root,
            output_root: claim.output_root,
            price: price.min(self.ledger[user].funds().balance - for_audit),
            collateral,
            refunded_by: None,
            audit: None,
            claimed_at: now,
            window_closes_at: now.after(settings.challenge_window_ms),
            settled: Status::Pending,
            is_overdue: false,
            flags: Flags {
                is_late: false,
                is_cut_short: claim.is_cut_short(),
                is_refundable: true,
                sealed: Some(Sealed { max_tokens: order.max_tokens, pass_lock: claim.pass_lock }),
                stops: order.form.stop_facts(),
                cached_tokens: claim.cached.map(|it| it.tokens),
                unheld: None,
                speed: claim.speed,
            },
        };
        self.check_cap(server, Side::Server, &answer)?;
        self.file(&answer);
        if let Some(commission) = commission {
            charge(Unit::Step, 1);
            self.ledger.escrow(user, for_audit);
            let undrawn = Undrawn { commission, window_closes_at: answer.window_closes_at };
            self.head.undrawn.insert(answer.no, undrawn);
        }
        Ok(Effect::Claimed(Box::new(answer.receipt())))
    }

    /// The `terms` by which an ordered audit is priced. It costs no more than its order allows, whatever the operator
    /// has decided since. An order that states no price of a replay allows one that its tariff pays for.
    fn agreed_terms(
        &self,
        terms: Economics,
        order: &OrderHeader,
        manifest: &Manifest,
    ) -> Result<Economics, Refusal> {
        match order.replay_price {
            Some(most) if self.head.terms.honours_replay_price(most, self.head.now) => {
                Ok(Economics { replay_per_work_s: terms.replay_per_work_s.min(most), ..terms })
            }
            None if pays_for_a_replay(order.tariff, terms, manifest) => Ok(terms),
            // The buyer signs a new order, as for any that has come too late.
            Some(_) | None => Err(Refusal::Expired),
        }
    }

    pub fn summary(&self, answer: &Answer) -> ClaimSummary {
        ClaimSummary {
            answer: answer.no,
            id: answer.id,
            server: self.ledger[answer.server].key,
            model: self.manifest(answer.model).root(),
            lengths: answer.lengths,
            start_root: answer.start_root,
            output_root: answer.output_root,
            root: answer.root,
            pass_lock: answer.pass_lock(),
            window_closes_at: answer.window_closes_at,
        }
    }

    pub fn payload_id(&self, answer: &Answer) -> PayloadId {
        let Manifest { image, vocabulary, .. } = *self.manifest(answer.model);
        let facts = PayloadFacts {
            id: answer.id,
            user: self.ledger[answer.user].key,
            image,
            vocabulary,
            lengths: answer.lengths,
            start_root: answer.start_root,
            output_root: answer.output_root,
            root: answer.root,
            max_tokens: answer.flags.sealed.map(|sealed| sealed.max_tokens),
            stops: answer.flags.stops,
        };
        facts.id()
    }

    /// Fails if taking `side` on `answer` would put `party` past the cap for its declared speed. The cap
    /// keeps its deadlines within the horizon.
    pub fn check_cap(&self, party: AccountNo, side: Side, answer: &Answer) -> Result<(), Refusal> {
        let settings = &self.genesis.settings;
        let account = &self.ledger[party];
        let (Work(work), Work(time)) = answer.load(side);
        let added = work.saturating_add(time.saturating_mul(account.clock.speed.floors()));
        let load = Work(account.load().0.saturating_add(added));
        if load > settings.cap(account.clock.speed) {
            return Err(Refusal::OverCap { needed: settings.least_speed(load) });
        }
        Ok(())
    }

    /// The least further load, in microseconds, that [`check_cap`](Self::check_cap) would refuse the party.
    pub fn load_past_cap(&self, party: AccountNo) -> u128 {
        let account = &self.ledger[party];
        match self.genesis.settings.cap(account.clock.speed) {
            // A load saturates there.
            Work(u64::MAX) => u128::MAX,
            Work(cap) => (cap + 1).saturating_sub(account.load().0).into(),
        }
    }

    fn file(&mut self, answer: &Answer) {
        self.ledger.escrow(answer.user, answer.price);
        self.ledger.lock(answer.server, answer.collateral);
        self.ledger[answer.server].record.claimed += 1;
        self.ledger[answer.server].obligations.open(Side::Server, answer);
        self.ledger[answer.server].recent.sell(answer.no, answer.claimed_at);
        self.head.counts.claimed += 1;
        self.keep_claim(answer);
        let summary = self.summary(answer);
        self.head.claims_hash = summary.hash_after(self.head.claims_hash);
        self.events.push(Event::Claimed(summary.into()));
    }
}

/// Checks that the order cannot trap an honest run, and that the payload was checked for this very model.
fn check_against(manifest: &Manifest, claim: &Claim) -> Result<(), Refusal> {
    let max_tokens = claim.order.body.max_tokens;
    manifest.admits_lengths(Lengths { output: max_tokens, ..claim.lengths() })?;
    if !(1..=max_tokens).contains(&claim.output_len) {
        return Err(Refusal::malformed("the output is empty, or longer than the order allows"));
    }
    if (claim.image(), claim.vocabulary) != (manifest.image, manifest.vocabulary) {
        return Err(Refusal::malformed("the depths or the vocabulary are not the model's"));
    }
    Ok(())
}
