//! What anyone can ask the judge. A party can rebuild all that it needs from the replies, so it
//! can afford to lose its disk or its place in the feed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Access, AnswerId, AnswerNo, AssertionNo, AuditView, Charter, ClaimNote, Credits, Economics,
    Fingerprint, GameParams, Interval, LeastMove, Lengths, LogTime, Manifest, Offer, PartyKey,
    Permit, ReadRequest, Reader, Receipt, Redeemed, Refusal, Root, Sealed, SeatView, SequenceNo,
    Side, Signed, Span, Speed, Staffing, Status, Total, Transcript, Verdict, Work,
};

/// A question. Each has the [`Reply`] of the same name, of bounded size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// The clock, the settings and the totals.
    Overview,
    /// The registered models.
    Models,
    /// The seats and the waiting audits of each registered model.
    Staffing,
    /// The models' editions and sources, which models are retired, and the issuers.
    Charter,
    /// The redemptions of this history, in order.
    Redemptions {
        /// 0, or the last page's `next`.
        from: u64,
    },
    /// The operator's last decision about each key that it has admitted or removed, in the order of the keys.
    Readers {
        /// 0, or the last page's `next`.
        from: u64,
    },
    /// One party's account.
    Account(PartyKey),
    /// The bonded accounts whose offer has not expired.
    Offers {
        /// 0, or the last page's `next`.
        from: u64,
    },
    /// One answer, with a page of its games.
    Answer {
        /// Which.
        answer: AnswerRef,
        /// 0, or the last page's `next`.
        games_from: u64,
    },
    /// All that a server needs to know before it runs an order.
    Purchase {
        /// Who is to pay.
        user: PartyKey,
        /// The id that the answer would have.
        id: AnswerId,
    },
    /// One game, round by round.
    GameHistory {
        /// The answer.
        answer: AnswerNo,
        /// Whose game. Of several, the latest is given.
        challenger: PartyKey,
    },
    /// The proof of one assertion's step, if the judge has run it and has not pruned it. It is withheld unless the
    /// connection's key may read the answer.
    StepProof {
        /// The answer.
        answer: AnswerNo,
        /// The assertion.
        assertion: AssertionNo,
    },
    /// The transcripts that have not been pruned, in log order. That of a settled answer whose window
    /// closed more than the retention ago is given only to a scope that names it.
    ///
    /// Those that the connection's key [may not read](crate::Access) are left out. The query is
    /// [refused](Reply::Refused) if it names only such answers, or if its scope is open and the key is not admitted.
    /// If the replica cannot get the tokens of some answers that it names, the reply says [which](Reply::Missing).
    Transcripts(Scope),
    /// One transcript, if the request's signer may read it. The reply is as for [`Transcripts`](Self::Transcripts).
    SignedRead(Box<Signed<ReadRequest>>),
    /// Whether a key may read every answer.
    Access(PartyKey),
    /// The notes of the claims whose transcripts would be listed from this one on. A page's `next` is the
    /// number to go on from.
    ClaimNotes(AnswerNo),
    /// Which answers have been overturned, from this one on. A page goes at least as far as one of
    /// notes or transcripts that starts there, and its `next` is the number to go on from.
    Overturned(AnswerNo),
    /// Which answers have had any of their price paid back, from this one on, however old they are. A page's `next` is
    /// the number to go on from.
    Refunds(AnswerNo),
    /// The contests, on this answer and later ones, whose server has been [late](crate::Event::ServerLate)
    /// and is still in play. A page's `next` is the number to go on from.
    LateServers(AnswerNo),
    /// Where a party's open games stand, on either side, and the audits that it owes.
    PendingMoves {
        /// The party.
        party: PartyKey,
        /// On which answers.
        scope: Scope,
    },
    /// The moves and audits whose clocks run for a party, in the order of their sequence numbers.
    OwedMoves {
        /// The party.
        party: PartyKey,
        /// On whose account they are counted: the party's own, or that of a server for which it stands by.
        debtor: PartyKey,
        /// The least sequence number.
        from: SequenceNo,
        /// The first that is too late.
        before: SequenceNo,
    },
}

