//! A second model: does an old directory always learn that a *stand-in* disk has been used in its place?
//!
//! Five replicas move to empty disks, and keep their old directories. A stand-in learns which disks its peers
//! use, announces itself to three of them, and only then acknowledges entries. At any moment any three
//! directories may meet, old or present, and all others be lost. If all three then pass for whole, none may
//! be older than a disk that has acknowledged an entry.

use stateright::{Checker, Model, Property};
use tollgate_protocol::REPLICAS;

use crate::consensus::peer::QUORUM;
use crate::recovery::witnesses::keeps_announcements;
use crate::{Boot, Disk, Position, Report, Standing};

const NO_LOSS: &str = "no outdated directory passes for whole";

/// All but the first are mistakes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Shipped,
    /// Count any peer that has heard the announcement.
    CountAnyPeer,
    /// Go on counting a peer that is known to have moved to another disk since it heard.
    CountReplacedPeers,
    /// Stop passing a stand-in on once it has restarted.
    ForgetRestarted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Directory {
    /// Counts its replica's disks, from 0.
    number: u8,
    /// The latest disk of each replica that it knows to have joined.
    joined: [u8; REPLICAS],
    /// The disk of each peer that has heard its announcement.
    heard_by: [Option<u8>; REPLICAS],
    has_acknowledged: bool,
    has_restarted: bool,
}

/// Each replica's directories. The last is in use.
type Disks = [Vec<Directory>; REPLICAS];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Move(usize),
    Restart(usize),
    /// It finds a recovery bound, with the help of all its peers but one.
    Join {
        id: usize,
        absent: usize,
    },
    Announce {
        id: usize,
        peer: usize,
    },
}

struct StandIns {
    rule: Rule,
    moves: usize,
}

fn in_use(disks: &Disks, id: usize) -> Directory {
    *disks[id].last().expect("every replica has a disk")
}

fn peers(id: usize) -> impl Iterator<Item = usize> {
    (0..REPLICAS).filter(move |&peer| peer != id)
}

impl Directory {
    fn report(self) -> Report {
        let disk = if self.has_acknowledged { Disk::Whole } else { Disk::Blank };
        let boot = Boot(self.number.into());
        let standing = Standing::Closed;
        Report {
            boot,
            term: 0,
            last: Position::default(),
            standing,
            disk,
            born: boot,
            history: None,
        }
    }
}

impl StandIns {
    /// The two swap crash vectors.
    fn call(&self, disks: &mut Disks, ends: [usize; 2]) {
        let is_forgotten =
            |replica| self.rule == Rule::ForgetRestarted && in_use(disks, replica).has_restarted;
        let news: [u8; REPLICAS] = std::array::from_fn(|replica| match is_forgotten(replica) {
            true => 0,
            false => {
                ends.map(|end| in_use(disks, end).joined[replica]).into_iter().fold(0, u8::max)
            }
        });
        for end in ends {
            let joined = &mut disks[end].last_mut().expect("it has a disk").joined;
            joined.iter_mut().zip(news).for_each(|(known, news)| *known = news.max(*known));
        }
    }

    fn announce(&self, disks: &mut Disks, id: usize, peer: usize) {
        self.call(disks, [id, peer]);
        let listener = in_use(disks, peer);
        let own = disks[id].last_mut().expect("it has a disk");
        if keeps_announcements(&listener.report()) || self.rule == Rule::CountAnyPeer {
            own.heard_by[peer] = Some(listener.number);
        }
        let counts = |&peer: &usize| {
            own.heard_by[peer].is_some_and(|disk| {
                disk >= own.joined[peer] || self.rule == Rule::CountReplacedPeers
            })
        };
        if peers(id).filter(counts).count() >= QUORUM {
            own.has_acknowledged = true;
            own.heard_by = [None; REPLICAS];
        }
    }
}

impl Model for StandIns {
    type State = Disks;
    type Action = Step;

    fn init_states(&self) -> Vec<Disks> {
        vec![std::array::from_fn(|_| vec![Directory { has_acknowledged: true, ..<_>::default() }])]
    }

    fn actions(&self, disks: &Disks, steps: &mut Vec<Step>) {
        let moves = disks.iter().map(|it| it.len() - 1).sum::<usize>();
        // Replicas are alike until they move, so the nth move need only be of one of the first n.
        steps.extend((0..=moves).filter(|_| moves < self.moves).map(Step::Move));
        for id in 0..REPLICAS {
            let own = in_use(disks, id);
            if own.number > 0 && own.has_acknowledged && self.rule == Rule::ForgetRestarted {
                steps.push(Step::Restart(id));
            } else if own.joined[id] < own.number {
                steps.extend(peers(id).map(|absent| Step::Join { id, absent }));
            } else if !own.has_acknowledged {
                steps.extend(peers(id).map(|peer| Step::Announce { id, peer }));
            }
        }
    }

    fn next_state(&self, disks: &Disks, step: Step) -> Option<Disks> {
        let mut disks = disks.clone();
        match step {
            Step::Move(id) => {
                let number = disks[id].len() as u8;
                disks[id].push(Directory { number, ..Directory::default() });
            }
            Step::Restart(id) => disks[id].last_mut()?.has_restarted = true,
            Step::Join { id, absent } => {
                for peer in peers(id).filter(|&peer| peer != absent) {
                    in_use(&disks, peer).has_acknowledged.then_some(())?;
                    self.call(&mut disks, [id, peer]);
                }
                let own = disks[id].last_mut()?;
                own.joined[id] = own.number;
            }
            Step::Announce { id, peer } => self.announce(&mut disks, id, peer),
        }
        Some(disks)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(NO_LOSS, |_, disks| !can_lose_an_entry(disks))]
    }
}

fn can_lose_an_entry(disks: &Disks) -> bool {
    let all = (0..REPLICAS).flat_map(|id| disks[id].iter().map(move |it| (id, it)));
    let whole = Vec::from_iter(all.filter(|(_, it)| it.has_acknowledged));
    let is_outdated = |&(id, old): &(usize, &Directory)| {
        whole.iter().any(|&(other, it)| other == id && it.number > old.number)
    };
    let passes = |three: [(usize, &Directory); QUORUM]| {
        three.iter().all(|&(id, own)| three.iter().all(|(_, it)| it.joined[id] <= own.number))
    };
    whole.iter().copied().filter(is_outdated).any(|a| {
        let others = || whole.iter().copied().filter(|it| it.0 != a.0);
        others().any(|b| others().any(|c| b.0 < c.0 && passes([a, b, c])))
    })
}

fn search(rule: Rule, moves: usize) -> Option<Vec<Step>> {
    let checker = StandIns { rule, moves }.checker().spawn_bfs().join();
    let schedule = checker.discovery(NO_LOSS).map(|path| path.into_actions());
    println!("{rule:?}, {} states: {schedule:?}", checker.unique_state_count());
    schedule
}

#[test]
fn an_old_directory_never_passes_for_whole_after_three_moves() {
    assert_eq!(search(Rule::Shipped, 3), None);
}

#[test]
fn counting_another_stand_in_as_a_listener_loses_an_entry() {
    assert!(search(Rule::CountAnyPeer, 2).is_some());
}

#[test]
fn counting_a_listener_whose_disk_has_been_replaced_loses_an_entry() {
    assert!(search(Rule::CountReplacedPeers, 2).is_some());
}

#[test]
fn leaving_a_restarted_stand_in_out_of_crash_vectors_loses_an_entry() {
    assert!(search(Rule::ForgetRestarted, 2).is_some());
}
