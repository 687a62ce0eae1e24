use tollgate_protocol::{
    AnswerId, AssertionNo, Image, Interval, NodeIndex, PartyKey, PassLock, Root, Salt, Sampling,
    Side, StepIndex, Task, Turn,
};

use super::pace::MOST_IN_PLAY;
use super::*;

const TRACE_BYTES: usize = 1 << 20;

const WINDOW_MS: u64 = 10_000;
const MOVE_MS: u64 = 10;
const PICKED_AT: Interval = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(9) };

/// The scheduler never looks inside a trace.
struct Ballast {
    bytes: usize,
    is_narrowed: bool,
}

impl Trace for Ballast {
    fn advance(&mut self, _: Interval) -> bool {
        false
    }

    fn roots(&mut self, _: Interval, _: &[u32]) -> Vec<Root> {
        unreachable!()
    }

    fn image(&self) -> Image {
        unreachable!()
    }

    fn start_root(&self) -> Root {
        unreachable!()
    }

    fn cache_children(&mut self) -> [Root; 2] {
        unreachable!()
    }

    fn prove(&mut self, _: NodeIndex, _: StepIndex) -> Vec<u8> {
        unreachable!()
    }

    fn shed(&mut self) {
        self.bytes = TRACE_BYTES / 8;
    }

    fn heap_bytes(&self) -> usize {
        self.bytes
    }

    fn is_narrowed(&self) -> bool {
        self.is_narrowed
    }
}

fn ballast() -> Box<dyn Trace> {
    Box::new(Ballast { bytes: TRACE_BYTES, is_narrowed: false })
}

fn scheduler(workers: usize, cache_bytes: usize) -> Scheduler {
    scheduler_with(RunningJobs::new(workers, u64::MAX), cache_bytes)
}

fn scheduler_with(hands: RunningJobs, cache_bytes: usize) -> Scheduler {
    let move_ns = MOVE_MS * 1_000_000;
    let floor = FloorSpeed {
        prefill_ns: 0,
        decode_ns: 0,
        attention_ns: 0,
        steer_ns: 0,
        step_ns: 0,
        move_ns,
    };
    Scheduler::new(hands, cache_bytes, floor, WINDOW_MS)
}

fn transcript(answer: u64) -> Arc<Transcript> {
    let (root, sampling) = (Root::from([0; 32]), Sampling::GREEDY);
    Arc::new(Transcript {
        answer: AnswerNo(answer),
        id: AnswerId([0; 32]),
        user: PartyKey([0; 32]),
        server: PartyKey([0; 32]),
        model: root,
        task: Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: root,
            sampling,
            stop: vec![],
            max_tokens: 1,
            salt: Salt::NONE,
        },
        prompt: vec![0],
        output: vec![0],
        root,
        window_closes_at: LogTime(0),
        pass_lock: PassLock::NONE,
    })
}

fn owe(scheduler: &mut Scheduler, answer: u64, deadline: u32) {
    let interval = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(deadline) };
    let assertion = AssertionNo(deadline);
    let sequence = Some(SequenceNo(deadline.into()));
    let (turn, deadline) = (Turn::Reply([].into()), Some(LogTime(deadline.into())));
    let pending_move = PendingMove {
        answer: AnswerNo(answer),
        interval,
        side: Side::Server,
        assertion,
        turn,
        deadline,
        sequence,
        following: None,
        standby_for: None,
        allowance_ms: None,
    };
    scheduler.add(Line::default(), pending_move);
    if scheduler.entries[&AnswerNo(answer)].transcript.is_none() {
        scheduler.supply(transcript(answer));
    }
}

/// A pick, which has no deadline. With no `sequence` it is not owed.
fn pick(answer: u64, sequence: Option<u64>) -> PendingMove {
    PendingMove {
        following: None,
        standby_for: None,
        allowance_ms: None,
        answer: AnswerNo(answer),
        interval: PICKED_AT,
        side: Side::Challenger,
        assertion: AssertionNo(9),
        turn: Turn::Reply([].into()),
        deadline: None,
        sequence: sequence.map(SequenceNo),
    }
}