/// The reply to the [`Query`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is described by its query")]
pub enum Reply {
    Overview(Overview),
    Models(Vec<Manifest>),
    Staffing(Vec<Staffing>),
    Charter(Charter),
    Redemptions(Page<Redeemed>),
    Readers(Page<Reader>),
    Account(Option<AccountView>),
    Offers(Page<AccountView>),
    Answer(Option<AnswerView>),
    Purchase(PurchaseView),
    GameHistory(Option<GameHistory>),
    StepProof(Option<Sealed<Arc<[u8]>>>),
    Transcripts(Page<Transcript>),
    Access(Access),
    ClaimNotes(Page<ClaimNote>),
    Overturned(Page<AnswerNo>),
    Refunds(Refunds),
    LateServers(Page<LateServer>),
    PendingMoves(Page<PendingMove>),
    OwedMoves(OwedMoves),
    /// The asker may not have these transcripts.
    Refused(Refusal),
    /// The replica cannot get the tokens of these answers just now, and they may yet need a check. The other
    /// answers that the query names can be asked for without them.
    Missing(Vec<AnswerNo>),
}

impl Query {
    /// What a query that may fill a page weighs.
    pub const PAGE_WEIGHT: u32 = 32;
    /// A `games_from` that is past every game, for whoever wants only the claim.
    pub const NO_GAMES: u64 = u64::MAX;

    /// Whether the reply can show tokens, to a connection whose key may read them.
    pub fn shows_tokens(&self) -> bool {
        matches!(self, Self::Transcripts(_) | Self::GameHistory { .. } | Self::StepProof { .. })
    }

    /// How much it can cost to answer, where one lookup with a small reply is 1.
    pub fn weight(&self) -> u32 {
        match self {
            Self::Overview
            | Self::Purchase { .. }
            | Self::Access(_)
            | Self::Answer { games_from: Self::NO_GAMES, .. } => 1,
            Self::Models
            | Self::Staffing
            | Self::Charter
            | Self::Redemptions { .. }
            | Self::Readers { .. }
            | Self::Account(_)
            | Self::Offers { .. }
            | Self::Answer { .. }
            | Self::GameHistory { .. }
            | Self::StepProof { .. }
            | Self::Transcripts(_)
            | Self::SignedRead(_)
            | Self::ClaimNotes(_)
            | Self::Overturned(_)
            | Self::Refunds(_)
            | Self::LateServers(_)
            | Self::PendingMoves { .. }
            | Self::OwedMoves { .. } => Self::PAGE_WEIGHT,
        }
    }
}

/// What a buyer needs to bring its records up to date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refunds {
    /// The answers that are overturned, or whose price or audit has been refunded.
    pub page: Page<AnswerNo>,
    /// The answers below this number are settled and past their retention, so nothing can refund them any more.
    pub closed_below: AnswerNo,
}

/// Whether a purchase could be claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PurchaseView {
    /// The user's, if it has an account.
    pub balance: Option<Credits>,
    /// The answer that has used the purchase up, if one has. It may have another id.
    pub spent_on: Option<AnswerId>,
}

/// A way to name an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnswerRef {
    /// The name that users know.
    Id(AnswerId),
    /// The name that moves use.
    No(AnswerNo),
}

/// A set of answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// This one and all later ones. A page's `next` is the number to go on from.
    From(AnswerNo),
    /// These. A page's `next` is how many of them it covers.
    Only(Vec<AnswerNo>),
}

/// Part of a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    /// May be empty even though more follow.
    pub items: Vec<T>,
    /// Where to go on; none at the end of the list.
    pub next: Option<u64>,
}

/// The first page of the moves that are owed in a range of sequence numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OwedMoves {
    /// May be empty even though more follow.
    pub items: Vec<PendingMove>,
    /// Cuts the rest of the range into parts, each from one bound to before the next, which can be asked for side
    /// by side. All but the last fit a page. It is empty if nothing is left.
    pub bounds: Vec<SequenceNo>,
}

