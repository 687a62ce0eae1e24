//! Audits under random play, on two replicas of which one keeps forgetting and restarting.

use proptest::collection::vec;
use proptest::prelude::*;
use tollgate_protocol::{AnswerNo, AuditStatus, Status, Transaction, Turn};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::Run;

/// [`WATCHER`] is honest and punctual, and keeps its seat if it has one. These do anything.
const ROGUES: std::ops::Range<u32> = 4..8;
const ANSWERS: u64 = 5;

#[derive(Clone, Debug)]
enum Step {
    Sell {
        is_right: bool,
        is_ordered: bool,
    },
    Share(u32),
    Draw(u64),
    HonestSeat,
    Seat(Party, bool),
    Permit(Party, bool),
    /// The party passes what the server claimed, right or wrong.
    Pass(Party, AnswerNo),
    Challenge(Party, AnswerNo),
    /// The party plays some rounds, for a lie of its own.
    Play(Party, AnswerNo, u8),
    Wait(u64),
    /// A tick alone, which may leave deferred steps undone.
    Tick,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let (rogue, answer) = (|| ROGUES.prop_map(Party), || (0..ANSWERS).prop_map(AnswerNo));
    prop_oneof![
        3 => any::<(bool, bool)>().prop_map(|(is_right, is_ordered)| Step::Sell { is_right, is_ordered }),
        1 => prop_oneof![Just(0), Just(500_000), Just(1_000_000)].prop_map(Step::Share),
        6 => any::<u64>().prop_map(Step::Draw),
        1 => Just(Step::HonestSeat),
        6 => (rogue(), prop::bool::weighted(0.8)).prop_map(|(party, it)| Step::Seat(party, it)),
        1 => (rogue(), any::<bool>()).prop_map(|(party, it)| Step::Permit(party, it)),
        3 => (rogue(), answer()).prop_map(|(party, answer)| Step::Pass(party, answer)),
        8 => (rogue(), answer()).prop_map(|(party, answer)| Step::Challenge(party, answer)),
        8 => (rogue(), answer(), 0..12u8).prop_map(|(party, answer, n)| Step::Play(party, answer, n)),
        3 => (0..30u64).prop_map(Step::Wait),
        1 => Just(Step::Tick),
        2 => Just(Step::Restart),
    ]
}

struct Market {
    room: Harness,
    truth: Run,
    /// The server's, and the rogues'.
    lies: [Run; 2],
    are_right: Vec<bool>,
}

impl Market {
    fn new() -> Self {
        let mut room = audited_with(LONG_TICKS, &[]);
        room.amend(|terms| terms.audit_wait_ms = 150_000);
        let lies = [Run::lying(9, 1), Run::lying(2, 1)];
        Self { room, truth: Run::honest(), lies, are_right: vec![] }
    }

    fn answers(&self) -> impl Iterator<Item = AnswerNo> + use<> {
        (0..self.are_right.len() as u64).map(AnswerNo)
    }

    fn claimed(&self, answer: AnswerNo) -> Run {
        let is_right = self.are_right.get(answer.0 as usize).is_none_or(|&is_right| is_right);
        if is_right { self.truth.clone() } else { self.lies[0].clone() }
    }

