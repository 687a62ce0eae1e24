//! Anyone may defend an answer whose server is away.

use tollgate_protocol::{
    Admission, AnswerNo, AssertionNo, By, Credits, Dissection, Equivocation, Event, Fingerprint,
    Fund, GameParams, LateServer, LogTime, Query, Refusal, Reply, Side, SignedTokens, Speed,
    Status, Transaction, Turn, Verdict,
};
use tollgate_rules::{Quote, Store, Table, audit_price};

use crate::counting::{Counting, Inspector};
use crate::harness::*;
use crate::toy::{LENGTHS, OUTPUT, Run, SALT, TOY};

pub const VOLUNTEER: Party = Party(5);
pub const OTHER: Party = Party(6);
const LONG_WINDOW: GameParams = GameParams { challenge_window_ms: 1_000_000, ..SETTINGS };

/// For an answer's first contest.
pub fn volunteer(answer: AnswerNo) -> Transaction {
    Transaction::Defend { answer, contest: AssertionNo(0) }
}

/// An answer that [`RIVAL`] has just challenged.
pub fn challenged(run: &Run) -> (Harness, AnswerNo) {
    let mut room = Harness::with(LONG_WINDOW, 7);
    let answer = room.sell(run);
    room.challenge(RIVAL, answer);
    (room, answer)
}

pub fn miss_deadline(room: &mut Harness, party: Party, answer: AnswerNo) {
    room.wait_until(room.deadline(party, answer).after(1));
}

pub fn assert_all_is_cleared_away<S: Store + Clone>(room: &mut Harness<S>) {
    room.wait(room.genesis.settings.challenge_window_ms);
    room.assert_at_rest();
    room.rows().scan(Table::Dissections, |_| panic!("a dissection is left"));
}

fn late_servers(room: &Harness) -> Vec<LateServer> {
    ask!(room, LateServers(AnswerNo(0))).items
}

/// A known issue. A volunteer that comes back to tens of thousands of disputes hears of the most urgent call late.
#[test]
#[should_panic(expected = "the calls are listed by answer")]
fn late_servers_are_listed_in_the_order_in_which_they_were_called() {
    let mut room = Harness::with(LONG_WINDOW, 7);
    let [second, first] = [(); 2].map(|()| room.sell(&Run::honest()));
    for answer in [first, second] {
        room.challenge(RIVAL, answer);
        room.wait(1000);
    }
    room.wait_until(room.deadline(SERVER, first));
    let listed = Vec::from_iter(late_servers(&room).iter().map(|it| it.answer));
    assert_eq!(listed.len(), 2);
    assert!(listed == [first, second], "the calls are listed by answer");
}

#[test]
fn a_volunteer_saves_an_answer_at_whichever_move_its_server_is_lost_and_is_paid_for_it() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    for servers_moves in 0..4 {
        let (mut room, answer) = challenged(&honest);
        for _ in 0..servers_moves {
            room.make_move(SERVER, answer, &honest);
            room.make_move(RIVAL, answer, &liar);
        }
        room.must(VOLUNTEER, volunteer(answer));
        room.restart();
        miss_deadline(&mut room, SERVER, answer);
        room.play_out(answer, &[(VOLUNTEER, &honest), (RIVAL, &liar)]);
        let won = Some(Verdict { winner: Side::Server, by: By::Step });
        assert_eq!([RIVAL, VOLUNTEER].map(|party| room.verdict(party, answer)), [won; 2]);

        assert_all_is_cleared_away(&mut room);
        assert_eq!(room.status(answer), Status::Final);
        let replay = audit_price(room.overview().terms, &TOY.manifest, LENGTHS);
        let bond = room.quote().bond;
        assert_eq!(room.gain(VOLUNTEER), (replay + bond - bond.percent(50)).0 as i64);
        assert_eq!(room.gain(SERVER), PRICE.0 as i64 - replay.0 as i64);
        assert!(-room.gain(RIVAL) <= (bond + room.quote().reserve).0 as i64);
    }
}

