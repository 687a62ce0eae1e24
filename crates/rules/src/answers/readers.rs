//! Who may read an answer's tokens, and the step proofs that show some of them.
//!
//! Whoever has a game in play on an answer, or owes its audit, may always read it. So an operator who removes a
//! reader makes nobody forfeit. That opens no door to strangers, because only a key that may read an answer
//! already can challenge it, volunteer for it, or take a seat.

use tollgate_protocol::{
    Access, Admission, AnswerId, AnswerNo, GameHistory, MOST_READERS, PartyKey, Query, Refusal,
    Reply, Scope, Sealed,
};

use crate::answers::answer::Answer;
use crate::disputes::dispute::Dispute;
use crate::rows::numbers::AccountNo;
use crate::state::State;
use crate::{Rules, Store};

/// No page of transcripts covers so many answers, so the rest of a longer list need not be looked at.
const MOST_SCREENED: usize = 1024;

/// No answer ever has this number.
const NO_ANSWER: AnswerNo = AnswerNo(u64::MAX);

impl State {
    pub fn access(&self, key: PartyKey) -> Access {
        let admission = self.readers.admissions.get(&key).copied().unwrap_or_default();
        Access { is_public: self.readers.is_public, admission }
    }

    pub fn admit(
        &mut self,
        signer: PartyKey,
        to: PartyKey,
        admission: Admission,
    ) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        if admission.version <= self.access(to).admission.version {
            return Err(Refusal::Repeated);
        }
        self.set_admission(to, admission)?;
        match admission.is_admitted {
            true => self.readers.admitted_apart.insert(to),
            false => self.readers.admitted_apart.remove(&to),
        };
        if let Some(party) = self.ledger.find(to).filter(|_| !self.access(to).reads_all()) {
            self.leave_seats(party);
        }
        Ok(())
    }

    /// Admits a key that the operator lets audit, unless it is admitted already.
    pub fn admit_auditor(&mut self, key: PartyKey, had_permit: bool) -> Result<(), Refusal> {
        // An earlier release did not record why it admitted a key.
        if !had_permit && self.access(key).admission.is_admitted {
            self.readers.admitted_apart.insert(key);
        }
        self.follow_permit(key, true)
    }

    /// Ends the reading that a permit gave.
    pub fn remove_auditor(&mut self, key: PartyKey) -> Result<(), Refusal> {
        self.follow_permit(key, self.readers.admitted_apart.contains(&key))
    }

    fn follow_permit(&mut self, key: PartyKey, is_admitted: bool) -> Result<(), Refusal> {
        let last = self.access(key).admission;
        let version = last.version.saturating_add((last.is_admitted != is_admitted).into());
        self.set_admission(key, Admission { version, is_admitted })
    }

    fn set_admission(&mut self, key: PartyKey, admission: Admission) -> Result<(), Refusal> {
        let admissions = &mut self.readers.admissions;
        if admissions.len() >= MOST_READERS && !admissions.contains_key(&key) {
            let why =
                format!("a market can admit {MOST_READERS} keys; use one that it has admitted");
            return Err(Refusal::Malformed(why));
        }
        admissions.insert(key, admission);
        Ok(())
    }

    pub fn make_public(&mut self, signer: PartyKey) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        if self.readers.is_public {
            return Err(Refusal::Repeated);
        }
        if self.head.counts.claimed > 0 {
            return Err(Refusal::malformed(
                "this market has sold answers in private; admit readers, or found another",
            ));
        }
        self.readers.is_public = true;
        Ok(())
    }

    pub fn publish(&mut self, signer: Option<AccountNo>, id: AnswerId) -> Result<(), Refusal> {
        let answer = self.purchased(id)?.filter(|it| it.id == id).ok_or(Refusal::UnknownAnswer)?;
        if signer != Some(answer.user) {
            return Err(Refusal::NotBuyer);
        }
        if !self.keeps_tokens(answer.no) {
            return Err(Refusal::Pruned);
        }
        if self.is_public(answer.no)? {
            return Err(Refusal::Repeated);
        }
        self.keep_publication(answer.no);
        Ok(())
    }

    /// Whether anyone may read answer `no`.
    pub fn is_public(&self, no: AnswerNo) -> Result<bool, Refusal> {
        Ok(self.readers.is_public || self.is_published(no)?)
    }

    /// Refuses a key that may not read `answer`, apart from any game or audit that it has on it.
    pub fn check_may_read(&self, key: PartyKey, answer: &Answer) -> Result<(), Refusal> {
        let may_read = self.access(key).reads_all() || self.reads_unadmitted(key, answer)?;
        if may_read { Ok(()) } else { Err(Refusal::NotAdmitted) }
    }

    fn reads_unadmitted(&self, key: PartyKey, answer: &Answer) -> Result<bool, Refusal> {
        let server = &self.ledger[answer.server];
        Ok(key == self.ledger[answer.user].key
            || key == server.key
            || Some(key) == server.standby
            || self.is_published(answer.no)?)
    }

    fn has_game_or_audit(&self, dispute: &Dispute, party: AccountNo) -> Result<bool, Refusal> {
        let games = [dispute.defender(party, false)?, dispute.last_challenge(party)?];
        let has_game = games.iter().flatten().any(|player| dispute.tree.is_in_play(player));
        Ok(has_game || self.audit_owed_by(&dispute.answer, party).is_some())
    }
}