fn expect_pick(scheduler: &mut Scheduler, answer: u64, sequence: Option<u64>) {
    scheduler.add(Line::default(), pick(answer, sequence));
    if scheduler.entries[&AnswerNo(answer)].transcript.is_none() {
        scheduler.supply(transcript(answer));
    }
}

fn promote(scheduler: &mut Scheduler, answer: u64, sequence: u64) {
    scheduler.promote(
        Line::default(),
        AnswerNo(answer),
        Subject::Move(AssertionNo(9)),
        SequenceNo(sequence),
    );
}

fn work(scheduler: &mut Scheduler) -> u64 {
    let job = scheduler.take().unwrap();
    let answer = job.pending_move.answer.0;
    scheduler.finish(Job { trace: Some(ballast()), ..job });
    answer
}

fn work_while_allowed(scheduler: &mut Scheduler) -> Vec<u64> {
    std::iter::from_fn(|| scheduler.has_job().then(|| work(scheduler))).collect()
}

/// How many eighths of an answer's trace a job finds.
fn cached(scheduler: &mut Scheduler, answer: u64) -> usize {
    owe(scheduler, answer, 20);
    scheduler.take().unwrap().trace.map_or(0, |trace| trace.heap_bytes() * 8 / TRACE_BYTES)
}

#[test]
fn a_lone_worker_goes_strictly_by_deadline() {
    let mut scheduler = scheduler(1, usize::MAX);
    for (answer, deadline) in [(1, 10), (1, 40), (2, 30), (3, 20)] {
        owe(&mut scheduler, answer, deadline);
    }
    assert_eq!([(); 4].map(|()| work(&mut scheduler)), [1, 3, 2, 1]);
}

#[test]
fn picks_go_in_the_order_in_which_the_judge_counted_them_and_those_that_are_not_owed_go_last() {
    let mut scheduler = scheduler(1, usize::MAX);
    for (answer, sequence) in [(1, None), (2, Some(9)), (3, None), (4, Some(7)), (5, Some(5))] {
        expect_pick(&mut scheduler, answer, sequence);
    }
    promote(&mut scheduler, 3, 8);
    assert_eq!(work_while_allowed(&mut scheduler), [5, 4, 3, 2, 1]);
    promote(&mut scheduler, 1, 10);
    assert!(!scheduler.has_job(), "a move that has been worked out is not worked out again");
}

#[test]
fn a_worker_yields_to_a_move_that_was_counted_before_its_own_and_heard_of_after() {
    for later in [Some(9), None] {
        let mut scheduler = scheduler(1, usize::MAX);
        expect_pick(&mut scheduler, 1, later);
        let job = scheduler.take().unwrap();
        assert!(!scheduler.must_yield(&job));
        expect_pick(&mut scheduler, 2, Some(5));
        assert!(scheduler.must_yield(&job));
        scheduler.put_off(job);
        assert_eq!(work_while_allowed(&mut scheduler), [2, 1]);
        assert_eq!((scheduler.stats().moves, scheduler.stats().backlog), (2, 0));
    }
}

/// Or an opponent could have the same replay thrown away again and again.
#[test]
fn a_worker_never_yields_to_a_move_whose_deadline_allows_for_its_own() {
    let mut scheduler = scheduler(1, 0);
    expect_pick(&mut scheduler, 1, None);
    let job = scheduler.take().unwrap();
    promote(&mut scheduler, 1, 5);
    expect_pick(&mut scheduler, 2, Some(6));
    assert!(!scheduler.must_yield(&job));
    scheduler.finish(job);
    work(&mut scheduler);

    // A server has an allowance for each answer, so a later demand can be due sooner.
    owe(&mut scheduler, 3, 900);
    let job = scheduler.take().unwrap();
    let (answer, sequence) = (AnswerNo(4), Some(SequenceNo(901)));
    let pending_move =
        PendingMove { answer, deadline: Some(LogTime(20)), sequence, ..job.pending_move.clone() };
    scheduler.add(Line::default(), pending_move);
    scheduler.supply(transcript(4));
    assert!(!scheduler.must_yield(&job));
}

