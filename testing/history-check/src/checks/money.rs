//! A user gets what it pays for, and pays for nothing else.

use std::collections::{BTreeMap, BTreeSet};

use crate::dossier::Dossier;
use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{Account, AuditStatus, By, Deed, Game, Overview, Role, Sale, Side, Status, View};
use crate::time::LogTime;

/// The tokens that were delivered are the ones that can be challenged.
pub fn delivery(evidence: &Evidence, finding: &mut Finding) {
    for purchase in &evidence.log.purchases {
        if let Sale::Bought { receipt, delivered_len, delivered_root } = &purchase.result {
            let holds = (receipt.id, receipt.output_len, receipt.output_root)
                == (purchase.id, *delivered_len, *delivered_root)
                && *delivered_len <= purchase.max_tokens;
            require!(finding, holds, "{} was delivered otherwise than claimed", purchase.id);
        }
    }
}

/// The totals, if nothing moved while the accounts were read.
fn still_totals<'h>(evidence: &Evidence<'h>) -> Option<&'h Overview> {
    let [before, after] = &evidence.log.overviews[..] else { return None };
    let motion = |it: &Overview| (it.claimed, it.paid, it.overturned, it.burned, it.redeemed);
    (motion(before) == motion(after)).then_some(after)
}

/// Every credit that was issued is held, burned or redeemed, and none stays tied up in what is settled.
pub fn conservation(evidence: &Evidence, finding: &mut Finding) {
    let Some(totals) = still_totals(evidence) else { return };
    let sum = |part: fn(&Account) -> u64| -> u128 {
        evidence.log.accounts.iter().map(|account| u128::from(part(account))).sum()
    };
    let (issued, burned) =
        (u128::from(totals.issued), u128::from(totals.burned) + u128::from(totals.redeemed));
    let tied = sum(|it| it.escrowed) + sum(|it| it.locked);
    let held = sum(|it| it.balance) + sum(|it| it.stake) + tied;
    if sum(|it| it.total_issued) == issued {
        let holds = held + burned == issued;
        require!(finding, holds, "{issued} credits were issued, {held} held and {burned} burned");
        let redemptions = evidence.log.payments.iter().filter(|it| it.to.is_none());
        let told: u128 = redemptions.map(|it| u128::from(it.credits)).sum();
        let redeemed = u128::from(totals.redeemed);
        require!(
            finding,
            told == redeemed,
            "{redeemed} credits were redeemed, and users were told of {told}"
        );
    }
    if totals.paid.checked_add(totals.overturned) == Some(totals.claimed) && totals.open_games == 0
    {
        let tied = tied.abs_diff(sum(|it| it.seat_bonds) + sum(|it| it.held_for_refunds));
        require!(finding, tied == 0, "all is settled, and {tied} credits are still tied up");
    }
}

