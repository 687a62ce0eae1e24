//! Makes runs until one breaks a promise: `hunt KIND RUNS THREADS [SEED]`. The kind may be `any`.
//!
//! It is `tollgate sim --stop-early`, in a fraction of the time to build. `testing/planted` builds
//! it once for each bug.

use std::error::Error;

use tollgate_sim::Campaign;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, kind, runs, threads, seed @ ..] = &arguments[..] else {
        return Err("usage: hunt KIND RUNS THREADS [SEED]".into());
    };
    let campaign = Campaign {
        seed: seed.first().map_or(Ok(0), |seed| seed.parse())?,
        runs: runs.parse()?,
        kind: (kind != "any").then(|| kind.parse()).transpose()?,
        threads: threads.parse()?,
        stops_early: true,
    };
    println!("{}", campaign.conduct(|_, _| {})?);
    Ok(())
}
