//! Everything that a party can ask the judge to do.
//!
//! Each transaction names the state that it leads to, or else has a reference, so doing it twice is the
//! same as doing it once. Retries and replays are therefore harmless, and nobody keeps a nonce.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Admission, AnswerId, AnswerNo, Answers, AssertionNo, Claim, ClusterId, Contradiction, Credits,
    Decision, Economics, Expiry, Manifest, Move, PartyKey, PassProof, Payment, Permit, Reach,
    Redemption, Refusal, Root, SignedDigest, Speed, StepProof, Tariff, Work,
};

/// The most that one transaction, and so any one check, may take up.
pub const MAX_TRANSACTION_BYTES: usize = 4096;

/// One thing for the judge to check and do.
///
/// The tags 3, 22 and 30 belonged to transactions of earlier releases. They are never used again, so that an
/// old program is refused and not misread.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Transaction {
    /// A server files a claim. Its [`Payload`](crate::Payload) goes beside the batch.
    Claim(Box<Claim>),
    /// A bonded party starts its first game on an answer.
    Challenge {
        /// The answer.
        answer: AnswerNo,
        /// Whether it offers to buy the purchase: to pay the user the price now, and be paid out of
        /// the escrow if the answer falls. The offer is taken if nobody has refunded the user yet,
        /// and the challenger's balance covers it. The challenge stands either way. The answer's
        /// auditor offers the same for an ordered audit.
        refunds: bool,
    },
    /// A player of either side replies to an opposing assertion. A server's standby signs for the
    /// game that it has [enrolled](Self::StandBy) for, and so may the server.
    Move(Move),
    /// Anyone shows what one disputed step really does.
    Prove {
        /// The answer.
        answer: AnswerNo,
        /// An assertion about a single step.
        assertion: AssertionNo,
        /// What the step does.
        proof: Box<StepProof>,
    } = 4,
    /// Anyone shows that a server streamed other tokens than it claimed. That overturns a pending answer.
    /// A final one stays final, and its buyer is refunded if its tokens are still kept.
    Contradict(Box<Contradiction>),
    /// A party moves credits from its balance to its stake.
    Stake {
        /// All that it has ever staked, this included.
        total: Credits,
    },
    /// A party moves stake that is not at risk back to its balance.
    Unstake {
        /// All that it has ever unstaked, this included.
        total: Credits,
    },
    /// A server says what it sells, or that it sells nothing. The same offer again renews it.
    Offer {
        /// Higher than that of its last offer.
        version: u64,
        /// The new offer.
        offer: Option<Box<Offer>>,
    },
    /// The operator gives a party credits, opening its account if need be.
    Issue {
        /// The party.
        to: PartyKey,
        /// All that it has ever been issued, this included.
        total: Credits,
    },
    /// The operator admits a model, for good.
    Register(Box<Manifest>),
    /// The operator changes the terms for later claims and challenges.
    Amend {
        /// Higher than that of the terms in force, which start at 0.
        version: u64,
        /// The new terms.
        terms: Box<Economics>,
    },
    /// A party says how fast it is. It may raise its speed at any time, and lower it only when it has
    /// no answer pending and no game open.
    Declare {
        /// Higher than that of its last declaration.
        version: u64,
        /// The new speed.
        speed: Speed,
    },
    /// A server names the key that may volunteer for it with no bond, on old answers and new.
    NameStandby {
        /// Higher than that of its last naming.
        version: u64,
        /// None to do without.
        standby: Option<PartyKey>,
    },
    /// A [`Challenge`](Self::Challenge) of each of some answers in turn. Each is a check of its own,
    /// and is done or refused by itself: see [`Effect::Each`](crate::Effect::Each).
    ChallengeMany {
        /// The answers.
        answers: Answers,
        /// The same for them all.
        refunds: bool,
    },
    /// The auditor of an answer shows that it has replayed it, and reached the claimed state. If it
    /// has reached another, it sends a [`Challenge`](Self::Challenge), which then needs no stake and
    /// is not bound by the window.
    Pass {
        /// The answer.
        answer: AnswerNo,
        /// What only a replay finds.
        proof: Box<PassProof>,
    },
    /// A bonded party that sells nothing takes a seat for a model's audits, or leaves it. It gets its
    /// bond back when it has finished the audits that it was given before it left.
    Seat {
        /// Higher than that of its last such transaction for this model.
        version: u64,
        /// The model's root.
        model: Root,
        /// Whether it takes the seat.
        is_taken: bool,
    },
    /// The operator lets a party take seats beyond the ration, or bars it from them. A grant also
    /// [admits](Self::Admit) the party, since an auditor must read.
    Permit {
        /// The party, which must have an account.
        to: PartyKey,
        /// What is decided.
        permit: Permit,
    },
    /// The operator has the judge forget the games and step proofs of old answers. Their ids, roots and
    /// verdicts stay.
    Prune {
        /// The first answer to keep. It may be [`prunable_before`](crate::Overview::prunable_before)
        /// at most.
        before: AnswerNo,
    },
    /// A server has the judge refuse its claims on every model but one, and withdraw its offer of any other.
    /// A claim that an earlier process sent can then no longer land where nobody defends it. A later offer
    /// confines the server to that offer's model.
    Confine {
        /// Higher than that of its last offer, which this counts as.
        version: u64,
        /// The model's root. With none, every new claim is refused.
        model: Option<Root>,
    },
    /// A challenger that has timed out starts a new game. That needs all that a
    /// [`Challenge`](Self::Challenge) would, a new bond included. The old game's verdict stands.
    ChallengeAgain {
        /// The answer.
        answer: AnswerNo,
        /// As for a challenge.
        refunds: bool,
        /// How many games it has had on this answer. So a copy of this starts no further one.
        serial: u32,
    },
    /// A [`Stake`](Self::Stake), an [`Unstake`](Self::Unstake) or an [`Issue`](Self::Issue) of an exact
    /// amount. It is taken only while the total stands at `from`. After that it is
    /// [`Repeated`](Refusal::Repeated) if it was taken, [`Overtaken`](Refusal::Overtaken) if it was not,
    /// and [`Forgotten`](Refusal::Forgotten) if the judge can no longer tell.
    Raise {
        /// Which total.
        total: Total,
        /// Where the sender saw it.
        from: Credits,
        /// Where it is to be, which is higher.
        to: Credits,
        /// Random. It tells a copy of this transaction from another sender's raise by the same
        /// amount.
        id: u64,
    },
    /// One of the signer's processes takes the next [number](crate::Processes), or says that it has stopped.
    /// Log time does not wait for the connections of one that has.
    Process {
        /// Its number.
        number: u64,
        /// Whether it is starting.
        is_running: bool,
    } = 23,
    /// A seat is drawn for no more audits until it is [taken](Self::Seat) again. It keeps its bond and its
    /// place in the ration, and still owes [reports](Self::Report), so answers go on waiting for it.
    SuspendSeat {
        /// As for a [`Seat`](Self::Seat) transaction, which this counts as.
        version: u64,
        /// The model's root.
        model: Root,
    },
    /// The operator admits a reader of every answer's tokens, or removes one.
    Admit {
        /// The reader, which needs no account.
        to: PartyKey,
        /// What is decided.
        admission: Admission,
    },
    /// An answer's buyer lets anyone read its tokens, for good.
    Publish {
        /// The answer. A number would not do, since a restored judge gives it to another answer.
        id: AnswerId,
    },
    /// The operator lets anyone read every answer's tokens, for good. That is refused once an answer has been
    /// claimed, since its buyer was promised a private market.
    MakePublic,
    /// A server's standby backs the claim, and will defend it if the server misses a deadline. That locks no
    /// bond, and is refused unless the server names the signer as its standby.
    StandBy {
        /// The answer.
        answer: AnswerNo,
        /// The claim at the top of the contest, as [`ServerLate`](crate::Event::ServerLate) gives it.
        contest: AssertionNo,
    },
    /// A bonded party volunteers: it backs the claim, and will defend it if the server misses a deadline.
    /// That starts a game of the signer's own, even if the server names it as its standby.
    Defend {
        /// The answer.
        answer: AnswerNo,
        /// As for a standby.
        contest: AssertionNo,
    },
    /// A seat says how far it has got with its model's answers, and with the calls for volunteers.
    ///
    /// An answer is final only once all its seats have reported past it, and until then a seat may challenge
    /// it. A server's timeout waits, for an allowance at most, until they have answered its call. A seat that
    /// misses the [deadline](crate::ReportView::deadline) for its next report is left, and keeps its bond.
    Report {
        /// The model's root.
        model: Root,
        /// One of its times must be later than the seat has reported, and neither may be in the future.
        reach: Reach,
    } = 31,
    /// A server says how long its [further moves](crate::LeastMove) take at least. A longer time applies only
    /// to later answers.
    DeclareLeastMove {
        /// As for a [`Declare`](Self::Declare), which this counts as.
        version: u64,
        /// The new time.
        time: Work,
    },
    /// An issuer or the operator gives a party new credits, opening its account if need be.
    Deposit(Payment) = 40,
    /// A party gives some of its balance to another that has an account.
    Transfer(Payment),
    /// The operator changes its [charter](crate::Charter).
    Decide {
        /// Higher than that of the charter, which starts at 0.
        version: u64,
        /// What changes.
        decision: Box<Decision>,
    },
    /// A party burns some of its balance, for the operator to pay it.
    Redeem {
        /// What it asks for.
        redemption: Box<Redemption>,
        /// When it can no longer be made.
        expiry: Expiry,
    },
    /// The operator has the judge take again a redemption that it may have paid, and that a restore has undone.
    /// That burns free stake too. What the account lacks is burned when this is sent again.
    Reburn {
        /// Whose it is.
        party: PartyKey,
        /// As it was made.
        redemption: Box<Redemption>,
    },
}

