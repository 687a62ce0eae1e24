//! From version 10 of the rules to 30.
//!
//! No later release can run a model of this version, so nobody could defend or challenge its answers.
//! Each model is therefore *retired*: it keeps its root, and gives its name up to its successor. The old
//! release must have played every game to its end. An answer that is still in its window is paid for,
//! since any challenger would now win by the server's silence. [`Unsettled`] tells whether that is in order.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use tollgate_judge_state::Position;
use tollgate_judge_state::state::CHAIN_ROW;
use tollgate_protocol::{Credits, Economics, Genesis, Manifest, encode};
use tollgate_rules::GENESIS;
use tollgate_wire::Row;

use super::State;
use super::frozen::{AccountNo, Hash, Interval, Page};
use super::rewriter::Rewriter;
use crate::backup::damaged;

/// The version that this step reads.
pub const VERSION: u32 = 10;

const ACCOUNTS: u8 = 1;
const ANSWERS: u8 = 2;
const TOKENS: u8 = 4;
const KEPT_TOKENS: u8 = 5;
const LIVE_DISPUTES: u8 = 6;
const ENDED_DISPUTES: u8 = 7;
const PAGES: u8 = 8;
const PROOFS: u8 = 10;
/// `None`, `false`, or an enum's first case.
const NOTHING: u8 = 0;
/// The length of an empty list.
const EMPTY: u32 = 0;

/// Two bonds, a multiple, a fee and a percentage.
type Terms = (Credits, Credits, u32, Credits, u8);

#[derive(BorshDeserialize)]
struct Head {
    now: u64,
    terms: Terms,
    terms_version: u64,
    models: Vec<Model>,
    claimed: u64,
    paid: u64,
    overturned: u64,
    games: [u64; 2],
    payment_cursor: u64,
    pruning_cursor: u64,
    is_behind: bool,
}

#[derive(BorshDeserialize)]
struct Model {
    name: String,
    image: (Hash, [u8; 4]),
    graph: Vec<(u32, Vec<[u32; 2]>)>,
    vocabulary_and_context: [u32; 2],
    position_ns: [u64; 3],
    move_ns: [u64; 2],
}

#[derive(BorshDeserialize)]
struct Answer {
    no: u64,
    id: Hash,
    user: AccountNo,
    server: AccountNo,
    model: u32,
    prompt_len: u32,
    output_len: u32,
    roots: [Hash; 3],
    price: u64,
    collateral: u64,
    window: [u64; 2],
    settled: Status,
    is_overdue: bool,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum Status {
    Pending,
    Final,
    Overturned(u8),
}

/// What the payment of all pending answers does to one account.
#[derive(Clone, Copy, Default)]
struct Payments {
    spent: u64,
    earned: u64,
    unlocked: u64,
    sales: u64,
}

/// What the old release had yet to decide.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsettled {
    /// How many answers have a game open, or bonds still to be returned.
    pub disputes: usize,
    /// How many are neither paid for nor overturned.
    pub pending: u64,
}

impl Unsettled {
    pub fn of(state: &State) -> io::Result<Self> {
        let head = read_head(state)?;
        let disputes = table(state, LIVE_DISPUTES)?.process_results(|rows| rows.count())?;
        let pending = head.claimed.saturating_sub(head.paid).saturating_sub(head.overturned);
        Ok(Self { disputes, pending })
    }
}

/// Adds what these rows do not hold: the replicas' keys, and a chain that ends at the backup's `position`.
pub fn complete(state: &mut State, genesis: &Genesis, position: Position) -> io::Result<()> {
    type Settings = (u8, [u64; 5]);
    let (_, [cluster, operator, _], settings, terms): (u32, [Hash; 3], Settings, Terms) =
        borsh::from_slice(&state.take(GENESIS)?)?;
    let settings = (settings, genesis.settings.horizon_ms);
    let terms = with_later_terms(terms);
    state.put(GENESIS, encode(&(VERSION, cluster, operator, genesis.replicas, settings, terms)));
    // No head has been signed, and no log has been hashed.
    let end = [0, position.term, position.index, read_head(state)?.now];
    state.put(CHAIN_ROW, encode(&(end, [Hash::default(); 2], 0_u64)));
    Ok(())
}

