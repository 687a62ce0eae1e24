//! Five replicas: on real files and sockets, and in memory on a paused clock.

mod booth;
mod loopback;
mod memory;
mod paused;
