//! One loop that serves every bonded party's connections, in rounds.
//!
//! Each party has an **allowance** of bytes in each beat, however many connections it has. A round gives
//! one turn to each party that has work and is within its allowance. Parties that are over it are **heavy**.
//! They then take turns for twice as long as the others took, and for at least one turn. So a flood adds
//! one turn to an idle port's round, and a party that is honestly busy is never starved.
//!
//! Nothing waits for a beat: a round begins as soon as there is work, and takes in all that has come.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::task::{coop, yield_now};
use tokio::time::Instant;
use tollgate_protocol::PartyKey;

use crate::wakes::{PartWaker, Wakes};

/// After running for so long, the loop lets its runtime's other tasks go first.
const BEAT: Duration = Duration::from_millis(4);
/// What one thread can decrypt, decode and answer in a beat.
const BEAT_BYTES: usize = 2 << 20;
/// A party's allowance in each beat: a megabyte a second. A watcher that samples 1% of the target's
/// claims takes half of that.
const ALLOWANCE_BYTES: usize = 4 << 10;
/// A party can save up so much of its allowance.
const SAVINGS: Duration = Duration::from_millis(500);
/// No party stays heavy for longer than this after its last turn.
const LONGEST_DEBT: Duration = Duration::from_secs(1);
/// What a connection may read in one turn, and what it may write.
const QUOTA_BYTES: usize = 256 << 10;
/// It may move so much each way however long that takes. The clock counts on one turn for 100 ms of a party's
/// guaranteed moves, and of the tokens that its deadlines count on, even if the thread is starved.
const SURE_BYTES: usize = 100 << 10;
/// Heavy parties together may take so many times what the others have taken in the same round.
const HEAVY_WEIGHT: usize = 2;
/// The most that they add to a round.
const MOST_HEAVY_BYTES: usize = 8 * BEAT_BYTES;

/// What is left for one half of a turn: its reading, or its writing.
///
/// Some work moves few bytes, such as a feed whose filter passes nothing. So time counts too, as the
/// bytes that could have been moved in it.
pub struct Quota {
    began_at: Instant,
    bytes: usize,
}

impl Quota {
    /// A whole one, whose time runs from now.
    pub fn begin() -> Self {
        Self { began_at: Instant::now(), bytes: 0 }
    }

    /// Counts `bytes` against it.
    pub fn charge(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Whether more work may be begun.
    pub fn is_left(&self) -> bool {
        self.spent_bytes() < QUOTA_BYTES
    }

    /// Whether more bytes may be read from the socket, or written to it.
    pub fn is_left_for_socket(&self) -> bool {
        self.bytes < SURE_BYTES || self.is_left()
    }

    /// The bytes that were charged, or those that its time is worth if that is more.
    pub fn spent_bytes(&self) -> usize {
        let beats = self.began_at.elapsed().div_duration_f32(BEAT);
        self.bytes.max((beats * BEAT_BYTES as f32) as usize)
    }
}

/// A connection, as the loop sees it.
pub trait Served: Send {
    /// Does what its [quotas](Quota) allow, and adds what it has spent of them to `spent_bytes`. If work
    /// is left, it wakes `context`. It is ready once it has no more business in the loop.
    fn take_turn(&mut self, context: &mut Context, spent_bytes: &mut usize) -> Poll<()>;

    /// Takes it back from the loop, after that last turn.
    fn leave(self: Box<Self>) {}
}

/// A handle on the loop, which ends with the last of its clones.
#[derive(Clone)]
pub struct Rounds(mpsc::UnboundedSender<Newcomer>);

enum Newcomer {
    Connection(PartyKey, Box<dyn Served>),
    StandIn(oneshot::Sender<()>),
}

impl Rounds {
    /// The handle, and the loop for the caller to spawn.
    pub fn new() -> (Self, impl Future<Output = ()> + Send) {
        let (sender, newcomers) = mpsc::unbounded_channel();
        // Tokio's own budget would end a round after a few dozen sockets.
        (Self(sender), coop::unconstrained(Loop::default().run(newcomers)))
    }

    /// Serves `connection` out of `party`'s allowance.
    pub fn serve(&self, party: PartyKey, connection: Box<dyn Served>) {
        _ = self.0.send(Newcomer::Connection(party, connection));
    }

