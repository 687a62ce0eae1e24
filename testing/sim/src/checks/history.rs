//! All that any party has been told so far.
//!
//! Everything that the judge reports only ever moves forward, so linearizability needs no search. A
//! read must show whatever had been learned when it began, and nothing may contradict what was
//! learned at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tollgate_model::Engine;
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, AuditView, Economics, Effect, Event, Identity, LogTime, Outcome,
    OwedMoves, Page, PartyKey, PayloadId, Prefix, Query, Receipt, Redeemed, Refusal, Reply, Root,
    SequenceNo, Side, Status, Task, Token, Transaction, Verdict,
};
use tollgate_wire::EventBatch;

use super::games::Games;
use super::record::Moment;
use super::watch::Watch;
use super::{Promise, RunRecord, require};
use crate::scenario::{MODEL, Scenario, steered_prompt};
use crate::world::Node;

pub struct History {
    pub story: RunRecord,
    /// The log time for which each party has had no way to the judge.
    pub cut_off_ms: [u64; Node::COUNT],
    /// The same in pieces, each with the log time at which it ended.
    cut_offs: [Vec<(LogTime, u64)>; Node::COUNT],
    /// The errands that were called off, each with the reason that its buyer was given.
    pub refunds_told: BTreeMap<usize, String>,
    /// The purchases that the server has begun to run, if a hostile customer makes some.
    pub run_nonces: BTreeSet<[u8; 16]>,
    /// The operator's register of the redemptions that it has paid. No restore touches it.
    pub paid_out: Vec<Redeemed>,
    /// In order.
    pub amendments: Vec<Amendment>,
    /// The epoch of the last history that the operator has reopened.
    pub reopened_epoch: u64,
    /// What a dishonest replica could have kept of the redemptions that were sent, each with its signer.
    pub signed_redemptions: Vec<(Identity, Transaction)>,
    /// The lie that a schemer files when its scheme is over.
    pub last_lie: Option<AnswerNo>,
    pub(super) watches: BTreeMap<PartyKey, Watch>,
    /// When each batch that awaits its acknowledgement was sent, by its stream and its id there.
    pub(super) unanswered: BTreeMap<(Moment, u64), (u64, [Node; 2])>,
    pub(super) answers: BTreeMap<AnswerNo, Answer>,
    pub(super) hosts: BTreeMap<PartyKey, Node>,
    /// The last number that a process on each node has taken from the log.
    process_numbers: [u64; Node::COUNT],
    /// The root of each ordered run, done right, at every length limit that its user may sign.
    truths: BTreeSet<(AnswerId, Root)>,
    numbers: BTreeMap<Prefix, AnswerNo>,
    /// By index alone, so that two logs which differ there are compared.
    times: BTreeMap<u64, LogTime>,
    present: Horizon,
}

/// How much was known at some moment.
#[derive(Clone, Copy, Default)]
pub struct Horizon {
    pub moment: Moment,
    now: LogTime,
    claimed: u64,
}

/// What is known of one answer, each thing with the moment at which it was first learned.
#[derive(Clone, Default)]
pub(super) struct Answer {
    pub receipt: Option<(Receipt, Moment)>,
    pub settled: Option<(Status, Moment)>,
    /// The prompt and the output that were acknowledged.
    pub tokens: Option<[Vec<Token>; 2]>,
    pub payload_id: Option<PayloadId>,
    pub games: Games,
    /// Each audit that has been owed on it.
    pub draws: BTreeMap<SequenceNo, AuditView>,
    pub audit_end: Option<(AuditView, Moment)>,
    /// Whether the standby has sent a move or a proof, whatever became of it.
    pub has_standby_moved: bool,
    is_passed: bool,
    is_contradicted: bool,
}

/// All that was known of the log when a backup was begun. The backup must hold at least that.
pub struct Knowledge {
    pub(super) answers: BTreeMap<AnswerNo, Answer>,
    numbers: BTreeMap<Prefix, AnswerNo>,
    times: BTreeMap<u64, LogTime>,
    horizon: Horizon,
}

/// Terms that the operator has put in force.
pub struct Amendment {
    pub terms: Economics,
    /// The first answer that was claimed after that is one of these.
    pub first: RangeInclusive<AnswerNo>,
}

