//! What an honest party spends of its allowance. A loss would show only a party that has spent it all.

use tollgate_protocol::{AccountView, GameParams, LogTime, PendingMove};

use super::{History, require};
use crate::world::Node;

/// Follows one honest party's deadlines.
#[derive(Default)]
pub struct Spending {
    /// For how much log time it had been cut off at the last look.
    cut_off_ms: u64,
    /// The part of that in which it owed something.
    away_ms: u64,
}

impl Spending {
    /// At `now` or later, the party at `node` owed these `moves` and had this `account`.
    pub fn check(
        &mut self,
        history: &mut History,
        (settings, now): (&GameParams, LogTime),
        node: Node,
        account: &AccountView,
        moves: &[PendingMove],
    ) {
        let of_move = |it: &PendingMove| {
            let is_halved = it.allowance_ms.is_some();
            let whole_ms =
                if is_halved { settings.standby_allowance_ms() } else { settings.allowance_ms };
            Some(whole_ms.saturating_sub(it.deadline?.since(now)))
        };
        let reports = account.seats.iter().filter_map(|seat| seat.reports);
        let of_reports =
            reports.map(|it| settings.allowance_ms.saturating_sub(it.deadline.since(now)));
        let spent_ms = moves.iter().filter_map(of_move).chain(of_reports).max();

        let cut_off_ms = history.away_since(node, LogTime(0));
        let lately_ms = cut_off_ms - std::mem::replace(&mut self.cut_off_ms, cut_off_ms);
        let Some(spent_ms) = spent_ms else { return };
        self.away_ms += lately_ms;
        let away_ms = self.away_ms;
        history.story.count_many("looks at a thousand owed moves", (moves.len() >= 1000).into());
        history.story.count_many("looks at a hundred owed moves", (moves.len() >= 100).into());
        require!(
            history.story,
            Allowance,
            spent_ms <= away_ms + 2 * settings.response_window_ms,
            "{node} has spent {spent_ms} ms of its allowance, and was away for {away_ms} ms"
        );
    }
}
