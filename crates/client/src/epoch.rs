//! Which history of the judge a client is in.
//!
//! A restore begins a new epoch of terms. Log time, the feed's cursors and answers' numbers then go
//! back, so all that a client knew is void. A replica in another epoch is of no use to it until
//! enough of them agree, so that one which was restored by mistake cannot make it start again. A
//! client that hears of a leader from no other replica must take the word of one, as it would if it
//! had just started.
//!
//! The client also keeps the last entry that it has been told of, which makes it a witness. A judge
//! whose log rules that entry out has lost it, even if no replica knows, and is treated as if it had
//! begun an epoch. And the epoch that a `vouch` begins voids nothing if it goes on from that entry.
//!
//! Replicas that go back to images may use the entry's term again, and no log then rules it out. But
//! a replica names a leader only once it has applied all that it ever told of, so one that comes
//! back with less is proof by itself.
//!
//! A client never returns to an epoch that it has seen [given up](GivenUp), unless all five replicas work in
//! it. A salvage keeps at least one of them, so that takes the operator.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{GameParams, TERMS_PER_EPOCH};
use tollgate_wire::{Cursor, Heartbeat, History, Position, ReplicaId};

use crate::given_up::GivenUp;

/// So many replicas must name a leader in a later epoch. An earlier one takes a majority, since
/// replicas from before a restore may still be running.
const WITNESSES: usize = 2;

pub(crate) struct Epochs {
    /// At first, that of the first leader heard of.
    current: Option<u64>,
    given_up: GivenUp,
    era: u64,
    /// The last entry that a heartbeat or an acknowledgement has told of.
    seen: Position,
    /// The last that a feed has. It does not say in which term.
    fed: u64,
    /// The epoch of each replica's last heartbeat.
    pulsed: Vec<u64>,
    /// The last entry that each replica has told of in this era.
    told: Vec<Position>,
    /// The same, when its last connection ended. Heartbeats of one connection may overtake each
    /// other.
    owed: Vec<Position>,
    /// In which each replica names a leader now.
    named: Vec<Option<Named>>,
    /// Since when another epoch has been named, and the current one has not.
    deserted_since: Option<Instant>,
    /// After so long, one witness is enough.
    patience: Duration,
}

/// A replica's log, as far as a client can tell one from another. The greater is the later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Log {
    epoch: u64,
    /// It is in the client's epoch, and lacks an entry that the client has been told of.
    is_undone: bool,
}

#[derive(Clone, Copy)]
struct Named {
    log: Log,
    goes_on: bool,
}

/// What a heartbeat's epoch is to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    Current,
    /// Nothing that it says can be compared with what the client knows.
    Foreign,
    /// It has just taken the place of another.
    New,
}

impl Epochs {
    pub(crate) fn new(replicas: u64, settings: &GameParams, given_up: GivenUp) -> Self {
        Self {
            current: None,
            given_up,
            era: 0,
            seen: Position::default(),
            fed: 0,
            pulsed: vec![0; replicas as usize],
            told: vec![Position::default(); replicas as usize],
            owed: vec![Position::default(); replicas as usize],
            named: vec![None; replicas as usize],
            deserted_since: None,
            patience: Duration::from_millis(settings.response_window_ms),
        }
    }

    pub(crate) fn current(&self) -> Option<u64> {
        self.current
    }

    /// How often the client has gone on to another epoch, or found its entries undone.
    pub(crate) fn era(&self) -> u64 {
        self.era
    }

    /// Takes an entry that a replica says is committed.
    pub(crate) fn handle_entry(&mut self, entry: Position) {
        if Some(entry.epoch()) <= self.current {
            self.seen = self.seen.max(entry);
        }
    }

    pub(crate) fn handle_cursor(&mut self, replica: ReplicaId, Cursor { index, .. }: Cursor) {
        if Some(self.pulsed[replica as usize]) <= self.current {
            self.fed = self.fed.max(index);
        }
    }

    pub(crate) fn handle_heartbeat(&mut self, replica: ReplicaId, heartbeat: Heartbeat) -> Age {
        let epoch = heartbeat.term / TERMS_PER_EPOCH;
        self.pulsed[replica as usize] = epoch;
        let is_given_up = self.given_up.contains(epoch);
        match heartbeat.leader {
            Some(_) if is_given_up => self.given_up.warn_of(epoch),
            Some(_) => self.current = self.current.or(Some(epoch)),
            None => {}
        }
        let own = self.current.map(|epoch| Log { epoch, is_undone: false });
        let has_gone_back = heartbeat.leader.is_some()
            && heartbeat.history.is_some_and(|it| it.applied < self.owed[replica as usize]);
        let is_undone =
            has_gone_back || heartbeat.history.is_some_and(|it| it.rules_out(self.seen));
        let log = Log { epoch, is_undone: is_undone && self.current == Some(epoch) };
        // Until a later epoch has an entry, nobody knows from where it goes on.
        let has_begun =
            Some(log) <= own || heartbeat.history.is_none_or(|it| it.applied.epoch() >= epoch);
        let goes_on = heartbeat.history.is_some_and(|it| self.goes_on(it, epoch));
        let named = heartbeat.leader.filter(|_| has_begun).map(|_| log);
        self.named[replica as usize] = named.map(|log| Named { log, goes_on });
        if named.is_some() && named != own && self.witnesses(own).count() == 0 {
            self.deserted_since.get_or_insert_with(Instant::now);
        } else if named == own {
            self.deserted_since = None;
        }
        if Some(log) == own {
            if let Some(History { applied, .. }) = heartbeat.history {
                self.handle_entry(applied);
                self.told[replica as usize] = self.told[replica as usize].max(applied);
            }
            return Age::Current;
        }
        let needed = match self.deserted_since {
            _ if is_given_up => self.named.len(),
            Some(since) if since.elapsed() >= self.patience => 1,
            _ if Some(log) < own => self.named.len() / 2 + 1,
            _ if has_gone_back && log.is_undone => 1,
            _ => WITNESSES,
        };
        if named.is_none() || self.witnesses(named).count() < needed {
            return Age::Foreign;
        }
        let goes_on = self.witnesses(named).any(|it| it.goes_on);
        if is_given_up {
            self.given_up.forget_from(epoch);
        } else if let Some(left) = self.current.filter(|&left| left < epoch)
            && !goes_on
            // One replica that lies must not part a client from the judge for good.
            && self.witnesses(named).count() >= WITNESSES
        {
            self.given_up.insert(left);
        }
        self.enter(log, heartbeat.history.unwrap_or_default());
        if goes_on { Age::Current } else { Age::New }
    }