/// What the judge shows as an answer's collateral is at least the terms' multiple of its price. It is
/// what the server has locked while the answer is pending, and what it has lost if the answer fell. A
/// pass takes its price out of it: a drawn audit's at once, and an ordered one's if the answer falls. So
/// does a volunteer that has saved it, once it is final.
pub fn collateral(evidence: &Evidence, finding: &mut Finding) {
    let (multiple, end_us) =
        (evidence.history.run.genesis.terms.collateral_multiple, evidence.history.end_us);
    let burn_percent = i128::from(evidence.history.run.genesis.terms.burn_percent);
    let fine = |view: &View| i128::from(view.collateral) * burn_percent / 100;
    let mut volunteers_pay = BTreeMap::<_, i128>::new();
    let mut refundable = BTreeMap::<_, [i128; 2]>::new();
    let mut sales = BTreeMap::<_, Vec<_>>::new();
    for (answer, dossier) in &evidence.answers {
        let Some(view) = dossier.last_views(end_us).last() else { continue };
        let least = u128::from(view.receipt.price) * u128::from(multiple);
        let wholes = dossier.views.iter().map(|(_, it)| {
            (it.status, u128::from(it.collateral) + u128::from(it.paid_for_audit()))
        });
        let whole = wholes.clone().map(|(_, whole)| whole).fold(least, u128::max);
        let pay = most_volunteers_pay(dossier, view);
        let holds = wholes.into_iter().all(|(status, left)| {
            whole - left <= if status == Status::Final { pay.into() } else { 0 }
        });
        require!(finding, holds, "answer {answer}'s collateral changed, or is under {least}");
        *volunteers_pay.entry(view.server).or_default() += i128::from(pay);
        let sums = refundable.entry(view.server).or_default();
        for (sum, is_held) in sums.iter_mut().zip(is_price_held(evidence, dossier, view)) {
            *sum += if is_held { i128::from(view.receipt.price) + fine(view) } else { 0 };
        }
        let has_won = dossier.games().any(|game| game.winner == Some(Side::Server));
        sales.entry(view.server).or_default().push((view, has_won));
    }
    // Accounts can be held only against all their answers, with no window closing meanwhile.
    let count =
        |status| sales.values().flatten().filter(|(it, _)| it.status == status).count() as u64;
    let read = [Status::Pending, Status::Final, Status::Overturned].map(count);
    let is_all = |it: &&Overview| {
        (it.claimed, it.paid, it.overturned) == (read.iter().sum(), read[1], read[2])
    };
    if still_totals(evidence).filter(is_all).is_none() {
        return;
    }
    for account @ Account { key, locked, .. } in &evidence.log.accounts {
        let Some(sales) = sales.get(key) else { continue };
        let sum = |status, part: fn(&View) -> u64| -> i128 {
            sales
                .iter()
                .filter(|(it, _)| it.status == status)
                .map(|(it, _)| i128::from(part(it)))
                .sum()
        };
        let paid =
            sum(Status::Final, |it| if it.is_refunded_late() { 0 } else { it.receipt.price });
        let held = i128::from(account.held_for_refunds);
        let [least, most] = refundable[key];
        let holds = (least..=most).contains(&held);
        require!(finding, holds, "{key} has {held} held for refunds, and not {least} to {most}");
        let at_risk = sum(Status::Pending, |it| it.collateral) + held;
        require!(
            finding,
            i128::from(*locked) == at_risk,
            "{key} has {locked} locked, and not {at_risk}"
        );
        let contradicted = sales.iter().filter(|(it, _)| it.is_refunded_late());
        let earned = paid
            - contradicted.map(|(it, _)| fine(it)).sum::<i128>()
            - volunteers_pay[key]
            - sum(Status::Overturned, |it| it.collateral)
            - sales.iter().map(|(it, _)| i128::from(it.paid_for_audit())).sum::<i128>();
        let gained = account.gain();
        // A challenger that loses pays the server too.
        let holds =
            gained == earned || (gained > earned && sales.iter().any(|(_, has_won)| *has_won));
        require!(finding, holds, "{key} gained {gained}, and its answers come to {earned}");
    }
}

/// A final answer's price and fine stay locked until its retention ends, and is released within a response window of
/// that. Says whether it was surely locked when the accounts were read, and whether it may have been.
fn is_price_held(evidence: &Evidence, dossier: &Dossier, last: &View) -> [bool; 2] {
    let is_refundable = last.status == Status::Final && !last.is_refunded_late();
    let (Some(settlement), [before, after], true) =
        (dossier.settlement(), &evidence.log.overviews[..], is_refundable)
    else {
        return [false; 2];
    };
    let ends_after = |from_ms: LogTime| from_ms.saturating_add(evidence.settings.retention_ms);
    let released_ms = ends_after(evidence.latest_at(settlement.told_us))
        .saturating_add(evidence.settings.response_window_ms);
    [
        after.log_time_ms < ends_after(last.receipt.window_closes_at_ms),
        before.log_time_ms < released_ms,
    ]
}

/// A bonded volunteer that has beaten a challenger gets the price of a replay, once the answer is final.
fn most_volunteers_pay(dossier: &Dossier, last: &View) -> u64 {
    let is_saviour = |game: &Game| {
        game.id.side == Side::Server && game.id.party != last.server && game.moves > 0
    };
    let is_due = last.status == Status::Final && dossier.games().any(is_saviour);
    dossier.contest.filter(|_| is_due).map_or(0, |contest| contest.replay_price)
}

