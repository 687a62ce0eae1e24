//! The hash chain over applied entries, and the [heads](Head) that close its stretches.
//!
//! Only committed entries are applied, and nothing but the log decides where a head falls. So every
//! replica makes the same heads, and makes them again after a restart on any disk. The chain is kept
//! in rows of the state, and so is part of every checkpoint, snapshot and backup.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ClusterId, Event, Genesis, Head, Identity, Root, Signed, encode};
use tollgate_rules::{FORMAT, Rules, Store, Table};
use tollgate_wire::Cursor;

use super::lineage::{LINEAGE_ROW, Lineage};
use super::{ENTRY_OVERHEAD_BYTES, Effects, withhold_commands};
use crate::Position;
use crate::feed::KEPT_MILESTONES;
use crate::host::{LogDisk, Row, TableNo};

/// A head closes each such period of log time.
pub const HEAD_PERIOD_MS: u64 = 1000;
/// A head also follows this much log, since log time may stand still while entries come.
pub const STRETCH_BYTES: u64 = 4 << 20;
/// Over two hours of them. A later head vouches for all the entries before it, but only these tell
/// a reader that is catching up at which second something went wrong.
const KEPT_HEADS: u64 = 8192;
/// The key in [`Table::Singles`] of the chain's end. The keys of its latest heads begin with it.
pub const CHAIN_ROW: &[u8] = b"chain";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Chain {
    /// As of the last entry, with the number of the last head.
    pub(super) end: Head,
    /// How much log has come since that head.
    stretch_bytes: u64,
    /// The index of the last entry's term's first entry.
    term_start: u64,
    /// The index and the log's hash at the 1st, 2nd, 4th, 8th... entry of each term. A log that goes back
    /// begins a term, so these show it however long ago that was. A term that is used again may begin alike.
    milestones: VecDeque<(u64, u32)>,
    /// It has a row of its own, which changes only with the term.
    #[borsh(skip)]
    pub(super) lineage: Lineage,
}

impl Chain {
    pub fn open(store: &impl Store, genesis: &Genesis) -> Self {
        let chain = read(store, CHAIN_ROW).unwrap_or_else(|| Self {
            end: Head::first(genesis, FORMAT),
            stretch_bytes: 0,
            term_start: 0,
            milestones: VecDeque::new(),
            lineage: Lineage::default(),
        });
        Self { lineage: read(store, LINEAGE_ROW).unwrap_or_default(), ..chain }
    }

    /// The last entry.
    pub fn last(&self) -> Position {
        Position { term: self.end.term, index: self.end.index }
    }

    pub fn save(&self, store: &mut impl Store) {
        store.put(Table::Singles, CHAIN_ROW, encode(self).into());
    }

    /// Takes an entry that `rules` have just applied, with its evidence withheld, and what came of it.
    /// Returns the head that it makes, if one is due or `is_wanted`.
    pub fn extend(
        &mut self,
        (position, commands): (Position, &[u8]),
        results: (&[Effects], &[Event]),
        rules: &mut Rules<impl Store>,
        is_wanted: bool,
    ) -> Option<Head> {
        if self.end.term != position.term {
            self.lineage.end_term(self.last(), position);
            rules.store_mut().put(Table::Singles, LINEAGE_ROW, encode(&self.lineage).into());
        }
        self.link(position, commands);
        let end = &mut self.end;
        let has_ticked_over = rules.now().0 / HEAD_PERIOD_MS > end.now.0 / HEAD_PERIOD_MS;
        end.now = rules.now();
        end.absorb(&results);
        self.stretch_bytes += (commands.len() + ENTRY_OVERHEAD_BYTES) as u64;
        if !(is_wanted || has_ticked_over || self.stretch_bytes >= STRETCH_BYTES) {
            return None;
        }
        self.stretch_bytes = 0;
        end.number += 1;
        // Credits can appear with no outcome or event to show for it.
        end.absorb(&rules.ledger_page(end.number));
        rules.store_mut().put(Table::Singles, &head_row(end.number), encode(end).into());
        Some(*end)
    }