/// The judge's state at a glance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overview {
    /// Log time.
    pub now: LogTime,
    /// The clocks and the arity.
    pub settings: GameParams,
    /// The terms in force.
    pub terms: Economics,
    /// Their version.
    pub terms_version: u64,
    /// The running totals.
    pub counts: Counts,
    /// Every answer before this one is past its window, and past its model's
    /// [frontier](Staffing::frontier).
    pub first_open: AnswerNo,
    /// The games and step proofs of every answer before this one have been
    /// [pruned](crate::Transaction::Prune).
    pub pruned_before: AnswerNo,
    /// Those before this one may be. None of them is in dispute, or can ever be again.
    pub prunable_before: AnswerNo,
    /// All credits ever issued: those in accounts, those burned, and those redeemed.
    pub issued: Credits,
    /// All credits ever burned.
    pub burned: Credits,
    /// All credits ever redeemed.
    pub redeemed: Credits,
    /// The [hash](crate::ClaimSummary::hash_after) of all the claims that `counts` counts.
    pub claims_hash: Root,
}

/// Running totals over all answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Counts {
    /// Claims accepted, which is also the next answer's number.
    pub claimed: u64,
    /// Answers that are final and paid for.
    pub paid: u64,
    /// Answers overturned.
    pub overturned: u64,
    /// Games ever started.
    pub games: u64,
    /// Games in play.
    pub open_games: u64,
    /// Answers drawn for an audit, or whose audit was ordered.
    pub audits: u64,
    /// Those that were passed.
    pub audits_passed: u64,
    /// Those that no seat could take in time.
    pub unaudited: u64,
    /// Seats whose auditor lost a game or missed an audit.
    pub seats_lost: u64,
}

/// A party's account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountView {
    /// Whose it is.
    pub key: PartyKey,
    /// Its credits.
    pub funds: Funds,
    /// Whether it has the stake to claim and to challenge: see [`Economics::min_stake`].
    pub is_bonded: bool,
    /// How it has fared.
    pub record: Record,
    /// The cut-off that it could still survive. Each of its answers has at least as much.
    pub allowance_ms: u64,
    /// How many moves it owes.
    pub owed_moves: u64,
    /// Their work.
    pub owed_work: Work,
    /// The speed that its deadlines are set for.
    pub speed: Speed,
    /// The least time that its further moves as a server are given.
    pub least_move: LeastMove,
    /// The version of its last declaration.
    pub speed_version: u64,
    /// One [worst move](Manifest::worst_move) for each of its pending answers and open games. An answer with a
    /// [speed of its own](crate::Claim::speed) counts as the work that takes as long at `speed`.
    pub load: Work,
    /// The time for one worst move on each of those.
    pub timed_load: Work,
    /// What it must stay online for: one entry for each model on which it has anything open.
    pub obligations: Vec<Obligation>,
    /// The version of its last offer.
    pub offer_version: u64,
    /// Its last offer, whether or not that is still listed.
    pub offer: Option<Offer>,
    /// When that offer expires.
    pub offer_expires_at: LogTime,
    /// Whether buyers are shown its offer.
    pub is_listed: bool,
    /// How many of its latest answers are under challenge.
    pub recent: RecentSales,
    /// The key that may volunteer for it with no bond.
    pub standby: Option<PartyKey>,
    /// The version of its last naming of a standby.
    pub standby_version: u64,
    /// The part of its locked stake that stands behind its final answers whose tokens are still kept: each one's price,
    /// which a [contradiction](crate::Transaction::Contradict) refunds, and the fine, which that burns.
    pub held_for_refunds: Credits,
    /// The numbers that its processes have taken.
    pub processes: Processes,
    /// One for each model on which it has ever taken or left a seat.
    pub seats: Vec<SeatView>,
    /// What the operator last decided about its seats.
    pub permit: Option<Permit>,
    /// All that has been transferred to it, less all that it has transferred or redeemed.
    pub net_transfers: i64,
    /// What it would lose in refunds and fines if all its final answers whose tokens are still kept were contradicted.
    /// All of it is `held_for_refunds`.
    pub liability: Credits,
    /// Whether no other key had the name of its last offer before it did, among the servers of that model.
    pub owns_name: bool,
}

