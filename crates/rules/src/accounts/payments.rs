//! Deposits and transfers: each is made once under its reference.
//!
//! All issuers share one set of references, so a webhook that is repeated after its issuer has been replaced
//! issues nothing. Each account has a set of its own for its transfers.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{Credits, Fund, Issuer, PartyKey, Payment, Refusal};

use crate::rows::numbers::AccountNo;
use crate::state::State;

/// A transfer is free and leaves a row for good, so an account gets one for each such span of log time.
const TRANSFER_EVERY_MS: u64 = 60_000;
/// It may save up so many, which is enough to fund a large fleet at once.
const TRANSFERS_AT_ONCE: u64 = 1024;

impl State {
    pub fn deposit(&mut self, signer: PartyKey, payment: &Payment) -> Result<(), Refusal> {
        let &Payment { to, amount, .. } = payment;
        charge(Unit::CopiedByte, self.charter.issuers.len() * size_of::<Issuer>());
        let issuer = self.charter.issuers.iter().position(|issuer| issuer.key == signer);
        let issuer = issuer.filter(|_| signer != self.genesis.operator);
        if issuer.is_none() && signer != self.genesis.operator {
            return Err(Refusal::NotIssuer);
        }
        // An issuer that has reached its cap must still learn that a repeated payment was made.
        self.check_is_new(None, payment)?;
        if let Some(available) = issuer.map(|place| self.charter.issuers[place].left())
            && available < amount
        {
            return Err(Refusal::Unfunded { fund: Fund::Cap, needed: amount, available });
        }
        self.create_credits(to, amount)?;
        if let Some(place) = issuer {
            self.charter.issuers[place].issued += amount;
        } else if self.charter.is_closed {
            // The operator is repeating a deposit that the restore has undone. Any issuer may have made that, and none
            // must get the room under its cap back.
            self.charter.issuers.iter_mut().for_each(|it| it.issued += amount.min(it.left()));
        }
        self.keep_payment(None, payment);
        Ok(())
    }

    pub fn transfer(
        &mut self,
        signer: Option<AccountNo>,
        payment: &Payment,
    ) -> Result<(), Refusal> {
        if signer.is_some() {
            self.check_is_new(signer, payment)?;
        }
        // Servers give each account some tokens on trust, so accounts must not be free to make.
        let to = self.ledger.find(payment.to).ok_or(Refusal::NoAccount)?;
        let from = self.allow_withdrawal(signer, payment.amount)?;
        self.ledger.give(from, to, payment.amount);
        self.keep_payment(signer, payment);
        Ok(())
    }

    /// The last check of a transfer or a redemption. If it passes, it counts that toward the account's pace.
    pub fn allow_withdrawal(
        &mut self,
        signer: Option<AccountNo>,
        amount: Credits,
    ) -> Result<AccountNo, Refusal> {
        let from = self.ledger.covering(signer, Fund::Balance, amount)?;
        let now = self.head.now;
        let paced_until = self.ledger[from].paced_until.max(now).after(TRANSFER_EVERY_MS);
        if paced_until.since(now) > TRANSFERS_AT_ONCE * TRANSFER_EVERY_MS {
            return Err(Refusal::TooOften);
        }
        self.ledger[from].paced_until = paced_until;
        Ok(from)
    }

    fn check_is_new(&self, payer: Option<AccountNo>, payment: &Payment) -> Result<(), Refusal> {
        match self.payment(payer, payment.reference)? {
            None if self.has_passed(payment.expiry) => Err(Refusal::Late),
            None => Ok(()),
            Some(made) if made == (payment.to, payment.amount) => Err(Refusal::Repeated),
            Some(_) => Err(Refusal::ReferenceUsed),
        }
    }
}
