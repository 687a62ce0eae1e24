//! How many moves the judge takes, beside how many puts of their size etcd does.
//!
//! Parties send what is due in all their games, wait for every outcome, and go on to the next round.
//! Nobody follows the feed, just as nobody watches etcd's keys.

use std::sync::Arc;
use std::time::Instant;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tollgate_client::{Client, Listener, Party};
use tollgate_protocol::{
    AnswerNo, AnswerRef, Answers, By, Dissection, Move, Refusal, Status, Transaction, encode,
};
use tollgate_wire::REPLICAS;

use crate::replicas::Replicas;
use crate::storm::Ear;
use crate::test_market::TestMarket;
use crate::{Market, SERVERS, etcd};

const WATCHERS: usize = 50;
/// Each answer has fifty games' named moves, but only one whole game, so that takes this many times more.
const GAMES_PER_ANSWER: u64 = 5;
/// A table starts its next games when so many have ended.
const OPEN_PER_TABLE: usize = 800;
const PACKED_BYTES: usize = 4096;

/// A server and a watcher, and the answers that only the one has sold and the other challenges.
struct Table {
    server: Party,
    watcher: Party,
    answers: Vec<AnswerNo>,
}

pub async fn run(replicas: Replicas, market: &Arc<Market>, answers: u64) {
    let watchers = watchers(&replicas, market).await;
    let tables = seat(market, &watchers, 0..answers).await;
    let named_rate = named_moves(&replicas, market, &tables).await;
    let tables = seat(market, &watchers, answers..(1 + GAMES_PER_ANSWER) * answers).await;
    let games = games(&replicas, market, &tables).await;
    read_back(&tables, Status::Overturned(By::Step), 1, challengers_depth(&market.test_market))
        .await;
    drop(replicas);

    let game: Vec<_> = game(&market.test_market, AnswerNo(0))
        .map(|transaction| encode(&transaction).len())
        .collect();
    let named = encode(&named(&market.test_market, AnswerNo(0), 0)).len();
    for (what, sizes, moves) in
        [("named moves", &[named][..], named_rate), ("whole games", &game, games)]
    {
        let bytes = sizes.iter().sum::<usize>() / sizes.len();
        let puts = etcd::best_rate(sizes).await;
        let times = moves / puts;
        println!(
            "{what}, {bytes} bytes a move: judge {moves:.0}, etcd {puts:.0}, {times:.2} times"
        );
    }
    // etcd need not look inside a value, so this is no store of games. It is what its log can carry.
    let packed = etcd::rate(&[PACKED_BYTES], 128, 16).await * PACKED_BYTES as f64;
    println!("etcd with moves packed into values of 4 KiB: {:.0} MB a second", packed / 1e6);
}

/// Only the whole games. With many, the judge has to make checkpoints while it plays.
pub async fn whole_games(replicas: &mut Replicas, market: &Market, count: u64) {
    let tables = seat(market, &watchers(replicas, market).await, 0..count).await;
    println!("playing {count} games");
    println!("whole games: {:.0} moves a second", games(replicas, market, &tables).await);
    restart_follower(replicas, &tables[0]).await;
    read_back(&tables, Status::Overturned(By::Step), 1, challengers_depth(&market.test_market))
        .await;
}

/// Kills a follower, and says how long it takes to answer again.
async fn restart_follower(replicas: &mut Replicas, table: &Table) {
    let view = table.watcher.client().answer_in_full(AnswerRef::No(table.answers[0])).await;
    let path = format!("/v1/answers/{}", view.unwrap().receipt.id);
    let follower = (replicas.leader().await + 1) % REPLICAS;
    replicas.strike(follower, false).await;
    let started = Instant::now();
    replicas.answering(follower, &path).await;
    println!("replica {follower} answers {:.2?} after a kill", started.elapsed());
}

