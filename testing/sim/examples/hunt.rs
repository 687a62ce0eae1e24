//! Makes runs from seed 0 until one breaks a promise: `hunt KIND RUNS THREADS`.
//!
//! It is `tollgate sim --stop-early`, in a fraction of the time to build. `planted/catch.sh` builds
//! it once for each bug.

use std::error::Error;

use tollgate_sim::Campaign;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, kind, runs, threads] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: hunt KIND RUNS THREADS".into());
    };
    let campaign = Campaign {
        seed: 0,
        runs: runs.parse()?,
        kind: Some(kind.parse()?),
        threads: threads.parse()?,
        stops_early: true,
    };
    println!("{}", campaign.conduct(|_, _| {})?);
    Ok(())
}
