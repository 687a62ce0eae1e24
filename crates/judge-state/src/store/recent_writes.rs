//! Shows that a table holds exactly the writes up to the last checkpoint, without reading its rows.
//!
//! `fjall` gives each batch a sequence number. A table is its files, which hold every batch up to some
//! number, and the journal's later batches. The list of files is checked at a start, and each block of a
//! file when it is read. That leaves one fault which no read would notice: a batch is in neither place, or
//! the files hold one that came after the last surviving checkpoint.
//!
//! So each checkpoint records, for each table, how far its files reached and which batches lay beyond.

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::SeqNo;

/// What a checkpoint records about one table.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct RecentWrites {
    /// The last batch in its files.
    in_files: Option<SeqNo>,
    /// One for each later checkpoint that wrote to it, oldest first. A batch's number is not known until
    /// it is written, so this is the next number that was free just before.
    batches_from: Vec<SeqNo>,
}

/// What was on the disk for one table, before `fjall` merged its journal into its files.
#[derive(Clone, Default)]
pub struct FoundWrites {
    pub in_files: Option<SeqNo>,
    /// The checkpoints in the journal that wrote to it, in ascending order.
    pub in_journal: Vec<SeqNo>,
}

impl RecentWrites {
    /// A checkpoint is about to be written. `batch_from` is given if it writes to this table.
    pub fn advance(&mut self, in_files: Option<SeqNo>, batch_from: Option<SeqNo>) {
        self.in_files = in_files;
        self.batches_from.retain(|&from| Some(from) > in_files);
        self.batches_from.extend(batch_from);
    }

    /// Whether `found` are just these writes, which were recorded in the batch `checkpoint`.
    ///
    /// A sound table can fail this too, as when a compaction has dropped its last deletions.
    pub fn are(&self, found: &FoundWrites, checkpoint: SeqNo) -> bool {
        let beyond_files = |batches: &[SeqNo]| {
            Vec::from_iter(batches.iter().copied().filter(|&it| Some(it) > found.in_files))
        };
        let expected_from = beyond_files(&self.batches_from);
        let replayed = beyond_files(&found.in_journal);
        let bounds = expected_from
            .iter()
            .zip(&replayed)
            .flat_map(|(&from, &batch)| [from, batch, batch + 1]);
        (self.in_files..=Some(checkpoint)).contains(&found.in_files)
            && expected_from.len() == replayed.len()
            && bounds.chain([checkpoint + 1]).is_sorted()
    }
}

#[test]
fn a_missing_batch_an_extra_one_and_files_of_another_time_are_each_noticed() {
    let recorded = RecentWrites { in_files: Some(5), batches_from: vec![10, 20, 30] };
    let are = |in_files, in_journal: &[SeqNo]| {
        recorded.are(&FoundWrites { in_files: Some(in_files), in_journal: in_journal.into() }, 31)
    };
    assert!(are(5, &[5, 10, 22, 31]) && are(22, &[31]) && are(31, &[]));
    assert!(!are(5, &[10, 31]) && !are(5, &[10, 12, 31]) && !are(22, &[31, 40]));
    assert!(!are(4, &[10, 22, 31]) && !are(40, &[]));
}