#[test]
fn a_later_dissection_gives_up_its_memory_to_one_whose_transcript_was_slow_to_come() {
    let mut scheduler = scheduler_with(RunningJobs::new(32, 1), 0);
    owe(&mut scheduler, 1, 900);
    let job = scheduler.take().unwrap();
    owe(&mut scheduler, 2, 20);
    assert!(!scheduler.has_job() && scheduler.must_yield(&job));
    scheduler.put_off(job);
    assert_eq!(work_while_allowed(&mut scheduler), [2, 1]);
}

#[test]
fn of_many_workers_on_later_moves_only_one_yields() {
    let mut scheduler = scheduler(4, 0);
    (1..=4).for_each(|answer| expect_pick(&mut scheduler, answer, Some(10 + answer)));
    let mut jobs: Vec<_> = std::iter::from_fn(|| scheduler.take()).collect();
    expect_pick(&mut scheduler, 5, Some(5));
    scheduler.handle_time(LogTime(MOVE_MS));
    let job = jobs.pop().unwrap();
    assert!(scheduler.must_yield(&job));
    scheduler.put_off(job);
    assert_eq!(scheduler.take().unwrap().pending_move.answer, AnswerNo(5));
    assert!(!jobs.iter().any(|job| scheduler.must_yield(job)));
}

#[test]
fn games_that_have_been_begun_go_first_but_never_take_every_worker() {
    let mut scheduler = scheduler(4, usize::MAX);
    for answer in 0..5 {
        owe(&mut scheduler, answer, 10);
        work(&mut scheduler);
    }
    (0..5).for_each(|answer| owe(&mut scheduler, answer, 900));
    owe(&mut scheduler, 7, 20);
    assert_eq!([(); 4].map(|()| scheduler.take().unwrap().pending_move.answer.0), [0, 1, 2, 7]);
}

#[test]
fn long_answers_are_taken_up_only_as_their_traces_fit_in_memory() {
    let mut scheduler = scheduler_with(RunningJobs::new(32, 3), 0);
    (0..32).for_each(|answer| owe(&mut scheduler, answer, 10));
    let mut jobs: Vec<_> = std::iter::from_fn(|| scheduler.take()).collect();
    assert_eq!(jobs.len(), 3);
    // A replay holds its memory until its worker has noticed that nobody needs it.
    scheduler.abandon(AnswerNo(0));
    assert!(!scheduler.has_job());
    scheduler.finish(jobs.remove(0));
    assert_eq!(work_while_allowed(&mut scheduler), Vec::from_iter(3..32));
}

#[test]
fn the_most_urgent_move_never_waits_for_memory_that_begun_games_have_taken() {
    let mut scheduler = scheduler_with(RunningJobs::new(32, 1), 0);
    owe(&mut scheduler, 0, 10);
    work(&mut scheduler);
    for (answer, deadline) in [(0, 900), (1, 20), (2, 30)] {
        owe(&mut scheduler, answer, deadline);
    }
    let taken = std::iter::from_fn(|| scheduler.take()).map(|job| job.pending_move.answer.0);
    assert_eq!(Vec::from_iter(taken), [0, 1]);
}

#[test]
fn an_answer_is_in_one_hand_at_a_time_and_so_is_replayed_once() {
    let mut scheduler = scheduler(4, usize::MAX);
    owe(&mut scheduler, 1, 10);
    owe(&mut scheduler, 1, 20);
    let job = scheduler.take().unwrap();
    assert!(scheduler.take().is_none());
    scheduler.finish(Job { trace: Some(ballast()), ..job });
    work(&mut scheduler);
    assert_eq!((scheduler.stats().replays, scheduler.stats().moves), (1, 2));
}