#[test]
fn volunteers_are_asked_for_once_when_the_server_is_down_to_a_replay_and_half_of_its_allowance() {
    let honest = Run::honest();
    let (mut room, answer) = challenged(&honest);
    let asks = |room: &mut Harness| {
        room.rules.events().iter().filter(|it| matches!(it, Event::ServerLate { .. })).count()
    };
    let replay_ms = TOY.manifest.floor.work(Side::Server, LENGTHS, 0).ms();
    assert!(replay_ms > 0);
    room.wait_until(LogTime(
        room.deadline(SERVER, answer).0
            - (SETTINGS.allowance_ms + SETTINGS.response_window_ms) / 2
            - replay_ms,
    ));
    assert_eq!((asks(&mut room), late_servers(&room)), (0, vec![]));
    room.wait(1);
    let late = LateServer { answer, server: SERVER.key(), contest: AssertionNo(0) };
    assert_eq!((asks(&mut room), late_servers(&room)), (1, vec![late]));

    room.make_move(SERVER, answer, &honest);
    room.make_move(RIVAL, answer, &honest);
    room.wait_until(room.deadline(SERVER, answer));
    assert_eq!((asks(&mut room), late_servers(&room)), (0, vec![late]));
    room.wait(1);
    assert_eq!(
        (room.status(answer), late_servers(&room)),
        (Status::Overturned(By::Timeout), vec![])
    );
}

#[test]
fn a_volunteer_owes_nothing_moves_nothing_and_earns_nothing_while_the_server_keeps_its_deadlines() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = challenged(&honest);
    room.must(VOLUNTEER, volunteer(answer));
    assert_eq!(room.refusal(VOLUNTEER, &volunteer(answer)), Refusal::Repeated);
    while let Some(made) = room.next_move(SERVER, answer, &honest) {
        assert_eq!(room.refusal(VOLUNTEER, &made), Refusal::OutOfTurn);
        let waits = room.pending_moves(VOLUNTEER, answer).remove(0);
        assert!(waits.following.is_some() && waits.turn == Turn::Wait);
        room.wait_until(room.deadline(SERVER, answer));
        room.must(SERVER, made);
        room.make_move(RIVAL, answer, &liar);
    }
    room.make_move(RIVAL, answer, &liar);
    assert_eq!(room.account(VOLUNTEER).funds.locked, Credits::ZERO);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.gain(VOLUNTEER), 0);
}

