//! The operator opens the market, keeps reading from every replica, and at the end goes over the books.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use tollgate_client::{Client, Party};
use tollgate_judge::Peers;
use tollgate_protocol::{
    AnswerNo, AnswerRef, Counts, Identity, Overview, PartyKey, Query, Reply, Scope,
};

use super::{Actor, sleep_ms};
use crate::checks::{Spending, check_books, require};
use crate::scenario::{Kind, STAKE};
use crate::world::Node;

const POLL_MS: u64 = 500;

/// A key that no party has.
const STRANGER: PartyKey = PartyKey([0xee; 32]);

impl Actor {
    pub(super) async fn audit(self) {
        tokio::spawn(self.clone().operate());
        let (client, parties) = self.connect();
        if self.world.scenario.kind.has_recovery() {
            tokio::spawn(self.clone().reopen(parties[0].clone()));
        }
        self.open_market(&parties[0]).await;
        let has_payments = !self.world.scenario.transfers.is_empty();
        let cashier = has_payments.then(|| tokio::spawn(self.clone().pay_out(parties[0].clone())));
        let amender = self.world.scenario.has_amendments;
        let amender = amender.then(|| tokio::spawn(self.clone().amend_terms(parties[0].clone())));
        tokio::spawn(self.clone().probe());
        tokio::spawn(self.clone().probe_privacy());
        if self.world.scenario.kind == Kind::Tokens {
            tokio::spawn(self.clone().probe_tokens());
        }
        if self.world.scenario.party_machine.is_some() {
            tokio::spawn(self.clone().follow_watchers(client.clone()));
        }
        if self.world.scenario.comeback.is_some() {
            let scenario = &self.world.scenario;
            let is_server_lost = scenario.standby.is_some() || scenario.server_lost_at_ms.is_some();
            let server = (!is_server_lost).then_some(Node::SERVER);
            for node in [Node::STANDBY, Node::WATCHERS[0]].into_iter().chain(server) {
                tokio::spawn(self.clone().follow_spending(client.clone(), node));
            }
        }
        if self.world.scenario.kind == Kind::Restores {
            self.back_up().await;
        }
        if let Some(consents) = &self.world.scenario.consents {
            self.vary_consent(&parties[0], consents).await;
        }
        if self.world.scenario.kind == Kind::Finality {
            self.milestones.lock().awaited = "the cheater's answers to settle".to_owned();
            self.contradict_final_answers(&parties[0]).await;
        }
        self.wait_for("the faults and the purchases to end", || async { self.is_trade_over() })
            .await;
        self.wait_for("the attack to end", || async {
            self.world.scenario.attack.is_none() || self.milestones.lock().has_attack_ended
        })
        .await;
        for task in cashier.into_iter().chain(amender) {
            task.await.expect("it does not panic");
        }
        self.clone().transfer_all(client.clone(), 0).await;
        self.wait_for("every answer to settle", || self.close_books(&client)).await;
        for replica in Node::REPLICAS {
            self.wait_for("every token to be read back", || self.read_all_back(replica)).await;
        }
        self.wait_for("all five replicas to hash", || self.compare_hashes()).await;
        self.wait_for("the mirror to verify all of it", || async {
            let milestones = self.milestones.lock();
            milestones.mirrored >= milestones.hashed_at
        })
        .await;
        self.milestones.lock().is_audited = true;
    }

    pub(super) fn is_trade_over(&self) -> bool {
        let milestones = self.milestones.lock();
        let ended = milestones.errands.values().filter(|&&has_ended| has_ended).count();
        milestones.healed_at_ms.is_some() && ended == self.world.scenario.errands.len()
    }

    async fn wait_for<F: Future<Output = bool>>(&self, what: &str, is_so: impl Fn() -> F) {
        self.milestones.lock().awaited = what.to_owned();
        while !is_so().await {
            sleep_ms(POLL_MS).await;
        }
    }

    async fn open_market(&self, operator: &Party) {
        let scenario = &self.world.scenario;
        self.milestones.lock().awaited = "the market to open".to_owned();
        let endow = scenario.parties().iter().map(|(node, identity)| async move {
            let is_watcher = Node::WATCHERS.contains(node);
            let stake = if is_watcher { scenario.watcher_stake } else { STAKE };
            tokio::try_join!(
                operator.issue(identity.key(), stake.times(2)),
                operator.admit(identity.key(), node.is_admitted())
            )?;
            match is_watcher || [Node::MOB, Node::ATTACKER, Node::STANDBY].contains(node) {
                true => operator.client().party(identity.clone()).stake(stake).await,
                false => Ok(()),
            }
        });
        let opened =
            tokio::try_join!(operator.register(scenario.manifest.clone()), try_join_all(endow));
        require!(self.world.history.lock().story, Progress, opened.is_ok(), "{opened:?}");
        let sit = |(_, identity): &(_, Identity)| {
            let party = operator.client().party(identity.clone());
            async move { party.seat(scenario.manifest.root(), true).await }
        };
        let seated = try_join_all(scenario.first_seats().map(sit)).await;
        require!(self.world.history.lock().story, Progress, seated.is_ok(), "{seated:?}");
        self.milestones.lock().opened_at_ms = Some(self.world.now_ms());
    }