/// One of an account's running totals, which only grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Total {
    /// All that the signer has ever staked.
    Staked,
    /// All that the signer has ever unstaked.
    Unstaked,
    /// All that this party has ever been issued.
    Issued(PartyKey),
}

impl Total {
    /// The party whose total it is, in a transaction of `signer`'s.
    pub fn owner(self, signer: PartyKey) -> PartyKey {
        if let Self::Issued(party) = self { party } else { signer }
    }
}

/// A server's listing, by which gateways find it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    /// What it calls itself. Anyone can take any name; only keys are unique.
    pub name: String,
    /// The URL at which it takes orders.
    pub endpoint: String,
    /// The model that it runs.
    pub model: Root,
    /// What it charges. It accepts no more than that either, since its collateral follows the price.
    pub tariff: Tariff,
    /// How many percent it takes off the price of the tokens that it has [cached](crate::CachedPrefix).
    pub cache_discount: u8,
}

/// The fields in their order, except that the discount is the top byte of the name's length. So an offer with none has
/// the encoding that it has always had, in the log, the state and a mirror's archive.
impl BorshSerialize for Offer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { name, endpoint, model, tariff, cache_discount } = self;
        let [low, high, highest, 0, ..] = (name.len() as u64).to_le_bytes() else {
            return Err(io::Error::other("a name is too long"));
        };
        [low, high, highest, *cache_discount].serialize(writer)?;
        writer.write_all(name.as_bytes())?;
        (endpoint, model, tariff).serialize(writer)
    }
}

