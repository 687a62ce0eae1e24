//! The challengers' docket.
//!
//! The feed brings each game its own dissections, so the judge need be asked only after a gap.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter;
use std::sync::Arc;

use tollgate_protocol::{
    Act, AnswerNo, Course, Done, Duty, Event, GameNo, Interval, Lengths, LogTime, Outcome,
    PartyKey, Refusal, Root, Scope, Settings, Status, Topics, Turn,
};
use tollgate_vm::Graph;

use super::case::{Case, Question, Seat, SeatState};
use super::outbox::Outbox;
use crate::{Docket, Line, PartyNo, Request, Strategy};

/// The games of a set of challengers on one model.
pub struct Prosecution {
    keys: Vec<PartyKey>,
    parties: BTreeMap<PartyKey, PartyNo>,
    cases: BTreeMap<AnswerNo, Case>,
    /// Windows close in the order of the answers. Challenges have an outbox of their own, so that
    /// neither they nor moves can crowd the other out.
    challenges: Outbox<AnswerNo>,
    clerk: Clerk,
    /// Games to ask the judge about.
    doubts: BTreeMap<PartyNo, Vec<AnswerNo>>,
    /// When to look once more for games that we know nothing of.
    second_look_at: Option<LogTime>,
}

/// All that the cases share.
struct Clerk {
    graph: Graph,
    settings: Settings,
    strategy: Arc<dyn Strategy>,
    /// By when the move fell due.
    moves: Outbox<(LogTime, AnswerNo)>,
    alarms: BTreeSet<(LogTime, AnswerNo)>,
    requests: VecDeque<Request>,
    now: LogTime,
}

/// An interval, its round, and its dissection unless it is a single step.
type Position = (Interval, u8, Option<Arc<[Root]>>);

impl Clerk {
    fn pose(&mut self, (answer, case): (AnswerNo, &mut Case), line: Line, at: Position) -> usize {
        let (interval, round, roots) = at;
        let is_same = |it: &Question| (it.line, it.interval, &it.roots) == (line, interval, &roots);
        case.questions.iter().rposition(is_same).unwrap_or_else(|| {
            let question = Question { line, interval, round, roots, act: None };
            if case.undecided(line, interval).is_none() {
                self.ask(answer, &question);
            }
            case.questions.push(question);
            case.questions.len() - 1
        })
    }

    fn ask(&mut self, answer: AnswerNo, question: &Question) {
        let Question { line, interval, round, .. } = *question;
        let turn = question.roots.clone().map_or(Turn::Prove, Turn::Pick);
        // The feed does not say when a pick is due. The guess serves only to order the work.
        let deadline = Some(self.now.after(self.settings.response_window_ms));
        let duty = Duty { answer, game: GameNo::default(), interval, round, turn, deadline };
        self.requests.push_back(Request::Respond(line, duty));
    }

    /// Where a question's pick leads.
    fn after(&self, question: &Question) -> Option<Interval> {
        let Some((Act::Pick { segment, .. }, _)) = question.act else { return None };
        Course::new(&self.graph, self.settings.arity).segment(question.interval, segment)
    }

    fn ever_holds(&self) -> bool {
        self.strategy.stagger_ms(1, self.settings.response_window_ms) > 0
    }

    /// Moves the front along the true line, as far as any game is known to have gone.
    fn follow_front(&mut self, (answer, case): (AnswerNo, &mut Case)) {
        while let Some(front) = case.front.map(|front| &case.questions[front])
            && let Some(next) = self.after(front)
        {
            let (round, heard) = (front.round + 1, case.overheard.get(&next).cloned());
            case.awaits_server = heard == Some(None);
            let roots = heard.flatten();
            if roots.is_none() && next.lone_step().is_none() {
                break;
            }
            case.front = Some(self.pose((answer, case), Line::default(), (next, round, roots)));
        }
    }

    fn owe(
        &mut self,
        (answer, case): (AnswerNo, &mut Case),
        seat: usize,
        at: Position,
        ahead: u32,
    ) {
        let (round, line) = (at.1, case.seats[seat].line);
        let question = self.pose((answer, case), line, at);
        if self.ever_holds() && case.front.is_none_or(|front| case.questions[front].round < round) {
            (case.front, case.awaits_server) = (Some(question), false);
            self.follow_front((answer, case));
        }
        let state = SeatState::Owing(question, self.now);
        case.seats[seat] = Seat { round, ahead, state, ..case.seats[seat] };
        self.consider((answer, case), seat);
    }

