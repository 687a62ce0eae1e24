//! The books, once every answer is settled.

use tollgate_protocol::{
    AccountView, AnswerView, AuditStatus, By, Credits, Funds, GameView, Overview, PartyKey, Side,
    Status,
};
use tollgate_rules::Quote;

use super::{History, RunRecord, require};
use crate::scenario::Scenario;
use crate::world::{Node, World};

/// Holds every account against every answer.
pub fn check_books(
    world: &World,
    overview: &Overview,
    answers: &[AnswerView],
    accounts: &[AccountView],
) {
    let history = &mut *world.history.lock();
    let wealth = |funds: Funds| funds.balance + funds.escrowed + funds.stake + funds.locked;
    let held: Credits = accounts.iter().map(|account| wealth(account.funds)).sum();
    let Overview { issued, burned, redeemed, .. } = *overview;
    let paid: Credits = history.paid_out.iter().map(|it| it.redemption.amount).sum();
    require!(history.story, Conservation, paid == redeemed, "{paid} paid for {redeemed} redeemed");
    let is_conserved = held + burned + redeemed == issued;
    require!(history.story, Conservation, is_conserved, "{held} + {burned} burned, of {issued}");
    for account in accounts {
        let (node, funds) = (history.hosts[&account.key], account.funds);
        let seated = account.seats.iter().filter(|seat| seat.is_taken).map(|seat| seat.bond).sum();
        let is_refundable = |it: &&AnswerView| {
            (it.server, it.status) == (account.key, Status::Final)
                && it.refunded_by != Some(it.server)
        };
        let held_for = |it: &AnswerView| {
            it.receipt.price
                + it.collateral.percent(history.terms_of(&world.scenario, it).burn_percent)
        };
        let refundable = answers.iter().filter(is_refundable).map(held_for).sum();
        let held = if world.scenario.outlasts_retention() { Credits::ZERO } else { refundable };
        let is_held = account.held_for_refunds == held;
        require!(history.story, Conservation, is_held, "{node} should hold {held}: {account:?}");
        let locked = funds.locked - account.held_for_refunds;
        let is_free = (funds.escrowed, locked, account.owed_moves) == (Credits::ZERO, seated, 0);
        require!(history.story, Conservation, is_free, "{node} is still bound: {account:?}");
        let moved = world.scenario.transfers.iter().map(|(from, payment)| {
            let sign = i64::from(payment.to == account.key) - i64::from(from.key() == account.key);
            sign * payment.amount.0 as i64
        });
        let paid = history.paid_out.iter().filter(|it| it.party == account.key);
        let moved = moved.sum::<i64>() - paid.map(|it| it.redemption.amount.0 as i64).sum::<i64>();
        let is_moved = account.net_transfers == moved;
        require!(history.story, Conservation, is_moved, "{node} should net {moved}: {account:?}");
        if node == Node::GATEWAY {
            check_user(&mut history.story, account, answers);
        }
        if Node::WATCHERS.contains(&node) {
            check_refunder(&mut history.story, account, answers);
        }
        let is_lost = |game: &GameView| {
            game.party == account.key && game.verdict.is_some_and(|it| it.winner != game.side)
        };
        let is_unbeaten = Node::WATCHERS.contains(&node)
            && !answers.iter().flat_map(|answer| &answer.games.items).any(is_lost)
            && account.record.challenges_lost + account.record.seats_lost == 0;
        let loss = funds.total_issued.0.saturating_sub(wealth(funds).0);
        require!(
            history.story,
            Vigilance,
            !is_unbeaten || loss <= unrepaid_fees(world, history, account.key, answers, accounts),
            "{node} has only won, and is {loss} poorer"
        );
    }
    for (number, errand) in world.scenario.errands.iter().enumerate() {
        let ids = world.scenario.ids(&errand.purchase);
        let is_paid = |it: &&AnswerView| ids.contains(&it.receipt.id) && !it.is_refunded();
        let paid = Vec::from_iter(answers.iter().filter(is_paid).map(|it| it.receipt.answer));
        let told = history.refunds_told.get(&number);
        let is_due = paid.len() <= usize::from(told.is_none());
        require!(history.story, Conservation, is_due, "one purchase paid for {paid:?}: {told:?}");
    }
    history.check_terms(&world.scenario, answers);
    history.check_seats(&world.scenario, answers, accounts);
    for answer in answers {
        let is_honest = history.hosts[&answer.server] == Node::SERVER;
        history.story.count(match answer.status {
            Status::Overturned(_) if is_honest => "forfeits beyond the allowance",
            Status::Overturned(By::Step) => "overturned by a step",
            Status::Overturned(By::Timeout) => "overturned by a timeout",
            Status::Overturned(By::Contradiction) => "overturned by a contradiction",
            Status::Overturned(By::Loss) => "overturned by a loss of tokens",
            Status::Final | Status::Pending => "final answers",
        });
        history.story.count_many("refunds by challengers", answer.refunded_by.is_some().into());
        answer.games.items.iter().for_each(|_| history.story.count("games"));
        let volunteers = answer.games.items.iter().filter(|game| game.side == Side::Server);
        for (game, verdict) in volunteers.filter_map(|game| Some((game, game.verdict?))) {
            history.story.count(match (verdict.winner, verdict.by) {
                (Side::Server, _) if game.moves == 0 => "volunteers that were not needed",
                (Side::Server, _) => "volunteers that won",
                (Side::Challenger, By::Timeout) => "volunteers that timed out",
                (Side::Challenger, _) => "volunteers that lost a step",
            });
        }
    }
    for node in Node::HONEST_PLAYERS {
        if !history.is_within_allowance(&world.scenario, node) {
            history.story.count("parties away beyond the allowance");
        }
    }
}

