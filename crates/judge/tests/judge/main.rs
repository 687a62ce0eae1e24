//! Five replicas: on real files and sockets, and in memory on a paused clock.

mod layers;
mod loopback;
mod memory;
mod paused;
mod test_market;