impl BorshDeserialize for Offer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let [low, high, highest, cache_discount] = <[u8; 4]>::deserialize_reader(reader)?;
        let length = [low, high, highest, 0];
        let name = String::deserialize_reader(&mut io::Read::chain(&length[..], &mut *reader))?;
        let (endpoint, model, tariff) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { name, endpoint, model, tariff, cache_discount })
    }
}

/// The judge's queues, most urgent first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum TrafficClass {
    /// Transactions that a deadline hangs on.
    Moves,
    /// Transactions that must land before a window closes.
    Challenges,
    /// New answers.
    Claims,
    /// Accounts, offers and the operator's transactions.
    Other,
}

impl TrafficClass {
    /// Every lane, in order.
    pub const ALL: [Self; 4] = [Self::Moves, Self::Challenges, Self::Claims, Self::Other];

    /// That of the least urgent of `transactions`, so that nothing jumps a queue behind a move.
    pub fn of(transactions: &[Transaction]) -> Self {
        transactions.iter().map(Transaction::lane).max().unwrap_or(Self::Other)
    }

    /// Whether a deadline or a window hangs on its transactions.
    pub fn is_timed(self) -> bool {
        self <= Self::Challenges
    }
}

impl Transaction {
    /// A challenge that offers the user no refund.
    pub fn challenge(answer: AnswerNo) -> Self {
        Self::Challenge { answer, refunds: false }
    }