    pub(crate) fn handle_loss(&mut self, replica: ReplicaId) {
        self.named[replica as usize] = None;
        self.owed[replica as usize] = self.told[replica as usize];
    }

    fn witnesses(&self, log: Option<Log>) -> impl Iterator<Item = &Named> {
        self.named.iter().flatten().filter(move |it| Some(it.log) == log)
    }

    /// Whether `epoch` is the very next, and is sure to have all that the client has been told.
    fn goes_on(&self, history: History, epoch: u64) -> bool {
        let index = self.seen.index.max(self.fed);
        let has_all = |last: Position| last.term == self.seen.term && last.index >= index;
        self.current.map(|it| it + 1) == Some(epoch) && history.before_epoch.is_some_and(has_all)
    }

    fn enter(&mut self, log: Log, history: History) {
        (self.current, self.deserted_since) = (Some(log.epoch), None);
        (self.era, self.seen, self.fed) = (self.era + 1, history.applied, 0);
        self.told.fill(Position::default());
        self.owed.fill(Position::default());
        let entered = Named { log: Log { is_undone: false, ..log }, goes_on: false };
        for named in &mut self.named {
            *named = named.filter(|it| it.log == log).map(|_| entered);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::LogTime;

    use super::*;

    fn heartbeat(epoch: u64, leader: Option<ReplicaId>) -> Heartbeat {
        Heartbeat {
            pause: None,
            term: epoch * TERMS_PER_EPOCH + 1,
            leader,
            now: LogTime(0),
            lag_ms: 0,
            history: None,
        }
    }

    /// What a client makes of a log that goes on in `term` from entry 10, once it has been `told`.
    fn second_witness(term: u64, told: impl FnOnce(&mut Epochs)) -> Age {
        let mut epochs = Epochs::new(5, &GameParams::default(), GivenUp::default());
        let heartbeat =
            |term, history| Heartbeat { term, history: Some(history), ..heartbeat(0, Some(1)) };
        let before = History::at(Position { term: 1, index: 10 });
        epochs.handle_heartbeat(0, heartbeat(1, before));
        told(&mut epochs);
        epochs.handle_loss(0);
        let after = (11..30).fold(before, |it, index| it.then(Position { term, index }));
        for replica in [1, 2] {
            assert_ne!(epochs.handle_heartbeat(replica, heartbeat(term, before)), Age::New);
        }
        assert_ne!(epochs.handle_heartbeat(1, heartbeat(term, after)), Age::New);
        epochs.handle_heartbeat(2, heartbeat(term, after))
    }

    #[test]
    fn a_client_goes_on_only_in_a_log_that_has_all_that_it_was_told() {
        let acknowledged = |it: &mut Epochs| it.handle_entry(Position { term: 1, index: 11 });
        for term in [2, TERMS_PER_EPOCH] {
            assert_eq!(second_witness(term, |_| {}), Age::Current);
            assert_eq!(second_witness(term, acknowledged), Age::New);
        }
        assert_eq!(
            second_witness(TERMS_PER_EPOCH, |it| it.handle_cursor(0, Cursor::at(11))),
            Age::New
        );
        assert_eq!(second_witness(2 * TERMS_PER_EPOCH, |_| {}), Age::New);
    }

    #[tokio::test(start_paused = true)]
    async fn short_elections_do_not_add_up_to_let_one_replica_begin_an_epoch() {
        let mut epochs = Epochs::new(5, &GameParams::default(), GivenUp::default());
        for _ in 0..10 {
            epochs.handle_heartbeat(0, heartbeat(0, Some(0)));
            epochs.handle_heartbeat(0, heartbeat(0, None));
            assert_eq!(epochs.handle_heartbeat(4, heartbeat(1, Some(4))), Age::Foreign);
            tokio::time::sleep(epochs.patience / 2).await;
            assert_eq!(epochs.handle_heartbeat(4, heartbeat(1, Some(4))), Age::Foreign);
        }
    }
}
