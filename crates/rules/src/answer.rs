//! Answers. There can be hundreds of millions, so they live in the store and not in memory.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AnswerId, AnswerNo, Credits, Lengths, LogTime, Receipt, Root, Side, Status, Task, Token, Work,
};

use crate::audit_stage::Audit;
use crate::numbers::{AccountNo, ModelNo};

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
    /// The state that the order implies, as the judge derived it.
    pub start_root: Root,
    /// The state that the server claims.
    pub root: Root,
    pub output_root: Root,
    pub price: Credits,
    pub collateral: Credits,
    /// The challenger who has bought the purchase. Until the answer is settled, only the copy in its
    /// dispute says so. After a [late refund](crate::late_refund) it is the server, and only its row says so.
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

/// The last byte of an answer's row, a bit for each field. A new flag thus needs no row to be rewritten.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flags {
    /// Whether anything has kept it pending past its window: see [`retention`](crate::retention).
    /// Until it is settled, this may not say so yet.
    pub is_late: bool,
    /// See [`Claim::is_cut_short`](tollgate_protocol::Claim::is_cut_short).
    pub is_cut_short: bool,
    /// Whether its price is held for a [late refund](crate::late_refund). Earlier releases held none.
    pub is_refundable: bool,
}

impl BorshSerialize for Flags {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let [late, cut_short, refundable] =
            [self.is_late, self.is_cut_short, self.is_refundable].map(u8::from);
        (late | cut_short << 1 | refundable << 2).serialize(writer)
    }
}

impl BorshDeserialize for Flags {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            bits @ 0..8 => Ok(Self {
                is_late: bits & 1 != 0,
                is_cut_short: bits & 2 != 0,
                is_refundable: bits & 4 != 0,
            }),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "an answer has unknown flags")),
        }
    }
}

/// What only a replay needs.
pub(crate) struct Tokens {
    pub task: Task,
    pub prompt: Vec<Token>,
    pub output: Vec<Token>,
}

impl Answer {
    /// What it adds to the load of its server, or of each challenger.
    pub fn worst_move(&self, side: Side) -> Work {
        self.worst_moves[usize::from(side == Side::Challenger)]
    }

    /// Whose escrow holds the price.
    pub fn payer(&self) -> AccountNo {
        self.refunded_by.unwrap_or(self.user)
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