    fn take(&mut self, step: &Step) {
        match *step {
            Step::Sell { is_right, is_ordered } => {
                self.are_right.push(is_right);
                let run = self.claimed(self.answers().last().unwrap());
                let sell =
                    if is_ordered { Harness::sell_with_audit_ordered } else { Harness::sell };
                sell(&mut self.room, &run);
            }
            Step::Share(ppm) => self.room.amend(|terms| terms.audit_share_ppm = ppm),
            Step::Draw(seed) => self.room.rules.draw(AnswerNo(u64::MAX), entropy(seed)),
            Step::HonestSeat => self.room.sit(WATCHER),
            Step::Seat(party, is_taken) => {
                _ = self.room.transact(party, &self.room.seat_transaction(party, is_taken))
            }
            Step::Permit(party, is_granted) => {
                let version = self.room.account(party).permit.map_or(0, |it| it.version) + 1;
                self.room.must(OPERATOR, permit(party, version, is_granted));
            }
            Step::Pass(party, answer) => {
                _ = self.room.transact(party, &pass(answer, &self.claimed(answer)))
            }
            Step::Challenge(party, answer) => {
                _ = self.room.transact(party, &Transaction::challenge(answer))
            }
            Step::Play(party, answer, rounds) => {
                let run = self.claimed(answer);
                for _ in 0..rounds {
                    self.room.make_move(SERVER, answer, &run);
                    let pending_move = self.room.pending_moves(party, answer).pop();
                    if pending_move.is_some_and(|pending_move| pending_move.turn != Turn::Audit) {
                        let transaction = self.room.next_move(party, answer, &self.lies[1]);
                        let _ =
                            transaction.map(|transaction| self.room.transact(party, &transaction));
                    }
                }
            }
            Step::Wait(seconds) => (0..seconds).for_each(|_| self.pass_a_second()),
            Step::Tick => self.room.rules.tick(7),
            Step::Restart => {}
        }
    }

    /// The server and the honest auditor each make a move on every answer first.
    fn pass_a_second(&mut self) {
        self.room.draw();
        for answer in self.answers() {
            while self.room.make_move(SERVER, answer, &self.claimed(answer)) {}
            match self
                .room
                .pending_moves(WATCHER, answer)
                .pop()
                .map(|pending_move| pending_move.turn)
            {
                Some(Turn::Audit) if self.are_right[answer.0 as usize] => {
                    self.room.must(WATCHER, pass(answer, &self.truth));
                }
                Some(Turn::Audit) => self.room.challenge(WATCHER, answer),
                _ => _ = self.room.make_move(WATCHER, answer, &self.truth),
            }
        }
        self.room.wait(1000);
    }

    fn check(&self) {
        self.room.assert_conserved();
        assert!(self.room.gain(WATCHER) >= 0, "the honest auditor has lost credits");
        for answer in self.answers() {
            let (view, is_right) = (self.room.answer(answer), self.are_right[answer.0 as usize]);
            assert!(!is_right || !matches!(view.status, Status::Overturned(_)));
            let Some(audit) = view.audit else { continue };
            assert!(!audit.status.is_open() || view.status == Status::Pending, "{view:?}");
            let is_honest = audit.auditor == Some(WATCHER.key());
            assert!(is_right || !is_honest || view.status != Status::Final, "{view:?}");
            assert!(
                audit.status != AuditStatus::Failed || matches!(view.status, Status::Overturned(_))
            );
        }
    }

    fn finish(&mut self) {
        for _ in 0..2000 {
            if self.answers().all(|answer| self.room.status(answer) != Status::Pending) {
                break;
            }
            self.pass_a_second();
        }
        self.room.wait(0);
        self.check();
        (WATCHER.0..ROGUES.end).for_each(|party| self.room.leave(Party(party)));
        self.room.assert_at_rest();
        assert_eq!(self.room.staffing().waiting, 0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn credits_are_conserved_the_honest_never_lose_and_every_audit_ends(steps in vec(step(), 0..150)) {
        let mut market = Market::new();
        for step in &steps {
            market.take(step);
            market.check();
        }
        market.finish();
    }

    #[test]
    fn a_replica_that_forgets_and_restarts_audits_as_one_that_never_saves(steps in vec(step(), 0..150)) {
        let (mut steady, mut forgetful) = (Market::new(), Market::new());
        for step in &steps {
            steady.take(step);
            forgetful.take(step);
            prop_assert_eq!(steady.room.rules.events(), forgetful.room.rules.events());
            prop_assert_eq!(steady.room.rules.awaits_draw(), forgetful.room.rules.awaits_draw());
            if matches!(step, Step::Restart) {
                forgetful.room.restart();
            }
            forgetful.room.rules.shed(0);
        }
        prop_assert!(steady.room.rows() == forgetful.room.rows());
    }
}
