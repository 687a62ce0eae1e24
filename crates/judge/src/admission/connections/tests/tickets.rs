//! Whose a connection is.

use super::*;

#[tokio::test]
async fn a_replica_that_starts_from_a_checkpoint_knows_who_is_bonded() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    let Bench { mut judge, ports, _directory, .. } = bench;
    let (leader, peers) = (judge.ready().await, ports[0].replica.leader_transfer.peers.clone());
    peers.state_hash(0, peers.hash_state(leader).await.unwrap()).await.unwrap();
    drop((peers, ports));
    judge.stop(0);
    // The small port's tasks hold the replica's files until they have seen it stop.
    while judge.restart(0).is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(is_bonded(judge.replica(0).unwrap(), &party));
}

#[tokio::test]
async fn a_replicas_key_does_not_pass_for_a_party() {
    let bench = Bench::new().await;
    let (tickets, party) = (&bench.ports[0].tickets, bench.judge.operator());
    let own = TicketKey::of_party(party, bench.cluster.genesis.replicas[0]).unwrap();
    let thiefs = TicketKey::of_replica(&bench.judge.secrets(0).identity(), party.key()).unwrap();
    let ticket = |bytes: Vec<u8>| Opening::parse(&bytes).unwrap().ticket.unwrap();
    let [here, there] = [1, 2].map(|host| Owner::at([10, 0, 0, host].into()));

    // The thief comes before the party ever has. Its tickets must not make the party's look old either.
    let first = ticket(own.open_with(0, HELLO));
    for _ in 0..50 {
        let stolen = ticket(thiefs.open_with(0, HELLO));
        assert_eq!((tickets.admit(&stolen), tickets.confirm(&stolen)), (None, None));
    }
    assert_eq!(tickets.admit(&first), Some(party.key()));

    let unsigned = thiefs.open_with(0, HELLO);
    let forged = ticket(thiefs.signing_as(&bench.judge.secrets(0).identity()).open_with(0, HELLO));
    assert!(tickets.looks_good(&forged, there));
    for stolen in [&ticket(unsigned.clone()), &forged] {
        assert_eq!((tickets.admit(stolen), tickets.confirm(stolen)), (None, None));
    }
    tickets.handle_forgery(&forged, there);
    assert!(tickets.looks_good(&ticket(own.open_with(0, HELLO)), here));
}

#[tokio::test]
async fn one_key_has_few_bad_signatures_checked_however_many_addresses_it_has() {
    let bench = Bench::new().await;
    let (tickets, party) = (&bench.ports[0].tickets, bench.judge.operator());
    let key = TicketKey::of_party(party, bench.cluster.genesis.replicas[0]).unwrap();
    let ticket =
        |key: &TicketKey| Opening::parse(&key.open_with(0, HELLO)).unwrap().ticket.unwrap();
    let at = |host| Owner::at(std::net::Ipv4Addr::from_bits(host).into());
    let first = ticket(&key);
    assert!(tickets.admit(&first).is_some());
    tickets.handle_admission(&first, at(0));

    let forged = ticket(&key.clone().signing_as(&bench.judge.secrets(0).identity()));
    let began = std::time::Instant::now();
    let checked = (1..=1000).map(at).filter(|&from| tickets.looks_good(&forged, from));
    let checked = checked.inspect(|&from| tickets.handle_forgery(&forged, from)).count() as u64;
    assert!(checked <= 4 * (began.elapsed().as_secs() + 2), "{checked} signatures were checked");
    assert!(tickets.looks_good(&ticket(&key), at(0)), "the party is a stranger at its own address");
}

/// A ticket that is not admitted is not used up. So each copy would have a signature checked, and would
/// make a stranger of the party at the address that it came from.
#[tokio::test]
async fn an_eavesdropper_cannot_have_a_bad_signature_checked_in_a_partys_name() {
    let bench = Bench::new().await;
    let (tickets, party) = (&bench.ports[0].tickets, bench.judge.operator());
    let own = TicketKey::of_party(party, bench.cluster.genesis.replicas[0]).unwrap();
    let looks_good = |bytes: &[u8]| {
        let ticket = Opening::parse(bytes).unwrap().ticket.unwrap();
        tickets.looks_good(&ticket, Owner::at([10, 0, 0, 1].into()))
    };
    let mut overheard = own.open_with(0, HELLO);
    assert!(looks_good(&overheard));
    let signature_at = overheard.len() - HELLO.len() - 64;
    overheard[signature_at] ^= 1;
    assert!(!looks_good(&overheard), "anybody can spoil a ticket's signature");
    let unsigned = [b"T", &overheard[1..signature_at], HELLO].concat();
    assert!(Opening::parse(&unsigned).unwrap().ticket.is_none());
}

#[tokio::test]
async fn a_copy_of_a_ticket_is_not_admitted_and_a_clock_that_is_set_back_is_forgiven() {
    let bench = Bench::new().await;
    let (tickets, operator) = (&bench.ports[0].tickets, bench.judge.operator());
    let key = TicketKey::of_party(operator, bench.cluster.genesis.replicas[0]).unwrap();
    let ticket = |_| Opening::parse(&key.open_with(0, HELLO)).unwrap().ticket.unwrap();
    let [unseen, next, later @ ..] = std::array::from_fn::<_, 50, _>(ticket);

    assert!(later.iter().all(|ticket| tickets.admit(ticket) == Some(operator.key())));
    assert!(later.iter().chain([&unseen]).all(|ticket| tickets.admit(ticket).is_none()));
    assert_eq!(tickets.confirm(&unseen), Some(operator.key()));
    assert_eq!(tickets.admit(&next), Some(operator.key()));
}

#[tokio::test]
async fn a_key_loses_its_place_as_a_party_as_soon_as_the_least_stake_is_raised_above_its_own() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    assert!(bench.ports.iter().all(|port| is_bonded(&port.replica, &party)));

    let terms =
        Economics { min_stake: Economics::default().min_stake.times(2), ..Economics::default() };
    let client = Client::connect(bench.judge.cluster());
    client.party(bench.judge.operator().clone()).amend(|_| terms).await.unwrap();
    bench.judge.ready().await;
    assert!(!bench.ports.iter().any(|port| is_bonded(&port.replica, &party)));
}
