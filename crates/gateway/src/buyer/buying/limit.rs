//! The length limit of a purchase's orders, which can fall below its task's.

use tollgate_protocol::Tariff;

pub struct Limit {
    /// The task's.
    requested: u32,
    /// Lower if the user cannot afford that, or no server can back it.
    pub ordered: u32,
    /// Set in mid-run, if the user's other purchases have taken the rest of the balance.
    pub funded: Option<u32>,
    /// The tariff at which either of those was last lowered for want of credits.
    pub lowered_at: Option<Tariff>,
    /// The most tokens that have come from a server which, as the judge confirms, could back no more.
    pub longest_backed: Option<u32>,
    /// Set once the purchase is being closed, to the length that its reader was given.
    pub closing: Option<u32>,
}

impl Limit {
    pub fn new(requested: u32) -> Self {
        Self {
            requested,
            ordered: requested,
            funded: None,
            lowered_at: None,
            longest_backed: None,
            closing: None,
        }
    }

    /// The length at which a run is to end.
    pub fn current(&self) -> u32 {
        self.closing.unwrap_or(self.ordered.min(self.funded.unwrap_or(u32::MAX)))
    }

    /// The same credits go further at a cheaper server.
    pub fn reset_if_cheaper(&mut self, tariff: Tariff) {
        if self.lowered_at.take_if(|dear| !tariff.covers(*dear)).is_some() {
            self.ordered = self.requested;
            self.funded = None;
        }
    }

    /// Falls to where the best server came, unless more has been `streamed`. Says whether it has fallen.
    pub fn lower_to_backed(&mut self, streamed: u32) -> bool {
        let backed = self.longest_backed.filter(|it| (streamed..self.ordered).contains(it));
        if let Some(backed) = backed {
            self.ordered = backed;
            self.lowered_at = None;
        }
        backed.is_some()
    }
}
