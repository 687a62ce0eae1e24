//! Answers. There can be hundreds of millions, so they live in the store and not in memory.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AnswerId, AnswerNo, Credits, Lengths, LogTime, PassLock, Receipt, Root, Side, Speed, Status,
    StopFacts, Work,
};

use crate::audit::stage::Audit;
use crate::rows::numbers::{AccountNo, ModelNo};

/// All that a verdict or a payment needs to know of an answer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    pub no: AnswerNo,
    pub id: AnswerId,
    pub user: AccountNo,
    pub server: AccountNo,
    pub model: ModelNo,
    pub lengths: Lengths,
    /// The server's and a challenger's: see [`worst_move`](Self::worst_move).
    pub worst_moves: [Work; 2],
    /// The state that the order implies.
    pub start_root: Root,
    /// The state that the server claims.
    pub root: Root,
    pub output_root: Root,
    pub price: Credits,
    pub collateral: Credits,
    /// The challenger who has bought the purchase. Until the answer is settled, only the copy in its
    /// dispute says so. After a [late refund](crate::answers::late_refund) it is the server, and only its row says so.
    pub refunded_by: Option<AccountNo>,
    /// Its audit, from the draw on. That too is only in its dispute's copy until it is settled.
    pub audit: Option<Box<Audit>>,
    pub claimed_at: LogTime,
    pub window_closes_at: LogTime,
    /// The status as far as money has moved. An answer can be final for a moment before it is paid.
    pub settled: Status,
    /// Whether the payment cursor had to leave it unpaid. Its row says that it is pending if the
    /// cursor did pay it, too, so that an ordinary answer is written only once.
    pub is_overdue: bool,
    pub flags: Flags,
}

/// The end of an answer's row: a byte with a bit for each field, and then the optional ones that are there. No row
/// had to be rewritten for a new field, but the byte is now full.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flags {
    /// Whether anything has kept it pending past its window: see [`retention`](crate::answers::retention).
    /// Until it is settled, this may not say so yet.
    pub is_late: bool,
    /// See [`Claim::is_cut_short`](tollgate_protocol::Claim::is_cut_short).
    pub is_cut_short: bool,
    /// Whether credits are held for a [late refund](crate::answers::late_refund). That ends with a contradiction, and
    /// the earliest releases held none.
    pub is_refundable: bool,
    /// None if it was claimed under a release that had the tokens in the log.
    pub sealed: Option<Sealed>,
    /// As in its claim. The id of its payload depends on them.
    pub stops: Option<StopFacts>,
    /// How many tokens of its prompt were billed as cached.
    pub cached_tokens: Option<u32>,
    /// The part of those credits that its server lacked at an upgrade.
    pub unheld: Option<Credits>,
    /// See [`Claim::speed`](tollgate_protocol::Claim::speed).
    pub speed: Option<Speed>,
}

/// What a row keeps of a claim's header because the rules never see the task.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sealed {
    pub max_tokens: u32,
    pub pass_lock: PassLock,
}

impl BorshSerialize for Flags {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let [late, cut_short, refundable, sealed] =
            [self.is_late, self.is_cut_short, self.is_refundable, self.sealed.is_some()]
                .map(u8::from);
        let stops = u8::from(self.stops.is_some());
        let cached = u8::from(self.cached_tokens.is_some());
        let [unheld, speed] = [self.unheld.is_some(), self.speed.is_some()].map(u8::from);
        let bits = [late, cut_short, refundable, sealed, stops, cached, unheld, speed];
        bits.into_iter().rfold(0, |byte, bit| byte << 1 | bit).serialize(writer)?;
        self.sealed.map_or(Ok(()), |sealed| sealed.serialize(writer))?;
        self.stops.map_or(Ok(()), |stops| stops.serialize(writer))?;
        self.cached_tokens.map_or(Ok(()), |tokens| tokens.serialize(writer))?;
        self.unheld.map_or(Ok(()), |credits| credits.serialize(writer))?;
        self.speed.map_or(Ok(()), |speed| speed.serialize(writer))
    }
}

impl BorshDeserialize for Flags {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bits = u8::deserialize_reader(reader)?;
        let has = |bit: u8| bits >> bit & 1 != 0;
        Ok(Self {
            is_late: has(0),
            is_cut_short: has(1),
            is_refundable: has(2),
            sealed: has(3).then(|| Sealed::deserialize_reader(reader)).transpose()?,
            stops: has(4).then(|| StopFacts::deserialize_reader(reader)).transpose()?,
            cached_tokens: has(5).then(|| u32::deserialize_reader(reader)).transpose()?,
            unheld: has(6).then(|| Credits::deserialize_reader(reader)).transpose()?,
            speed: has(7).then(|| Speed::deserialize_reader(reader)).transpose()?,
        })
    }
}

impl Answer {
    /// What it adds to the load of its server, or of each challenger: either work, or time at its own speed.
    #[inline]
    pub fn load(&self, side: Side) -> (Work, Work) {
        match self.flags.speed {
            Some(speed) if side == Side::Server => (Work(0), speed.time_for(self.worst_move(side))),
            Some(_) | None => (self.worst_move(side), Work(0)),
        }
    }

    /// The most that `side` has to compute for one move, at floor speed.
    pub fn worst_move(&self, side: Side) -> Work {
        self.worst_moves[usize::from(side == Side::Challenger)]
    }

    /// Whose escrow holds the price.
    pub fn payer(&self) -> AccountNo {
        self.refunded_by.unwrap_or(self.user)
    }

    pub fn pass_lock(&self) -> PassLock {
        self.flags.sealed.map_or(PassLock::NONE, |sealed| sealed.pass_lock)
    }

    pub fn receipt(&self) -> Receipt {
        Receipt {
            id: self.id,
            answer: self.no,
            root: self.root,
            output_len: self.lengths.output,
            output_root: self.output_root,
            price: self.price,
            claimed_at: self.claimed_at,
            window_closes_at: self.window_closes_at,
        }
    }
}
