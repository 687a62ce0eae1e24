//! Moves and step proofs. What they lead to is decided by the [tree](tollgate_game_tree).

use tollgate_game_tree::Backed;
use tollgate_protocol::{AnswerNo, AssertionNo, Effect, Move, Refusal, Side, StepProof};

use crate::answers::status::pending;
use crate::budget::Budget;
use crate::disputes::dispute::Dispute;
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

    /// Challenges each of `answers` in a check of its own, and gives each outcome to `tell`. The games of backups
    /// are booked in sums.
    pub(crate) fn challenge_each(
        &mut self,
        signer: Option<AccountNo>,
        answers: &[AnswerNo],
        refunds: bool,
        observer: &mut impl Observer,
        mut tell: impl FnMut(Result<Effect, Refusal>),
    ) {
        let who = self.state.challenger(signer);
        let mut tab = self.state.open_tab(who);
        for (done, &answer) in answers.iter().enumerate() {
            if done > 0 {
                observer.checked();
            }
            self.prefetch_challenges(answers, done);
            let state = &mut self.state;
            let follow = |dispute: &mut _| state.add_backup(dispute, tab.as_mut()?, refunds);
            if let Some(effect) = self.dispute_cache.add_backup(answer, follow) {
                tell(Ok(effect));
                continue;
            }
            self.state.book(tab);
            tell(self.play(answer, observer, |state, it| state.challenge(it, who, refunds, 0)));
            tab = self.state.open_tab(who);
        }
        self.state.book(tab);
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
                let answer = &host.dispute.answer;
                let manifest = host.state.manifest(answer.model);
                let reaches_end = step.span.reaches_end(manifest, answer.start_root, proof);
                Ok(reaches_end.ok_or(Refusal::BadProof)?)
            })
        })?;
        self.keep_proof(dispute, assertion, proof.bytes.stored());
        Ok(())
    }
}
