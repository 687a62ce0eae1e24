//! The loss of three, four or five disks at once, which the judge cannot survive unaided.
//!
//! The replicas start again on empty disks, and must answer nothing that denies what was lost. Then either
//! enough of the disks come back, and nothing may be lost at all, or the operator salvages. A salvage must keep
//! all that a survivor held. Afterwards one of the disks that were given up comes back, and must never serve.

use tollgate_judge::{Position, Replica};

use crate::checks::Knowledge;
use crate::faults::{Fault, Loss, Spell};
use crate::rng::SharedRng;
use crate::world::{Disk, Node, Outage, World};

/// How long the replicas that lose their disks are down. All that they had sent arrives meanwhile.
const DOWN_MS: u64 = 1000;
/// How long a salvage and the election after it may take.
const SALVAGING_MS: u64 = 3000;

/// What the run must do next.
pub enum Event {
    Faults(Vec<Spell>),
    /// Stop these replicas, and give them these disks.
    Disks(Vec<(Node, Disk)>),
    /// Have the operator salvage. All but what is `known`, and the entries up to `kept`, may be forgotten.
    Salvage {
        known: Knowledge,
        kept: u64,
    },
}

pub struct Disaster {
    rng: SharedRng,
    stage: Stage,
    lost: Vec<Node>,
    survivors: Vec<Node>,
    /// What parties had been told at a moment whose log the survivors hold.
    known: Option<Knowledge>,
    /// The lost disks, as they were.
    aside: Vec<(Node, Disk)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Due {
        at_ms: u64,
    },
    /// The first survivor has yet to flush this entry.
    Replicating(Position),
    Failing {
        lost_at_ms: u64,
        noticed_at_ms: u64,
    },
    Waiting {
        noticed_at_ms: u64,
    },
    Salvaging,
    /// This replica runs on a disk that was given up, and has yet to stop.
    Returned(Node),
    Over,
}

impl Disaster {
    pub fn new(world: &World) -> Self {
        let rng = SharedRng::new(world.scenario.seed, "disaster");
        let mut lost = Node::REPLICAS.to_vec();
        rng.shuffle(&mut lost);
        let survivors = lost.split_off(rng.choose(&[3, 3, 3, 4, 4, 5]));
        let at_ms = world.now_ms() + rng.within(0..=world.scenario.trouble_ms / 2);
        Self { rng, stage: Stage::Due { at_ms }, lost, survivors, known: None, aside: vec![] }
    }

    pub fn is_over(&self) -> bool {
        self.stage == Stage::Over
    }

    /// The replica that runs on a disk which a salvage gave up.
    pub fn returned(&self) -> Option<Node> {
        if let Stage::Returned(node) = self.stage { Some(node) } else { None }
    }

    /// That replica has stopped, and has been given an empty disk.
    pub fn handle_stop(&mut self) {
        self.stage = Stage::Over;
    }

    /// `has_recovered` says that no salvage is due, and that all five replicas serve.
    pub fn poll(&mut self, world: &World, has_recovered: bool) -> Option<Event> {
        let now_ms = world.now_ms();
        let flushed = |node: Node| world.disks[node.index()].lock().last_flushed();
        // One that has taken a snapshot has the entries before it has their tokens.
        let has_tokens = |&node: &Node| {
            let status = world.network.service::<Replica>(node).map(|it| it.status());
            status.is_some_and(|it| it.waiting_because.is_none() && !it.is_refilling)
        };
        match self.stage {
            Stage::Due { at_ms } if at_ms <= now_ms => {
                self.known = Some(world.history.lock().knowledge());
                self.stage = Stage::Replicating(Node::REPLICAS.map(flushed).into_iter().max()?);
                None
            }
            Stage::Replicating(entry)
                if self.survivors.first().is_none_or(|&it| flushed(it) >= entry) =>
            {
                if let Some(&survivor) = self.survivors.first().filter(|it| !has_tokens(it)) {
                    self.known.as_mut()?.forget_tokens_not_on(survivor, world);
                    world.history.lock().story.count("survivors that may lack tokens");
                }
                Some(Event::Faults(self.fail(now_ms)))
            }
            Stage::Failing { lost_at_ms, noticed_at_ms } if lost_at_ms <= now_ms => {
                self.stage = Stage::Waiting { noticed_at_ms };
                let disk = |&node: &Node| (node, world.disks[node.index()].lock().clone());
                self.aside = self.lost.iter().map(disk).collect();
                Some(Event::Disks(self.lost.iter().map(|&node| (node, Disk::default())).collect()))
            }
            Stage::Waiting { noticed_at_ms } if noticed_at_ms <= now_ms => {
                Some(self.respond(world))
            }
            Stage::Salvaging if has_recovered => {
                let (node, disk) = self.aside.pop()?;
                self.stage = Stage::Returned(node);
                Some(Event::Disks(vec![(node, disk)]))
            }
            _ => None,
        }
    }

    /// The doomed replicas may first go on alone, so that they hold the only copies of something.
    fn fail(&mut self, now_ms: u64) -> Vec<Spell> {
        let rng = &self.rng;
        let down_at_ms = now_ms + rng.choose(&[0, 500, 2000, 4000]);
        let up_at_ms = down_at_ms + DOWN_MS;
        let noticed_at_ms = up_at_ms + rng.within(500..=4000);
        self.stage = Stage::Failing { lost_at_ms: down_at_ms + DOWN_MS / 2, noticed_at_ms };

        let mut cut_off = self.survivors.clone();
        // A survivor that hears more than the other has the log to go on from.
        cut_off.drain(..usize::from(cut_off.len() > 1 && rng.one_in(2)));
        let cut = Fault::Cut(self.lost.clone(), cut_off);
        let restarted = self.survivors.iter().filter(|_| rng.one_in(3));
        let crashes = self.lost.iter().chain(restarted).map(|&node| {
            let outage = rng.choose(&[Outage::Killed, Outage::PowerCut]);
            let fault = Fault::Crash(node, outage, Loss::Unflushed);
            Spell { from_ms: down_at_ms, until_ms: up_at_ms, fault }
        });
        let until_ms = noticed_at_ms + SALVAGING_MS;
        let loss =
            Spell { from_ms: down_at_ms, until_ms, fault: Fault::LoseDisks(self.lost.clone()) };
        crashes.chain([Spell { from_ms: now_ms, until_ms: up_at_ms, fault: cut }, loss]).collect()
    }

    fn respond(&mut self, world: &World) -> Event {
        let running = self.survivors.iter().filter_map(|&it| world.network.service::<Replica>(it));
        let kept = running.map(|survivor| survivor.status().applied).max().unwrap_or(0);
        let story = &mut world.history.lock().story;
        if self.survivors.is_empty() || self.rng.one_in(4) {
            self.stage = Stage::Over;
            story.tell(format_args!("lost disks come back"));
            story.count(if self.survivors.is_empty() {
                "five empty disks"
            } else {
                "lost disks found"
            });
            // Two may stay lost.
            self.aside.drain(..self.rng.within(0..=2) as usize);
            return Event::Disks(std::mem::take(&mut self.aside));
        }
        self.stage = Stage::Salvaging;
        story.tell(format_args!("the operator gives the lost disks up"));
        let known = self.known.take().expect("it was noted before the loss");
        Event::Salvage { known, kept }
    }
}