#[test]
fn a_settled_answer_stops_its_replay_and_leaves_nothing_behind() {
    let mut scheduler = scheduler(1, usize::MAX);
    owe(&mut scheduler, 1, 10);
    owe(&mut scheduler, 1, 20);
    let job = scheduler.take().unwrap();
    scheduler.abandon(AnswerNo(1));
    assert!(job.is_abandoned());
    scheduler.finish(Job { trace: Some(ballast()), ..job });
    assert!(scheduler.take().is_none());
    assert_eq!(scheduler.stats(), Stats { replays: 1, ..Stats::default() });
}

#[test]
fn only_so_many_games_are_begun_until_one_ends_or_they_have_stalled() {
    let (mut scheduler, most) = (scheduler(4, 0), MOST_IN_PLAY as u64);
    (0..3 * most).for_each(|answer| owe(&mut scheduler, answer, 900_000));
    assert_eq!(work_while_allowed(&mut scheduler), Vec::from_iter(0..most));
    scheduler.abandon(AnswerNo(5));
    assert_eq!(work_while_allowed(&mut scheduler), [most]);
    scheduler.handle_time(LogTime(WINDOW_MS / 4));
    assert_eq!(work_while_allowed(&mut scheduler).len(), MOST_IN_PLAY);
}

#[test]
fn moves_are_taken_by_deadline_at_floor_speed_however_many_begun_games_want_the_workers() {
    let (mut scheduler, most) = (scheduler(4, 0), MOST_IN_PLAY as u64);
    (0..most).for_each(|answer| owe(&mut scheduler, answer, 10));
    work_while_allowed(&mut scheduler);
    (0..most).for_each(|answer| owe(&mut scheduler, answer, 900_000));
    (most..most + 100).for_each(|answer| owe(&mut scheduler, answer, 20_000));
    // These workers are just as fast as two at the floor.
    for moves in 1..=100 {
        scheduler.handle_time(LogTime(moves * MOVE_MS));
        assert_eq!([(); 2].map(|()| work(&mut scheduler)), [most + moves - 1, moves - 1]);
    }
}

#[test]
fn traces_kept_on_the_off_chance_never_push_out_those_of_games_in_play() {
    let budget = 5 * TRACE_BYTES / 2;
    let mut scheduler = scheduler(1, budget);
    owe(&mut scheduler, 1, 10);
    work(&mut scheduler);
    (2..99).for_each(|answer| scheduler.keep(transcript(answer), ballast()));
    assert!(scheduler.stats().cached_bytes <= budget);
    assert_eq!([1, 98, 2].map(|answer| cached(&mut scheduler, answer)), [8, 1, 0]);
}

#[test]
fn older_traces_are_shed_before_any_is_dropped_but_leave_room_for_the_newest() {
    let mut scheduler = scheduler(1, 9 * TRACE_BYTES);
    (0..40).for_each(|answer| scheduler.keep(transcript(answer), ballast()));
    assert_eq!([0, 39].map(|answer| cached(&mut scheduler, answer)), [1, 8]);
    (40..999).for_each(|answer| scheduler.keep(transcript(answer), ballast()));
    assert_eq!([900, 960, 998].map(|answer| cached(&mut scheduler, answer)), [0, 1, 8]);
}

#[test]
fn a_game_that_has_narrowed_sheds_first_and_no_small_trace_is_dropped_for_a_whole_one() {
    let mut scheduler = scheduler(1, 10 * TRACE_BYTES + TRACE_BYTES / 2);
    scheduler.keep(transcript(99), ballast());
    for answer in 0..11 {
        owe(&mut scheduler, answer, 10);
        let job = scheduler.take().unwrap();
        let trace = Box::new(Ballast { bytes: TRACE_BYTES, is_narrowed: answer == 5 });
        scheduler.finish(Job { trace: Some(trace), ..job });
    }
    assert_eq!([99, 0, 5].map(|answer| cached(&mut scheduler, answer)), [1, 8, 1]);
}