#[test]
fn enrolment_ends_when_the_server_is_out_and_opens_with_a_whole_allowance_in_the_next_contest() {
    let honest = Run::honest();
    let (mut room, answer) = challenged(&honest);
    let given_ms = room.deadline(SERVER, answer).0;
    room.must(VOLUNTEER, volunteer(answer));
    miss_deadline(&mut room, SERVER, answer);
    assert_eq!(room.refusal(OTHER, &volunteer(answer)), Refusal::Late);
    let first = room.next_move(VOLUNTEER, answer, &honest).unwrap();
    assert_eq!(room.refusal(SERVER, &first), Refusal::GameOver);
    room.must(VOLUNTEER, first);
    miss_deadline(&mut room, RIVAL, answer);
    assert_eq!(room.account(VOLUNTEER).funds.locked, Credits::ZERO);

    room.challenge(WATCHER, answer);
    assert!(room.deadline(SERVER, answer).since(room.rules.now()) >= given_ms);
    assert_eq!(room.refusal(VOLUNTEER, &volunteer(answer)), Refusal::Repeated);
    assert_eq!(room.refusal(OTHER, &volunteer(answer)), Refusal::Moot);
    room.wait_until(room.deadline(SERVER, answer));
    let contest = late_servers(&room)[0].contest;
    room.must(VOLUNTEER, Transaction::Defend { answer, contest });
    room.wait(1);
    room.play_out(answer, &[(VOLUNTEER, &honest), (WATCHER, &Run::lying(3, 3))]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
}

#[test]
fn a_false_volunteer_that_comes_first_and_throws_its_game_takes_nothing_from_a_true_one() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = challenged(&honest);
    [OTHER, VOLUNTEER].into_iter().for_each(|party| _ = room.must(party, volunteer(answer)));
    miss_deadline(&mut room, SERVER, answer);
    room.play_out(answer, &[(OTHER, &Run::lying(2, 2)), (RIVAL, &liar)]);
    assert_eq!(
        room.verdict(OTHER, answer),
        Some(Verdict { winner: Side::Challenger, by: By::Step })
    );
    room.play_out(answer, &[(VOLUNTEER, &honest), (RIVAL, &liar)]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
    assert_eq!(room.gain(OTHER), -(room.quote().volunteer_bond().0 as i64));
}

#[test]
fn an_answer_whose_last_volunteer_loses_a_step_falls_by_timeout() {
    let lie = Run::lying(9, 20);
    let (mut room, answer) = challenged(&lie);
    room.must(VOLUNTEER, volunteer(answer));
    miss_deadline(&mut room, SERVER, answer);
    room.play_out(answer, &[(VOLUNTEER, &lie), (RIVAL, &Run::honest())]);
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
    assert_eq!(room.verdict(VOLUNTEER, answer).unwrap().by, By::Step);
    assert_all_is_cleared_away(&mut room);
}

#[test]
fn a_volunteer_is_excused_if_the_server_throws_its_game_or_signs_other_tokens() {
    let honest = Run::honest();
    for by in [By::Step, By::Contradiction] {
        let (mut room, answer) = challenged(&honest);
        room.must(VOLUNTEER, volunteer(answer));
        if by == By::Step {
            room.play_out(answer, &[(SERVER, &Run::lying(2, 2)), (RIVAL, &honest)]);
        } else {
            let id = room.answer(answer).receipt.id;
            let signed =
                SERVER.identity().sign(CLUSTER, SignedTokens { id, start: 0, tokens: vec![1] });
            let evidence = Equivocation::find(answer, &signed, &OUTPUT, SALT).unwrap();
            room.must(USER, Transaction::Contradict(evidence.into()));
        }
        assert_eq!(room.status(answer), Status::Overturned(by));
        let game = *room.answer(answer).games.items.last().unwrap();
        assert_eq!((game.party, game.verdict, game.is_excused), (VOLUNTEER.key(), None, true));
        assert_all_is_cleared_away(&mut room);
        assert_eq!(room.gain(VOLUNTEER), 0);
    }
}

#[test]
fn false_volunteers_stall_side_by_side_and_lock_no_more_of_the_challengers_stake() {
    let [by_one, by_many] = [1, 40].map(|count| {
        let mut room = Harness::with(LONG_WINDOW, 5 + count);
        let answer = room.sell(&Run::lying(19, 3));
        room.challenge(WATCHER, answer);
        let most_locked = room.account(WATCHER).funds.locked;
        let crowd = (5..5 + count).map(|party| (Party(party), Run::lying(party % 20, party / 20)));
        let crowd = Vec::from_iter(crowd);
        crowd.iter().for_each(|(party, _)| _ = room.must(*party, volunteer(answer)));
        let honest = Run::honest();
        while room.status(answer) == Status::Pending {
            let soon = Some(room.rules.now().after(200));
            for (party, run) in &crowd {
                let owed = room.pending_moves(*party, answer).pop();
                if owed.is_some_and(|it| it.deadline.is_some() && it.deadline < soon) {
                    room.make_move(*party, answer, run);
                }
            }
            while room.make_move(WATCHER, answer, &honest) {}
            assert!(room.account(WATCHER).funds.locked <= most_locked);
            room.wait(200);
        }
        let bond = room.quote().volunteer_bond().0 as i64;
        assert!(crowd.iter().all(|(party, _)| room.gain(*party) == -bond));
        assert!(room.gain(WATCHER) > i64::from(count) * bond / 2);
        room.assert_at_rest();
        room.rules.now().0
    });
    let moves = u64::from(Harness::new().bisection().defender_move_bound(LENGTHS));
    let most_ms =
        (1 + moves) * (SETTINGS.response_window_ms + 1000) + SETTINGS.allowance_ms * 3 / 2;
    assert!(by_one <= most_ms && by_many <= most_ms, "{by_one} and {by_many} of {most_ms}");
}

#[test]
fn a_volunteer_needs_the_least_stake_a_bond_for_its_own_speed_and_room_under_its_cap() {
    // The toy's moves take a challenger 7 ms, so the floor speed has room for 64 games in 32 horizons.
    let mut room = Harness::with(GameParams { horizon_ms: 14, ..SETTINGS }, 7);
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(100) });
    room.amend(|terms| terms.min_stake = Credits(10));
    let answers = [(); 65].map(|()| room.sell(&Run::honest()));
    assert_eq!(room.refusal(VOLUNTEER, &volunteer(answers[0])), Refusal::OutOfTurn);
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    let first = volunteer(answers[0]);
    assert_eq!(room.refusal(SERVER, &first), Refusal::OutOfTurn);
    for party in [USER, STRANGER] {
        assert!(matches!(room.refusal(party, &first), Refusal::NotBonded { .. }));
    }

    let terms = room.overview().terms;
    let slow = Quote::new(&room.genesis.settings, terms, &TOY.manifest, LENGTHS, Speed::FLOOR);
    let bond = slow.bond + slow.reserve;
    let needed = bond.times(2);
    assert!(slow.reserve > room.quote().reserve);
    let available = needed - Credits(1);
    room.must(OTHER, Transaction::Unstake { total: STAKE - available });
    assert_eq!(
        room.refusal(OTHER, &first),
        Refusal::Unfunded { fund: Fund::Stake, needed, available }
    );

    answers[..64].iter().for_each(|&answer| _ = room.must(VOLUNTEER, volunteer(answer)));
    assert_eq!(room.account(VOLUNTEER).funds.locked, bond.times(64));
    let needed = Speed::new(2);
    assert_eq!(room.refusal(VOLUNTEER, &volunteer(answers[64])), Refusal::OverCap { needed });
}

