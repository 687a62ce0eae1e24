//! What can happen next.

use tollgate_game_tree::{Assertion, Player, PlayerId, Reply, Standing, Task};
use tollgate_protocol::{AssertionNo, Side};

use crate::scene::{FALSE, Role, SERVER, Scene, TRUE};
use crate::world::{Costs, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// A party challenges. If it can, and `as_backup` is set, it waits for the lead.
    Challenge {
        party: u32,
        as_backup: bool,
    },
    Volunteer {
        party: u32,
    },
    /// Bit `i` of `lies` makes fingerprint `i` of the dissection false.
    Reply {
        party: u32,
        to: u32,
        segment: u8,
        lies: u8,
    },
    /// From a false start, a step leads wherever the cheater who chose that start likes.
    Prove {
        at: u32,
        reaches_end: bool,
    },
    TimeOut {
        player: PlayerId,
        at: u32,
    },
    CallBackups,
    Perform(Task),
    Tick,
}

impl World {
    pub fn actions(&self, scene: &Scene, actions: &mut Vec<Action>) {
        if self.rows.broken.is_some() {
            return;
        }
        actions.extend(self.rows.tasks.iter().map(|&task| Action::Perform(task)));
        if self.rows.fell_by.is_some() || self.rows.tasks.len() > scene.racing_tasks {
            return;
        }
        for party in scene.numbers() {
            match self.player_of(party) {
                Some(player) => self.replies(scene, player, actions),
                None => self.entries(scene, party, actions),
            }
        }
        self.proofs(actions);
        self.timeouts(scene, actions);
    }

    fn entries(&self, scene: &Scene, party: u32, actions: &mut Vec<Action>) {
        let role = scene.role(party);
        let contest = self.tree.contest();
        if scene.side(party) == Side::Challenger {
            let has_games = self.rows.parties[party as usize].games < scene.games;
            if has_games && (scene.is_lie || role == Role::Hostile) {
                actions.push(Action::Challenge { party, as_backup: false });
                let has_lead = contest.is_some_and(|contest| contest.lead.is_some());
                actions.extend(has_lead.then_some(Action::Challenge { party, as_backup: true }));
            }
        } else if let Some(contest) = contest.filter(|_| party != SERVER) {
            let has_played = self
                .rows
                .players
                .iter()
                .any(|it| it.id.party == party && it.contest == contest.claim);
            let wants_to = role == Role::Hostile || self.needs_volunteers(scene);
            actions.extend((wants_to && !has_played).then_some(Action::Volunteer { party }));
        }
    }

    /// Honest watchers volunteer for a right answer whose server owes a move, and is down to half of
    /// its allowance.
    fn needs_volunteers(&self, scene: &Scene) -> bool {
        let least = scene.clocks.map_or(0, |clocks| clocks.allowance / 2);
        let is_late = |spare| spare <= least;
        let mut stances = self.rows.stances.iter().filter(|stance| self.is_needed(stance));
        !scene.is_lie && stances.any(|it| it.player.party == SERVER && it.debt.is_some_and(is_late))
    }

    fn replies(&self, scene: &Scene, player: &Player<Costs>, actions: &mut Vec<Action>) {
        let party = player.id.party;
        let is_hostile = scene.role(party) == Role::Hostile;
        for target in &self.rows.assertions {
            let to = target.no.0;
            if !(self.may_reply(player, target) || (is_hostile && scene.has_fouls)) {
                continue;
            }
            let stated = &self.rows.dissections[to as usize];
            if !is_hostile {
                let segment = self.true_pick(target.no);
                actions.push(Action::Reply { party, to, segment, lies: 0 });
                continue;
            }
            for segment in 0..=stated.len() as u8 {
                let dissections = 1 << self.cuts(scene, target, segment);
                actions.extend((0..dissections).map(|lies| Action::Reply {
                    party,
                    to,
                    segment,
                    lies,
                }));
            }
        }
    }

    /// How many fingerprints a reply to this segment has.
    pub fn cuts(&self, scene: &Scene, target: &Assertion, segment: u8) -> usize {
        let stated = &self.rows.dissections[target.no.0 as usize];
        let span = target.span.segment(scene.bisection(), stated, segment);
        span.map_or(0, |span| scene.bisection().cuts(span.interval).count())
    }