    fn marshal(&mut self, (answer, case): (AnswerNo, &mut Case)) {
        (0..case.seats.len()).for_each(|seat| self.consider((answer, case), seat));
    }

    fn consider(&mut self, (answer, case): (AnswerNo, &mut Case), index: usize) {
        let seat = case.seats[index];
        if let SeatState::Owing(question, since) = seat.state
            && case.questions[question].act.is_some()
            && !self.holds((answer, case), seat, since)
        {
            case.seats[index].state = SeatState::Queued(question, since);
            self.moves.push(seat.party, self.now, (since, answer));
        }
    }

    /// Whether a seat stays behind for now. If so, its case is looked at again in time.
    fn holds(&mut self, (answer, case): (AnswerNo, &mut Case), seat: Seat, since: LogTime) -> bool {
        let window_ms = self.settings.response_window_ms;
        let until =
            case.holds_until(since, self.strategy.stagger_ms(seat.ahead, window_ms), window_ms);
        if until > self.now && case.alarm.is_none_or(|alarm| until < alarm) {
            case.alarm.replace(until).inspect(|&later| _ = self.alarms.remove(&(later, answer)));
            self.alarms.insert((until, answer));
        }
        until > self.now
    }

    fn poll_moves(&mut self, cases: &mut BTreeMap<AnswerNo, Case>) -> Option<(PartyNo, Vec<Act>)> {
        self.moves.poll(|party, (_, answer), acts| {
            let Some(case) = cases.get_mut(&answer) else { return };
            let Ok(seat) = case.seat(party) else { return };
            let SeatState::Queued(question, _) = case.seats[seat].state else { return };
            case.seats[seat].state = SeatState::Moving(question);
            acts.extend(case.questions[question].act.as_ref().map(|(act, _)| act.clone()));
        })
    }
}

impl Prosecution {
    /// An empty docket for `challengers`.
    pub fn new(
        challengers: &[PartyKey],
        graph: Graph,
        settings: Settings,
        strategy: Arc<dyn Strategy>,
    ) -> Self {
        let (moves, alarms) = (Outbox::new(challengers.len()), BTreeSet::new());
        let (requests, now) = (VecDeque::new(), LogTime(0));
        Self {
            keys: challengers.to_vec(),
            parties: iter::zip(challengers.iter().copied(), (0..).map(PartyNo)).collect(),
            cases: BTreeMap::new(),
            challenges: Outbox::new(challengers.len()),
            clerk: Clerk { graph, settings, strategy, moves, alarms, requests, now },
            doubts: BTreeMap::new(),
            second_look_at: None,
        }
    }

    /// Has each of `parties` challenge an answer, and keep trying while its window is open.
    pub fn challenge(&mut self, answer: AnswerNo, _: Lengths, parties: &[PartyNo]) {
        for &party in parties {
            if self.admit(party, answer, SeatState::Challenging).is_err() {
                self.challenges.push(party, self.clerk.now, answer);
            }
        }
    }

    /// The index of the party's seat: the one that it had, or else a new one.
    fn admit(
        &mut self,
        party: PartyNo,
        answer: AnswerNo,
        state: SeatState,
    ) -> Result<usize, usize> {
        let case = self.cases.entry(answer).or_default();
        case.seat(party).inspect_err(|&index| {
            let line = self.clerk.strategy.line(self.keys[party.index()], answer);
            case.seats.insert(index, Seat { party, line, round: 0, ahead: 0, state });
        })
    }

    /// The judge has said that a party owes a move. That may be old news.
    fn prompt(&mut self, party: PartyNo, answer: AnswerNo, at: Position, ahead: Option<u32>) {
        let (Ok(index) | Err(index)) = self.admit(party, answer, SeatState::Waiting);
        let case = self.cases.entry(answer).or_default();
        let seat = case.seats[index];
        let is_idle = matches!(seat.state, SeatState::Challenging | SeatState::Waiting);
        if seat.round < at.1 || (seat.round == at.1 && is_idle) {
            // A query does not say who was first, so our own seats line up in order.
            self.clerk.owe((answer, case), index, at, ahead.unwrap_or(index as u32));
        }
    }