impl History {
    pub fn new(scenario: &Scenario) -> Self {
        let truths = scenario.errands.iter().flat_map(|errand| {
            let orders = scenario.orders(&errand.purchase);
            let task = &orders[0].1;
            let prompt = &steered_prompt(&errand.purchase);
            let engine = &Engine::single_threaded(MODEL.clone());
            let least = if errand.shortening.is_some() { 1 } else { task.max_tokens };
            Vec::from_iter((least..=task.max_tokens).flat_map(|max_tokens| {
                let task = &Task { max_tokens, ..task.clone() };
                let run = tollgate_adversary::Assignment { engine, task, prompt }.truth();
                let (len, output) =
                    (run.output.len() as u32, tollgate_vm::tokens_root(&run.output));
                // The orders differ only in their salts, which change neither the output nor the cache.
                orders.iter().map(move |(id, task)| {
                    let task = &Task { max_tokens, ..task.clone() };
                    (*id, MODEL.image().final_root(task, len, output, run.cache_root))
                })
            }))
        });
        Self {
            story: RunRecord::default(),
            cut_off_ms: [0; Node::COUNT],
            cut_offs: Default::default(),
            refunds_told: BTreeMap::new(),
            run_nonces: BTreeSet::new(),
            paid_out: vec![],
            amendments: vec![],
            reopened_epoch: 0,
            signed_redemptions: vec![],
            last_lie: None,
            watches: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            answers: BTreeMap::new(),
            hosts: scenario.parties().iter().map(|(node, party)| (party.key(), *node)).collect(),
            process_numbers: [0; Node::COUNT],
            truths: truths.collect(),
            numbers: BTreeMap::new(),
            times: BTreeMap::new(),
            present: Horizon::default(),
        }
    }

    /// What is known now. All that is learned from here on comes at a later moment.
    pub fn horizon(&mut self) -> Horizon {
        let horizon = self.present;
        self.present.moment.0 += 1;
        horizon
    }

    pub fn knowledge(&self) -> Knowledge {
        Knowledge {
            answers: self.answers.clone(),
            numbers: self.numbers.clone(),
            times: self.times.clone(),
            horizon: self.present,
        }
    }

    /// The judge has been restored, so what was learned since the backup may be undone.
    pub fn go_back_to(&mut self, Knowledge { answers, numbers, times, horizon }: Knowledge) {
        (self.answers, self.numbers, self.times) = (answers, numbers, times);
        self.present = Horizon { moment: self.present.moment, ..horizon };
        self.refunds_told.clear();
    }

    /// `node` has had no way to the judge for `ms` of log time, which ended at `until`.
    pub fn handle_cut_off(&mut self, node: Node, until: LogTime, ms: u64) {
        self.cut_off_ms[node.index()] += ms;
        self.cut_offs[node.index()].extend((ms > 0).then_some((until, ms)));
    }

    pub fn handle_process_number(&mut self, node: Node, number: u64) {
        let last = std::mem::replace(&mut self.process_numbers[node.index()], number);
        require!(self.story, Durability, number > last, "{node} is process {number}, after {last}");
        self.story.count_many("numbered restarts", u64::from(last > 0));
    }

    /// The log time since `from` for which `node` has been cut off.
    pub(super) fn away_since(&self, node: Node, from: LogTime) -> u64 {
        let since = self.cut_offs[node.index()].iter().filter(|(until, _)| *until >= from);
        since.map(|(_, ms)| ms).sum()
    }

    pub(super) fn moment(&self) -> Moment {
        self.present.moment
    }

    pub(super) fn is_right(&self, receipt: &Receipt) -> bool {
        self.truths.contains(&(receipt.id, receipt.root))
    }

    /// All ids of one purchase have the same prefix, which is all that a note gives. A buyer also asks for the
    /// id that its purchase had before salts, and no run orders that one.
    fn may_have_id(&self, no: AnswerNo, id: AnswerId) -> bool {
        if let Some((receipt, _)) = self.answers.get(&no).and_then(|it| it.receipt.as_ref()) {
            return receipt.id == id;
        }
        let ids = self.truths.iter().map(|&(ordered, _)| ordered);
        let ordered = Vec::from_iter(ids.filter(|it| it.purchase() == id.purchase()));
        ordered.is_empty() || ordered.contains(&id)
    }

    /// How many claims anyone knows of.
    pub fn claimed(&self) -> u64 {
        self.present.claimed
    }

    pub(super) fn learn_time(&mut self, now: LogTime) {
        self.present.now = self.present.now.max(now);
        self.story.digest.update(&self.story.now_ms.to_le_bytes()).update(&now.0.to_le_bytes());
    }

    pub fn learn_receipt(&mut self, receipt: &Receipt) {
        let Receipt { answer: no, id, claimed_at, window_closes_at, .. } = *receipt;
        self.learn_time(claimed_at);
        self.learn_number(id, no);
        let is_right = self.is_right(receipt);
        let answer = self.answers.entry(no).or_default();
        if answer.receipt.is_none() {
            let kind = if is_right { "right answers" } else { "wrong answers" };
            self.story.count(kind);
            self.story.tell(format_args!("{no} is among the {kind}, open to {window_closes_at}"));
        }
        let (known, _) = answer.receipt.get_or_insert((receipt.clone(), self.present.moment));
        require!(self.story, Durability, known == receipt, "{known:?} has become {receipt:?}");
    }

