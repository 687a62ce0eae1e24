//! What a run comes to. `testing/load/README.md` says what each figure means.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::Serialize;
use tollgate_protocol::{AuditStatus, MAX_TRANSACTION_BYTES};

use super::Run;
use super::figures::{Figure, Spread, Wait, longest_outage_s};
use super::freeze::PACE_SPAN;
use super::mirror::MirrorReport;
use super::monitor::JudgeReport;
use super::phases::Phases;
use super::readback::{Audits, Findings, Gains};
use super::tally::{Beat, Fight, Life, Tally};
use super::transfer::Transfers;
use super::violations::Broken;
use crate::clock::Moment;
use crate::control::{Ending, Purchased, Spent};
use crate::plan::{Share, Ticket};
use crate::site::Site;
use crate::workload::Storm;

/// The outcome of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Empty if every promise held.
    pub violations: Vec<String>,
    answers: Answers,
    games: u64,
    audits: Audits,
    gains: Gains,
    honest_forfeits: usize,
    wrong_verdicts: usize,
    verdict_s: Spread,
    refund_s: Spread,
    /// None if no watcher challenged.
    phases: Option<Phases>,
    after_first_move_s: Option<Figure>,
    clearing_s: Spread,
    receipt_ms: Spread,
    storm_receipt_ms: Spread,
    surge_receipt_ms: Spread,
    purchase_ms: Spread,
    first_token_ms: Spread,
    paid: u64,
    delivered: usize,
    fresh_tokens: u64,
    watcher_received_bytes: u64,
    reconnect_s: Spread,
    longest_outage_s: Figure,
    longest_freeze_s: Figure,
    least_pace: Option<Figure>,
    transfers: Transfers,
    judge: JudgeReport,
    /// None if the replicas are not the driver's.
    mirror: Option<MirrorReport>,
    replicas_pinned: bool,
    party_cpu_s: Figure,
    replays: u64,
    shares: BTreeMap<String, Spent>,
    zero_unix_s: f64,
    run_s: Figure,
    timeline: Vec<Beat>,
}

#[derive(Clone, Debug, Serialize)]
struct Answers {
    acknowledged: usize,
    refused: u64,
    wrong: usize,
    caught_at_purchase: usize,
    overturned: u64,
    r#final: u64,
    backlog: u64,
    read_back: u64,
}

