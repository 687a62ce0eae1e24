//! Batches from anyone, into the rules. Signatures are taken as good: attackers have keys too.

#![no_main]

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use tollgate_fuzz::auditing::pass;
use tollgate_fuzz::harness::*;
use tollgate_fuzz::toy::{OUTPUT, Run, TOY, task};
use tollgate_protocol::{Reach, 
    Admission, AnswerNo, AssertionNo, Batch, Credits, Economics, Equivocation, GameParams, LogTime,
    Offer, Refusal, SignedTokens, Total, Transaction, encode,
};

const PARTIES: u8 = 6;
const RESTART: u8 = u8::MAX;

/// Who sends, how many seconds then pass, and what is sent.
type Line = (u8, u8, Vec<u8>);

fuzz_target!(init: tollgate_fuzz::sow("batches", seeds()), |script: &[u8]| play(script));

fn room() -> Harness {
    let mut room =
        Harness::with(GameParams { max_tick_ms: 1000, ..SETTINGS }, u32::from(PARTIES) - 1);
    room.amend(|terms| terms.audit_wait_ms = SETTINGS.challenge_window_ms);
    room
}

/// Draws as a leader does, since log time waits for that.
fn wait(room: &mut Harness, ms: u64) {
    room.draw();
    room.wait(ms);
}

fn play(mut script: &[u8]) {
    let (mut room, mut may_not_rest) = (room(), false);
    while let Ok((party, seconds, bytes)) = Line::deserialize(&mut script) {
        let party = Party((party % PARTIES).into());
        for transaction in Batch::decode(&bytes).map_or(vec![], |batch| batch.body.transactions) {
            if matches!(
                transaction.check(CLUSTER, party.key()),
                Ok(()) | Err(Refusal::BadSignature)
            ) {
                let lasts = party == OPERATOR || matches!(transaction, Transaction::Seat { .. });
                may_not_rest |= room.rules.transact(party.key(), &transaction).is_ok() && lasts;
            }
        }
        match seconds {
            RESTART => room.restart(),
            _ => wait(&mut room, 1000 * u64::from(seconds)),
        }
    }
    wait(&mut room, 3 * SETTINGS.challenge_window_ms);
    // The operator can open accounts that the room does not count, and set deadlines a week away.
    // A seat keeps its bond locked.
    if !may_not_rest {
        room.assert_at_rest();
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let (honest, lie) = (Run::honest(), Run::lying(4, 4));
    let (won, lost) = (game(&lie, &honest), game(&honest, &lie));
    let order = room().order(task());
    let id = USER.identity().sign(CLUSTER, order.clone()).id(CLUSTER);
    let excerpt = SERVER.identity().sign(CLUSTER, SignedTokens { id, start: 0, tokens: vec![1] });
    let evidence =
        Equivocation::find(AnswerNo(0), &excerpt, &OUTPUT, task().salt).unwrap().into();
    let (name, endpoint) = ("a".into(), "b".into());
    let offer = Offer { name, endpoint, model: order.model, tariff: order.tariff, cache_discount: 0 };
    let others = [
        (USER, Transaction::Contradict(evidence)),
        (USER, Transaction::Stake { total: Credits(5) }),
        (RIVAL, Transaction::Unstake { total: Credits(5) }),
        (
            USER,
            Transaction::Raise { total: Total::Staked, from: Credits(0), to: Credits(5), id: 1 },
        ),
        (SERVER, Transaction::Offer { version: 1, offer: Some(Box::new(offer)) }),
        (SERVER, Transaction::NameStandby { version: 1, standby: Some(RIVAL.key()) }),
        (RIVAL, Transaction::StandBy { answer: AnswerNo(0), contest: AssertionNo(0) }),
        (RIVAL, Transaction::Defend { answer: AnswerNo(0), contest: AssertionNo(0) }),
        (RIVAL, Transaction::ChallengeAgain { answer: AnswerNo(0), refunds: true, serial: 1 }),
        (SERVER, Transaction::Process { number: 1, is_running: true }),
        (OPERATOR, Transaction::Issue { to: STRANGER.key(), total: Credits(5) }),
        (
            OPERATOR,
            Transaction::Admit {
                to: RIVAL.key(),
                admission: Admission { version: 1, is_admitted: false },
            },
        ),
        (OPERATOR, Transaction::Register(Box::new(TOY.manifest.clone()))),
        (OPERATOR, Transaction::Amend { version: 2, terms: Box::new(Economics::default()) }),
    ];
    let mut scripts = Vec::from(others.map(|other| [&won[..5], &[other], &won[5..7]].concat()));
    let audited = vec![
        (WATCHER, room().seat_transaction(WATCHER, true)),
        (SERVER, room().audited_claim(&honest)),
        (WATCHER, pass(AnswerNo(0), &honest)),
        (WATCHER, Transaction::Report { model: order.model, reach: Reach::all_before(LogTime(1)) }),
    ];
    scripts.extend([won, lost, audited[1..].to_vec(), audited]);
    let line = |(party, transaction): (Party, Transaction)| {
        let batch = party.identity().sign_batch(CLUSTER, Batch { transactions: vec![transaction] });
        encode(&(party.0 as u8, 0u8, encode(&batch)))
    };
    scripts.into_iter().map(|script| script.into_iter().flat_map(line).collect()).collect()
}

/// A sale, and two games on it played to their end.
fn game(server: &Run, challengers: &Run) -> Vec<(Party, Transaction)> {
    let (mut room, answer) = (room(), AnswerNo(0));
    let claim = claim(room.order(task()), &OUTPUT, server);
    let mut script = vec![(SERVER, claim)];
    script.extend([WATCHER, RIVAL].map(|party| (party, Transaction::challenge(answer))));
    script.iter().for_each(|(party, transaction)| _ = room.must(*party, transaction.clone()));
    let players = [(SERVER, server), (RIVAL, challengers), (WATCHER, challengers)];
    while let Some((party, transaction)) =
        players.iter().find_map(|&(party, run)| Some((party, room.next_move(party, answer, run)?)))
    {
        room.must(party, transaction.clone());
        script.push((party, transaction));
    }
    script
}
