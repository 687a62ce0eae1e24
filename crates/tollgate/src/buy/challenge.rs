//! One game, played by a person at the command line.
//!
//! The judge alone knows how far it has got, so a command that was cut short can be run again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tollgate_client::Party;
use tollgate_model::Engine;
use tollgate_player::{Honest, Strategy, Trace};
use tollgate_player_runtime::{PlayerRuntime, Setup, check_fitness};
use tollgate_protocol::{
    AnswerNo, AnswerRef, Credits, Funds, Manifest, Outcome, PendingMove, Refusal, Scope, Side,
    Status, Total, Transaction, Transcript, Turn,
};
use tollgate_service::say;

use super::stake::withdrawable;
use crate::output::rough_span;
use crate::patience::patiently;
use crate::raise::raise;

const POLL: Duration = Duration::from_millis(200);

const MAY_BE_OPEN: &str = "The game may be open, and a challenger who stays away loses its bond. \
    If you stop now, run this again with --challenge as soon as the judge is back.";
const STILL_STAKED: &str = "no game is open, but credits may be staked; see `tollgate unstake`";

/// Challenges a wrong answer, unless `party` has done so, and says where it stands after the game.
pub async fn challenge(
    party: &Party,
    engine: Engine,
    manifest: Manifest,
    transcript: &Transcript,
) -> anyhow::Result<Status> {
    let (client, answer) = (party.client(), transcript.answer);
    let terms = patiently(client, client.overview()).await?.terms;
    let mut before = Outset { funds: funds(party).await?, own: Credits::ZERO };
    if patiently(client, pending_move(party, answer)).await?.is_none() {
        check_fitness(engine.model(), &manifest)?;
        engine.self_test()?;
        let view = patiently(client, client.answer(AnswerRef::No(answer))).await?;
        let at_risk = view.context("the judge has lost the answer")?.challenge_locks;
        before =
            enter(party, terms.min_stake, at_risk, async || begin(party, answer).await).await?;
    }
    // It asks the judge which games are open, and plays them until it is dropped.
    let setup = Setup::new(manifest, Arc::new(OneBond(Honest(engine))));
    let _player_runtime = PlayerRuntime::prosecute(client, vec![party.clone()], setup);
    follow(party, answer).await;
    take_back(party, before, terms.min_stake).await?;
    // The judge does not know what a stake is for: another run of this command, or a watcher on the same key.
    let left = funds(party).await?.stake;
    if left > Credits::ZERO {
        say(format!(
            "This key still has {left} credits staked, which this run did not put in. Unless another game \
             or a watcher needs them, `tollgate unstake --all` frees them."
        ));
    }
    let view = patiently(client, client.answer(AnswerRef::No(answer))).await?;
    Ok(view.context("the judge has lost the answer")?.status)
}

/// Stakes what a game needs, and has `begin` open it.
///
/// Stake is not locked until then. Another command on this key may take it back, or lock it for a game of
/// its own. The stake is then made up again, or the lie would stand.
async fn enter(
    party: &Party,
    min_stake: Credits,
    at_risk: Credits,
    begin: impl AsyncFn() -> Outcome,
) -> anyhow::Result<Outset> {
    // Fees come out of the stake, and must not leave it under the least that is bonded.
    let short = |funds: Funds| (min_stake + at_risk).max(funds.stake) - funds.stake;
    let mut last: Option<Outset> = None;
    loop {
        let staked = raise(party, Total::Staked, |it| Ok(short(it)), |_| STILL_STAKED.into()).await;
        if let (Err(_), Some(last)) = (&staked, last) {
            take_back(party, last, min_stake).await?;
        }
        let (found, staked) = staked.context("cannot stake the bond")?;
        let own = last.map_or(Credits::ZERO, |last| last.own.min(found.stake + found.locked));
        let (stake, total_staked) = (found.stake + staked, found.total_staked + staked);
        let outset = Outset { funds: Funds { stake, total_staked, ..found }, own: own + staked };
        if last.replace(outset).is_none() {
            say(format!(
                "Playing, with {at_risk} credits at risk. Stopping now could forfeit them."
            ));
        }
        let refusal = match begin().await {
            Ok(_) | Err(Refusal::Repeated | Refusal::Settled(_)) => return Ok(outset),
            Err(refusal) => refusal,
        };
        // Only another's doing leads to another try, so a refusal that no stake would mend ends the command.
        let is_overtaken = |now: Funds| {
            short(now) > Credits::ZERO
                || now.total_unstaked > found.total_unstaked
                || now.total_staked > total_staked
                || now.locked != found.locked
        };
        let lacked_stake = matches!(refusal, Refusal::Unfunded { .. } | Refusal::NotBonded { .. });
        if !lacked_stake || !is_overtaken(funds(party).await.context(STILL_STAKED)?) {
            take_back(party, outset, min_stake).await?;
            return Err(refusal).context("the judge refused the challenge");
        }
    }
}

