//! The state of the search, and the tree's host over it.

use std::cell::{Cell, RefCell};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tollgate_game_tree::{
    Assertion, Ending, Foul, Host, Player, PlayerId, Reply, Settlement, Stance, Standing, Task,
    Tree,
};
use tollgate_protocol::{AssertionNo, Bisection, By, DissectionHash, Fingerprint, Side};

use crate::promises::Promise;
use crate::scene::{Role, SERVER, Scene};

/// No call reads or writes more rows than this, however many parties there are.
const MOST_ROWS: usize = 20;

/// The ticks that are left for a move. It is late below zero.
pub type Spare = i8;

/// What an honest player has spent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Costs {
    pub moves: u8,
    pub fees: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Party {
    pub games: u8,
    pub allowance: i8,
    /// For how many more ticks an honest party may leave its work undone.
    pub may_be_away: i8,
}

/// All that the host keeps. Players and stances are in the order of their keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rows {
    pub assertions: Vec<Assertion>,
    pub dissections: Vec<Arc<[Fingerprint]>>,
    pub players: Vec<Player<Costs>>,
    pub stances: Vec<Stance<Spare>>,
    pub tasks: Vec<Task>,
    pub parties: Vec<Party>,
    pub fell_by: Option<By>,
    pub broken: Option<Promise>,
}

#[derive(Clone, Debug)]
pub struct World {
    pub tree: Tree,
    pub rows: Rows,
    /// The ticks until the lead is slow, while it owes a move.
    pub lead_spare: Option<Spare>,
    /// For how many ticks the present game of party 1 has lasted.
    pub waited: i8,
    /// Stands for all of the above in the search.
    pub key: u64,
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.key.hash(hasher);
    }
}

impl Rows {
    pub fn assertion(&self, no: AssertionNo) -> &Assertion {
        &self.assertions[no.0 as usize]
    }

    pub fn player(&self, id: PlayerId) -> Option<&Player<Costs>> {
        self.players.iter().find(|player| player.id == id)
    }

    pub fn stance(&self, player: PlayerId, assertion: AssertionNo) -> Option<&Stance<Spare>> {
        self.stances.iter().find(|it| (it.player, it.assertion) == (player, assertion))
    }

    pub fn backs(&self, player: PlayerId, assertion: AssertionNo) -> bool {
        self.assertion(assertion).side() == player.side && self.stance(player, assertion).is_some()
    }

    pub fn expect(&mut self, promise: Promise, is_kept: bool) {
        self.broken = self.broken.or((!is_kept).then_some(promise));
    }
}

impl World {
    pub fn new(scene: &Scene) -> Self {
        let party = |party| {
            let allowance = scene.allowance(party);
            Party { games: 0, allowance, may_be_away: allowance }
        };
        let rows = Rows { parties: scene.numbers().map(party).collect(), ..Rows::default() };
        Self { tree: Tree::default(), rows, lead_spare: None, waited: 0, key: 0 }
    }

    pub fn in_play(&self) -> impl Iterator<Item = &Player<Costs>> {
        self.rows.players.iter().filter(|player| self.tree.is_in_play(player))
    }

    pub fn player_of(&self, party: u32) -> Option<&Player<Costs>> {
        self.in_play().find(|player| player.id.party == party)
    }

    /// Whether somebody's game hangs on this debt.
    pub fn is_needed(&self, stance: &Stance<Spare>) -> bool {
        let at = self.rows.assertion(stance.assertion);
        stance.debt.is_some()
            && self.in_play().any(|player| player.id == stance.player)
            && at.is_live()
            && at.parent().is_some_and(|parent| self.rows.assertion(parent).is_live())
    }