#[test]
fn a_withdrawn_move_gets_no_more_time_and_the_answers_other_moves_go_on() {
    let mut scheduler = scheduler(1, 0);
    (1..=3).for_each(|deadline| owe(&mut scheduler, 0, deadline));
    let job = scheduler.take().unwrap();
    for end in [2, 1].map(NodeIndex) {
        assert!(!scheduler.must_yield(&job));
        scheduler.withdraw(AnswerNo(0), Subject::Move(AssertionNo(end.0)));
    }
    assert!(scheduler.must_yield(&job));
    scheduler.put_off(job);
    let job = scheduler.take().unwrap();
    assert!(job.pending_move.deadline == Some(LogTime(3)) && !scheduler.must_yield(&job));
    scheduler.finish(job);
    assert_eq!((scheduler.has_job(), scheduler.stats().backlog), (false, 0));
}

#[test]
fn workers_share_one_answer_only_when_its_moves_fall_behind_a_declared_speed() {
    for (floors, workers_on_it) in [(1, 1), (4, 4)] {
        let mut scheduler = scheduler(4, usize::MAX);
        scheduler.keep_up_with(Speed::new(floors));
        (1..=6).for_each(|deadline| owe(&mut scheduler, 1, deadline));
        let mut jobs = vec![scheduler.take().unwrap()];
        assert!(!scheduler.has_job(), "the trace in hand may yet serve all six");
        scheduler.handle_time(LogTime(WINDOW_MS / 4));
        jobs.extend((0..3).filter_map(|_| scheduler.take()));
        assert_eq!(jobs.len(), workers_on_it);

        jobs.into_iter().for_each(|job| scheduler.finish(Job { trace: Some(ballast()), ..job }));
        assert_eq!(work_while_allowed(&mut scheduler).len(), 6 - workers_on_it);
        assert_eq!((scheduler.stats().backlog, scheduler.cache.bytes() / TRACE_BYTES), (0, 1));
    }
}

#[test]
fn moves_that_are_found_after_a_restart_get_every_worker_at_once() {
    let mut scheduler = scheduler(4, usize::MAX);
    scheduler.keep_up_with(Speed::new(4));
    scheduler.fall_behind();
    scheduler.handle_time(LogTime(WINDOW_MS));
    (1..=6).for_each(|deadline| owe(&mut scheduler, 1, deadline));
    assert_eq!(Vec::from_iter((0..4).filter_map(|_| scheduler.take())).len(), 4);
}

#[test]
fn behind_a_declared_speed_every_worker_leaves_what_no_deadline_counts() {
    for (floors, must_yield) in [(1, false), (2, true)] {
        let mut scheduler = scheduler(2, usize::MAX);
        scheduler.keep_up_with(Speed::new(floors));
        expect_pick(&mut scheduler, 9, None);
        let unowed = scheduler.take().unwrap();
        (1..=2).for_each(|answer| expect_pick(&mut scheduler, answer, Some(answer)));
        let counted = scheduler.take().unwrap();
        scheduler.handle_time(LogTime(WINDOW_MS / 4));
        assert_eq!(scheduler.must_yield(&unowed), must_yield);
        assert!(!scheduler.must_yield(&counted));
    }
}

#[test]
fn a_few_moves_wait_for_a_worker_that_is_on_a_short_one() {
    let mut scheduler = scheduler(4, usize::MAX);
    scheduler.keep(transcript(0), ballast());
    owe(&mut scheduler, 0, 1);
    assert!(scheduler.needs_worker());
    assert!(scheduler.take().unwrap().is_short);
    (1..=WAITING_FOR_SHORT).for_each(|answer| owe(&mut scheduler, answer as u64, 2));
    assert!(scheduler.has_job() && !scheduler.needs_worker());
    owe(&mut scheduler, 99, 2);
    assert!(scheduler.needs_worker());
}

