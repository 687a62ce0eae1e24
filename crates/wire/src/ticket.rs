//! How a party shows whose a connection is, before the replica has done any work for it.
//!
//! A party's key and a replica's give the two a shared secret, without a message between them. The
//! party sends a **ticket** ahead of its TLS hello: its key, a serial number, and a MAC under that
//! secret. So nothing is issued or stored, and a check costs one hash.
//!
//! A ticket travels in the clear. The MAC covers the hello, so whoever copies one cannot finish the
//! handshake. It covers the replica and the serial number, so that a copy can be told for one.
//!
//! Whoever has the replica's key file can make the MAC too. So the party also signs its ticket, and a replica
//! checks that signature once the MAC has shown it to be worth the time. The MAC covers the signature, or
//! an eavesdropper could have bad ones checked in the party's name.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tollgate_protocol::{ClusterId, Identity, PartyKey, Signable, Signed, encode};

use crate::ReplicaId;

/// A ticket's first byte. No TLS record begins with it.
pub(crate) const MARK: u8 = b'S';
const HEADER_BYTES: usize = 1 + 32 + 8 + 2 + 32 + 64;
/// Only the party can finish a handshake with the hello that it has signed, wherever that is sent.
const ANY_CLUSTER: ClusterId = ClusterId([0; 32]);
/// Room for a hello with a post-quantum key share.
const MAX_HELLO_BYTES: usize = 2048;

/// What a replica that has no seat for a party sends in place of its own hello: TLS's alert
/// `access_denied`.
pub const WAIT_ALERT: &[u8] = &[21, 3, 3, 0, 2, 2, 49];

/// The secret with which one party's tickets are made and checked.
#[derive(Clone)]
pub struct TicketKey {
    party: PartyKey,
    secret: [u8; 32],
    /// Only the party has this.
    signer: Option<Arc<Identity>>,
    asks_for_line: bool,
}

/// What the party signs.
#[derive(BorshSerialize)]
struct Call {
    serial: u64,
    hello: [u8; 32],
}

impl Signable for Call {
    const PURPOSE: &'static str = "tollgate 1 signed ticket";
}

/// What follows the mark, before the signature.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    party: PartyKey,
    serial: u64,
    hello_bytes: u16,
    mac: [u8; 32],
}

/// A ticket as it arrived. It proves nothing until [`TicketKey::accepts`] has passed it.
#[derive(Clone, Debug)]
pub struct Ticket {
    /// Whose it says that it is.
    pub party: PartyKey,
    /// Nanoseconds by the party's wall clock. It is compared only with the same party's others.
    pub serial: u64,
    hello: blake3::Hash,
    mac: blake3::Hash,
    signature: [u8; 64],
}

impl Ticket {
    /// Whether its party has signed it. That takes far longer to check than the MAC.
    pub fn is_signed(&self) -> bool {
        let (body, signer) = (Call { serial: self.serial, hello: self.hello.into() }, self.party);
        Signed { body, signer, signature: self.signature }.verify(ANY_CLUSTER).is_ok()
    }
}

impl TicketKey {
    /// As the party works it out. None if `replica` is no sound key.
    pub fn of_party(party: &Identity, replica: PartyKey) -> Option<Self> {
        Some(Self::derive(party.key(), party.shared_secret(replica)?).signing_as(party))
    }

    /// Has `signer` sign its tickets. They are good only if that is their party.
    pub fn signing_as(self, signer: &Identity) -> Self {
        Self { signer: Some(signer.clone().into()), ..self }
    }

    /// The same for connections that speak gRPC, as those of a party of a user's own do.
    pub fn without_lines(self) -> Self {
        Self { asks_for_line: false, ..self }
    }

    pub(crate) fn asks_for_line(&self) -> bool {
        self.asks_for_line
    }

    /// As a replica works it out, which takes about as long as checking a signature.
    pub fn of_replica(replica: &Identity, party: PartyKey) -> Option<Self> {
        Some(Self::derive(party, replica.shared_secret(party)?))
    }

    fn derive(party: PartyKey, shared: [u8; 32]) -> Self {
        let secret = blake3::derive_key("tollgate 1 ticket", &encode(&(party, shared)));
        Self { party, secret, signer: None, asks_for_line: true }
    }

