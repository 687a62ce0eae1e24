//! Games that need no run, because nobody in them tells the truth. They can be on any graph.

use std::collections::BTreeMap;

use tollgate_protocol::{
    AnswerNo, AssertionNo, Bisection, Cut, Dissection, Effect, Fingerprint, Interval, Move, Root,
    Step, StepProof, Transaction,
};

use crate::harness::{Party, SERVER};

/// An assertion, as far as a reply to it must know.
#[derive(Clone, Copy)]
pub struct Place {
    pub no: AssertionNo,
    pub interval: Interval,
    pub segments: u8,
}

/// The first contest on one answer. Everybody states the same root at every cut.
pub struct Charade<'a> {
    pub bisection: Bisection<'a>,
    pub answer: AnswerNo,
    pub start_root: Root,
    pub root: Root,
    /// The server's replies, by the assertion that each replies to.
    pub replies: BTreeMap<AssertionNo, Place>,
}

impl Place {
    pub fn of_challenge(whole: Interval) -> Self {
        Self { no: AssertionNo(1), interval: whole, segments: 1 }
    }

    pub fn is_step(self) -> bool {
        self.interval.lone_step().is_some()
    }
}

impl<'a> Charade<'a> {
    /// The bytes of `proof`, as the proof of the step that the game has come to `at`.
    pub fn prove(&self, at: Place, proof: &StepProof) -> Transaction {
        let place = at.interval.lone_step().expect("it is one step");
        let step = Step::new(proof.step.image, self.bisection.graph(), self.start_root, place);
        let proof = StepProof::new(step, proof.bytes.stored().into()).into();
        Transaction::Prove { answer: self.answer, assertion: at.no, proof }
    }

    pub fn new(bisection: Bisection<'a>, answer: AnswerNo) -> Self {
        let root = Root::from([1; 32]);
        Self { bisection, answer, start_root: root, root, replies: BTreeMap::new() }
    }

    fn picked(&self, at: Place, segment: u8) -> Interval {
        let segment = || self.bisection.segment(at.interval, segment).unwrap();
        if at.segments == 1 { at.interval } else { segment() }
    }

    pub fn reply(&self, at: Place, segment: u8) -> Transaction {
        let picked = self.picked(at, segment);
        let fingerprint =
            |cut| Fingerprint::new(self.start_root, Cut::inside(picked, cut), self.root);
        let dissection = Dissection::Stated(self.bisection.cuts(picked).map(fingerprint).collect());
        Transaction::Move(Move { answer: self.answer, reply_to: at.no, segment, dissection })
    }

    /// Has `make` send a party's reply, and gives where it leads.
    pub fn pick(
        &self,
        party: Party,
        at: Place,
        segment: u8,
        make: &mut impl FnMut(Party, Transaction) -> Effect,
    ) -> Place {
        let Effect::Backed { assertion, .. } = make(party, self.reply(at, segment)) else {
            panic!("a move backs an assertion");
        };
        let interval = self.picked(at, segment);
        Place { no: assertion, interval, segments: self.bisection.segments(interval) }
    }

    /// The server picks the last segment of `at`, unless it has done so or that is a step.
    pub fn defend(
        &mut self,
        at: Place,
        make: &mut impl FnMut(Party, Transaction) -> Effect,
    ) -> Place {
        if at.is_step() {
            return at;
        }
        let known = self.replies.get(&at.no).copied();
        let reply = known.unwrap_or_else(|| self.pick(SERVER, at, at.segments - 1, make));
        self.replies.insert(at.no, reply);
        reply
    }

    /// A challenger that backs `at` heads for a step, by picks that are the digits of `turns`. Gives that step.
    pub fn stray(
        &mut self,
        party: Party,
        mut at: Place,
        mut turns: u32,
        make: &mut impl FnMut(Party, Transaction) -> Effect,
    ) -> Place {
        loop {
            at = self.defend(at, make);
            if at.is_step() {
                return at;
            }
            let segments = u32::from(at.segments);
            at = self.pick(party, at, (turns % segments) as u8, make);
            turns /= segments;
        }
    }
}