    /// The queue that it waits in.
    pub fn lane(&self) -> TrafficClass {
        match self {
            Self::Move(_)
            | Self::StandBy { .. }
            | Self::Defend { .. }
            | Self::Prove { .. }
            | Self::Pass { .. }
            | Self::Report { .. } => TrafficClass::Moves,
            Self::Challenge { .. }
            | Self::ChallengeMany { .. }
            | Self::ChallengeAgain { .. }
            | Self::Contradict(_) => TrafficClass::Challenges,
            Self::Claim(_) => TrafficClass::Claims,
            Self::Stake { .. }
            | Self::Unstake { .. }
            | Self::Raise { .. }
            | Self::Declare { .. }
            | Self::DeclareLeastMove { .. }
            | Self::Offer { .. }
            | Self::Confine { .. }
            | Self::Process { .. }
            | Self::NameStandby { .. }
            | Self::Issue { .. }
            | Self::Register(_)
            | Self::Seat { .. }
            | Self::SuspendSeat { .. }
            | Self::Permit { .. }
            | Self::Admit { .. }
            | Self::Publish { .. }
            | Self::MakePublic
            | Self::Prune { .. }
            | Self::Deposit(_)
            | Self::Transfer(_)
            | Self::Decide { .. }
            | Self::Redeem { .. }
            | Self::Reburn { .. }
            | Self::Amend { .. } => TrafficClass::Other,
        }
    }

    /// How many signatures [`check`](Self::check) verifies.
    pub fn signatures(&self) -> u64 {
        match self {
            Self::Claim(_) => 1,
            Self::Contradict(contradiction) => contradiction.evidence.open().is_some().into(),
            Self::Challenge { .. }
            | Self::ChallengeAgain { .. }
            | Self::ChallengeMany { .. }
            | Self::Move(_)
            | Self::StandBy { .. }
            | Self::Defend { .. }
            | Self::Prove { .. }
            | Self::Stake { .. }
            | Self::Unstake { .. }
            | Self::Raise { .. }
            | Self::Declare { .. }
            | Self::DeclareLeastMove { .. }
            | Self::Offer { .. }
            | Self::Confine { .. }
            | Self::Process { .. }
            | Self::NameStandby { .. }
            | Self::Issue { .. }
            | Self::Register(_)
            | Self::Pass { .. }
            | Self::Seat { .. }
            | Self::SuspendSeat { .. }
            | Self::Report { .. }
            | Self::Permit { .. }
            | Self::Admit { .. }
            | Self::Publish { .. }
            | Self::MakePublic
            | Self::Prune { .. }
            | Self::Deposit(_)
            | Self::Transfer(_)
            | Self::Decide { .. }
            | Self::Redeem { .. }
            | Self::Reburn { .. }
            | Self::Amend { .. } => 0,
        }
    }

    /// How many checks the rules make of it.
    pub fn checks(&self) -> usize {
        if let Self::ChallengeMany { answers, .. } = self { answers.count() } else { 1 }
    }

