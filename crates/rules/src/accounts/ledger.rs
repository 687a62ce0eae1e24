//! Accounts, and the only code that moves credits.
//!
//! Each operation takes from one place exactly what it gives to another, so credits are conserved:
//! those issued are those in accounts plus those burned or redeemed. Each also asserts that. The sum over all
//! accounts is counted when the ledger is opened and kept up from then on, so it takes constant time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Credits, Fund, Funds, LeastMove, LogTime, Offer, PartyKey, Processes, Record, Refusal, Work,
};

use crate::accounts::names::{Names, TakenName};
use crate::accounts::obligations::Obligations;
use crate::accounts::raises::Raises;
use crate::answers::recent::Recent;
use crate::audit::auditor::Auditor;
use crate::clock::{Clock, Postponed};
use crate::rows::blocks::Blocks;
use crate::rows::numbers::{AccountNo, ModelNo};

/// The models on which a party's claims are taken.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Sells {
    Any,
    /// It has confined itself to this one, or to none.
    Only(Option<ModelNo>),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Account {
    pub key: PartyKey,
    funds: Funds,
    /// The fees of its challenges, and the prices of its pending answers' audits, that have been neither
    /// lost nor repaid, since it last unstaked.
    fees_advanced: Credits,
    pub clock: Clock,
    pub record: Record,
    pub obligations: Obligations,
    pub recent: Recent,
    pub raises: Raises,
    pub offer_version: u64,
    pub offer: Option<Box<Offer>>,
    pub offer_expires_at: LogTime,
    pub sells: Sells,
    pub standby: Option<PartyKey>,
    pub standby_version: u64,
    pub auditor: Option<Box<Auditor>>,
    /// The part of its locked stake that is held for [late refunds](crate::answers::late_refund).
    pub held_for_refunds: Credits,
    pub processes: Processes,
    /// The bonds of its open games as a volunteer. They are locked, but for those that its seat stands for.
    pub volunteer_bonds: Credits,
    pub postponed: Postponed,
    pub least_move: LeastMove,
    /// See [`AccountView::net_transfers`](tollgate_protocol::AccountView::net_transfers).
    pub net_transfers: i64,
    /// Its transfers so far have used up its [share](crate::accounts::payments) of log time until then.
    pub paced_until: LogTime,
    /// What the audits of its final answers have taken from its stake, and it has not yet had the takings to put back.
    pub audits_unrepaid: Credits,
    /// That of its last offer, which it may have withdrawn. See [`Self::name`].
    name: Option<Box<TakenName>>,
    #[borsh(skip)]
    is_changed: bool,
    #[borsh(skip)]
    is_reported: bool,
}

impl Account {
    fn new(key: PartyKey) -> Self {
        Self {
            key,
            funds: Funds::default(),
            fees_advanced: Credits::ZERO,
            clock: Clock::default(),
            record: Record::default(),
            obligations: Obligations::default(),
            recent: Recent::default(),
            raises: Raises::default(),
            offer_version: 0,
            offer: None,
            offer_expires_at: LogTime(0),
            sells: Sells::Any,
            standby: None,
            standby_version: 0,
            auditor: None,
            held_for_refunds: Credits::ZERO,
            processes: Processes::default(),
            volunteer_bonds: Credits::ZERO,
            postponed: Postponed::default(),
            least_move: LeastMove::default(),
            net_transfers: 0,
            paced_until: LogTime(0),
            audits_unrepaid: Credits::ZERO,
            name: None,
            is_changed: false,
            is_reported: false,
        }
    }

    /// An offer of an earlier release has had its name from the start.
    fn name(&self) -> Option<TakenName> {
        let of_offer = || self.offer.as_ref().map(|offer| TakenName::new(offer, LogTime(0)));
        self.name.as_deref().cloned().or_else(of_offer)
    }

    pub fn funds(&self) -> Funds {
        self.funds
    }

    /// All its credits, whatever they are set aside for.
    fn held(&self) -> Credits {
        self.funds.balance + self.funds.escrowed + self.staked()
    }

    pub fn staked(&self) -> Credits {
        self.funds.stake + self.funds.locked
    }

    /// Whether it has anything locked that it may have to make a move for.
    pub fn is_at_risk(&self) -> bool {
        self.funds.locked > self.held_for_refunds
    }

    /// What counts toward the least stake. Fees do, so that a party stops being bonded only by losing
    /// or by unstaking, and never by what an opponent does. They buy no bond cheaply, being burned.
    ///
    /// Audits that are yet to be repaid count too, but only for a tenth: an accomplice may have had their price.
    pub fn committed(&self) -> Credits {
        self.staked() + self.fees_advanced + self.audits_unrepaid.min(self.staked().percent(10))
    }

