//! What watchers are told of claims, and the time that an auditor has to fetch the rest.

use tollgate_protocol::{AnswerNo, Event, Query, Reply, Task};
use tollgate_vm::tokens_root;

use crate::auditing::audited;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, TOY, task};

#[test]
fn a_watcher_that_catches_up_reads_the_notes_that_the_feed_gave() {
    let mut room = Harness::new();
    for run in [Run::honest(), Run::lying(4, 4), Run::honest()] {
        room.sell(&run);
        room.wait(40);
    }
    let note = |event| if let Event::Claimed(it) = event { Some(it.note()) } else { None };
    let told = Vec::from_iter(room.rules.events().into_iter().filter_map(note));
    room.restart();
    let Reply::ClaimNotes(page) = room.rules.query(&Query::ClaimNotes(AnswerNo(1))) else {
        panic!()
    };
    assert_eq!((&page.items[..], page.next), (&told[1..3], None));
}

#[test]
fn an_audits_deadline_counts_the_fetch_of_its_tokens() {
    let [short_ms, long_ms] = [1000, 3000].map(|prompt_len| {
        let mut room = audited(&[WATCHER]);
        let prompt = vec![1; prompt_len as usize];
        let order = room.order(Task { prompt_len, prompt_root: tokens_root(&prompt), ..task() });
        let filing = filing(&TOY.manifest, order, &prompt, &OUTPUT, &Run::honest());
        room.must(SERVER, admitted(filing).unwrap());
        room.draw();
        room.audit(AnswerNo(0)).deadline.unwrap().0
    });
    // A replay takes 1 ms a token, and counts four times. The fetch takes 4 us a token.
    assert_eq!(long_ms - short_ms, 4 * 2000 + 8);
}