/// Every watcher challenges every answer, and every server makes its first move. Then the leaders
/// play, on a tenth of the answers at a time.
pub async fn followed_games(replicas: &mut Replicas, market: &Market, count: u64) {
    let tables = seat(market, &watchers(replicas, market).await, 0..count).await;
    let (test_market, before) = (&market.test_market, replicas.cpu());
    let openings =
        tables.iter().map(|table| script(test_market, table, &table.answers, 2)).collect();
    let follow = |own: &Table| {
        let others = tables.iter().filter(|table| table.watcher.key() != own.watcher.key());
        let mut answers = Vec::from_iter(others.flat_map(|table| table.answers.clone()));
        answers.sort();
        let challenge = |answers| Transaction::ChallengeMany { answers, refunds: false };
        vec![(own.watcher.clone(), Answers::pack(answers).into_iter().map(challenge).collect())]
    };
    let finish = |table: &Table| {
        let lots = table.answers.chunks(table.answers.len().div_ceil(10));
        lots.flat_map(|lot| script(test_market, table, lot, usize::MAX).split_off(2)).collect()
    };
    let stages = [
        ("opened", openings),
        ("followed", tables.iter().map(follow).collect()),
        ("ended", tables.iter().map(finish).collect()),
    ];
    println!("playing {count} games");
    for (stage, scripts) in stages {
        let started = Instant::now();
        perform(scripts).await;
        println!("all {stage} in {:.2?}", started.elapsed());
        if stage == "followed" {
            restart_follower(replicas, &tables[0]).await;
        }
    }
    replicas.print(&before).await;
    read_back(&tables, Status::Overturned(By::Step), WATCHERS, 0).await;
}

async fn watchers(replicas: &Replicas, market: &Market) -> Vec<Party> {
    let connect =
        |n| Client::connect_as(&replicas.founding.cluster, &crate::test_market::identity(n));
    let clients = Vec::from_iter((SERVERS..).take(8).map(connect));
    let watchers = (SERVERS..).zip(clients.iter().cycle()).take(WATCHERS);
    join_all(watchers.map(|(n, client)| market.test_market.party(client, n))).await
}

/// Sells an answer for each of `nonces`, in equal shares.
async fn seat(market: &Market, watchers: &[Party], nonces: std::ops::Range<u64>) -> Vec<Table> {
    let table = async |(index, (server, watcher)): (u64, (&Party, &Party))| {
        let sell = async |nonce| {
            let claim = market.test_market.claim(server.key(), nonce);
            server.claim(&claim).await.unwrap().body.answer
        };
        let share = stream::iter((nonces.start + index..nonces.end).step_by(WATCHERS));
        let answers = share.map(sell).buffered(32).collect().await;
        Table { server: server.clone(), watcher: watcher.clone(), answers }
    };
    join_all((0..).zip(market.servers.iter().zip(watchers)).map(table)).await
}

/// How many moves of a game lead up to its challenger's last, with that one.
pub fn challengers_depth(test_market: &TestMarket) -> u8 {
    test_market.path.len() as u8 / 2 * 2
}

/// A challenger's move in this `turn` of its own, which names a dissection that another has stated.
fn named(test_market: &TestMarket, answer: AnswerNo, turn: u8) -> Transaction {
    let Transaction::Move(stated) = test_market.reply(answer, 2 * usize::from(turn) + 1) else {
        unreachable!("a reply is a move")
    };
    Transaction::Move(Move { dissection: Dissection::Named(stated.dissection.hash()), ..stated })
}

/// Every transaction of one game, in order.
fn game(test_market: &TestMarket, answer: AnswerNo) -> impl Iterator<Item = Transaction> {
    let moves = (0..test_market.path.len()).map(move |number| test_market.reply(answer, number));
    [Transaction::challenge(answer)].into_iter().chain(moves).chain([test_market.proof(answer)])
}