fn challenged_answers_of_a_fast_server() -> (Harness, [AnswerNo; 200]) {
    // The toy's moves take a challenger 7 ms, so a horizon holds four at the floor speed.
    let mut room = Harness::with(GameParams { horizon_ms: 28, ..SETTINGS }, 7);
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(100) });
    let answers = [(); 200].map(|()| room.sell(&Run::honest()));
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    (room, answers)
}

#[test]
fn a_watcher_with_a_seat_or_an_admission_has_room_for_all_answers_of_a_far_faster_server() {
    let (mut room, answers) = challenged_answers_of_a_fast_server();
    let admission = Admission { version: 1, is_admitted: true };
    room.must(OPERATOR, Transaction::Admit { to: VOLUNTEER.key(), admission });
    room.must(OTHER, Transaction::Seat { version: 1, model: TOY.manifest.root(), is_taken: true });

    let each = TOY.manifest.worst_move(Side::Challenger, LENGTHS);
    let room_for = (32 * room.genesis.settings.cap(Speed::FLOOR).0 / each.0) as usize;
    for party in [VOLUNTEER, OTHER] {
        answers[..room_for].iter().for_each(|&answer| _ = room.must(party, volunteer(answer)));
        let (next, needed) = (volunteer(answers[room_for]), Speed::new(2));
        assert_eq!(room.refusal(party, &next), Refusal::OverCap { needed });
        room.must(party, Transaction::Declare { version: 1, speed: needed });
        room.must(party, next);
    }
}

#[test]
fn a_stranger_has_room_for_all_answers_of_a_far_faster_server() {
    let (mut room, answers) = challenged_answers_of_a_fast_server();
    answers[..100].iter().for_each(|&answer| _ = room.must(VOLUNTEER, volunteer(answer)));
}