pub fn convert(mut state: State) -> io::Result<State> {
    if Unsettled::of(&state)?.disputes > 0 {
        return Err(io::Error::other("it has games that only the old program can play"));
    }
    let mut head = read_head(&state)?;
    let mut payments = BTreeMap::<AccountNo, Payments>::new();
    for row in table(&state, ANSWERS)? {
        let answer = Answer::try_from_slice(&row?.value)?;
        // The cursor pays for an answer without rewriting its row.
        if answer.settled == Status::Pending && answer.no >= head.payment_cursor {
            payments.entry(answer.user).or_default().spent += answer.price;
            let server = payments.entry(answer.server).or_default();
            server.earned += answer.price;
            server.unlocked += answer.collateral;
            server.sales += 1;
            head.paid += 1;
        }
    }
    state.put(b"head", convert_head(&head)?);

    let payments = Arc::new(payments);
    let old = state.others;
    state.others = Box::new(move || {
        let mut converter = Converter { payments: payments.clone(), next_rank: 0 };
        Ok(Box::new(old()?.map(move |row| converter.row(row?))))
    });
    Ok(state)
}

fn read_head(state: &State) -> io::Result<Head> {
    borsh::from_slice(state.singles.get(&b"head"[..]).ok_or_else(damaged)?)
}

fn table(state: &State, table: u8) -> io::Result<impl Iterator<Item = io::Result<Row>>> {
    let rows = state.rows()?.take_while(move |row| !matches!(row, Ok(row) if row.table > table));
    Ok(rows.filter_ok(move |row| row.table == table))
}

fn with_later_terms(terms: Terms) -> Economics {
    let (min_stake, bond, collateral_multiple, fee_per_work_ms, burn_percent) = terms;
    let later = Economics::default();
    Economics { min_stake, bond, collateral_multiple, fee_per_work_ms, burn_percent, ..later }
}

fn convert_head(head: &Head) -> io::Result<Vec<u8>> {
    let terms = with_later_terms(head.terms);
    let mut row = encode(&(head.now, terms, head.terms_version, head.models.len() as u32));
    let mut stretches = vec![];
    for model in &head.models {
        let name = model.name.clone() + Manifest::RETIRED;
        // Steering takes no time, since it has none.
        let floor = (model.position_ns, 0_u64, model.move_ns);
        let manifest = (name, model.image, &model.graph, model.vocabulary_and_context, floor);
        manifest.serialize(&mut row)?;
        stretches.push(Manifest::try_from_slice(&encode(&(manifest, NOTHING)))?.longest_stretch());
    }
    let audits = [0_u64; 4];
    (stretches, head.claimed, head.paid, head.overturned, head.games, audits)
        .serialize(&mut row)?;
    // The hash of the claims and the count of moves begin here, and no game has been pruned.
    (Hash::default(), [0, head.payment_cursor, head.pruning_cursor, 0]).serialize(&mut row)?;
    // No claim waits for a draw, and there has been no seat.
    (EMPTY, 0_u64, EMPTY, head.is_behind).serialize(&mut row)?;
    Ok(row)
}

struct Converter {
    payments: Arc<BTreeMap<AccountNo, Payments>>,
    /// The order in which an answer's games began was not kept, so they are ranked by account.
    next_rank: u32,
}

impl Converter {
    fn row(&mut self, row: Row) -> io::Result<Row> {
        let value = Rewriter::row(&row.value, |fields| match (row.table, row.key.get(8..)) {
            (ACCOUNTS, _) => {
                let number = row.key.first_chunk().copied().ok_or_else(damaged)?;
                let payments = self.payments.get(&AccountNo::from_be_bytes(number));
                account(fields, payments.copied().unwrap_or_default())
            }
            (ANSWERS, _) => answer(fields),
            (TOKENS | KEPT_TOKENS, _) => {
                // The prompt's length, and then that of the steering.
                fields.keep::<u32>()?;
                fields.add(0_u32)?;
                fields.keep_rest()
            }
            (ENDED_DISPUTES, _) => dispute(fields),
            (PAGES, Some([b's', ..])) => fields.each(spot),
            (PAGES, Some([b'g', first @ ..])) => {
                if first == [0; 4] {
                    self.next_rank = 0;
                }
                let from = self.next_rank;
                self.next_rank += fields.keep::<u32>()?;
                (from..self.next_rank).try_for_each(|rank| game(fields, rank))
            }
            // A proof had its length before it.
            (PROOFS, _) => fields.take::<u32>().and_then(|_| fields.keep_rest()),
            _ => fields.keep_rest(),
        })?;
        Ok(Row { value: value.into(), ..row })
    }
}