    /// See [`AccountView::load`](tollgate_protocol::AccountView::load).
    pub fn load(&self) -> Work {
        self.obligations.load(self.clock.speed)
    }

    /// So much of the fees that it has advanced is repaid, or belongs to a game that it has lost.
    pub fn write_off_fees(&mut self, amount: Credits) {
        self.fees_advanced -= amount.min(self.fees_advanced);
    }
}

/// One of the four places in which an account holds credits.
type Pocket = fn(&mut Funds) -> &mut Credits;
const BALANCE: Pocket = |funds| &mut funds.balance;
const ESCROWED: Pocket = |funds| &mut funds.escrowed;
const STAKE: Pocket = |funds| &mut funds.stake;
const LOCKED: Pocket = |funds| &mut funds.locked;

#[derive(Default)]
pub(crate) struct Ledger {
    accounts: Blocks<Account>,
    by_key: BTreeMap<PartyKey, AccountNo>,
    /// A batch is hundreds of transactions by one signer; this saves looking it up for each.
    last_signer: Option<(PartyKey, AccountNo)>,
    /// A tree, since a vector would now and then have one transaction move a megabyte.
    changed: BTreeSet<AccountNo>,
    changes: u64,
    /// The accounts that have changed since they were reported to a mirror's archive. A replica
    /// reports none, so it finds them all here already and pays nothing for each change.
    unreported: BTreeSet<AccountNo>,
    /// The accounts that have an offer, listed or not.
    pub sellers: BTreeSet<AccountNo>,
    names: Names,
    pub issued: Credits,
    pub burned: Credits,
    pub redeemed: Credits,
    /// The sum of [`Account::held`].
    held: Credits,
}

impl Ledger {
    /// A ledger whose accounts are yet to be [pushed](Self::push).
    pub fn new(issued: Credits, burned: Credits) -> Self {
        Self { issued, burned, ..Self::default() }
    }

    /// Grows with every change to an account.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// How many accounts have changed since they were last [taken](Self::take_changed).
    pub fn changed_accounts(&self) -> usize {
        self.changed.len()
    }

    pub fn take_changed(&mut self) -> Option<(AccountNo, &Account)> {
        let no = self.changed.pop_first()?;
        let account = &mut self.accounts[no.0];
        account.is_changed = false;
        Some((no, account))
    }

    /// See [`Rules::ledger_page`](crate::Rules::ledger_page).
    pub fn page(&self, turn: u64) -> ([Credits; 3], Vec<(PartyKey, Funds)>) {
        const ACCOUNTS: u32 = 1024;
        let len = self.accounts.len();
        let first = (turn % u64::from(len.div_ceil(ACCOUNTS).max(1))) as u32 * ACCOUNTS;
        let accounts = (first..len.min(first + ACCOUNTS)).map(|no| &self.accounts[no]);
        ([self.issued, self.burned, self.redeemed], accounts.map(|it| (it.key, it.funds)).collect())
    }

    pub fn numbers(&self) -> impl Iterator<Item = AccountNo> {
        (0..self.accounts.len()).map(AccountNo)
    }

    pub fn take_unreported(&mut self) -> Option<AccountNo> {
        let no = self.unreported.pop_first()?;
        self.accounts[no.0].is_reported = true;
        Some(no)
    }

    pub fn keys(&self) -> impl Iterator<Item = PartyKey> {
        self.by_key.keys().copied()
    }

    pub fn find(&self, key: PartyKey) -> Option<AccountNo> {
        self.by_key.get(&key).copied()
    }

    /// As [`find`](Self::find), for a key that is likely to be asked for again at once.
    pub fn signer(&mut self, key: PartyKey) -> Option<AccountNo> {
        if self.last_signer.is_none_or(|(last, _)| last != key) {
            self.last_signer = self.find(key).map(|no| (key, no));
        }
        self.last_signer.map(|(_, no)| no)
    }

    /// The party's account, if `fund` holds what is `needed`.
    pub fn covering(
        &self,
        party: Option<AccountNo>,
        fund: Fund,
        needed: Credits,
    ) -> Result<AccountNo, Refusal> {
        let available = party.map_or(Credits::ZERO, |party| match fund {
            Fund::Balance => self[party].funds.balance,
            Fund::Stake => self[party].funds.stake,
            Fund::Cap => unreachable!("the charter keeps the issuers' caps"),
        });
        party.filter(|_| available >= needed).ok_or(Refusal::Unfunded { fund, needed, available })
    }

    pub fn issue(&mut self, key: PartyKey, amount: Credits) {
        let to = self.find(key).unwrap_or_else(|| self.push(Account::new(key)));
        self.issued += amount;
        assert!(self.issued <= Credits::SUPPLY, "no sum of credits can saturate");
        self[to].funds.total_issued += amount;
        self.change(to, |funds| funds.balance += amount);
        self.assert_conserved();
    }

