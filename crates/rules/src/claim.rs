//! Filing a claim.

use bytes::Bytes;
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{
    AnswerNo, CHUNK_TOKENS, ClaimPart, ClaimSummary, Credits, Effect, Event, Fund, Manifest,
    Refusal, Side, Status, Stream, Task, Token, Transcript, Work,
};

use crate::answer::{Answer, Flags, Tokens};
use crate::audit_stage::{Cause, Commission, Undrawn};
use crate::ledger::Sells;
use crate::numbers::AccountNo;
use crate::state::State;
use crate::{Quote, audit_price};

impl State {
    pub fn claim(
        &mut self,
        signer: Option<AccountNo>,
        piece: &ClaimPart,
    ) -> Result<Effect, Refusal> {
        let claim = &piece.claim;
        let (order, id) = (&claim.order.body, claim.order.id(self.genesis.cluster));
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
        if now >= order.expires_at {
            return Err(Refusal::Expired);
        }
        let model = self.find_model(order.model)?;
        if matches!(self.ledger[server].sells, Sells::Only(only) if only != Some(model)) {
            return Err(Refusal::malformed(
                "this server no longer sells this model; offer it first",
            ));
        }
        let manifest = self.manifest(model);
        check_against(manifest, piece)?;

        let (settings, lengths) = (&self.genesis.settings, claim.lengths());
        let price = order.tariff.price(lengths);
        let commission = (order.audit || self.head.terms.audit_share_ppm > 0).then(|| Commission {
            cache_root: claim.cache_root,
            price: audit_price(self.head.terms, manifest, lengths),
            cause: if order.audit { Cause::Ordered } else { Cause::Drawn },
            refunded_by: None,
        });
        let for_audit = commission.filter(|_| order.audit).map_or(Credits::ZERO, |it| it.price);
        let user = self.ledger.find(claim.order.signer);
        let user = self.ledger.covering(user, Fund::Balance, price + for_audit)?;
        let speed = self.ledger[server].clock.speed;
        let collateral = Quote::new(settings, self.head.terms, manifest, lengths, speed)
            .collateral_for(price, order.audit);
        self.ledger.covering(Some(server), Fund::Stake, collateral)?;

        let answer = Answer {
            no: AnswerNo(self.head.counts.claimed),
            id,
            user,
            server,
            model,
            lengths,
            worst_moves: [Side::Server, Side::Challenger]
                .map(|side| manifest.worst_move(side, lengths)),
            start_root: manifest.image.start_root(&order.task),
            root: claim.root,
            output_root: claim.output_root,
            price,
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
            },
        };
        self.check_cap(server, Side::Server, &answer)?;
        let Some(tokens) = self.drafts.add(now, server, id, piece)? else {
            return Ok(Effect::Partial);
        };
        self.file(&answer, tokens);
        if let Some(commission) = commission {
            charge(Unit::Step, 1);
            self.ledger.escrow(user, for_audit);
            let undrawn = Undrawn { commission, window_closes_at: answer.window_closes_at };
            self.head.undrawn.insert(answer.no, undrawn);
        }
        Ok(Effect::Claimed(Box::new(answer.receipt())))
    }

    pub fn transcript(&self, answer: &Answer, tokens: Tokens) -> Transcript {
        Transcript {
            answer: answer.no,
            id: answer.id,
            server: self.ledger[answer.server].key,
            model: self.manifest(answer.model).root(),
            task: tokens.task,
            prompt: tokens.prompt,
            output: tokens.output,
            root: answer.root,
            window_closes_at: answer.window_closes_at,
        }
    }

    /// Fails if taking `side` on `answer` would put `party` past the cap for its declared speed. The cap
    /// keeps its deadlines within the horizon.
    pub fn check_cap(&self, party: AccountNo, side: Side, answer: &Answer) -> Result<(), Refusal> {
        let settings = &self.genesis.settings;
        let account = &self.ledger[party];
        let load = Work(account.obligations.load().0.saturating_add(answer.worst_move(side).0));
        if load > settings.cap(account.clock.speed) {
            return Err(Refusal::OverCap { needed: settings.least_speed(load) });
        }
        Ok(())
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
            window_closes_at: answer.window_closes_at,
        }
    }

    fn file(&mut self, answer: &Answer, tokens: Bytes) {
        self.ledger.escrow(answer.user, answer.price);
        self.ledger.lock(answer.server, answer.collateral);
        self.ledger[answer.server].record.claimed += 1;
        self.ledger[answer.server].obligations.open(Side::Server, answer);
        self.ledger[answer.server].recent.sell(answer.no, answer.claimed_at);
        self.head.counts.claimed += 1;
        self.keep_claim(answer, tokens);
        let summary = self.summary(answer);
        self.head.claims_hash = summary.hash_after(self.head.claims_hash);
        self.events.push(Event::Claimed(summary.into()));
    }
}

/// Checks that the order cannot trap an honest run, and that the claimed root is that of a finished
/// run with exactly the claimed tokens. What is left for a game is whether the model made them.
fn check_against(
    manifest: &Manifest,
    ClaimPart { claim, chunks }: &ClaimPart,
) -> Result<(), Refusal> {
    let task = &claim.order.body.task;
    manifest.admits(task)?;
    if !(1..=task.max_tokens).contains(&claim.output_len) {
        return Err(Refusal::malformed("the output is empty, or longer than the order allows"));
    }
    for chunk in chunks {
        // Once against the vocabulary, and once against the stop rule.
        charge(Unit::CodedByte, 2 * size_of_val(&chunk.tokens[..]));
        let tokens = match chunk.stream {
            Stream::Prompt => task.prompt_len.saturating_sub(chunk.index * CHUNK_TOKENS) as usize,
            Stream::Output => chunk.tokens.len(),
        };
        manifest.admits_tokens(&chunk.tokens[..tokens.min(chunk.tokens.len())])?;
        let obeys = |(place, token)| stops(task, place, token) == (place + 1 == claim.output_len);
        if chunk.stream == Stream::Output && !chunk.placed().all(obeys) {
            return Err(Refusal::malformed("the output does not end where the stop rule fires"));
        }
    }
    let finished =
        manifest.image.final_root(task, claim.output_len, claim.output_root, claim.cache_root);
    if claim.root == finished { Ok(()) } else { Err(Refusal::WrongRoot) }
}

fn stops(task: &Task, place: u32, token: Token) -> bool {
    place + 1 == task.max_tokens || task.stop.contains(&token)
}