    /// Takes as long as a heavy party would wait for a turn. No party waits longer.
    pub async fn stand_in(&self) {
        let (turn, has_come) = oneshot::channel();
        _ = self.0.send(Newcomer::StandIn(turn));
        _ = has_come.await;
    }
}

#[derive(Default)]
struct Loop {
    connections: HashMap<u64, Member>,
    next_number: u64,
    wakes: Wakes,
    /// Hanging up clears no party's debt. Only bonded keys get in, which bounds it.
    accounts: Vec<Account>,
    account_numbers: HashMap<PartyKey, usize>,
    /// The accounts that wait for a turn.
    light: VecDeque<usize>,
    heavy: VecDeque<HeavyWaiter>,
    /// What has been spent since the loop last let other tasks run.
    unbroken_bytes: usize,
}

struct Member {
    connection: Box<dyn Served>,
    waker: PartWaker,
    account: usize,
}

struct Account {
    /// Its connections that have work. The account waits in a queue exactly while there are some.
    woken: VecDeque<u64>,
    /// When its allowance will have paid for all that it has spent.
    paid_at: Instant,
}

enum HeavyWaiter {
    Account(usize),
    StandIn(oneshot::Sender<()>),
}

impl Loop {
    async fn run(mut self, mut newcomers: mpsc::UnboundedReceiver<Newcomer>) {
        while poll_fn(|context| self.poll_work(context, &mut newcomers)).await.is_some() {
            let mut light_bytes = 0;
            for _ in 0..self.light.len() {
                let account = self.light.pop_front().expect("it was counted");
                light_bytes += self.give_turn(account).await;
            }
            let most_bytes = (HEAVY_WEIGHT * light_bytes).clamp(1, MOST_HEAVY_BYTES);
            let mut heavy_bytes = 0;
            while heavy_bytes < most_bytes
                && let Some(waiter) = self.heavy.pop_front()
            {
                match waiter {
                    HeavyWaiter::Account(account) => heavy_bytes += self.give_turn(account).await,
                    HeavyWaiter::StandIn(turn) => _ = turn.send(()),
                }
            }
            // Only the runtime learns which sockets have become readable, and only while this task rests.
            if heavy_bytes > 0 {
                self.rest().await;
            }
        }
    }

    /// Ready once anyone waits for a turn. None if the last handle has been dropped.
    fn poll_work(
        &mut self,
        context: &mut Context,
        newcomers: &mut mpsc::UnboundedReceiver<Newcomer>,
    ) -> Poll<Option<()>> {
        while let Poll::Ready(newcomer) = newcomers.poll_recv(context) {
            match newcomer {
                Some(Newcomer::Connection(party, connection)) => self.add(party, connection),
                Some(Newcomer::StandIn(turn)) => self.heavy.push_back(HeavyWaiter::StandIn(turn)),
                None => return Poll::Ready(None),
            }
        }
        self.wakes.register(context);
        let now = Instant::now();
        while let Some(number) = self.wakes.pop() {
            let Some(&Member { account, .. }) = self.connections.get(&number) else { continue };
            self.accounts[account].woken.push_back(number);
            if self.accounts[account].woken.len() == 1 {
                self.enqueue(account, now);
            }
        }
        if self.light.is_empty() && self.heavy.is_empty() {
            self.unbroken_bytes = 0;
            return Poll::Pending;
        }
        Poll::Ready(Some(()))
    }

    fn add(&mut self, party: PartyKey, connection: Box<dyn Served>) {
        let account = *self.account_numbers.entry(party).or_insert_with(|| {
            self.accounts.push(Account { woken: VecDeque::new(), paid_at: Instant::now() });
            self.accounts.len() - 1
        });
        self.next_number += 1;
        let waker = self.wakes.add(self.next_number);
        self.connections.insert(self.next_number, Member { connection, waker, account });
    }

    fn enqueue(&mut self, account: usize, now: Instant) {
        match self.accounts[account].paid_at > now + SAVINGS {
            true => self.heavy.push_back(HeavyWaiter::Account(account)),
            false => self.light.push_back(account),
        }
    }

    /// Gives a turn to the account's connection that has waited for longest, and says what that cost.
    async fn give_turn(&mut self, account: usize) -> usize {
        let Account { woken, paid_at } = &mut self.accounts[account];
        let number = woken.pop_front().expect("an account waits only while it has work");
        let Member { connection, waker, .. } =
            self.connections.get_mut(&number).expect("a connection leaves only in its turn");
        // Even a turn that does nothing must use up the round.
        let mut spent_bytes = 1;
        if connection.take_turn(&mut waker.begin_poll(), &mut spent_bytes).is_ready() {
            self.connections.remove(&number).into_iter().for_each(|it| it.connection.leave());
        }
        let now = Instant::now();
        let cost = BEAT.mul_f32(spent_bytes as f32 / ALLOWANCE_BYTES as f32);
        *paid_at = (now.max(*paid_at) + cost).min(now + SAVINGS + LONGEST_DEBT);
        if !woken.is_empty() {
            self.enqueue(account, now);
        }
        self.unbroken_bytes += spent_bytes;
        if self.unbroken_bytes >= BEAT_BYTES {
            self.rest().await;
        }
        spent_bytes
    }