impl Run {
    pub(super) fn report(
        &self,
        zero: Moment,
        ended: Moment,
        judge: JudgeReport,
        mirror: Option<MirrorReport>,
        findings: Findings,
    ) -> Report {
        let freeze_s = self.monitor.lock().clock.longest_freeze_s(zero, ended);
        let least_pace = self.monitor.lock().clock.least_pace(zero, ended);
        let most_s = self.plan.workload.max_freeze().as_secs_f64();
        let mut tally = self.tally.lock();
        if freeze_s > most_s {
            let what = format!("log time took {freeze_s:.1} s to gain one, and may take {most_s}");
            tally.violations.add(Broken::Freeze, what);
        }
        if let Some(what) = self.plan.workload.min_pace.and_then(|it| miss_of_pace(least_pace, it))
        {
            tally.violations.add(Broken::Pace, what);
        }
        let missing = self.unfinished_purchases(&tally, zero, ended);
        note_violations(&mut tally, &judge, missing.len());
        let tally = &*tally;

        let ordinary =
            || tally.purchases.values().filter(|it| matches!(it.ticket, Ticket::Ordinary(_)));
        let receipts: Vec<_> =
            ordinary().map(|it| receipt(tally, it)).chain(missing.iter().copied()).collect();
        let storms = self.storm_spans(tally, zero);
        let in_storm = receipts.iter().filter(|it| storms.iter().any(|storm| it.overlaps(*storm)));
        let purchases = ordinary().map(whole).chain(missing.iter().copied());
        let contested = tally.purchases.values().filter(|it| tally.stubs.contains_key(&it.id));
        let contested = contested.filter(|it| !matches!(it.ticket, Ticket::Ordinary(_)));
        let others = receipts.iter().chain(tally.surge_receipts.values()).copied();
        let claims: Vec<_> = contested.map(|it| receipt(tally, it)).chain(others).collect();
        let (ms, fights) = (|wait: Wait| wait.seconds() * 1e3, || tally.fights.values());

        let shares = tally.spending();
        let players =
            || shares.iter().filter(|(share, _)| is_server_or_watcher(**share)).map(|it| it.1);
        let watchers = shares.iter().filter(|it| it.0.has_watchers());
        let first_tokens = ordinary()
            .filter_map(|it| it.first_token.map(|at| Wait { from: it.due, until: Some(at) }));
        let delivered =
            || tally.purchases.values().filter(|it| matches!(it.ending, Ending::Bought(_)));
        let made_up = tally.surge_receipts.keys().map(|&index| Ticket::Surge(index));
        let made_up = made_up.filter(|_| self.plan.workload.has_made_up_surge());
        let stored = delivered().map(|it| it.ticket).chain(made_up);
        let first_storm = storms.iter().map(|storm| storm.from).min();
        let wall_zero = SystemTime::now() - self.clock.now().since(zero);
        Report {
            violations: tally.violations.list(),
            answers: self.count_answers(tally, findings),
            games: findings.games,
            audits: findings.audits,
            gains: findings.gains,
            honest_forfeits: tally.violations.count(Broken::HonestForfeit),
            wrong_verdicts: tally.violations.count(Broken::WrongVerdict),
            verdict_s: Spread::of(
                fights().filter_map(|it| verdict(tally, it, zero)).map(Wait::seconds),
            ),
            refund_s: Spread::of(
                fights().filter_map(|it| refund(tally, it, zero)).map(Wait::seconds),
            ),
            phases: first_storm.and_then(|began| Phases::of(tally, zero, began)),
            after_first_move_s: tally.released.map(|from| {
                let waits = storms.iter().map(|storm| Wait { from, ..*storm }.seconds());
                Figure(waits.fold(0.0, f64::max))
            }),
            clearing_s: Spread::of(fights().filter_map(|it| clearing(it, zero)).map(Wait::seconds)),
            receipt_ms: Spread::of(receipts.iter().copied().map(ms)),
            storm_receipt_ms: Spread::of(in_storm.copied().map(ms)),
            surge_receipt_ms: Spread::of(tally.surge_receipts.values().copied().map(ms)),
            purchase_ms: Spread::of(purchases.map(ms)),
            first_token_ms: Spread::of(first_tokens.map(ms)),
            paid: self.count_paid(tally, findings.claimed),
            delivered: delivered().count(),
            fresh_tokens: stored.map(|ticket| self.plan.fresh_tokens(ticket)).sum(),
            watcher_received_bytes: watchers.map(|it| it.1.received_bytes).max().unwrap_or(0),
            reconnect_s: Spread::of(self.reconnections(tally, zero, ended).map(Wait::seconds)),
            longest_outage_s: Figure(longest_outage_s(&claims)),
            longest_freeze_s: Figure(freeze_s),
            least_pace: least_pace.map(Figure),
            transfers: tally.transfers,
            judge,
            mirror,
            replicas_pinned: self.site.lock().as_ref().is_some_and(Site::has_pinned_replicas),
            party_cpu_s: Figure(players().map(|spent| spent.cpu_s).sum()),
            replays: players().map(|spent| spent.replays).sum(),
            shares: shares.iter().map(|(share, spent)| (share.to_string(), *spent)).collect(),
            zero_unix_s: wall_zero.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64(),
            run_s: Figure(ended.since(zero).as_secs_f64()),
            timeline: tally.timeline.clone(),
        }
    }

    /// The claims that purchases led to, but for the lies that their users rejected.
    fn count_paid(&self, tally: &Tally, claimed: u64) -> u64 {
        let rejected =
            tally.purchases.values().filter(|it| matches!(it.ending, Ending::Rejected(_)));
        let rejected = rejected.filter(|it| tally.stubs.contains_key(&it.id)).count();
        let others = self.plan.workload.backlog + (tally.surge_receipts.len() + rejected) as u64;
        claimed.saturating_sub(others)
    }

    fn count_answers(&self, tally: &Tally, findings: Findings) -> Answers {
        let fights = || tally.fights.values();
        let refused_outright = tally.filings.values().filter(|filed| filed.stub.is_none()).count();
        let told_to_wait: u64 = tally.lives.iter().map(|life| life.spent.busy_claims).sum();
        Answers {
            acknowledged: tally.acknowledged.len(),
            refused: refused_outright as u64 + told_to_wait,
            wrong: fights().filter(|fight| fight.contest.cheat.is_some()).count(),
            caught_at_purchase: fights().filter(|it| is_caught_at_purchase(tally, it)).count(),
            overturned: findings.overturned,
            r#final: findings.finals,
            backlog: self.plan.workload.backlog,
            read_back: tally.read_back,
        }
    }

    /// The ordinary purchases that fell due and of which no more was heard.
    fn unfinished_purchases(&self, tally: &Tally, zero: Moment, ended: Moment) -> Vec<Wait> {
        if tally.done_buying == self.split.users.get() {
            return vec![];
        }
        let settled =
            self.storm_spans(tally, zero).iter().map(|storm| storm.until.unwrap_or(ended)).max();
        let until = ended.min(settled.unwrap_or(zero).max(zero + self.plan.workload.steps_end()));
        let due = self.plan.arrivals().take_while(|(_, offset)| zero + *offset < until);
        let unheard = due.filter(|(ticket, _)| !tally.purchases.contains_key(ticket));
        unheard.map(|(_, offset)| Wait { from: zero + offset, until: None }).collect()
    }

