//! Stakes, speeds, offers and the operator's transactions.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{
    AnswerNo, Credits, Economics, Fund, Funds, Manifest, Offer, PartyKey, Processes, Refusal, Root,
    Speed, Total, Work,
};

use crate::accounts::ledger::Sells;
use crate::accounts::raises::Raise;
use crate::rows::numbers::AccountNo;
use crate::state::State;

impl State {
    pub fn stake(&mut self, signer: Option<AccountNo>, total: Credits) -> Result<(), Refusal> {
        let amount = increase(self.funds(signer).total_staked, total)?;
        let party = self.ledger.covering(signer, Fund::Balance, amount)?;
        self.ledger.stake(party, amount);
        Ok(())
    }

    pub fn unstake(&mut self, signer: Option<AccountNo>, total: Credits) -> Result<(), Refusal> {
        let (funds, min_stake) = (self.funds(signer), self.head.terms.min_stake());
        let amount = increase(funds.total_unstaked, total)?;
        let party = self.ledger.covering(signer, Fund::Stake, amount)?;
        // Otherwise one least stake could be passed round to buy any number of guaranteed shares.
        if self.ledger[party].is_at_risk() && self.ledger[party].staked() - amount < min_stake {
            return Err(Refusal::NotBonded { min_stake });
        }
        self.ledger.unstake(party, amount);
        Ok(())
    }

    pub fn raise(
        &mut self,
        signer: PartyKey,
        total: Total,
        from: Credits,
        to: Credits,
        id: u64,
    ) -> Result<(), Refusal> {
        if let Total::Issued(_) = total {
            self.require_operator(signer)?;
        }
        let owner = total.owner(signer);
        let account = self.ledger.find(owner);
        let present = total.of(self.funds(account));
        let raise = Raise { from, id };
        // An honest sender saw such a total only in entries that a restore has undone.
        if from > present {
            return Err(Refusal::Forgotten);
        }
        if let Some(account) = account.filter(|_| from < present) {
            return Err(self.ledger[account].raises.recall(total, &raise));
        }
        match total {
            Total::Staked => self.stake(account, to),
            Total::Unstaked => self.unstake(account, to),
            Total::Issued(_) => self.issue(signer, owner, to),
        }?;
        let account = self.ledger.find(owner).expect("credits have just moved in this account");
        self.ledger[account].raises.remember(total, raise);
        Ok(())
    }

    pub fn declare(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        speed: Speed,
    ) -> Result<(), Refusal> {
        let party = self.account_of(signer)?;
        let account = &self.ledger[party];
        let declared = account.clock.speed;
        if version <= account.clock.speed_version {
            return Err(Refusal::Repeated);
        }
        // Otherwise a cheater would sell at one speed and defend at another.
        if speed < declared && !account.obligations.is_empty() {
            return Err(Refusal::SpeedInUse { declared });
        }
        let clock = &mut self.ledger[party].clock;
        clock.speed_version = version;
        clock.speed = speed;
        Ok(())
    }

    pub fn declare_least_move(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        time: Work,
    ) -> Result<(), Refusal> {
        let party = self.account_of(signer)?;
        if version <= self.ledger[party].clock.speed_version {
            return Err(Refusal::Repeated);
        }
        let next = AnswerNo(self.head.counts.claimed);
        let account = &mut self.ledger[party];
        account.clock.speed_version = version;
        account.least_move.declare(time, next, account.obligations.has_answers());
        Ok(())
    }

    pub fn start_or_stop_process(
        &mut self,
        signer: Option<AccountNo>,
        number: u64,
        is_running: bool,
    ) -> Result<(), Refusal> {
        let party = self.account_of(signer)?;
        let Processes { started, stopped } = self.ledger[party].processes;
        let (last, highest) = if is_running { (started, started + 1) } else { (stopped, started) };
        if number <= last {
            return Err(Refusal::Repeated);
        }
        if number > highest {
            return Err(Refusal::malformed(
                "process numbers leave no gaps; read the account again",
            ));
        }
        let processes = &mut self.ledger[party].processes;
        *if is_running { &mut processes.started } else { &mut processes.stopped } = number;
        Ok(())
    }

    pub fn offer(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        offer: Option<&Offer>,
    ) -> Result<(), Refusal> {
        let party = match signer {
            Some(party) if version <= self.ledger[party].offer_version => {
                return Err(Refusal::Repeated);
            }
            // It takes no stake to stop selling.
            Some(party) if offer.is_none() => party,
            _ => self.bonded(signer)?,
        };
        if let Some(offer) = offer {
            self.check_may_sell(party)?;
            self.check_offer(party, offer)?;
            if self.ledger[party].sells != Sells::Any {
                self.ledger[party].sells = Sells::Only(Some(self.find_model(offer.model)?));
            }
        }
        self.ledger.set_offer(party, offer, self.head.now);
        let account = &mut self.ledger[party];
        account.offer_version = version;
        account.offer_expires_at = self.head.now.after(self.head.terms.offer_lifetime_ms());
        Ok(())
    }

