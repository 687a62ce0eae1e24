//! What a player runtime's shards have in common.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex};

use tokio::sync::{Semaphore, watch};
use tollgate_client::{Client, Party};
use tollgate_player::PartyNo;
use tollgate_protocol::{AnswerNo, PartyKey};

use crate::Setup;
use crate::inboxes::Inboxes;
use crate::solver::Solver;
use crate::unchallenged::Unchallenged;

pub(crate) struct Shared {
    pub client: Client,
    /// Who signs for each of the game tracker's parties.
    pub parties: Vec<Party>,
    pub keys: BTreeSet<PartyKey>,
    /// A standby's servers, on whose accounts its moves are counted.
    pub stands_by_for: Option<Vec<PartyKey>>,
    pub setup: Setup,
    pub solver: Arc<Solver>,
    pub inboxes: Arc<Inboxes>,
    pub query_permits: Semaphore,
    /// For lists of owed moves, which must not wait behind other queries.
    pub urgent_permits: Semaphore,
    pub open_answers: AtomicUsize,
    pub is_feed_urgent: watch::Sender<bool>,
    /// The challenges that wait until it is fast enough again.
    pub put_off: Mutex<BTreeMap<AnswerNo, Vec<PartyNo>>>,
    pub unchallenged: Unchallenged,
}
