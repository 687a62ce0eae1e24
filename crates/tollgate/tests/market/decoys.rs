//! A cheater spends wrong answers to distract or disarm a watcher, on a running cluster.

use std::path::Path;

use tollgate_client::Party;
use tollgate_devnet::Layout;
use tollgate_protocol::{
    AnswerNo, AnswerRef, AnswerView, AssertionNo, Bisection, Credits, Dissection, Economics,
    Equivocation, Fingerprint, Move, Salt, Scope, SignedTokens, Transaction,
};
use tollgate_wire::{Founding, read_key};

use crate::by_hand::Hand;
use crate::local::{Local, eventually};
use crate::monitoring::level;

const WATCHER: &str = "watcher-0";
const JUNK: [u8; 32] = [9; 32];

/// A cheater, and a watcher with one thread, no cache and the least stake.
struct Siege<'a> {
    cheater: Hand,
    local: Local<'a>,
}

impl<'a> Siege<'a> {
    fn new(dir: &'a Path) -> Self {
        let mut local = Local::up(dir, "--challenge-window 1h --allowance 1h");
        local.wipe(WATCHER);
        let argv = &mut local.roster.nodes.iter_mut().find(|it| it.name == WATCHER).unwrap().argv;
        let threads = argv.iter().position(|argument| argument == "--threads").unwrap();
        argv[threads + 1] = "1".to_owned();
        local.restart(WATCHER, &["--cache-mib", "0"]);
        let siege = Self { cheater: Hand::join(&local), local };
        let watcher = siege.party(&Layout::key_path(dir, WATCHER));
        siege.cheater.runtime.block_on(async {
            let stake = watcher.client().account(watcher.key()).await.unwrap().funds.stake;
            watcher.unstake(stake - Economics::default().min_stake).await.unwrap();
        });
        siege
    }

    fn party(&self, key: &Path) -> Party {
        self.cheater.party.client().party(read_key(key).unwrap())
    }

    fn send(&self, party: &Party, transactions: impl IntoIterator<Item = Transaction>) {
        let outcomes =
            self.cheater.runtime.block_on(party.transact_all(Vec::from_iter(transactions)));
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    }

    /// An answer that no model made.
    fn lie(&self, tokens: usize) -> AnswerNo {
        self.cheater.sell(&self.local, &vec![7; tokens], JUNK.into()).answer
    }

    fn challenged_lie(&self, tokens: usize) -> AnswerNo {
        let answer = self.lie(tokens);
        eventually("it is challenged", || self.view(answer).games.items.pop());
        answer
    }

    fn view(&self, answer: AnswerNo) -> AnswerView {
        let view = self.cheater.party.client().answer(AnswerRef::No(answer));
        self.cheater.runtime.block_on(view).unwrap()
    }

    /// The cheater's first moves, in one entry of the log.
    fn dissect(&self, answers: &[AnswerNo]) {
        let Hand { party, model, .. } = &self.cheater;
        let bisection = Bisection::new(model.graph(), party.client().genesis().settings.arity);
        let transaction = |&answer: &AnswerNo| {
            let lengths = self.view(answer).lengths;
            let cuts = bisection.fitted_to(lengths).cuts(bisection.whole(lengths));
            let dissection = Dissection::Stated(cuts.map(|_| Fingerprint([9; 16])).collect());
            Transaction::Move(Move { answer, reply_to: AssertionNo(1), segment: 0, dissection })
        };
        self.send(party, answers.iter().map(transaction));
    }

    fn wait_for_pick(&self, answer: AnswerNo) {
        let picked = || self.view(answer).games.items.into_iter().find(|game| game.moves > 1);
        eventually("the watcher has picked", picked);
    }
}

#[test]
fn a_watcher_picks_for_a_short_lie_before_long_decoys_that_were_dissected_after_it() {
    let dir = tempfile::tempdir().unwrap();
    let siege = Siege::new(dir.path());
    let [first, second, third, target, last] =
        [500, 500, 500, 8, 8].map(|n| siege.challenged_lie(n));
    // By then the watcher has heard that all its challenges are in.
    siege.dissect(&[last]);
    siege.wait_for_pick(last);

    let dissected = [target, third, first, second];
    siege.dissect(&dissected);
    dissected.into_iter().for_each(|answer| siege.wait_for_pick(answer));
    // Each pick has demanded a dissection, so the cheater's pending moves show their order.
    let Hand { party, runtime, .. } = &siege.cheater;
    let scope = Scope::Only(dissected.to_vec());
    let mut pending_moves = runtime.block_on(party.client().pending_moves(party.key(), scope));
    pending_moves.sort_by_key(|pending_move| pending_move.sequence);
    assert_eq!(
        Vec::from_iter(pending_moves.iter().map(|pending_move| pending_move.answer)),
        dissected
    );
}

#[test]
fn a_watcher_replays_nothing_for_decoys_that_it_could_not_afford_to_challenge() {
    let dir = tempfile::tempdir().unwrap();
    let siege = Siege::new(dir.path());
    let terms = Box::new(Economics { bond: Credits(60_000), ..Economics::default() });
    let operator = siege.party(&Founding::operator_path(dir.path()));
    siege.send(&operator, [Transaction::Amend { version: 1, terms }]);
    let target = siege.challenged_lie(8);
    let decoys = [500; 4].map(|tokens| siege.lie(tokens));
    let accomplice = Hand::join(&siege.local);
    siege.send(&accomplice.party, decoys.map(Transaction::challenge));
    let level = |name| level(&siege.local, WATCHER, name);
    eventually("all are found wrong", || (level("watcher_wrong_total") == 5.0).then_some(()));

    siege.dissect(&decoys);
    siege.dissect(&[target]);
    siege.wait_for_pick(target);
    assert_eq!(level("watcher_replays_total"), 1.0);
}

#[test]
fn a_cheater_who_contradicts_its_own_lies_takes_nothing_from_a_watcher_with_the_least_stake() {
    let dir = tempfile::tempdir().unwrap();
    let siege = Siege::new(dir.path());
    let Hand { party: cheater, runtime, .. } = &siege.cheater;
    let watcher = siege.party(&Layout::key_path(dir.path(), WATCHER)).key();
    let mut stake = Economics::default().min_stake;
    for _ in 0..2 {
        let answer = siege.challenged_lie(1);
        let excerpt = SignedTokens { id: siege.view(answer).receipt.id, start: 0, tokens: vec![8] };
        let excerpt = cheater.identity().sign(cheater.client().cluster(), excerpt);
        let evidence = Equivocation::find(answer, &excerpt, &[7], Salt::NONE).unwrap();
        siege.send(cheater, [Transaction::Contradict(evidence.into())]);
        let account = runtime.block_on(cheater.client().account(watcher)).unwrap();
        let view = siege.view(answer);
        stake += view.collateral - view.collateral.percent(50) - view.games.items[0].fees;
        assert_eq!(account.funds.stake, stake, "it is the finder");
    }
}