#[test]
fn a_volunteer_is_told_what_is_left_of_its_allowance() {
    let honest = Run::honest();
    let (mut room, answer) = challenged(&honest);
    let told = |room: &Harness, party| room.pending_moves(party, answer)[0].allowance_ms;
    room.must(VOLUNTEER, volunteer(answer));
    room.wait_until(room.deadline(SERVER, answer));
    assert_eq!(told(&room, SERVER), None);
    assert_eq!(told(&room, VOLUNTEER), Some(SETTINGS.standby_allowance_ms()));
    miss_deadline(&mut room, SERVER, answer);
    room.wait_until(LogTime(room.deadline(VOLUNTEER, answer).0 - 7));
    room.make_move(VOLUNTEER, answer, &honest);
    assert_eq!(told(&room, VOLUNTEER), Some(7));
}

#[test]
fn a_volunteer_has_half_an_allowance_in_all_and_spends_none_of_that_for_its_challenges() {
    let honest = Run::honest();
    let (mut room, answer) = challenged(&honest);
    let servers_ms = room.deadline(SERVER, answer).0;
    room.wait_until(LogTime(servers_ms));
    room.must(VOLUNTEER, volunteer(answer));
    room.wait(1);
    let given_ms = |room: &Harness| room.deadline(VOLUNTEER, answer).since(room.rules.now());
    assert_eq!(given_ms(&room), servers_ms - SETTINGS.allowance_ms / 2);
    room.wait_until(room.deadline(VOLUNTEER, answer));
    room.make_move(VOLUNTEER, answer, &honest);
    room.make_move(RIVAL, answer, &honest);
    assert_eq!(given_ms(&room), servers_ms - SETTINGS.allowance_ms);
    assert_eq!(room.account(VOLUNTEER).allowance_ms, SETTINGS.allowance_ms);
}

#[test]
fn an_answer_is_final_and_all_its_volunteers_have_won_as_soon_as_its_last_challenger_is_out() {
    let honest = Run::honest();
    let mut room = Harness::with(SETTINGS, 600);
    let answer = room.sell(&honest);
    room.wait(SETTINGS.challenge_window_ms - 1);
    room.challenge(RIVAL, answer);
    (5..600).for_each(|party| _ = room.must(Party(party), volunteer(answer)));
    let proof = room.play_to_proof(answer, &honest, (RIVAL, &Run::lying(2, 2)));
    room.wait(1);
    room.must(RIVAL, proof);
    let won = Some(Verdict { winner: Side::Server, by: By::Step });
    let assert_is_over = |room: &Harness| {
        assert_eq!(room.status(answer), Status::Final);
        assert!(room.answer(answer).games.items.iter().all(|game| game.verdict == won));
    };
    while room.verdict(RIVAL, answer).is_none() {
        room.rules.tick(0);
    }
    // Most volunteers are released only by later ticks.
    assert_is_over(&room);
    assert_all_is_cleared_away(&mut room);
    assert_is_over(&room);
}

/// Each volunteer's first dissection differs, so each challenger owes a move to every one of them.
#[test]
fn crowds_on_both_sides_get_the_same_from_a_judge_that_keeps_nothing_in_memory() {
    let honest = Run::honest();
    let [steady, forgetful] = [false, true].map(|forgets| {
        let settings = GameParams { max_tick_ms: 1000, ..SETTINGS };
        let mut room = Harness::over(Counting::default(), settings, 305);
        let answer = room.sell(&honest);
        let mut told = Vec::new();
        let mut make = |room: &mut Harness<Counting>, party: Party, made: Option<Transaction>| {
            room.rules.shed(if forgets { 0 } else { usize::MAX });
            let mut inspector = Inspector::start();
            match made {
                Some(made) => {
                    _ = room.rules.transact_observed(party.key(), &made, &mut inspector).unwrap()
                }
                None => room.rules.tick_observed(1000, &mut inspector),
            }
            told.push((inspector.costs_ns, room.rules.events()));
        };
        (105..305)
            .for_each(|party| make(&mut room, Party(party), Some(Transaction::challenge(answer))));
        (5..105).for_each(|party| make(&mut room, Party(party), Some(volunteer(answer))));
        while room.account(Party(5)).owed_moves == 0 {
            make(&mut room, SERVER, None);
        }
        let first = room.next_move(Party(5), answer, &honest);
        for party in 5..105 {
            let Some(Transaction::Move(mut made)) = first.clone() else { panic!("it owes a move") };
            let own = [Fingerprint([party as u8; 16]); 2];
            made.dissection = Dissection::Stated(own.into());
            make(&mut room, Party(party), Some(Transaction::Move(made)));
        }
        while room.status(answer) == Status::Pending || room.rules.has_deferred() {
            make(&mut room, SERVER, None);
        }
        assert_eq!(room.status(answer), Status::Final);
        room.assert_at_rest();
        (told, room.rows().0)
    });
    assert!(steady == forgetful);
}

