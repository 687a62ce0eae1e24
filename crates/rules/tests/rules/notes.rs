//! What watchers are told of claims.

use tollgate_protocol::{AnswerNo, Event, Query, Reply};

use crate::harness::*;
use crate::toy::Run;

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