    /// The single challenges that it stands for, if it is a challenge of many answers.
    pub fn parts(&self) -> Option<impl Iterator<Item = Self>> {
        let &Self::ChallengeMany { ref answers, refunds } = self else { return None };
        Some(answers.iter().map(move |answer| Self::Challenge { answer, refunds }))
    }

    /// The one answer that it disputes, defends or passes.
    pub fn answer(&self) -> Option<AnswerNo> {
        match self {
            Self::Challenge { answer, .. }
            | Self::ChallengeAgain { answer, .. }
            | Self::Move(Move { answer, .. })
            | Self::StandBy { answer, .. }
            | Self::Defend { answer, .. }
            | Self::Pass { answer, .. }
            | Self::Prove { answer, .. } => Some(*answer),
            Self::Contradict(contradiction) => Some(contradiction.discrepancy.answer),
            Self::Claim(_)
            | Self::ChallengeMany { .. }
            | Self::Stake { .. }
            | Self::Unstake { .. }
            | Self::Raise { .. }
            | Self::Declare { .. }
            | Self::DeclareLeastMove { .. }
            | Self::Offer { .. }
            | Self::Confine { .. }
            | Self::Process { .. }
            | Self::NameStandby { .. }
            | Self::Issue { .. }
            | Self::Register(_)
            | Self::Seat { .. }
            | Self::SuspendSeat { .. }
            | Self::Report { .. }
            | Self::Permit { .. }
            | Self::Admit { .. }
            | Self::Publish { .. }
            | Self::MakePublic
            | Self::Prune { .. }
            | Self::Deposit(_)
            | Self::Transfer(_)
            | Self::Decide { .. }
            | Self::Redeem { .. }
            | Self::Reburn { .. }
            | Self::Amend { .. } => None,
        }
    }

    /// The party whose account it may open.
    pub fn newcomer(&self) -> Option<PartyKey> {
        if let Self::Issue { to, .. }
        | Self::Raise { total: Total::Issued(to), .. }
        | Self::Reburn { party: to, .. }
        | Self::Deposit(Payment { to, .. }) = *self
        {
            Some(to)
        } else if let Self::Decide { decision, .. } = self
            && let Decision::Appoint { key, .. } = **decision
        {
            Some(key)
        } else {
            None
        }
    }

    /// Whether it has [sealed](crate::Sealed) evidence, in either form.
    pub fn is_sealed(&self) -> bool {
        matches!(self, Self::Prove { .. } | Self::Contradict(_))
    }

    /// Whether it has only the seal of its evidence. It then fails its [check](Self::check).
    pub fn is_withheld(&self) -> bool {
        matches!(self, Self::Prove { proof, .. } if proof.bytes.open().is_none())
            || matches!(self, Self::Contradict(it) if it.evidence.open().is_none())
    }

    /// The form that strangers get.
    pub fn withheld(&self) -> Self {
        if let &Self::Prove { answer, assertion, ref proof } = self {
            Self::Prove { answer, assertion, proof: proof.withheld().into() }
        } else if let Self::Contradict(contradiction) = self {
            Self::Contradict(contradiction.withheld().into())
        } else {
            self.clone()
        }
    }

    /// Whether [`check_form`](Self::check_form) has nothing to do, so that timing it would be all of its cost.
    pub fn has_trivial_form(&self) -> bool {
        matches!(self, Self::Challenge { .. } | Self::ChallengeMany { .. })
            || (self.lane() == TrafficClass::Moves && !self.is_sealed())
    }

    /// All the checks that need no state. Every replica makes them before it stores the
    /// transaction; the rules take them as made.
    pub fn check(&self, cluster: ClusterId, signer: PartyKey) -> Result<(), Refusal> {
        self.check_form(signer)?;
        self.inner_signature(cluster).map_or(Ok(()), |signature| signature.verify())
    }

    /// The signature of another party's that it holds, if it has [one](Self::signatures).
    pub fn inner_signature(&self, cluster: ClusterId) -> Option<SignedDigest> {
        if let Self::Claim(claim) = self {
            Some(claim.order.signed_digest(cluster))
        } else if let Self::Contradict(contradiction) = self {
            Some(contradiction.evidence.open()?.excerpt.signed_digest(cluster))
        } else {
            assert_eq!(self.signatures(), 0, "no signature may go unverified");
            None
        }
    }