#[test]
fn a_volunteer_is_paid_though_one_that_is_out_made_the_same_move_first() {
    let honest = Run::honest();
    let (mut room, answer) = challenged(&honest);
    room.challenge(WATCHER, answer);
    [OTHER, VOLUNTEER].into_iter().for_each(|party| _ = room.must(party, volunteer(answer)));
    miss_deadline(&mut room, SERVER, answer);
    for party in [OTHER, VOLUNTEER, RIVAL, VOLUNTEER] {
        assert!(room.make_move(party, answer, &honest));
    }
    miss_deadline(&mut room, OTHER, answer);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
    let quote = room.quote();
    let replay = audit_price(room.overview().terms, &TOY.manifest, LENGTHS);
    assert_eq!(room.gain(OTHER), 0, "it has its bond back, and nothing more");
    assert_eq!(
        room.gain(VOLUNTEER),
        (replay + (quote.bond - quote.bond.percent(50)).times(2)).0 as i64
    );
}

#[test]
fn a_false_volunteers_bond_goes_to_the_finder_if_the_first_to_beat_it_is_out() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = challenged(&lie);
    room.challenge(WATCHER, answer);
    [OTHER, VOLUNTEER].into_iter().for_each(|party| _ = room.must(party, volunteer(answer)));
    miss_deadline(&mut room, SERVER, answer);
    for (party, run) in [(OTHER, &lie), (VOLUNTEER, &lie), (RIVAL, &honest), (WATCHER, &honest)] {
        assert!(room.make_move(party, answer, run));
    }
    room.play_out(answer, &[(VOLUNTEER, &lie), (RIVAL, &Run::lying(9, 3))]);
    assert_eq!(room.verdict(RIVAL, answer).unwrap().winner, Side::Server);
    let before = room.gain(RIVAL);
    room.play_out(answer, &[(VOLUNTEER, &lie), (WATCHER, &honest)]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
    assert!(room.gain(RIVAL) <= before);
}

#[test]
fn volunteers_keep_their_verdict_while_a_later_contest_buries_their_release() {
    let honest = Run::honest();
    let mut room = Harness::with(LONG_WINDOW, 600);
    let answer = room.sell(&honest);
    room.challenge(RIVAL, answer);
    (5..600).for_each(|party| _ = room.must(Party(party), volunteer(answer)));
    let proof = room.play_to_proof(answer, &honest, (RIVAL, &Run::lying(2, 2)));
    room.must(RIVAL, proof);
    while room.verdict(RIVAL, answer).is_none() {
        room.rules.tick(0);
    }
    room.challenge(WATCHER, answer);
    room.make_move(SERVER, answer, &honest);
    room.stop_following();
    (100..300).for_each(|party| room.challenge(Party(party), answer));
    assert!(room.account(VOLUNTEER).funds.locked > Credits::ZERO, "it has yet to be released");
    assert_eq!(
        room.verdict(VOLUNTEER, answer),
        Some(Verdict { winner: Side::Server, by: By::Step })
    );
}
