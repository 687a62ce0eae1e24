//! How addresses name a game: `KEY-c0` for a party's first challenge, and `KEY-d0` for a defence.
//! A key alone names the party's latest challenge.

use tollgate_archive::GameId;
use tollgate_protocol::Side;

/// What follows a key or an answer's number, to name one of its games.
pub fn suffix(GameId { side, serial, .. }: GameId) -> String {
    format!("-{}{serial}", if side == Side::Server { 'd' } else { 'c' })
}

pub fn spell(id: GameId) -> String {
    format!("{}{}", id.party, suffix(id))
}

/// Parts a name from its [`suffix`], if it has one.
pub fn split(name: &str) -> Option<(&str, Side, u32)> {
    let (stem, suffix) = name.split_once('-')?;
    let (side, serial) = match suffix.split_at_checked(1)? {
        ("c", serial) => (Side::Challenger, serial),
        ("d", serial) => (Side::Server, serial),
        _ => return None,
    };
    Some((stem, side, serial.parse().ok()?))
}

/// The serial of a game that is named by its party's key alone.
pub const LATEST: u32 = u32::MAX;

pub fn parse(name: &str) -> Option<GameId> {
    let (key, side, serial) = split(name).unwrap_or((name, Side::Challenger, LATEST));
    Some(GameId { party: key.parse().ok()?, side, serial })
}