    /// Takes the next entry into all that depends on the log alone.
    fn link(&mut self, position: Position, commands: &[u8]) {
        let end = &mut self.end;
        if end.term != position.term {
            self.term_start = position.index;
        }
        end.term = position.term;
        end.index = position.index;
        end.log = Head::link(FORMAT, end.log, end.term, end.index, commands);
        if (end.index.saturating_sub(self.term_start) + 1).is_power_of_two() {
            if self.milestones.len() == KEPT_MILESTONES {
                self.milestones.pop_front();
            }
            self.milestones.push_back((end.index, abridge(end.log)));
        }
    }

    /// The last entry, and the milestones up to it.
    pub fn into_milestones(self) -> (Position, Milestones) {
        (self.last(), Milestones(self.milestones))
    }

    /// Links the entries of `log` up to `index` without applying them, as far as it holds them.
    pub fn link_up_to(&mut self, log: &dyn LogDisk, index: u64) -> io::Result<()> {
        for next in self.end.index + 1..=index {
            let Some(entry) = log.read(next..next + 1, usize::MAX)?.pop() else { break };
            self.link(entry.position, &withhold_commands(&entry.commands));
        }
        Ok(())
    }

    /// The feed's place after the last entry, which is at `index`.
    pub fn cursor(&self, index: u64) -> Cursor {
        sealed(index, self.milestones.back().map_or(0, |it| it.1), abridge(self.end.log))
    }

    /// The places after the milestones, oldest first.
    pub fn milestones(&self) -> VecDeque<Cursor> {
        self.milestones.iter().map(|&(index, hash)| sealed(index, hash, hash)).collect()
    }

    pub fn heads(&self, store: &impl Store) -> Heads {
        let numbers = self.end.number.saturating_sub(KEPT_HEADS) + 1..=self.end.number;
        let mut heads = Heads::default();
        numbers.filter_map(|number| read(store, &head_row(number))).for_each(|it| heads.push(it));
        heads
    }
}

fn abridge(hash: Root) -> u32 {
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"))
}

fn sealed(index: u64, milestone: u32, hash: u32) -> Cursor {
    Cursor { index, seal: u64::from(milestone) << 32 | u64::from(hash) }
}

/// The head that a row of a snapshot holds, if it holds one.
pub fn head_in(row: &Row) -> Option<Head> {
    let is_head = row.table == Table::Singles as TableNo
        && row.key.strip_prefix(CHAIN_ROW).is_some_and(|place| !place.is_empty());
    is_head.then(|| borsh::from_slice(&row.value).ok())?
}

/// The milestones of a log, oldest first, as a backup or a peer has them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Milestones(VecDeque<(u64, u32)>);

impl Milestones {
    /// Those that a row of a snapshot holds, if it holds them.
    pub fn in_row(row: &Row) -> Option<Self> {
        let is_chain = row.table == Table::Singles as TableNo && row.key == CHAIN_ROW;
        let chain: Chain = is_chain.then(|| borsh::from_slice(&row.value).ok())??;
        Some(Self(chain.milestones))
    }

    /// Whether this log is sure not to have come by the last of the `earlier` ones.
    pub fn rule_out(&self, earlier: &Self) -> bool {
        let (Some(oldest), Some(last)) = (self.0.front(), earlier.0.back()) else { return false };
        oldest.0 <= last.0 && !self.0.contains(last)
    }

    /// Whether two logs that have both reached `index` are sure to have parted by then.
    pub fn have_parted(&self, other: &Self, index: u64) -> bool {
        let (Some(one), Some(another)) = (self.0.front(), other.0.front()) else { return false };
        let is_kept_by_both = |it: &&(u64, u32)| (one.0.max(another.0)..=index).contains(&it.0);
        self.0.iter().filter(is_kept_by_both).ne(other.0.iter().filter(is_kept_by_both))
    }
}

fn head_row(number: u64) -> Vec<u8> {
    [CHAIN_ROW, &(number % KEPT_HEADS).to_be_bytes()].concat()
}