    /// It takes no stake, and leaves an offer of `model` as it is.
    pub fn confine(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        model: Option<Root>,
    ) -> Result<(), Refusal> {
        let party = self.account_of(signer)?;
        if version <= self.ledger[party].offer_version {
            return Err(Refusal::Repeated);
        }
        let sells = Sells::Only(model.map(|root| self.find_model(root)).transpose()?);
        let account = &mut self.ledger[party];
        account.offer_version = version;
        account.sells = sells;
        if account.offer.as_ref().is_some_and(|offer| Some(offer.model) != model) {
            self.ledger.set_offer(party, None, self.head.now);
        }
        Ok(())
    }

    /// Whether a seller's offer is shown to buyers. That is worked out when they ask, so no entry has
    /// to look for the offers that have lapsed, or that a lower speed or new terms have underpriced.
    pub fn is_listed(&self, seller: AccountNo) -> bool {
        let account = &self.ledger[seller];
        self.head.now < account.offer_expires_at
            && self.bonded(Some(seller)).is_ok()
            && account.offer.as_ref().is_some_and(|offer| self.check_offer(seller, offer).is_ok())
    }

    fn check_offer(&self, seller: AccountNo, offer: &Offer) -> Result<(), Refusal> {
        if self.charter.closes_at(offer.model).is_some() {
            return Err(Refusal::Retired);
        }
        let manifest = self.manifest(self.find_model(offer.model)?);
        let least = self.head.terms.least_tariff(manifest, self.ledger[seller].clock.speed);
        if offer.tariff.covers(least) { Ok(()) } else { Err(Refusal::Underpriced { least }) }
    }

    pub fn issue(&mut self, signer: PartyKey, to: PartyKey, total: Credits) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        let amount = increase(self.funds(self.ledger.find(to)).total_issued, total)?;
        self.create_credits(to, amount)
    }

    pub fn create_credits(&mut self, to: PartyKey, amount: Credits) -> Result<(), Refusal> {
        if self.ledger.issued + amount > Credits::SUPPLY {
            return Err(Refusal::malformed("no more than 2^62 credits can ever be issued"));
        }
        self.ledger.issue(to, amount);
        Ok(())
    }

    pub fn register(&mut self, signer: PartyKey, manifest: &Manifest) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        if let Ok(model) = self.find_model(manifest.root()) {
            // A model that a release before tokenizers were recorded has registered gets one, once.
            let known = self.manifest(model);
            if known != manifest && *known == (Manifest { tokenizer: None, ..manifest.clone() }) {
                self.set_tokenizer(model, manifest.tokenizer);
                return Ok(());
            }
            return Err(if known == manifest {
                Refusal::Repeated
            } else {
                Refusal::malformed("this model has another manifest, and games may rest on it")
            });
        }
        // Buyers ask for a model by its name.
        if self.model_called(&manifest.name).is_some() {
            return Err(Refusal::malformed("another model has this name; choose a new one"));
        }
        // Each stage is an allocation of its own.
        charge(Unit::CodedByte, manifest.graph.stages.len() * 128);
        self.head.models.push(manifest.clone());
        self.head.stretches.push(manifest.longest_stretch());
        Ok(())
    }

    pub fn amend(
        &mut self,
        signer: PartyKey,
        version: u64,
        terms: Economics,
    ) -> Result<(), Refusal> {
        self.require_operator(signer)?;
        if version <= self.head.terms.version() {
            return Err(Refusal::Repeated);
        }
        let first_kept = self.spared.first().copied().unwrap_or(self.head.pruning_cursor);
        let next = AnswerNo(self.head.counts.claimed);
        self.head.terms.amend((version, terms), self.head.now, [first_kept, next]);
        Ok(())
    }

    pub fn require_operator(&self, signer: PartyKey) -> Result<(), Refusal> {
        if signer == self.genesis.operator { Ok(()) } else { Err(Refusal::NotOperator) }
    }

    pub fn funds(&self, party: Option<AccountNo>) -> Funds {
        party.map(|party| self.ledger[party].funds()).unwrap_or_default()
    }
}

/// What it takes to bring a running total `from` where it is `to` where a transaction wants it.
fn increase(from: Credits, to: Credits) -> Result<Credits, Refusal> {
    if to > from { Ok(to - from) } else { Err(Refusal::Repeated) }
}