#[test]
fn no_move_waits_for_a_worker_that_has_no_trace_or_a_long_run() {
    let move_ns = WINDOW_MS * 1_000_000 / 100;
    let floor = FloorSpeed {
        prefill_ns: 0,
        decode_ns: 0,
        attention_ns: 0,
        steer_ns: 0,
        step_ns: 0,
        move_ns,
    };
    let mut long = Scheduler::new(RunningJobs::new(4, u64::MAX), usize::MAX, floor, WINDOW_MS);
    long.keep(transcript(0), ballast());
    for mut scheduler in [long, scheduler(4, usize::MAX)] {
        owe(&mut scheduler, 0, 1);
        owe(&mut scheduler, 1, 2);
        assert!(!scheduler.take().unwrap().is_short);
        assert!(scheduler.needs_worker());
    }
}

/// `party` comes to owe the pick on each of `answers`, under the answer's number.
fn owe_picks(scheduler: &mut Scheduler, party: u32, answers: std::ops::Range<u64>) {
    for answer in answers {
        let (party, sequence) = (tollgate_player::PartyNo(party), SequenceNo(answer));
        scheduler.handle_arrival(Arrival { party, answer: AnswerNo(answer), sequence });
        expect_pick(scheduler, answer, Some(answer));
    }
}

#[test]
fn a_key_that_owes_little_does_not_wait_behind_the_backlog_of_another() {
    let mut scheduler = scheduler(1, 0);
    owe_picks(&mut scheduler, 0, 1..10);
    owe_picks(&mut scheduler, 1, 8..10);
    assert_eq!(work_while_allowed(&mut scheduler), [1, 8, 2, 9, 3, 4, 5, 6, 7]);
}

#[test]
fn keys_that_owe_the_same_moves_keep_to_the_judges_order() {
    let mut scheduler = scheduler(1, 0);
    [0, 1].into_iter().for_each(|party| owe_picks(&mut scheduler, party, 1..5));
    assert_eq!(scheduler.turns.heads(), 1);
    assert_eq!(work_while_allowed(&mut scheduler), [1, 2, 3, 4]);
}

#[test]
fn a_key_saves_up_no_turns_while_it_owes_nothing() {
    let mut scheduler = scheduler(1, 0);
    owe_picks(&mut scheduler, 0, 1..10);
    assert_eq!([(); 6].map(|()| work(&mut scheduler)), [1, 2, 3, 4, 5, 6]);
    owe_picks(&mut scheduler, 1, 10..14);
    assert_eq!(work_while_allowed(&mut scheduler), [10, 7, 11, 8, 12, 9, 13]);
}

#[test]
fn a_move_that_has_its_turn_is_not_put_off_for_another_keys_earlier_one() {
    let mut scheduler = scheduler(1, 0);
    owe_picks(&mut scheduler, 0, 1..4);
    owe_picks(&mut scheduler, 1, 4..5);
    work(&mut scheduler);
    let job = scheduler.take().unwrap();
    assert_eq!((job.pending_move.answer.0, scheduler.must_yield(&job)), (4, false));
}

#[test]
fn checks_give_up_their_worker_while_two_keys_wait_for_different_moves() {
    let mut scheduler = scheduler(2, 0);
    owe_picks(&mut scheduler, 0, 1..4);
    let _job = scheduler.take().unwrap();
    assert!(!scheduler.is_short_of_hands());
    owe_picks(&mut scheduler, 1, 4..5);
    assert!(scheduler.is_short_of_hands());
}

/// One position, and 64 KiB of steering.
fn steered(answer: u64) -> Arc<Transcript> {
    Arc::new(Transcript { prompt: vec![0; 1 << 14], ..Arc::unwrap_or_clone(transcript(answer)) })
}

