//! The feed is the same on every replica, and skips nothing without saying so.

use std::collections::BTreeMap;

use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{Event, EventBatch};

/// Claims are numbered without holes, so they show what a feed has skipped.
pub fn gap_free(evidence: &Evidence, finding: &mut Finding) {
    let (event_batches, by_cursor) = (&evidence.log.event_batches, evidence.feed_times());
    let mut last_claims = BTreeMap::new();
    for EventBatch { client, topics, after, cursor, gap, log_time_ms, events, .. } in event_batches
    {
        let is_in_order =
            *after <= Some(*cursor) && by_cursor.before(*cursor) <= Some(*log_time_ms);
        require!(finding, is_in_order, "{client}'s feed went back at cursor {cursor}");

        let last = last_claims.entry((client, topics)).or_insert(None);
        if *gap || after.is_none() {
            *last = None;
        }
        for answer in events.iter().flat_map(Event::claims) {
            if let Some(last) = last.replace(answer) {
                let is_next = Some(answer) == last.checked_add(1);
                require!(finding, is_next, "{client}'s feed went from answer {last} to {answer}");
            }
        }
    }
}