    /// Makes one call to the tree, and holds it to the contract of [`Host`].
    pub fn call<T>(
        &mut self,
        scene: &Scene,
        call: impl FnOnce(&mut Tree, &mut Call<'_>) -> Result<T, Foul>,
    ) -> Result<T, Foul> {
        let before = self.tree;
        let mut host = Call {
            scene,
            rows: &mut self.rows,
            read: RefCell::default(),
            touched: Cell::new(0),
            has_changed: false,
            has_room: Cell::new(false),
            has_read_late: Cell::new(false),
        };
        let outcome = call(&mut self.tree, &mut host);
        let Call { has_changed, has_read_late, touched, .. } = host;
        let is_unchanged = !has_changed && self.tree == before;
        self.rows.expect(Promise::ReadsComeFirst, !has_read_late.get());
        self.rows.expect(Promise::WorkIsBounded, touched.get() <= MOST_ROWS);
        self.rows.expect(Promise::RefusalChangesNothing, outcome.is_ok() || is_unchanged);
        outcome
    }

    /// States with tasks are told apart by all their rows. Those without count as one if they differ
    /// only in their numbering, or in what can no longer matter.
    pub fn set_key(&mut self, scene: &Scene) {
        self.key = if self.rows.tasks.is_empty() {
            self.reduced_key(scene)
        } else {
            self.rows.tasks.sort_by_cached_key(|&task| hash(task));
            hash((self.tree, &self.rows, self.lead_spare, self.waited))
        };
    }

    /// Names each assertion by the moves that lead to it, and leaves out those under a dead one.
    fn reduced_key(&self, scene: &Scene) -> u64 {
        let contest = self.tree.contest();
        let mut names = Vec::<Option<u64>>::with_capacity(self.rows.assertions.len());
        for assertion in &self.rows.assertions {
            names.push(match assertion.reply {
                None => contest.filter(|it| it.claim == assertion.no).map(|_| 0),
                Some(Reply { to, segment, dissection }) => names[to.0 as usize]
                    .filter(|_| assertion.is_live())
                    .map(|parent| hash((parent, segment, dissection))),
            });
        }
        // The order of siblings decides which of them a paused backer owes next.
        let is_paused = self.rows.stances.iter().any(Stance::is_paused);
        let order = Vec::from_iter(names.iter().flatten().filter(|_| is_paused));
        let stances = self.rows.stances.iter().filter_map(|stance| {
            let party = self.in_play().find(|player| player.id == stance.player)?.id.party;
            Some(hash((
                party,
                names[stance.assertion.0 as usize]?,
                stance.debt,
                stance.is_paused(),
            )))
        });
        let players = self.in_play().map(|player| {
            let fees_left =
                (scene.role(player.id.party) == Role::Honest).then_some(player.fees_left);
            hash((player.id.party, player.standing, player.deposit, fees_left))
        });
        // A defender that has lost cannot enrol again in the same contest.
        let lost = self.rows.players.iter().filter(|player| {
            player.id.side == Side::Server && contest.is_some_and(|it| it.claim == player.contest)
        });
        let players = players.chain(lost.map(|player| hash(player.id.party)));
        let parts = stances.chain(players).fold(0, u64::wrapping_add);
        let contest = contest.map(|it| {
            (it.server.is_some(), it.lead.map(|lead| lead.party), it.challengers, it.defenders)
        });
        let parties = scene.numbers().zip(&self.rows.parties).map(|(no, &party)| {
            let may_return = match scene.side(no) {
                Side::Challenger => party.games < scene.games,
                Side::Server => scene.clocks.is_some_and(|clocks| !clocks.restores_allowance),
            };
            let has_use = may_return || self.player_of(no).is_some();
            Party { allowance: if has_use { party.allowance } else { 0 }, ..party }
        });
        let parties: Vec<_> = parties.collect();
        let Rows { fell_by, broken, .. } = &self.rows;
        hash((parts, order, contest, parties, fell_by, broken, self.lead_spare, self.waited))
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// The host, for the length of one call.
pub struct Call<'a> {
    scene: &'a Scene,
    rows: &'a mut Rows,
    /// The players and stances that have been read.
    read: RefCell<Vec<(PlayerId, Option<AssertionNo>)>>,
    touched: Cell<usize>,
    has_changed: bool,
    has_room: Cell<bool>,
    has_read_late: Cell<bool>,
}

impl Call<'_> {
    fn reading(&self) -> &Rows {
        self.touched.update(|rows| rows + 1);
        self.has_read_late.update(|has| has || self.has_changed);
        self.rows
    }

    fn changing(&mut self) -> &mut Rows {
        self.touched.update(|rows| rows + 1);
        self.has_changed = true;
        self.rows
    }

    fn expect_read(&mut self, player: PlayerId, assertion: Option<AssertionNo>) {
        self.rows
            .expect(Promise::ReadsComeFirst, self.read.get_mut().contains(&(player, assertion)));
    }
}

impl Host for Call<'_> {
    type Deposit = Costs;
    type Debt = Spare;
    type Error = Foul;