    /// `hello`, with a new ticket for `replica` in front of it.
    pub fn open_with(&self, replica: ReplicaId, hello: &[u8]) -> Vec<u8> {
        let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let serial = since_epoch.as_nanos() as u64;
        let covered = &hello[..hello.len().min(MAX_HELLO_BYTES)];
        let hash = blake3::hash(covered);
        let call = Call { serial, hello: hash.into() };
        let signature =
            self.signer.as_ref().map_or([0; 64], |it| it.sign(ANY_CLUSTER, call).signature);
        let mac = self.mac(replica, serial, hash, signature).into();
        let header = Header { party: self.party, serial, hello_bytes: covered.len() as u16, mac };
        [&encode(&(MARK, header, signature)), hello].concat()
    }

    /// Whether `ticket` was made with this key, for `replica`. It may still not be [signed](Ticket::is_signed).
    pub fn accepts(&self, ticket: &Ticket, replica: ReplicaId) -> bool {
        // Hashes are compared in constant time.
        ticket.party == self.party
            && self.mac(replica, ticket.serial, ticket.hello, ticket.signature) == ticket.mac
    }

    fn mac(
        &self,
        replica: ReplicaId,
        serial: u64,
        hello: blake3::Hash,
        signature: [u8; 64],
    ) -> blake3::Hash {
        let mut covered = encode(&(replica, serial, hello.as_bytes()));
        covered.extend(signature);
        blake3::keyed_hash(&self.secret, &covered)
    }
}

/// A connection's first bytes.
#[derive(Debug)]
pub struct Opening {
    /// None from a plain gRPC client.
    pub ticket: Option<Ticket>,
    /// The rest, which is for TLS to read.
    pub rest: Vec<u8>,
}

impl Opening {
    /// If so many bytes do not make an opening, no more will.
    pub const MAX_BYTES: usize = HEADER_BYTES + MAX_HELLO_BYTES;

    /// None if the caller hangs up first, or sends something else.
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Option<Self> {
        let mut bytes = Vec::with_capacity(Self::MAX_BYTES);
        while bytes.len() < Self::MAX_BYTES && stream.read_buf(&mut bytes).await.ok()? > 0 {
            if let Some(opening) = Self::parse(&bytes) {
                return Some(opening);
            }
        }
        None
    }

    /// None if `bytes` are too few.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (&first, mut rest) = bytes.split_first()?;
        if first != MARK {
            return Some(Self { ticket: None, rest: bytes.to_vec() });
        }
        let Header { party, serial, hello_bytes, mac } = Header::deserialize(&mut rest).ok()?;
        let signature = <_>::deserialize(&mut rest).ok()?;
        let hello = blake3::hash(rest.get(..hello_bytes.into())?);
        let ticket = Ticket { party, serial, hello, mac: mac.into(), signature };
        Some(Self { ticket: Some(ticket), rest: rest.to_vec() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::new_identity;

    const HELLO: &[u8] = b"\x16\x03\x01 a hello";

    #[test]
    fn a_ticket_is_good_only_whole_and_at_the_replica_and_judge_that_it_was_made_for() {
        let (party, judge) = (new_identity(), new_identity());
        let sent = TicketKey::of_party(&party, judge.key()).unwrap().open_with(3, HELLO);
        let is_good = |bytes: &[u8], judge: &Identity, replica| {
            let ticket = Opening::parse(bytes).and_then(|opening| opening.ticket);
            ticket.is_some_and(|ticket| {
                let key = TicketKey::of_replica(judge, ticket.party);
                key.is_some_and(|key| key.accepts(&ticket, replica)) && ticket.is_signed()
            })
        };
        assert!(is_good(&sent, &judge, 3));
        assert!(!is_good(&sent, &judge, 2));
        assert!(!is_good(&sent, &new_identity(), 3));
        for place in 0..sent.len() {
            let mut altered = sent.clone();
            altered[place] ^= 1;
            assert!(!is_good(&altered, &judge, 3), "byte {place} is not covered");
            assert!(Opening::parse(&sent[..place]).is_none());
        }
        assert_eq!(sent.len(), HEADER_BYTES + HELLO.len());
        assert_eq!(Opening::parse(&sent).unwrap().rest, HELLO);
    }

    #[test]
    fn a_plain_hello_is_left_as_it_is() {
        let opening = Opening::parse(HELLO).unwrap();
        assert!(opening.ticket.is_none() && opening.rest == HELLO);
    }
}
