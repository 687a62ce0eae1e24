//! Tells a party that the judge runs other rules than its own release has.
//!
//! The party goes on, since to stop would forfeit its games. But the judge may refuse what it sends.

use std::cmp::Ordering;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tollgate_protocol::RULES_VERSION;

/// Whether a process has been told of an earlier judge, and of a later one.
type Told = [AtomicBool; 2];

/// Takes the version in a heartbeat.
pub fn hear(version: u32) {
    static TOLD: Told = [const { AtomicBool::new(false) }; 2];
    if let Some(line) = news(&TOLD, version) {
        tracing::error!("{line}");
    }
}

fn news([earlier, later]: &Told, version: u32) -> Option<&'static str> {
    let (is_told, line) = match version.cmp(&RULES_VERSION) {
        Ordering::Equal => return None,
        Ordering::Less => (
            earlier,
            "the judge runs an earlier release, with other rules than this program's; run the \
             judge's release until its operator has upgraded it",
        ),
        Ordering::Greater => (
            later,
            "the judge runs a later release, with other rules than this program's; upgrade this program",
        ),
    };
    (!is_told.swap(true, Relaxed)).then_some(line)
}

#[test]
fn a_judge_with_other_rules_is_worth_one_line() {
    let told = Told::default();
    let heard = [RULES_VERSION, 0, 0, RULES_VERSION, RULES_VERSION + 1, RULES_VERSION + 2, 0];
    let lines = Vec::from_iter(heard.into_iter().filter_map(|version| news(&told, version)));
    assert!(matches!(lines[..], [one, two] if one.contains("earlier") && two.contains("later")));
}