    /// Takes a backup in the midst of trade, and lets the judge get some way beyond it.
    async fn back_up(&self) {
        let (world, peers) = (&self.world, Peers::new(Arc::new(self.interface())));
        sleep_ms(world.rng.within(0..=world.scenario.trouble_ms / 2)).await;
        let backup = loop {
            let (known, mut file) = (world.history.lock().knowledge(), vec![]);
            let replica = world.rng.within(0..=Node::REPLICAS.len() as u64 - 1);
            let copying = peers.back_up(replica, world.scenario.genesis.cluster, &mut file);
            if let Ok(Ok(_)) = timeout(Duration::from_secs(5), copying).await {
                break (file, known);
            }
            sleep_ms(POLL_MS).await;
        };
        sleep_ms(world.rng.within(0..=4000)).await;
        self.milestones.lock().backup = Some(backup);
    }

    /// A client avoids a replica that has fallen behind, and so would seldom catch it at a stale read.
    async fn probe(self) {
        let rng = &self.world.rng;
        loop {
            let is_calm = self.milestones.lock().healed_at_ms.is_some();
            sleep_ms(rng.within(1..=if is_calm { 600 } else { 100 })).await;
            let claimed = self.world.history.lock().claimed();
            let answer = AnswerRef::No(AnswerNo(rng.within(0..=claimed)));
            let query = match rng.one_in(3) {
                true => Query::Overview,
                false => Query::Answer { answer, games_from: 0 },
            };
            let reply = self.interface().judge(rng.choose(&Node::REPLICAS)).query(query);
            tokio::spawn(timeout(Duration::from_secs(15), reply));
        }
    }

    /// Asks for the first answers' tokens with the cheater's key, which is not admitted.
    async fn probe_privacy(self) {
        let cheater = self.world.scenario.identities(Node::CHEATER)[0].key();
        let query = Query::Transcripts(Scope::Only((0..20).map(AnswerNo).collect()));
        for replica in Node::REPLICAS.into_iter().cycle() {
            sleep_ms(4 * POLL_MS).await;
            let reply =
                self.interface().with_tickets_of(cheater).judge(replica).query(query.clone());
            if let Ok(Ok(Reply::Transcripts(page))) = timeout(Duration::from_secs(15), reply).await
            {
                let leaked = page.items.iter().find(|it| it.server != cheater).map(|it| it.answer);
                let story = &mut self.world.history.lock().story;
                require!(story, Privacy, leaked.is_none(), "{replica} gave the cheater {leaked:?}");
            }
            self.probe_step_proof(replica).await;
        }
    }

    /// Asks for the first watcher's game on some answer, with a key that has nothing to do with it.
    async fn probe_step_proof(&self, replica: Node) {
        let watchers = self.world.scenario.identities(Node::WATCHERS[0]);
        let Some(watcher) = watchers.first() else { return };
        let answer = AnswerNo(self.world.now_ms() % (self.world.history.lock().claimed() + 1));
        let query = Query::GameHistory { answer, challenger: watcher.key() };
        let reply = self.interface().with_tickets_of(STRANGER).judge(replica).query(query);
        if let Ok(Ok(Reply::GameHistory(Some(game)))) =
            timeout(Duration::from_secs(15), reply).await
        {
            let story = &mut self.world.history.lock().story;
            require!(
                story,
                Privacy,
                game.open_proof().is_none(),
                "{replica} gave out a proof on {answer}"
            );
        }
    }

    async fn probe_tokens(self) {
        let rng = &self.world.rng;
        loop {
            sleep_ms(rng.within(1..=1000)).await;
            let answer = AnswerNo(rng.within(0..=self.world.history.lock().claimed()));
            let (auditor, replica) = (self.clone(), rng.choose(&Node::REPLICAS));
            tokio::spawn(async move { auditor.read_back(replica, answer).await });
        }
    }

