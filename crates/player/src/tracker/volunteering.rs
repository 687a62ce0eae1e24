//! Defending the right answers of a server that is late.
//!
//! The judge says so when the server has the time of one replay, half an allowance and half a window left. A
//! watcher draws a delay of up to half of the last two, so that a cheater that is a little late makes only a few
//! replay. It volunteers whoever else has, since the others may be the challenger's accomplices.
//!
//! A standby replays the answer at once. It may have all of its server's answers to replay, and it risks no
//! bond, so it waits only a moment for the result. Its deadlines then give it the time that the server had.
//!
//! An orphan is dropped only if it is wrong, or once the judge says that nobody can enrol for it any more.

use tollgate_protocol::{
    AnswerNo, AssertionNo, LateServer, LogTime, Outcome, Refusal, Retry, Side, Transaction,
};

use super::request::{PartyNo, Request};
use super::state::{GameTracker, Orphan, Role};

/// A crowd volunteers with its first key. More would add bonds, and no safety.
const VOLUNTEER: PartyNo = PartyNo(0);

impl GameTracker {
    /// A page of the judge's reply to a [`Request::ListLateServers`](crate::Request::ListLateServers).
    /// That does not say since when, so the replays start at once.
    pub fn handle_page_of_late_servers(&mut self, gaps: u64, listed: Vec<LateServer>) {
        // It may list contests that have ended in a later gap, after which the judge was asked again.
        if gaps >= self.gaps {
            listed.into_iter().for_each(|late| self.adopt(late, false));
        }
    }

    /// The last [page](Self::handle_page_of_late_servers) of that reply.
    pub fn handle_late_servers(&mut self, gaps: u64, listed: Vec<LateServer>) {
        self.handle_page_of_late_servers(gaps, listed);
        if gaps < self.gaps {
            return;
        }
        let ended = self.orphans.extract_if(.., |_, orphan| orphan.is_in_doubt);
        for (answer, _) in Vec::from_iter(ended) {
            self.forget_replay(answer);
        }
        self.knows_late_servers = true;
    }

    /// For each call for volunteers before this time, it has enrolled or has found that it should not. A seat
    /// must not report past it, since that lets those servers time out.
    pub fn answered_calls_before(&self) -> LogTime {
        if !self.volunteers() {
            return LogTime(u64::MAX);
        }
        let heard_until = if self.knows_late_servers { self.heard_until } else { LogTime(0) };
        self.orphans.values().filter_map(|it| it.unanswered_since).fold(heard_until, Ord::min)
    }

    /// An answer whose replay was asked for is of another model, so its call is for other watchers.
    pub fn handle_other_model(&mut self, answer: AnswerNo) {
        self.orphans.entry(answer).and_modify(|orphan| orphan.unanswered_since = None);
    }

    /// A server has newly named this standby. The judge did not list that server's games before.
    pub fn handle_naming(&mut self) {
        self.look_for_games();
    }

    pub(super) fn volunteers(&self) -> bool {
        !matches!(self.role, Role::Servers | Role::Watchers { lot: None })
    }

    pub(super) fn adopt(
        &mut self,
        LateServer { answer, server, contest }: LateServer,
        is_fresh: bool,
    ) {
        // A seat's report of the calls waits meanwhile, and with it other servers' timeouts.
        let most_ms = (self.params.late_warning_ms() / 2).min(self.params.challenge_window_ms / 4);
        let delay_ms = match &self.role {
            Role::Standby(servers) if servers.contains(&server) => 0,
            Role::Watchers { lot: Some(lot) } => draw(lot, answer) % most_ms.max(1),
            Role::Servers | Role::Standby(_) | Role::Watchers { lot: None } => return,
        };
        // After an absence the feed brings old news, so the delay counts from the feed's own time.
        let due_at = if is_fresh { self.heard_until.after(delay_ms) } else { self.now };
        if let Some(known) = self.orphans.get_mut(&answer).filter(|it| it.contest >= contest) {
            known.is_in_doubt = false;
            return;
        }
        let mut games = self.disputes.get(&answer).into_iter().flat_map(|it| it.games.iter());
        let is_challenged_by_us = games.any(|game| game.side == Side::Challenger);
        if !(is_challenged_by_us || self.has_stopped_challenging || self.settled.contains(answer)) {
            let since =
                if is_fresh || self.knows_late_servers { self.heard_until } else { LogTime(0) };
            self.orphans.insert(
                answer,
                Orphan {
                    contest,
                    unanswered_since: Some(since),
                    is_replaying: false,
                    is_right: false,
                    is_sent: false,
                    is_in_doubt: false,
                },
            );
            self.lots.insert((due_at, answer));
            if !is_fresh {
                // The deadline may be at hand. Only a standby's enrolment goes out before its replay.
                self.enrolments.push(VOLUNTEER, self.now, answer);
                self.replay_due_orphans();
            }
        }
    }

