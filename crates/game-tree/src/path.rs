//! A tree with no branch, in a short form.
//!
//! While only the server and the lead move, in turn and in time, each assertion has one backer and at most one
//! child, and one move is owed, at the newest. All rows of the tree then follow from the list of spans. A [`Path`]
//! keeps that list. It takes only what keeps it so, and declines the rest: its host then [unfolds](Path::unfold) it,
//! and asks the tree. So a path refuses nothing, and the only game that it ends is a server's that is refuted.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AssertionNo, Bisection, DissectionHash, Fingerprint, Side, Span};

use crate::assertion::{Assertion, Reply};
use crate::moves::narrow;
use crate::player::{PlayerId, Stance};
use crate::tree::{Contest, Tree};

const CLAIM: AssertionNo = AssertionNo(0);
/// The challenge, six dissections and the pick of a step.
const USUAL_LINKS: usize = 8;

/// An answer's first contest, while the server and the lead play it alone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Path {
    server: PlayerId,
    lead: PlayerId,
    /// The challenge, and then each reply. The link at place `n` is assertion `n + 1`.
    links: Vec<Link>,
    has_fallen: bool,
}

/// What a move adds to a [`Path`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Link {
    segment: u8,
    span: Span,
    end_asserted_by: Side,
}

/// The rows of a tree, but for its players.
pub struct Unfolded<T> {
    /// Its header.
    pub tree: Tree,
    /// In order.
    pub assertions: Vec<Assertion>,
    /// The server's and then the lead's, each in the order of their assertions.
    pub stances: Vec<Stance<T>>,
}

impl Path {
    /// What [`Tree::open`] makes of an empty tree.
    pub fn open(whole: Span, server: PlayerId, lead: PlayerId) -> Self {
        let mut links = Vec::with_capacity(USUAL_LINKS);
        links.push(Link { segment: 0, span: whole, end_asserted_by: Side::Server });
        Self { server, lead, links, has_fallen: false }
    }

    /// The memory that it points to.
    pub fn bytes(&self) -> usize {
        self.links.len().next_multiple_of(USUAL_LINKS) * size_of::<Link>()
    }

    /// All its links, for the host to prefetch.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// The newest assertion, at which a move is owed. It does not name its dissection.
    #[inline]
    pub fn tip(&self) -> Assertion {
        self.assertion(self.links.len() as u32, None)
    }

    /// Who owes that move.
    #[inline]
    pub fn owing(&self) -> PlayerId {
        let tip = self.tip();
        if tip.side() == Side::Server || tip.is_step() { self.lead } else { self.server }
    }

    /// What a reply to the tip would add, if it picks `segment` of the tip's dissection, and states so many `cuts`.
    /// None if the tree would refuse it.
    #[inline]
    pub fn reply(
        &self,
        bisection: Bisection<'_>,
        picked_from: &[Fingerprint],
        segment: u8,
        cuts: usize,
    ) -> Option<Link> {
        let tip = Some(self.tip()).filter(|tip| !tip.is_step())?;
        let (span, end_asserted_by) = narrow(bisection, &tip, picked_from, segment).ok()?;
        let is_whole = cuts + 1 == usize::from(bisection.segments(span.interval));
        is_whole.then_some(Link { segment, span, end_asserted_by })
    }

    /// Makes a [reply](Self::reply) the tip.
    #[inline]
    pub fn push(&mut self, link: Link) {
        self.links.push(link);
    }

    /// Takes the proof of the tip's step if that refutes the server, and says whether it does.
    pub fn fell(&mut self, reaches_end: bool) -> bool {
        let step = self.tip();
        self.has_fallen = step.stands_if(reaches_end) == (step.side() == Side::Challenger);
        self.has_fallen
    }

    /// The tree that the same calls would have made, once its tasks are done. `debt` is the host's clock for the move
    /// that is owed, and `name` gives the hash of each dissection, counted from 0.
    pub fn unfold<T: Copy>(
        &self,
        backups: u32,
        debt: T,
        mut name: impl FnMut(usize) -> DissectionHash,
    ) -> Unfolded<T> {
        let tip = self.links.len() as u32;
        let assertion = |no| {
            let is_dissected = self.assertion(no, None).is_dissected();
            let mut assertion = self.assertion(no, is_dissected.then(|| name(no as usize - 2)));
            if self.has_fallen {
                assertion.backers = 0;
                assertion.is_proven = no == tip;
                assertion.is_refuted = no + 1 >= tip && assertion.side() == Side::Server;
            }
            assertion
        };
        let assertions = Vec::from_iter((0..=tip).map(assertion));

        let owing = (!self.has_fallen).then(|| self.owing());
        let mut stances = Vec::with_capacity(2 * assertions.len());
        for player in [self.server, self.lead] {
            stances.extend(assertions.iter().filter_map(|at| {
                let is_own = at.poster == player;
                let has_stance = is_own || (at.no != CLAIM && !at.is_proven_by_its_backers());
                has_stance.then(|| Stance {
                    debt: (at.no.0 == tip && owing == Some(player)).then_some(debt),
                    reply: at.last_child.filter(|_| !is_own),
                    ..Stance::new(player, at.no)
                })
            }));
        }

        let contest = (!self.has_fallen).then_some(Contest {
            claim: CLAIM,
            server: Some(self.server),
            lead: Some(self.lead),
            challengers: 1 + backups,
            defenders: 1,
        });
        let tree = Tree { assertions: tip + 1, contest, has_fallen: self.has_fallen };
        Unfolded { tree, assertions, stances }
    }

    /// Assertion `no`, as it is while the answer stands.
    #[inline]
    fn assertion(&self, no: u32, dissection: Option<DissectionHash>) -> Assertion {
        let Link { segment, span, end_asserted_by } = self.links[no.saturating_sub(1) as usize];
        let parent = no.checked_sub(1).map(AssertionNo);
        let poster = if no.is_multiple_of(2) { self.server } else { self.lead };
        Assertion {
            no: AssertionNo(no),
            reply: parent.map(|to| Reply { to, segment, dissection }),
            depth: no as u8,
            span,
            end_asserted_by,
            poster,
            is_proven: false,
            is_refuted: false,
            backers: 1,
            last_backer: poster,
            last_idle: parent.map(|_| poster),
            last_child: (no < self.links.len() as u32).then_some(AssertionNo(no + 1)),
            previous_sibling: None,
        }
    }
}