    fn learn_number(&mut self, id: impl Into<Prefix>, no: AnswerNo) {
        let id = id.into();
        self.present.claimed = self.present.claimed.max(no.next().0);
        let known = *self.numbers.entry(id).or_insert(no);
        require!(self.story, Durability, known == no, "{id:?} was {known}, and is now {no}");
    }

    pub(super) fn learn_status(&mut self, no: AnswerNo, status: Status) {
        if status == Status::Pending {
            return;
        }
        let settled = &mut self.answers.entry(no).or_default().settled;
        if settled.is_none() {
            self.story.tell(format_args!("{no} is {status:?} by {}", self.present.now));
        }
        let (known, _) = *settled.get_or_insert((status, self.present.moment));
        require!(self.story, Durability, known == status, "{no} was {known:?}, and is {status:?}");
    }

    pub(super) fn handle_sent_by_standby(&mut self, transaction: &Transaction) {
        let is_move = matches!(transaction, Transaction::Move(_) | Transaction::Prove { .. });
        if let Some(no) = transaction.answer().filter(|_| is_move) {
            self.answers.entry(no).or_default().has_standby_moved = true;
        }
    }

    /// Only the mob asks for a second game before the judge has refused it a first one.
    pub(super) fn handle_sent_by_mob(&mut self, by: PartyKey, transaction: &Transaction) {
        if let &Transaction::ChallengeAgain { answer, serial, .. } = transaction {
            self.answers.entry(answer).or_default().games.handle_second_challenge(by, serial);
        }
    }

    /// The judge accepts a move once and calls any copy a repeat, unless it has forgotten the first.
    pub(super) fn handle_outcome(
        &mut self,
        sent: Horizon,
        by: PartyKey,
        transaction: &Transaction,
        got: &Outcome,
    ) {
        if let (Some(parts), Ok(Effect::Each(outcomes))) = (transaction.parts(), got) {
            require!(
                self.story,
                Response,
                outcomes.len() == transaction.checks(),
                "{got:?} for {transaction:?}"
            );
            return parts
                .zip(outcomes)
                .for_each(|(it, got)| self.handle_outcome(sent, by, &it, got));
        }
        let no = match (got, transaction.answer()) {
            (Ok(Effect::Claimed(receipt)), _) => return self.learn_receipt(&receipt.body),
            (Err(Refusal::Settled(status)), Some(no)) => return self.learn_status(no, *status),
            (Ok(_) | Err(Refusal::TimedOut { .. }), Some(no)) => no,
            _ => return,
        };
        let signer = (by, self.has_standby(by));
        let games = &mut self.answers.entry(no).or_default().games;
        let learned = games.learn_outcome(self.present.moment, signer, transaction, got);
        self.require_durable(no, learned);
        if got.is_err() {
            return;
        }
        let answer = self.answers.entry(no).or_default();
        let party = self.hosts[&by];
        let story = &mut self.story;
        if let Transaction::Pass { .. } = transaction {
            let is_new = !std::mem::replace(&mut answer.is_passed, true);
            require!(story, Durability, is_new, "{party} has had {transaction:?} accepted twice");
        }
        if let Transaction::Contradict(_) = transaction {
            let is_new = !std::mem::replace(&mut answer.is_contradicted, true);
            require!(story, Conservation, is_new, "{no} has been refunded for two contradictions");
            if matches!(answer.settled, Some((Status::Final, _))) {
                return story.count("late contradictions");
            }
        }
        let was_settled = answer.settled.is_some_and(|(_, learned)| learned <= sent.moment);
        require!(
            story,
            Finality,
            !was_settled,
            "{no} was settled, yet {transaction:?} is accepted"
        );
        story.count("moves");
        let (deed, tally) = match transaction {
            Transaction::Challenge { .. } => ("challenged", "challenges"),
            Transaction::ChallengeAgain { .. } => ("again challenged", "second games"),
            Transaction::StandBy { .. } | Transaction::Defend { .. } => {
                ("volunteered for", "volunteers")
            }
            Transaction::Move(_) if party == Node::STANDBY => {
                return story.count("standby's moves");
            }
            _ => return,
        };
        story.count(tally);
        story.tell(format_args!("{party} has {deed} {no} by {}", self.present.now));
    }

    pub(super) fn require_durable(&mut self, no: AnswerNo, check: Result<(), String>) {
        if let Err(evidence) = check {
            self.story.fail(Promise::Durability, format!("{no}: {evidence}"));
        }
    }

    /// The key that every server names, in the runs that have one.
    pub(super) fn standby(&self) -> Option<PartyKey> {
        self.hosts.iter().find(|&(_, &node)| node == Node::STANDBY).map(|(&key, _)| key)
    }