/// Has `give` hand over 125 MiB of transcripts, and says how many bytes of them are kept.
fn kept_bytes(mut give: impl FnMut(Arc<Transcript>)) -> usize {
    let given = Vec::from_iter((0..2000).map(steered));
    given.iter().cloned().for_each(&mut give);
    given.iter().filter(|it| Arc::strong_count(it) > 1).count() << 16
}

#[test]
fn transcripts_of_lies_that_wait_keep_to_a_budget_and_are_fetched_when_a_move_is_owed() {
    let mut scheduler = scheduler(1, 0);
    assert!(kept_bytes(|transcript| scheduler.open(transcript)) <= TRANSCRIPT_BYTES);
    expect_pick(&mut scheduler, 1999, Some(1));
    assert_eq!(work(&mut scheduler), 1999);
    scheduler.abandon_all();
    assert_eq!(scheduler.transcript_bytes, 0);
}

#[test]
fn transcripts_of_moves_that_are_owed_keep_to_the_budget_too() {
    let mut scheduler = scheduler(1, 0);
    let kept = kept_bytes(|transcript| {
        expect_pick(&mut scheduler, transcript.answer.0, Some(transcript.answer.0));
        scheduler.supply(transcript);
    });
    assert!(kept <= TRANSCRIPT_BYTES, "every owed move has its transcript at once");
}

#[test]
fn moves_whose_transcripts_do_not_fit_are_all_made_in_order_and_few_are_fetched_twice() {
    const MOVES: u64 = 20_000;
    let mut scheduler = scheduler(1, 0);
    // The judge lists pending moves by answer, which here is the least urgent first.
    let mut asked = Vec::new();
    for answer in 0..MOVES {
        scheduler.add(Line::default(), pick(answer, Some(MOVES - answer)));
        asked.extend(scheduler.poll_query());
    }
    let (mut fetched, mut made) = (0, Vec::new());
    while !asked.is_empty() || scheduler.has_job() {
        let count = asked.iter().flatten().count();
        assert!(count <= 4096, "{count} are asked for at once");
        fetched += count as u64;
        for answers in asked.drain(..) {
            answers.into_iter().for_each(|answer| scheduler.supply(steered(answer.0)));
            scheduler.end_query(vec![]);
        }
        assert!(scheduler.fetches.waiting_bytes <= TRANSCRIPT_BYTES);
        asked.extend(std::iter::from_fn(|| scheduler.poll_query()));
        if asked.is_empty() {
            for _ in 0..100 {
                let answer = work(&mut scheduler);
                scheduler.abandon(AnswerNo(answer));
                made.push(answer);
            }
            asked.extend(std::iter::from_fn(|| scheduler.poll_query()));
        }
    }
    assert!(made.into_iter().eq((0..MOVES).rev()));
    assert!(fetched <= MOVES + 4096, "{fetched} were fetched");
    assert_eq!((scheduler.transcript_bytes, scheduler.fetches.waiting_bytes), (0, 0));
}

const MARGIN_MS: u64 = 5000;

/// Owes 2,000 moves, and makes one in every `move_ms` but for one pause of `pause_ms`. Says when one was late.
fn late_at_ms(declared: u64, move_ms: u64, pause_ms: u64) -> Option<u64> {
    let mut scheduler = scheduler(1, 0);
    scheduler.mind_lag(Work(1000 * MARGIN_MS));
    scheduler.keep_up_with(Speed::new(declared));
    (0..2000).for_each(|answer| expect_pick(&mut scheduler, answer, Some(answer)));
    let mut now = LogTime(0);
    while let Some(job) = scheduler.take() {
        now =
            now.after(if job.pending_move.answer.0 == 1000 { move_ms + pause_ms } else { move_ms });
        scheduler.handle_time(now);
        if scheduler.is_late() {
            return Some(now.0);
        }
        scheduler.finish(job);
    }
    None
}

