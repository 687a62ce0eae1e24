//! Which reads of tokens log time waits for.

use tollgate_protocol::{AnswerNo, Query, Reply, Scope};

use super::*;

/// A query names so many answers, and the disk reads eight of them in each job.
const NAMED: u64 = 128;

/// The log time that passes, and the answers that are read, in 20 s in which the server keeps so many `queries` at
/// `node`. With a `job_time`, its disk takes that long over each job.
async fn read_for_20_s(
    bench: &Bench,
    node: &Node,
    queries: usize,
    job_time: Option<Duration>,
) -> (u64, u64) {
    let answers: Vec<AnswerNo> = vec![bench.sell(0).await; NAMED as usize];
    sleep(SECOND).await;
    let (replica, cpu) = (node.replica.as_party(bench.server.key()), node.cpu.clone());
    if let Some(job_time) = job_time {
        cpu.stall(Pool::Segments);
        tokio::spawn(async move {
            loop {
                sleep(job_time).await;
                cpu.run_stalled(1);
            }
        });
    }
    let (began_at, mut read) = (node.now(), 0);
    let ask = |_| replica.query(Query::Transcripts(Scope::Only(answers.clone())));
    let reading = stream::iter(0..).map(ask).buffer_unordered(queries).for_each(|reply| {
        let Ok(Reply::Transcripts(page)) = reply else { panic!("{reply:?}") };
        read += page.items.len() as u64;
        sleep(Duration::from_millis(1))
    });
    _ = timeout(20 * SECOND, reading).await;
    (node.now().since(began_at), read)
}

#[tokio::test(start_paused = true)]
async fn log_time_keeps_to_the_guaranteed_rate_of_reads_at_a_follower_and_at_the_leader() {
    for place in [0, 1] {
        let bench = Bench::new().await;
        let (node, job_time) = (bench.roles()[place], Some(Duration::from_millis(40)));
        let (passed_ms, read) = read_for_20_s(&bench, node, 4, job_time).await;
        assert!(read > 3000, "{read} answers are read");
        assert!(passed_ms < read + 1500, "{passed_ms} ms have passed for {read} answers");
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_reads_all_it_can_leaves_log_time_its_pace_on_a_sound_disk() {
    for place in [0, 1] {
        let bench = Bench::new().await;
        let (node, job_time) = (bench.roles()[place], Some(Duration::from_millis(1)));
        let (passed_ms, _) = read_for_20_s(&bench, node, 64, job_time).await;
        assert!(passed_ms >= 19_000, "{passed_ms} ms have passed");
    }
}

#[tokio::test(start_paused = true)]
async fn more_reads_of_a_slow_disk_hold_log_time_no_longer() {
    let bench = Bench::new().await;
    let (node, job_time) = (bench.roles()[1], Some(Duration::from_millis(40)));
    let (passed_ms, _) = read_for_20_s(&bench, node, 16, job_time).await;
    assert!(passed_ms > 3000, "{passed_ms} ms have passed");
}

#[tokio::test(start_paused = true)]
async fn log_time_does_not_wait_for_one_disk_that_reads_nothing() {
    for place in [0, 1] {
        let bench = Bench::new().await;
        let (node, job_time) = (bench.roles()[place], Some(100 * SECOND));
        let (passed_ms, _) = read_for_20_s(&bench, node, 4, job_time).await;
        assert!(passed_ms >= 19_000, "{passed_ms} ms have passed");
    }
}

/// The party has tried three replicas, and now waits at one that gets nowhere.
#[tokio::test(start_paused = true)]
async fn log_time_waits_without_limit_for_a_read_that_two_other_replicas_would_keep_waiting_too() {
    let bench = Bench::new().await;
    let [_, node, tried @ .., _] = bench.roles();
    let query = Query::Transcripts(Scope::Only(vec![bench.sell(0).await]));
    sleep(SECOND).await;
    for other in tried {
        other.cpu.stall(Pool::Segments);
        let asking = other.replica.as_party(bench.server.key()).query(query.clone());
        assert!(timeout(2 * SECOND, asking).await.is_err());
    }
    node.cpu.stall(Pool::Segments);
    let began_at = node.now();
    let asking = node.replica.as_party(bench.server.key()).query(query);
    assert!(timeout(20 * SECOND, asking).await.is_err());
    let passed_ms = node.now().since(began_at);
    assert!(passed_ms < 1500, "{passed_ms} ms have passed");
}