    fn may_reply(&self, player: &Player<Costs>, target: &Assertion) -> bool {
        let contest = self.tree.contest().expect("the player is in play");
        let Some(parent) = target.parent() else { return false };
        let starts = player.standing == Standing::Backup && parent == contest.challenge();
        (starts || self.rows.backs(player.id, parent))
            && target.is_live()
            && !target.is_step()
            && self.rows.stance(player.id, target.no).is_none_or(|it| it.reply.is_none())
    }

    /// Anyone may prove any step.
    fn proofs(&self, actions: &mut Vec<Action>) {
        for step in self.rows.assertions.iter().filter(|it| it.is_step()) {
            let outcomes: &[bool] = match (step.span.start, step.span.end) {
                (TRUE, TRUE) => &[true],
                (TRUE, FALSE) => &[false],
                _ => &[true, false],
            };
            let at = step.no.0;
            actions.extend(outcomes.iter().map(|&reaches_end| Action::Prove { at, reaches_end }));
        }
    }

    fn timeouts(&self, scene: &Scene, actions: &mut Vec<Action>) {
        let before = actions.len();
        for stance in &self.rows.stances {
            let Some(spare) = stance.debt else { continue };
            let party = stance.player.party;
            let may_time_out = match scene.clocks {
                Some(_) => spare < 0,
                None if !self.is_needed(stance) => true,
                None if party == SERVER && self.absent_volunteers(scene).next().is_some() => false,
                None => scene.role(party) != Role::Honest,
            };
            let AssertionNo(at) = stance.assertion;
            actions.extend(may_time_out.then_some(Action::TimeOut { player: stance.player, at }));
        }
        if self.lead_spare.is_some_and(|spare| spare < 0 || scene.clocks.is_none()) {
            actions.push(Action::CallBackups);
        }
        let hold = scene.clocks.map_or(0, |clocks| clocks.hold);
        let servers = self.rows.stances.iter().filter(|it| it.player.party == SERVER);
        let held = servers.filter(|it| it.debt.is_some_and(|spare| (-hold..0).contains(&spare)));
        let is_up_to_date = actions.len() == before + held.count() && self.rows.tasks.is_empty();
        let may_wait = |party| self.rows.parties[party as usize].may_be_away > 0;
        if scene.clocks.is_some()
            && self.tree.contest().is_some()
            && is_up_to_date
            && self.honest_with_work(scene).all(may_wait)
        {
            actions.push(Action::Tick);
        }
    }

    /// The honest watchers that ought to volunteer, and have not.
    fn absent_volunteers<'a>(&'a self, scene: &'a Scene) -> impl Iterator<Item = u32> + 'a {
        let is_needed = self.needs_volunteers(scene);
        scene.honest_volunteers().filter(move |&party| is_needed && self.player_of(party).is_none())
    }

    /// The honest parties that are away if a tick passes now.
    pub fn honest_with_work<'a>(&'a self, scene: &'a Scene) -> impl Iterator<Item = u32> + 'a {
        let owes = |party| {
            self.rows.stances.iter().any(|it| it.player.party == party && self.is_needed(it))
        };
        let is_honest = |party| scene.role(party) == Role::Honest;
        let is_misled = |party| {
            self.player_of(party).is_some_and(|it| it.standing == Standing::Backup)
                && self.has_lead_strayed()
        };
        let busy = move |&party: &u32| is_honest(party) && (owes(party) || is_misled(party));
        scene.numbers().filter(busy).chain(self.absent_volunteers(scene))
    }

    /// An honest backup starts as soon as the lead has made another move than it would. If it waited,
    /// the server could sit out its allowance on the lead's branch, and then again on the backup's.
    fn has_lead_strayed(&self) -> bool {
        let Some(lead) = self.tree.contest().and_then(|contest| contest.lead) else { return false };
        self.rows.assertions.iter().filter(|it| self.rows.backs(lead, it.no)).any(|assertion| {
            let stated = &self.rows.dissections[assertion.no.0 as usize];
            let is_false_pick = |reply: Reply| reply.segment != self.true_pick(reply.to);
            stated.contains(&FALSE) || assertion.reply.is_some_and(is_false_pick)
        })
    }

    /// The first segment whose end is false, or else the last.
    fn true_pick(&self, at: AssertionNo) -> u8 {
        self.rows.dissections[at.0 as usize].iter().take_while(|&&it| it == TRUE).count() as u8
    }
}