    pub fn stake(&mut self, party: AccountNo, amount: Credits) {
        self.transfer((party, BALANCE), (party, STAKE), amount);
        self[party].funds.total_staked += amount;
    }

    pub fn unstake(&mut self, party: AccountNo, amount: Credits) {
        self.transfer((party, STAKE), (party, BALANCE), amount);
        self[party].funds.total_unstaked += amount;
        self[party].fees_advanced = Credits::ZERO;
        self[party].audits_unrepaid = Credits::ZERO;
    }

    /// Moves credits from one balance to another, for nothing in return.
    pub fn give(&mut self, from: AccountNo, to: AccountNo, amount: Credits) {
        self.transfer((from, BALANCE), (to, BALANCE), amount);
        self[from].net_transfers = self[from].net_transfers.saturating_sub_unsigned(amount.0);
        self[to].net_transfers = self[to].net_transfers.saturating_add_unsigned(amount.0);
    }

    /// Takes `amount` out of the market: from a party's balance, and then from its free stake.
    pub fn redeem(&mut self, party: AccountNo, amount: Credits) {
        let from_balance = amount.min(self[party].funds.balance);
        self.change(party, |funds| {
            funds.balance -= from_balance;
            funds.stake -= amount - from_balance;
        });
        self[party].net_transfers = self[party].net_transfers.saturating_sub_unsigned(amount.0);
        self.redeemed += amount;
        self.assert_conserved();
    }

    pub fn escrow(&mut self, user: AccountNo, price: Credits) {
        self.transfer((user, BALANCE), (user, ESCROWED), price);
    }

    /// A challenger pays a user for what that has in escrow.
    pub fn buy_escrow(&mut self, challenger: AccountNo, user: AccountNo, price: Credits) {
        self.transfer((challenger, BALANCE), (user, BALANCE), price);
        self.transfer((user, ESCROWED), (challenger, ESCROWED), price);
    }

    /// Pays out of an escrow: to the server, or back to its owner.
    pub fn release(&mut self, payer: AccountNo, to: AccountNo, price: Credits) {
        self.transfer((payer, ESCROWED), (to, BALANCE), price);
    }

    /// Pays for a drawn audit out of what `server` has locked. That counts as stake until the answer is
    /// settled, so that no draw takes a server under the least stake.
    pub fn advance_audit_price(&mut self, server: AccountNo, auditor: AccountNo, price: Credits) {
        self.award(server, auditor, price);
        self[server].fees_advanced += price;
    }

    /// Pays for an answer out of an escrow. What `server` has `advanced` for its audit goes back to its stake. An audit
    /// can cost more than its answer, so that comes out of the balance.
    ///
    /// If the price `covers_audits` on average, the next prices repay what is left. Otherwise the server has chosen to
    /// lose it, and could pass its stake to an accomplice's seat while it stays bonded.
    pub fn pay(
        &mut self,
        payer: AccountNo,
        server: AccountNo,
        price: Credits,
        advanced: Credits,
        covers_audits: bool,
    ) {
        self.release(payer, server, price);
        let earlier = self[server].audits_unrepaid;
        let owed = earlier + advanced;
        if owed > Credits::ZERO {
            let restaked = owed.min(self[server].funds.balance);
            self.transfer((server, BALANCE), (server, STAKE), restaked);
            self[server].audits_unrepaid =
                (owed - restaked).min(if covers_audits { owed } else { earlier });
            self[server].write_off_fees(advanced);
        }
    }

    pub fn lock(&mut self, party: AccountNo, amount: Credits) {
        self.transfer((party, STAKE), (party, LOCKED), amount);
    }

    pub fn unlock(&mut self, party: AccountNo, amount: Credits) {
        self.transfer((party, LOCKED), (party, STAKE), amount);
    }

    /// Locks `amount` against a late contradiction: from the free stake, and then from the balance.
    pub fn hold(&mut self, server: AccountNo, amount: Credits) {
        let from_stake = amount.min(self[server].funds.stake);
        self.lock(server, from_stake);
        if amount > from_stake {
            self.transfer((server, BALANCE), (server, LOCKED), amount - from_stake);
        }
        self[server].held_for_refunds += amount;
    }

    pub fn release_held(&mut self, server: AccountNo, amount: Credits) {
        self.unlock(server, amount);
        self[server].held_for_refunds -= amount;
    }

    pub fn forfeit_held(
        &mut self,
        server: AccountNo,
        payer: AccountNo,
        price: Credits,
        fine: Credits,
    ) {
        self.award(server, payer, price);
        self.burn(server, fine);
        self[server].held_for_refunds -= price + fine;
    }

    /// Gives some of what `from` has locked to another party.
    pub fn award(&mut self, from: AccountNo, to: AccountNo, amount: Credits) {
        self.transfer((from, LOCKED), (to, BALANCE), amount);
    }

