//! Five replicas: on real files and sockets, and in memory on a paused clock.

mod loopback;
mod memory;
mod paused;
mod test_market;