    pub(super) fn replay_due_orphans(&mut self) {
        while let Some(&(_, answer)) = self.lots.first().filter(|(at, _)| *at <= self.now) {
            self.lots.pop_first();
            if let Some(orphan) =
                self.orphans.get_mut(&answer).filter(|it| !it.is_replaying && !it.is_right)
            {
                orphan.is_replaying = true;
                if !self.is_watching() {
                    self.enrolments.push(VOLUNTEER, self.now.after(self.patience_ms()), answer);
                }
                if !self.is_replaying_audit(answer) {
                    self.ask_for_replay(answer, None);
                }
            }
        }
    }

    /// A replay has shown whether an answer is right.
    pub(super) fn orphan_replayed(&mut self, answer: AnswerNo, is_right: bool) {
        let Some(orphan) = self.orphans.get_mut(&answer) else { return };
        (orphan.is_replaying, orphan.is_right) = (false, is_right);
        if is_right {
            self.enrolments.push(VOLUNTEER, self.now, answer);
        } else {
            self.orphans.remove(&answer);
            self.forget_replay(answer);
        }
    }

    pub(super) fn poll_enrolments(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        let is_watching = self.is_watching();
        if self.parked.get(VOLUNTEER.index())?.is_shut {
            return None;
        }
        self.enrolments.poll(|_, answer, transactions| {
            let Some(orphan) = self.orphans.get_mut(&answer) else { return };
            if !orphan.is_sent && (orphan.is_right || !is_watching) {
                orphan.is_sent = true;
                let contest = orphan.contest;
                transactions.push(match is_watching {
                    true => Transaction::Defend { answer, contest },
                    false => Transaction::StandBy { answer, contest },
                });
            }
        })
    }

    pub(super) fn enrolled(
        &mut self,
        party: PartyNo,
        answer: AnswerNo,
        contest: AssertionNo,
        outcome: Outcome,
    ) {
        self.enrolments.handle_return(party);
        match self.orphans.get_mut(&answer) {
            Some(orphan) if orphan.contest == contest => {
                orphan.is_sent = matches!(outcome, Ok(_) | Err(Refusal::Repeated));
                orphan.unanswered_since.take_if(|_| orphan.is_sent);
            }
            // The server is late in a later contest, of which this says nothing.
            Some(_) => return,
            None => {}
        }
        match outcome {
            Ok(_) | Err(Refusal::Repeated) => {
                self.requests.push_back(Request::ReportEnrolment(answer));
                if !self.settled.contains(answer) {
                    self.open_game(party, answer, Side::Server);
                }
            }
            Err(Refusal::Settled(status)) => self.close(answer, Some(status)),
            Err(refusal) => match refusal.retry() {
                Retry::AfterMs(ms) => {
                    self.enrolments.push(party, self.now.after(ms.into()), answer)
                }
                Retry::Later => {
                    self.enrolments.push(party, self.now.after(self.patience_ms()), answer);
                    self.report(party, answer, refusal);
                }
                Retry::Never => {
                    self.orphans.remove(&answer);
                    self.forget_replay(answer);
                }
            },
        }
    }
}

fn draw(lot: &[u8; 16], answer: AnswerNo) -> u64 {
    let hash = blake3::derive_key(
        "tollgate 1 volunteer's lot",
        &[&lot[..], &answer.0.to_le_bytes()].concat(),
    );
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
}