#[test]
fn workers_are_late_only_by_being_slower_than_declared_and_not_by_a_backlog_or_a_pause() {
    assert_eq!(late_at_ms(1, MOVE_MS, 0), None);
    assert_eq!(late_at_ms(1, MOVE_MS, 100 * MARGIN_MS), None);
    assert_eq!(late_at_ms(5, MOVE_MS / 5, 0), None);
    for (declared, move_ms) in [(1, 2 * MOVE_MS), (2, MOVE_MS)] {
        let at_ms = late_at_ms(declared, move_ms, 0).expect("half the speed is too slow");
        assert!((2 * MARGIN_MS..2 * MARGIN_MS + 100).contains(&at_ms), "at {at_ms} ms");
    }
}

#[test]
fn a_fast_spell_buys_no_time_for_a_worker_that_then_hangs() {
    let mut scheduler = scheduler(1, 0);
    scheduler.mind_lag(Work(1000 * MARGIN_MS));
    (0..2000).for_each(|answer| expect_pick(&mut scheduler, answer, Some(answer)));
    work_while_allowed(&mut scheduler);
    expect_pick(&mut scheduler, 2000, Some(2000));
    let _job = scheduler.take().unwrap();
    let is_late = |&s: &u64| {
        scheduler.handle_time(LogTime(1000 * s));
        scheduler.is_late()
    };
    assert_eq!((0..100).find(is_late), Some(MARGIN_MS / 1000 + 1));
}

/// The opponent is silent, so no game ends, and a fetch takes a while. Two thirds of the transcripts are large.
#[test]
fn no_move_waits_for_its_transcript_or_for_room_in_play_beyond_the_declared_speed() {
    const MOVES: u64 = 2 * MOST_IN_PLAY as u64;
    const FETCH_MS: u64 = 500;
    let mut scheduler = scheduler(2, 0);
    scheduler.mind_lag(Work(1000 * MARGIN_MS));
    let sequence = |answer| answer * 7919 % MOVES;
    let mut asked = Vec::new();
    for answer in 0..MOVES {
        let pending_move = pick(answer, Some(sequence(answer)));
        scheduler.add(Line::default(), pending_move);
    }
    asked.extend(std::iter::from_fn(|| scheduler.poll_query()));
    let (mut now, mut made) = (LogTime(0), 0);
    while made < MOVES {
        now = now.after(FETCH_MS);
        assert!(now.0 <= MOVES * MOVE_MS, "it is stuck after {made} moves");
        scheduler.handle_time(now);
        for answers in asked.drain(..) {
            for AnswerNo(answer) in answers {
                scheduler.supply(if answer % 3 == 0 {
                    transcript(answer)
                } else {
                    steered(answer)
                });
            }
            scheduler.end_query(vec![]);
        }
        assert!(!scheduler.is_late());
        while scheduler.has_job() {
            let due_ms = sequence(work(&mut scheduler)) * MOVE_MS;
            assert!(now.0 <= due_ms + WINDOW_MS / 4, "a move of {due_ms} ms is made at {now}");
            made += 1;
        }
        asked.extend(std::iter::from_fn(|| scheduler.poll_query()));
    }
}

fn audit(answer: u64) -> PendingMove {
    PendingMove { turn: Turn::Audit, ..pick(answer, Some(answer)) }
}

/// Nobody challenges an orphan that turns out wrong, so a late cheater would escape the check.
#[test]
fn a_check_leaves_its_answer_to_an_audit_and_never_to_an_orphans_replay() {
    for (sequence, is_check_needed) in [(Some(SequenceNo(0)), false), (None, true)] {
        let mut scheduler = scheduler(1, usize::MAX);
        scheduler.add(Line::default(), PendingMove { sequence, ..audit(0) });
        scheduler.supply(transcript(0));
        assert_eq!(scheduler.begin_check(AnswerNo(0)), is_check_needed);
        assert_eq!(scheduler.end_check(&transcript(0), ballast()).is_some(), is_check_needed);
    }
}
