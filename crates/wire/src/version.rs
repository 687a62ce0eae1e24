//! Tells a party that the judge runs other rules than its own release has.
//!
//! The judge refuses all that such a party sends. The party goes on, but is not ready.

use std::cmp::Ordering;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use tollgate_protocol::RULES_VERSION;

static HEARD: Heard = Heard::new();

/// What heartbeats have said of the judge's rules.
struct Heard {
    last: AtomicU32,
    has_warned: AtomicBool,
}

/// Takes the version in a heartbeat.
pub fn hear(version: u32) {
    if let Some(line) = HEARD.handle(version) {
        tracing::error!("{line}");
    }
}

/// What to do, if the last heartbeat that this process heard was from a judge with other rules.
pub fn other_release() -> Option<&'static str> {
    HEARD.advice()
}

impl Heard {
    const fn new() -> Self {
        Self { last: AtomicU32::new(RULES_VERSION), has_warned: AtomicBool::new(false) }
    }

    /// Gives the advice the first time that there is any.
    fn handle(&self, version: u32) -> Option<&'static str> {
        self.last.store(version, Relaxed);
        self.advice().filter(|_| !self.has_warned.swap(true, Relaxed))
    }

    fn advice(&self) -> Option<&'static str> {
        match self.last.load(Relaxed).cmp(&RULES_VERSION) {
            Ordering::Equal => None,
            Ordering::Less => Some(
                "the judge runs an earlier release, with other rules than this program's; run the \
                 judge's release until its operator has upgraded it",
            ),
            Ordering::Greater => Some(
                "the judge runs a later release, with other rules than this program's; upgrade this program",
            ),
        }
    }
}

#[test]
fn a_judge_with_other_rules_is_worth_one_line_and_keeps_a_party_unready_while_it_is_heard() {
    let heard = Heard::new();
    let versions = [RULES_VERSION, 0, 0, RULES_VERSION, RULES_VERSION + 1];
    let said = versions.map(|it| (heard.handle(it).is_some(), heard.advice().is_some()));
    assert_eq!(said, [(false, false), (true, true), (false, true), (false, false), (false, true)]);
    assert!(heard.advice().unwrap().contains("later"));
}
