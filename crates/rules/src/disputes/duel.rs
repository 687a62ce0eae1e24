//! The short form of a dispute, in which the server and the lead play alone and the backups wait.
//!
//! A storm's disputes are all such. A duel has one flat record and one row, with no stances, tasks or pages, and it
//! hashes no dissection. It takes only the acts in [`duelling`](crate::disputes::duelling). For any other act, and for a
//! query, it is [unfolded](Duel::unfold) into the [`Dispute`] that the same acts would have made. That takes its place
//! for good if the act is accepted. The log alone decides when, so all replicas have the same rows.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tollgate_game_tree::{Ending, Path, Standing, Unfolded};
use tollgate_meter::{charge_hashes, prepaid};
use tollgate_protocol::{
    Arities, AssertionNo, By, Credits, Dissection, DissectionHash, Fingerprint, LogTime, Root,
    Side, Work,
};

use crate::answers::answer::Answer;
use crate::disputes::backups::Backups;
use crate::disputes::dispute::{Dispute, Payout};
use crate::disputes::players::{Deposit, Owed, Player};
use crate::rows::numbers::{AccountNo, ModelNo};
use crate::rows::{Dissections, Item, MOST_HELD, NEVER, PagedList, prefetch, prefetch_bytes};

/// The assertion that all of a duel's challengers back.
pub(crate) const CHALLENGE: AssertionNo = AssertionNo(1);

/// With more, it would take too much of a check to read a duel's row and to hash its dissections.
const MOST_DISSECTION_BYTES: usize = 16 << 10;

/// Its fields up to the list of backups are all that a new backup needs, and lie in two lines of the processor's cache.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(init = measure)]
#[repr(C, align(64))]
pub(crate) struct Duel {
    pub terms: Terms,
    /// As in a [`Dispute`].
    pub alarm: Option<LogTime>,
    /// About what it takes in memory, and in its row, beside its backups.
    #[borsh(skip)]
    pub own_bytes: u32,
    /// Whether its answer has a `refunded_by`.
    pub is_refunded: bool,
    #[borsh(skip)]
    pub saving: Saving,
    pub backups: Backups,
    pub path: Path,
    pub posted: Posted,
    pub arities: Arities,
    /// The move at the path's tip.
    pub owed: Owed,
    /// No later than that move's alarm. It is what [`PagedList::earliest`] would be for the stances.
    pub earliest: LogTime,
    pub server: Player,
    pub lead: Player,
    pub answer: Answer,
    /// Once the answer has fallen, all that has been paid out.
    pub payout: Option<Payout>,
}

/// What a challenger takes on. All but the deposit repeats the answer and the lead.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Terms {
    pub deposit: Deposit,
    pub window_closes_at: LogTime,
    pub worst_move: Work,
    pub model: ModelNo,
    pub lead: AccountNo,
}

/// What the cache knows of a duel that it holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Saving {
    pub is_unsaved: bool,
    pub has_row: bool,
}

/// The dissections on a path, oldest first. They are kept until the answer falls.
#[derive(Default)]
pub(crate) struct Posted {
    list: SmallVec<[Arc<[Fingerprint]>; 6]>,
    bytes: usize,
    /// The hashes of the first so many, which an earlier unfolding has needed.
    names: RefCell<Vec<DissectionHash>>,
}

impl Posted {
    pub fn newest(&self) -> &[Fingerprint] {
        self.list.last().map_or(&[], |newest| newest)
    }

    pub fn has_room_for(&self, dissection: &[Fingerprint]) -> bool {
        self.list.len() < MOST_HELD && self.bytes + size_of_val(dissection) <= MOST_DISSECTION_BYTES
    }

    pub fn push(&mut self, dissection: Arc<[Fingerprint]>) {
        self.bytes += size_of_val(&*dissection);
        self.list.push(dissection);
    }

    /// Every replica pays for all the hashes, whichever it has made before.
    fn name_all(&self) {
        let mut names = self.names.borrow_mut();
        let unnamed = self.list[names.len()..].iter().cloned().map(Dissection::Stated);
        prepaid(|| names.extend(unnamed.map(|dissection| dissection.hash())));
        self.list.iter().for_each(|dissection| charge_hashes(1, size_of_val(&**dissection)));
    }
}