/// The cheapest moves: those that follow another game, and back its assertions by name.
async fn named_moves(replicas: &Replicas, market: &Market, tables: &[Table]) -> f64 {
    let depth = challengers_depth(&market.test_market);
    let up_to_the_proof = |table: &Table| {
        script(&market.test_market, table, &table.answers, market.test_market.path.len() + 1)
    };
    perform(tables.iter().map(up_to_the_proof).collect()).await;
    let follow = |transactions: &dyn Fn(AnswerNo, u8) -> Transaction, rounds: u8| -> Vec<Script> {
        let script = |own: &Table| {
            let others = || tables.iter().filter(|it| it.watcher.key() != own.watcher.key());
            let answers = || others().flat_map(|table| &table.answers);
            let turn = |round| {
                (own.watcher.clone(), answers().map(|&no| transactions(no, round)).collect())
            };
            (0..rounds).map(turn).collect()
        };
        tables.iter().map(script).collect()
    };
    perform(follow(&|answer, _| Transaction::challenge(answer), 1)).await;

    let scripts = follow(&|answer, turn| named(&market.test_market, answer, turn), depth / 2);
    let before = replicas.cpu();
    let rate = perform(scripts).await;
    replicas.print(&before).await;
    read_back(tables, Status::Pending, WATCHERS, depth).await;
    rate
}

/// The dearest mix: each game is alone on its answer, so it has every dissection and a proof to itself.
async fn games(replicas: &Replicas, market: &Market, tables: &[Table]) -> f64 {
    let script = |table: &Table| {
        let lots = table.answers.chunks(OPEN_PER_TABLE);
        lots.flat_map(|answers| script(&market.test_market, table, answers, usize::MAX)).collect()
    };
    let scripts = tables.iter().map(script).collect();
    let before = replicas.cpu();
    let rate = perform(scripts).await;
    replicas.print(&before).await;
    rate
}

/// Turns that must follow one another. The transactions of one turn may land in any order.
type Script = Vec<(Party, Vec<Transaction>)>;

/// The first `turns` of the games on `answers`.
fn script(test_market: &TestMarket, table: &Table, answers: &[AnswerNo], turns: usize) -> Script {
    let mut games: Vec<_> = answers.iter().map(|&answer| game(test_market, answer)).collect();
    let turn = || {
        let transactions: Vec<_> = games.iter_mut().filter_map(Iterator::next).collect();
        let is_servers =
            matches!(transactions.first()?, Transaction::Move(it) if it.reply_to.0 % 2 == 1);
        Some((if is_servers { &table.server } else { &table.watcher }.clone(), transactions))
    };
    std::iter::from_fn(turn).take(turns).collect()
}

/// Runs scripts side by side, sees that the judge took every transaction, and gives the
/// transactions a second.
async fn perform(scripts: Vec<Script>) -> f64 {
    let transactions: usize =
        scripts.iter().flatten().map(|(_, transactions)| transactions.len()).sum();
    let started = Instant::now();
    let perform = async |script: Script| {
        let (ear, mut heard) = mpsc::unbounded_channel();
        let ear: Arc<dyn Listener> = Arc::new(Ear(ear));
        for (party, transactions) in script {
            let mut unheard = transactions.len();
            party.send(transactions, &ear);
            while unheard > 0 {
                for (transaction, outcome) in heard.recv().await.unwrap() {
                    assert!(
                        matches!(outcome, Ok(_) | Err(Refusal::Repeated)),
                        "{transaction:?}: {outcome:?}"
                    );
                    unheard -= 1;
                }
            }
        }
    };
    for performance in join_all(scripts.into_iter().map(|it| tokio::spawn(perform(it)))).await {
        performance.unwrap();
    }
    transactions as f64 / started.elapsed().as_secs_f64()
}

/// Asks the judge about every answer: each must have `games` games, at least `moves` moves along.
async fn read_back(tables: &[Table], status: Status, games: usize, moves: u8) {
    let read = async |table: &Table| {
        let check = async |&answer| {
            let view = table.watcher.client().answer_in_full(AnswerRef::No(answer)).await.unwrap();
            let along = view.games.items.iter().filter(|game| game.moves >= moves).count();
            assert_eq!((view.status, along), (status, games), "answer {answer}");
        };
        stream::iter(&table.answers).for_each_concurrent(8, check).await;
    };
    join_all(tables.iter().map(read)).await;
}
