//! Self-clocked fair queueing on two levels: between classes by weight, and equally between the
//! owners within a class.
//!
//! Each owner has a total of the **service** that it has had. The owner whose total will be least
//! after its next item goes first. So a small item of a quiet owner is served almost at once,
//! however much the others have queued.
//!
//! The total of the owner that was served last is the class's **virtual time**. An owner that has
//! been idle rejoins there, so it cannot save up and then starve the others. Classes are ranked in
//! the same way, with each cost divided by the class's weight.

use std::collections::BTreeMap;
use std::time::Duration;

/// How one queue accounts for service.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// Each class's share of the service while all classes have items waiting.
    pub weights: &'static [u32],
    /// How far behind virtual time an idle owner rejoins, which is its head start over busy owners.
    /// With zero an idle owner is forgotten. Otherwise the number of owners must be bounded.
    pub savings: Duration,
    /// An owner keeps its rank until it has been [charged](FairQueue::charge) this much. A short
    /// exchange of several steps then waits for one round of the other owners, not one for each step.
    pub quantum: Duration,
    /// The most that one quantum is charged.
    pub max_charge: Duration,
    /// An owner ranks this much later for each of its first four waiting items. One that asks one
    /// thing at a time then passes those who have had equal service and ask for more.
    pub backlog_penalty: Duration,
}

impl Policy {
    /// One class, and no memory of idle owners.
    pub const PLAIN: Self = Self {
        weights: &[1],
        savings: Duration::ZERO,
        quantum: Duration::ZERO,
        max_charge: Duration::MAX,
        backlog_penalty: Duration::ZERO,
    };
}

const MAX_PENALIZED_ITEMS: usize = 4;

/// Items of type `T`, which belong to owners of type `K`. It refuses nothing.
pub struct FairQueue<K, T> {
    policy: Policy,
    classes: Vec<Class<K, T>>,
    /// The weighted service of the class that was served last.
    virtual_time: Duration,
    pushed: u64,
    queued_cost: Duration,
}

/// Names one item.
#[derive(Clone, Copy, Debug)]
pub struct Ticket<K> {
    class: usize,
    owner: K,
    number: u64,
}

struct Class<K, T> {
    accounts: BTreeMap<K, Account<T>>,
    /// The owners that have an item waiting.
    order: BTreeMap<Rank, K>,
    virtual_time: Duration,
    /// The highest service of any of its owners.
    most_service: Duration,
    weighted_service: Duration,
}

struct Account<T> {
    /// By ticket number, each with the cost that is known in advance.
    items: BTreeMap<u64, (Duration, T)>,
    service: Duration,
    is_expedited: bool,
    /// Of an unfinished quantum: the number of its first item, and what has been charged so far.
    quantum: Option<(u64, Duration)>,
}

