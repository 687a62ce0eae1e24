//! The driver's end of its connections to the shares.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tollgate_protocol::AnswerNo;

use super::Run;
use super::tally::Life;
use super::violations::Broken;
use crate::control::{Briefing, Cue, NOTE_MARK, Note};
use crate::history::describe;
use crate::plan::Share;
use crate::site::{Host, Place, Site};

/// How long a share may take to hand over the rest of its history.
const FAREWELL: Duration = Duration::from_secs(30);

/// A share reports more often than this, so one that has been silent for as long is lost.
const SILENCE: Duration = Duration::from_secs(5);

/// Shares that start early are left waiting until the backlog has loaded. Those that the kernel has
/// no room for think that they are connected, and then time out.
const WAITING_SHARES: u32 = 1 << 15;

type Briefings = BTreeMap<Share, Briefing>;

pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(WAITING_SHARES)
}

impl Run {
    /// Starts the shares, or says which to start.
    pub(super) async fn start_shares(&self, driver: SocketAddr) -> Result<Briefings> {
        let mut briefings = Briefings::new();
        let first_answer = AnswerNo(self.client.overview().await.counts.claimed);
        let shares = Vec::from_iter(self.plan.shares(self.split).into_keys());
        if self.on_site(|_| ()).is_none() {
            self.say_what_to_start(&shares, driver.port());
        }
        for (index, &share) in shares.iter().enumerate() {
            // A storm's server has the work of thousands of games, and gets every core.
            let is_small = matches!(share, Share::Server(_) | Share::Watcher(_));
            let place = is_small.then_some(Place { index, count: shares.len() });
            let start = |site: &mut Site| {
                anyhow::Ok((site.view(Host::Share(share))?, site.start(share, driver, place)?))
            };
            let started = self.on_site(start).transpose()?;
            let (cluster, relay) = started.unwrap_or_else(|| (self.tap.cluster(), None));
            let briefing = Briefing {
                workload: self.plan.workload.clone(),
                split: self.split,
                conduct: self.conduct,
                cast: self.cast,
                cluster,
                endpoint: relay.map(|relay| format!("http://{relay}")),
                first_answer,
                keeps_history: self.recorder.keeps_history(),
            };
            briefings.insert(share, briefing);
        }
        Ok(briefings)
    }

    /// Shipped roles are listed by the first and the last of their kind.
    fn say_what_to_start(&self, shares: &[Share], port: u16) {
        let is_run = |a: &Share, b: &Share| {
            matches!(
                (a, b),
                (Share::Server(_), Share::Server(_)) | (Share::Watcher(_), Share::Watcher(_))
            )
        };
        for run in shares.chunk_by(is_run) {
            let names = match run {
                [first, _, .., last] => format!("{first} ... {last}"),
                _ => Vec::from_iter(run.iter().map(Share::to_string)).join(" "),
            };
            eprintln!("waiting for: tollgate load-share {names} --driver HOST:{port}");
        }
    }

    pub(super) async fn hear_shares(self: Arc<Self>, listener: TcpListener, briefings: Briefings) {
        let (briefings, mut connections) = (Arc::new(briefings), JoinSet::new());
        while let Ok((stream, _)) = listener.accept().await {
            connections.spawn(self.clone().hear_share(stream, briefings.clone()));
        }
    }

    /// An error only means that the share has gone, which faults bring about all the time.
    async fn hear_share(
        self: Arc<Self>,
        stream: TcpStream,
        briefings: Arc<Briefings>,
    ) -> Result<()> {
        stream.set_nodelay(true)?;
        let (reader, mut writer) = stream.into_split();
        let mut reader = BufReader::with_capacity(1 << 16, reader);
        let (share, clock_error_us) = loop {
            match self.next_note(&mut reader).await? {
                Note::Hello { share, clock_error_us } => break (share, clock_error_us),
                _ => cue(&mut writer, Cue::Time(self.clock.now())).await?,
            }
        };
        let briefing = briefings.get(&share).context("no such share")?;
        cue(&mut writer, Cue::Briefing(Box::new(briefing.clone()))).await?;
        let line = describe::client(share, self.clock.now(), clock_error_us);
        self.recorder.record(|| line);

        let life = self.tally.lock().begin_life(share, self.clock.now());
        let listen = async {
            loop {
                let note = self.next_note(&mut reader).await?;
                self.tally.lock().handle_note(life, note, self.clock.now());
            }
        };
        let ended = tokio::select! {
            ended = listen => ended,
            ended = self.cue_phases(&mut writer) => ended,
        };
        self.tally.lock().end_life(life);
        ended
    }

    async fn cue_phases(&self, writer: &mut OwnedWriteHalf) -> Result<()> {
        let mut phases = self.phase.subscribe();
        loop {
            let phase = *phases.borrow_and_update();
            cue(writer, Cue::Phase(phase)).await?;
            phases.changed().await?;
        }
    }

    /// Passes any lines of history on the way to the history.
    async fn next_note(&self, reader: &mut BufReader<OwnedReadHalf>) -> Result<Note> {
        loop {
            let mut line = vec![];
            reader.read_until(b'\n', &mut line).await?;
            ensure!(line.pop() == Some(b'\n'), "the share has gone");
            match line.strip_prefix(&[NOTE_MARK]) {
                Some(note) => return Ok(serde_json::from_slice(note)?),
                None => self.recorder.copy(line),
            }
        }
    }

    pub(super) async fn dismiss_shares(&self) {
        let dismissed = self.clock.now();
        self.phase.send_modify(|phase| phase.is_over = true);
        let farewells = self.until(|tally| tally.lives.iter().all(|life| life.is_over));
        _ = tokio::time::timeout(FAREWELL, farewells).await;
        // A machine that is lost closes no connection, and servers that have a standby may be lost.
        let storms = &self.plan.workload.storms;
        let is_excused = |life: &Life| {
            let has_standby =
                self.plan.storm_sold_by(life.share).is_some_and(|it| storms[it as usize].standby);
            has_standby && dismissed.since(life.heard) > SILENCE
        };
        if !self.tally.lock().lives.iter().all(|life| life.is_over || is_excused(life)) {
            self.violate(Broken::Run, "a share did not hand over its notes");
        }
        let at = self.clock.now();
        self.recorder.record(move || json!({ "kind": "end", "at_us": at }));
    }
}

async fn cue(writer: &mut OwnedWriteHalf, cue: Cue) -> Result<()> {
    let mut line = serde_json::to_vec(&cue)?;
    line.push(b'\n');
    Ok(writer.write_all(&line).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn hundreds_of_shares_can_wait_for_a_driver_that_is_not_ready() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let call = |_| std::net::TcpStream::connect_timeout(&address, FAREWELL).unwrap();
        let _waiting: Vec<_> = (0..451).map(call).collect();
    }
}
