//! Servers, honest or in a storm, and their standbys.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::net::TcpListener;
use tollgate_adversary::Forger;
use tollgate_client::Party;
use tollgate_listener::Listener;
use tollgate_player::{Honest, Vouching};
use tollgate_player_runtime::{PlayerRuntime, Setup, Speeds};
use tollgate_protocol::{Credits, Side, Speed};
use tollgate_server::{
    Batcher, Config, FileOutbox, FilingReport, Limits, Provider, Runner, Server,
};

use super::hold_back::HoldBack;
use super::{PartyGroup, ShareOptions, Stage};
use crate::clock::Clock;
use crate::control::{Briefing, Filed, Note, Stub};
use crate::history::Recorder;
use crate::plan::Member;

/// One port takes the orders of all the share's servers.
const ROOM_BYTES: usize = 2 << 30;

pub async fn start(
    stage: &Stage,
    options: &ShareOptions,
    storm: Option<u32>,
) -> Result<PartyGroup> {
    let listen = options.listen.unwrap_or(SocketAddr::new(stage.host, 0));
    let orders =
        TcpListener::bind(listen).await.with_context(|| format!("cannot listen at {listen}"))?;
    let endpoint = endpoint(&stage.briefing, stage.host, orders.local_addr()?);

    let mut setup = stage.honest_setup();
    let measure = measurer(stage, storm, &setup);
    let speeds = measure.as_ref().map_or_else(Speeds::least_admitted, |measure| measure());
    let batcher = Batcher::new(&stage.engine, stage.manifest.floor, setup.workers.count());
    let mut runner: Arc<dyn Runner> = Arc::new(batcher);
    if let Some(storm) = storm {
        join_storm(stage, storm, &mut setup, &mut runner);
    }
    let player_runtime = PlayerRuntime::defend(&stage.client, stage.parties(), setup);
    let (recorder, clock) = (stage.recorder.clone(), stage.clock.clone());
    let config = Config {
        client: stage.client.clone(),
        manifest: stage.manifest.clone(),
        endpoint,
        runner,
        player_runtime: player_runtime.clone(),
        outbox: Arc::new(FileOutbox::open(options.data.join("outbox"))?),
        limits: Limits { speeds, ..Limits::for_model(&stage.manifest) },
        on_filing: Box::new(move |filing| note_filing(&recorder, &clock, filing)),
    };
    let provider = |(index, member): (usize, &Member)| Provider {
        identity: stage.briefing.cast.identity(*member),
        name: format!("{}/{index}", options.share),
        tariff: tollgate_rules::default_tariff(stage.client.genesis().terms, &stage.manifest),
        // The driver has staked for it, since the backlog needs collateral too.
        stake: Credits::ZERO,
        cache_discount: 0,
    };
    let server =
        Server::open(config, stage.members.iter().enumerate().map(provider).collect()).await?;
    if let Some(measure) = measure {
        tokio::spawn(server.clone().remeasure_when_full(measure));
    }
    let orders = Listener::for_many(orders, ROOM_BYTES);
    let keys = Vec::from_iter(stage.members.iter().map(|it| stage.briefing.cast.identity(*it)));
    let tls = tollgate_wire::market::acceptor(&keys)?;
    tokio::spawn(tollgate_wire::market::serve(
        orders,
        tls,
        Arc::new(server),
        std::future::pending(),
    ));
    Ok(Box::new(move || player_runtime.stats().replays))
}

/// The URL at which buyers reach servers that `listen` on this `host`.
pub fn endpoint(briefing: &Briefing, host: IpAddr, listen: SocketAddr) -> String {
    let ip = if listen.ip().is_unspecified() { host } else { listen.ip() };
    let direct = || format!("http://{}", SocketAddr::new(ip, listen.port()));
    briefing.endpoint.clone().unwrap_or_else(direct)
}

/// Turns honest servers into those of `storm`.
pub fn join_storm(stage: &Stage, storm: u32, setup: &mut Setup, runner: &mut Arc<dyn Runner>) {
    let cheat = stage.cheat(storm);
    *setup = cheat.setup_with_drain(setup.clone(), stage.drain.clone());
    *runner = Arc::new(Forger::new(cheat, runner.clone(), setup.workers.clone()));
    if stage.briefing.conduct.hold_back {
        setup.courier = HoldBack::before(setup.courier.clone(), stage, storm);
    }
}

pub fn note_filing(
    recorder: &Recorder,
    clock: &Clock,
    FilingReport { id, ready_at, result }: FilingReport<'_>,
) {
    let stub = result.as_ref().ok().map(|receipt| Stub::of(&receipt.body));
    recorder.note(Note::Filed(Filed {
        id,
        ready: clock.at(ready_at),
        answered: clock.now(),
        stub,
    }));
}

/// They know nothing of the storm's lies, and find out which answers are right by replaying them.
pub fn start_standbys(stage: &Stage) -> PartyGroup {
    let server = |member: &Member| match *member {
        Member::Standby(server) => stage.briefing.cast.identity(Member::Server(server)).key(),
        _ => unreachable!("a share's parties are all of one kind"),
    };
    let mut setup = stage.honest_setup();
    setup.strategy = Arc::new(Vouching(Honest(stage.engine.clone())));
    let stand_by = |(member, standby): (&Member, Party)| {
        let client = standby.client().clone();
        PlayerRuntime::stand_by(&client, standby, &[server(member)], setup.clone())
    };
    let standbys = Vec::from_iter(stage.members.iter().zip(stage.parties()).map(stand_by));
    Box::new(move || standbys.iter().map(|standby| standby.stats().replays).sum())
}

/// How honest servers learn what they may declare. Cheaters have no limit, nor has anyone who can
/// stay at the floor speed.
fn measurer(
    stage: &Stage,
    storm: Option<u32>,
    setup: &Setup,
) -> Option<impl Fn() -> Speeds + Clone + use<>> {
    let cheats = storm.is_some_and(|storm| stage.plan.has_lies(storm));
    // A standby takes over only at a deadline, which at the floor speed is minutes away in a siege.
    let has_standby = stage.plan.standby_of(stage.members[0]).is_some();
    let servers = stage.members.len() as u64;
    let (engine, setup) = (stage.engine.clone(), setup.clone());
    let measure = move || {
        let speeds = Speeds::measure(&engine, &setup, Side::Server);
        // They share the process, so the others declare no more than their load calls for.
        let opening = if has_standby { speeds.opening.floors() / servers } else { 1 };
        Speeds { opening: Speed::new(opening), ..speeds }
    };
    ((stage.is_capped() || has_standby) && !cheats).then_some(measure)
}