impl BorshSerialize for Posted {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.list.len() as u8).serialize(writer)?;
        self.list.iter().try_for_each(|it| bytemuck::cast_slice::<_, u8>(it).serialize(writer))
    }
}

impl BorshDeserialize for Posted {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut posted = Self::default();
        for _ in 0..u8::deserialize_reader(reader)? {
            posted.push(bytemuck::cast_slice(&Vec::<u8>::deserialize_reader(reader)?).into());
        }
        Ok(posted)
    }
}

impl Duel {
    /// The lead and the backups.
    pub fn challengers(&self) -> u32 {
        1 + self.backups.len()
    }

    #[inline]
    pub fn has_challenger(&self, party: AccountNo) -> bool {
        party == self.terms.lead || self.backups.contains(party)
    }

    /// The fees that all its games have paid.
    pub fn fees_advanced(&self) -> Credits {
        let Deposit { fee, fees, .. } = self.terms.deposit;
        fee.times(u64::from(self.backups.len()) + u64::from(fees - self.lead.fees_left))
    }

    /// The last moment at which nothing is due in it.
    pub fn quiet_until(&self) -> LogTime {
        self.earliest.min(self.backups.called_after().unwrap_or(NEVER))
    }

    /// Whether it has deferred work to do, for which it must be unfolded.
    #[inline]
    pub fn is_due(&self, now: LogTime) -> bool {
        self.alarm.is_some_and(|alarm| alarm <= now) && self.quiet_until() < now
    }

    /// Brings `own_bytes` up to date.
    pub fn measure(&mut self) {
        // The counts of each dissection's `Arc`, and what the allocator rounds up.
        let dissections = self.posted.bytes * 9 / 8 + self.posted.list.len() * 16;
        self.own_bytes = (size_of::<Self>() + self.path.bytes() + dissections) as u32;
    }

    /// The same dispute in the long form.
    pub fn unfold(&self) -> Dispute {
        self.posted.name_all();
        let names = self.posted.names.borrow();
        // A fallen answer's dissections are gone, and nothing looks for them.
        let name = |nth| names.get(nth).copied().unwrap_or(DissectionHash(Root::default()));
        let Unfolded { tree, assertions, mut stances } =
            self.path.unfold(self.backups.len(), self.owed, name);
        let mut players = vec![self.server, self.lead];
        if self.payout.is_some() {
            for player in &mut players {
                let is_server = player.id.side == Side::Server;
                let ending = if is_server { Ending::Lost } else { Ending::Won };
                player.standing = Standing::Ended(ending(By::Step));
            }
        }
        if self.lead.key() < self.server.key() {
            players.reverse();
            let servers = stances.partition_point(|stance| stance.player == self.server.id);
            stances.rotate_left(servers);
        }
        let no = self.answer.no;
        let posted = std::iter::zip(names.iter().copied(), self.posted.list.iter().cloned());
        Dispute {
            tree,
            assertions: PagedList::of(no, assertions, NEVER),
            players: PagedList::of(no, players, NEVER),
            stances: PagedList::of(no, stances, self.earliest),
            dissections: Dissections::of(posted),
            backups: self.backups.clone(),
            challenges: self.challengers(),
            fees_advanced: self.fees_advanced(),
            deposits: self.terms.deposit.into(),
            payout: self.payout,
            alarm: self.alarm,
            ..Dispute::new(self.answer.clone())
        }
    }

    /// Asks the processor for what a new backup needs, but for the end of the list.
    #[inline]
    pub fn prefetch_front(&self) {
        prefetch_bytes(self, 128);
    }

    /// Asks it for what a move that picks `segment` needs beside the duel's own record.
    pub fn prefetch_move(&self, segment: u8) {
        let tip = self.path.links().as_ptr_range().end.wrapping_sub(1);
        prefetch_bytes(tip, 2 * size_of_val(&self.path.links()[0]));
        let start = self.posted.newest().as_ptr().wrapping_add(segment.into()).wrapping_sub(1);
        prefetch_bytes(start, 2 * size_of::<Fingerprint>());
    }

    /// The same for a verdict, which touches everything.
    pub fn prefetch_verdict(&self) {
        prefetch(self.path.links());
        self.backups.prefetch();
        // The counts of an `Arc` lie just before what it holds.
        self.posted.list.iter().for_each(|it| prefetch_bytes(it.as_ptr().wrapping_sub(1), 1));
    }
}