/// What `challenger` does not get back of its fees. Fees may take four reserves and half of the rest
/// of a reward. If they come to more, every winner gets the same fraction, rounded down.
fn unrepaid_fees(
    world: &World,
    history: &History,
    challenger: PartyKey,
    answers: &[AnswerView],
    accounts: &[AccountView],
) -> u64 {
    let Scenario { genesis, manifest, .. } = &world.scenario;
    let is_won = |game: &&GameView| {
        game.side == Side::Challenger
            && game.verdict.is_some_and(|it| it.winner == Side::Challenger)
    };
    let unrepaid = |answer: &AnswerView| {
        let won = || answer.games.items.iter().filter(is_won);
        let own = won().find(|game| game.party == challenger)?.fees.0;
        let all: u64 = won().map(|game| game.fees.0).sum();
        let speed = accounts.iter().find(|account| account.key == answer.server)?.speed;
        let terms = history.terms_of(&world.scenario, answer);
        let quote = Quote::new(&genesis.settings, terms, manifest, answer.lengths, speed);
        let reward = answer.collateral.0 - answer.collateral.percent(terms.burn_percent).0;
        let for_fees = reward - reward.saturating_sub(4 * quote.reserve.0) / 2;
        Some(own - (own * for_fees.min(all)).checked_div(all)?)
    };
    answers.iter().filter_map(unrepaid).sum()
}

/// A challenger that has refunded a user gets the price back, unless the answer becomes final,
/// and an audit's unless that is passed too. Its rewards are far larger, but go to its stake, so they hide
/// no loss from its balance.
fn check_refunder(story: &mut RunRecord, challenger: &AccountView, answers: &[AnswerView]) {
    let is_lost =
        |it: &&AnswerView| (it.refunded_by, it.status) == (Some(challenger.key), Status::Final);
    let lost: Credits = answers.iter().filter(is_lost).map(|answer| answer.receipt.price).sum();
    let audits = answers.iter().filter(|it| it.status == Status::Final).filter_map(|it| it.audit);
    let audits = audits
        .filter(|it| (it.refunded_by, it.status) == (Some(challenger.key), AuditStatus::Passed));
    let lost = lost + audits.map(|it| it.price).sum();
    let Funds { balance, total_issued, total_staked, total_unstaked, .. } = challenger.funds;
    require!(
        story,
        Conservation,
        balance + lost + total_staked >= total_issued + total_unstaked,
        "a challenger has lost {lost} by refunds, and has {:?}",
        challenger.funds
    );
}

/// A user pays for the final answers that no challenger bought, and for the audits of final answers
/// that it ordered and that were passed, unless an auditor bought them. Only a contradiction earns it anything.
fn check_user(story: &mut RunRecord, user: &AccountView, answers: &[AnswerView]) {
    let bought =
        |status| answers.iter().filter(move |it| (it.user, it.status) == (user.key, status));
    let kept = bought(Status::Final).filter(|answer| answer.refunded_by.is_none());
    let audits = bought(Status::Final).filter_map(|it| it.audit);
    let audits = audits.filter(|audit| audit.is_ordered && audit.status == AuditStatus::Passed);
    let audits = audits.filter(|audit| audit.refunded_by.is_none());
    let due: Credits =
        kept.map(|answer| answer.receipt.price).chain(audits.map(|it| it.price)).sum();
    let contradicted = bought(Status::Overturned(By::Contradiction));
    let most_reward: Credits = contradicted.map(|answer| answer.collateral).sum();
    let Funds { balance, stake, total_issued, .. } = user.funds;
    let total_issued = Credits(total_issued.0.saturating_add_signed(user.net_transfers));
    let is_square = (total_issued..=total_issued + most_reward).contains(&(balance + stake + due));
    require!(
        story,
        Conservation,
        is_square,
        "a user owed {due} of {total_issued}, and has {balance}"
    );
}