    async fn rest(&mut self) {
        self.unbroken_bytes = 0;
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;

    use super::*;

    /// Whose each turn has been.
    type Turns = Arc<Mutex<Vec<u8>>>;

    /// A connection that has so many turns of work, of so many bytes each.
    struct Busy {
        key: u8,
        turns_left: usize,
        bytes: usize,
        turns: Turns,
    }

    impl Served for Busy {
        fn take_turn(&mut self, context: &mut Context, spent_bytes: &mut usize) -> Poll<()> {
            self.turns.lock().push(self.key);
            *spent_bytes = self.bytes;
            self.turns_left -= 1;
            context.waker().wake_by_ref();
            if self.turns_left == 0 { Poll::Ready(()) } else { Poll::Pending }
        }
    }

    struct Port {
        rounds: Rounds,
        turns: Turns,
    }

    impl Port {
        fn new() -> Self {
            let (rounds, serving) = Rounds::new();
            tokio::spawn(serving);
            Self { rounds, turns: Turns::default() }
        }

        fn connect(&self, key: u8, turns_left: usize, bytes: usize) {
            let busy = Busy { key, turns_left, bytes, turns: self.turns.clone() };
            self.rounds.serve(PartyKey([key; 32]), Box::new(busy));
        }

        /// Waits until each of `keys` floods and is heavy, and forgets the turns so far.
        async fn flood(&self, keys: std::ops::Range<u8>) {
            keys.clone().for_each(|key| self.connect(key, usize::MAX, QUOTA_BYTES));
            self.next_turns(10 * keys.len()).await;
            self.turns.lock().clear();
        }

        async fn next_turns(&self, count: usize) -> Vec<u8> {
            while self.turns.lock().len() < count {
                yield_now().await;
            }
            self.turns.lock().drain(..).take(count).collect()
        }
    }

    fn count(turns: &[u8], key: u8) -> usize {
        turns.iter().filter(|&&it| it == key).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_light_party_waits_for_one_turn_however_many_flood() {
        let port = Port::new();
        port.flood(1..200).await;
        port.connect(0, 10, 100);
        assert_eq!(count(&port.next_turns(20).await, 0), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn more_connections_get_a_party_no_more_turns() {
        let port = Port::new();
        (0..100).for_each(|_| port.connect(1, usize::MAX, QUOTA_BYTES));
        port.flood(1..3).await;
        assert_eq!(count(&port.next_turns(100).await, 2), 50);
    }

    #[tokio::test(start_paused = true)]
    async fn hanging_up_clears_no_debt() {
        let port = Port::new();
        port.connect(0, 1, 4 * QUOTA_BYTES);
        port.flood(1..50).await;
        port.connect(0, 1, 100);
        assert_eq!(count(&port.next_turns(40).await, 0), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn light_parties_earn_the_heavy_more_turns_in_a_round() {
        let port = Port::new();
        port.flood(100..120).await;
        (0..8).for_each(|key| port.connect(key, 2, QUOTA_BYTES / 2));
        let turns = port.next_turns(24).await;
        let is_light = Vec::from_iter(turns.iter().map(|&key| key < 100));
        assert_eq!(is_light, [[true; 8], [false; 8], [true; 8]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stand_in_waits_behind_every_heavy_party() {
        let port = Port::new();
        port.flood(0..50).await;
        let turns = tokio::spawn(async move {
            port.turns.lock().clear();
            port.rounds.stand_in().await;
            port.turns.lock().clone()
        });
        let turns = turns.await.unwrap();
        assert!((0..50).filter(|&key| count(&turns, key) > 0).count() >= 49, "{turns:?}");
        assert!(turns.len() <= 52, "{turns:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn time_uses_up_a_quota_though_no_bytes_move() {
        let quota = Quota::begin();
        assert!(quota.is_left());
        tokio::time::advance(Duration::from_millis(1)).await;
        assert!(!quota.is_left());
    }
}
