//! Runs that went unpaid through the server's own overbooking, pause or slowness.
//!
//! They cost their users no trust. The server only stops betting that such runs will be short. An answer that is
//! ordered again starts with room to get further than it did. A user who has had many tokens for nothing gets
//! room for its whole limits, or keeping a server full would be a way to get tokens free without end.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{AnswerId, PartyKey};

const REMEMBERED_FOR: Duration = Duration::from_secs(600);

pub(crate) struct Losses {
    most_tokens: u64,
    /// How far each answer's output came, and when it was first lost.
    answers: BTreeMap<AnswerId, (u32, Instant)>,
    /// The tokens of each user's lost runs, and when the first was lost.
    users: BTreeMap<PartyKey, (u64, Instant)>,
}

impl Losses {
    /// It overbooks for a user until that has lost it `most_tokens`.
    pub fn new(most_tokens: u64) -> Self {
        Self { most_tokens, answers: BTreeMap::new(), users: BTreeMap::new() }
    }

    /// A run has made so much `output`, which is so many `tokens` with its prompt.
    pub fn add(&mut self, user: PartyKey, id: AnswerId, output: u32, tokens: u64) {
        let (furthest, _) = self.answers.entry(id).or_insert((0, Instant::now()));
        *furthest = output.max(*furthest);
        self.users.entry(user).or_insert((0, Instant::now())).0 += tokens;
    }

    /// How much output a new run is taken to reach.
    pub fn expected_output(&self, user: PartyKey, id: AnswerId) -> u32 {
        if self.users.get(&user).is_some_and(|&(tokens, _)| tokens > self.most_tokens) {
            return u32::MAX;
        }
        self.answers.get(&id).map_or(0, |&(output, _)| output)
    }

    pub fn sweep(&mut self) {
        self.answers.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
        self.users.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_run_is_expected_to_get_as_far_again_and_many_end_the_overbooking_for_a_while() {
    let [user, stranger] = [1, 2].map(|it| PartyKey([it; 32]));
    let [lost, new] = [1, 2].map(|it| AnswerId([it; 32]));
    let mut losses = Losses::new(1000);
    losses.add(user, lost, 600, 610);
    assert_eq!([lost, new].map(|id| losses.expected_output(user, id)), [600, 0]);
    losses.add(user, lost, 600, 610);
    assert_eq!([user, stranger].map(|it| losses.expected_output(it, new)), [u32::MAX, 0]);
    tokio::time::advance(REMEMBERED_FOR).await;
    losses.sweep();
    assert_eq!(losses.expected_output(user, lost), 0);
}
