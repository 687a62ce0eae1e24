//! Moves and step proofs. What they lead to is decided by the [tree](tollgate_game_tree).

use tollgate_game_tree::Backed;
use tollgate_protocol::{AnswerNo, AssertionNo, Effect, Move, Refusal, Side, StepProof};

use crate::answers::status::pending;
use crate::budget::Budget;
use crate::disputes::dispute::Dispute;
use crate::disputes::duel::CHALLENGE;
use crate::disputes::duelling::Tab;
use crate::rows::numbers::AccountNo;
use crate::state::State;
use crate::{Observer, Rules, Store};

impl<S: Store> Rules<S> {
    /// Makes a move in the dispute over answer `no`, and then does the first deferred steps that it
    /// leaves.
    pub(crate) fn play<T>(
        &mut self,
        no: AnswerNo,
        observer: &mut impl Observer,
        mut make: impl FnMut(&mut State, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.change(no, observer, |pager, state, dispute| {
            pending(dispute.status(state))?;
            let made = pager.run(state, dispute, &mut make)?;
            if !dispute.is_empty() {
                state.attend(dispute, &mut Budget::for_transaction(dispute), pager);
            }
            Ok(made)
        })
    }

    /// Challenges each of `answers` in a check of its own, and gives each outcome to `tell`. The games that start in
    /// duels are booked in sums.
    pub(crate) fn challenge_each(
        &mut self,
        signer: Option<AccountNo>,
        answers: &[AnswerNo],
        refunds: bool,
        observer: &mut impl Observer,
        mut tell: impl FnMut(Result<Effect, Refusal>),
    ) {
        let who = self.state.challenger(signer);
        let mut tab = self.state.open_tab(who, refunds);
        for (done, &answer) in answers.iter().enumerate() {
            if done > 0 {
                observer.checked();
            }
            self.prefetch_challenges(answers, done);
            if let Some(outcome) =
                tab.as_mut().and_then(|tab| self.enter_duel(answer, tab, observer))
            {
                tell(outcome);
                continue;
            }
            tab.iter_mut().for_each(|tab| self.state.book(tab));
            tell(self.play(answer, observer, |state, it| state.challenge(it, who, refunds, 0)));
            tab = self.state.open_tab(who, refunds);
        }
        tab.iter_mut().for_each(|tab| self.state.book(tab));
    }

    /// None if the challenge is for the long form. A repeat is refused here, since a party that hedges sends thousands.
    #[inline]
    fn enter_duel(
        &mut self,
        no: AnswerNo,
        tab: &mut Tab,
        observer: &mut impl Observer,
    ) -> Option<Result<Effect, Refusal>> {
        let mut is_repeat = false;
        let followed = self.duel(no, observer, |state, duel| {
            is_repeat = duel.has_challenger(tab.party);
            if is_repeat { None } else { state.follow_in_duel(duel, tab) }
        });
        if is_repeat || followed.is_some() {
            return Some(followed.ok_or(Refusal::Repeated));
        }
        self.open_duel(no, observer, |state, answer| state.open_duel(answer, tab))?;
        Some(Ok(Effect::Backed { assertion: CHALLENGE, ahead: 0 }))
    }

    pub(crate) fn make_move(
        &mut self,
        signer: Option<AccountNo>,
        made: &Move,
        observer: &mut impl Observer,
    ) -> Result<Effect, Refusal> {
        let no = made.answer;
        let Some(assertion) =
            self.duel(no, observer, |state, duel| state.move_in_duel(duel, signer?, made))
        else {
            return self.play(no, observer, |state, it| state.make_move(it, signer, made));
        };
        // A server that has spent its allowance can count as late as soon as it owes a move.
        if self.dispute_cache.resident_duel(no).is_some_and(|it| it.quiet_until() < self.now()) {
            observer.checked();
            _ = self.play(no, observer, |_, _| Ok(()));
        }
        Ok(Effect::Backed { assertion, ahead: 0 })
    }

    pub(crate) fn prove(
        &mut self,
        no: AnswerNo,
        (assertion, proof): (AssertionNo, &StepProof),
        observer: &mut impl Observer,
    ) -> Result<(), Refusal> {
        match self.duel(no, observer, |state, duel| state.prove_in_duel(duel, assertion, proof)) {
            Some(()) => Ok(()),
            None => self.play(no, observer, |state, it| state.prove(it, assertion, proof)),
        }
    }
}

impl State {
    pub fn make_move(
        &mut self,
        dispute: &mut Dispute,
        signer: Option<AccountNo>,
        made: &Move,
    ) -> Result<Effect, Refusal> {
        let party = signer.ok_or(Refusal::OutOfTurn)?;
        let player = match dispute.assertion(made.reply_to)?.side() {
            Side::Server => dispute.last_challenge(party)?,
            Side::Challenger if dispute.open_games() == 0 => return Err(Refusal::Moot),
            Side::Challenger => dispute.defender(party, self.is_standby(&dispute.answer, party))?,
        };
        let id = player.ok_or(Refusal::OutOfTurn)?.id;
        let Backed { assertion, ahead } =
            self.ask_tree(dispute, |tree, host| tree.reply(host, id, made))?;
        Ok(Effect::Backed { assertion, ahead })
    }

    /// The outcome is objective and a bad proof changes nothing, so it does not matter who sent it.
    /// Replicas have run it before the log, so only the transition that it states is read here.
    pub fn prove(
        &mut self,
        dispute: &mut Dispute,
        assertion: AssertionNo,
        proof: &StepProof,
    ) -> Result<(), Refusal> {
        self.ask_tree(dispute, |tree, host| {
            tree.prove(host, assertion, |host, step| {
                let reaches_end = host.state.reaches_end(&host.dispute.answer, step, proof);
                Ok(reaches_end.ok_or(Refusal::BadProof)?)
            })
        })?;
        self.keep_proof(dispute.answer.no, assertion, proof.bytes.stored());
        Ok(())
    }
}
