//! Sends the pings and the probes whose answers fill the table of links.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::links::{Answer, LinkTable, PING_PAUSE, Probe, Question};
use super::transfer::LeaderTransfer;
use crate::ReplicaId;
use crate::consensus::peer::{Peers, others};
use crate::consensus::raft::{self, VoteStore, Wire};
use crate::proto::{Candidacy, Sounding};

/// How long a survey waits for each echo.
const ECHO_TIMEOUT: Duration = Duration::from_secs(2);
/// More than any packet holds.
static PADDING: [u8; 64 << 10] = [0; 64 << 10];

/// Sends every peer of `id` one large message. Bit `n` of the result says whether replica `n` echoed.
pub async fn survey(id: ReplicaId, peers: &Peers) -> u64 {
    let echoes = async |peer| {
        let message =
            Sounding { caller: id, padding: Bytes::from_static(&PADDING), ..<_>::default() };
        u64::from(matches!(timeout(ECHO_TIMEOUT, peers.sound(peer, message)).await, Ok(Ok(_))))
            << peer
    };
    join_all(others(id).map(echoes)).await.into_iter().sum()
}

pub async fn ask(probe: Probe, own: &LeaderTransfer, votes: &VoteStore) -> io::Result<Answer> {
    let Probe { replica, question, .. } = probe;
    let peers = &own.peers;
    Ok(match question {
        Question::Reach => {
            let bits = match replica == own.id {
                true => survey(replica, peers).await,
                false => timeout(ECHO_TIMEOUT * 3 / 2, peers.survey(replica)).await??,
            };
            Answer::Reach(others(replica).filter(|peer| bits >> peer & 1 == 1).collect())
        }
        Question::Applied => Answer::Applied(peers.applied(replica).await?.index),
        Question::Candidacy(_) if replica == own.id => {
            Answer::Candidacy { last: own.rejoin.report().await?.last, agrees: true }
        }
        Question::Candidacy(leader) => {
            let Candidacy { last, agrees } = peers.doubt(replica, leader).await?;
            Answer::Candidacy { last: raft::position(Wire::required(last)?), agrees }
        }
        Question::FlushTime => Answer::FlushTime(votes.time_flush().await?),
        Question::FlushWait => Answer::FlushWait(peers.flush_wait(replica).await?),
    })
}

/// Keeps pinging `peer`. If that is the leader, `on_wait` is told when each wait begins and ends.
pub async fn keep_pinging(
    peers: &Peers,
    links: &Mutex<LinkTable>,
    peer: ReplicaId,
    on_wait: Option<&(dyn Fn(bool) + Sync)>,
) {
    loop {
        if let Some(on_wait) = on_wait {
            links.lock().handle_leader_pinged(Instant::now().into_std(), peer);
            on_wait(true);
        }
        let applied = loop {
            let sent_at = Instant::now();
            let answer = peers.ping(peer).await.ok();
            links.lock().handle_ping(peer, answer.map(|_| sent_at.elapsed()));
            match answer {
                Some(applied) => break applied.map(|position| position.index),
                None => sleep(PING_PAUSE).await,
            }
        };
        if let Some(on_wait) = on_wait {
            links.lock().handle_leader_answer(Instant::now().into_std(), applied);
            on_wait(false);
        }
        sleep(PING_PAUSE).await;
    }
}