/// The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_ordinary: bool,
    service: Duration,
    arrival: u64,
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    /// An empty queue.
    pub fn new(policy: Policy) -> Self {
        let class = |_| Class {
            accounts: BTreeMap::new(),
            order: BTreeMap::new(),
            virtual_time: Duration::ZERO,
            most_service: Duration::ZERO,
            weighted_service: Duration::ZERO,
        };
        let classes = policy.weights.iter().map(class).collect();
        Self {
            policy,
            classes,
            virtual_time: Duration::ZERO,
            pushed: 0,
            queued_cost: Duration::ZERO,
        }
    }

    /// Queues `value` behind its owner's other items. `cost` is as much as is known in advance.
    pub fn push(&mut self, class: usize, owner: K, cost: Duration, value: T) -> Ticket<K> {
        let ticket = Ticket { class, owner, number: self.pushed };
        self.pushed += 1;
        self.queued_cost += cost;
        let class = &mut self.classes[class];
        if class.order.is_empty() {
            class.weighted_service = class.weighted_service.max(self.virtual_time);
        }
        let floor = class.virtual_time.saturating_sub(self.policy.savings);
        class.edit(&self.policy, owner, |account| {
            if account.items.is_empty() {
                account.service = account.service.max(floor);
            }
            account.items.insert(ticket.number, (cost, value));
        });
        ticket
    }

    /// Puts the first item of `owner` ahead of all in its class that are not expedited.
    pub fn expedite(&mut self, class: usize, owner: K) {
        let expedite = |account: &mut Account<T>| account.is_expedited = !account.items.is_empty();
        self.classes[class].edit(&self.policy, owner, expedite);
    }

    /// Whether an expedited item is waiting.
    pub fn has_expedited(&self) -> bool {
        self.classes.iter().any(Class::has_expedited)
    }

    /// The item that [`pop`](Self::pop) would serve.
    pub fn peek(&self) -> Option<&T> {
        let (_, Ticket { class, owner, number }) = self.next(|_| false)?;
        Some(&self.classes[class].accounts[&owner].items[&number].1)
    }

    /// Serves the next item.
    pub fn pop(&mut self) -> Option<T> {
        self.pop_skipping(|_, _| false)
    }

    /// Serves the next item from the classes that are not skipped. `skips` is given each class's number,
    /// and whether its next item is expedited.
    pub fn pop_skipping(&mut self, skips: impl Fn(usize, bool) -> bool) -> Option<T> {
        let is_skipped = |at, class: &Class<K, T>| skips(at, class.has_expedited());
        for (at, class) in self.classes.iter_mut().enumerate() {
            // Like an idle class it saves up nothing, or it would starve the others later.
            if is_skipped(at, class) {
                class.weighted_service = class.weighted_service.max(self.virtual_time);
            }
        }
        let (weighted_service, ticket) = self.next(|at| is_skipped(at, &self.classes[at]))?;
        self.virtual_time = weighted_service;
        let class = &mut self.classes[ticket.class];
        class.weighted_service = weighted_service;
        let account = &class.accounts[&ticket.owner];
        if !account.is_expedited {
            let service = account.service + account.items[&ticket.number].0;
            class.virtual_time = class.virtual_time.max(service);
        }
        self.remove(ticket, true)
    }

    /// Serves an item ahead of its turn, if it is still waiting.
    pub fn serve(&mut self, ticket: Ticket<K>) -> Option<T> {
        self.remove(ticket, true)
    }

    /// Withdraws an item at no cost to its owner, if it is still waiting.
    pub fn cancel(&mut self, ticket: Ticket<K>) -> Option<T> {
        self.remove(ticket, false)
    }

    /// Adds a cost that became known only after an item was served. If nobody in its class is
    /// waiting, the service was free, and all earlier service is forgiven too. Otherwise a crowd that
    /// came later would spend its savings ahead of whoever had been busy.
    pub fn charge(&mut self, ticket: Ticket<K>, cost: Duration) {
        let Policy { savings, quantum, max_charge, .. } = self.policy;
        let class = &mut self.classes[ticket.class];
        if class.order.is_empty() {
            class.virtual_time = class.virtual_time.max(class.most_service + savings);
            return;
        }
        class.edit(&self.policy, ticket.owner, |account| {
            let (_, used) = account.quantum.get_or_insert((ticket.number, Duration::ZERO));
            *used += cost;
            if let Some((_, used)) = account.quantum.take_if(|(_, used)| *used >= quantum) {
                account.service += used.min(max_charge);
            }
        });
    }

    /// The cost of all that is waiting.
    pub fn queued_cost(&self) -> Duration {
        self.queued_cost
    }

    /// Whether nothing is waiting.
    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|class| class.order.is_empty())
    }

    /// The first waiting item of each owner in `class`.
    pub fn heads(&self, class: usize) -> impl Iterator<Item = (Ticket<K>, &T)> {
        self.classes[class].accounts.iter().filter_map(move |(&owner, account)| {
            let (&number, (_, value)) = account.items.first_key_value()?;
            Some((Ticket { class, owner, number }, value))
        })
    }

    /// How many items are waiting.
    pub fn len(&self) -> usize {
        self.classes.iter().flat_map(|it| it.accounts.values()).map(|it| it.items.len()).sum()
    }

    /// The next item, and the weighted service that its class will then have had.
    fn next(&self, is_skipped: impl Fn(usize) -> bool) -> Option<(Duration, Ticket<K>)> {
        // Dividing by a weight would round, so costs are multiplied by the other weights.
        let scale: u32 = self.policy.weights.iter().product();
        let head = |(at, class): (usize, &Class<K, T>)| {
            let &owner = class.order.values().next().filter(|_| !is_skipped(at))?;
            let (&number, &(cost, _)) = class.accounts[&owner].items.first_key_value()?;
            let weighted_cost = cost * (scale / self.policy.weights[at]);
            Some((class.weighted_service + weighted_cost, Ticket { class: at, owner, number }))
        };
        self.classes.iter().enumerate().filter_map(head).min_by_key(|(service, _)| *service)
    }

    fn remove(&mut self, ticket: Ticket<K>, is_served: bool) -> Option<T> {
        let class = &mut self.classes[ticket.class];
        // Most tickets are cancelled after their items were served, and that must be cheap.
        class.accounts.get(&ticket.owner)?.items.get(&ticket.number)?;
        let (cost, value) = class.edit(&self.policy, ticket.owner, |account| {
            account.is_expedited &= account.items.keys().next() != Some(&ticket.number);
            let (cost, value) = account.items.remove(&ticket.number)?;
            account.service += if is_served { cost } else { Duration::ZERO };
            Some((cost, value))
        })?;
        self.queued_cost -= cost;
        Some(value)
    }
}