    /// Each time that a share was without the judge, from when there was one to go back to.
    fn reconnections(
        &self,
        tally: &Tally,
        zero: Moment,
        ended: Moment,
    ) -> impl Iterator<Item = Wait> {
        let revivals = self.monitor.lock().revivals.clone();
        // A process that a fault has ended never says that it is back.
        let counts = move |life: &Life, wait: &Wait| {
            (zero..ended).contains(&wait.from) && (wait.until.is_some() || life.heard >= ended)
        };
        let waits = tally
            .lives
            .iter()
            .flat_map(move |life| life.cutoffs.iter().filter(move |it| counts(life, it)));
        waits.map(move |&Wait { from, until }| {
            let revived = revivals.iter().rfind(|at| until.is_none_or(|until| **at <= until));
            Wait { from: revived.map_or(from, |at| from.max(*at)), until }
        })
    }

    /// Each storm, from its first challenge until it was settled.
    fn storm_spans(&self, tally: &Tally, zero: Moment) -> Vec<Wait> {
        let span = |(index, storm): (u32, &Storm)| {
            let lag =
                if storm.false_challengers == 0 { storm.honest_lag_s } else { Default::default() };
            let from = zero + storm.challenge_s.0.0 + lag.0;
            let mut fights = tally.fights.values().filter(|fight| fight.contest.storm == index);
            let later =
                |last: Moment, it: &Fight| Some(last.max(tally.settled_at(it.contest.ticket)?));
            Wait { from, until: fights.try_fold(from, later) }
        };
        (0..).zip(&self.plan.workload.storms).map(span).collect()
    }
}

/// Says how a run has missed its `floor`. One that is too short to have a pace has not shown that it keeps one.
fn miss_of_pace(least_pace: Option<f64>, floor: f64) -> Option<String> {
    match least_pace {
        Some(pace) if pace >= floor => None,
        Some(pace) => Some(format!(
            "log time kept {pace} of its pace for {PACE_SPAN:?}, and must keep {floor}"
        )),
        None => Some(format!("`min_pace` needs a run in which the judge serves for {PACE_SPAN:?}")),
    }
}

fn note_violations(tally: &mut Tally, judge: &JudgeReport, unfinished_purchases: usize) {
    let last_words = super::awaited::last_words(tally);
    let Tally { purchases, fights, violations, .. } = tally;
    for Purchased { ticket, id, ending, .. } in purchases.values() {
        let is_wrong = fights.get(ticket).is_some_and(|fight| fight.contest.cheat.is_some());
        match ending {
            Ending::Rejected(_) if is_wrong => {}
            Ending::Rejected(why) | Ending::Unserved(why) => {
                violations.add(Broken::Purchase, format!("answer {id} was not delivered: {why}"));
            }
            Ending::Bought(_) => {}
        }
    }
    if unfinished_purchases > 0 {
        violations.add(Broken::Unfinished, format!("{unfinished_purchases} purchases never ended"));
    }
    last_words.into_iter().for_each(|what| violations.add(Broken::Unfinished, what));
    if judge.largest_check_bytes > MAX_TRANSACTION_BYTES as u64 {
        violations.add(Broken::Check, format!("one took up {} bytes", judge.largest_check_bytes));
    }
    judge.timing.violations().into_iter().for_each(|what| violations.add(Broken::Check, what));
}

/// A purchase, from falling due until the user had checked the receipt.
fn whole(purchase: &Purchased) -> Wait {
    let is_bought = matches!(purchase.ending, Ending::Bought(_));
    Wait { from: purchase.due, until: is_bought.then_some(purchase.ended) }
}

/// If the server was killed before it could tell, the whole purchase stands in for its claim.
fn receipt(tally: &Tally, purchase: &Purchased) -> Wait {
    match tally.filings.get(&purchase.id).filter(|filed| filed.stub.is_some()) {
        Some(filed) => Wait { from: filed.ready, until: Some(filed.answered) },
        None => whole(purchase),
    }
}

fn is_caught_at_purchase(tally: &Tally, Fight { contest, .. }: &Fight) -> bool {
    let ending = tally.purchases.get(&contest.ticket).map(|purchase| &purchase.ending);
    contest.cheat.is_some() && matches!(ending, Some(Ending::Rejected(_)))
}

