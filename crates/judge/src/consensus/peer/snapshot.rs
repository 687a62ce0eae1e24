//! Sends and receives a snapshot, one part at a time.

use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use tollgate_protocol::{Head, Root, RowHasher, is_withheld_row};

use crate::halt::Halt;
use crate::host::{Cpu, Export, Key, Pool, Row, Staged};
use crate::proto::SnapshotPart;
use crate::proto::snapshot_part::{self, End};
use crate::state::{Lineage, TABLES, head_in};
use crate::{Host, Position};

const PART_BYTES: usize = 256 << 10;

/// The rows that a leader sends.
pub struct Chosen {
    pub export: Export,
    /// What the receiver asks its witnesses about. Only an anchor's rows are of an earlier entry.
    pub entry: Position,
    /// What a quorum's digest of them was, if they are an anchor's.
    pub anchor_digest: Option<u64>,
}

impl From<Export> for Chosen {
    fn from(export: Export) -> Self {
        Self { entry: export.position, export, anchor_digest: None }
    }
}

/// Each part is read when the network asks for it.
pub fn parts(
    export: Export,
    end: End,
    cpu: Arc<dyn Cpu>,
    halt: Halt,
) -> impl Stream<Item = SnapshotPart> {
    stream::unfold(Some(export), move |export| {
        let halt = halt.clone();
        let reading =
            export.map(|mut export| cpu.run(Pool::Disk, move || (read(&mut export), export)));
        async move {
            let (rows, export) = reading?.await.ok()?;
            let rows = halt.disk(rows).ok()?;
            let last = rows.is_empty();
            let part = SnapshotPart {
                rows,
                end: last.then_some(end),
                position: end.position,
                anchor_digest: None,
            };
            Some((part, (!last).then_some(export)))
        }
    })
}

fn read(export: &mut Export) -> io::Result<Vec<snapshot_part::Row>> {
    let (mut rows, mut bytes) = (vec![], 0);
    while bytes < PART_BYTES
        && let Some(Row { table, key, value }) = export.rows.next().transpose()?
    {
        bytes += key.len() + value.len();
        rows.push(snapshot_part::Row { table: table.into(), key, value });
    }
    Ok(rows)
}

/// A whole snapshot, which nobody has yet vouched for.
pub struct Received {
    pub staged: Box<dyn Staged>,
    pub end: End,
    pub last_head: Option<Head>,
    pub lineage: Lineage,
    pub hash: Root,
}

pub async fn receive(
    mut parts: impl Stream<Item = SnapshotPart> + Unpin,
    host: &Host,
    halt: &Halt,
) -> io::Result<Received> {
    let disk = host.state.clone();
    let mut staged = halt.disk(host.cpu.run(Pool::Disk, move || disk.stage()).await?)?;
    let (mut last_head, mut last_place) = (None, None);
    let mut lineage = Lineage::default();
    let mut hasher = RowHasher::default();
    while let Some(SnapshotPart { rows, end, .. }) = parts.next().await {
        let Some(rows): Option<Vec<_>> = rows.into_iter().map(row).collect() else { break };
        // A store may panic on any other row, and nobody has yet vouched for these.
        let is_next = |row: &Row| {
            let is_fit = (1..=Key::MAX_BYTES).contains(&row.key.len());
            let place = is_fit.then(|| (row.table, Key::new(&row.key)));
            std::mem::replace(&mut last_place, place) < place
        };
        // A step proof hashes as its seal does, so the hash would not show that one is missing.
        if !rows.iter().all(is_next)
            || rows.iter().any(|row| is_withheld_row(row.table, &row.value))
        {
            break;
        }
        last_head = rows.iter().filter_map(head_in).chain(last_head).max_by_key(|it| it.number);
        lineage = rows.iter().find_map(Lineage::in_row).unwrap_or(lineage);
        let write = move || {
            rows.iter().for_each(|row| hasher.add(row.table, &row.key, &row.value));
            staged.extend(rows).map(|()| (staged, hasher))
        };
        (staged, hasher) = halt.disk(host.cpu.run(Pool::Disk, write).await?)?;
        if let Some(end) = end {
            return Ok(Received { staged, end, last_head, lineage, hash: hasher.finish() });
        }
    }
    discard(staged, host);
    Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the snapshot was cut short, or is malformed"))
}

/// Deleting what has arrived can take a while.
pub fn discard(staged: Box<dyn Staged>, host: &Host) {
    host.cpu.spawn(Pool::Disk, Box::new(move || drop(staged)));
}

pub fn row(snapshot_part::Row { table, key, value }: snapshot_part::Row) -> Option<Row> {
    let table = table.try_into().ok().filter(|&table| usize::from(table) < TABLES)?;
    Some(Row { table, key, value })
}