impl<K: Copy + Ord, T> Class<K, T> {
    fn has_expedited(&self) -> bool {
        self.order.keys().next().is_some_and(|rank| !rank.is_ordinary)
    }

    /// Changes an account, and keeps its place in the order right.
    fn edit<R>(
        &mut self,
        policy: &Policy,
        owner: K,
        change: impl FnOnce(&mut Account<T>) -> R,
    ) -> R {
        let account = self.accounts.entry(owner).or_insert_with(|| Account {
            items: BTreeMap::new(),
            service: Duration::ZERO,
            is_expedited: false,
            quantum: None,
        });
        account.rank(policy).and_then(|rank| self.order.remove(&rank));
        let result = change(account);
        self.most_service = self.most_service.max(account.service);
        match account.rank(policy) {
            Some(rank) => drop(self.order.insert(rank, owner)),
            None if policy.savings.is_zero() => drop(self.accounts.remove(&owner)),
            None => {}
        }
        result
    }
}

impl<T> Account<T> {
    fn rank(&self, policy: &Policy) -> Option<Rank> {
        let (&number, &(cost, _)) = self.items.first_key_value()?;
        let penalty = policy.backlog_penalty * self.items.len().min(MAX_PENALIZED_ITEMS) as u32;
        Some(Rank {
            is_ordinary: !self.is_expedited,
            service: self.service + cost + penalty,
            arrival: self.quantum.map_or(number, |(first, _)| first),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn without_savings_nothing_is_kept_of_owners_that_have_left() {
        let mut queue = FairQueue::new(Policy::PLAIN);
        let tickets = Vec::from_iter((0..100).map(|owner| queue.push(0, owner, MS, ())));
        for &ticket in &tickets[..50] {
            queue.pop();
            queue.charge(ticket, MS);
            queue.expedite(0, ticket.owner);
        }
        assert_eq!(tickets.iter().filter_map(|&ticket| queue.cancel(ticket)).count(), 50);
        assert!(queue.classes[0].accounts.is_empty() && queue.queued_cost().is_zero());
    }

    #[test]
    fn a_large_item_is_not_put_off_by_its_owner_s_later_items() {
        let mut queue = FairQueue::new(Policy::PLAIN);
        queue.push(0, 0, 10 * MS, "large");
        let serve = |_| {
            queue.push(0, 0, MS, "later");
            queue.push(0, 1, MS, "small");
            queue.pop()
        };
        assert_eq!((0..100).map(serve).position(|it| it == Some("large")), Some(9));
    }

    #[test]
    fn an_owner_keeps_its_rank_for_a_quantum_and_then_goes_to_the_back() {
        let mut queue =
            FairQueue::new(Policy { savings: 64 * MS, quantum: 3 * MS, ..Policy::PLAIN });
        let mut tickets = [0, 1, 2].map(|owner| queue.push(0, owner, Duration::ZERO, owner));
        let serve = |_| {
            let owner = queue.pop().unwrap();
            queue.charge(tickets[owner], MS);
            tickets[owner] = queue.push(0, owner, Duration::ZERO, owner);
            owner
        };
        assert_eq!(Vec::from_iter((0..10).map(serve)), [0, 0, 0, 1, 1, 1, 2, 2, 2, 0]);
    }
}
