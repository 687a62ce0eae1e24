use tollgate_protocol::{AnswerId, NodeIndex, PartyKey, Root, Sampling, StepIndex, Task, Turn};

use super::*;

const TRACE_BYTES: usize = 1 << 20;

/// The agenda never looks inside a trace.
struct Ballast;

impl Trace for Ballast {
    fn advance(&mut self, _: Interval) -> bool {
        false
    }

    fn roots(&mut self, _: Interval, _: &[u32]) -> Vec<Root> {
        unreachable!()
    }

    fn prove(&mut self, _: NodeIndex, _: StepIndex) -> Vec<u8> {
        unreachable!()
    }

    fn shed(&mut self) {}

    fn heap_bytes(&self) -> usize {
        TRACE_BYTES
    }
}

fn transcript(answer: u64) -> Arc<Transcript> {
    let (root, sampling) = (Root::from([0; 32]), Sampling::GREEDY);
    Arc::new(Transcript {
        answer: AnswerNo(answer),
        id: AnswerId([0; 32]),
        server: PartyKey([0; 32]),
        model: root,
        task: Task { prompt_len: 1, prompt_root: root, sampling, stop: vec![], max_tokens: 1 },
        prompt: vec![0],
        output: vec![0],
        root,
        window_closes_at: LogTime(0),
    })
}

fn owe(agenda: &mut Agenda, answer: u64, deadline: u32) {
    let interval = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(deadline) };
    let (turn, deadline) = (Turn::Dissect, Some(LogTime(deadline.into())));
    let duty = Duty { answer: AnswerNo(answer), interval, round: 0, turn, deadline };
    if agenda.add(Line::default(), duty) {
        agenda.supply(transcript(answer));
    }
}

fn work(agenda: &mut Agenda) -> u64 {
    let job = agenda.take().unwrap();
    let answer = job.duty.answer.0;
    agenda.finish(Job { trace: Some(Box::new(Ballast)), ..job });
    answer
}

#[test]
fn a_lone_worker_goes_strictly_by_deadline() {
    let mut agenda = Agenda::new(1, usize::MAX);
    for (answer, deadline) in [(1, 10), (1, 40), (2, 30), (3, 20)] {
        owe(&mut agenda, answer, deadline);
    }
    assert_eq!([(); 4].map(|()| work(&mut agenda)), [1, 3, 2, 1]);
}

#[test]
fn games_that_have_been_begun_go_first_but_never_take_every_worker() {
    let mut agenda = Agenda::new(4, usize::MAX);
    for answer in 0..5 {
        owe(&mut agenda, answer, 10);
        work(&mut agenda);
    }
    (0..5).for_each(|answer| owe(&mut agenda, answer, 900));
    owe(&mut agenda, 7, 20);
    assert_eq!([(); 4].map(|()| agenda.take().unwrap().duty.answer.0), [0, 1, 2, 7]);
}

#[test]
fn an_answer_is_in_one_hand_at_a_time_and_so_is_replayed_once() {
    let mut agenda = Agenda::new(4, usize::MAX);
    owe(&mut agenda, 1, 10);
    owe(&mut agenda, 1, 20);
    let job = agenda.take().unwrap();
    assert!(agenda.take().is_none());
    agenda.finish(Job { trace: Some(Box::new(Ballast)), ..job });
    work(&mut agenda);
    assert_eq!((agenda.stats().replays, agenda.stats().moves), (1, 2));
}

#[test]
fn a_settled_answer_stops_its_replay_and_leaves_nothing_behind() {
    let mut agenda = Agenda::new(1, usize::MAX);
    owe(&mut agenda, 1, 10);
    owe(&mut agenda, 1, 20);
    let job = agenda.take().unwrap();
    agenda.abandon(AnswerNo(1));
    assert!(job.is_abandoned());
    agenda.finish(Job { trace: Some(Box::new(Ballast)), ..job });
    assert!(agenda.take().is_none());
    assert_eq!(agenda.stats(), Stats { replays: 1, ..Stats::default() });
}

#[test]
fn traces_kept_on_the_off_chance_never_push_out_those_of_games_in_play() {
    let budget = 5 * TRACE_BYTES / 2;
    let mut agenda = Agenda::new(1, budget);
    owe(&mut agenda, 1, 10);
    work(&mut agenda);
    (2..9).for_each(|answer| agenda.keep(transcript(answer), Box::new(Ballast)));
    assert!(agenda.stats().cached_bytes <= budget);
    for (answer, is_cached) in [(1, true), (8, true), (7, false)] {
        owe(&mut agenda, answer, 20);
        assert_eq!(agenda.take().unwrap().trace.is_some(), is_cached);
    }
}
