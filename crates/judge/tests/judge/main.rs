//! Five replicas: on real files and sockets, and in memory on a paused clock.

#[expect(dead_code, reason = "only the benchmarks play its game")]
mod booth;
mod loopback;
mod memory;
mod paused;
