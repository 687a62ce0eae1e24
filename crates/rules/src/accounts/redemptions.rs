//! Redemptions, and burning again those that a restore has undone.

use tollgate_protocol::{Credits, Expiry, PartyKey, Redeemed, Redemption, Refusal, Window};

use crate::rows::numbers::AccountNo;
use crate::state::State;

impl State {
    pub fn redeem(
        &mut self,
        signer: Option<AccountNo>,
        redemption: &Redemption,
        expiry: Expiry,
    ) -> Result<(), Refusal> {
        if let Some(party) = signer {
            if self.redemption_place(redemption.id(self.ledger[party].key))?.is_some() {
                return Err(Refusal::Repeated);
            }
            if self.has_redeemed_under(party, redemption.reference)? {
                return Err(Refusal::ReferenceUsed);
            }
        }
        if self.has_passed(expiry) {
            return Err(Refusal::Late);
        }
        if self.charter.window != Window::Open {
            return Err(Refusal::NotRedeeming);
        }
        let party = self.allow_withdrawal(signer, redemption.amount)?;
        self.ledger.redeem(party, redemption.amount);
        let (key, redemption) = (self.ledger[party].key, redemption.clone());
        self.add_redemption(party, &Redeemed { party: key, redemption, short: Credits::ZERO });
        Ok(())
    }

    /// Takes as much as it can of what is still to be burned. Locked credits stand behind answers and games, and stay.
    /// So does a bonded party's least stake: a watcher without it could not overturn the lies that a restore has revived.
    pub fn reburn(
        &mut self,
        signer: PartyKey,
        key: PartyKey,
        redemption: &Redemption,
    ) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        let place = self.redemption_place(redemption.id(key))?;
        let known = place.map(|place| self.redemption(place)).transpose()?;
        let due = known.map_or(redemption.amount, |it| it.short);
        let funds = self.funds(self.ledger.find(key));
        let is_bonded = self.bonded(self.ledger.find(key)).is_ok();
        let kept =
            if is_bonded { self.head.terms.min_stake().min(funds.stake) } else { Credits::ZERO };
        let burned = due.min(funds.balance + funds.stake - kept);
        if place.is_some() && burned == Credits::ZERO {
            return Err(Refusal::Repeated);
        }
        // The restore may have undone the account too.
        self.ledger.issue(key, Credits::ZERO);
        let party = self.ledger.find(key).expect("it has just been opened");
        self.ledger.redeem(party, burned);
        let row = Redeemed { party: key, redemption: redemption.clone(), short: due - burned };
        match place {
            Some(place) => self.keep_redemption(place, &row),
            None => self.add_redemption(party, &row),
        }
        Ok(())
    }
}
