//! The runs of fields that are the same in versions 30 and 35 of the rules.

#![expect(dead_code, reason = "the fields give each type its length")]

use borsh::BorshDeserialize;

pub type Hash = [u8; 32];
pub type AccountNo = u32;
/// A deadline, and two amounts of work.
pub type Debt = [u64; 3];
/// Two bonds and a multiple, two prices and a percentage, a lifetime, three audit settings and a wait.
pub type Terms = ([u64; 2], u32, [u64; 2], u8, u64, [u32; 3], u64);
/// A name, an image, a graph, a vocabulary and a context, and a floor speed.
pub type Manifest = (String, Hash, [u8; 4], Vec<(u32, Vec<[u32; 2]>)>, [u32; 2], [u64; 6]);
/// Its first key, and a bound on its deadlines.
pub type Page = (u32, u64);

#[derive(BorshDeserialize)]
pub struct AccountStart {
    key: Hash,
    funds: [u64; 7],
    fees_advanced: u64,
    owed_moves: u64,
    backlog: ([u128; 2], u64),
    schedule: [u64; 3],
    speed: (u32, u64),
    allowance: [u64; 2],
    record: [u64; 7],
    obligations: (Vec<(u32, [u64; 3])>, u128),
    recent: ([(u64, RecentSales); 2], u64),
}

type RecentSales = [u32; 2];

#[derive(BorshDeserialize)]
pub struct Offering {
    version: u64,
    offer: Option<(String, String, Hash, [u64; 2])>,
    expires_at: u64,
}

#[derive(BorshDeserialize)]
pub struct Seat {
    model: u32,
    version: u64,
    tenure: Option<([u64; 3], bool)>,
    games: u64,
    withheld: u64,
}

#[derive(BorshDeserialize)]
pub struct AnswerStart {
    no: u64,
    id: Hash,
    user_server_and_model: [u32; 3],
    lengths: [u32; 3],
    worst_moves: [u64; 2],
    roots: [Hash; 3],
    price_and_collateral: [u64; 2],
    refunded_by: Option<AccountNo>,
}

#[derive(BorshDeserialize)]
pub enum Status {
    Pending,
    Final,
    Overturned(u8),
}

#[derive(BorshDeserialize)]
pub enum AuditStage {
    Waiting,
    Deferred(u64, AccountNo),
    Owed(u64, Debt, u64),
    Challenged(u64),
    Passed,
    Failed,
    Unaudited,
}

#[derive(BorshDeserialize)]
pub struct Followers {
    list: Vec<(AccountNo, u16, bool)>,
    lead: Lead,
}

#[derive(BorshDeserialize)]
pub enum Lead {
    Waiting,
    Moving(u64),
    Called(u64),
}

#[derive(BorshDeserialize)]
pub struct DisputeEnd {
    fees_advanced: u64,
    wagers: Vec<[u64; 4]>,
    stirred: Vec<u32>,
    unwinding: Option<Unwinding>,
    alarm: Option<u64>,
}

#[derive(BorshDeserialize)]
struct Unwinding {
    credits: [u64; 3],
    auditor: Option<AccountNo>,
    finder: Option<(u32, AccountNo)>,
    progress: [u32; 3],
}

#[derive(BorshDeserialize)]
pub struct SpotStart {
    no: u32,
    interval: Interval,
    ends: [Hash; 2],
    state: SpotState,
    lodged_by: Option<AccountNo>,
}

#[derive(BorshDeserialize)]
pub enum Interval {
    Nodes([u32; 2]),
    Steps([u32; 3]),
}

#[derive(BorshDeserialize)]
enum SpotState {
    Demanded(Debt),
    Dissected,
    Unproven,
    Upheld,
}

#[derive(BorshDeserialize)]
pub struct SpotEnd {
    sequence: u64,
    parent: Option<u32>,
    branches: Vec<(u8, u32)>,
    round: u8,
    picks: u128,
    effort: [u64; 2],
    arrivals: u32,
    queue: [u32; 2],
}

#[derive(BorshDeserialize)]
pub struct GameStart {
    challenger_and_spot: [u32; 2],
    deadline: Option<u64>,
    own_sequence: Option<u64>,
    standing: Standing,
    behind: AccountNo,
    wager: u16,
    is_over_cap: bool,
    is_backed_by_seat: bool,
    fees_paid: u8,
}

#[derive(BorshDeserialize)]
enum Standing {
    Following,
    Playing,
    Queued,
    Lost(u8),
}
