//! A snapshot's way from one disk to another, a part at a time.

use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use tollgate_protocol::{Head, Root, RowHasher};

use crate::Host;
use crate::halt::Halt;
use crate::host::{Cpu, Export, Pool, Row, Staged};
use crate::proto::SnapshotPart;
use crate::proto::snapshot_part::{self, End};
use crate::state::{TABLES, head_in};

const PART_BYTES: usize = 256 << 10;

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
            let part = SnapshotPart { rows, end: last.then_some(end), position: end.position };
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
    pub hash: Root,
}

pub async fn receive(
    mut parts: impl Stream<Item = SnapshotPart> + Unpin,
    host: &Host,
    halt: &Halt,
) -> io::Result<Received> {
    let disk = host.state.clone();
    let mut staged = halt.disk(host.cpu.run(Pool::Disk, move || disk.stage()).await?)?;
    let mut last_head = None;
    let mut hasher = RowHasher::default();
    while let Some(SnapshotPart { rows, end, .. }) = parts.next().await {
        let Some(rows): Option<Vec<_>> = rows.into_iter().map(row).collect() else { break };
        last_head = rows.iter().filter_map(head_in).chain(last_head).max_by_key(|it| it.number);
        let write = move || {
            rows.iter().for_each(|row| hasher.add(row.table, &row.key, &row.value));
            staged.extend(rows).map(|()| (staged, hasher))
        };
        (staged, hasher) = halt.disk(host.cpu.run(Pool::Disk, write).await?)?;
        if let Some(end) = end {
            return Ok(Received { staged, end, last_head, hash: hasher.finish() });
        }
    }
    discard(staged, host);
    Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the snapshot was cut short"))
}

/// Deleting what has arrived can take a while.
pub fn discard(staged: Box<dyn Staged>, host: &Host) {
    host.cpu.spawn(Pool::Disk, Box::new(move || drop(staged)));
}

pub fn row(snapshot_part::Row { table, key, value }: snapshot_part::Row) -> Option<Row> {
    let table = table.try_into().ok().filter(|&table| usize::from(table) < TABLES)?;
    Some(Row { table, key, value })
}
