//! How many of a gateway's places a stake can hold.
//!
//! All that a server does to look quick can be staged: it can sell to a user of its own, or be one of many
//! keys that have nothing in flight. Stake cannot. So each server has a *quota* of places, in proportion to
//! its stake, and all servers together can have only a fixed number of orders beyond their quotas.

use super::Entry;
use super::draw::{Draw, Standing};

/// What the quotas add up to.
const PLACES: f64 = 1024.0;
/// The orders beyond them. Those let a poor and quick server take the work of rich and slow ones.
const LEEWAY: f64 = 128.0;

/// Once the leeway is used up, leaves out the servers that another order would put over their quotas. Only
/// those that could take the order have one, so a rich server that is away or is declining holds nobody back.
pub fn enforce(ranked: &mut Vec<(Standing, &Entry)>, draw: &Draw) {
    let is_able = |&(standing, entry): &(Standing, &Entry)| {
        standing <= Standing::Waiting && draw.would_try(&entry.reputation)
    };
    let able = || ranked.iter().filter(|it| is_able(it)).map(|it| it.1);
    let stake = |entry: &Entry| entry.staked.0 as f64 + 1.0;
    let total: f64 = able().map(stake).sum();
    let room =
        |entry: &Entry| PLACES * stake(entry) / total - f64::from(entry.reputation.in_flight);
    let excess: f64 = able().map(|entry| (-room(entry)).max(0.0)).sum();
    if excess >= LEEWAY && able().any(|entry| room(entry) >= 1.0) {
        ranked.retain(|it| is_able(it) && room(it.1) >= 1.0);
    }
}
