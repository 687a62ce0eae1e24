//! The check of a server's own game, on views and events that arrive in a chosen order.

use tollgate_protocol::{AnswerNo, AssertionNo, Credits, Event, Lengths, Page};
use tollgate_wire::{Cursor, EventBatch};

use super::*;
use crate::checks::Promise;

const OWN_SERIAL: u32 = 0;
const STANDBYS_SERIAL: u32 = 1;

/// One answer of the honest server's, whose standby lies.
struct Reader {
    scenario: Scenario,
    history: History,
    /// The answer before it had any game.
    unchallenged: AnswerView,
}

impl Reader {
    fn new() -> Self {
        let mut scenario = Scenario::draw(0, Kind::Standby);
        scenario.standby = Some(Standby::Lying);
        // So that nobody answers for the truth of the made-up root.
        scenario.watchers.clear();
        let root = scenario.manifest.root();
        let receipt = Receipt {
            id: scenario.ids(&scenario.errands[0].purchase)[0],
            answer: AnswerNo(0),
            root,
            output_len: 1,
            output_root: root,
            price: Credits(5),
            claimed_at: LogTime(0),
            window_closes_at: LogTime(scenario.genesis.settings.challenge_window_ms),
        };
        let unchallenged = AnswerView {
            receipt,
            status: Status::Pending,
            user: scenario.identities(Node::GATEWAY)[0].key(),
            server: scenario.identities(Node::SERVER)[0].key(),
            model: root,
            lengths: Lengths::plain(1, 1),
            collateral: Credits(500),
            refunded_by: None,
            audit: None,
            now: LogTime(0),
            games: Page { items: vec![], next: None },
            is_pruned: false,
            challenge_locks: Default::default(),
            is_public: false,
            signature: None,
            cached_tokens: 0,
        };
        Self { history: History::new(&scenario), scenario, unchallenged }
    }

    fn ask(&mut self) -> Moment {
        self.history.horizon().moment
    }

    fn hear(&mut self, asked: Moment, view: &AnswerView) {
        self.history.check_answer(&self.scenario, asked, view);
    }

    fn read(&mut self, view: &AnswerView) {
        let asked = self.ask();
        self.hear(asked, view);
    }

    fn hear_of_a_loss(&mut self, serial: u32, by: By) {
        let server = self.unchallenged.server;
        let side = Side::Server;
        let loss =
            Event::Dismissed { answer: AnswerNo(0), server, party: server, side, serial, by };
        let cursor = Cursor { index: 1, seal: 0 };
        let batch = EventBatch { cursor, now: LogTime(0), gap: false, events: vec![loss] };
        self.history.handle_event_batch(&mut None, &batch);
    }

    fn with_standbys_game(&self, winner: Side) -> AnswerView {
        let mut view = self.unchallenged.clone();
        view.games.items.push(GameView {
            party: view.server,
            side: Side::Server,
            serial: STANDBYS_SERIAL,
            moves: 0,
            newest: AssertionNo(1),
            interval: self.scenario.bisection().whole(view.lengths),
            verdict: Some(Verdict { winner, by: By::Step }),
            is_excused: false,
            fees: Credits(0),
        });
        view
    }

    fn assert_the_server_has_lost(&self) {
        let violation = self.history.story.violation.as_ref().expect("the loss went unseen");
        assert_eq!(violation.promise, Promise::Fairness, "{violation}");
        assert!(violation.evidence.contains("has lost its own game"), "{violation}");
    }
}

#[test]
fn a_standbys_win_is_no_loss_of_the_servers_in_a_view_that_predates_it() {
    let mut reader = Reader::new();
    let asked = reader.ask();
    reader.read(&reader.with_standbys_game(Side::Server));
    reader.hear(asked, &reader.unchallenged.clone());
    assert_eq!(reader.history.story.violation, None);
}

#[test]
fn a_standbys_loss_is_no_loss_of_the_servers_in_a_view_that_predates_it() {
    let mut reader = Reader::new();
    let asked = reader.ask();
    reader.hear_of_a_loss(STANDBYS_SERIAL, By::Step);
    reader.hear(asked, &reader.unchallenged.clone());
    assert_eq!(reader.history.story.violation, None);
}

#[test]
fn a_servers_loss_shows_in_the_next_view_though_its_standby_has_won() {
    for by in [By::Step, By::Timeout] {
        let mut reader = Reader::new();
        reader.hear_of_a_loss(OWN_SERIAL, by);
        reader.read(&reader.with_standbys_game(Side::Server));
        reader.assert_the_server_has_lost();
    }
}

#[test]
fn a_servers_loss_shows_though_it_is_heard_of_only_during_the_last_read() {
    let mut reader = Reader::new();
    let asked = reader.ask();
    reader.hear_of_a_loss(OWN_SERIAL, By::Timeout);
    let mut last = reader.with_standbys_game(Side::Server);
    last.status = Status::Final;
    last.now = last.receipt.window_closes_at;
    reader.hear(asked, &last);
    reader.assert_the_server_has_lost();
}