    fn leave(&mut self, party: PartyNo, answer: AnswerNo) {
        let Entry::Occupied(mut case) = self.cases.entry(answer) else { return };
        case.get_mut().seats.retain(|seat| seat.party != party);
        if case.get().seats.is_empty() {
            self.close(answer, None);
        }
    }

    fn close(&mut self, answer: AnswerNo, status: Option<Status>) {
        self.cases.remove(&answer);
        self.clerk.requests.push_back(Request::Close(answer, status));
    }

    fn look_for_games(&mut self) {
        let reread = |&party| Request::Reread(party, Scope::From(AnswerNo(0)));
        self.clerk.requests.extend(self.parties.values().map(reread));
    }

    /// The first game to reach an interval has demanded its dissection, or has had it.
    fn overhear(&mut self, answer: AnswerNo, interval: Interval, roots: Option<Arc<[Root]>>) {
        if let Some(case) = self.cases.get_mut(&answer).filter(|_| self.clerk.ever_holds()) {
            case.overheard.insert(interval, roots);
            self.clerk.follow_front((answer, case));
        }
    }

    fn handle_challenged(&mut self, party: PartyNo, answer: AnswerNo, outcome: Outcome) {
        let (clerk, Some(case)) = (&mut self.clerk, self.cases.get_mut(&answer)) else { return };
        let Ok(index) = case.seat(party) else { return };
        let seat @ Seat { state: SeatState::Challenging, .. } = &mut case.seats[index] else {
            return;
        };
        match outcome {
            Ok(_) => seat.state = SeatState::Waiting,
            Err(Refusal::Repeated) => {
                seat.state = SeatState::Waiting;
                self.doubts.entry(party).or_default().push(answer);
            }
            Err(Refusal::Busy { retry_after_ms }) => {
                self.challenges.push(party, clerk.now.after(retry_after_ms.into()), answer);
            }
            // Stake comes back as other games end.
            Err(refusal @ (Refusal::Unfunded { .. } | Refusal::NotBonded { .. })) => {
                let soon = clerk.now.after(clerk.settings.response_window_ms / 16);
                self.challenges.push(party, soon, answer);
                clerk.requests.push_back(Request::Report(party, answer, refusal));
            }
            Err(refusal) => {
                clerk.requests.push_back(Request::Report(party, answer, refusal));
                self.leave(party, answer);
            }
        }
    }

    fn handle_moved(&mut self, party: PartyNo, answer: AnswerNo, act: &Act, outcome: Outcome) {
        let (clerk, Some(case)) = (&mut self.clerk, self.cases.get_mut(&answer)) else { return };
        let Ok(index) = case.seat(party) else { return };
        let seat = &mut case.seats[index];
        let SeatState::Moving(number) = seat.state else { return };
        let question = &case.questions[number];
        // The next dissection may have overtaken this outcome.
        if question.act.as_ref().is_none_or(|(sent, _)| sent != act) {
            return;
        }
        seat.state = SeatState::Waiting;
        match outcome {
            done @ (Ok(_) | Err(Refusal::Repeated)) => {
                seat.round += 1;
                let ahead = if let Ok(Done::Arrived { ahead }) = done { ahead } else { seat.ahead };
                if let Some(step) = clerk.after(question).filter(|next| next.lone_step().is_some())
                {
                    let step = (step, seat.round, None);
                    clerk.owe((answer, case), index, step, ahead);
                }
            }
            Err(Refusal::Busy { retry_after_ms }) => {
                seat.state = SeatState::Queued(number, clerk.now);
                clerk.moves.push(
                    party,
                    clerk.now.after(retry_after_ms.into()),
                    (clerk.now, answer),
                );
            }
            Err(Refusal::GameOver) => self.leave(party, answer),
            Err(refusal) => {
                self.doubts.entry(party).or_default().push(answer);
                clerk.requests.push_back(Request::Report(party, answer, refusal));
            }
        }
    }
}

impl Docket for Prosecution {
    fn topics(&self) -> Topics {
        Topics {
            games: true,
            challengers: self.keys.iter().copied().collect(),
            ..Topics::default()
        }
    }

    fn handle_gap(&mut self, now: LogTime) {
        for (&answer, case) in &mut self.cases {
            // What the server owed, it may have paid in the gap.
            (case.awaits_server, case.overheard) = Default::default();
            self.clerk.marshal((answer, case));
            for seat in case.seats.iter().filter(|seat| seat.state != SeatState::Challenging) {
                self.doubts.entry(seat.party).or_default().push(answer);
            }
        }
        self.handle_time(now);
        self.look_for_games();
        // A challenge that we sent before a crash may still be on its way to the log.
        self.second_look_at = Some(now.after(self.clerk.settings.response_window_ms / 4));
    }