impl AccountView {
    /// All that the party has been paid, less all that it has paid or lost. Issues and transfers do not count.
    pub fn net_revenue(&self) -> i128 {
        let Funds { balance, escrowed, stake, locked, total_issued, .. } = self.funds;
        let held = i128::from((balance + escrowed + stake + locked).0);
        held - i128::from(total_issued.0) - i128::from(self.net_transfers)
    }
}

/// A key may have several processes at once. The log numbers them, from 1, in the order in which they start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Processes {
    /// The number of the newest.
    pub started: u64,
    /// The highest number of one that has said that it has stopped.
    pub stopped: u64,
}

/// A server's latest answers: at least its last 64, and at least those of its last minute of selling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentSales {
    /// How many they are.
    pub sold: u32,
    /// How many of them have a game open. An answer counts once, however many games it has.
    pub challenged: u32,
}

/// What a party has open on one model. It can lose all of that unless it runs the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Obligation {
    /// The model's root.
    pub model: Root,
    /// The answers that it has claimed and that are not settled.
    pub answers: u64,
    /// The games that it has started as a challenger or a volunteer and that are not over, and the audits that it owes.
    pub games: u64,
    /// Only a seat can challenge one of those answers from then on. Games may go on for longer.
    pub last_window_closes_at: LogTime,
}

/// A party's credits. The first four hold all that it has; the rest are the totals that
/// transactions name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Funds {
    /// Free to spend, to stake, or to refund users with. Refunds and payments come here.
    pub balance: Credits,
    /// The price of the pending answers that it has bought, as a user or as a challenger.
    pub escrowed: Credits,
    /// Staked and not at risk.
    pub stake: Credits,
    /// Staked and at risk: collateral, bonds and fees set aside.
    pub locked: Credits,
    /// All that it has ever been issued.
    pub total_issued: Credits,
    /// All that it has ever staked.
    pub total_staked: Credits,
    /// All that it has ever unstaked.
    pub total_unstaked: Credits,
}

/// A party's history. It steers gateways, and bars nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// Answers that it has claimed.
    pub claimed: u64,
    /// Those that were paid for.
    pub paid: u64,
    /// Those that were overturned.
    pub overturned: u64,
    /// Its challenges that were in play when the answer was overturned.
    pub challenges_won: u64,
    /// Its challenges that were dismissed.
    pub challenges_lost: u64,
    /// The audits that it has passed.
    pub audits_passed: u64,
    /// The seats that it has forfeited.
    pub seats_lost: u64,
}

/// One answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnswerView {
    /// What its receipt says.
    pub receipt: Receipt,
    /// Where it stands.
    pub status: Status,
    /// Who bought it.
    pub user: PartyKey,
    /// Who sold it.
    pub server: PartyKey,
    /// The model's root.
    pub model: Root,
    /// Its size.
    pub lengths: Lengths,
    /// How many tokens of its prompt were billed as cached.
    pub cached_tokens: u32,
    /// What the server stands to lose.
    pub collateral: Credits,
    /// The free stake that a challenge takes. It is zero once the answer is settled.
    pub challenge_locks: Credits,
    /// The challenger who has paid the user the price, and owns the escrow in its place. It is the server
    /// if the answer was contradicted after finality.
    pub refunded_by: Option<PartyKey>,
    /// None if no audit was ordered or drawn.
    pub audit: Option<AuditView>,
    /// The log time at which all this was so.
    pub now: LogTime,
    /// The games of its challengers, its volunteers and its standby.
    pub games: Page<GameView>,
    /// Whether any games that it had have been [pruned](crate::Transaction::Prune). A mirror keeps
    /// them.
    pub is_pruned: bool,
    /// Whether anyone may read its tokens: its buyer has published it, or the market is public.
    pub is_public: bool,
    /// The answering replica's signature of the receipt [alone](crate::ReceiptRoot::alone), if the query was for [no games](Query::NO_GAMES).
    pub signature: Option<[u8; 64]>,
}