fn verdict(tally: &Tally, fight: &Fight, zero: Moment) -> Option<Wait> {
    let told = fight.verdict.and_then(|(at, is_overturned)| is_overturned.then_some(at));
    // An auditor that was restarted in mid-game tells the driver nothing.
    let failed = fight.audited.and_then(|(at, how)| (how == AuditStatus::Failed).then_some(at));
    let due =
        (!fight.contest.watchers.is_empty()).then(|| zero + fight.contest.honest_challenges_at);
    let from = due.into_iter().chain(fight.drawn).min()?;
    (!is_caught_at_purchase(tally, fight)).then_some(Wait { from, until: told.or(failed) })
}

/// The verdict refunds a user whom no challenger has, and stands in if the user's feed had a gap.
fn refund(tally: &Tally, fight: &Fight, zero: Moment) -> Option<Wait> {
    let Wait { from, until } = verdict(tally, fight, zero)?;
    Some(Wait { from, until: until.into_iter().chain(fight.refunded).min() })
}

fn clearing(Fight { contest, cleared, .. }: &Fight, zero: Moment) -> Option<Wait> {
    let counts = contest.cheat.is_none() && !contest.false_plays.is_empty();
    counts.then_some(Wait { from: zero + contest.false_challenges_at, until: *cleared })
}

fn is_server_or_watcher(share: Share) -> bool {
    !matches!(share, Share::Users(_) | Share::Challengers(_) | Share::Accomplices(_))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { games, replays, party_cpu_s: Figure(party_cpu_s), .. } = self;
        let Answers { acknowledged, refused, wrong, overturned, r#final: paid, .. } = self.answers;
        writeln!(
            f,
            "answers            {acknowledged} acknowledged, {refused} refusals, {paid} final"
        )?;
        writeln!(f, "disputes           {wrong} wrong, {overturned} overturned, {games} games")?;
        if let Audits { drawn: drawn @ 1.., passed, wrong, overturned } = self.audits {
            let lies = format!("{wrong} wrong, {overturned} overturned");
            writeln!(f, "audits             {drawn} drawn, {passed} passed, {lies}")?;
            let Gains { watchers, cheaters } = self.gains;
            writeln!(f, "gains, credits     watchers {watchers}, cheaters {cheaters}")?;
        }
        writeln!(f, "verdict, s         {}", self.verdict_s)?;
        if let Some(Figure(seconds)) = self.after_first_move_s {
            writeln!(f, "  after first move {seconds:.2}")?;
        }
        if let Some(phases) = &self.phases {
            write!(f, "{phases}")?;
        }
        writeln!(f, "refund, s          {}", self.refund_s)?;
        writeln!(f, "clearing, s        {}", self.clearing_s)?;
        writeln!(f, "receipt, ms        {}", self.receipt_ms)?;
        writeln!(f, "  in a storm       {}", self.storm_receipt_ms)?;
        if self.surge_receipt_ms.count > 0 {
            writeln!(f, "  of the surge     {}", self.surge_receipt_ms)?;
        }
        writeln!(f, "first token, ms    {}", self.first_token_ms)?;
        writeln!(f, "whole purchase, ms {}", self.purchase_ms)?;
        writeln!(f, "purchases          {} paid, {} delivered", self.paid, self.delivered)?;
        writeln!(f, "reconnection, s    {}", self.reconnect_s)?;
        writeln!(f, "longest outage     {:.2} s", self.longest_outage_s.0)?;
        writeln!(f, "longest freeze     {:.2} s", self.longest_freeze_s.0)?;
        if let Some(Figure(pace)) = self.least_pace {
            writeln!(f, "least pace         {pace:.2}")?;
        }
        if let Transfers { tried: tried @ 1.., moved } = self.transfers {
            writeln!(f, "transfers          {moved} of {tried} moved the lead")?;
        }
        if let Some(mirror) = &self.mirror {
            writeln!(f, "mirror             {mirror}")?;
        }
        writeln!(f, "largest check      {} bytes", self.judge.largest_check_bytes)?;
        write!(f, "{}", self.judge.timing)?;
        write!(f, "worst replica      {:.1} s of CPU", self.judge.cpu_s)?;
        if let Some(cores) = self.judge.idle_cores {
            write!(f, ", {cores:.3} cores while idle")?;
        }
        writeln!(
            f,
            "{}",
            self.judge.peak_rss_mib.map(|mib| format!(", {mib:.0} MiB")).unwrap_or_default()
        )?;
        writeln!(f, "parties            {party_cpu_s:.1} s of CPU, {replays} replays")?;
        match &self.violations[..] {
            [] => write!(f, "every promise held"),
            violations => write!(f, "violations\n  {}", violations.join("\n  ")),
        }
    }
}

#[test]
fn a_floor_fails_a_run_that_is_slower_or_too_short_to_tell() {
    let misses = [Some(1.0), Some(0.95), Some(0.949), None].map(|it| miss_of_pace(it, 0.95));
    assert_eq!(misses.map(|it| it.is_some()), [false, false, true, true]);
}