impl<S: Store> Rules<S> {
    /// What is left of `query` for a `reader` that has proven this key, or none. Every query from outside
    /// the process must pass through here before it is [answered](Self::query_as).
    pub fn screen(&self, reader: Option<PartyKey>, query: Query) -> Result<Query, Refusal> {
        let Query::Transcripts(scope) = &query else { return Ok(query) };
        if self.reads_all(reader) {
            return Ok(query);
        }
        let Scope::Only(named) = scope else { return Err(Refusal::NotAdmitted) };
        // A page's `next` counts places in the list, so a withheld answer keeps its place.
        let is_withheld = |no| self.is_withheld(reader, no);
        let screen = |&no| if is_withheld(no) { NO_ANSWER } else { no };
        let screened = Vec::from_iter(named.iter().take(MOST_SCREENED).map(screen));
        if !screened.is_empty() && screened.iter().all(|&no| no == NO_ANSWER) {
            return Err(Refusal::NotAdmitted);
        }
        Ok(Query::Transcripts(Scope::Only(screened)))
    }

    /// The reply to `query`, less any step proof of an answer that `reader` may not read.
    pub fn query_as(&self, reader: Option<PartyKey>, query: &Query) -> Reply {
        let mut reply = self.query(query);
        if let &(Query::GameHistory { answer, .. } | Query::StepProof { answer, .. }) = query
            && let Reply::GameHistory(Some(GameHistory { proof: Some(proof), .. }))
            | Reply::StepProof(Some(proof)) = &mut reply
            && !self.reads_all(reader)
            && self.is_withheld(reader, answer)
        {
            *proof = Sealed::withheld(proof);
        }
        reply
    }

    /// Whether a `reader` that has proven this key, or none, may read every answer.
    pub fn reads_all(&self, reader: Option<PartyKey>) -> bool {
        reader.map_or(self.state.readers.is_public, |key| self.state.access(key).reads_all())
    }

    /// The answer that was the `nth` to be published, counted from 0. A mirror that has missed some entries
    /// has no other way to learn which old answers they have published.
    pub fn nth_publication(&self, nth: u64) -> Option<AnswerNo> {
        let state = &self.state;
        (nth < state.readers.publications)
            .then(|| self.read(&(), || state.nth_publication(nth)))??
    }

    /// Whether a `reader` that does not read all answers may not read this one.
    fn is_withheld(&self, reader: Option<PartyKey>, no: AnswerNo) -> bool {
        let state = &self.state;
        let may_read = || match reader {
            Some(key) => state.reads_unadmitted(key, &state.answer(no)?),
            None => state.is_public(no),
        };
        let is_playing = || {
            let party = state.ledger.find(reader?).filter(|_| self.dispute_cache.is_live(no))?;
            let read = |it: &Dispute| self.read(it, || state.has_game_or_audit(it, party));
            self.dispute_cache.read(&self.store, no, read)?
        };
        no.0 < state.head.counts.claimed
            && self.read(&(), may_read) != Some(true)
            && is_playing() != Some(true)
    }
}