/// Starts a game, or another after one that an earlier command has let time out.
async fn begin(party: &Party, answer: AnswerNo) -> Outcome {
    let outcome = however_long(party, party.transact(Transaction::challenge(answer))).await;
    let Err(Refusal::TimedOut { next_serial: serial }) = outcome else { return outcome };
    let again = Transaction::ChallengeAgain { answer, refunds: false, serial };
    however_long(party, party.transact(again)).await
}

/// The judge's reply, once a game may be open.
///
/// Whoever started it may have walked away, and would forfeit if an outage ended the command. No
/// outage is too long: log time may be standing still.
async fn however_long<T>(party: &Party, request: impl Future<Output = T>) -> T {
    let mut request = std::pin::pin!(request);
    match patiently(party.client(), &mut request).await {
        Ok(reply) => reply,
        Err(silence) => {
            say(format!("Still waiting: {silence}. {MAY_BE_OPEN}"));
            request.await
        }
    }
}

/// The command ends with its game, so nobody would play another that was started behind its back.
struct OneBond(Honest);

impl Strategy for OneBond {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        self.0.trace(transcript)
    }

    fn plays_again(&self) -> bool {
        false
    }
}

/// Tells how the game goes, until it ends.
async fn follow(party: &Party, answer: AnswerNo) {
    let allowance = rough_span(party.client().genesis().settings.allowance_ms);
    say(format!("A server that falls silent loses, but only after {allowance} or more."));
    let mut told = None;
    while let Some(PendingMove { assertion, turn, .. }) =
        however_long(party, pending_move(party, answer)).await
    {
        let mover = if turn == Turn::Wait { "the server" } else { "this machine" };
        if told.replace((assertion, mover)) != Some((assertion, mover))
            && let Some(history) =
                however_long(party, party.client().story(answer, party.key())).await
        {
            say(format!("Round {}: {mover} is to move.", history.game.moves));
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Winnings land in the stake. They come out with what was put in, and leave it as it was `before`.
async fn take_back(party: &Party, before: Outset, min_stake: Credits) -> anyhow::Result<()> {
    let amount = |now| Ok(before.surplus(now).min(withdrawable(now, min_stake)));
    let unknown = |_| "the unstaking may have taken effect".into();
    raise(party, Total::Unstaked, amount, unknown).await.map(drop).context(STILL_STAKED)
}

/// The party's funds as its game begins.
#[derive(Clone, Copy)]
struct Outset {
    funds: Funds,
    /// How much of the stake this command has put in.
    own: Credits,
}

impl Outset {
    /// What to take back. All that other commands have moved meanwhile must stand.
    ///
    /// Their unstaking may be another game's taking back, and may have included this game's winnings. So
    /// after any, no more is taken than was put in, unless the stake is still above where it began.
    fn surplus(self, now: Funds) -> Credits {
        let excess = |more: Credits, less: Credits| more.max(less) - less;
        let staked = excess(now.total_staked, self.funds.total_staked);
        let unstaked = excess(now.total_unstaked, self.funds.total_unstaked);
        let kept = self.funds.stake + self.funds.locked - self.own + staked;
        let held = now.stake + now.locked;
        // Fees that an open game has paid come back at its end, and would look like winnings. They are less than it locks.
        let gained = excess(held, kept + self.funds.locked);
        gained.max(self.own).min(excess(held + unstaked, kept))
    }
}

/// None unless the party has a game open on `answer`.
async fn pending_move(party: &Party, answer: AnswerNo) -> Option<PendingMove> {
    let pending_moves = party.client().pending_moves(party.key(), Scope::Only(vec![answer])).await;
    pending_moves.into_iter().find(|pending_move| pending_move.side == Side::Challenger)
}

async fn funds(party: &Party) -> anyhow::Result<Funds> {
    let account = patiently(party.client(), party.client().account(party.key())).await?;
    Ok(account.map(|account| account.funds).unwrap_or_default())
}

#[test]
fn what_other_commands_move_during_a_game_stands_after_it() {
    let funds = |stake, staked, unstaked| Funds {
        stake: Credits(stake),
        total_staked: Credits(staked),
        total_unstaked: Credits(unstaked),
        ..Funds::default()
    };
    // The command has added 30 to a stake of 100, and wins 5.
    let before = Outset { funds: funds(130, 130, 0), own: Credits(30) };
    for now in [funds(135, 130, 0), funds(1135, 1130, 0)] {
        assert_eq!(before.surplus(now), Credits(35));
    }
    // After an unstaking of 20, the winnings stay staked.
    assert_eq!(before.surplus(funds(115, 130, 20)), Credits(30));
}

/// Each command puts in 30 or finds that there, and wins 5.
#[test]
fn two_games_on_one_key_never_take_back_more_than_they_put_in_and_won() {
    let funds = |stake, locked, staked| Funds {
        stake: Credits(stake),
        locked: Credits(locked),
        total_staked: Credits(staked),
        ..Funds::default()
    };
    let first = Outset { funds: funds(130, 0, 130), own: Credits(30) };
    let together = Outset { own: Credits::ZERO, ..first };
    let staggered = Outset { funds: funds(130, 30, 160), ..first };
    for (second, end) in [(together, funds(140, 0, 130)), (staggered, funds(170, 0, 160))] {
        for order in [[first, second], [second, first]] {
            let mut now = end;
            for taken in order {
                let amount = taken.surplus(now);
                now.stake -= amount;
                now.total_unstaked += amount;
            }
            assert!((100..=110).contains(&now.stake.0), "{} are left", now.stake);
        }
    }

    // A command finds the game open, with 2 paid in fees. The first has since taken everything back.
    let joined = Outset { funds: funds(100, 28, 130), own: Credits::ZERO };
    assert_eq!(
        joined.surplus(Funds { total_unstaked: Credits(35), ..funds(100, 0, 130) }),
        Credits::ZERO
    );
    // Or it is the same command run again, and the first had put in nothing.
    let again = Outset { funds: funds(70, 28, 100), own: Credits::ZERO };
    assert_eq!(again.surplus(funds(105, 0, 100)), Credits::ZERO);
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tollgate_client::Client;
    use tollgate_judge::LocalJudge;
    use tollgate_protocol::{Economics, Effect, GameParams};

    use super::*;

    const AT_RISK: Credits = Credits(1000);

    /// What a key with `staked` has staked once a command has entered its game and taken its own back, and how
    /// often that has challenged. `check` stands in for the judge's check of each challenge, and is told its number.
    async fn play(
        staked: Credits,
        check: impl AsyncFn(&Party, u32) -> Outcome,
    ) -> (anyhow::Result<()>, Credits, u32) {
        let data = tempfile::tempdir().unwrap();
        let judge =
            LocalJudge::start(data.path(), GameParams::default(), Economics::default()).unwrap();
        judge.ready().await;
        let client = Client::connect(judge.cluster());
        let party = client.party(tollgate_wire::new_identity());
        client.party(judge.operator().clone()).issue(party.key(), Credits(1 << 40)).await.unwrap();
        party.stake(staked).await.unwrap();

        let (min_stake, tries) = (Economics::default().min_stake, Cell::new(0));
        let begin = async || check(&party, tries.replace(tries.get() + 1)).await;
        let played = match enter(&party, min_stake, AT_RISK, begin).await {
            Ok(outset) => take_back(&party, outset, min_stake).await,
            Err(error) => Err(error),
        };
        (played, funds(&party).await.unwrap().stake, tries.get())
    }

    /// The other command has put in all that this one needs, or nearly all, and takes it back.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_challenge_whose_stake_another_command_has_taken_back_is_staked_for_again() {
        let min_stake = Economics::default().min_stake;
        for others in [min_stake + AT_RISK, min_stake] {
            let check = async |party: &Party, number| {
                if number == 0 {
                    party.unstake(others).await.unwrap();
                }
                let is_bonded = party.client().account(party.key()).await.unwrap().is_bonded;
                is_bonded.then_some(Effect::Accepted).ok_or(Refusal::NotBonded { min_stake })
            };
            let (played, left, tries) = play(others, check).await;
            played.unwrap();
            assert_eq!((left, tries), (Credits::ZERO, 2));
        }
    }

    /// One command has locked the stake, and a third has made it up again by the time that this one looks.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_refused_challenge_is_made_again_once_another_command_has_made_up_its_stake() {
        let min_stake = Economics::default().min_stake;
        let check = async |party: &Party, number| {
            if number > 0 {
                return Ok(Effect::Accepted);
            }
            party.stake(min_stake + AT_RISK + AT_RISK).await.unwrap();
            Err(Refusal::NotBonded { min_stake })
        };
        let (played, _, tries) = play(Credits(7), check).await;
        assert_eq!((played.ok(), tries), (Some(()), 2));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_challenge_that_is_refused_with_its_stake_in_place_is_not_made_again() {
        let min_stake = Economics::default().min_stake;
        let refuse = async |_: &Party, _| Err(Refusal::NotBonded { min_stake });
        let (played, left, tries) = play(Credits(7), refuse).await;
        assert_eq!(played.unwrap_err().to_string(), "the judge refused the challenge");
        assert_eq!((left, tries), (Credits(7), 1));
    }
}