    async fn read_all_back(&self, replica: Node) -> bool {
        let answers = (0..self.world.history.lock().claimed()).map(AnswerNo);
        join_all(answers.map(|it| self.read_back(replica, it))).await.iter().all(Option::is_some)
    }

    /// Requires that `replica` has the tokens of `answer`, unless their retention is over. The tap
    /// compares them with those that were claimed. None if the replica does not answer, or cannot get them yet.
    async fn read_back(&self, replica: Node, answer: AnswerNo) -> Option<()> {
        let (world, judge) = (&self.world, self.interface().judge(replica));
        let kept_until = world.history.lock().tokens_kept_until(answer, &world.scenario);
        let ask =
            async |query| timeout(Duration::from_secs(15), judge.query(query)).await.ok()?.ok();
        let read = ask(Query::Transcripts(Scope::Only(vec![answer]))).await;
        let read = read.filter(|reply| !matches!(reply, Reply::Missing(_)))?;
        if !matches!(read, Reply::Transcripts(page) if page.items.len() == 1)
            && let Reply::Overview(Overview { now, .. }) = ask(Query::Overview).await?
        {
            let story = &mut world.history.lock().story;
            require!(
                story,
                Durability,
                kept_until <= Some(now),
                "{replica} has no tokens of {answer}"
            );
        }
        Some(())
    }

    async fn follow_watchers(self, client: Client) {
        let scenario = &self.world.scenario;
        loop {
            sleep_ms(POLL_MS).await;
            for watcher in scenario.watchers.iter().flat_map(|&node| scenario.identities(node)) {
                let Some(account) = client.account(watcher.key()).await else { continue };
                self.world.history.lock().check_watcher(scenario, client.now(), &account);
            }
        }
    }

    async fn follow_spending(self, client: Client, node: Node) {
        let scenario = &self.world.scenario;
        let key_of = |node| scenario.identities(node).first().map(Identity::key);
        let debtor = key_of(if node == Node::STANDBY { Node::SERVER } else { node });
        let Some((party, debtor)) = key_of(node).zip(debtor) else { return };
        let mut spending = Spending::default();
        loop {
            sleep_ms(POLL_MS).await;
            let (now, mut moves) = (client.now(), vec![]);
            let listing = client.owed_moves(party, debtor, |page| moves.extend(page));
            let (Some(account), ()) = tokio::join!(client.account(party), listing) else {
                continue;
            };
            // A server is also shown its standby's moves.
            moves.retain(|it| node != Node::SERVER || it.allowance_ms.is_none());
            let history = &mut self.world.history.lock();
            spending.check(history, (&scenario.genesis.settings, now), node, &account, &moves);
        }
    }

    /// Does nothing unless every answer is settled, and stays so while the accounts are read.
    async fn close_books(&self, client: &Client) -> bool {
        let overview = client.overview().await;
        let Overview { counts: Counts { claimed, paid, overturned, open_games, .. }, .. } =
            overview;
        if paid + overturned < claimed || open_games > 0 {
            return false;
        }
        let answers = (0..claimed).map(|no| client.answer_in_full(AnswerRef::No(AnswerNo(no))));
        let answers = Vec::from_iter(join_all(answers).await.into_iter().flatten());
        let parties = self.world.scenario.parties().iter();
        let accounts = join_all(parties.map(|(_, party)| client.account(party.key()))).await;
        let accounts = Vec::from_iter(accounts.into_iter().flatten());
        // A price that is never released keeps the run from ending.
        let is_held = accounts.iter().any(|it| it.held_for_refunds.0 > 0);
        if is_held && self.world.scenario.outlasts_retention() {
            return false;
        }
        let is_still = client.overview().await.counts == overview.counts;
        if is_still {
            check_books(&self.world, &overview, &answers, &accounts);
        }
        is_still
    }

    /// Does nothing unless all five can hash their state at one entry.
    async fn compare_hashes(&self) -> bool {
        let (peers, ids) = (Peers::new(Arc::new(self.interface())), 0..Node::REPLICAS.len() as u64);
        let hashing = async {
            let asked = join_all(ids.clone().map(|leader| peers.hash_state(leader))).await;
            let index = asked.into_iter().flatten().next()?;
            self.milestones.lock().hashed_at = index;
            try_join_all(ids.map(|replica| peers.state_hash(replica, index))).await.ok()
        };
        let Ok(Some(hashes)) = timeout(Duration::from_secs(5), hashing).await else { return false };
        let story = &mut self.world.history.lock().story;
        require!(story, Agreement, hashes.iter().all(|it| *it == hashes[0]), "{hashes:?}");
        story.tell(format_args!("everything is settled, in the state {}", hashes[0]));
        true
    }
}
