//! The servers' docket. The feed names every dissection that is owed, so there is little to track.
//!
//! The roots for an interval are worked out once, and then sent to each game that comes there.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::iter;
use std::sync::Arc;

use tollgate_protocol::{
    Act, AnswerNo, Duty, Event, GameNo, Interval, LogTime, Outcome, PartyKey, Refusal, Root, Scope,
    Status, Topics, Turn,
};

use super::outbox::{Outbox, SERVER_WINDOW};
use crate::{Docket, Line, PartyNo, Request};

/// The dissections that a set of servers owes.
pub struct Defence {
    parties: BTreeMap<PartyKey, PartyNo>,
    cases: BTreeMap<AnswerNo, Case>,
    outbox: Outbox<(LogTime, AnswerNo, Demand)>,
    requests: VecDeque<Request>,
    now: LogTime,
}

struct Case {
    server: PartyNo,
    /// Each with its deadline.
    owed: BTreeMap<Demand, LogTime>,
    /// Empty while they are being worked out.
    roots: BTreeMap<Interval, Option<Arc<[Root]>>>,
}

type Demand = (Interval, GameNo);

impl Defence {
    /// An empty docket for `servers`.
    pub fn new(servers: &[PartyKey]) -> Self {
        Self {
            parties: iter::zip(servers.iter().copied(), (0..).map(PartyNo)).collect(),
            cases: BTreeMap::new(),
            outbox: Outbox::new(servers.len()).with_window(SERVER_WINDOW),
            requests: VecDeque::new(),
            now: LogTime(0),
        }
    }

    fn owe(&mut self, server: PartyNo, answer: AnswerNo, demand: Demand, deadline: LogTime) {
        let new = || Case { server, owed: BTreeMap::new(), roots: BTreeMap::new() };
        let (case, (interval, game)) = (self.cases.entry(answer).or_insert_with(new), demand);
        if case.owed.insert(demand, deadline).is_some() {
            return;
        }
        match case.roots.entry(interval) {
            Entry::Occupied(roots) if roots.get().is_none() => {}
            Entry::Occupied(_) => self.outbox.push(server, self.now, (deadline, answer, demand)),
            Entry::Vacant(entry) => {
                entry.insert(None);
                // A dissection names its interval, so the round makes no difference to it.
                let (round, turn, deadline) = (0, Turn::Dissect, Some(deadline));
                let duty = Duty { answer, game, interval, round, turn, deadline };
                self.requests.push_back(Request::Respond(Line::default(), duty));
            }
        }
    }

    fn close(&mut self, answer: AnswerNo, status: Option<Status>) {
        self.cases.remove(&answer);
        self.requests.push_back(Request::Close(answer, status));
    }
}

impl Docket for Defence {
    fn topics(&self) -> Topics {
        Topics { servers: self.parties.keys().copied().collect(), ..Topics::default() }
    }

    fn handle_gap(&mut self, now: LogTime) {
        self.handle_time(now);
        // The end of these may have been in the gap, and then nothing else would ever close them.
        let idle = self.cases.extract_if(.., |_, case| case.owed.is_empty());
        self.requests.extend(idle.map(|(answer, _)| Request::Close(answer, None)));
        let reread = |&party| Request::Reread(party, Scope::From(AnswerNo(0)));
        self.requests.extend(self.parties.values().map(reread));
    }

    fn handle_time(&mut self, now: LogTime) {
        self.now = self.now.max(now);
        self.outbox.handle_time(self.now);
    }

    fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Demanded { answer, server, game, interval, deadline, .. } => {
                if let Some(&server) = self.parties.get(&server) {
                    self.owe(server, answer, (interval, game), deadline);
                }
            }
            // A game that waits for a dissection cannot be lost, so none is owed on a cleared answer.
            Event::Cleared { answer, .. } => self.close(answer, None),
            Event::Settled { answer, status, .. } => self.close(answer, Some(status)),
            _ => {}
        }
    }

    fn handle_duties(&mut self, party: PartyNo, _: &Scope, duties: Vec<Duty>) {
        for duty in duties {
            if let (Turn::Dissect, Some(deadline)) = (duty.turn, duty.deadline) {
                self.owe(party, duty.answer, (duty.interval, duty.game), deadline);
            }
        }
    }

    fn handle_move(&mut self, _: Line, interval: Interval, act: Act) {
        let Act::Dissect { answer, roots, .. } = act else { return };
        let Some(case) = self.cases.get_mut(&answer) else { return };
        case.roots.insert(interval, Some(roots));
        let waiting = case.owed.range((interval, GameNo(0))..=(interval, GameNo(u32::MAX)));
        for (&demand, &deadline) in waiting {
            self.outbox.push(case.server, self.now, (deadline, answer, demand));
        }
    }

    fn handle_outcome(&mut self, party: PartyNo, act: Act, outcome: Outcome) {
        self.outbox.handle_return(party);
        let Act::Dissect { answer, game, interval, .. } = act else { return };
        let Some(case) = self.cases.get_mut(&answer) else { return };
        let Entry::Occupied(owed) = case.owed.entry((interval, game)) else { return };
        match outcome {
            // A dissection that was sent twice finds that its game has moved on.
            Ok(_) | Err(Refusal::Repeated | Refusal::OutOfTurn) => {}
            Err(Refusal::Busy { retry_after_ms }) => {
                let key = (*owed.get(), answer, *owed.key());
                return self.outbox.push(party, self.now.after(retry_after_ms.into()), key);
            }
            Err(Refusal::Settled(status)) => return self.close(answer, Some(status)),
            Err(refusal) => self.requests.push_back(Request::Report(party, answer, refusal)),
        }
        owed.remove();
    }

    fn poll_request(&mut self) -> Option<Request> {
        self.requests.pop_front()
    }

    fn poll_acts(&mut self) -> Option<(PartyNo, Vec<Act>)> {
        self.outbox.poll(|_, (_, answer, (interval, game)), acts| {
            let roots = self.cases.get(&answer).and_then(|case| case.roots.get(&interval)?.clone());
            acts.extend(roots.map(|roots| Act::Dissect { answer, game, interval, roots }));
        })
    }

    fn open_answers(&self) -> usize {
        self.cases.len()
    }
}
