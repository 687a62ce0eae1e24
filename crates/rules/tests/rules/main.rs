//! The rules, played against with a model small enough to think about. Tests whose comments name an
//! attack follow the numbering of `docs/security.md`.

mod amounts;
mod claims;
mod clocks;
mod contradictions;
mod counting;
mod courtroom;
mod crowds;
mod damage;
mod deadlines;
mod extremes;
mod followers;
mod games;
mod hostile;
mod instants;
mod least_stake;
mod memory;
mod metering;
mod money;
mod obligations;
mod offers;
mod operator;
mod portions;
mod properties;
mod pruning;
mod reference;
mod refunds;
mod rows;
mod speeds;
mod standbys;
mod tariffs;
mod toy;