    /// The same [checks](Self::check), but for that of its [inner signature](Self::inner_signature).
    pub fn check_form(&self, signer: PartyKey) -> Result<(), Refusal> {
        match self {
            Self::Claim(claim) => claim.check_form(signer),
            Self::Prove { proof, .. } => proof.check(),
            Self::Contradict(contradiction) => contradiction.check(),
            Self::Offer { offer: Some(offer), .. }
                if offer.name.len() > 64 || offer.endpoint.len() > 256 =>
            {
                Err(Refusal::malformed("a name is at most 64 bytes long, and an endpoint 256"))
            }
            Self::Offer { offer: Some(offer), .. } if offer.cache_discount > 100 => {
                Err(Refusal::malformed("a discount is at most 100 percent"))
            }
            Self::NameStandby { standby, .. } if *standby == Some(signer) => {
                Err(Refusal::malformed("a server cannot be its own standby; name another key"))
            }
            Self::Raise { from, to, .. } if to <= from => {
                Err(Refusal::malformed("a raise must lead to a higher total than it starts from"))
            }
            Self::Deposit(payment) | Self::Transfer(payment) if payment.amount == Credits::ZERO => {
                Err(Refusal::malformed("a payment is of one credit at least"))
            }
            Self::Transfer(payment) if payment.to == signer => {
                Err(Refusal::malformed("a transfer must go to another key"))
            }
            Self::Decide { decision, .. } => decision.check(),
            Self::Redeem { redemption, .. } | Self::Reburn { redemption, .. } => redemption.check(),
            Self::Register(manifest) => manifest.check(),
            Self::Amend { terms, .. } => terms.check(),
            Self::Challenge { .. }
            | Self::ChallengeAgain { .. }
            | Self::ChallengeMany { .. }
            | Self::Move(_)
            | Self::StandBy { .. }
            | Self::Defend { .. }
            | Self::Stake { .. }
            | Self::Unstake { .. }
            | Self::Raise { .. }
            | Self::Declare { .. }
            | Self::DeclareLeastMove { .. }
            | Self::Offer { .. }
            | Self::Confine { .. }
            | Self::Process { .. }
            | Self::NameStandby { .. }
            | Self::Pass { .. }
            | Self::Seat { .. }
            | Self::SuspendSeat { .. }
            | Self::Report { .. }
            | Self::Permit { .. }
            | Self::Admit { .. }
            | Self::Publish { .. }
            | Self::MakePublic
            | Self::Prune { .. }
            | Self::Deposit(_)
            | Self::Transfer(_)
            | Self::Issue { .. } => Ok(()),
        }
    }
}

impl From<Claim> for Transaction {
    fn from(claim: Claim) -> Self {
        Self::Claim(Box::new(claim))
    }
}

#[test]
fn transactions_keep_their_tags_and_retired_tags_are_refused() {
    let (answer, contest, model) = (AnswerNo(0), AssertionNo(0), Root::from([0; 32]));
    for (tag, transaction) in [
        (1, Transaction::challenge(answer)),
        (
            4,
            Transaction::Prove {
                answer,
                assertion: contest,
                proof: StepProof::of_no_step(&[]).into(),
            },
        ),
        (20, Transaction::ChallengeAgain { answer, refunds: false, serial: 0 }),
        (23, Transaction::Process { number: 0, is_running: true }),
        (29, Transaction::Defend { answer, contest }),
        (31, Transaction::Report { model, reach: Reach::default() }),
    ] {
        let bytes = crate::encode(&transaction);
        assert_eq!((bytes[0], borsh::from_slice(&bytes).ok()), (tag, Some(transaction)));
    }
    for tag in [3, 22, 30] {
        assert!(Transaction::deserialize(&mut &[&[tag][..], &[0; 64]].concat()[..]).is_err());
    }
}
