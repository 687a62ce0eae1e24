//! What a provider charges, while that changes.
//!
//! Buyers read offers only now and then. So a tariff stays good for a while after another is listed.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{Decline, Tariff};

/// A gateway reads 4,000 offers several times in this long.
const GRACE: Duration = Duration::from_secs(60);

pub(crate) struct Tariffs {
    listed: Tariff,
    /// On its way to the judge, where a buyer may read it before the server hears back.
    proposed: Option<Tariff>,
    /// Each with the time at which it was replaced.
    earlier: Vec<(Tariff, Instant)>,
}

impl Tariffs {
    pub fn new(listed: Tariff, just_replaced: Option<Tariff>) -> Self {
        let earlier = Vec::from_iter(just_replaced.map(|it| (it, Instant::now())));
        Self { listed, proposed: None, earlier }
    }

    pub fn propose(&mut self, tariff: Tariff) {
        self.proposed = Some(tariff);
    }

    /// The judge has answered the proposal.
    pub fn handle_reply(&mut self, is_listed: bool) {
        if let Some(new) = self.proposed.take().filter(|_| is_listed) {
            self.earlier.retain(|(_, at)| at.elapsed() < GRACE);
            self.earlier.push((self.listed, Instant::now()));
            self.listed = new;
        }
    }

    pub fn check(&self, ordered: Tariff) -> Result<(), Decline> {
        let is_good = ordered == self.listed
            || Some(ordered) == self.proposed
            || self.earlier.iter().any(|&(it, at)| it == ordered && at.elapsed() < GRACE);
        is_good.then_some(()).ok_or(Decline::WrongTariff { tariff: self.listed })
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_tariff_is_good_for_a_while_and_a_refused_one_is_not() {
    use tollgate_protocol::Credits;

    let all = [1, 2, 3].map(|it| Tariff { prompt_token: Credits(it), output_token: Credits(it) });
    let good = |tariffs: &Tariffs| all.map(|it| tariffs.check(it).is_ok());
    let mut tariffs = Tariffs::new(all[0], None);
    tariffs.propose(all[1]);
    assert_eq!(good(&tariffs), [true, true, false]);
    tariffs.handle_reply(false);
    tariffs.propose(all[2]);
    tariffs.handle_reply(true);
    assert_eq!(good(&tariffs), [true, false, true]);
    tokio::time::advance(GRACE).await;
    assert_eq!(tariffs.check(all[0]), Err(Decline::WrongTariff { tariff: all[2] }));
}
