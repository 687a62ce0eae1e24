//! The plays that lie in how a move is sent. To the player runtime they look like a busy judge.

use std::sync::Arc;

use tollgate_client::{Client, Listener, Party};
use tollgate_player_runtime::Courier;
use tollgate_protocol::{
    AnswerNo, GameParams, PartyKey, PendingMove, Refusal, Scope, Side, Transaction, Turn,
};

use crate::Play;
use crate::garbage::garbage;

/// A courier that tampers with the moves of some games.
pub(crate) struct Tamperer<F> {
    honest: Arc<dyn Courier>,
    play: F,
    /// The way that garbage goes, if not that of its party's moves.
    drain: Option<Client>,
}

impl<F: Fn(PartyKey, AnswerNo) -> Play + Send + Sync + 'static> Tamperer<F> {
    pub fn before(honest: Arc<dyn Courier>, drain: Option<Client>, play: F) -> Arc<dyn Courier> {
        Arc::new(Self { honest, play, drain })
    }
}

impl<F: Fn(PartyKey, AnswerNo) -> Play + Send + Sync> Courier for Tamperer<F> {
    fn send(
        &self,
        party: &Party,
        mut transactions: Vec<Transaction>,
        listener: &Arc<dyn Listener>,
    ) {
        let play = |transaction: &Transaction| {
            let moved_in = transaction.answer().filter(|_| {
                !matches!(
                    transaction,
                    Transaction::Challenge { .. }
                        | Transaction::StandBy { .. }
                        | Transaction::Defend { .. }
                )
            });
            moved_in.map_or(Play::Prompt, |answer| (self.play)(party.key(), answer))
        };
        let late: Vec<_> = transactions
            .extract_if(.., |transaction| play(transaction) == Play::LastMoment)
            .collect();
        let spoiled: Vec<_> =
            transactions.extract_if(.., |transaction| play(transaction) == Play::Garbage).collect();
        if !late.is_empty() {
            tokio::spawn(dawdle(self.honest.clone(), party.clone(), late, listener.clone()));
        }
        if !spoiled.is_empty() {
            let client = self.drain.as_ref().unwrap_or(party.client()).clone();
            tokio::spawn(litter(client, party.clone(), spoiled, listener.clone()));
        }
        self.honest.send(party, transactions, listener);
    }
}

/// Sends the moves whose deadlines are at hand, and has the rest come back when theirs are.
async fn dawdle(
    honest: Arc<dyn Courier>,
    party: Party,
    transactions: Vec<Transaction>,
    listener: Arc<dyn Listener>,
) {
    let client = party.client();
    let mut answers: Vec<_> = transactions.iter().filter_map(Transaction::answer).collect();
    answers.sort();
    answers.dedup();
    let pending_moves = client.pending_moves(party.key(), Scope::Only(answers)).await;
    let settings = &client.genesis().settings;
    let send_by = client.now().after(margin_ms(settings));

    let (mut due, mut held) = (Vec::new(), Vec::new());
    for transaction in transactions {
        let from = pending_moves
            .partition_point(|pending_move| Some(pending_move.answer) < transaction.answer());
        let own = pending_moves[from..]
            .iter()
            .take_while(|pending_move| Some(pending_move.answer) == transaction.answer());
        let pending_move = own.filter(|pending_move| holds_up(pending_move, &transaction)).last();
        let wait_ms = pending_move
            .and_then(|pending_move| pending_move.deadline)
            .map_or(0, |at| at.since(send_by));
        // A backup challenger has no deadline until it is called, and then at least a window.
        let is_following =
            pending_move.is_some_and(|pending_move| pending_move.following.is_some());
        let wait_ms = if is_following { settings.response_window_ms / 2 } else { wait_ms };
        let is_a_later_move =
            pending_move.is_some_and(|pending_move| is_after(&transaction, pending_move));
        if wait_ms == 0 && !is_a_later_move {
            due.push(transaction);
        } else {
            let retry_after_ms = wait_ms.try_into().unwrap_or(u32::MAX).max(1);
            held.push((transaction, Err(Refusal::Busy { retry_after_ms })));
        }
    }
    listener.hear(held);
    honest.send(&party, due, &listener);
}

/// Time for a tick to be heard of, for the deadline to be read again, and for the move to land.
pub(crate) fn margin_ms(settings: &GameParams) -> u64 {
    settings.response_window_ms / 25 + 2 * settings.max_tick_ms
}

/// Whether `transaction` is the move for `pending_move`, or one that must follow it.
fn holds_up(pending_move: &PendingMove, transaction: &Transaction) -> bool {
    match transaction {
        Transaction::Move(made) if pending_move.side == Side::Server => {
            pending_move.assertion == made.reply_to
        }
        Transaction::Move(made) => pending_move.assertion <= made.reply_to,
        Transaction::Prove { assertion, .. } => pending_move.assertion == *assertion,
        Transaction::Contradict(_) => pending_move.turn == Turn::Prove,
        _ => false,
    }
}

fn is_after(transaction: &Transaction, pending_move: &PendingMove) -> bool {
    matches!(transaction, Transaction::Move(made) if made.reply_to > pending_move.assertion)
}

async fn litter(
    client: Client,
    party: Party,
    transactions: Vec<Transaction>,
    listener: Arc<dyn Listener>,
) {
    for due in &transactions {
        for message in garbage(party.identity(), client.cluster(), due) {
            _ = client.submit(message).await;
        }
    }
    let never = Err(Refusal::Busy { retry_after_ms: u32::MAX });
    listener
        .hear(transactions.into_iter().map(|transaction| (transaction, never.clone())).collect());
}