/// A user is charged once for each answer that stands, unless a challenger has bought it, and for no
/// other. One who contradicts an answer with no game or audit in play gets what is not burned of its collateral.
/// Each payment counts once.
pub fn refunds(evidence: &Evidence, finding: &mut Finding) {
    let (run, log) = (&evidence.history.run, &evidence.log);
    let (mut owed, mut read) = (BTreeMap::<_, i128>::new(), BTreeSet::new());
    for dossier in evidence.answers.values() {
        let Some(view) = dossier.last_views(evidence.history.end_us).last() else { continue };
        let collateral = i128::from(view.collateral);
        let burned = collateral * i128::from(run.genesis.terms.burn_percent) / 100;
        let games =
            || dossier.last_games(evidence.history.end_us).unwrap_or_default().into_values();
        let had_auditor =
            view.audit.is_some_and(|it| it.status == AuditStatus::Failed && it.auditor.is_some());
        let has_finder = || had_auditor || games().any(|game| game.by == Some(By::Contradiction));
        early_refund(evidence, dossier, view, finding);
        read.insert(view.receipt.id);
        *owed.entry(view.user).or_default() += match (view.status, view.by) {
            (Status::Overturned, Some(By::Contradiction)) if !has_finder() => burned - collateral,
            (Status::Overturned, _) => 0,
            _ if view.refunded_by.is_some() => 0,
            _ => view.receipt.price.into(),
        };
    }
    for payment in &log.payments {
        *owed.entry(payment.from).or_default() += i128::from(payment.credits);
        payment.to.inspect(|&to| *owed.entry(to).or_default() -= i128::from(payment.credits));
    }
    // A purchase that failed may have been claimed all the same, if the judge has claims to spare.
    let is_all = evidence.has_read_every_answer();
    let unread = log.purchases.iter().filter(|it| !is_all && !read.contains(&it.id));
    let in_doubt: BTreeSet<_> = unread.map(|purchase| purchase.user).collect();
    let users = log.accounts.iter().filter(|account| !log.parties.contains_key(&account.key));
    for Account { key, balance, total_issued, unread_price, .. } in users {
        let owed = owed.get(key).copied().unwrap_or(0) + i128::from(*unread_price);
        let charged = i128::from(*total_issued) - i128::from(*balance);
        let holds = charged == owed || (charged > owed && in_doubt.contains(key));
        require!(finding, holds, "user {key} was charged {charged}, and owed {owed}");
    }
}

/// No user has more answers than it began purchases. A gateway that takes a retry for a new purchase
/// breaks this, and not [`refunds`], since each of the two answers is rightly charged.
pub fn pays_once(evidence: &Evidence, finding: &mut Finding) {
    let log = &evidence.log;
    let surge = evidence.attempts().filter(|it| it.batch.client.starts_with("surge-"));
    let surged = BTreeSet::from_iter(surge.filter_map(|it| match &it.transaction.deed {
        Deed::Claim { id, .. } => Some(**id),
        _ => None,
    }));
    let (mut answers, mut ended) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for (_, dossier) in evidence.answers.range(evidence.history.run.workload.backlog..) {
        if let Some((_, view)) = dossier.views.first()
            && !surged.contains(&view.receipt.id)
        {
            *answers.entry(view.user).or_default() += 1;
        }
    }
    log.purchases.iter().for_each(|purchase| *ended.entry(purchase.user).or_default() += 1);
    for (user, answers) in answers {
        let begun = log.wishes.get(&user).max(ended.get(&user)).copied().unwrap_or(0);
        let holds = answers <= begun;
        require!(finding, holds, "user {user} has {answers} answers for {begun} purchases");
    }
}

/// Only a challenger that offered to refund the user has done so. A watcher always can, so once its
/// offer is in, somebody has. After finality, the server refunds the user if it is contradicted.
fn early_refund(evidence: &Evidence, dossier: &Dossier, last: &View, finding: &mut Finding) {
    let id = last.receipt.id;
    let offers = dossier.attempts.iter();
    let mut offers =
        offers.filter(|it| matches!(it.transaction.deed, Deed::Challenge { refunds: true, .. }));
    if last.is_refunded_late() {
        let is_misdelivered = dossier.contest.is_some_and(|it| it.lie.as_deref() == Some("output"));
        require!(
            finding,
            is_misdelivered,
            "{id} was delivered as claimed, and its server paid for it"
        );
    } else if let Some(payer) = last.refunded_by {
        let games = dossier.last_games(evidence.history.end_us);
        let has_game = games.is_none_or(|games| {
            games.keys().any(|game| game.party == payer && game.side == Side::Challenger)
        });
        // A party that was killed may have left no word of its challenge.
        let withheld = dossier.attempts.iter().any(|it| {
            it.batch.signer == Some(payer)
                && it.is_accepted()
                && matches!(it.transaction.deed, Deed::Challenge { refunds: false, .. })
        });
        require!(finding, has_game && !withheld, "{payer} paid for {id}, and did not offer to");
    } else {
        let is_watcher = |key| evidence.role(&key) == Some(Role::Watcher);
        let is_due = offers.any(|it| it.is_accepted() && it.batch.signer.is_some_and(is_watcher));
        require!(finding, !is_due, "a watcher offered to refund {id}, and nobody has");
        let mut accepted = dossier.attempts.iter().filter(|it| it.is_accepted());
        if accepted.any(|it| matches!(it.transaction.deed, Deed::Contradict { .. })) {
            let holds = last.status == Status::Overturned;
            require!(finding, holds, "{id} was contradicted, and its user has had no refund");
        }
    }
}
