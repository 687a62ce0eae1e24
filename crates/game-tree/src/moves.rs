//! The one move of both sides: a pick and a dissection.

use std::sync::Arc;

use tollgate_protocol::{AssertionNo, Bisection, Dissection, Fingerprint, Move, Side, Span};

use crate::assertion::{Assertion, Reply};
use crate::host::{Foul, Host, Settlement};
use crate::player::{Player, PlayerId, Stance, Standing};
use crate::task::Task;
use crate::tree::{Contest, Tree, back, demand};

/// What a move has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backed {
    /// The assertion that the player now backs.
    pub assertion: AssertionNo,
    /// How many others backed it already. With none, the move has made it.
    pub ahead: u32,
}

/// A move, with all that follows from the assertion that it replies to.
struct Resolved {
    reply: Reply,
    span: Span,
    end_asserted_by: Side,
    fingerprints: Arc<[Fingerprint]>,
}

impl Tree {
    /// A player replies to an opposing child of an assertion that it backs. It may do so before a
    /// task has started its clock. A backup challenger starts by replying to a child of the challenge.
    pub fn reply<H: Host>(
        &mut self,
        host: &mut H,
        id: PlayerId,
        made: &Move,
    ) -> Result<Backed, H::Error> {
        let mut player = host.player(id)?.ok_or(Foul::OutOfTurn)?;
        let contest = self.contest.filter(|_| self.is_in_play(&player)).ok_or(Foul::GameOver)?;
        let target = self.current(host, made.reply_to)?;
        check_turn(host, contest, &player, &target)?;
        let reply = Reply::of(made);
        let twin = target.last_child.map(|_| host.made_by(reply)).transpose()?;
        let twin = twin.flatten().filter(Assertion::is_live);
        // The twin's move was checked, so one that is the same needs no dissection to be read.
        let resolved = twin.is_none().then(|| resolve(host, &target, made, reply)).transpose()?;
        let mut stance = host.stance(id, target.no)?.unwrap_or(Stance::new(id, target.no));
        if let Some(earlier) = stance.reply {
            let is_same = host.assertion(earlier)?.reply == Some(reply);
            return Err(if is_same { Foul::Repeated } else { Foul::OutOfTurn }.into());
        }
        if !target.is_live() {
            return Err(Foul::Moot.into());
        }
        if stance.debt.is_some_and(|debt| host.is_late(debt)) {
            return Err(Foul::Late.into());
        }
        let no = twin.map_or(self.next_assertion(), |twin| twin.no);
        if twin.is_none() {
            host.make_room(no)?;
        }
        host.stance(id, no)?;
        let mut challenge = None;
        if player.standing == Standing::Backup {
            challenge = Some(host.assertion(contest.challenge())?);
        }

        if let Some(debt) = stance.debt.take() {
            host.settle(&mut player, debt, Settlement::Met);
            self.note_settled(host, id, &target);
        }
        host.put_stance(Stance { reply: Some(no), ..stance });
        if let Some(challenge) = challenge {
            player.standing = Standing::Playing;
            back(host, &player, challenge);
        }
        if let Some(resolved) = resolved {
            self.post(host, &mut player, target, resolved);
        } else if let Some(twin) = twin {
            back(host, &player, twin);
        }
        host.put_player(player);
        Ok(Backed { assertion: no, ahead: twin.map_or(0, |twin| twin.backers) })
    }

    /// An assertion of the contest that is under way.
    pub(crate) fn current<H: Host>(
        &self,
        host: &H,
        no: AssertionNo,
    ) -> Result<Assertion, H::Error> {
        if no >= self.next_assertion() {
            return Err(Foul::OutOfTurn.into());
        }
        if self.contest.is_none_or(|contest| no < contest.claim) {
            return Err(Foul::Moot.into());
        }
        host.assertion(no)
    }

    fn post<H: Host>(
        &mut self,
        host: &mut H,
        player: &mut Player<H::Deposit>,
        mut target: Assertion,
        Resolved { reply, span, end_asserted_by, fingerprints }: Resolved,
    ) {
        let no = self.next_assertion();
        self.assertions += 1;
        let assertion = Assertion {
            no,
            reply: Some(reply),
            depth: target.depth + 1,
            span,
            end_asserted_by,
            poster: player.id,
            is_proven: false,
            is_refuted: false,
            backers: 1,
            last_backer: player.id,
            last_idle: Some(player.id),
            last_child: None,
            previous_sibling: target.last_child.replace(no),
        };
        // Backers that stay idle never visit this child.
        let woken = target.last_idle.take_if(|_| !assertion.is_proven_by_its_backers());
        host.put_assertion(target);
        host.add_assertion(assertion, fingerprints);
        if assertion.is_proven_by_its_backers() {
            return demand(host, player, &assertion);
        }
        host.put_stance(Stance::new(player.id, no));
        if let Some(player) = woken {
            host.defer(Task::Wake { player, child: no });
        }
        if player.fees_left > 0 {
            player.fees_left -= 1;
            host.burn_fee(player);
        }
    }
}

fn check_turn<H: Host>(
    host: &H,
    contest: Contest,
    player: &Player<H::Deposit>,
    target: &Assertion,
) -> Result<(), H::Error> {
    let id = player.id;
    let parent = target.parent().ok_or(Foul::OutOfTurn)?;
    // Only the parent's backers come to have a stance on an opposing child.
    let has_stance = host.stance(id, target.no)?.is_some() || host.stance(id, parent)?.is_some();
    let starts = player.standing == Standing::Backup && parent == contest.challenge();
    let backs_parent = target.side() != id.side && (has_stance || starts);
    // A cheater's accomplices could otherwise burden its challengers while it misses no deadline.
    let is_uncalled = id.side == Side::Server && contest.server.is_some_and(|server| server != id);
    if backs_parent && !is_uncalled && !target.is_step() {
        Ok(())
    } else {
        Err(Foul::OutOfTurn.into())
    }
}

fn resolve<H: Host>(
    host: &H,
    target: &Assertion,
    made: &Move,
    reply: Reply,
) -> Result<Resolved, H::Error> {
    let bisection = host.bisection();
    let picked_from = match target.dissection() {
        Some(hash) => host.dissection(hash)?,
        None => Arc::default(),
    };
    let (span, end_asserted_by) = narrow(bisection, target, &picked_from, made.segment)?;

    let fingerprints = match &made.dissection {
        Dissection::Stated(fingerprints) => fingerprints.clone(),
        Dissection::Named(hash) => host.find_dissection(*hash)?.ok_or(Foul::UnknownDissection)?,
    };
    if fingerprints.len() + 1 != usize::from(bisection.segments(span.interval)) {
        return Err(Foul::WrongLength.into());
    }
    Ok(Resolved { reply, span, end_asserted_by, fingerprints })
}

/// The span of one `segment` of `target`, whose dissection is `picked_from`, and the side that asserted its end.
#[inline]
pub(crate) fn narrow(
    bisection: Bisection<'_>,
    target: &Assertion,
    picked_from: &[Fingerprint],
    segment: u8,
) -> Result<(Span, Side), Foul> {
    let span = target.span.segment(bisection, picked_from, segment).ok_or(Foul::NoSuchSegment)?;
    // The last segment ends where its parent does. Every other ends at one of the parent's cuts.
    let is_last = usize::from(segment) == picked_from.len();
    let end_asserted_by = if is_last { target.end_asserted_by } else { target.side() };
    Ok((span, end_asserted_by))
}
