//! Between the state in memory and the store's rows: opening, saving and making room.

use std::collections::BTreeSet;

use tollgate_protocol::{Genesis, encode};

use super::DisputeCache;
use crate::accounts::ledger::Ledger;
use crate::audit::open_audits::OpenAudits;
use crate::audit::rosters::Rosters;
use crate::clock::demands::Demands;
use crate::disputes::dispute::Dispute;
use crate::event_buffer::EventBuffer;
use crate::prices::terms::TermsHistory;
use crate::rows::{FIRST_GAMES, FIRST_TOKENS, Resident, Rows, Store, Table};
use crate::state::{Finality, Head, State};
use crate::{ForeignStore, Rules};

/// The version of the rows, which is that of the rules.
pub const FORMAT: u32 = tollgate_protocol::RULES_VERSION;

/// The key in [`Table::Singles`] of the row that names the format and the genesis. Every release
/// must keep it, with the format first, so that any other can tell whose the rows are.
pub const GENESIS: &[u8] = b"genesis";

/// The key in [`Table::Singles`] of the row that holds [`Rules::grace_ms`]. Only an upgrade or a new history raises it.
pub const GRACE: &[u8] = b"grace";

/// An account is small, but takes as long to save as this much of a dispute.
const ACCOUNT_BYTES: usize = 512;
/// The most of one dispute that is saved at once in order to make room.
const SHED_PORTION_BYTES: usize = 4 << 20;

/// Fails unless this release, under `genesis`, can run the state that has `row` at [`GENESIS`].
pub fn check_genesis(row: &[u8], genesis: &Genesis) -> Result<(), ForeignStore> {
    match row.first_chunk().copied().map(u32::from_le_bytes) {
        Some(format) if format != FORMAT => Err(ForeignStore::Format(format)),
        _ if row != encode(&(FORMAT, genesis)) => Err(ForeignStore::Genesis),
        _ => Ok(()),
    }
}

impl<S: Store> Rules<S> {
    /// The state as of the store's last [`save`](Self::save), or the first state if it is empty.
    pub fn open(mut store: S, genesis: &Genesis) -> Result<Self, ForeignStore> {
        match store.get(Table::Singles, GENESIS) {
            Some(row) => check_genesis(&row, genesis)?,
            None => store.put(Table::Singles, GENESIS, encode(&(FORMAT, genesis)).into()),
        }
        let (issued, burned) = store.read(Table::Singles, b"supply").unwrap_or_default();
        let mut ledger = Ledger::new(issued, burned);
        store.each(Table::Accounts, |account| _ = ledger.push(account));
        ledger.redeemed = store.read(Table::Singles, b"redeemed").unwrap_or_default();
        let first = || Head { terms: TermsHistory::new(genesis.terms), ..Head::default() };
        let mut finality: Finality = store.read(Table::Singles, b"finality").unwrap_or_default();
        let mut state = State {
            rows: Resident::default(),
            genesis: genesis.clone(),
            head: store.read(Table::Singles, b"head").unwrap_or_else(first),
            grace_ms: store.read(Table::Singles, GRACE).unwrap_or_default(),
            rosters: Rosters::new(&ledger, &mut finality.frontiers),
            finality,
            readers: store.read(Table::Singles, b"readers").unwrap_or_default(),
            charter: store.read(Table::Singles, b"charter").unwrap_or_default(),
            open_audits: OpenAudits::default(),
            demands: Demands::default(),
            ledger,
            spared: super::records::spared_answers(&store),
            agenda: BTreeSet::new(),
            events: EventBuffer::default(),
            takes_no_backups: false,
        };
        Ok(Self { dispute_cache: DisputeCache::open(&store, &mut state), state, store })
    }

    /// Writes what has changed in memory. The store's rows are then the whole state, and are the
    /// same on every replica that has applied the same entries, whenever else it saved.
    pub fn save(&mut self) {
        self.save_ahead(0);
        let State { head, finality, grace_ms, ledger, .. } = &self.state;
        self.store.write(Table::Singles, b"head", head);
        self.store.write(Table::Singles, b"finality", finality);
        self.store.write(Table::Singles, b"readers", &self.state.readers);
        self.store.write(Table::Singles, b"charter", &self.state.charter);
        self.store.write(Table::Singles, FIRST_TOKENS, &head.pruning_cursor.0.to_be_bytes());
        self.store.write(Table::Singles, FIRST_GAMES, &head.pruned_before.0.to_be_bytes());
        self.store.write(Table::Singles, GRACE, grace_ms);
        self.store.write(Table::Singles, b"supply", &(ledger.issued, ledger.burned));
        self.store.write(Table::Singles, b"redeemed", &ledger.redeemed);
    }

    /// Writes a dispute that has been made outside any check. The rules see it once they are opened again.
    pub(crate) fn save_whole(&mut self, dispute: Dispute) {
        self.state.rows.hand_over(&mut self.store);
        dispute.write(&mut self.store);
    }

    /// Roughly what a save would write. It takes time in proportion.
    pub fn unsaved_bytes(&self) -> usize {
        self.dispute_cache.weight().unsaved_bytes
            + ACCOUNT_BYTES * self.state.ledger.changed_accounts()
    }

    /// The part of that which is in open disputes, and may never have to be written if the save waits.
    pub fn unsaved_dispute_bytes(&self) -> usize {
        self.dispute_cache.weight().unsaved_bytes
    }

    /// Does a part of the next save early, until no more than `left_bytes` are unsaved. Like a save,
    /// it changes nothing that can be seen.
    pub fn save_ahead(&mut self, left_bytes: usize) {
        let (store, ledger) = (&mut self.store, &mut self.state.ledger);
        // Accounts go last: the few that are in a storm change with every entry.
        let account_bytes = ACCOUNT_BYTES * ledger.changed_accounts();
        self.dispute_cache.save(store, left_bytes.saturating_sub(account_bytes));
        while ledger.changed_accounts() > left_bytes / ACCOUNT_BYTES
            && let Some((no, account)) = ledger.take_changed()
        {
            store.write(Table::Accounts, &no.0.to_be_bytes(), account);
        }
    }

    /// Roughly the memory that disputes take.
    pub fn held_bytes(&self) -> usize {
        self.dispute_cache.weight().held_bytes
    }

    /// Leaves disputes to the store: all that have ended, and others until they take no more than
    /// `most_bytes`. A very large one takes several calls. That too changes nothing that can be seen.
    pub fn shed(&mut self, most_bytes: usize) {
        self.dispute_cache.shed(&mut self.store, most_bytes, SHED_PORTION_BYTES);
    }

    /// The store, as it is between saves: answers are up to date, accounts and games are not.
    pub fn store(&self) -> &S {
        &self.store
    }

    /// The store, for making what it has buffered durable after a [`save`](Self::save).
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }
}
