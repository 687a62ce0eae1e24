//! The rules, played against with a model small enough to think about. Tests whose comments name an
//! attack follow the numbering of `docs/security.md`.

mod claims;
mod clocks;
mod counting;
mod courtroom;
mod crowds;
mod damage;
mod games;
mod hostile;
mod money;
mod obligations;
mod offers;
mod properties;
mod reference;
mod toy;