impl AnswerView {
    /// Whether the user has had the price back, from a challenger or by the verdict.
    pub fn is_refunded(&self) -> bool {
        self.refunded_by.is_some() || matches!(self.status, Status::Overturned(_))
    }
}

/// One game.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GameView {
    /// Whose it is. A standby's game is its server's.
    pub party: PartyKey,
    /// The side that it plays.
    pub side: Side,
    /// Tells the party's games on that side apart. A challenger's count from 0.
    pub serial: u32,
    /// How many moves of either side lead to the newest assertion that it has come to.
    pub moves: u8,
    /// That assertion's number. It never falls, though `moves` can when a volunteer opens a new branch.
    pub newest: AssertionNo,
    /// That assertion's.
    pub interval: Interval,
    /// None while it is open, and for a volunteer that was excused. It never changes.
    pub verdict: Option<Verdict>,
    /// Whether it is a volunteer's, and the answer fell by the server's own step or signature.
    pub is_excused: bool,
    /// What it has paid in fees, before any repayment.
    pub fees: Credits,
}

/// One game, from the challenge down to the newest assertion that it has come to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GameHistory {
    /// The game.
    pub game: GameView,
    /// The root that the run starts with, to which every fingerprint is bound.
    pub start_root: Root,
    /// The assertions on the way.
    pub rounds: Vec<HistoryRound>,
    /// The step proof, if the last is a step that has been proven. It is withheld unless the connection's key may
    /// read the answer.
    pub proof: Option<Sealed<Arc<[u8]>>>,
}

impl GameHistory {
    /// The step proof, if there is one and it is not withheld.
    pub fn open_proof(&self) -> Option<Arc<[u8]>> {
        self.proof.as_ref()?.open().cloned()
    }
}

/// One assertion of a game.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryRound {
    /// The side that made it.
    pub side: Side,
    /// What it picked.
    pub span: Span,
    /// The side that stands by the end of that.
    pub end_asserted_by: Side,
    /// The whole roots at its start and its end, if it was played before an upgrade from a release that
    /// had no fingerprints. Its proof is then checked against these.
    pub roots: Option<[Root; 2]>,
}

/// A contest that may need volunteers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LateServer {
    /// The answer.
    pub answer: AnswerNo,
    /// Its server.
    pub server: PartyKey,
    /// The claim at the top of the contest.
    pub contest: AssertionNo,
}

/// What a party must do next in an open game. With the answer's transcript, it is all that a player
/// needs. A player may owe several moves on one answer, one for each opponent that differs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingMove {
    /// The answer.
    pub answer: AnswerNo,
    /// The side that the party plays.
    pub side: Side,
    /// Where the move is to be made.
    pub assertion: AssertionNo,
    /// That assertion's.
    pub interval: Interval,
    /// What is to be done.
    pub turn: Turn,
    /// The last moment for it; none while this party's clock is not running.
    pub deadline: Option<LogTime>,
    /// Where it stands among the moves that are owed; none while the party owes no move here.
    pub sequence: Option<SequenceNo>,
    /// The contest's challenge, if the party has not been called: as a
    /// [backup challenger](crate::Effect::Following), which may move but need not, or as a volunteer.
    pub following: Option<AssertionNo>,
    /// The server whose game this is, if the party is only named as its standby. Any server may name any
    /// key, so a party must ignore the move unless it has chosen to stand by for that server.
    pub standby_for: Option<PartyKey>,
    /// The cut-off that a volunteer or a standby could still survive in this game. Its account's allowance
    /// says nothing of that. None in any other game.
    pub allowance_ms: Option<u64>,
}

/// The next move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    /// The party is in play, and owes nothing.
    Wait,
    /// It must reply to the assertion that has this dissection.
    Reply(Arc<[Fingerprint]>),
    /// The challenger must see that the step is proven.
    Prove,
    /// The auditor must pass the answer or challenge it.
    Audit,
}

impl Total {
    /// Where it stands in its account's `funds`.
    pub fn of(self, funds: Funds) -> Credits {
        match self {
            Self::Staked => funds.total_staked,
            Self::Unstaked => funds.total_unstaked,
            Self::Issued(_) => funds.total_issued,
        }
    }
}