    /// Gives some of what `server` has locked to a challenger's stake. That is where its fees came
    /// from, so a watcher that keeps winning never has to top its stake up.
    pub fn reward(&mut self, server: AccountNo, challenger: AccountNo, amount: Credits) {
        self.transfer((server, LOCKED), (challenger, STAKE), amount);
        self[challenger].write_off_fees(amount);
    }

    /// Gives each of `challengers` back what it has `locked`, and repays its `fees` as a [reward](Self::reward).
    /// `also` makes any other change to each account. Gives the sum of the fees.
    pub fn repay_each(
        &mut self,
        server: AccountNo,
        challengers: impl Iterator<Item = AccountNo>,
        (locked, fees): (Credits, Credits),
        mut also: impl FnMut(&mut Account),
    ) -> Credits {
        let mut repaid = Credits::ZERO;
        for challenger in challengers {
            let account = &mut self[challenger];
            let before = account.staked();
            account.funds.locked -= locked;
            account.funds.stake += locked + fees;
            repaid += account.staked() - before;
            account.write_off_fees(fees);
            also(account);
        }
        self.held += repaid;
        self.change(server, |funds| funds.locked -= repaid);
        self.assert_conserved();
        repaid
    }

    /// Burns a fee out of what `challenger` has set aside.
    pub fn charge_fee(&mut self, challenger: AccountNo, fee: Credits) {
        self.burn(challenger, fee);
        self[challenger].fees_advanced += fee;
    }

    /// Destroys some of what `from` has locked.
    pub fn burn(&mut self, from: AccountNo, amount: Credits) {
        self.change(from, |funds| funds.locked -= amount);
        self.burned += amount;
        self.assert_conserved();
    }

    /// Stops the replica if the source holds less than `amount`: callers have checked that.
    fn transfer(
        &mut self,
        (from, source): (AccountNo, Pocket),
        (to, target): (AccountNo, Pocket),
        amount: Credits,
    ) {
        self.change(from, |funds| *source(funds) -= amount);
        self.change(to, |funds| *target(funds) += amount);
        self.assert_conserved();
    }

    fn change(&mut self, party: AccountNo, change: impl FnOnce(&mut Funds)) {
        let account = &mut self[party];
        let before = account.held();
        change(&mut account.funds);
        let after = account.held();
        self.held = self.held - before + after;
    }

    fn assert_conserved(&self) {
        assert_eq!(self.held + self.burned + self.redeemed, self.issued, "credits are conserved");
    }

    /// Replaces a party's offer. It takes the name of a new one `now`, unless it has that already.
    pub fn set_offer(&mut self, party: AccountNo, offer: Option<&Offer>, now: LogTime) {
        let mut name = self[party].name();
        if let Some(offer) = offer.filter(|offer| name.as_ref().is_none_or(|it| !it.is_of(offer))) {
            let new = TakenName::new(offer, now);
            if let Some(old) = name.replace(new.clone()) {
                self.names.remove(old, party);
            }
            self.names.insert(new, party);
        }
        match offer {
            Some(_) => self.sellers.insert(party),
            None => self.sellers.remove(&party),
        };
        let account = &mut self[party];
        account.name = name.map(Box::new);
        account.offer = offer.cloned().map(Box::new);
    }

    /// Whether a party has a name that no other key had before it.
    pub fn owns_name(&self, party: AccountNo) -> bool {
        self[party].name().is_some_and(|name| self.names.is_first(name))
    }

    pub fn push(&mut self, account: Account) -> AccountNo {
        let no = AccountNo(self.accounts.len());
        self.by_key.insert(account.key, no);
        self.held += account.held();
        if account.offer.is_some() {
            self.sellers.insert(no);
        }
        if let Some(name) = account.name() {
            self.names.insert(name, no);
        }
        self.accounts.push(account);
        self.unreported.insert(no);
        no
    }
}

impl Index<AccountNo> for Ledger {
    type Output = Account;

    fn index(&self, no: AccountNo) -> &Account {
        &self.accounts[no.0]
    }
}

impl IndexMut<AccountNo> for Ledger {
    /// Every change to an account comes through here, so none can be left out of a save.
    #[inline]
    fn index_mut(&mut self, no: AccountNo) -> &mut Account {
        #[cold]
        fn note(accounts: &mut BTreeSet<AccountNo>, no: AccountNo) {
            accounts.insert(no);
        }
        let account = &mut self.accounts[no.0];
        if !std::mem::replace(&mut account.is_changed, true) {
            note(&mut self.changed, no);
        }
        if std::mem::take(&mut account.is_reported) {
            note(&mut self.unreported, no);
        }
        self.changes += 1;
        account
    }
}