    fn bisection(&self) -> Bisection<'_> {
        self.scene.bisection()
    }

    fn most_pairs(&self) -> u32 {
        self.scene.most_pairs
    }

    fn assertion(&self, no: AssertionNo) -> Result<Assertion, Foul> {
        Ok(*self.reading().assertion(no))
    }

    fn make_room(&self, _: AssertionNo) -> Result<(), Foul> {
        self.reading();
        self.has_room.set(true);
        Ok(())
    }

    fn made_by(&self, reply: Reply) -> Result<Option<Assertion>, Foul> {
        Ok(self.reading().assertions.iter().rfind(|it| it.reply == Some(reply)).copied())
    }

    fn dissection(&self, hash: DissectionHash) -> Result<Arc<[Fingerprint]>, Foul> {
        Ok(self.find_dissection(hash)?.expect("an assertion's dissection is kept"))
    }

    fn find_dissection(&self, hash: DissectionHash) -> Result<Option<Arc<[Fingerprint]>>, Foul> {
        let rows = self.reading();
        let place = rows.assertions.iter().position(|it| it.dissection() == Some(hash));
        Ok(place.map(|place| rows.dissections[place].clone()))
    }

    fn player(&self, id: PlayerId) -> Result<Option<Player<Costs>>, Foul> {
        self.read.borrow_mut().push((id, None));
        Ok(self.reading().player(id).copied())
    }

    fn next_backup(&self) -> Option<PlayerId> {
        let backup = self.rows.players.iter().find(|it| it.standing == Standing::Backup);
        backup.map(|backup| backup.id)
    }

    fn stance(&self, player: PlayerId, at: AssertionNo) -> Result<Option<Stance<Spare>>, Foul> {
        self.read.borrow_mut().push((player, Some(at)));
        Ok(self.reading().stance(player, at).copied())
    }

    fn next_stance(&self, id: PlayerId, from: AssertionNo) -> Result<Option<Stance<Spare>>, Foul> {
        let rows = self.reading();
        let next = rows.stances.iter().find(|it| it.player == id && it.assertion >= from);
        self.read.borrow_mut().extend(next.map(|next| (id, Some(next.assertion))));
        Ok(next.copied())
    }

    fn add_assertion(&mut self, assertion: Assertion, dissection: Arc<[Fingerprint]>) {
        assert_eq!(assertion.no.0 as usize, self.rows.assertions.len());
        self.rows.expect(Promise::ReadsComeFirst, self.has_room.get());
        self.changing().assertions.push(assertion);
        self.rows.dissections.push(dissection);
    }

    fn put_assertion(&mut self, assertion: Assertion) {
        let stored = &mut self.changing().assertions[assertion.no.0 as usize];
        let was_live = std::mem::replace(stored, assertion).is_live();
        self.rows.expect(Promise::DeadStaysDead, was_live || !assertion.is_live());
    }

    fn put_player(&mut self, player: Player<Costs>) {
        self.expect_read(player.id, None);
        let rows = self.changing();
        match rows.players.binary_search_by_key(&player.id, |it| it.id) {
            Ok(place) => {
                let old = std::mem::replace(&mut rows.players[place], player);
                rows.expect(Promise::VerdictIsKept, !matches!(old.standing, Standing::Ended(_)));
            }
            Err(place) => rows.players.insert(place, player),
        }
    }

    fn put_stance(&mut self, stance: Stance<Spare>) {
        self.expect_read(stance.player, Some(stance.assertion));
        let stances = &mut self.changing().stances;
        let key = |stance: &Stance<Spare>| (stance.player, stance.assertion);
        match stances.binary_search_by_key(&key(&stance), key) {
            Ok(place) => stances[place] = stance,
            Err(place) => stances.insert(place, stance),
        }
    }

    fn defer(&mut self, task: Task) {
        self.changing().tasks.push(task);
    }

    fn owe(&mut self, player: &Player<Costs>, at: &Assertion) -> Spare {
        self.has_changed = true;
        let is_proof = at.is_step();
        self.rows
            .expect(Promise::DefendersNeverProve, !is_proof || player.id.side == Side::Challenger);
        let is_owed = self.rows.stance(player.id, at.no).is_some();
        self.rows.expect(Promise::MoveIsOwedOnce, !is_owed);
        let window = self.scene.clocks.map_or(0, |clocks| clocks.window);
        window + self.rows.parties[player.id.party as usize].allowance
    }

    fn is_late(&self, spare: Spare) -> bool {
        spare < 0
    }

    fn settle(&mut self, player: &mut Player<Costs>, spare: Spare, how: Settlement) {
        self.has_changed = true;
        self.rows.expect(Promise::LateMoveIsRefused, how != Settlement::Met || spare >= 0);
        if how != Settlement::Waived {
            let allowance = &mut self.rows.parties[player.id.party as usize].allowance;
            *allowance = spare.clamp(0, *allowance);
        }
    }

    fn burn_fee(&mut self, player: &Player<Costs>) {
        self.has_changed = true;
        let is_covered = player.deposit.fees < self.scene.reserve();
        self.rows.expect(Promise::ReserveCoversFees, is_covered && player.id.party != SERVER);
    }

    fn game_ended(&mut self, player: &Player<Costs>, winner: Option<PlayerId>) {
        let Standing::Ended(Ending::Lost(by)) = player.standing else { return };
        let role = self.scene.role(player.id.party);
        self.rows.expect(Promise::HonestNeverLoses, role != Role::Honest);
        self.rows.expect(Promise::TruthIsNeverRefuted, role == Role::Hostile || by != By::Step);
        let is_opponent = winner.is_some_and(|winner| winner.side != player.id.side);
        self.rows.expect(Promise::LossIsToAnOpponent, is_opponent);
    }

    fn answer_stands(&mut self) {
        let is_honest =
            |party: u32| self.scene.parties[party as usize] == (Side::Challenger, Role::Honest);
        let is_caught = self
            .scene
            .numbers()
            .any(|party| is_honest(party) && self.rows.parties[party as usize].games > 0);
        self.rows.expect(Promise::LieFalls, !is_caught);
    }

    fn answer_falls(&mut self, by: By) {
        let rows = &mut *self.rows;
        let earlier = rows.fell_by.replace(by);
        rows.expect(Promise::VerdictIsKept, earlier.is_none());
        rows.expect(Promise::RightAnswerStands, !self.scene.is_defended());
        let is_fair = by != By::Step || self.scene.role(SERVER) == Role::Hostile;
        rows.expect(Promise::TruthIsNeverRefuted, is_fair);
        for backup in rows.players.iter_mut().filter(|it| it.standing == Standing::Backup) {
            backup.standing = Standing::Ended(Ending::Won(by));
        }
    }
}