    pub(super) fn has_standby(&self, party: PartyKey) -> bool {
        matches!(self.hosts.get(&party), Some(&(Node::SERVER | Node::CHEATER)))
            && self.standby().is_some()
    }

    pub(super) fn handle_reply(
        &mut self,
        scenario: &Scenario,
        (asked, replica): (Horizon, Node),
        query: &Query,
        reply: &Reply,
    ) {
        self.story.count("reads");
        match (query, reply) {
            (_, Reply::Overview(overview)) => {
                self.check_time(asked, replica, overview.now);
                let (claimed, known) = (overview.counts.claimed, asked.claimed);
                let story = &mut self.story;
                require!(
                    story,
                    Durability,
                    claimed >= known,
                    "{replica} has {claimed}/{known} claims"
                );
                self.present.claimed = self.present.claimed.max(claimed);
            }
            (Query::Answer { games_from: Query::NO_GAMES, .. }, Reply::Answer(Some(view))) => {
                self.check_time(asked, replica, view.now);
                self.learn_receipt(&view.receipt);
            }
            (_, Reply::Answer(Some(view))) => {
                self.check_time(asked, replica, view.now);
                self.check_answer(scenario, asked.moment, view);
            }
            (Query::Answer { answer, .. }, Reply::Answer(None)) => {
                let was_known = match *answer {
                    AnswerRef::No(no) => no.0 < asked.claimed,
                    AnswerRef::Id(id) => {
                        let no = self.numbers.get(&id.into());
                        no.is_some_and(|&no| no.0 < asked.claimed && self.may_have_id(no, id))
                    }
                };
                require!(self.story, Durability, !was_known, "{replica} has lost {answer:?}");
            }
            (Query::Purchase { id, .. }, Reply::Purchase(view)) if view.spent_on.is_none() => {
                let was_known =
                    self.numbers.get(&(*id).into()).is_some_and(|no| no.0 < asked.claimed);
                require!(self.story, Durability, !was_known, "{replica} has lost purchase {id}");
            }
            (_, Reply::Transcripts(page)) => {
                page.items.iter().for_each(|read| self.check_transcript(replica, read));
            }
            (Query::PendingMoves { party, .. }, Reply::PendingMoves(Page { items, .. }))
            | (Query::OwedMoves { party, .. }, Reply::OwedMoves(OwedMoves { items, .. })) => {
                items.iter().for_each(|pending_move| {
                    self.check_pending_move(asked.moment, *party, pending_move)
                });
            }
            _ => {}
        }
    }

    fn check_time(&mut self, asked: Horizon, replica: Node, now: LogTime) {
        let known = asked.now;
        require!(
            self.story,
            Linearizability,
            now >= known,
            "{replica} reads at {now}, after {known}"
        );
        self.learn_time(now);
    }

    /// `next_claim` is the number that the subscriber must hear of next, if it can tell.
    pub(super) fn handle_event_batch(
        &mut self,
        next_claim: &mut Option<AnswerNo>,
        news: &EventBatch,
    ) {
        let EventBatch { cursor, now, gap, ref events } = *news;
        self.learn_time(now);
        let known = *self.times.entry(cursor.index).or_insert(now);
        require!(self.story, Feed, known == now, "{cursor:?} was at {known}, and is now at {now}");
        next_claim.take_if(|_| gap);
        let mut hear_of = |history: &mut Self, no: AnswerNo| {
            let due = next_claim.replace(no.next());
            require!(history.story, Feed, due.is_none_or(|due| due == no), "{no}, for {due:?}");
        };
        for event in events {
            match *event {
                Event::Claimed(ref claim) => {
                    hear_of(self, claim.answer);
                    self.learn_number(claim.id, claim.answer);
                }
                Event::Noted(ref notes) => {
                    for note in notes.iter() {
                        hear_of(self, note.answer);
                        self.learn_number(note.id, note.answer);
                        self.story.count_many("long claims", (note.tokens > 1000).into());
                    }
                }
                Event::Settled { answer, status, .. } => self.learn_status(answer, status),
                Event::Audit { answer, ref audit, .. } => self.learn_audit(answer, audit),
                Event::Called { .. } => self.story.count("calls of backups heard"),
                Event::Asserted { answer, ref assertion, .. } => {
                    let games = &mut self.answers.entry(answer).or_default().games;
                    let learned = games.learn_assertion(assertion);
                    self.require_durable(answer, learned);
                }
                Event::Dismissed { answer, party, side, serial, by, .. } => {
                    let winner = if side == Side::Server { Side::Challenger } else { Side::Server };
                    let games = &mut self.answers.entry(answer).or_default().games;
                    let learned = games.learn_verdict(
                        self.present.moment,
                        (party, side, serial),
                        Verdict { winner, by },
                    );
                    self.require_durable(answer, learned);
                }
                _ => {}
            }
        }
    }
}