    fn handle_time(&mut self, now: LogTime) {
        let (now, clerk) = (self.clerk.now.max(now), &mut self.clerk);
        clerk.now = now;
        clerk.moves.handle_time(now);
        self.challenges.handle_time(now);
        while let Some(&(at, answer)) = clerk.alarms.first().filter(|(at, _)| *at <= now) {
            clerk.alarms.remove(&(at, answer));
            if let Some(case) = self.cases.get_mut(&answer) {
                case.alarm = None;
                clerk.marshal((answer, case));
            }
        }
        let reread = |(party, answers)| Request::Reread(party, Scope::Only(answers));
        clerk.requests.extend(std::mem::take(&mut self.doubts).into_iter().map(reread));
        if self.second_look_at.take_if(|at| *at <= now).is_some() {
            self.look_for_games();
        }
    }

    fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Dissected { answer, challenger, interval, round, ahead, ref roots } => {
                if ahead == 0 {
                    self.overhear(answer, interval, Some(roots.clone()));
                }
                if let Some(&party) = self.parties.get(&challenger) {
                    self.prompt(party, answer, (interval, round, Some(roots.clone())), Some(ahead));
                }
            }
            Event::Dismissed { answer, challenger, .. } => {
                if let Some(&party) = self.parties.get(&challenger) {
                    self.leave(party, answer);
                }
            }
            Event::Settled { answer, status, .. } => self.close(answer, Some(status)),
            Event::Demanded { answer, interval, .. } => self.overhear(answer, interval, None),
            Event::Claimed(_) | Event::Cleared { .. } => {}
        }
    }

    fn handle_duties(&mut self, party: PartyNo, scope: &Scope, mut duties: Vec<Duty>) {
        duties.retain(|duty| duty.turn != Turn::Dissect);
        // These were asked about because the games had begun, so those with no duty have ended.
        if let Scope::Only(asked) = scope {
            let open: BTreeSet<_> = duties.iter().map(|duty| duty.answer).collect();
            for answer in asked.iter().filter(|answer| !open.contains(answer)) {
                self.leave(party, *answer);
            }
        }
        for Duty { answer, interval, round, turn, .. } in duties {
            match turn {
                Turn::Pick(roots) => {
                    self.prompt(party, answer, (interval, round, Some(roots)), None)
                }
                Turn::Prove => self.prompt(party, answer, (interval, round, None), None),
                Turn::Wait | Turn::Dissect => {}
            }
        }
    }

    fn handle_move(&mut self, line: Line, interval: Interval, act: Act) {
        if let Some(answer) = act.answer()
            && let Some(case) = self.cases.get_mut(&answer)
            && let Some(question) = case.undecided(line, interval)
        {
            case.questions[question].act = Some((act, self.clerk.now));
            if let Some(other_story) = case.undecided(line, interval) {
                self.clerk.ask(answer, &case.questions[other_story]);
            }
            self.clerk.follow_front((answer, case));
            self.clerk.marshal((answer, case));
        }
    }

    fn handle_outcome(&mut self, party: PartyNo, act: Act, outcome: Outcome) {
        let Some(answer) = act.answer() else { return };
        let is_challenge = matches!(act, Act::Challenge { .. });
        if is_challenge {
            self.challenges.handle_return(party);
        } else {
            self.clerk.moves.handle_return(party);
        }
        match outcome {
            Err(Refusal::Settled(status)) if self.cases.contains_key(&answer) => {
                self.close(answer, Some(status));
            }
            _ if is_challenge => self.handle_challenged(party, answer, outcome),
            _ => self.handle_moved(party, answer, &act, outcome),
        }
    }

    fn poll_request(&mut self) -> Option<Request> {
        self.clerk.requests.pop_front()
    }

    fn poll_acts(&mut self) -> Option<(PartyNo, Vec<Act>)> {
        self.clerk.poll_moves(&mut self.cases).or_else(|| {
            self.challenges.poll(|_, answer, acts| {
                acts.extend(self.cases.contains_key(&answer).then_some(Act::Challenge { answer }));
            })
        })
    }

    fn open_answers(&self) -> usize {
        self.cases.len()
    }
}
