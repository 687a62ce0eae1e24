//! A whole market on one thread, with a simulated clock, network and disk. One seed replays it.
//!
//! The replicas, clients, servers, watchers and buyers are the real ones. A run opens a market,
//! trades and disputes in it while faults strike, heals it, and waits for everything to settle.
//! In some [kinds](Kind) of run work takes simulated time, and an attacker chooses how much there is.
//!
//! | Module | Its part |
//! |---|---|
//! | `scenario` | what a seed decides before the run: its [`Kind`], settings, machines, purchases and attacks |
//! | `world` | processes, the network, disks and processors |
//! | `cast` | each role, wired to those |
//! | `faults` | what goes wrong, and when |
//! | `checks` | what parties saw, held against each [`Promise`] |
//! | `books` | a run of its own kind: the gateways' workers over books that fail |
//! | `retries` | a run of its own kind: clients with no `Idempotency-Key` against the gateways' books |
//! | `run`, `campaign` | one run, and many |
//!
//! Left out are gRPC and TLS, the real log and state files, and the server's batching threads.

mod books;
mod campaign;
mod cast;
mod checks;
mod disaster;
mod faults;
mod retries;
mod rng;
mod run;
mod scenario;
mod world;

pub use campaign::{Campaign, Failure, Summary, Unseedable};
pub use checks::{Promise, Violation};
pub use scenario::Kind;