fn account(row: &mut Rewriter, payments: Payments) -> io::Result<()> {
    let Payments { spent, earned, unlocked, sales } = payments;
    row.keep::<Hash>()?;
    let [balance, escrowed, stake, locked] = row.take::<[u64; 4]>()?;
    let escrowed = escrowed.checked_sub(spent).ok_or_else(damaged)?;
    let locked = locked.checked_sub(unlocked).ok_or_else(damaged)?;
    row.add([balance + earned, escrowed, stake + unlocked, locked])?;
    row.keep::<[u64; 3]>()?;
    // With no game open, it owes no move. So it has no fees advanced, no backlog and no schedule.
    row.take::<[u64; 3]>()?;
    row.add(([0_u64; 2], [0_u128; 2], [0_u64; 4]))?;
    // It is at floor speed, and keeps its allowance.
    row.add((1_u32, 0_u64))?;
    row.keep::<[u64; 2]>()?;
    let [claimed, paid, overturned, won, lost] = row.take::<[u64; 5]>()?;
    row.add([claimed, paid + sales, overturned, won, lost, 0, 0])?;
    // No obligations, and no recent sales.
    row.add((EMPTY, 0_u128, [0_u64; 5]))?;
    // Its offer was of a retired model, and is withdrawn.
    row.keep::<u64>()?;
    row.take::<Option<(String, String, Hash, [u64; 2])>>()?;
    row.add((NOTHING, 0_u64))?;
    // No standby, and no seat.
    row.add((NOTHING, 0_u64, NOTHING))
}

fn answer(row: &mut Rewriter) -> io::Result<()> {
    let old: Answer = row.take()?;
    row.add((old.no, old.id, [old.user, old.server, old.model]))?;
    // No steering, and no worst moves, since none can follow.
    row.add(([old.prompt_len, 0, old.output_len], [0_u64; 2]))?;
    // No challenger has refunded it, and it has no audit.
    row.add((old.roots, old.price, old.collateral, NOTHING, NOTHING))?;
    let settled = if old.settled == Status::Pending { Status::Final } else { old.settled };
    row.add((old.window, settled, old.is_overdue))
}

fn dispute(row: &mut Rewriter) -> io::Result<()> {
    answer(row)?;
    // The server's allowance. It has no lag, and no standby has covered for it.
    row.keep::<[u64; 2]>()?;
    row.add((0_u64, NOTHING))?;
    let spots = paged_list(row)?;
    paged_list(row)?;
    // No followers, and no fees that are yet to be repaid.
    row.add((EMPTY, NOTHING))?;
    row.keep::<u32>()?;
    row.add(0_u64)?;
    row.keep::<(Vec<[u64; 4]>, Vec<u32>)>()?;
    // Whatever there was to hand out has been, to every game and at every spot.
    row.take::<Option<(Option<u32>, Vec<u32>, [u64; 2], [u32; 2])>>()?;
    row.add(Some(([0_u64; 3], NOTHING, NOTHING, [0, AccountNo::MAX, spots])))?;
    row.keep::<Option<u64>>().map(drop)
}

/// Returns the list's length. Its pages are left unlisted, since version 30 would hold a lone one in the
/// dispute's row. The later steps find each page by its key.
fn paged_list(row: &mut Rewriter) -> io::Result<u32> {
    row.keep::<u64>()?;
    row.take::<Vec<Page>>()?;
    row.add(EMPTY)?;
    row.keep::<(u32, u64)>().map(|(length, _)| length)
}

fn spot(row: &mut Rewriter) -> io::Result<()> {
    const DEMANDED: u8 = 0;
    row.keep::<(u32, Interval, [Hash; 2])>()?;
    if row.keep::<u8>()? == DEMANDED {
        // A deadline and the computing. The delivery was not counted apart, here or below.
        row.keep::<[u64; 2]>()?;
        row.add(0_u64)?;
    }
    // No standby, and no sequence number.
    row.add((NOTHING, 0_u64))?;
    row.keep::<(Option<u32>, Vec<(u8, u32)>, u8, u128, u64)>()?;
    row.add(0_u64)?;
    let [_first, arrivals, _present] = row.take::<[u32; 3]>()?;
    row.add(arrivals)?;
    row.keep::<[u32; 2]>().map(drop)
}

fn game(row: &mut Rewriter, rank: u32) -> io::Result<()> {
    const LOST: u8 = 2;
    row.keep::<([u32; 2], Option<u64>)>()?;
    // No sequence number. The standings have gained a first case.
    let standing: u8 = row.take()?;
    row.add((NOTHING, standing.saturating_add(1)))?;
    if standing == LOST {
        row.keep::<u8>()?;
    }
    row.keep::<(AccountNo, u16)>()?;
    // It is within its cap, and is no auditor's.
    row.add([false; 2])?;
    row.keep::<u8>()?;
    row.add(rank)
}