fn read<T: BorshDeserialize>(store: &impl Store, key: &[u8]) -> Option<T> {
    let row = store.get(Table::Singles, key)?;
    Some(borsh::from_slice(&row).expect("a row holds what the chain wrote to it"))
}

/// The latest heads, oldest first.
#[derive(Default)]
pub struct Heads(VecDeque<Arc<KeptHead>>);

impl Heads {
    pub(super) fn push(&mut self, head: Head) {
        if self.0.len() as u64 == KEPT_HEADS {
            self.0.pop_front();
        }
        self.0.push_back(Arc::new(KeptHead { head, signed: OnceLock::new() }));
    }

    /// The number of the last.
    pub fn latest(&self) -> u64 {
        self.0.back().map_or(0, |kept| kept.head.number)
    }

    /// Those with this number or a higher one.
    pub fn from(&self, number: u64) -> impl Iterator<Item = &Arc<KeptHead>> {
        self.0.range(self.0.partition_point(|kept| kept.head.number < number)..)
    }
}

/// A head, which is signed when it is first asked for.
pub struct KeptHead {
    pub head: Head,
    signed: OnceLock<Signed<Head>>,
}

impl KeptHead {
    pub fn signed(&self, cluster: ClusterId, replica: &Identity) -> Signed<Head> {
        self.signed.get_or_init(|| replica.sign(cluster, self.head)).clone()
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AnswerNo, Credits, Effect, PartyKey, Refusal, Transaction};
    use tollgate_rules::MemoryStore;

    use super::*;

    const OPERATOR: PartyKey = PartyKey([0; 32]);

    fn issue(rules: &mut Rules<MemoryStore>, account: u16, total: u64) {
        let mut to = PartyKey([1; 32]);
        to.0[..2].copy_from_slice(&account.to_le_bytes());
        rules.transact(OPERATOR, &Transaction::Issue { to, total: Credits(total) }).unwrap();
    }

    /// The third head of a judge with three pages of accounts, of which `favoured` has a credit more.
    fn head(favoured: u16, results: (&[Effects], &[Event])) -> Head {
        let genesis = Genesis::deserialize(&mut &[0; 1024][..]).unwrap();
        let mut rules = Rules::open(MemoryStore::default(), &genesis).unwrap();
        (0..3000).for_each(|account| issue(&mut rules, account, 1));
        issue(&mut rules, favoured, 2);
        let mut chain = Chain::open(rules.store(), &genesis);
        let extend = |index| {
            chain.extend((Position { term: 1, index }, &[]), results, &mut rules, true).unwrap()
        };
        [1, 2, 3].map(extend)[2]
    }

    #[test]
    fn logs_have_parted_only_if_they_differ_in_a_milestone_that_both_would_keep() {
        let log = |milestones: &[(u64, u32)]| Milestones(milestones.iter().copied().collect());
        let own = log(&[(1, 1), (2, 2), (4, 4), (8, 8)]);
        for (other, index, have_parted) in [
            (log(&[(4, 4), (8, 8), (11, 0)]), 10, false),
            (log(&[(1, 1), (2, 2)]), 3, false),
            (log(&[(11, 0)]), 10, false),
            (log(&[]), 10, false),
            (log(&[(4, 4), (8, 8), (10, 0)]), 10, true),
            (log(&[(4, 4), (8, 0)]), 10, true),
        ] {
            assert_eq!(own.have_parted(&other, index), have_parted);
            assert_eq!(other.have_parted(&own, index), have_parted);
        }
    }

    #[test]
    fn another_outcome_event_or_balance_changes_the_hash_of_the_results_and_not_that_of_the_log() {
        let accepted = [vec![Ok(Effect::Accepted)]];
        let cleared = Event::Cleared { answer: AnswerNo(0), server: OPERATOR };
        for account in [0, 1500, 2998] {
            let honest = head(account, (&accepted, &[]));
            for other in [
                head(account, (&[vec![Err(Refusal::Repeated)]], &[])),
                head(account, (&accepted, std::slice::from_ref(&cleared))),
                head(account + 1, (&accepted, &[])),
            ] {
                assert!(other.log == honest.log && other.results != honest.results);
            }
        }
    }
}
